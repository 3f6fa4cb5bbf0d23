// Has the next block's bytes fetched from memory while this one is computed on. That only works a
// few lines at a time, so the slower loops over rows each ask for some of them as they go.
#pragma once

#include <array>
#include <span>
#include <string_view>

#include "machine/abi.h"

namespace chunkwise::codegen {

class Lookahead {
 public:
  void begin_batch(const ColumnBatch& batch) {
    unasked_ = batch.ahead;
    ahead_ = {};
    taken_ = 0;
  }

  // Addresses to prefetch, until the next call. Once all are taken, it gives harmless ones.
  const char* const* take(size_t count);

 private:
  BytesAhead* unasked_ = nullptr;
  std::span<const std::string_view> ahead_;
  size_t taken_ = 0;  // Bytes of the first.
  std::array<const char*, kMostLinesPerGroup*(kBlockRows / kFilterLanes + 1)> lines_{};
};

}  // namespace chunkwise::codegen
