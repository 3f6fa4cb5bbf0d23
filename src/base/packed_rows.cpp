// A batch's bytes are each column's size and then its bytes (packed_columns.h), and a little slack.
#include "base/packed_rows.h"

#include <algorithm>
#include <numeric>

#include "base/error.h"
#include "base/packed_columns.h"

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

std::string_view bytes_of_column(const PackedView& batch, ColumnIndex index) {
  require(batch.bytes.size() >= packed::kSlack);
  packed::Reader in(batch.bytes.substr(0, batch.bytes.size() - packed::kSlack));
  for (; index > 0; --index) {
    in.take(in.read_varint());
  }
  return in.take(in.read_varint());
}

std::vector<PackedRows> pack(const Schema& schema, const ColumnSource& column_at,
                             std::span<const uint32_t> order, std::span<const uint32_t> ends,
                             bool is_for_sending) {
  std::vector<PackedRows> batches(ends.size());
  packed::ColumnWriter writer;
  writer.is_for_sending = is_for_sending;
  std::vector<size_t> places = {0};  // In its bytes, by column and then by batch.
  for (ColumnIndex index = 0; index < schema.columns.size(); ++index) {
    const ColumnData& column = column_at(index);
    if (index == 0)
      writer.bytes.reserve(order.size() * width_of_row(schema) / 2 + column.text.size());
    const bool has_starts =
        !schema.key.empty() && index == schema.key.back() && column.type == ColumnType::kInt;
    for (size_t i = 0, begin = 0; i < ends.size(); begin = ends[i++]) {
      PackedRows& batch = batches[i];
      batch.size = ends[i] - begin;
      if (batch.size > 0) {
        const auto [unpacked, mean_entry] = writer.add(column, order.subspan(begin, batch.size));
        batch.plain_bytes += unpacked;
        batch.row_text_bytes += mean_entry;
        const auto* const values = reinterpret_cast<const int64_t*>(column.values.data());
        if (has_starts) batch.start = values[order[begin]];
      }
      places.push_back(writer.bytes.size());
    }
  }
  for (size_t i = 0; i < batches.size(); ++i) {
    if (batches[i].size == 0) continue;
    size_t most = packed::kSlack;
    for (size_t at = i; at + 1 < places.size(); at += batches.size()) {
      most += packed::kMostVarintBytes + places[at + 1] - places[at];
    }
    Bytes& out = batches[i].bytes;
    out.reserve(most);
    for (size_t at = i; at + 1 < places.size(); at += batches.size()) {
      const size_t size = places[at + 1] - places[at];
      std::array<char, packed::kMostVarintBytes> head{};
      out.append(head.data(), packed::write_varint(head.data(), size));
      out.append(writer.bytes.data() + places[at], size);
    }
    out.append(packed::kSlack, '\0');
  }
  return batches;
}

}  // namespace

std::vector<PackedRows> pack_each(const Schema& schema, const ColumnSource& column_at,
                                  std::span<const uint32_t> order, std::span<const uint32_t> ends) {
  return pack(schema, column_at, order, ends, /*is_for_sending=*/true);
}

std::vector<PackedRows> pack_evenly(const Schema& schema, const ColumnSource& column_at,
                                    std::span<const uint32_t> order, size_t count,
                                    const ColumnBatch* sorted) {
  std::vector<uint32_t> ends;
  for (size_t i = 1; i <= count; ++i) {
    ends.push_back(order.size() * i / count);
  }
  // Sorted rows mostly stay where they are, and many unsorted ones are dealt before they leave.
  const bool is_for_sending = sorted == nullptr && order.size() < kSortedBatchRows;
  std::vector<PackedRows> batches = pack(schema, column_at, order, ends, is_for_sending);
  for (size_t i = 0; sorted != nullptr && i < count; ++i) {
    PackedRows& batch = batches[i];
    if (batch.size == 0) continue;
    Key last;
    append_key(batch.within.begin.bytes, schema, *sorted, order[ends[i] - batch.size]);
    append_key(last.bytes, schema, *sorted, order[ends[i] - 1]);
    batch.within.end = last.successor();
    batch.is_sorted = true;
  }
  return batches;
}

std::vector<PackedRows> pack_evenly(const Schema& schema, const RecordBatch& rows, size_t count,
                                    bool is_sorted) {
  CW_CHECK(std::ranges::equal(rows.columns, schema.all_columns(), {}, &ColumnData::index));
  std::vector<uint32_t> all(rows.size);
  std::iota(all.begin(), all.end(), 0);
  const auto column_at = [&](ColumnIndex index) -> const ColumnData& {
    const ColumnData& column = rows.columns[index];
    CW_CHECK(column.values.size() == rows.size * value_width(column.type));
    return column;
  };
  const ColumnBatch view = rows.view(schema);
  return pack_evenly(schema, column_at, all, count, is_sorted ? &view : nullptr);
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

void unpack_column(ColumnData& column, const Schema& schema, ColumnIndex index,
                   std::span<const PackedView> batches) {
  column.clear();
  column.index = index;
  column.type = schema.columns[index].type;
  column.nullable = schema.columns[index].nullable;
  column.values.reserve(count_rows(schema, batches) * value_width(column.type));
  if (is_text(column.type) && batches.size() > 1) {
    uint64_t most_text_bytes = 0;
    for (const PackedView& batch : batches) {
      most_text_bytes += batch.plain_bytes - batch.size * width_of_row(schema);
    }
    const auto has_text = [](const Column& each) { return is_text(each.type); };
    column.text.reserve(most_text_bytes / std::ranges::count_if(schema.columns, has_text));
  }
  for (const PackedView& batch : batches) {
    if (batch.size == 0) continue;
    const size_t first = column.values.size();
    packed::append_column(column, bytes_of_column(batch, index), batch.size, batch.plain_bytes);
    if (batch.moved_by == 0 || batch.moved_column != index) continue;
    require(column.type == ColumnType::kInt);
    const std::span numbers(reinterpret_cast<uint64_t*>(column.values.data() + first), batch.size);
    for (const uint64_t distance = batch.moved_by; uint64_t& number : numbers) {
      number += distance;
    }
  }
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
  return std::move(pack_evenly(schema, rows, 1, /*is_sorted=*/false).front());
}

RecordBatch PackedRows::unpack(const Schema& schema) const {
  const std::array batches = {view()};
  RecordBatch rows{size, std::vector<ColumnData>(schema.columns.size())};
  for (ColumnIndex index = 0; index < rows.columns.size(); ++index) {
    unpack_column(rows.columns[index], schema, index, batches);
  }
  return rows;
}

void PackedRows::move_positions(const Schema& schema, ColumnIndex position, int64_t distance) {
  moved_column = position;
  moved_by = distance;
  if (distance == 0 || std::ranges::count(schema.key, position) == 0) return;
  const bool is_last = position == schema.key.back();
  if (is_last) start = static_cast<int64_t>(static_cast<uint64_t>(start) + distance);
  is_sorted = is_sorted && is_last && within.end;
  within = is_sorted ? KeyInterval{with_moved_end(std::move(within.begin), distance),
                                   with_moved_end(std::move(*within.end), distance, 1)}
                     : KeyInterval();
}

}  // namespace chunkwise
