#include "codegen/machine/boxes.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>

#include "base/codec.h"
#include "codegen/machine/decimals.h"
#include "codegen/machine/table.h"
#include "program/value_head.h"

namespace chunkwise::codegen {
namespace {

constexpr Tags kTexts = Tag::kStr | Tag::kBytes | Tag::kDecimal;
constexpr Tags kScalars = kImmediates | kTexts;
constexpr Tags kRows = kTuples | kFixedFields | Tag::kRecord;

class BoxWriter {
 public:
  explicit BoxWriter(const Machine& machine) : machine_(machine) {}

  EncodedValue write_all(Cell cell) {
    Value specimen = write(cell, 0);
    if (may_share_) machine_.require_trees({&cell, 1});
    return {std::move(bytes_), std::move(specimen)};
  }

 private:
  // The items of one container's specimen, and the types of those among them that are flat.
  struct Sample {
    std::vector<Value> items;
    std::vector<std::string> signatures;
  };

  // Returns the specimen.
  Value write(Cell cell, int depth) {
    if (depth > kMaxNesting) give_up();
    const bool is_table = is(cell, kTables);
    const bool is_container = is_table || is(cell, Tag::kList | Tag::kDeque);
    may_share_ |= is(cell, kCompounds) && (depth > 0 || !is_container);
    if (!is_container) return write_whole(cell, depth);

    const Object& object = object_of(cell);
    const bool has_factory = cell.tag == Tag::kDefaultDict;
    const uint32_t width = is_table && !is(cell, kSets) ? 2 : 1;
    const auto kind = static_cast<Kind>(cell.tag);
    ValueHead{kind, object.number, {}, static_cast<uint32_t>(object.size * width + has_factory)}
        .append_to(bytes_);
    // A list's specimen shows at which indexes its mutable items are.
    const bool may_thin = is_table ? cell.tag != Tag::kObject
                                   : std::ranges::none_of(sequence_of(cell).cells(), [](Cell item) {
                                       return is(item, kMutables);
                                     });
    Sample sample;
    const auto add = [&](Cell first, Cell second) {
      const std::array entry{first, second};
      write_entry(std::span(entry).first(width), may_thin, sample, depth + 1);
    };
    if (is_table) {
      for_each_entry(table_of(cell), add);
    } else {
      std::ranges::for_each(sequence_of(cell).cells(), [&](Cell item) { add(item, {}); });
    }
    if (has_factory) sample.items.push_back(write(table_of(cell).factory, depth + 1));
    return Value::of_items(kind, std::move(sample.items), object.number);
  }

  void write_entry(std::span<const Cell> entry, bool may_thin, Sample& sample, int depth) {
    signature_.clear();
    if (!std::ranges::all_of(entry, [&](Cell part) { return sign(part); })) {
      for (const Cell part : entry) {
        sample.items.push_back(write(part, depth));
      }
      return;
    }
    std::ranges::for_each(entry, [&](Cell part) { write_flat(part); });
    constexpr size_t kMostSignatures = 32;
    if (may_thin && std::ranges::count(sample.signatures, signature_) > 0) return;
    if (sample.signatures.size() < kMostSignatures) sample.signatures.push_back(signature_);
    for (const Cell part : entry) {
      sample.items.push_back(machine_.to_value(part));
    }
  }

  // Adds its type to the signature. False unless it is a scalar, or a row of them.
  bool sign(Cell cell) {
    if (is(cell, kScalars)) return sign_scalar(cell), true;
    if (!is(cell, kRows) || (cell.tag == Tag::kTuple && object_of(cell).number != 0)) return false;
    signature_ += static_cast<char>(cell.tag);
    if (is(cell, kFixedFields)) signature_ += fmt::format("({})", object_of(cell).number);
    for (const Cell item : sequence_of(cell).cells()) {
      if (!is(item, kScalars)) return false;
      sign_scalar(item);
    }
    signature_ += ';';
    return true;
  }

  void sign_scalar(Cell cell) {
    const bool is_nan = cell.tag == Tag::kFloat && std::isnan(cell.as_float());
    signature_ += is_nan ? 'N' : static_cast<char>(cell.tag);
  }

  void write_flat(Cell cell) {
    const auto kind = static_cast<Kind>(cell.tag);
    if (is(cell, kImmediates)) return ValueHead{kind, cell.word}.append_to(bytes_);
    if (is(cell, kTexts)) {
      if (is_object(cell)) return ValueHead{kind, 0, atom_of(cell).text}.append_to(bytes_);
      return ValueHead{kind, 0, to_string(*small_decimal(cell))}.append_to(bytes_);
    }
    if (cell.tag == Tag::kRecord) return write_record(sequence_of(cell).cells());
    const std::span<const Cell> items = sequence_of(cell).cells();
    if (is(cell, kFixedFields)) {
      ValueHead{Kind::kObject, object_of(cell).number, {}, static_cast<uint32_t>(2 * items.size())}
          .append_to(bytes_);
      for (size_t i = 0; i < items.size(); ++i) {
        ValueHead{Kind::kStr, 0, machine_.class_of(cell).fields.at(i)}.append_to(bytes_);
        write_flat(items[i]);
      }
      return;
    }
    ValueHead{kind, 0, {}, static_cast<uint32_t>(items.size())}.append_to(bytes_);
    std::ranges::for_each(items, [&](Cell item) { write_flat(item); });
  }

  void write_record(std::span<const Cell> fields) {
    const Program& program = machine_.program();
    const auto width = static_cast<uint32_t>(program.record_schema().columns.size());
    ValueHead{Kind::kRecord, 0, {}, width}.append_to(bytes_);
    for (ColumnIndex column = 0, next = 0; column < width; ++column) {
      const bool is_kept = next < fields.size() && program.record_columns[next] == column;
      is_kept ? write_flat(fields[next++]) : ValueHead().append_to(bytes_);
    }
  }

  Value write_whole(Cell cell, int depth) {
    Value value = machine_.to_value(cell, depth);
    Encoder{bytes_}(value);
    return value;
  }

  const Machine& machine_;
  Bytes bytes_;
  std::string signature_;
  bool may_share_ = false;  // Some object might be reached twice.
};

Cell read(Machine& machine, std::string_view& bytes, int depth);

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
    for (Cell& item : sequence_of(cell).cells()) {
      item = read(machine, bytes, depth + 1);
    }
    return cell;
  }
  const std::vector<Class>& classes = machine.program().classes;
  if (tag == Tag::kObject && static_cast<uint64_t>(head.number) < classes.size() &&
      classes[head.number].has_fixed_fields()) {
    const Cell cell =
        heap.blank_sequence(tag_of_instances(classes[head.number]), head.items / 2, head.number);
    for (Cell& item : sequence_of(cell).cells()) {
      ValueHead::take(bytes);  // Its name.
      item = read(machine, bytes, depth + 1);
    }
    return cell;
  }
  if ((kSets | kDicts).has(tag)) {
    absl::InlinedVector<Cell, 16> items(head.items);
    for (Cell& item : items) {
      item = read(machine, bytes, depth + 1);
    }
    return make_table(machine, tag, 0, items);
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
    std::string_view bytes = bytes_.substr(value.word);
    value = opened_.emplace_back(read(machine_, bytes, 1));
    if (on_open_ != nullptr) on_open_(value);
  } catch (...) {  // NOLINT(bugprone-empty-catch): whatever reads the cell gives its record up.
  }
}

EncodedValue to_box(const Machine& machine, Cell cell) {
  return BoxWriter(machine).write_all(cell);
}

Cell from_box(Machine& machine, std::string_view bytes) {
  return read(machine, bytes, 0);
}

}  // namespace chunkwise::codegen
