#include "program/packing.h"

#include <algorithm>
#include <array>

#include "base/codec.h"
#include "base/key.h"
#include "program/built_times.h"
#include "program/compare.h"

namespace chunkwise {
namespace {

// A wider record is boxed, which keeps a scratch table's columns few.
constexpr size_t kMostRecordColumns = 32;
// Past this many, a tuple is boxed. The rest are for the row's other values.
constexpr size_t kMostColumnsForTuples = kMaxColumns / 4;

// By ColumnType.
constexpr std::array kColumnKinds = {
    Kind::kInt,       Kind::kFloat,   Kind::kStr,      Kind::kBool, Kind::kBytes,
    Kind::kTimestamp, Kind::kDecimal, Kind::kDatetime, Kind::kDate, Kind::kTimedelta};

// The column that holds all values of `type`, if there is one.
std::optional<Column> column_for(const Type& type) {
  Column column;
  size_t kinds = 0;
  for (const Shape& shape : type.shapes) {
    if (shape.kind == Kind::kNone) {
      column.nullable = true;
      continue;
    }
    const auto* const found = std::ranges::find(kColumnKinds, shape.kind);
    if (found == kColumnKinds.end() || ++kinds > 1) return std::nullopt;
    column.type = static_cast<ColumnType>(found - kColumnKinds.begin());
  }
  return column;
}

bool has_fixed_fields(const Shape& object, const Program& program) {
  const Class& type = program.classes.at(object.number);
  return type.has_fixed_fields() && object.names == type.fields && !type.fields.empty() &&
         type.fields.size() <= kMaxTuplePositions;
}

Type type_of(const Column& column) {
  Type type{{Shape{.kind = kind_of(column.type)}}};
  if (column.nullable) widen(type, Value::none());
  return type;
}

}  // namespace

Whole Whole::record_of(const Program& program) {
  return {Kind::kRecord, std::ssize(program.record_schema().columns), program.record_columns};
}

Whole Whole::named_tuple(const Program& program, int64_t number) {
  return {Kind::kObject, number, {}, program.classes.at(number).fields};
}

Value Whole::make(std::vector<Value> items) const {
  if (kind == Kind::kTuple) return Value::tuple(std::move(items));
  if (*this == range()) {
    return Value::of_text(kind, "builtins.range",
                          {Value::integer(0), items.at(0), Value::integer(1)});
  }
  const bool is_record = kind == Kind::kRecord;
  std::vector<Value> parts(is_record ? number : 2 * items.size());
  for (size_t i = 0; i < items.size(); ++i) {
    if (!is_record) parts[2 * i] = Value::str(names.at(i));
    parts.at(is_record ? columns.at(i) : 2 * i + 1) = std::move(items[i]);
  }
  return Value::of_items(is_record ? kind : Kind::kObject, std::move(parts),
                         is_record ? 0 : number);
}

const Value* Whole::item_of(const Value& value, size_t index, size_t count) const {
  const std::span<const Value> items = value.items();
  if (value.kind() != kind) return nullptr;
  if (kind == Kind::kTuple) return items.size() == count ? &items[index] : nullptr;
  if (kind == Kind::kRecord) {
    return columns.at(index) < items.size() ? &items[columns[index]] : nullptr;
  }
  return value.number() == number && items.size() == 2 * count ? &items[2 * index + 1] : nullptr;
}

Kind kind_of(ColumnType type) {
  return kColumnKinds.at(static_cast<size_t>(type));
}

void Packing::save(Encoder& encoder) const {
  encoder(column, items, boxed, whole);
}

void Packing::load(Decoder& decoder) {
  const Decoder::Nesting nesting(decoder);
  decoder(column, items, boxed, whole);
}

ColumnIndex add_column(Schema& schema, ColumnType type, bool nullable) {
  schema.columns.push_back({"...", type, nullable});
  return schema.columns.size() - 1;
}

Packing add_packing(Schema& schema, const Type& type, std::vector<ColumnIndex>& spare,
                    const Program* maker) {
  Packing packing;
  const Shape* const shape = type.shapes.size() == 1 ? type.shapes.data() : nullptr;
  const Kind kind = shape != nullptr ? shape->kind : Kind::kUnbound;
  const bool has_room = schema.columns.size() < kMostColumnsForTuples;
  if (has_room && kind == Kind::kRecord && maker != nullptr &&
      maker->record_columns.size() <= kMostRecordColumns) {
    packing.whole = Whole::record_of(*maker);
    for (const ColumnIndex column : packing.whole.columns) {
      packing.items.push_back(
          add_packing(schema, type_of(maker->record_schema().columns[column]), spare));
    }
    return packing;
  }
  const bool is_named =
      kind == Kind::kObject && maker != nullptr && has_fixed_fields(*shape, *maker);
  if (has_room && (is_named || (kind == Kind::kTuple && shape->number != kAnyLength))) {
    if (is_named) packing.whole = Whole::named_tuple(*maker, shape->number);
    for (const Type& part : shape->parts) {
      packing.items.push_back(add_packing(schema, part, spare, maker));
    }
    return packing;
  }
  const std::optional<Column> wanted = column_for(type);
  // A column of its own keeps its type apart from the others'.
  if (!wanted) return {.column = add_column(schema, ColumnType::kBytes), .boxed = type};
  const auto found = std::ranges::find_if(spare, [&](ColumnIndex index) {
    const Column& column = schema.columns[index];
    return column.type == wanted->type && column.nullable == wanted->nullable;
  });
  if (found == spare.end()) {
    packing.column = add_column(schema, wanted->type, wanted->nullable);
  } else {
    packing.column = *found;
    spare.erase(found);
  }
  return packing;
}

Type type_of(const Packing& packing, const Schema& schema) {
  if (packing.boxed) return *packing.boxed;
  if (packing.whole == Whole::range()) return type_of(packing.whole.make({Value::integer(0)}));
  if (packing.whole.kind == Kind::kRecord) return {{Shape{.kind = Kind::kRecord}}};
  if (!packing.column) {
    const Whole& whole = packing.whole;
    Shape tuple{whole.kind, whole.kind == Kind::kTuple ? std::ssize(packing.items) : whole.number,
                whole.names};
    for (const Packing& item : packing.items) {
      tuple.parts.push_back(type_of(item, schema));
    }
    return {{std::move(tuple)}};
  }
  return type_of(schema.columns[*packing.column]);
}

bool append_value(ColumnData& column, const Value& value) {
  if (column.nullable && value.kind() == Kind::kNone) {
    column.append_blank();
    return true;
  }
  if (value.kind() != kind_of(column.type)) return false;
  column.append(value.as_field());
  return true;
}

bool pack(Packing& packing, const Value& value, RecordBatch& rows) {
  if (packing.column) {
    ColumnData& column = rows.columns.at(*packing.column);
    if (!packing.boxed) return append_value(column, value);
    widen_box(*packing.boxed, value);
    column.append(std::string_view(encode(value)));
    return true;
  }
  for (size_t i = 0; i < packing.items.size(); ++i) {
    const Value* item = packing.whole.item_of(value, i, packing.items.size());
    if (item == nullptr || !pack(packing.items[i], *item, rows)) return false;
  }
  return !packing.items.empty() || value == Value::tuple({});
}

Value unpack(const Packing& packing, const Schema& schema, const ColumnBatch& batch, size_t row) {
  if (packing.column) {
    const ColumnType type = schema.columns[*packing.column].type;
    const Field field = batch.columns[*packing.column].field(type, row);
    return packing.boxed ? decode<Value>(std::get<std::string_view>(field))
                         : Value::of_field(type, field);
  }
  std::vector<Value> items;
  for (const Packing& item : packing.items) {
    items.push_back(unpack(item, schema, batch, row));
  }
  return packing.whole.make(std::move(items));
}

Grouping Grouping::for_keys(const Type& type) {
  const std::optional<Column> column = column_for(type);
  // Equal floats and decimals may be spelled differently.
  if (!column || column->nullable || column->type == ColumnType::kFloat ||
      column->type == ColumnType::kDecimal) {
    return {};
  }
  return {column->type, false};
}

std::optional<Value> Grouping::group_of(const Value& key, std::span<const Class> classes) const {
  if (!by_identity && key.kind() == kind_of(type)) return key;
  Bytes identity;
  if (!append_identity(identity, key, classes)) return std::nullopt;
  if (by_identity) return Value::of_text(Kind::kBytes, std::move(identity));
  // An enum's member may equal its value.
  for (const Value& part : key.items()) {
    Bytes own;
    if (part.kind() == kind_of(type) && append_identity(own, part, classes) && own == identity) {
      return part;
    }
  }
  // Otherwise only a number, or a datetime in another zone, can equal a key of another type.
  if (type == ColumnType::kTimestamp) return instant_of(key).value_or(Value());
  const std::optional<int64_t> whole = integer_with_identity(identity);
  if (!whole) return Value();
  const int64_t number = *whole;
  if (type == ColumnType::kInt) return Value::integer(number);
  return type == ColumnType::kBool && (number == 0 || number == 1) ? Value::boolean(number == 1)
                                                                   : Value();
}

}  // namespace chunkwise
