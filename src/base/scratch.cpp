#include "base/scratch.h"

#include <algorithm>

#include "base/error.h"

namespace chunkwise {

uint64_t bytes_of(std::span<const RowRun> runs) {
  uint64_t bytes = 0;
  for (const RowRun& run : runs) {
    bytes += run.bytes;
  }
  return bytes;
}

RunRows RunRows::of(const Schema& schema, const RecordBatch& rows) {
  RunRows run{schema};
  run.add(rows);
  return run;
}

void RunRows::add(const RecordBatch& rows) {
  constexpr size_t kBatchBytes = 1 << 20;
  const size_t count = std::min(rows.size, rows.byte_size() / kBatchBytes);
  if (count <= 1) return batches.push_back(PackedRows::of(schema, rows));
  const ColumnBatch view = rows.view(schema);
  for (size_t i = 0; i < count; ++i) {
    RecordBatch some = RecordBatch::with_all_columns(schema);
    some.append(view, rows.size * i / count, rows.size * (i + 1) / count);
    batches.push_back(PackedRows::of(schema, some));
  }
}

RowRun RunRows::describe(RunId id) const {
  RowRun run{id};
  for (const PackedRows& batch : batches) {
    run.rows += batch.size;
    run.bytes += batch.plain_bytes;
  }
  return run;
}

void GatherRequest::validate() const {
  const auto& columns = schema.columns;
  const auto is_known = [](const Column& column) { return column.type <= ColumnType::kTimedelta; };
  const auto can_be_key = [&](ColumnIndex index) {
    return index < columns.size() && !columns[index].nullable;
  };
  const bool sound =
      columns.size() <= kMaxColumns && std::ranges::all_of(columns, is_known) &&
      !schema.key.empty() && schema.key.size() <= 2 * kMaxKeyColumns &&
      std::ranges::all_of(schema.key, can_be_key) &&
      (!position || (*position < columns.size() && columns[*position].type == ColumnType::kInt));
  if (!sound) throw Error(ErrorCode::kInvalidInput, "a scratch table's schema is malformed");
}

void move_positions(RecordBatch& rows, ColumnIndex position, int64_t distance) {
  Bytes& values = std::ranges::find(rows.columns, position, &ColumnData::index)->values;
  for (uint64_t& value : std::span(reinterpret_cast<uint64_t*>(values.data()), rows.size)) {
    value += distance;
  }
}

Schema joined_schema(Schema source, const Schema& side, std::span<const ColumnIndex> columns) {
  bool fits =
      side.key.size() <= source.key.size() && source.columns.size() + columns.size() < kMaxColumns;
  for (size_t i = 0; fits && i < side.key.size(); ++i) {
    fits = side.columns[side.key[i]].type == source.columns[source.key[i]].type;
  }
  for (const ColumnIndex column : columns) {
    fits = fits && column < side.columns.size();
  }
  if (!fits) throw Error(ErrorCode::kInvalidInput, "a side does not fit the table that it joins");
  const auto add = [&](ColumnType type, bool nullable) {
    source.columns.push_back({fmt::format("side·{}", source.columns.size()), type, nullable});
  };
  for (const ColumnIndex column : columns) {
    add(side.columns[column].type, true);
  }
  add(ColumnType::kBool, false);
  return source;
}

}  // namespace chunkwise
