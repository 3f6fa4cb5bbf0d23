#include "pass/held_collection.h"

#include <algorithm>

#include "base/codec.h"
#include "base/probe.h"
#include "base/size_cap.h"
#include "cpython/objects.h"
#include "frontend/classes.h"
#include "frontend/hooks/table_object.h"
#include "pass/entry_reader.h"
#include "pass/outlets.h"
#include "pass/page_objects.h"
#include "pass/row_pass.h"
#include "program/value_head.h"

namespace chunkwise {
namespace {

constexpr SizeCap kPageRows{1 << 16};

Type type_in(const RowFormat& format, const std::optional<Packing>& packing) {
  return packing ? type_of(*packing, format.schema) : Type();
}

void append_encoding(Bytes& out, const Packing& packing, const HeldShape& shape,
                     const ColumnBatch& batch, size_t row) {
  const Schema& schema = shape.format.schema;
  const Whole& whole = packing.whole;
  if (whole.kind == Kind::kRecord || whole.kind == Kind::kBuilt) {
    out += encode(unpack(packing, schema, batch, row));
  } else if (!packing.column && !whole.is_union()) {
    const bool renumbers = whole.kind == Kind::kObject && !shape.classes.empty();
    ValueHead{whole.kind,
              renumbers ? shape.classes.at(whole.number) : whole.number,
              {},
              static_cast<uint32_t>(packing.items.size() + whole.names.size())}
        .append_to(out);
    for (size_t i = 0; i < packing.items.size(); ++i) {
      if (!whole.names.empty()) ValueHead{Kind::kStr, 0, whole.names[i]}.append_to(out);
      append_encoding(out, packing.items[i], shape, batch, row);
    }
  } else if (!packing.boxed) {
    const Value scalar = unpack(packing, schema, batch, row);
    ValueHead{scalar.kind(), scalar.number(), scalar.text()}.append_to(out);
  } else if (shape.classes.empty()) {
    out +=
        std::get<std::string_view>(batch.columns[*packing.column].field(ColumnType::kBytes, row));
  } else {
    out += encode(renumber_classes(unpack(packing, schema, batch, row), shape.classes));
  }
}

struct PlacedEntry {
  int64_t position = 0;
  py::object key;
  py::object value;
};

void add_entry(PyObject* container, const py::object& key, const py::object& value) {
  checked(!key     ? PyList_Append(container, value.ptr())
          : !value ? PySet_Add(container, key.ptr())
                   : PyObject_SetItem(container, key.ptr(), value.ptr()));
}

// <is> notices them, and so does a wire on pickling, which would start the job again.
bool may_share_texts() {
  TableRun* const run = running();
  return run != nullptr && (run->has_shared_texts |=
                            !run->source.has_word("pickle") && !run->source.has_word("marshal"));
}

// What its object takes at the least.
uint64_t least_bytes(const Packing& packing, const HeldCollection& held) {
  constexpr uint64_t kOfNumber = 32;
  constexpr uint64_t kOfContainer = 48;
  if (packing.whole.is_union()) return 0;
  if (packing.column) {
    const Column& column = held.format.schema.columns[*packing.column];
    const bool may_be_shared = column.nullable || packing.boxed ||
                               column.type == ColumnType::kInt ||
                               column.type == ColumnType::kBool || column.type == ColumnType::kStr;
    return may_be_shared ? 0 : kOfNumber;
  }
  uint64_t bytes = packing.items.empty() || packing.whole.kind == Kind::kObject ? 0 : kOfContainer;
  for (const Packing& item : packing.whole.kind == Kind::kRecord ? std::span<const Packing>()
                                                                 : std::span(packing.items)) {
    bytes += sizeof(PyObject*) + least_bytes(item, held);
  }
  return bytes;
}

}  // namespace

bool may_change(const Type& type, std::span<const py::object> classes) {
  return has_shape(type, [&](const Shape& shape) {
    // A type that is nested deeply has been cut short.
    if (std::ranges::count(shape.parts, Type()) > 0) return true;
    return shape.kind == Kind::kObject ? outline_of(classes[shape.number]).is_mutable()
                                       : is_mutable_container(shape.kind);
  });
}

HeldShape shape_of(const HeldCollection& held, Definitions& definitions) {
  HeldShape shape{.empty = to_value(held.specimen, definitions),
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

GatherRequest copy_of_rows(const HeldCollection& held, const Schema& schema, const KeySet& keys) {
  RowPass pass(held, {.name = "the entries", .operands = uint32_t(schema.columns.size())});
  pass.emit_row();
  GatherRequest request{.schema = schema};
  for (const WrittenRun& written : pass.run({output_of_copies(schema)}, keys).runs) {
    request.runs.push_back(written.run);
  }
  return request;
}

HeldCollection::Ptr put_in_order(const HeldCollection::Ptr& held) {
  if (held->in_order) return held;
  CW_PROBE("a held collection was put in order");
  auto ordered = std::make_shared<HeldCollection>(*held);
  ordered->in_order = true;
  Schema& schema = ordered->format.schema;
  schema.key = {held->format.position};
  ordered->table = ScratchLink::gather(*held->job, copy_of_rows(*held, schema, KeySet::all()));
  return ordered;
}

HeldCollection::Ptr upload(const Value& entries, const RowFormat& format, TableLink& job) {
  CW_PROBE("a constant was uploaded");
  const auto items = entries.items();
  const size_t stride = format.value ? 2 : 1;
  std::optional<Packing> value = format.value;
  GatherRequest request{.schema = format.schema, .beside = ScratchId()};
  for (size_t next = 0; next < items.size();) {
    RecordBatch rows = RecordBatch::with_all_columns(format.schema);
    for (; next < items.size() && rows.size < kPageRows; next += stride, ++rows.size) {
      rows.columns[format.position].append(static_cast<int64_t>(next));
      CW_CHECK(append_value(rows.columns[0], items[next]));
      CW_CHECK(!value || pack(*value, items[next + 1], rows));
    }
    request.runs.push_back(job.scratch()->write(format.schema, std::move(rows)));
  }
  return std::make_shared<HeldCollection>(
      HeldCollection{.job = &job, .table = ScratchLink::gather(job, request), .format = format});
}

Bytes read_copy(const HeldCollection::Ptr& held, const HeldCopy& copy) {
  CW_PROBE("a held collection was sent whole");
  const HeldCollection::Ptr source = copy.in_order ? put_in_order(held) : held;
  const RowFormat& format = source->format;
  const std::span<const Value> factory = copy.shape.empty.items();
  const uint64_t items = source->size() * (format.key && format.value ? 2 : 1) + factory.size();
  Bytes bytes;
  bytes.reserve(source->table->table().bytes + items * (1 + sizeof(int64_t)));
  ValueHead{.kind = copy.shape.empty.kind(), .items = static_cast<uint32_t>(items)}.append_to(
      bytes);
  for_each_page(*source, KeySet::all(), [&](const RecordBatch& page) {
    const ColumnBatch batch = page.view(format.schema);
    for (size_t row = 0; row < batch.size; ++row) {
      if (format.key) append_encoding(bytes, *format.key, copy.shape, batch, row);
      if (format.value) append_encoding(bytes, *format.value, copy.shape, batch, row);
    }
  });
  return factory.empty() ? std::move(bytes) : std::move(bytes += encode(factory[0]));
}

void fill(const HeldCollection& held, py::handle container) {
  CW_PROBE("a held collection was filled");
  const RowFormat& format = held.format;
  uint64_t each = format.key ? 4 * sizeof(PyObject*) : sizeof(PyObject*);
  bool has_boxes = false;
  for (const std::optional<Packing>& packing : {format.key, format.value}) {
    if (packing) each += least_bytes(*packing, held);
    if (packing) for_each_leaf(*packing, [&](const Packing& leaf) { has_boxes |= !!leaf.boxed; });
  }
  // Trying would only take long.
  if (held.size() * each + (has_boxes ? held.table->table().bytes : 0) > Holding::driver_memory)
    throw std::bad_alloc();

  const CollectorPaused paused;
  // An emptied set is laid out as a new one, which one that is merely empty need not be.
  if (py::len(container) > 0) container.attr("clear")();
  PageObjects objects(format.schema, {.records = held.records, .classes = held.classes},
                      held.size() > Holding::threshold && may_share_texts());
  std::vector<PlacedEntry> unordered;
  for_each_page(held, KeySet::all(), [&](RecordBatch page) {
    objects.turn_to(std::move(page));
    const auto* const positions =
        static_cast<const int64_t*>(objects.view().columns[format.position].values);
    for (size_t row = 0; row < objects.view().size; ++row) {
      py::object key = format.key ? objects.make(*format.key, row) : py::object();
      py::object value = format.value ? objects.make(*format.value, row) : py::object();
      held.in_order
          ? add_entry(container.ptr(), key, value)
          : void(unordered.emplace_back(positions[row], std::move(key), std::move(value)));
    }
  });
  std::ranges::sort(unordered, {}, &PlacedEntry::position);
  for (const auto& [position, key, value] : unordered) {
    add_entry(container.ptr(), key, value);
  }
}

}  // namespace chunkwise
