// The rows of a few packed batches, in key order. A column is unpacked when it is first asked for,
// into memory that the next batches use again. Not thread-safe.
#pragma once

#include <array>

#include "base/row_reader.h"

namespace chunkwise::rows {

// All of it throws kInvalidInput if a batch is unsound, or two rows have the same key.
class OrderedRows {
 public:
  explicit OrderedRows(Schema schema);
  OrderedRows(const OrderedRows&) = delete;

  // Their bytes must stay until the next call. If they are `sorted`, each follows the one before.
  void open(std::span<const PackedView> batches, bool sorted);

  const Schema& schema() const { return schema_; }
  uint32_t size() const { return size_; }
  // In the batches' order.
  const ColumnData& column(ColumnIndex index);
  bool has_decimal_words(ColumnIndex index);
  // Those of a text column's dictionary.
  std::span<const packed::TextRef> entries(ColumnIndex index);
  // The column, or its decimal words, in key order. None for texts that are too many for an engine
  // to go through. It is valid until they are opened again.
  std::optional<ColumnView> ranked(ColumnIndex index, bool as_words);
  // The row at each rank. It is empty if the batches were sorted.
  std::span<const uint32_t> order() const { return order_; }

  Key key_at(uint32_t rank);
  // How many rows have a lesser key.
  uint32_t rank_of(const Key& key);

  // Sorted batches of up to `most` rows each.
  std::vector<PackedRows> pack(uint32_t most);

 private:
  struct Ranked {
    uint64_t id = 0;  // Of the rows that it has.
    std::optional<ColumnView> view;
    packed::Unset<uint64_t> values;
    packed::Unset<uint64_t> nulls;
  };

  const ColumnBatch& keys();
  ColumnView in_key_order(ColumnIndex index, bool as_words);
  bool has_few_texts(ColumnIndex index);
  void merge_entries(ColumnIndex index);

  const Schema schema_;
  packed::RowReader reader_{schema_};
  uint64_t id_ = 0;  // It differs from that of any other rows that this thread has opened.
  uint32_t size_ = 0;
  std::vector<ColumnData> columns_;
  std::vector<bool> is_unpacked_;
  std::vector<std::optional<bool>> has_words_;           // By column.
  std::vector<packed::Unset<packed::TextRef>> entries_;  // By column, once they are asked for.
  std::vector<std::array<Ranked, 2>> ranked_;            // By column: itself, and its words.
  packed::Unset<uint64_t> spare_;
  ColumnBatch keys_;
  packed::Unset<uint32_t> order_;
  packed::TextDictionary dictionary_;
  Bytes spare_text_;
};

// Shows some columns of such rows, a batch at a time.
class RowWindow {
 public:
  explicit RowWindow(std::span<const ColumnIndex> columns);

  // As a BatchCursor's.
  void allow_decimal_words() { allows_decimal_words_ = true; }
  // It is valid until the next call, or until `rows` are opened again.
  const ColumnBatch& show(OrderedRows& rows, uint32_t rank, uint32_t count);

 private:
  struct Shown {
    ColumnIndex index = 0;
    packed::Unset<uint64_t> nulls;
    packed::Unset<uint32_t> codes;
    packed::Unset<uint32_t> offsets;
    packed::Unset<char> text;
  };

  ColumnView copy_texts(OrderedRows& rows, std::span<const uint32_t> order, Shown& shown);

  std::vector<Shown> shown_;
  bool allows_decimal_words_ = false;
  ColumnBatch batch_;
  packed::Unset<packed::TextRef> texts_;
  packed::TextDictionary dictionary_;
};

}  // namespace chunkwise::rows
