#include "base/packed_rows.h"

#include <algorithm>
#include <array>

#include "base/row_packer.h"
#include "base/row_reader.h"

namespace chunkwise {
namespace {

using packed::require;

// Unpacked, and without its texts.
uint64_t width_of_row(const Schema& schema) {
  uint64_t width = 0;
  for (const Column& column : schema.columns) {
    width += value_width(column.type);
  }
  return width;
}

}  // namespace

std::vector<PackedRows> pack_evenly(const Schema& schema, const ColumnBatch& rows, size_t count,
                                    bool is_sorted) {
  if (rows.size == 0) return std::vector<PackedRows>(count);
  packed::OrderedPacker packer(schema, rows);
  std::vector<PackedRows> batches;
  for (size_t i = 1, begin = 0; i <= count; begin = rows.size * i++ / count) {
    const size_t end = rows.size * i / count;
    PackedRows& batch = batches.emplace_back(packer.pack(begin, end - begin, is_sorted));
    if (!is_sorted || begin == end) continue;
    Key last;
    append_key(batch.within.begin.bytes, schema, rows, begin);
    append_key(last.bytes, schema, rows, end - 1);
    batch.within.end = last.successor();
    batch.is_sorted = true;
  }
  return batches;
}

std::vector<PackedRows> pack_in_order(const Schema& schema, const RecordBatch& rows,
                                      bool is_sorted) {
  constexpr size_t kBatchBytes = 1 << 20;
  size_t count = std::max<size_t>(1, std::min(rows.size, rows.byte_size() / kBatchBytes));
  if (is_sorted) count = std::max(count, (rows.size + kSortedBatchRows - 1) / kSortedBatchRows);
  return pack_evenly(schema, packed::view_to_pack(schema, rows), count, is_sorted);
}

uint32_t count_rows(const Schema& schema, std::span<const PackedView> batches) {
  const uint64_t width = width_of_row(schema);
  uint64_t rows = 0;
  for (const PackedView& batch : batches) {
    require(batch.size < UINT32_MAX - rows && batch.size * width <= batch.plain_bytes);
    rows += batch.size;
  }
  return rows;
}

Key with_moved_end(Key key, int64_t distance, size_t spare) {
  if (key.bytes.size() < kIntKeyBytes + spare) return key;
  const size_t stem = key.bytes.size() - kIntKeyBytes - spare;
  const uint64_t last = read_key_int(std::string_view(key.bytes).substr(stem));
  Bytes moved;
  append_key_field(moved, {}, static_cast<int64_t>(last + distance));
  key.bytes.replace(stem, kIntKeyBytes, moved);
  return key;
}

PackedRows PackedRows::of(const Schema& schema, const RecordBatch& rows) {
  return std::move(
      pack_evenly(schema, packed::view_to_pack(schema, rows), 1, /*is_sorted=*/false).front());
}

RecordBatch PackedRows::unpack(const Schema& schema) const {
  packed::RowReader reader(schema);
  reader.open(std::array{view()});
  RecordBatch rows{size, std::vector<ColumnData>(schema.columns.size())};
  for (ColumnIndex index = 0; index < rows.columns.size(); ++index) {
    reader.read(index, rows.columns[index]);
  }
  return rows;
}

void PackedRows::move_positions(const Schema& schema, ColumnIndex position, int64_t distance) {
  moved_column = position;
  moved_by = distance;
  if (distance == 0 || std::ranges::count(schema.key, position) == 0) return;
  const bool is_last = position == schema.key.back();
  if (is_last) start = static_cast<int64_t>(static_cast<uint64_t>(start) + distance);
  // A bucket's ends are values of the leading key alone, unless it has just one.
  const bool has_positions = is_sorted || may_straddle(schema, within.begin);
  if (!has_positions && position != schema.key.front()) return;
  const bool moves = has_positions && is_last && within.end;
  is_sorted = is_sorted && moves;
  within = moves ? KeyInterval{with_moved_end(std::move(within.begin), distance),
                               with_moved_end(std::move(*within.end), distance, 1)}
                 : KeyInterval();
}

}  // namespace chunkwise
