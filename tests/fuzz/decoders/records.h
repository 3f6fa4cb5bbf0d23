// A table with every type of column.
#pragma once

#include "base/write_batch.h"

namespace chunkwise::fuzz {

inline const Schema& schema() {
  static const Schema schema = [] {
    std::vector<Column> columns;
    for (const char* type : {"int", "str", "float?", "bool", "timestamp", "decimal", "bytes?"}) {
      columns.push_back(Column::parse(fmt::format("c{}", columns.size()), type));
    }
    return Schema::make(std::move(columns), {"c0", "c1"});
  }();
  return schema;
}

// Fewer `kinds` of value give dictionaries and narrower numbers.
inline RecordBatch records(int64_t count, int64_t kinds) {
  RecordBatch batch = RecordBatch::with_all_columns(schema());
  batch.size = count;
  for (int64_t row = 0; row < count; ++row) {
    const int64_t kind = row * row % kinds;
    const std::string text = fmt::format("{}.50", kind);
    const std::string wide = fmt::format("{:x>40}", kind);
    const std::vector<Field> fields = {
        row / 3,
        std::string_view(text),
        row % 4 == 0 ? Field() : Field(static_cast<double>(kind) / 4),
        kind % 2 == 0,
        kind << 30,
        std::string_view(text),
        std::string_view(wide)};
    for (size_t column = 0; column < fields.size(); ++column) {
      batch.columns[column].append(fields[column]);
    }
  }
  return batch;
}

}  // namespace chunkwise::fuzz
