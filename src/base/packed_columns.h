// One column of a PackedRows. It is its None flags if it may have any, and then its values, in
// blocks of bits. For text those are codes, and the entries follow. Pure.
#pragma once

#include <boost/core/noinit_adaptor.hpp>
#include <vector>

#include "base/bit_blocks.h"
#include "base/record_batch.h"

namespace chunkwise::packed {

// Its items are not zeroed when it grows.
template <class T>
using Unset = std::vector<T, boost::noinit_adaptor<std::allocator<T>>>;

inline constexpr size_t kShortTextBytes = 40;

// Gives some rows of a text column a dictionary of their own, in the order that they use it.
class EntryPicker {
 public:
  void pick(const ColumnView& column, std::span<const uint32_t> rows);
  // It may spoil kShortTextBytes after them.
  void copy_texts(const ColumnView& column, char* out) const;

  Unset<uint32_t> codes;    // By picked row.
  Unset<uint32_t> entries;  // By such a code: the column's.
  Unset<uint32_t> lengths;
  uint64_t text_bytes = 0;

 private:
  Unset<uint64_t> numbers_;  // By the column's code. Those of earlier picks are below `next_`.
  uint64_t next_ = 1;
};

class ColumnWriter {
 public:
  struct Sizes {
    uint64_t unpacked = 0;
    uint64_t mean_entry = 0;
  };

  // Appends the rows, of which there are some, to `bytes`.
  Sizes add(const ColumnData& column, std::span<const uint32_t> rows);

  Unset<char> bytes;
  bool is_for_sending = true;  // Only then is it worth packing texts in bits.

 private:
  template <class Number>
  void add_numbers(size_t count, Meaning meaning, const Number& number_at);
  void add_varint(uint64_t number);
  uint64_t add_entries(const ColumnView& column);
  bool add_short_texts(const ColumnView& column);
  char* grow(size_t more);

  EntryPicker picker_;
  Unset<uint64_t> words_;
};

// Appends `rows` that a ColumnWriter has packed. Throws kInvalidInput unless they are sound, and
// their text takes at most `most_text_bytes`.
void append_column(ColumnData& column, std::string_view bytes, size_t rows, size_t most_text_bytes);

}  // namespace chunkwise::packed
