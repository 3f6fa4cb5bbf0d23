#include "driver/held_collection.h"

#include <algorithm>

#include "base/probe.h"
#include "cpython/objects.h"
#include "driver/outlets.h"

namespace chunkwise {
namespace {

constexpr uint64_t kPageRows = 1 << 16;

// Makes a few values that have between them every shape of a type.
class Examples {
 public:
  explicit Examples(const Program& program) : program_(program) {}

  std::vector<Value> of(const Type& type) {
    std::vector<Value> values;
    for (const Shape& shape : type.shapes) {
      add(shape, values);
    }
    return values;
  }

  // The items of a container whose parts take turns, as a dict's keys and values do.
  std::vector<Value> interleaved(std::span<const Type> parts) {
    std::vector<std::vector<Value>> columns;
    size_t rows = 0;
    for (const Type& part : parts) {
      rows = std::max(rows, columns.emplace_back(of(part)).size());
    }
    std::vector<Value> items;
    for (size_t row = 0; row < rows; ++row) {
      for (size_t i = 0; i < parts.size(); ++i) {
        // Keys must differ.
        if (row >= columns[i].size()) columns[i].push_back(another(parts[i]));
        items.push_back(columns[i][row]);
      }
    }
    return items;
  }

 private:
  Value another(const Type& type) { return type.shapes.empty() ? Value::none() : of(type).back(); }

  void add(const Shape& shape, std::vector<Value>& values) {
    const bool is_record_like =
        shape.kind == Kind::kObject || (shape.kind == Kind::kTuple && shape.number != kAnyLength);
    if (!is_record_like) return values.push_back(one(shape));
    if (shape.kind == Kind::kObject && program_.classes.at(shape.number).kind == ClassKind::kEnum) {
      const auto& [name, value] = *program_.classes[shape.number].constants.begin();
      return values.push_back(Value::of_items(
          Kind::kObject, {Value::str("name"), Value::str(name), Value::str("value"), value},
          shape.number));
    }
    const std::vector<Value> items = interleaved(shape.parts);
    size_t next = 0;
    do {
      std::vector<Value> parts;
      for (size_t i = 0; i < shape.parts.size(); ++i) {
        if (shape.kind == Kind::kObject) parts.push_back(Value::str(shape.names[i]));
        parts.push_back(items.at(next++));
      }
      values.push_back(Value::of_items(shape.kind, std::move(parts),
                                       shape.kind == Kind::kObject ? shape.number : 0));
    } while (next < items.size());
  }

  Value one(const Shape& shape) {
    if (shape.kind < Kind::kTuple) return scalar(shape.kind);
    if (shape.kind == Kind::kLibrary) return Value::library(shape.names.at(0));
    if (shape.kind == Kind::kRecord) return record();
    if (shape.kind > Kind::kRecord) return Value::none();
    std::vector<Value> items =
        interleaved(std::span(shape.parts).first(std::min<size_t>(2, shape.parts.size())));
    if (shape.kind == Kind::kDefaultDict) items.push_back(another(shape.parts.at(2)));
    while (shape.kind == Kind::kTuple && items.size() <= kMaxTuplePositions) {
      items.push_back(another(shape.parts.at(0)));
    }
    return Value::of_items(shape.kind, std::move(items), shape.kind == Kind::kDeque ? -1 : 0);
  }

  Value scalar(Kind kind) {
    ++count_;
    if (kind == Kind::kNone) return Value::none();
    if (kind == Kind::kBool) return Value::boolean(count_ % 2 == 0);
    if (kind == Kind::kFloat) return Value::real(static_cast<double>(count_));
    if (kind == Kind::kBigInt) return Value::wide_integer(__int128{INT64_MAX} + count_);
    const bool is_text = kind >= Kind::kStr && kind <= Kind::kDecimal;
    return is_text ? Value::of_text(kind, std::to_string(count_)) : Value::of_number(kind, count_);
  }

  Value record() {
    const Schema& schema = program_.record_schema();
    std::vector<Value> fields;
    for (const ColumnIndex column : schema.all_columns()) {
      fields.push_back(another(type_of(Packing{column}, schema)));
    }
    return Value::of_items(Kind::kRecord, std::move(fields));
  }

  const Program& program_;
  int64_t count_ = 1;
};

Type type_in(const RowFormat& format, const std::optional<Packing>& packing) {
  return packing ? type_of(*packing, format.schema) : Type();
}

// Emits every column of each row as it is.
Program copying_program(const HeldCollection& held) {
  const Schema& schema = held.format.schema;
  const auto columns = static_cast<uint32_t>(schema.columns.size());
  Function body{.name = "copy", .registers = columns};
  for (const ColumnIndex column : schema.all_columns()) {
    body.body.push_back({.op = Op::kField, .result = column, .index = column});
  }
  body.body.push_back({.op = Op::kEmit, .arguments = schema.all_columns()});
  return {.schema = schema,
          .job_schema = held.job->schema(),
          .files = {""},
          .functions = {std::move(body)},
          .sinks = {{.name = "the entries", .operands = columns}}};
}

struct Entry {
  int64_t position = 0;
  py::object key;
  py::object value;
};

std::vector<Entry> read_entries(const HeldCollection& held) {
  const RowFormat& format = held.format;
  Definitions definitions{.records = held.records, .classes = held.classes};
  std::vector<Entry> entries;
  entries.reserve(held.size());
  for (std::optional<Key> from = Key(); from;) {
    const Page page =
        held.table->read_page({KeySet(KeyInterval{*from}), format.schema.all_columns(), kPageRows});
    const ColumnBatch batch = page.records.view(format.schema);
    for (size_t row = 0; row < batch.size; ++row) {
      const auto read = [&](const std::optional<Packing>& packing) {
        return packing ? to_python(unpack(*packing, format.schema, batch, row), definitions)
                       : py::object();
      };
      entries.push_back({static_cast<const int64_t*>(batch.columns[format.position].values)[row],
                         read(format.key), read(format.value)});
    }
    from = page.resume;
  }
  if (!held.in_order) std::ranges::sort(entries, {}, &Entry::position);
  return entries;
}

}  // namespace

py::object make_specimen(const RowFormat& format, const Value& empty, const Program& program,
                         Definitions& definitions) {
  std::vector<Type> parts;
  for (const auto* packing : {&format.key, &format.value}) {
    if (*packing) parts.push_back(type_in(format, *packing));
  }
  std::vector<Value> items = Examples(program).interleaved(parts);
  if (empty.kind() == Kind::kDefaultDict) items.push_back(empty.items().back());
  return to_python(Value::of_items(empty.kind(), std::move(items)), definitions);
}

HeldShape shape_of(const HeldCollection& held, Definitions& definitions) {
  const Value specimen = to_value(held.specimen, definitions);
  const auto factory = specimen.items().last(specimen.kind() == Kind::kDefaultDict ? 1 : 0);
  HeldShape shape{.empty = Value::of_items(specimen.kind(), {factory.begin(), factory.end()}),
                  .key = type_in(held.format, held.format.key),
                  .value = type_in(held.format, held.format.value),
                  .format = held.format,
                  .size = held.size()};
  std::vector<uint32_t> numbers(held.classes.size());
  bool is_renumbered = false;
  const auto note_class = [&](const Shape& part) {
    if (part.kind != Kind::kObject) return false;
    const py::object& type = held.classes.at(part.number);
    const auto known =
        std::ranges::find_if(definitions.classes, [&](auto& c) { return c.is(type); });
    numbers[part.number] = known != definitions.classes.end() ? known - definitions.classes.begin()
                                                              : definitions.add_class(type);
    is_renumbered |= numbers[part.number] != part.number;
    return false;
  };
  has_shape(shape.key, note_class);
  has_shape(shape.value, note_class);
  if (!is_renumbered) return shape;
  shape.key = renumber_classes(shape.key, numbers);
  shape.value = renumber_classes(shape.value, numbers);
  shape.classes = std::move(numbers);
  return shape;
}

HeldCollection::Ptr put_in_order(const HeldCollection::Ptr& held) {
  if (held->in_order) return held;
  CW_PROBE("a held collection was put in order");
  auto ordered = std::make_shared<HeldCollection>(*held);
  ordered->in_order = true;
  Schema& schema = ordered->format.schema;
  schema.key = {held->format.position};
  Output output{.schema = schema};
  for (const ColumnIndex column : schema.all_columns()) {
    output.arguments.emplace_back(Packing{column});
  }
  Definitions definitions{.records = held->records};
  PassReceipt unused;
  GatherRequest request{.schema = schema};
  for (const WrittenRun& written :
       copy_rows(copying_program(*held), output, *held->table, definitions, unused)) {
    request.runs.push_back(written.run);
  }
  ordered->table = ScratchLink::gather(*held->job, request);
  return ordered;
}

void fill(const HeldCollection& held, py::handle container) {
  CW_PROBE("a held collection was filled");
  const std::vector<Entry> entries = read_entries(held);
  PyObject* const raw = container.ptr();
  // An emptied set is laid out as a new one, which one that is merely empty need not be.
  if (py::len(container) > 0) container.attr("clear")();
  for (const auto& [position, key, value] : entries) {
    const int failed = !key     ? PyList_Append(raw, value.ptr())
                       : !value ? PySet_Add(raw, key.ptr())
                                : PyObject_SetItem(raw, key.ptr(), value.ptr());
    if (failed != 0) throw py::error_already_set();
  }
}

}  // namespace chunkwise
