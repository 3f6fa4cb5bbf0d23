#include "storage/column_reader.h"

#include <array>
#include <numeric>
#include <utility>

#include "base/compression.h"
#include "base/decimal_word.h"
#include "base/error.h"
#include "base/vector_clones.h"
#include "io/paging.h"

namespace chunkwise {
namespace {

size_t offsets_size(const ColumnBlock& block) {
  if (block.dictionary_size == 0) return 0;
  return padded((size_t{block.dictionary_size} + 1) * sizeof(uint32_t));
}

CW_VECTOR_CLONES void append_scale(const int64_t* coefficients, size_t count, uint8_t scale,
                                   int64_t* words) {
  // They may be one array.
#pragma clang loop vectorize(assume_safety)
  for (size_t i = 0; i < count; ++i)
    words[i] = coefficients[i] << kDecimalScaleBits | scale;
}

}  // namespace

ColumnParts::ColumnParts(const char* bytes, const ColumnBlock& block, size_t records)
    : values{bytes, block.values},
      nulls{values.data + padded(records * block.values.width), block.nulls},
      offsets(reinterpret_cast<const uint32_t*>(nulls.data + padded(records * block.nulls.width))),
      text(reinterpret_cast<const char*>(offsets) + offsets_size(block)) {}

uint64_t ColumnParts::size_of(const ColumnBlock& block, size_t records) {
  return padded(records * block.values.width) + padded(records * block.nulls.width) +
         offsets_size(block) +
         padded(block.compressed_bytes != 0 ? block.compressed_bytes : block.text_bytes);
}

void ColumnReader::open(const Segment& segment, size_t block, ColumnIndex index,
                        const Column& column) {
  static const ColumnBlock kAbsent{.nulls = {.base = 1}, .dictionary_size = 1};
  static constexpr std::array<uint32_t, 2> kEmptyEntry = {0, 0};
  const bool absent = index >= segment.label().schema.columns.size();
  const ColumnBlock* wanted = absent ? &kAbsent : &segment.blocks()[block].columns[index];
  if (wanted == block_) return;

  block_ = nullptr;
  segment.prefetch_next_column(block, index);
  if (!absent) read_ahead(segment, block, index);
  const char* bytes = absent ? reinterpret_cast<const char*>(kEmptyEntry.data())
                             : segment.column_bytes(block, index).data();
  records_ = segment.blocks()[block].records;
  parts_ = ColumnParts(bytes, *wanted, records_);
  decimal_words_ = column.type == ColumnType::kDecimal && wanted->dictionary_size == 0;
  decimals_written_ = false;
  value_width_ = value_width(column.type);
  nullable_ = column.nullable;
  if (wanted->compressed_bytes != 0) decompress(*wanted);
  block_ = wanted;
}

// Asks the disk for one block, or from the second in a row, for a stretch of the column.
void ColumnReader::read_ahead(const Segment& segment, size_t block, ColumnIndex index) {
  constexpr ptrdiff_t kStretchBytes = 1 << 20;
  const char* const image = segment.image()->bytes().data();
  const ColumnBlock& wanted = segment.blocks()[block].columns[index];
  const char* const begin = image + wanted.offset;
  const char* end = begin + wanted.size;
  if (std::exchange(last_end_, end) != begin) {
    asked_end_ = begin;
  } else {
    const ColumnBlock& last = segment.blocks().back().columns[index];
    const ptrdiff_t left = image + last.offset + last.size - end;
    if (asked_end_ - end >= std::min(left, kStretchBytes / 2)) return;
    end += std::min(left, kStretchBytes);
  }
  will_read({std::exchange(asked_end_, end), end});
}

void ColumnReader::decompress(const ColumnBlock& block) {
  char* text = text_.get<char>(block.text_bytes);
  decompress_into({parts_.text, block.compressed_bytes}, {text, block.text_bytes});
  parts_.text = text;
}

ColumnView ColumnReader::read_decimal_words(size_t begin, size_t end) {
  const size_t count = end - begin;
  const int64_t* words = parts_.values.read<int64_t>(begin, count, values_);
  if (block_->decimal_scale != 0) {
    int64_t* scaled = values_.get<int64_t>(count);
    append_scale(words, count, block_->decimal_scale, scaled);
    words = scaled;
  }
  return {.values = words,
          .nulls = nullable_ ? parts_.nulls.read<uint8_t>(begin, count, nulls_) : nullptr,
          .decimal_words = true};
}

void ColumnReader::write_decimals() {
  const auto* words = static_cast<const int64_t*>(read_decimal_words(0, records_).values);
  char* const text = text_.get<char>(records_ * kMaxPlainDecimalBytes);
  auto* const offsets = offsets_.get<uint32_t>(records_ + 1);
  offsets[0] = 0;
  for (size_t row = 0; row < records_; ++row) {
    offsets[row + 1] = write_plain_decimal(words[row], text + offsets[row]) - text;
  }
  parts_.offsets = offsets;
  parts_.text = text;
  decimals_written_ = true;
}

ColumnView ColumnReader::read(size_t begin, size_t end) {
  const size_t count = end - begin;
  ColumnView view;
  if (value_width_ == sizeof(int64_t)) {
    view.values = parts_.values.read<int64_t>(begin, count, values_);
  } else if (value_width_ == sizeof(uint8_t)) {
    view.values = parts_.values.read<uint8_t>(begin, count, values_);
  } else if (decimal_words_) {
    if (!decimals_written_) write_decimals();
    auto* const codes = values_.get<uint32_t>(count);
    std::iota(codes, codes + count, begin);
    view = {codes, nullptr, parts_.offsets, parts_.text, static_cast<uint32_t>(records_)};
  } else {
    view = {parts_.values.read<uint32_t>(begin, count, values_), nullptr, parts_.offsets,
            parts_.text, block_->dictionary_size};
    if (block_->sorted_dictionary)
      view.sorted_entries = std::min<uint32_t>(view.dictionary_size, UINT16_MAX);
  }
  if (nullable_) view.nulls = parts_.nulls.read<uint8_t>(begin, count, nulls_);
  return view;
}

}  // namespace chunkwise
