#include "failing_allocations.h"

#include <new>

namespace chunkwise {
namespace {

constexpr int64_t kIdle = -1;
constexpr int64_t kFailed = -2;
thread_local int64_t calls_left = kIdle;

void count_call() {
  if (calls_left < 0 || calls_left-- > 0) return;
  calls_left = kFailed;
  throw std::bad_alloc();
}

}  // namespace

FailingAllocation::FailingAllocation(uint64_t after) {
  calls_left = static_cast<int64_t>(after);
}

FailingAllocation::~FailingAllocation() {
  calls_left = kIdle;
}

bool FailingAllocation::has_failed() {
  return calls_left == kFailed;
}

// The linker's --wrap puts these in front of `operator new`, so the sanitizer keeps its own.
void* real_new(std::size_t bytes) asm("__real__Znwm");
void* counted_new(std::size_t bytes) asm("__wrap__Znwm");
void* real_array_new(std::size_t bytes) asm("__real__Znam");
void* counted_array_new(std::size_t bytes) asm("__wrap__Znam");

void* counted_new(std::size_t bytes) {
  count_call();
  return real_new(bytes);
}

void* counted_array_new(std::size_t bytes) {
  count_call();
  return real_array_new(bytes);
}

}  // namespace chunkwise
