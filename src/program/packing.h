// How values lie in the columns of a scratch table. Scalars get typed columns, which native code
// reads directly, and so do the parts of what has a fixed few. Anything else is *boxed*: encoded,
// in a bytes column. Pure.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/record_batch.h"
#include "program/program.h"

namespace chunkwise {

// A wider record, object, dict or list is boxed, which keeps a scratch table's columns few.
inline constexpr size_t kMostItemsInColumns = 32;

// What a few items make together: a tuple, a record, an object, a dict, a list or a union.
struct Whole {
  static Whole record_of(const Program& program);
  static Whole named_tuple(const Program& program, int64_t number);
  // range(n), of the one item n. It is only ever unpacked.
  static Whole range() { return {.kind = Kind::kBuilt}; }

  // A scalar whose kind varies. The first item is its Kind, as an int. Each other is a column for
  // one
  // kind, and means nothing in the rows of the rest.
  static Whole a_union(bool has_none) { return {Kind::kUnbound, has_none ? 1 : 0}; }
  bool is_union() const { return kind == Kind::kUnbound; }
  // A tuple, a record or a named tuple, which is its items and cannot change.
  bool is_row() const { return kind == Kind::kTuple || kind == Kind::kRecord || has_fixed_fields; }

  // These three are not for a union.
  Value make(std::vector<Value> items) const;
  Type type(std::vector<Type> items) const;
  // Null unless `value` is such a one, of `count` items.
  const Value* item_of(const Value& value, size_t index, size_t count) const;

  Kind kind = Kind::kTuple;
  int64_t number = 0;                // kRecord: how many columns it has. kObject: its class.
  std::vector<ColumnIndex> columns;  // kRecord: those that are kept.
  std::vector<std::string> names;    // kObject and kDict.
  bool has_fixed_fields = false;     // kObject, as its class says.

  bool operator==(const Whole&) const = default;
  CW_FIELDS(kind, number, columns, names, has_fixed_fields)
};

// One value is in `column`, or is the `whole` of `items`.
struct Packing {
  std::optional<ColumnIndex> column;
  std::vector<Packing> items;
  std::optional<Type> boxed;  // What the column's boxes hold.
  Whole whole;

  bool operator==(const Packing&) const = default;
  void save(Encoder& encoder) const;
  void load(Decoder& decoder);
};

// Of the values in such a column.
Kind kind_of(ColumnType type);

ColumnIndex add_column(Schema& schema, ColumnType type, bool nullable = false);

// Packs values of `type`. It takes what it can of the `spare` columns, and adds others to `schema`.
// Only tuples are taken apart, unless the values are those of the program `maker`.
Packing add_packing(Schema& schema, const Type& type, std::vector<ColumnIndex>& spare,
                    const Program* maker = nullptr);

// Calls `visit` on each part of the packing that is a column.
template <class PackingType, class Visitor>
void for_each_leaf(PackingType& packing, Visitor&& visit) {
  if (packing.column) visit(packing);
  for (auto& item : packing.items) {
    for_each_leaf(item, visit);
  }
}

template <class PackingType, class Visitor>
void for_each_union(PackingType& packing, Visitor&& visit) {
  if (packing.whole.is_union()) return visit(packing);
  for (auto& item : packing.items) {
    for_each_union(item, visit);
  }
}

// Leaves a union only the kinds that have been `seen`. With one, it becomes that column.
void narrow_union(Packing& packing, const Schema& schema, const Type& seen);

// Covers every value that unpack() can give.
Type type_of(const Packing& packing, const Schema& schema);

// Appends `value` to a column. False unless it has exactly the column's type.
bool append_value(ColumnData& column, const Value& value);

// `rows` have all of the schema's columns. False if the value does not fit the typed ones. The
// packing's boxes are widened to cover it.
bool pack(Packing& packing, const Value& value, RecordBatch& rows);

Value unpack(const Packing& packing, const Schema& schema, const ColumnBatch& batch, size_t row);

// A *group* column holds keys so that equal ones are the same: the key itself, if all are ints,
// strs, bytes, bools or one kind of time, and otherwise its append_identity (program/compare.h).
struct Grouping {
  ColumnType type = ColumnType::kBytes;
  bool by_identity = true;

  static Grouping for_keys(const Type& type);
  // What stands for `key` in the column. Unbound if no key of the column's type equals it, and none
  // if only CPython can tell.
  std::optional<Value> group_of(const Value& key, std::span<const Class> classes) const;

  bool operator==(const Grouping&) const = default;
  CW_FIELDS(type, by_identity)
};

// A dict, set or list as the rows of a scratch table. A dict or set has its group in column 0,
// which is the table's key unless the rows have been put in order; a list's key is its position.
struct RowFormat {
  Schema schema;
  Grouping grouping;
  // An int that gives the collection's order. Positions are distinct, and may have gaps.
  ColumnIndex position = 0;
  std::optional<Packing> key;    // Of a dict or set.
  std::optional<Packing> value;  // Of a dict or list.
  bool orders_sets = false;      // As in a Box.

  bool operator==(const RowFormat&) const = default;
};

}  // namespace chunkwise
