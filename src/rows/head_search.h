// Finds where numbers fall among a few that are known, without branches, which rows in no order
// would all mispredict. A table of the high bits leaves a binary search of a step or two. Pure.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace chunkwise::rows {

class HeadSearch {
 public:
  // There is at least one, and they rise.
  explicit HeadSearch(std::vector<uint64_t> known);

  // For each head, twice the number of known ones below it, plus one if it is the next. One that is
  // above them all may get that one too.
  void find(std::span<const uint64_t> heads, uint32_t* __restrict places) const;

 private:
  size_t count_;
  std::vector<uint64_t> known_;  // With padding for the search.
  int shift_ = 0;
  int levels_ = 0;
  std::vector<uint32_t> below_;  // By the high bits of the distance from the least.
};

}  // namespace chunkwise::rows
