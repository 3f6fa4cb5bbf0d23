#include "worker/page_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <mimalloc.h>
#include <sys/mman.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <algorithm>
#include <span>

#include "base/probe.h"
#include "worker/pipe.h"

namespace chunkwise::worker {
namespace {

constexpr uint64_t kLimitsPerFile = 16;
// The allocator takes the file in steps of this size, so it needs many whatever the limit.
constexpr uint64_t kStep = 32 << 20;
constexpr uint64_t kWantedSteps = 32;

}  // namespace

uint64_t full_page_file_bytes(const WorkerSettings& settings) {
  return std::max(kLimitsPerFile * settings.job_memory_bytes / kStep, kWantedSteps) * kStep;
}

#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)

// The sanitizers bring their own allocator.
PageFile make_page_file(const WorkerSettings& /*settings*/, uint64_t /*promised*/) {
  return {};
}

std::span<const char> page_heap_to(const PageFile& /*pages*/) {
  return {};
}

#else

PageFile make_page_file(const WorkerSettings& settings, uint64_t promised) {
  constexpr uint64_t kLeastSteps = 4;
  Descriptor file(open(settings.folder.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  struct statfs disk{};
  if (!file || fstatfs(file.get(), &disk) != 0 || disk.f_type == TMPFS_MAGIC) return {};
  // Half of the disk's room is left to the store and to spilled rows.
  const uint64_t room = (disk.f_bavail * disk.f_frsize + promised) / 2;
  const uint64_t wanted = full_page_file_bytes(settings);
  const uint64_t share = room / (settings.workers + 1);
  const uint64_t bytes = std::min({wanted, share, room - std::min(room, promised)}) / kStep * kStep;
  // A sparse file could grow into room that the store has counted on.
  if (bytes < std::max(settings.job_memory_bytes, kLeastSteps * kStep) ||
      fallocate(file.get(), 0, 0, static_cast<off_t>(bytes)) != 0) {
    return {};
  }
  CW_PROBE("worker.paged");
  return {std::move(file), bytes};
}

std::span<const char> page_heap_to(const PageFile& pages) {
  void* const room =
      mmap(nullptr, pages.bytes + kStep, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  check_call(room == MAP_FAILED ? -1 : 0, "find room for a page file");
  void* const start = static_cast<char*>(room) + -reinterpret_cast<uintptr_t>(room) % kStep;
  const void* const mapped =
      mmap(start, pages.bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, pages.file.get(), 0);
  check_call(mapped == MAP_FAILED ? -1 : 0, "map a page file");
  mi_arena_id_t arena = 0;
  CW_CHECK(mi_manage_os_memory_ex(start, pages.bytes, /*is_committed=*/true, /*is_large=*/false,
                                  /*is_zero=*/true, /*numa_node=*/-1, /*exclusive=*/true, &arena));
  mi_heap_set_default(mi_heap_new_in_arena(arena));
  return {static_cast<char*>(start), pages.bytes};
}

#endif

}  // namespace chunkwise::worker
