#include "machine/sinks/column_builder.h"

#include <algorithm>

#include "machine/boxes.h"
#include "machine/table.h"

namespace chunkwise::codegen {
namespace {

// If it has a few items, which others of its kind may well have too.
std::optional<Whole> whole_for(const Machine& machine, Cell cell) {
  if (cell.tag == Tag::kRecord) return Whole::record_of(machine.program());
  if (!is(cell, kTuples | kFixedFields | Tag::kList | Tag::kDict | Tag::kObject))
    return std::nullopt;
  const Object& object = object_of(cell);
  const size_t most = cell.tag != Tag::kTuple ? kMostItemsInColumns
                      : object.number == 0    ? kMaxTuplePositions
                                              : 0;
  if (object.size == 0 || std::cmp_greater(object.size, most)) return std::nullopt;
  if (!is(cell, kMutables)) return whole_of(machine.program(), cell.tag, object.number);
  Whole whole{static_cast<Kind>(cell.tag), cell.tag == Tag::kObject ? object.number : 0};
  if (cell.tag == Tag::kList) return whole;
  if (cell.tag == Tag::kObject && machine.class_of(cell).kind == ClassKind::kEnum)
    return std::nullopt;
  for_each_entry(table_of(cell), [&](Cell key, Cell) {
    if (key.tag == Tag::kStr) whole.names.emplace_back(text_of(key));
  });
  return std::ssize(whole.names) == object.size ? std::optional(whole) : std::nullopt;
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
  if (alike == 0) return 0;
  flat_.words.resize(flat_.size() + alike);
  int64_t* const words = flat_.words.data() + flat_.size() - alike;
  for (size_t i = 0; i < alike; ++i)
    words[i] = cells[i * stride].word;
  return alike;
}

bool ColumnBuilder::has_names(const Table& table) {
  size_t next = 0;
  bool is_same = true;
  for_each_entry(table, [&](Cell key, Cell) {
    const size_t i = next++;
    if (key.tag == Tag::kStr && key.word != name_words_[i] && text_of(key) == whole_.names[i]) {
      name_words_[i] = key.word;
    }
    is_same &= key == Cell{Tag::kStr, name_words_[i]};
  });
  return is_same;
}

bool ColumnBuilder::push_items(const Machine& machine, Cell cell) {
  constexpr int kMaxDepth = 4;
  if (form_ == Form::kFlat && flat_.size() == 0 && depth_ < kMaxDepth) {
    std::optional<Whole> whole = whole_for(machine, cell);
    if (!whole) return false;
    form_ = Form::kItems;
    whole_ = std::move(*whole);
    model_ = {cell.tag, object_of(cell).number};
    name_words_.assign(whole_.names.size(), 0);
    items_.resize(object_of(cell).size);
    for (ColumnBuilder& item : items_) {
      item.depth_ = depth_ + 1;
    }
  }
  if (form_ != Form::kItems || cell.tag != model_.tag || object_of(cell).number != model_.word ||
      object_of(cell).size != std::ssize(items_)) {
    return false;
  }
  ColumnBuilder* next = items_.data();
  if (is(cell, kSequences)) {
    for (const Cell item : sequence_of(cell).cells()) {
      (next++)->push_back(machine, item);
    }
    return true;
  }
  if (!has_names(table_of(cell))) return false;
  for_each_entry(table_of(cell), [&](Cell, Cell value) { (next++)->push_back(machine, value); });
  return true;
}

void ColumnBuilder::push_flat(Kind kind, int64_t word) {
  flat_.push_back(kind, word);
  const auto tag = static_cast<Tag>(flat_.kind);
  packed_ = (kImmediates - kWordless).has(tag) ? tag : Tag::kFailed;
}

void ColumnBuilder::give_up_columns(bool as_boxes) {
  if (form_ == Form::kValues || form_ == Form::kBoxes) return;
  as_boxes |= form_ == Form::kItems && !whole_.is_row();
  ValueColumn column = take();
  form_ = as_boxes ? Form::kBoxes : Form::kValues;
  for (size_t row = 0; !as_boxes && row < column.size(); ++row) {
    values_.push_back(column.at(row));
  }
  if (as_boxes) boxes_ = std::move(column).encode_all();
}

void ColumnBuilder::push_value(const Value& value) {
  give_up_columns(false);
  form_ == Form::kBoxes ? boxes_.push_back(value) : values_.push_back(value);
}

void ColumnBuilder::push_other(const Machine& machine, Cell cell) {
  const auto kind = static_cast<Kind>(cell.tag);
  if (form_ == Form::kFlat && has_entries(kind)) {
    return push_text(kind, {static_cast<uint64_t>(cell.word)}, [&] { return atom_of(cell).text; });
  }
  if (form_ == Form::kFlat && is_flat(kind) && !is_object(cell)) {
    return push_flat(kind, kind == Kind::kNone ? 0 : cell.word);
  }
  if (!push_items(machine, cell)) {
    give_up_columns(is(cell, kMutables));
    form_ == Form::kBoxes ? push_box(machine, cell, boxes_)
                          : values_.push_back(machine.to_value(cell));
  }
  if (depth_ == 0) machine.require_trees({&cell, 1});
}

void ColumnBuilder::forget_texts() {
  std::ranges::fill(recent_, Recent());
  std::ranges::fill(name_words_, 0);
  std::ranges::for_each(items_, &ColumnBuilder::forget_texts);
}

ValueColumn ColumnBuilder::take() {
  const Form form = std::exchange(form_, Form::kFlat);
  if (form == Form::kItems) {
    std::vector<ValueColumn> items;
    for (ColumnBuilder& item : std::exchange(items_, {}))
      items.push_back(item.take());
    return ValueColumn::of_items(std::move(items), whole_);
  }
  if (form == Form::kBoxes) return ValueColumn(std::exchange(boxes_, {}));
  if (form == Form::kValues) return ValueColumn(std::exchange(values_, {}));
  if (flat_.size() == 0) return {};
  packed_ = Tag::kFailed;
  forget_texts();
  if (!flat_.nones.empty()) flat_.nones.resize(flat_.size());
  Scalars taken = std::exchange(flat_, {});
  // The next portion of calls is about as large.
  constexpr size_t kMostReserved = 1 << 15;
  if (taken.size() < kMostReserved) flat_.words.reserve(taken.size() + taken.size() / 2);
  return ValueColumn::of_scalars(std::move(taken));
}

}  // namespace chunkwise::codegen
