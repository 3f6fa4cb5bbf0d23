#include "worker/heap.h"

#include <mimalloc.h>
#include <unistd.h>

#include <fstream>
#include <new>

namespace chunkwise::worker {

void keep_freed_memory() {
#if !__has_feature(address_sanitizer)
  constexpr long kMilliseconds = 2000;
  mi_option_set(mi_option_decommit_delay, kMilliseconds);
  mi_option_set(mi_option_segment_decommit_delay, kMilliseconds);
#endif
}

uint64_t private_bytes_of(int pid) {
  uint64_t mapped = 0;
  uint64_t resident = 0;
  uint64_t shared = 0;
  std::ifstream("/proc/" + std::to_string(pid) + "/statm") >> mapped >> resident >> shared;
  return (resident - std::min(resident, shared)) * getpagesize();
}

}  // namespace chunkwise::worker

#if !__has_feature(address_sanitizer)
// Debian's mimalloc is built as C, so its own operators abort where these throw.
// NOLINTBEGIN(misc-new-delete-overloads,cert-dcl54-cpp)
void* operator new(size_t bytes) {
  return mi_malloc(bytes) ?: throw std::bad_alloc();
}

void* operator new(size_t bytes, std::align_val_t alignment) {
  return mi_malloc_aligned(bytes, static_cast<size_t>(alignment)) ?: throw std::bad_alloc();
}

void* operator new[](size_t bytes) {
  return operator new(bytes);
}

void* operator new[](size_t bytes, std::align_val_t alignment) {
  return operator new(bytes, alignment);
}
// NOLINTEND(misc-new-delete-overloads,cert-dcl54-cpp)
#endif
