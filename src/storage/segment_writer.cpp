#include "storage/segment_writer.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"
#include "storage/column_encoder.h"

namespace chunkwise {
namespace {

// A block of very wide records ends early, so that reading one of them stays cheap.
constexpr size_t kMaxBlockBytes = size_t{4} << 20;
constexpr size_t kRecordsBetweenSizeChecks = 64;

}  // namespace

ColumnSet SegmentOptions::stored_columns(const Schema& schema) const {
  ColumnSet stored = columns;
  for (const ColumnIndex index : schema.key) {
    stored.set(index);
  }
  return stored;
}

SegmentWriter::SegmentWriter(SegmentLabel label, SegmentOptions options)
    : footer_{std::move(label)},
      options_(options),
      columns_(footer_.label.schema.columns.size() + 2),
      records_(RecordBatch::with_all_columns(footer_.label.schema)) {
  options_.columns = options.stored_columns(footer_.label.schema);
}

void SegmentWriter::add(const ColumnBatch& batch, size_t row, std::string_view key, Epoch epoch,
                        bool is_delete) {
  const int order = epochs_.empty() ? 1 : key.compare(last_key_);
  CW_CHECK(order > 0 || (order == 0 && static_cast<int64_t>(epoch.value) < epochs_.back()));
  const bool older = order == 0;
  if (epochs_.size() % kRecordsBetweenSizeChecks == 0) {
    release();
    oversized_ = records_.byte_size() >= kMaxBlockBytes;
  }
  if (!older && (oversized_ || epochs_.size() >= options_.block_records)) finish_block();
  if (epochs_.empty()) block_.first_key.bytes = key;
  last_key_ = key;

  if (runs_.empty() || runs_.back().batch != &batch || runs_.back().end != row) {
    runs_.push_back({&batch, row, row});
  }
  ++runs_.back().end;
  epochs_.push_back(static_cast<int64_t>(epoch.value));
  marks_.push_back((is_delete ? kDeleteMark : 0) | (older ? kOlderMark : 0));
  block_.marked += is_delete || older ? 1 : 0;
  block_.newest = std::max(block_.newest, epoch);
}

void SegmentWriter::add_distinct(const ColumnBatch& batch, std::span<const uint32_t> rows) {
  finish_block();
  while (!rows.empty()) {
    append_key(block_.first_key.bytes, footer_.label.schema, batch, rows.front());
    size_t count = 0;
    while (count < options_.block_records && !rows.empty() &&
           records_.byte_size() < kMaxBlockBytes) {
      // Steps start small, as the records may be huge.
      const auto step = rows.first(std::min<size_t>(
          {rows.size(), options_.block_records - count, count + kRecordsBetweenSizeChecks}));
      for (ColumnData& column : records_.columns) {
        column.append(batch.columns[column.index], step);
      }
      count += step.size();
      rows = rows.subspan(step.size());
    }
    epochs_.resize(count);
    marks_.resize(count);
    finish_block();
  }
}

void SegmentWriter::release() {
  if (runs_.empty()) return;
  for (ColumnData& column : records_.columns) {
    if (options_.columns[column.index]) column.append(runs_);
  }
  runs_.clear();
}

void SegmentWriter::finish_block() {
  release();
  if (epochs_.empty()) return;
  const Schema& schema = footer_.label.schema;
  block_.records = static_cast<uint32_t>(epochs_.size());
  block_.plain_bytes = block_.records * options_.joined_bytes;
  const auto encode = [&](const Column& column, const ColumnView& view, size_t records,
                          bool in_key) {
    Bytes& out = columns_[block_.columns.size()];
    block_.columns.push_back(
        options_.is_scratch ? encode_in_haste(out, column, view, records, in_key)
        : in_key            ? encode_key_column(out, column, view, records)
                            : encode_column(out, column, view, records, options_.compress));
  };
  block_.columns.reserve(columns_.size());
  for (ColumnData& data : records_.columns) {
    const bool in_key = std::ranges::find(schema.key, data.index) != schema.key.end();
    // A column with one value is stored alike for any number of records.
    const bool blank = !options_.columns[data.index];
    if (blank) data.append_blank();
    encode(schema.columns[data.index], data.view(), blank ? 1 : block_.records, in_key);
    block_.plain_bytes += data.values.size() + data.nulls.size() + block_.columns.back().text_bytes;
    data.clear();
  }
  encode({.type = ColumnType::kInt}, {.values = epochs_.data()}, block_.records, false);
  encode({.type = ColumnType::kBool}, {.values = marks_.data()}, block_.records, false);
  footer_.blocks.push_back(std::exchange(block_, {}));
  epochs_.clear();
  marks_.clear();
  oversized_ = false;
}

size_t SegmentWriter::finished_bytes() const {
  size_t size = 0;
  for (const Bytes& column : columns_) {
    size += column.size();
  }
  return size;
}

Bytes SegmentWriter::take_section(size_t room) {
  Bytes out;
  out.reserve(finished_bytes() + room);
  for (size_t column = 0; column < columns_.size(); ++column) {
    for (Block& block : std::span(footer_.blocks).subspan(taken_blocks_)) {
      block.columns[column].offset += taken_bytes_ + out.size();
    }
    out += std::exchange(columns_[column], {});
  }
  taken_blocks_ = footer_.blocks.size();
  taken_bytes_ += out.size();
  return out;
}

Bytes SegmentWriter::finish() {
  finish_block();
  const size_t footer_room = (footer_.blocks.size() + 2) * columns_.size() * sizeof(ColumnBlock);
  Bytes out = take_section(footer_room);
  const size_t size = out.size();
  Encoder{out}(footer_);
  const std::string_view footer = std::string_view(out).substr(size);
  const SegmentTrailer trailer{footer.size(), checksum(footer, kSegmentFormat)};
  out.append(reinterpret_cast<const char*>(&trailer), sizeof trailer);
  return out;
}

Bytes encode_bulk_segment(TableId table, const Schema& schema, const WriteBatch& batch,
                          SegmentOptions options) {
  KeyInterval keys{Key{}, Key{}};
  if (!batch.empty()) {
    keys = {Key{Bytes(batch.key(0))}, Key{Bytes(batch.key(batch.size() - 1))}.successor()};
  }
  SegmentWriter writer({.table = table, .schema = schema, .keys = keys}, options);
  const ColumnBatch records = batch.records().view(schema);
  for (size_t row = 0; row < batch.size(); ++row) {
    writer.add(records, row, batch.key(row), Epoch{}, batch.is_delete(row));
  }
  return writer.finish();
}

}  // namespace chunkwise
