#include "program/packing.h"

#include <algorithm>
#include <array>

#include "base/codec.h"
#include "base/key.h"
#include "program/compare.h"

namespace chunkwise {
namespace {

// A wider record is boxed, which keeps a scratch table's columns few.
constexpr size_t kMostRecordColumns = 32;

// By ColumnType.
constexpr std::array kColumnKinds = {Kind::kInt,   Kind::kFloat,     Kind::kStr,    Kind::kBool,
                                     Kind::kBytes, Kind::kTimestamp, Kind::kDecimal};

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

Type type_of(const Column& column) {
  Type type{{Shape{.kind = kind_of(column.type)}}};
  if (column.nullable) widen(type, Value::none());
  return type;
}

}  // namespace

RecordFields RecordFields::of(const Program& program) {
  return {program.record_columns, static_cast<uint32_t>(program.record_schema().columns.size())};
}

Value RecordFields::make(std::vector<Value> items) const {
  if (columns.empty()) return Value::tuple(std::move(items));
  std::vector<Value> fields(width);
  for (size_t i = 0; i < items.size(); ++i) {
    fields.at(columns.at(i)) = std::move(items[i]);
  }
  return Value::of_items(Kind::kRecord, std::move(fields));
}

Kind kind_of(ColumnType type) {
  return kColumnKinds.at(static_cast<size_t>(type));
}

void Packing::save(Encoder& encoder) const {
  encoder(column, items, boxed, record);
}

void Packing::load(Decoder& decoder) {
  const Decoder::Nesting nesting(decoder);
  decoder(column, items, boxed, record);
}

ColumnIndex add_column(Schema& schema, ColumnType type, bool nullable) {
  schema.columns.push_back({"...", type, nullable});
  return schema.columns.size() - 1;
}

Packing add_packing(Schema& schema, const Type& type, std::vector<ColumnIndex>& spare,
                    const Program* maker) {
  Packing packing;
  if (type.shapes.size() == 1 && type.shapes[0].kind == Kind::kRecord && maker != nullptr &&
      maker->record_columns.size() <= kMostRecordColumns) {
    packing.record = RecordFields::of(*maker);
    for (const ColumnIndex column : packing.record.columns) {
      packing.items.push_back(
          add_packing(schema, type_of(maker->record_schema().columns[column]), spare));
    }
    return packing;
  }
  if (type.shapes.size() == 1 && type.shapes[0].kind == Kind::kTuple &&
      type.shapes[0].number != kAnyLength) {
    for (const Type& part : type.shapes[0].parts) {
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
  if (!packing.record.columns.empty()) return {{Shape{.kind = Kind::kRecord}}};
  if (!packing.column) {
    Shape tuple{.kind = Kind::kTuple, .number = std::ssize(packing.items)};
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
  const auto& [columns, width] = packing.record;
  if (value.kind() != (columns.empty() ? Kind::kTuple : Kind::kRecord) ||
      value.items().size() != (columns.empty() ? packing.items.size() : width)) {
    return false;
  }
  for (size_t i = 0; i < packing.items.size(); ++i) {
    const size_t place = columns.empty() ? i : columns.at(i);
    if (place >= value.items().size() || !pack(packing.items[i], value.items()[place], rows)) {
      return false;
    }
  }
  return true;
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
  return packing.record.make(std::move(items));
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
  // Only a number can equal a key of another type.
  if (identity.front() != static_cast<char>(Kind::kInt)) return Value();
  const int64_t number = read_key_int(std::string_view(identity).substr(1)) ^ INT64_MIN;
  if (type == ColumnType::kInt) return Value::integer(number);
  return type == ColumnType::kBool && (number == 0 || number == 1) ? Value::boolean(number == 1)
                                                                   : Value();
}

}  // namespace chunkwise
