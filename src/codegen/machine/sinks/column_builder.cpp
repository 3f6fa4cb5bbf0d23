#include "codegen/machine/sinks/column_builder.h"

#include <algorithm>

#include "codegen/machine/boxes.h"

namespace chunkwise::codegen {
namespace {

// Whether it is a record, or a short tuple of scalars and of such things.
bool has_plain_items(Cell cell, int depth = 0) {
  constexpr int kMaxDepth = 3;
  if (!is(cell, kTuples | kFixedFields)) return cell.tag == Tag::kRecord;
  const Sequence& tuple = sequence_of(cell);
  return depth < kMaxDepth && (is(cell, kFixedFields) || tuple.number == 0) && tuple.size > 0 &&
         std::cmp_less_equal(tuple.size, kMaxTuplePositions) &&
         std::ranges::all_of(tuple.cells(), [&](Cell item) {
           return !is(item, kCompounds) || has_plain_items(item, depth + 1);
         });
}

}  // namespace

Whole whole_of(const Program& program, Tag tag, int64_t number) {
  if (kFixedFields.has(tag)) return Whole::named_tuple(program, number);
  return tag == Tag::kRecord ? Whole::record_of(program) : Whole();
}

size_t ColumnBuilder::push_words(const Cell* cells, size_t stride, size_t count) {
  size_t alike = 0;
  while (alike < count && cells[alike * stride].tag == packed_)
    ++alike;
  flat_.words.resize(flat_.size() + alike);
  int64_t* const words = flat_.words.data() + flat_.size() - alike;
  for (size_t i = 0; i < alike; ++i)
    words[i] = cells[i * stride].word;
  return alike;
}

bool ColumnBuilder::push_items(const Machine& machine, Cell cell) {
  if ((items_.empty() && !is_empty()) || !has_plain_items(cell)) return false;
  const Sequence& tuple = sequence_of(cell);
  const bool is_named = is(cell, kFixedFields);
  if (items_.empty()) {
    whole_ = whole_of(machine.program(), cell.tag, tuple.number);
  } else if (tuple.size != std::ssize(items_) ||
             whole_.kind != (is_named ? Kind::kObject : static_cast<Kind>(cell.tag)) ||
             (is_named && whole_.number != tuple.number)) {
    return false;
  }
  items_.resize(tuple.size);
  for (size_t i = 0; i < items_.size(); ++i)
    items_[i].push_back(machine, tuple.items[i]);
  return true;
}

bool ColumnBuilder::admit(Kind kind) {
  if (!(flat_.size() > 0 || is_empty()) || !flat_.takes(kind)) return box_all(), false;
  if (kind == Kind::kNone) return true;
  flat_.kind = kind;
  if (has_entries(kind)) recent_.resize(size_t{1} << kRecentBits);
  if (kImmediates.has(static_cast<Tag>(kind))) packed_ = static_cast<Tag>(kind);
  return true;
}

void ColumnBuilder::box_all() {
  if (!values_.empty()) return;
  const ValueColumn column = take();
  for (size_t row = 0; row < column.size(); ++row)
    values_.push_back(column.at(row));
}

void ColumnBuilder::push_other(const Machine& machine, Cell cell) {
  const auto kind = static_cast<Kind>(cell.tag);
  if (!boxes_.empty() || (is(cell, kMutables) && is_empty())) {
    boxes_.push_back(to_box(machine, cell));
  } else if (has_entries(kind)) {
    push_text(kind, {static_cast<uint64_t>(cell.word)}, [&] { return atom_of(cell).text; });
  } else if (is_flat(kind) && !is_object(cell) && admit(kind)) {
    flat_.words.push_back(kind == Kind::kNone ? 0 : cell.word);
    if (kind != Kind::kNone) return;
    flat_.nones.resize(flat_.size());
    flat_.nones.back() = 1;
  } else if (!push_items(machine, cell)) {
    box_all();
    values_.push_back(machine.to_tree(cell));
  }
}

void ColumnBuilder::forget_texts() {
  std::ranges::fill(recent_, Recent());
  std::ranges::for_each(items_, &ColumnBuilder::forget_texts);
}

ValueColumn ColumnBuilder::take() {
  if (!items_.empty()) {
    std::vector<ValueColumn> items;
    for (ColumnBuilder& item : std::exchange(items_, {}))
      items.push_back(item.take());
    return ValueColumn::of_items(std::move(items), whole_);
  }
  if (!boxes_.empty()) return ValueColumn(std::exchange(boxes_, {}));
  if (!values_.empty()) return ValueColumn(std::exchange(values_, {}));
  if (flat_.size() == 0) return {};
  packed_ = Tag::kFailed;
  forget_texts();
  if (!flat_.nones.empty()) flat_.nones.resize(flat_.size());
  return ValueColumn::of_scalars(std::exchange(flat_, {}));
}

}  // namespace chunkwise::codegen
