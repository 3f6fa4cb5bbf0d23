#include "rows/hands.h"

#include <algorithm>
#include <array>

#include "base/decimal_word.h"

namespace chunkwise::rows {
namespace {

using packed::kBlockNumbers;
using packed::renew;
using LaneSize = uint16_t;

constexpr size_t kMostRowBytes = 4096;
constexpr size_t kPageBytes = 128 << 10;
// Texts that recur this often are dealt as numbers, for as long as few differ.
constexpr size_t kRowsPerEntry = 8;
constexpr size_t kMostFewTexts = 2048;

// Unpacked.
uint64_t longest_row(const RecordBatch& rows) {
  uint64_t bytes = 0;
  for (const ColumnData& column : rows.columns) {
    uint32_t longest = 0;
    for (size_t i = 1; i < column.offsets.size(); ++i) {
      longest = std::max(longest, column.offsets[i] - column.offsets[i - 1]);
    }
    bytes += sizeof(uint64_t) + longest;
  }
  return bytes;
}

}  // namespace

bool Hands::can_take(const Schema& schema, const RecordBatch& rows) {
  const auto fits = [&](const ColumnData& column) {
    const ColumnType type = schema.columns[column.index].type;
    return column.type == (type == ColumnType::kDecimal ? ColumnType::kInt : type);
  };
  return std::ranges::all_of(rows.columns, fits) && longest_row(rows) <= kMostRowBytes;
}

Hands::Hands(const Schema& schema, const RecordBatch& first, size_t count)
    : schema_(schema), hands_(count), waiting_(count) {
  for (const ColumnData& column : first.columns) {
    const ColumnType type = schema.columns[column.index].type;
    const size_t entries = column.offsets.size();
    const bool are_few = entries <= std::min(kMostFewTexts / 2, first.size / kRowsPerEntry);
    const Form form = type == ColumnType::kDecimal ? Form::kDecimals
                      : type == ColumnType::kBool  ? Form::kBools
                      : !is_text(type)             ? Form::kWords
                      : are_few                    ? Form::kFewTexts
                                                   : Form::kTexts;
    lanes_ += column.nullable ? 1 : 0;
    const size_t own = form == Form::kDecimals || form == Form::kTexts ? 2 : 1;
    places_.push_back({form, lanes_, lanes_ + own});
    lanes_ += own;
  }
  stage_.resize(count * kBlockNumbers * lanes_);
  lane_blocks_.resize(lanes_);
  lane_rests_.resize(lanes_);
}

uint64_t* Hands::row_at(size_t hand, size_t row) {
  return stage_.data() + (hand * kBlockNumbers + row) * lanes_;
}

bool Hands::add(RecordBatch& rows, std::span<const uint32_t> hands) {
  for (size_t i = 0; i < places_.size(); ++i) {
    const size_t texts = places_[i].texts.size() + rows.columns[i].offsets.size();
    if (places_[i].form == Form::kFewTexts && texts > kMostFewTexts) return false;
  }
  most_row_bytes_ = std::max(most_row_bytes_, longest_row(rows));
  for (size_t i = 0; i < places_.size(); ++i) {
    ColumnData& column = rows.columns[i];
    if (!is_text(column.type) || take_entries(column, places_[i])) continue;
    held_bytes_ += long_texts_.emplace_back(std::move(column.text)).size();
  }
  // The rows up to one that fills its hand's block are copied together, a column at a time.
  std::array<uint32_t, 2 * kBlockNumbers> slots;  // NOLINT(*-member-init)
  uint32_t* __restrict const waiting = waiting_.data();
  for (size_t first = 0, count = 0; first < hands.size(); first += count) {
    const size_t most = std::min(slots.size(), hands.size() - first);
    uint32_t hand = 0;
    count = 0;
    do {
      hand = hands[first + count];
      slots[count] = (hand * kBlockNumbers + waiting[hand]++) * lanes_;
      __builtin_prefetch(stage_.data() + slots[count], 1);
    } while (++count < most && waiting[hand] < kBlockNumbers);
    scatter(rows, first, std::span(slots).first(count));
    if (waiting[hand] == kBlockNumbers) pack_block(hand);
  }
  return true;
}

// Returns whether it has no more need of the column's text.
bool Hands::take_entries(ColumnData& column, Place& place) {
  if (place.form == Form::kTexts) return packed::refer_to_entries(column.view(), place.texts);
  const bool are_inline = packed::refer_to_entries(column.view(), texts_);
  const size_t known = place.texts.size();
  place.texts.insert(place.texts.end(), texts_.begin(), texts_.end());
  dictionary_.build(place.texts);
  place.numbers.assign(dictionary_.codes.begin() + ptrdiff_t(known), dictionary_.codes.end());
  std::swap(place.texts, dictionary_.entries);
  return are_inline || place.texts.size() == known;
}

void Hands::scatter(const RecordBatch& rows, size_t first, std::span<const uint32_t> slots) {
  for (size_t index = 0; index < places_.size(); ++index) {
    const Place& place = places_[index];
    const ColumnData& column = rows.columns[index];
    const auto copy = [&]<class T>(size_t lane, const T* values, const auto& word_of) {
      uint64_t* __restrict const out = stage_.data() + lane;
#pragma unroll 4
      for (size_t i = 0; i < slots.size(); ++i) {
        out[slots[i]] = word_of(values[first + i]);
      }
    };
    const auto* const bytes = reinterpret_cast<const uint8_t*>(column.values.data());
    const auto* const codes = reinterpret_cast<const uint32_t*>(bytes);
    const auto* const words = reinterpret_cast<const int64_t*>(bytes);
    const packed::TextRef* const texts = place.texts.data();
    if (column.nullable) {
      copy(place.lane - 1, reinterpret_cast<const uint8_t*>(column.nulls.data()), std::identity());
    }
    switch (place.form) {
      case Form::kWords:
        copy(place.lane, words, std::identity());
        break;
      case Form::kBools:
        copy(place.lane, bytes, std::identity());
        break;
      case Form::kDecimals:
        copy(place.lane, words, [](int64_t word) { return coefficient_of(word); });
        copy(place.lane + 1, words, [](int64_t word) { return -exponent_of(word); });
        break;
      case Form::kTexts:
        copy(place.lane, codes, [=](uint32_t code) { return texts[code].low; });
        copy(place.lane + 1, codes, [=](uint32_t code) { return texts[code].high; });
        break;
      case Form::kFewTexts:
        copy(place.lane, codes, [all = place.numbers.data()](uint32_t code) { return all[code]; });
        break;
    }
  }
}

void Hands::pack_block(uint32_t hand) {
  const size_t most_bytes = lanes_ * (sizeof(LaneSize) + packed::kMostBlockBytes);
  if (room_.size() < most_bytes) room_ = pages_.emplace_back(std::max(kPageBytes, 4 * most_bytes));
  const uint64_t* const rows = row_at(hand, 0);
  Hand& own = hands_[hand];
  if (own.blocks.empty()) own.start = static_cast<int64_t>(rows[places_[schema_.key.back()].lane]);
  own.blocks.push_back(room_.data());
  char* out = room_.data() + lanes_ * sizeof(LaneSize);
  packed::NumberBlock numbers;  // NOLINT(*-member-init)
  for (size_t lane = 0, index = 0; lane < lanes_; ++lane) {
#pragma unroll 8
    for (size_t row = 0; row < kBlockNumbers; ++row) {
      numbers[row] = rows[row * lanes_ + lane];
    }
    packed::Meaning meaning = packed::Meaning::kInt;
    if (index < places_.size() && places_[index].lane == lane) {
      meaning = packed::meaning_of(schema_.columns[index++].type);
    }
    char* const end = packed::write_block(out, numbers, kBlockNumbers, meaning);
    const auto size = static_cast<LaneSize>(end - std::exchange(out, end));
    std::memcpy(room_.data() + lane * sizeof size, &size, sizeof size);
  }
  held_bytes_ += out - room_.data();
  room_ = room_.subspan(out - room_.data());
  waiting_[hand] = 0;
}

uint64_t Hands::rows_in(size_t first, size_t end) const {
  uint64_t rows = 0;
  for (size_t hand = first; hand < end; ++hand) {
    rows += hands_[hand].blocks.size() * kBlockNumbers + waiting_[hand];
  }
  return rows;
}

void Hands::take(size_t first, size_t end, uint64_t most_rows, std::vector<PackedRows>& batches) {
  std::vector<const char*> blocks;
  std::vector<const uint64_t*> rest;
  const ColumnIndex last_key = schema_.key.back();
  int64_t start = INT64_MAX;
  for (size_t hand = first; hand < end; ++hand) {
    if (!hands_[hand].blocks.empty()) start = std::min(start, hands_[hand].start);
    if (waiting_[hand] > 0) {
      start = std::min(start, static_cast<int64_t>(row_at(hand, 0)[places_[last_key].lane]));
    }
    std::ranges::copy(std::exchange(hands_[hand].blocks, {}), std::back_inserter(blocks));
    for (size_t row = 0, count = std::exchange(waiting_[hand], 0); row < count; ++row) {
      rest.push_back(row_at(hand, row));
    }
  }
  const size_t most_blocks = 1 + most_rows / kBlockNumbers;
  for (std::span<const char* const> left(blocks); !left.empty() || !rest.empty();) {
    const auto some = left.first(std::min(most_blocks, left.size()));
    left = left.subspan(some.size());
    PackedRows& batch =
        batches.emplace_back(pack(some, left.empty() ? rest : std::span(rest).first(0)));
    if (left.empty()) rest.clear();
    // Rising, and still below the positions of all later rows.
    if (schema_.columns[last_key].type == ColumnType::kInt) batch.start = start;
    if (!left.empty()) ++start;
  }
}

packed::Blocked Hands::lane_of(size_t lane, std::span<const char* const> blocks,
                               std::span<const uint64_t* const> rest) {
  std::vector<std::string_view>& own = lane_blocks_[lane];
  own.clear();
  const auto size_at = [](const char* block, size_t index) {
    LaneSize size = 0;
    std::memcpy(&size, block + index * sizeof size, sizeof size);
    return size;
  };
  for (size_t i = 0; const char* const block : blocks) {
    // Lanes are asked for in turn.
    const char* const begin =
        lane == 0 ? block + lanes_ * sizeof(LaneSize) : lane_blocks_[lane - 1][i++].end();
    own.emplace_back(begin, size_at(block, lane));
  }
  std::ranges::transform(rest, renew(lane_rests_[lane], rest.size()),
                         [lane](const uint64_t* row) { return row[lane]; });
  return {own, lane_rests_[lane]};
}

PackedRows Hands::pack(std::span<const char* const> blocks, std::span<const uint64_t* const> rest) {
  for (size_t index = 0, lane = 0; const Place& place : places_) {
    const Column& column = schema_.columns[index++];
    std::array<packed::Blocked, 3> all;
    size_t count = 0;
    for (; lane < place.end_lane; ++lane) {
      all[count++] = lane_of(lane, blocks, rest);
    }
    const auto lanes = std::span(all).first(count);
    if (place.form != Form::kTexts && place.form != Form::kFewTexts) {
      writer_.add_blocked(column, lanes);
      continue;
    }
    nulls_.clear();
    if (column.nullable) {
      lanes.front().unpack(words_);
      nulls_.assign(words_.begin(), words_.end());
    }
    lanes.back().unpack(words_);
    if (place.form == Form::kFewTexts) {
      writer_.add_numbered(column.type, place.texts, words_, nulls_);
      continue;
    }
    std::ranges::transform(words_, renew(texts_, words_.size()),
                           [](uint64_t high) { return packed::TextRef{0, high}; });
    lanes[count - 2].unpack(words_);
    for (size_t row = 0; row < words_.size(); ++row) {
      texts_[row].low = words_[row];
    }
    writer_.add_texts(column.type, texts_, nulls_, /*grouped=*/false);
  }
  return writer_.finish();
}

}  // namespace chunkwise::rows
