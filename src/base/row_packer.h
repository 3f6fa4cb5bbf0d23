// Writes rows as chunks (chunk_format.h). Thousands at a time are made narrow, a column at a time and
// with the processor's vectors. Each is then moved once, as a whole, to its hand. Not thread-safe.
#pragma once

#include <optional>

#include "base/packed_rows.h"
#include "base/packed_texts.h"
#include "base/text_coder.h"

namespace chunkwise {

// In `count` batches, which know their keys if those rise. `rows` have all of the schema's columns.
std::vector<PackedRows> pack_evenly(const Schema& schema, const ColumnBatch& rows, size_t count,
                                    bool is_sorted);
// Likewise, in as many as are small enough to handle at once. `rows` may have Decimals as words, in
// columns of ints.
std::vector<PackedRows> pack_in_order(const Schema& schema, const RecordBatch& rows, bool is_sorted);

namespace packed {

// So many rows stay in the cache while they are dealt.
inline constexpr size_t kRowsToDeal = 16 << 10;

// `rows` have all of the schema's columns. They may have Decimals as words, in columns of ints.
ColumnBatch view_to_pack(const Schema& schema, const RecordBatch& rows);

class RowPacker {
 public:
  // With no `hands` it is for pack(), and otherwise for deal(). Its batches have no keys.
  explicit RowPacker(const Schema& schema, size_t hands = 0);

  // The rows that later calls mean. Their memory must stay until the next call.
  void open(const ColumnBatch& rows);

  // Short texts keep all their bits unless the batch is for sending.
  PackedRows pack(size_t first, size_t count, bool is_for_sending);

  // Adds the rows from `first` on to these hands. Those of one hand keep their order.
  void deal(size_t first, std::span<const uint32_t> hands);
  const PackedHead& hand(size_t index) const { return hands_[index].rows; }
  // The rows of some hands, as one batch.
  PackedRows take(size_t first, size_t end);

 private:
  struct Source {
    ColumnView view;
    std::optional<TextCoder> coder;
    Unset<uint64_t> words;  // Decimals that came as text, or the codes of a batch.
    bool has_texts() const { return coder && !view.decimal_words; }
  };

  struct Hand {
    PackedRows rows;
    uint64_t text_bytes = 0;
    uint64_t entries = 0;
  };

  // `codes_of` gives those of a text column.
  void add_lanes(size_t first, size_t count, const auto& codes_of);
  void begin_chunk(Hand& hand, size_t first, size_t count) const;
  void add_entries(Hand& hand, Source& source, size_t index, bool is_for_sending);
  PackedRows finish(Hand hand) const;

  const Schema& schema_;
  std::vector<Source> sources_;  // By column.
  size_t row_bytes_ = 0;         // Unpacked, and without its texts.
  std::vector<Hand> hands_;
  Deal deal_;
  NarrowWriter rows_;
  TextWriter texts_;
  Bytes entries_;
};

}  // namespace packed
}  // namespace chunkwise
