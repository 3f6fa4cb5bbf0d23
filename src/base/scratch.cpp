#include "base/scratch.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace chunkwise {
namespace {

// The keys go to the driver and back, so they are few beside the rows that they stand for.
constexpr uint64_t kBytesPerSampledKey = 64 << 10;
constexpr uint64_t kLeastSampledKeys = 8;
constexpr uint64_t kMostSampledKeys = 64;

// One key from a random place in each equal stretch of the run's bytes.
std::vector<Key> sample_of(const RunRows& rows, const RowRun& run) {
  const uint64_t count =
      std::clamp(run.bytes / kBytesPerSampledKey, kLeastSampledKeys, kMostSampledKeys);
  std::vector<Key> keys;
  uint64_t noise = run.bytes ^ run.id.piece;
  const auto place_of = [&](uint64_t stretch) {
    noise = noise * 6364136223846793005 + 1442695040888963407;
    return (stretch * run.bytes + (noise >> 16) % std::max<uint64_t>(run.bytes, 1)) / count;
  };
  uint64_t stretch = 0;
  uint64_t next = place_of(stretch);
  for (uint64_t begin = 0; const PackedRows& batch : rows.batches) {
    const uint64_t end = begin + batch.plain_bytes;
    const RecordBatch sampled = next < end ? batch.unpack_sample(rows.schema) : RecordBatch();
    for (size_t last = SIZE_MAX; next < end; next = place_of(++stretch)) {
      const size_t row = (next - begin) * sampled.size / batch.plain_bytes;
      if (sampled.size == 0 || row == std::exchange(last, row)) continue;
      append_key(keys.emplace_back().bytes, rows.schema, sampled.view(rows.schema), row);
    }
    begin = end;
  }
  return keys;
}

}  // namespace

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

uint64_t RunRows::bytes() const {
  uint64_t bytes = 0;
  for (const PackedRows& batch : batches) {
    bytes += batch.plain_bytes;
  }
  return bytes;
}

RowRun RunRows::describe(RunId id) const {
  RowRun run{id};
  for (const PackedRows& batch : batches) {
    run.rows += batch.size;
    run.bytes += batch.plain_bytes;
  }
  run.sample = sample_of(*this, run);
  return run;
}

Key GatherRequest::moved(Key key, int64_t distance) const {
  if (position != schema.key.back() || key.bytes.size() < kIntKeyBytes) return key;
  const size_t stem = key.bytes.size() - kIntKeyBytes;
  const uint64_t old = read_key_int(std::string_view(key.bytes).substr(stem));
  key.bytes.resize(stem);
  append_key_field(key.bytes, {}, static_cast<int64_t>(old + distance));
  return key;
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
