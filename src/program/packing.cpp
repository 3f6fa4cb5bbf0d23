#include "program/packing.h"

#include <algorithm>
#include <array>

#include "base/codec.h"
#include "base/key.h"
#include "program/built_times.h"
#include "program/compare.h"

namespace chunkwise {
namespace {

constexpr size_t kMostKindsInUnion = 3;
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

bool suits_union(const Type& type) {
  const auto has = [&](Kind kind) { return std::ranges::count(type.shapes, kind, &Shape::kind); };
  const size_t kinds = std::ranges::count_if(kColumnKinds, has);
  return kinds > 0 && kinds <= kMostKindsInUnion &&
         kinds + has(Kind::kNone) == type.shapes.size() && type.shapes.size() > 1 &&
         has(Kind::kStr) + has(Kind::kBytes) < 2;
}

// The column of a union's values of one kind, or null.
const Packing* alternative(const Packing& packing, const Schema& schema, Kind kind) {
  for (const Packing& item : std::span(packing.items).subspan(1)) {
    if (kind_of(schema.columns[*item.column].type) == kind) return &item;
  }
  return nullptr;
}

// Of an object, a dict or a list that is to be taken apart.
std::optional<Whole> whole_for(const Shape& shape, const Program& program) {
  const size_t items = (shape.kind == Kind::kObject ? shape.parts : shape.fields).size();
  if (items == 0 || items > kMostItemsInColumns) return std::nullopt;
  Whole whole{.kind = shape.kind, .names = shape.field_names};
  if (shape.kind == Kind::kObject) {
    const Class& type = program.classes.at(shape.number);
    if (type.has_fixed_fields() && shape.names == type.fields)
      return Whole::named_tuple(program, shape.number);
    if (type.kind != ClassKind::kPlain && type.kind != ClassKind::kDataclass) return std::nullopt;
    whole = {Kind::kObject, shape.number, {}, shape.names};
  }
  return whole;
}

ColumnIndex take_column(Schema& schema, const Column& wanted, std::vector<ColumnIndex>& spare) {
  const auto found = std::ranges::find_if(spare, [&](ColumnIndex index) {
    const Column& column = schema.columns[index];
    return column.type == wanted.type && column.nullable == wanted.nullable;
  });
  if (found == spare.end()) return add_column(schema, wanted.type, wanted.nullable);
  const ColumnIndex column = *found;
  spare.erase(found);
  return column;
}

Packing add_union(Schema& schema, const Type& type, std::vector<ColumnIndex>& spare) {
  // As with a box, a column of its own keeps what it is seen to hold apart from the others'.
  Packing packing{.items = {{add_column(schema, ColumnType::kInt)}},
                  .whole = Whole::a_union(type.shapes[0].kind == Kind::kNone)};
  for (const Shape& shape : type.shapes) {
    if (shape.kind == Kind::kNone) continue;
    packing.items.push_back({take_column(schema, *column_for({{shape}}), spare)});
  }
  return packing;
}

bool pack_union(const Packing& packing, const Value& value, RecordBatch& rows) {
  rows.columns.at(*packing.items.at(0).column).append(static_cast<int64_t>(value.kind()));
  bool fits = value.kind() == Kind::kNone && packing.whole.number != 0;
  for (const Packing& item : std::span(packing.items).subspan(1)) {
    ColumnData& column = rows.columns.at(*item.column);
    const bool is_own = value.kind() == kind_of(column.type);
    is_own ? column.append(value.as_field()) : column.append_blank();
    fits |= is_own;
  }
  return fits;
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
  return {Kind::kObject, number, {}, program.classes.at(number).fields, true};
}

Value Whole::make(std::vector<Value> items) const {
  if (kind == Kind::kTuple || kind == Kind::kList) return Value::of_items(kind, std::move(items));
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
  return Value::of_items(kind, std::move(parts), is_record ? 0 : number);
}

const Value* Whole::item_of(const Value& value, size_t index, size_t count) const {
  const std::span<const Value> items = value.items();
  if (value.kind() != kind) return nullptr;
  if (kind == Kind::kTuple || kind == Kind::kList)
    return items.size() == count ? &items[index] : nullptr;
  if (kind == Kind::kRecord) {
    return columns.at(index) < items.size() ? &items[columns[index]] : nullptr;
  }
  const bool fits = value.number() == number && items.size() == 2 * count &&
                    items[2 * index].kind() == Kind::kStr &&
                    items[2 * index].text() == names.at(index);
  return fits ? &items[2 * index + 1] : nullptr;
}

Type Whole::type(std::vector<Type> items) const {
  if (*this == range()) return type_of(make({Value::integer(0)}));
  if (kind == Kind::kRecord) return {{Shape{.kind = kind}}};
  if (kind == Kind::kTuple || kind == Kind::kObject) {
    return {
        {Shape{kind, kind == Kind::kTuple ? std::ssize(items) : number, names, std::move(items)}}};
  }
  Shape shape{.kind = kind,
              .parts = {Type()},
              .mutable_keys = std::vector<Value>(),
              .fields = items,
              .field_names = names};
  if (kind == Kind::kDict) shape.parts.insert(shape.parts.begin(), type_of(Value::str("")));
  for (int64_t i = 0; i < std::ssize(items); ++i) {
    widen(shape.parts.back(), items[i]);
    if (std::ranges::none_of(items[i].shapes, is_mutable_container, &Shape::kind)) continue;
    add_mutable_key(shape, kind == Kind::kDict ? Value::str(names.at(i)) : Value::integer(i));
  }
  return {{std::move(shape)}};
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
      maker->record_columns.size() <= kMostItemsInColumns) {
    packing.whole = Whole::record_of(*maker);
    for (const ColumnIndex column : packing.whole.columns) {
      packing.items.push_back(
          add_packing(schema, type_of(maker->record_schema().columns[column]), spare));
    }
    return packing;
  }
  std::optional<Whole> whole;
  if (kind == Kind::kTuple && shape->number != kAnyLength) whole.emplace();
  if (!whole && shape != nullptr && maker != nullptr) whole = whole_for(*shape, *maker);
  if (has_room && whole) {
    packing.whole = std::move(*whole);
    for (const Type& part : shape->fields.empty() ? shape->parts : shape->fields) {
      // An attribute that starts as None may never be left so, and a union can be narrowed.
      packing.items.push_back(!packing.whole.is_row() && suits_union(part)
                                  ? add_union(schema, part, spare)
                                  : add_packing(schema, part, spare, maker));
    }
    return packing;
  }
  const std::optional<Column> wanted = column_for(type);
  if (!wanted && has_room && maker != nullptr && suits_union(type)) {
    return add_union(schema, type, spare);
  }
  // A column of its own keeps its type apart from the others'.
  if (!wanted) return {.column = add_column(schema, ColumnType::kBytes), .boxed = type};
  return {take_column(schema, *wanted, spare)};
}

void narrow_union(Packing& packing, const Schema& schema, const Type& seen) {
  Packing narrow{.items = {packing.items.at(0)}, .whole = Whole::a_union(false)};
  for (const Shape& shape : seen.shapes) {
    if (shape.kind == Kind::kNone) narrow.whole = packing.whole;
    if (const Packing* own = alternative(packing, schema, shape.kind)) narrow.items.push_back(*own);
  }
  const bool is_plain = narrow.items.size() == 2 && narrow.whole.number == 0;
  if (!seen.shapes.empty()) packing = is_plain ? narrow.items[1] : narrow;
}

Type type_of(const Packing& packing, const Schema& schema) {
  if (packing.boxed) return *packing.boxed;
  if (packing.column) return type_of(schema.columns[*packing.column]);
  std::vector<Type> items;
  for (const Packing& item : packing.items) {
    items.push_back(type_of(item, schema));
  }
  if (!packing.whole.is_union()) return packing.whole.type(std::move(items));
  Type any = packing.whole.number != 0 ? type_of(Value::none()) : Type();
  for (const Type& item : std::span(items).subspan(1)) {
    widen(any, item);
  }
  return any;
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
  if (packing.whole.is_union()) return pack_union(packing, value, rows);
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
  if (packing.whole.is_union()) {
    const auto kind = static_cast<Kind>(unpack(packing.items.at(0), schema, batch, row).number());
    const Packing* const own = alternative(packing, schema, kind);
    return own != nullptr ? unpack(*own, schema, batch, row) : Value::none();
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
