#include "machine/boxes.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>

#include "base/codec.h"
#include "machine/decimals.h"
#include "machine/table.h"
#include "program/compare.h"
#include "program/value_head.h"

namespace chunkwise::codegen {
namespace {

constexpr Tags kTexts = Tag::kStr | Tag::kBytes | Tag::kDecimal;
constexpr Tags kScalars = kImmediates | kTexts;

class BoxWriter {
 public:
  BoxWriter(const Machine& machine, EncodedValues& values)
      : machine_(machine), bytes_(values.boxes.text), has_nan_(values.has_nan) {}

  // Widens `type` as widen_box() would.
  void write(Cell cell, Type& type, int depth) {
    if (is(cell, kScalars)) {
      const auto kind = static_cast<Kind>(cell.tag);
      if (std::ranges::count(type.shapes, kind, &Shape::kind) == 0)
        widen(type, Type{{Shape{kind}}});
      has_nan_ |= cell.tag == Tag::kFloat && std::isnan(cell.as_float());
      return write_scalar(cell);
    }
    if (depth > kMaxNesting) give_up();
    if (is(cell, kTables)) return write_table(cell, shape_for(cell, type, depth), depth + 1);
    if (cell.tag == Tag::kRecord)
      return shape_for(cell, type, depth), write_record(sequence_of(cell).cells());
    if (is(cell, kIndexables | kFixedFields) &&
        (cell.tag != Tag::kTuple || object_of(cell).number == 0)) {
      return write_sequence(cell, shape_for(cell, type, depth), depth + 1);
    }
    const Value value = machine_.to_value(cell, depth);
    Encoder{bytes_}(value);
    widen_box(type, value);
    has_nan_ |= holds_nan(value);
  }

 private:
  static constexpr int kAhead = 8;

  // A short text, or a short sequence's items, follow the object.
  static void prefetch(Cell cell) {
    if (!is_object(cell)) return;
    __builtin_prefetch(&object_of(cell));
    __builtin_prefetch(&atom_of(cell) + 1);
  }

  static Kind kind_of(Cell cell) {
    return is(cell, kFixedFields) ? Kind::kObject : static_cast<Kind>(cell.tag);
  }

  static bool is_outline(const Shape& shape, Cell cell) {
    const Object& object = object_of(cell);
    if (shape.kind != kind_of(cell)) return false;
    if (cell.tag == Tag::kTuple) {
      return shape.number ==
             (std::cmp_greater(object.size, kMaxTuplePositions) ? kAnyLength : object.size);
    }
    if (shape.kind != Kind::kObject) return true;
    bool is_same = shape.number == object.number && std::ssize(shape.names) == object.size;
    if (!is_same || cell.tag != Tag::kObject) return is_same;
    size_t next = 0;
    for_each_entry(table_of(cell),
                   [&](Cell name, Cell) { is_same &= text_of(name) == shape.names[next++]; });
    return is_same;
  }

  Shape& shape_for(Cell cell, Type& type, int depth) const {
    const auto fits = [&](const Shape& shape) { return is_outline(shape, cell); };
    if (const auto known = std::ranges::find_if(type.shapes, fits); known != type.shapes.end())
      return *known;
    // Only these have an outline that depends on their items.
    const bool is_whole = kind_of(cell) == Kind::kObject || cell.tag == Tag::kTuple;
    widen_box(type, is_whole ? machine_.to_value(cell, depth) : Value::of_items(kind_of(cell), {}));
    return *std::ranges::find_if(type.shapes, fits);
  }

  static bool is_container(Cell cell) { return is(cell, kMutables - Tag::kObject); }

  void write_table(Cell cell, Shape& shape, int depth) {
    const Table& table = table_of(cell);
    const bool has_factory = cell.tag == Tag::kDefaultDict;
    ValueHead{
        shape.kind, table.number, {}, static_cast<uint32_t>(table.size * table.width + has_factory)}
        .append_to(bytes_);
    size_t next = 0;
    size_t ahead = kAhead;
    for_each_entry(table, [&](Cell key, Cell value) {
      if (ahead < table.used) prefetch(*table.row(ahead++));
      if (cell.tag == Tag::kObject)
        return write_scalar(key), write(value, shape.parts[next++], depth);
      write(key, shape.parts[0], depth);
      if (table.width > 1) write(value, shape.parts[1], depth);
      if (is_container(value) && shape.mutable_keys) add_mutable_key(shape, machine_.to_value(key));
    });
    if (has_factory) write(table.factory, shape.parts[2], depth);
  }

  void write_sequence(Cell cell, Shape& shape, int depth) {
    const Sequence& sequence = sequence_of(cell);
    ValueHead{
        shape.kind, sequence.number, {}, static_cast<uint32_t>(sequence.size + shape.names.size())}
        .append_to(bytes_);
    for (int64_t i = 0; i < sequence.size; ++i) {
      if (i + kAhead < sequence.size) prefetch(sequence.items[i + kAhead]);
      if (!shape.names.empty()) ValueHead{Kind::kStr, 0, shape.names[i]}.append_to(bytes_);
      write(sequence.items[i], shape.parts[shape.parts.size() > 1 ? i : 0], depth);
      if (is_container(sequence.items[i])) add_mutable_key(shape, Value::integer(i));
    }
  }

  void write_scalar(Cell cell) {
    const auto kind = static_cast<Kind>(cell.tag);
    if (is(cell, kImmediates)) return ValueHead{kind, cell.word}.append_to(bytes_);
    if (!is(cell, kTexts)) give_up();
    if (is_object(cell)) return ValueHead{kind, 0, atom_of(cell).text}.append_to(bytes_);
    ValueHead{kind, 0, to_string(*small_decimal(cell))}.append_to(bytes_);
  }

  void write_record(std::span<const Cell> fields) {
    const Program& program = machine_.program();
    const auto width = static_cast<uint32_t>(program.record_schema().columns.size());
    ValueHead{Kind::kRecord, 0, {}, width}.append_to(bytes_);
    for (ColumnIndex column = 0, next = 0; column < width; ++column) {
      const bool is_kept = next < fields.size() && program.record_columns[next] == column;
      write_scalar(is_kept ? fields[next++] : Cell());
    }
  }

  const Machine& machine_;
  Bytes& bytes_;
  bool& has_nan_;
};

Cell read(Machine& machine, std::string_view& bytes, int depth);

// One by one, each str of a large container would wait for the cache twice.
void read_items(Machine& machine, std::string_view& bytes, std::span<Cell> items, int depth) {
  constexpr size_t kLeast = 8;
  constexpr size_t kTogether = 64;
  if (items.size() < kLeast || bytes.size() > UINT32_MAX) {
    for (Cell& item : items)
      item = read(machine, bytes, depth);
    return;
  }
  const char* const text = bytes.data();
  // NOLINTBEGIN(cppcoreguidelines-pro-type-member-init)
  std::array<uint32_t, 2 * kTogether> ends;  // Each str is an even entry of a dictionary.
  std::array<int64_t, 2 * kTogether> words;
  std::array<uint32_t, kTogether> codes;
  std::array<Cell*, kTogether> places;
  // NOLINTEND(cppcoreguidelines-pro-type-member-init)
  size_t count = 0;
  const auto intern = [&] {
    machine.heap().intern_all(Tag::kStr, text, ends.data(), {codes.data(), count}, words.data());
    for (; count > 0; --count)
      *places[count - 1] = {Tag::kStr, words[codes[count - 1]]};
  };
  for (Cell& item : items) {
    std::string_view rest = bytes;
    const bool is_str = !bytes.empty() && static_cast<Kind>(bytes[0]) == Kind::kStr;
    const std::string_view own = is_str ? ValueHead::take(rest).text : std::string_view();
    if (own.empty() || rest.size() < AtomSet::kShortBytes) {
      item = read(machine, bytes, depth);
      continue;
    }
    bytes = rest;
    codes[count] = 2 * count;
    ends[2 * count] = own.data() - text;
    ends[2 * count + 1] = ends[2 * count] + own.size();
    places[count] = &item;
    if (++count == kTogether) intern();
  }
  if (count > 0) intern();
}

Cell read_record(Machine& machine, std::string_view& bytes, uint32_t width, int depth) {
  const Program& program = machine.program();
  if (width != program.record_schema().columns.size()) give_up();
  const Cell record = machine.heap().blank_sequence(Tag::kRecord, program.record_columns.size(), 0);
  const std::span<Cell> fields = sequence_of(record).cells();
  for (ColumnIndex column = 0, next = 0; column < width; ++column) {
    if (next < fields.size() && program.record_columns[next] == column) {
      fields[next++] = read(machine, bytes, depth + 1);
    } else if (ValueHead::take(bytes).items != 0) {
      give_up();
    }
  }
  return record;
}

Cell read(Machine& machine, std::string_view& bytes, int depth) {
  if (depth > kMaxNesting) give_up();
  const std::string_view whole = bytes;
  const ValueHead head = ValueHead::take(bytes);
  const auto tag = static_cast<Tag>(head.kind);
  Heap& heap = machine.heap();
  if (kImmediates.has(tag)) return {tag, head.number};
  if (kTexts.has(tag)) return heap.text(tag, head.text);
  if (tag == Tag::kRecord) return read_record(machine, bytes, head.items, depth);
  if (tag == Tag::kTuple || tag == Tag::kList) {
    // If reading an item fails, nothing reaches the sequence.
    const Cell cell = heap.blank_sequence(tag, head.items, 0);
    read_items(machine, bytes, sequence_of(cell).cells(), depth + 1);
    return cell;
  }
  const std::vector<Class>& classes = machine.program().classes;
  const bool has_class = tag == Tag::kObject && static_cast<uint64_t>(head.number) < classes.size();
  if (has_class && classes[head.number].has_fixed_fields()) {
    const Cell cell =
        heap.blank_sequence(tag_of_instances(classes[head.number]), head.items / 2, head.number);
    for (Cell& item : sequence_of(cell).cells()) {
      ValueHead::take(bytes);  // Its name.
      item = read(machine, bytes, depth + 1);
    }
    return cell;
  }
  if ((kSets | kDicts).has(tag) || (has_class && classes[head.number].kind != ClassKind::kEnum)) {
    absl::InlinedVector<Cell, 16> items(head.items);
    read_items(machine, bytes, items, depth + 1);
    return make_table(machine, tag, head.number, items);
  }
  Decoder decoder(whole);
  Value value;
  decoder(value);
  bytes = whole.substr(whole.size() - decoder.remaining());
  return machine.to_cell(value);
}

}  // namespace

SealedDict::SealedDict(Machine& machine, std::string_view bytes, void (*on_open)(Cell))
    : machine_(machine), bytes_(bytes), on_open_(on_open) {
  const ValueHead head = ValueHead::take(bytes);
  std::vector<Cell> items(head.items);
  for (size_t i = 0; i < items.size(); ++i) {
    const bool is_sealed =
        i % 2 == 1 && !bytes.empty() && static_cast<Kind>(bytes[0]) >= Kind::kTuple;
    items[i] =
        is_sealed ? Cell{Tag::kFailed, bytes.data() - bytes_.data()} : read(machine, bytes, 1);
    if (is_sealed) ValueHead::skip(bytes);
  }
  dict_ = make_table(machine, static_cast<Tag>(head.kind), 0, items);
  table_of(dict_).sealed = this;
}

void SealedDict::open(Cell& value) noexcept {
  try {
    machine_.require_sound();
    std::string_view bytes = bytes_.substr(value.word);
    value = opened_.emplace_back(read(machine_, bytes, 1));
    if (on_open_ != nullptr) on_open_(value);
  } catch (const std::bad_alloc&) {
    machine_.spoil();
  } catch (...) {  // NOLINT(bugprone-empty-catch): whatever reads the cell gives its record up.
  }
}

void push_box(const Machine& machine, Cell cell, EncodedValues& values) {
  BoxWriter(machine, values).write(cell, values.type, 0);
  values.boxes.push_back(Kind::kBytes, values.boxes.add_entry(""));  // It ends what was written.
}

Cell from_box(Machine& machine, std::string_view bytes) {
  return read(machine, bytes, 0);
}

}  // namespace chunkwise::codegen
