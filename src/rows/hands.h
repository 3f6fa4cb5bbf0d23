// Deals rows out as they are made, and packs each block of a hand while it is in the processor's
// cache. So a row is packed once, and is never whole in memory. Not thread-safe.
#pragma once

#include <deque>

#include "base/packed_columns.h"

namespace chunkwise::rows {

class Hands {
 public:
  // False if they have very long texts, or Decimals that are not words (as pack_evenly takes them).
  static bool can_take(const Schema& schema, const RecordBatch& rows);

  // Its `count` hands each keep room for a block of rows like `first`.
  Hands(const Schema& schema, const RecordBatch& first, size_t count);

  // False, with nothing added, if their texts no longer suit it. It may keep their texts' memory.
  bool add(RecordBatch& rows, std::span<const uint32_t> hands);

  uint64_t rows_in(size_t first, size_t end) const;
  uint64_t most_row_bytes() const { return most_row_bytes_; }  // Unpacked.
  uint64_t held_bytes() const { return held_bytes_; }

  // Takes the rows of these hands, which have some, as batches of about `most_rows` at most. Those
  // of one hand keep their order.
  void take(size_t first, size_t end, uint64_t most_rows, std::vector<PackedRows>& batches);

 private:
  // A column takes one *lane* of words, or two, and one more before those for its None flags.
  enum class Form : uint8_t { kWords, kBools, kDecimals, kTexts, kFewTexts };

  struct Place {
    Form form = Form::kWords;
    size_t lane = 0;
    size_t end_lane = 0;
    packed::Unset<packed::TextRef> texts;  // kFewTexts: all that differ. Else the latest entries.
    packed::Unset<uint32_t> numbers;       // kFewTexts: the latest entries' places among those.
  };

  struct Hand {
    std::vector<const char*> blocks;  // Each has its lanes' sizes, and then their packed words.
    int64_t start = 0;                // As in a PackedRows.
  };

  bool take_entries(ColumnData& column, Place& place);
  void scatter(const RecordBatch& rows, size_t first, std::span<const uint32_t> slots);
  void pack_block(uint32_t hand);
  PackedRows pack(std::span<const char* const> blocks, std::span<const uint64_t* const> rest);
  packed::Blocked lane_of(size_t lane, std::span<const char* const> blocks,
                          std::span<const uint64_t* const> rest);
  uint64_t* row_at(size_t hand, size_t row);

  const Schema& schema_;
  std::vector<Place> places_;  // By column.
  size_t lanes_ = 0;
  std::vector<Hand> hands_;
  std::vector<uint32_t> waiting_;  // By hand: its rows in `stage_`.
  packed::Unset<uint64_t> stage_;  // By hand, row and lane.
  std::deque<packed::Unset<char>> pages_;
  std::span<char> room_;  // In the last page.
  std::deque<Bytes> long_texts_;
  uint64_t most_row_bytes_ = 0;
  uint64_t held_bytes_ = 0;

  packed::BatchWriter writer_;
  packed::TextDictionary dictionary_;
  // By lane:
  std::vector<std::vector<std::string_view>> lane_blocks_;
  std::vector<packed::Unset<uint64_t>> lane_rests_;
  packed::Unset<uint64_t> words_;
  packed::Unset<uint8_t> nulls_;
  packed::Unset<packed::TextRef> texts_;
};

}  // namespace chunkwise::rows
