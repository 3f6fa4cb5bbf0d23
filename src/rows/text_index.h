// Numbers distinct texts in the order that they come. It keeps views of them. Pure.
#pragma once

#include <string_view>
#include <vector>

#include "base/record_batch.h"

namespace chunkwise::rows {

class TextIndex {
 public:
  // Its number, which is texts().size() - 1 if it is new.
  uint32_t insert(std::string_view text);
  const std::vector<std::string_view>& texts() const { return texts_; }

 private:
  void grow();

  std::vector<std::string_view> texts_;
  // Open addressing. A slot is a number plus one under the high half of its hash, or zero.
  std::vector<uint64_t> slots_ = std::vector<uint64_t>(256);
};

// Leaves a text column with one entry for each text, unless its first entries hardly repeat.
void merge_repeats(ColumnData& column);

}  // namespace chunkwise::rows
