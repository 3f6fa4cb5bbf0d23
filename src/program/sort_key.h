// Bytes that compare as Python compares values, so that a scratch table's key can sort them. Pure.
#pragma once

#include "base/fields.h"
#include "program/packing.h"

namespace chunkwise {

// Whether any two values of the type can be compared, and have sort keys. NaN has none.
bool is_totally_ordered(const Type& type);

// A column that may hold None seldom does by the time that it is sorted.
Type without_none(Type type);

// Whether its values are immutable, and the same whenever they are equal.
bool is_plain_type(const Type& type);

// Whether a value of the type may have something mutable in it. A job's object is taken to.
bool holds_mutables(const Type& type);

// Equal values get the same bytes, which are the start of no other's; so inverting them reverses
// the order. `value` is of a totally ordered type. False if it holds a NaN or None.
bool append_sort_key(Bytes& out, const Value& value);

// That of the column for the sort keys of values which are packed so.
ColumnType sort_column_type(const Packing& packing, const Schema& schema);

// Fills an empty column of `rows` with the sort keys of the values in other columns.
struct SortColumn {
  // False if a value holds a NaN or None, or its key is too long.
  bool fill(const Schema& schema, RecordBatch& rows) const;

  Packing values;
  ColumnIndex column = 0;
  bool descending = false;

  CW_FIELDS(values, column, descending)
};

}  // namespace chunkwise
