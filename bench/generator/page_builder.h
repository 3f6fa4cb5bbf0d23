// Fills the buffers of a page's columns directly, as this is a generator's whole cost. Setting a
// column that the page does not have does nothing.
#pragma once

#include <cstring>
#include <span>
#include <string_view>
#include <vector>

#include "base/record_batch.h"

namespace chunkwise {

class PageBuilder {
 public:
  PageBuilder(const Schema& schema, std::span<const ColumnIndex> columns, uint64_t records)
      : batch_(RecordBatch::with_columns(schema, columns)), wanted_(schema.columns.size()) {
    for (ColumnData& column : batch_.columns) {
      wanted_[column.index] = &column;
      column.values.resize(records * value_width(column.type));
      if (column.nullable) column.nulls.resize(records);
      if (is_text(column.type)) column.offsets = {0};
    }
  }

  bool wants(ColumnIndex index) const { return wanted_[index] != nullptr; }

  // `value` has the column's width. For text it is the number of an entry.
  template <class T>
  void set(ColumnIndex index, T value) {
    if (ColumnData* column = wanted_[index]) {
      std::memcpy(&column->values[batch_.size * sizeof value], &value, sizeof value);
    }
  }
  void set_none(ColumnIndex index, bool none = true) {
    if (ColumnData* column = wanted_[index]) column->nulls[batch_.size] = static_cast<char>(none);
  }
  void set_text(ColumnIndex index, std::string_view text) {
    if (!wants(index)) return;
    set(index, static_cast<uint32_t>(wanted_[index]->offsets.size() - 1));
    add_entry(index, text);
  }

  void add_entry(ColumnIndex index, std::string_view entry) {
    if (ColumnData* column = wanted_[index]) {
      column->text += entry;
      column->offsets.push_back(static_cast<uint32_t>(column->text.size()));
    }
  }
  void add_entries(ColumnIndex index, std::span<const std::string_view> entries) {
    for (const std::string_view entry : entries) {
      add_entry(index, entry);
    }
  }

  void end_record() { ++batch_.size; }
  RecordBatch finish() { return std::move(batch_); }

 private:
  RecordBatch batch_;
  std::vector<ColumnData*> wanted_;  // By column.
};

}  // namespace chunkwise
