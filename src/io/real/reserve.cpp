#include "io/real/reserve.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.h"

namespace chunkwise {
namespace {

constexpr uint64_t kMostLeftFree = uint64_t{128} << 20;
constexpr uint64_t kPartsOfDisk = 10;  // A small disk leaves one of them free.
constexpr uint64_t kSmall = uint64_t{256} << 10;
constexpr uint64_t kHeldStep = uint64_t{1} << 20;

}  // namespace

uint64_t Reserve::margin(uint64_t disk_bytes) {
  return std::min(kMostLeftFree, disk_bytes / kPartsOfDisk);
}

void Reserve::admit(const posix::Path& file, uint64_t bytes, Data data, DiskSpace space) {
  const uint64_t left_free = margin(space.total_bytes) / (data == Data::kNew ? 1 : 2);
  // Some file systems report no size at all.
  if (space.total_bytes > 0 && space.free_bytes < bytes + left_free) {
    // A few unsaved writes to another table must not keep a dropped one's chunks on the disk.
    if (data == Data::kRewritten && bytes <= kSmall && space.free_bytes >= bytes + kSmall) return;
    throw Error(
        ErrorCode::kDiskFailure,
        "cannot write {}: the disk is full, but for {} MiB that are kept for the commit log",
        file.string(), space.free_bytes >> 20);
  }
  const std::lock_guard lock(mutex_);
  const uint64_t wanted = (largest_file_ + kHeldStep * 3 / 2) / kHeldStep * kHeldStep;
  if (held_ >= wanted) return;
  // Where room cannot be held, the data may still fit.
  const Descriptor reserve = posix::open(path_, O_WRONLY | O_CREAT);
  if (fallocate(reserve.get(), 0, 0, static_cast<off_t>(wanted)) == 0) held_ = wanted;
}

void Reserve::cover(uint64_t file_bytes) {
  const std::lock_guard lock(mutex_);
  largest_file_ = std::max(largest_file_, file_bytes);
}

void Reserve::release() {
  const std::lock_guard lock(mutex_);
  unlink(path_.c_str());
  held_ = 0;
}

}  // namespace chunkwise
