#include "base/row_reader.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <ranges>
#include <utility>

#include "base/decimal_word.h"
#include "base/vector_clones.h"

namespace chunkwise::packed {
namespace {

// False unless each is below `bound`. They are then moved by `first`.
template <class T>
[[gnu::always_inline]] inline bool narrow(const uint64_t* numbers, size_t count, uint64_t bound,
                                          T first, T* __restrict out) {
  uint64_t signs = 0;
  for (size_t i = 0; i < count; ++i) {
    signs |= numbers[i] | (bound - 1 - numbers[i]);
    out[i] = static_cast<T>(numbers[i] + first);
  }
  return signs >> 63 == 0;
}

CW_VECTOR_CLONES bool to_flags(const uint64_t* numbers, size_t count, uint8_t* flags) {
  return narrow<uint8_t>(numbers, count, 2, 0, flags);
}

CW_VECTOR_CLONES bool to_codes(const uint64_t* numbers, size_t count, uint32_t first, uint32_t end,
                               uint32_t* codes) {
  return narrow(numbers, count, end - first, first, codes);
}

// Bytes that it has already are not zeroed again.
template <class T>
T* sized(Bytes& bytes, size_t count) {
  bytes.resize(count * sizeof(T));
  return reinterpret_cast<T*>(bytes.data());
}

}  // namespace

RowReader::RowReader(const Schema& schema) : schema_(schema) {
  for (const Column& column : schema.columns) {
    places_.push_back({row_lanes_ + (column.nullable ? 1 : 0), row_texts_});
    row_lanes_ += lanes_of(column);
    row_texts_ += is_text(column.type) ? 1 : 0;
  }
}

void RowReader::open(std::span<const PackedView> batches) {
  size_ = count_rows(schema_, batches);
  blocks_.clear();
  chunks_.clear();
  entries_.clear();
  for (const PackedView& batch : batches) {
    if (batch.size == 0) continue;
    require(batch.bytes.size() >= kSlack);
    require(batch.moved_by == 0 || (batch.moved_column < schema_.columns.size() &&
                                    schema_.columns[batch.moved_column].type == ColumnType::kInt));
    Reader in(batch.bytes.substr(0, batch.bytes.size() - kSlack));
    const size_t known = entries_.size();
    for (uint64_t left = batch.size; left > 0; left -= chunks_.back().rows) {
      open_chunk(in, batch, left);
    }
    uint64_t entries = 0;
    for (const Entries& each : std::span(entries_).subspan(known)) {
      entries += each.count;
    }
    require(in.is_at_end() && entries <= batch.plain_bytes / sizeof(uint32_t));
  }
}

void RowReader::open_chunk(Reader& in, const PackedView& batch, uint64_t most_rows) {
  uint32_t rows = 0;
  do {
    const size_t first = blocks_.size() * row_lanes_;
    if (lanes_.size() < first + row_lanes_) lanes_.resize(2 * first + row_lanes_);
    blocks_.push_back({in.read_rows(std::span(lanes_).subspan(first, row_lanes_), most_rows - rows),
                       batch.moved_column, batch.moved_by});
    rows += blocks_.back().rows.size;
  } while (!in.take_zero());
  chunks_.push_back({blocks_.size(), rows});
  for (size_t text = 0; text < row_texts_; ++text) {
    const uint64_t head = in.read_varint();
    const uint64_t count = head / kCodings;
    require(count < UINT32_MAX);
    Entries& own = entries_.emplace_back(
        Entries{count > 0 ? in.take(in.read_varint()) : std::string_view(),
                static_cast<uint32_t>(count), static_cast<Coding>(head % kCodings)});
    if (own.coding != Coding::kApart) continue;
    own.codes = in.read_rows({&own.lane, 1}, rows);
    require(own.codes.size == rows);
  }
}

bool RowReader::has_decimal_words(ColumnIndex index) const {
  bool has_words = schema_.columns[index].type == ColumnType::kDecimal;
  for (size_t chunk = 0; has_words && chunk < chunks_.size(); ++chunk) {
    has_words = entries_at(chunk, index).coding == Coding::kDecimals;
  }
  return has_words;
}

std::span<uint64_t> RowReader::read_lane(size_t block, size_t lane) {
  const NarrowRows& rows = blocks_[block].rows;
  rows.read(lane_at(block, lane), renew(numbers_, rows.size));
  return numbers_;
}

void RowReader::read_flags(size_t lane, uint8_t* __restrict flags) {
  for (size_t block = 0; block < blocks_.size(); flags += blocks_[block++].rows.size) {
    const std::span<const uint64_t> numbers = read_lane(block, lane);
    require(to_flags(numbers.data(), numbers.size(), flags));
  }
}

void RowReader::read_decimals(size_t block, ColumnIndex index, uint64_t* words) {
  blocks_[block].rows.read(lane_at(block, values_lane(index)), words);
  bool are_sound = true;
  for (const uint64_t places : read_lane(block, values_lane(index) + 1)) {
    *words = decimal_word(static_cast<int64_t>(*words), -static_cast<uint8_t>(places));
    are_sound &= *words++ != 0;
  }
  require(are_sound);
}

void RowReader::read_words(ColumnIndex index, uint64_t* words) {
  const bool are_decimals = schema_.columns[index].type == ColumnType::kDecimal;
  for (size_t block = 0; block < blocks_.size(); words += blocks_[block++].rows.size) {
    if (are_decimals) {
      read_decimals(block, index, words);
      continue;
    }
    const auto& [rows, moved_column, moved_by] = blocks_[block];
    rows.read(lane_at(block, values_lane(index)), words);
    if (moved_by == 0 || moved_column != index) continue;
    for (const uint64_t distance = moved_by; uint64_t& word : std::span(words, rows.size)) {
      word += distance;
    }
  }
}

void RowReader::append_decimal_texts(size_t block, ColumnIndex index, ColumnData& column) {
  require(column.type == ColumnType::kDecimal);
  read_decimals(block, index, renew(decimals_, blocks_[block].rows.size));
  std::array<char, kMaxPlainDecimalBytes> text{};
  for (const uint64_t word : decimals_) {
    column.text.append(text.data(), write_plain_decimal(static_cast<int64_t>(word), text.data()));
    column.offsets.push_back(column.text.size());
  }
  require(column.text.size() <= UINT32_MAX);
}

void RowReader::read_texts(ColumnIndex index, ColumnData& column) {
  auto* codes = sized<uint32_t>(column.values, size_);
  column.offsets.assign(1, 0);
  const auto count = [&] { return static_cast<uint32_t>(column.offsets.size() - 1); };
  for (size_t chunk = 0, next = 0; chunk < chunks_.size(); ++chunk) {
    const auto [end, rows] = chunks_[chunk];
    const auto blocks = std::views::iota(std::exchange(next, end), end);
    const Entries& entries = entries_at(chunk, index);
    const uint32_t first = count();
    const auto add_codes = [&](std::span<const uint64_t> numbers) {
      require(to_codes(numbers.data(), numbers.size(), first, count(), codes));
      codes += numbers.size();
    };
    if (entries.count > 0) texts_.append(entries.bytes, entries.count, column);
    if (entries.coding == Coding::kCodes) {
      std::ranges::for_each(blocks, [&](size_t i) { add_codes(read_lane(i, values_lane(index))); });
    } else if (entries.coding == Coding::kApart) {
      entries.codes.read(entries.lane, renew(numbers_, rows));
      add_codes(numbers_);
    } else {
      if (entries.coding == Coding::kDecimals) {
        std::ranges::for_each(blocks, [&](size_t i) { append_decimal_texts(i, index, column); });
      }
      require(count() - first == rows);
      std::iota(codes, codes + rows, first);
      codes += rows;
    }
  }
}

void RowReader::read(ColumnIndex index, ColumnData& column, bool as_words) {
  column.index = index;
  column.type = as_words ? ColumnType::kInt : schema_.columns[index].type;
  column.nullable = schema_.columns[index].nullable;
  column.offsets.clear();
  column.text.clear();
  auto* const nulls = sized<uint8_t>(column.nulls, column.nullable ? size_ : 0);
  if (column.nullable) read_nulls(index, nulls);
  if (is_text(column.type)) return read_texts(index, column);
  if (column.type == ColumnType::kBool)
    return read_bools(index, sized<uint8_t>(column.values, size_));
  read_words(index, sized<uint64_t>(column.values, size_));
}

}  // namespace chunkwise::packed
