// One column of a PackedRows. It is its None flags if it may have any, and then its values, in
// blocks of bits. For text those are codes, and the entries follow. A decimal column begins with
// whether it has words (decimal_word.h) in place of text. Pure.
#pragma once

#include "base/bit_blocks.h"
#include "base/packed_rows.h"
#include "base/text_ref.h"

namespace chunkwise::packed {

Meaning meaning_of(ColumnType type);

// Words of which whole blocks have been packed already, and are followed by some slack.
struct Blocked {
  size_t size() const { return blocks.size() * kBlockNumbers + rest.size(); }
  void unpack(Unset<uint64_t>& words) const;

  std::span<const std::string_view> blocks;
  std::span<const uint64_t> rest;
};

// Makes batches one after another. Each has some rows, and is given its columns in turn.
class BatchWriter {
 public:
  // `nulls` are empty unless the column is nullable.
  void add_words(ColumnType type, std::span<const uint64_t> words, std::span<const uint8_t> nulls);
  // Each is one that parse_plain_decimal() gives.
  void add_decimals(std::span<const uint64_t> words, std::span<const uint8_t> nulls);
  // `grouped` is as for a TextDictionary.
  void add_texts(ColumnType type, std::span<const TextRef> texts, std::span<const uint8_t> nulls,
                 bool grouped);
  // Each row has the text at its number among `texts`, which all differ.
  void add_numbered(ColumnType type, std::span<const TextRef> texts,
                    std::span<const uint64_t> numbers, std::span<const uint8_t> nulls);
  // The None flags if it is nullable; then its words, or a Decimal's coefficients and places.
  void add_blocked(const Column& column, std::span<const Blocked> lanes);
  // It keeps the column's dictionary as it is, which has no more entries than there are `rows`.
  void add_coded(ColumnType type, const ColumnView& column, size_t rows);

  // It has no keys yet.
  PackedRows finish();

  bool is_for_sending = true;  // Only then is it worth packing texts in bits.

 private:
  void begin_column(ColumnType type, size_t rows, std::span<const uint8_t> nulls, bool has_words);
  template <class T>
  void add_numbers(std::span<const T> numbers, Meaning meaning = Meaning::kInt);
  void add_varint(uint64_t number);
  void add_codes(std::span<const uint32_t> codes, std::span<const uint32_t> lengths,
                 uint64_t text_bytes);
  void add_dictionary();
  void build_for_sending(std::span<const TextRef> texts);
  bool add_short_texts();
  char* make_room(size_t more);

  PackedHead head_;
  Unset<char> bytes_;
  size_t used_ = 0;
  std::vector<size_t> begins_;  // Of its columns.
  std::vector<uint8_t>
      untried_;  // By column: for how many more batches it is taken to have no repeats.
  TextDictionary dictionary_;
  Unset<uint64_t> words_;
};

// Appends `rows` that a BatchWriter has packed. Throws kInvalidInput unless they are sound, and
// their text takes at most `most_text_bytes`.
void append_column(ColumnData& column, std::string_view bytes, size_t rows, size_t most_text_bytes);

// Throws kInvalidInput.
std::string_view bytes_of_column(const PackedView& batch, ColumnIndex index);

// Whether it is a decimal column, and no batch has text for it. Throws kInvalidInput.
bool has_decimal_words(const Schema& schema, ColumnIndex index,
                       std::span<const PackedView> batches);
// As unpack_column(), but it gives those words as ints.
void unpack_decimals(ColumnData& column, const Schema& schema, ColumnIndex index,
                     std::span<const PackedView> batches);

}  // namespace chunkwise::packed
