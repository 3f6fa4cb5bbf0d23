#include "storage/slice_sums.h"

#include <atomic>

#include "base/checksum.h"

namespace chunkwise {
namespace {

constexpr size_t kMostSums = (32 << 20) / sizeof(uint32_t);  // For 2 GiB of columns.

std::atomic<size_t> all_sums = 0;

}  // namespace

SliceSums::~SliceSums() {
  all_sums -= count_;
}

uint32_t SliceSums::sum_of(std::string_view slice) {
  return static_cast<uint32_t>(checksum(slice));
}

std::span<const uint32_t> SliceSums::find(uint64_t offset) {
  const std::scoped_lock lock(mutex_);
  const auto found = blocks_.find(offset);
  return found != blocks_.end() ? found->second : std::span<const uint32_t>();
}

void SliceSums::learn(uint64_t offset, std::string_view checked_bytes) {
  if (all_sums >= kMostSums) return;
  const size_t count = (checked_bytes.size() + kSliceBytes - 1) / kSliceBytes;
  std::vector<uint32_t> sums(count);
  for (size_t slice = 0; slice < count; ++slice)
    sums[slice] = sum_of(checked_bytes.substr(slice * kSliceBytes, kSliceBytes));
  const std::scoped_lock lock(mutex_);
  if (!blocks_.try_emplace(offset, std::move(sums)).second) return;
  count_ += count;
  all_sums += count;
}

}  // namespace chunkwise
