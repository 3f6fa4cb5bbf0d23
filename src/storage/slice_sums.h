// Checksums of the small slices of a segment's column blocks, so that a few rows can be checked
// without the rest. They are not stored: a process takes them from a block that it has just checked
// whole. Thread-safe.
#pragma once

#include <cstdint>
#include <mutex>
#include <span>
#include <string_view>
#include <unordered_map>
#include <vector>

namespace chunkwise {

inline constexpr size_t kSliceBytes = 256;

class SliceSums {
 public:
  SliceSums() = default;
  SliceSums(const SliceSums&) = delete;
  ~SliceSums();

  static uint32_t sum_of(std::string_view slice);

  // A block is known by its offset. Empty if it has not been learnt; else valid for as long as
  // this.
  std::span<const uint32_t> find(uint64_t offset);
  // Does nothing once the process has too many.
  void learn(uint64_t offset, std::string_view checked_bytes);

 private:
  std::mutex mutex_;
  std::unordered_map<uint64_t, std::vector<uint32_t>> blocks_;
  size_t count_ = 0;
};

}  // namespace chunkwise
