#include "io/paging.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <chrono>
#include <cstdint>
#include <utility>

namespace chunkwise {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// A new thread is taken to have done so, since its files may well be cold.
bool has_used_disk_lately() {
  constexpr auto kLately = 500ms;
  constexpr auto kCheckInterval = 1ms;
  const Clock::time_point now = Clock::now();
  thread_local Clock::time_point checked;
  thread_local Clock::time_point used = now;
  thread_local long blocks = 0;
  if (rusage usage{}; now - checked > kCheckInterval && getrusage(RUSAGE_THREAD, &usage) == 0) {
    checked = now;
    if (std::exchange(blocks, usage.ru_inblock) != usage.ru_inblock) used = now;
  }
  return now - used < kLately;
}

}  // namespace

void will_read(std::string_view bytes) {
  if (bytes.empty() || !has_used_disk_lately()) return;
  // The kernel cuts a longer request down to a size that depends on the device.
  constexpr size_t kMostAtOnce = 128 << 10;
  const size_t skew = reinterpret_cast<uintptr_t>(bytes.data()) % getpagesize();
  char* const start = const_cast<char*>(bytes.data()) - skew;
  for (size_t done = 0; done < skew + bytes.size(); done += kMostAtOnce)
    madvise(start + done, std::min(kMostAtOnce, skew + bytes.size() - done), MADV_WILLNEED);
}

}  // namespace chunkwise
