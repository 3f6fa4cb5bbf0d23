#include "codegen/machine/sinks/column_builder.h"

#include <algorithm>

#include "codegen/machine/boxes.h"

namespace chunkwise::codegen {

bool ColumnBuilder::push_items(const Machine& machine, Cell cell) {
  if (cell.tag != Tag::kTuple || !words_.empty() || !values_.empty()) return false;
  const Sequence& tuple = sequence_of(cell);
  const bool fits = items_.empty()
                        ? tuple.size > 0 && std::cmp_less_equal(tuple.size, kMaxTuplePositions)
                        : tuple.size == std::ssize(items_);
  if (!fits || tuple.number != 0 ||
      std::ranges::any_of(tuple.cells(), [](Cell item) { return is(item, kCompounds); })) {
    return false;
  }
  packed_ = Tag::kFailed;
  items_.resize(tuple.size);
  for (size_t i = 0; i < items_.size(); ++i)
    items_[i].push_back(machine, tuple.items[i]);
  return true;
}

void ColumnBuilder::push_other(const Machine& machine, Cell cell) {
  if (!boxes_.empty() ||
      (is(cell, kMutables) && words_.empty() && values_.empty() && items_.empty())) {
    boxes_.push_back(to_box(machine, cell));
    packed_ = Tag::kFailed;
    return;
  }
  if (push_items(machine, cell)) return;
  if (!items_.empty()) {
    const ValueColumn tuples = take();
    for (size_t row = 0; row < tuples.size(); ++row)
      values_.push_back(tuples.at(row));
  }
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
  if (!items_.empty()) {
    std::vector<ValueColumn> items;
    for (ColumnBuilder& item : std::exchange(items_, {}))
      items.push_back(item.take());
    packed_ = Tag::kInt;
    return ValueColumn::of_items(std::move(items));
  }
  ValueColumn::Storage storage;
  if (packed_ == Tag::kInt) {
    storage = words_;
  } else if (packed_ == Tag::kFloat) {
    auto& floats = storage.emplace<std::vector<double>>(words_.size());
    std::ranges::transform(words_, floats.begin(),
                           [](int64_t word) { return std::bit_cast<double>(word); });
  } else if (!boxes_.empty()) {
    storage = std::exchange(boxes_, {});
  } else {
    storage = std::exchange(values_, {});
  }
  words_.clear();
  packed_ = Tag::kInt;
  return ValueColumn(std::move(storage));
}

}  // namespace chunkwise::codegen
