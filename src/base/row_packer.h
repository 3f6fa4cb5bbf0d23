// Writes rows as chunks (chunk_format.h). A few thousand at a time are made narrow, a column at a
// time and with the processor's vectors. Not thread-safe.
#pragma once

#include <deque>
#include <functional>

#include "base/chunk_format.h"
#include "base/narrow_dealer.h"
#include "base/packed_rows.h"
#include "base/packed_texts.h"

namespace chunkwise {

// In `count` batches, which know their keys if those rise. `rows` have all of the schema's columns.
std::vector<PackedRows> pack_evenly(const Schema& schema, const ColumnBatch& rows, size_t count,
                                    bool is_sorted);
// Likewise, in as many as are small enough to handle at once. `rows` may have Decimals as words, in
// columns of ints.
std::vector<PackedRows> pack_in_order(const Schema& schema, const RecordBatch& rows,
                                      bool is_sorted);

namespace packed {

// `rows` have all of the schema's columns. They may have Decimals as words, in columns of ints.
ColumnBatch view_to_pack(const Schema& schema, const RecordBatch& rows);

// What the two ways of packing share.
class RowPacker {
 protected:
  struct Source {
    bool has_texts() const { return is_text && !view.decimal_words; }

    bool is_text = false;
    ColumnView view;
    Unset<TextRef> entries;
    bool are_inline = true;
    Unset<uint64_t> words;  // Decimals that came as text, or some rows' codes.
  };

  struct Batch {
    PackedRows rows;
    uint64_t text_bytes = 0;
    uint64_t entries = 0;
  };

  explicit RowPacker(const Schema& schema);

  void open(const ColumnBatch& rows);
  // `codes_of` gives those of a text column, or null for none.
  void add_lanes(auto& rows, size_t first, size_t count, const auto& codes_of);
  void add_entries(Batch& batch, std::span<const TextRef> texts, Coding coding,
                   bool is_for_sending);
  int64_t last_key_at(size_t row) const;
  PackedRows finish(Batch batch) const;

  const Schema& schema_;
  std::vector<Source> sources_;  // By column.
  size_t row_bytes_ = 0;         // Unpacked, and without its texts.
  NarrowWriter writer_;
  TextDictionary dictionary_;
  Unset<uint64_t> room_;

 private:
  TextWriter texts_;
  Bytes entries_;
};

// Packs stretches of some rows, whose memory must stay. Its batches have no keys.
class OrderedPacker : RowPacker {
 public:
  OrderedPacker(const Schema& schema, const ColumnBatch& rows) : RowPacker(schema) { open(rows); }

  // Sorted rows mostly stay where they are, so their short texts keep all their bits.
  PackedRows pack(size_t first, size_t count, bool is_sorted);
};

// Deals rows to hands, each of which keeps their order. Its batches have no keys.
//
// A column of a few texts has their codes in its lane. Any other text column is *slow*: each hand
// lists its rows' texts, and gives them a dictionary when its chunk ends.
class DealingPacker : RowPacker {
 public:
  DealingPacker(const Schema& schema, size_t hands);

  // Deals all the rows. `after_step` is called between thousands, and may take hands.
  void deal(
      const ColumnBatch& rows, std::span<const uint32_t> hands,
      const std::function<void()>& after_step = [] {});

  uint64_t rows_in(size_t hand) const { return batches_[hand].rows.size + dealer_.open_rows(hand); }
  // Unpacked, and without the latest texts.
  uint64_t bytes_in(size_t hand) const;
  // The rows of some hands, as one batch.
  PackedRows take(size_t first, size_t end);

 private:
  struct TextColumn {
    enum class Form : uint8_t { kFew, kSlow, kDecimals };

    Form form = Form::kFew;
    Unset<TextRef> few;
    std::deque<Bytes> long_few;
    Unset<uint32_t> numbers;             // By the latest rows' code: its place among the few.
    std::vector<Unset<TextRef>> listed;  // By hand.
    uint32_t untried = 0;                // So many more chunks are taken to have no repeats.
  };

  void open_texts();
  bool add_to_few(TextColumn& column, const Source& source);
  void deal_step(size_t first, std::span<const uint32_t> hands);
  void add_slow_texts(Batch& batch, TextColumn& column, std::span<const TextRef> texts);
  void end_chunk(size_t hand);
  void end_chunks();

  NarrowDealer dealer_;
  std::vector<Batch> batches_;     // By hand. Their bytes are the dealer's.
  std::vector<TextColumn> texts_;  // By column.
  std::deque<Bytes> long_texts_;
  uint64_t listed_bytes_ = 0;  // Of slow columns, since their long texts were last freed.
  uint64_t open_rows_ = 0;     // Since all chunks last ended.
  std::optional<int64_t> last_key_;
};

}  // namespace packed
}  // namespace chunkwise
