#include "codegen/machine/sinks/column_builder.h"

#include <algorithm>

#include "codegen/machine/boxes.h"

namespace chunkwise::codegen {
namespace {

// Whether it is a record, or a short tuple of scalars and of such things.
bool has_plain_items(Cell cell, int depth = 0) {
  constexpr int kMaxDepth = 3;
  if (!is(cell, kTuples)) return cell.tag == Tag::kRecord;
  const Sequence& tuple = sequence_of(cell);
  return depth < kMaxDepth && (cell.tag == Tag::kNamedTuple || tuple.number == 0) &&
         tuple.size > 0 && std::cmp_less_equal(tuple.size, kMaxTuplePositions) &&
         std::ranges::all_of(tuple.cells(), [&](Cell item) {
           return !is(item, kCompounds) || has_plain_items(item, depth + 1);
         });
}

}  // namespace

bool ColumnBuilder::push_items(const Machine& machine, Cell cell) {
  if (!words_.empty() || !values_.empty() || !has_plain_items(cell)) return false;
  const Sequence& tuple = sequence_of(cell);
  const bool is_named = cell.tag == Tag::kNamedTuple;
  if (items_.empty()) {
    whole_ = is_named                   ? Whole::named_tuple(machine.program(), tuple.number)
             : cell.tag == Tag::kRecord ? Whole::record_of(machine.program())
                                        : Whole();
  } else if (tuple.size != std::ssize(items_) ||
             whole_.kind != (is_named ? Kind::kObject : static_cast<Kind>(cell.tag)) ||
             (is_named && whole_.number != tuple.number)) {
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
    return ValueColumn::of_items(std::move(items), whole_);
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
