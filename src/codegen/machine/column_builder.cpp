#include "codegen/machine/column_builder.h"

#include <algorithm>

namespace chunkwise::codegen {

void ColumnBuilder::push_other(const Machine& machine, Cell cell) {
  if (cell.tag == Tag::kFloat && words_.empty() && values_.empty()) {
    packed_ = Tag::kFloat;
    words_.push_back(cell.word);
    return;
  }
  for (const int64_t word : words_)
    values_.push_back(machine.to_value({packed_, word}));
  words_.clear();
  packed_ = Tag::kFailed;
  values_.push_back(machine.to_tree(cell));
}

ValueColumn ColumnBuilder::take() {
  ValueColumn::Storage storage;
  if (packed_ == Tag::kInt) {
    storage = words_;
  } else if (packed_ == Tag::kFloat) {
    auto& floats = storage.emplace<std::vector<double>>(words_.size());
    std::ranges::transform(words_, floats.begin(),
                           [](int64_t word) { return std::bit_cast<double>(word); });
  } else {
    storage = std::exchange(values_, {});
  }
  words_.clear();
  packed_ = Tag::kInt;
  return ValueColumn(std::move(storage));
}

}  // namespace chunkwise::codegen
