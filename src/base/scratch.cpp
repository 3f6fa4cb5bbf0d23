#include "base/scratch.h"

#include <algorithm>

#include "base/error.h"
#include "base/key_sketch.h"
#include "base/leading_hash.h"
#include "base/row_packer.h"

namespace chunkwise {

uint64_t bytes_of(std::span<const RowRun> runs) {
  uint64_t bytes = 0;
  for (const RowRun& run : runs) {
    bytes += run.bytes;
  }
  return bytes;
}

RunRows RunRows::of(const Schema& schema, const RecordBatch& rows, bool is_sorted) {
  RunRows run{schema};
  run.add(rows, is_sorted);
  return run;
}

void RunRows::add(const RecordBatch& rows, bool is_sorted) {
  std::ranges::move(pack_in_order(schema, rows, is_sorted), std::back_inserter(batches));
  append_sketches(hashes, schema, rows);
}

RowRun RunRows::describe(RunId id) const {
  RowRun run{id};
  for (const PackedRows& batch : batches) {
    run.rows += batch.size;
    run.bytes += batch.plain_bytes;
  }
  const bool has_key = !schema.key.empty() && schema.key.front() < schema.columns.size();
  const size_t words = has_key ? words_in_sketch(schema.columns[schema.key.front()]) : 0;
  if (words == 0) return run;
  // Those of all runs pass through the driver, and a large cluster has tens of thousands of runs.
  constexpr size_t kMostSketches = 32;
  constexpr size_t kBytesPerSketch = 16 << 10;
  const size_t all = hashes.size() / words;
  const size_t count = std::min({kMostSketches, all, 1 + run.bytes / kBytesPerSketch});
  for (size_t i = 0; i < count; ++i) {
    const auto sketch = std::span(hashes).subspan((2 * i + 1) * all / (2 * count) * words, words);
    run.hashes.insert(run.hashes.end(), sketch.begin(), sketch.end());
  }
  return run;
}

void GatherRequest::validate() const {
  const auto& columns = schema.columns;
  const auto is_known = [](const Column& column) { return column.type <= ColumnType::kTimedelta; };
  const auto can_be_key = [&](ColumnIndex index) {
    if (index >= columns.size() || columns[index].nullable) return false;
    const bool only_leads = index == schema.key[0] && std::ranges::count(schema.key, index) == 1;
    return !columns[index].is_hashed || (only_leads && can_be_hashed(columns[index].type));
  };
  const auto is_int = [&](ColumnIndex index) {
    return index < columns.size() && columns[index].type == ColumnType::kInt;
  };
  const auto can_fold = [&](const RowFold& fold) {
    return fold.keep <= RowFold::Keep::kSum && position == schema.key.back() &&
           (fold.keep != RowFold::Keep::kSum ||
            (is_int(fold.sum) && std::ranges::count(schema.key, fold.sum) == 0)) &&
           std::ranges::all_of(fold.keys, [&](ColumnIndex key) { return key < columns.size(); });
  };
  const bool sound = columns.size() <= kMaxColumns && std::ranges::all_of(columns, is_known) &&
                     !schema.key.empty() && schema.key.size() <= 2 * kMaxKeyColumns &&
                     std::ranges::all_of(schema.key, can_be_key) &&
                     (!position || is_int(*position)) &&
                     (!folds.tag_column || is_int(*folds.tag_column)) &&
                     std::ranges::all_of(folds.by_tag, can_fold);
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
