#include "machine/sinks/column_builder.h"

#include <algorithm>
#include <array>

#include "base/vector_clones.h"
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

constexpr size_t kCellsAtOnce = 256;

// Copies all their words, and returns the bits in which any tag differs from `tag`.
CW_VECTOR_CLONES uint64_t copy_words(const Cell* cells, size_t count, Tag tag,
                                     int64_t* __restrict words) {
  uint64_t differences = 0;
  for (size_t i = 0; i < count; ++i) {
    differences |= static_cast<uint64_t>(cells[i].tag) ^ static_cast<uint64_t>(tag);
    words[i] = cells[i].word;
  }
  return differences;
}

}  // namespace

void append_words(std::span<const Cell> cells, std::vector<uint64_t>& words) {
  std::array<int64_t, kCellsAtOnce> some;  // NOLINT(*-member-init)
  for (size_t count = 0; !cells.empty(); cells = cells.subspan(count)) {
    count = std::min(cells.size(), some.size());
    copy_words(cells.data(), count, Tag::kInt, some.data());
    const auto* const first = reinterpret_cast<const uint64_t*>(some.data());
    words.insert(words.end(), first, first + count);
  }
}

Whole whole_of(const Program& program, Tag tag, int64_t number) {
  if (kFixedFields.has(tag)) return Whole::named_tuple(program, number);
  return tag == Tag::kRecord ? Whole::record_of(program) : Whole();
}

size_t ColumnBuilder::push_words(std::span<const Cell> cells) {
  std::array<int64_t, kCellsAtOnce> words;  // NOLINT(*-member-init)
  size_t count = 0;
  const auto extend = [&](size_t end) {
    for (; count < std::min(end, cells.size()) && cells[count].tag == packed_; ++count)
      words[count] = cells[count].word;
  };
  // Where stretches are short, trying all for each would take far longer.
  constexpr size_t kTried = 12;
  extend(kTried);
  if (count == kTried) {
    const size_t all = std::min(cells.size(), words.size());
    copy_words(cells.data(), all, packed_, words.data()) == 0 ? void(count = all) : extend(all);
  }
  flat_.words.insert(flat_.words.end(), words.data(), words.data() + count);
  return count;
}

size_t ColumnBuilder::push_fields(Kind kind, const ColumnView& column, uint64_t version,
                                  std::span<const Cell> cells) {
  const auto code_of = [](Cell cell) { return static_cast<uint32_t>(cell.word); };
  if (form_ != Form::kFlat) {
    push_value(Value::of_text(kind, std::string(column.entry(code_of(cells[0])))));
    return 1;
  }
  const int64_t index = cells[0].word >> kFieldCodeBits;
  auto field = std::ranges::find(fields_, index, &Field::column);
  if (field == fields_.end()) field = fields_.insert(field, {static_cast<ColumnIndex>(index)});
  if (std::exchange(field->version, version) != version) {
    field->known_from = entries_taken_ + std::max<size_t>(flat_.offsets.size(), 1);
  }
  if (field->marks.size() < column.dictionary_size) field->marks.resize(column.dictionary_size);
  uint64_t* const marks = field->marks.data();
  const uint64_t first = entries_taken_ + 1;
  const uint64_t known_from = std::max(field->known_from, first);
  const size_t most = kind == flat_.kind ? std::min(cells.size(), kCellsAtOnce) : 1;
  std::array<int64_t, kCellsAtOnce> entries;  // NOLINT(*-member-init)
  size_t count = 0;
  for (; count < most; ++count) {
    const Cell cell = cells[count];
    if (cell.tag != kFieldTag || cell.word >> kFieldCodeBits != index) break;
    uint64_t& mark = marks[code_of(cell)];
    if (mark < known_from) [[unlikely]]
      mark = first + flat_.add_entry(column.entry(code_of(cell)));
    entries[count] = static_cast<int64_t>(mark - first);
  }
  if (kind != flat_.kind) return push_flat(kind, entries[0]), 1;
  flat_.words.insert(flat_.words.end(), entries.data(), entries.data() + count);
  return count;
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
    if (recent_.empty()) recent_.resize(size_t{1} << kRecentBits);
    Recent& recent =
        recent_[static_cast<uint64_t>(cell.word) * kHashMultiplier >> (64 - kRecentBits)];
    if (recent.atom != cell.word) recent = {cell.word, flat_.add_entry(atom_of(cell).text)};
    return kind == flat_.kind ? flat_.words.push_back(recent.entry) : push_flat(kind, recent.entry);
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
  entries_taken_ += taken.offsets.size();
  if (taken.size() < kMostReservedCalls) flat_.words.reserve(taken.size() + taken.size() / 2);
  return ValueColumn::of_scalars(std::move(taken));
}

}  // namespace chunkwise::codegen
