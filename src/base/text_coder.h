// Gives the rows of one text column their codes in the hands that they are dealt to, and says which
// entries each hand must be sent for that. Not thread-safe.
#pragma once

#include <deque>

#include "base/chunk_format.h"
#include "base/fields.h"
#include "base/text_ref.h"

namespace chunkwise::packed {

// Some rows' hands, and how many rows each hand gets.
class Deal {
 public:
  void set(std::span<const uint32_t> own_hands, size_t count);
  // The rows, hand by hand.
  std::span<const uint32_t> order();

  std::span<const uint32_t> hands;
  std::vector<uint32_t> sizes;

 private:
  Unset<uint32_t> order_;
  std::vector<uint32_t> ends_;
};

class TextCoder {
 public:
  // If it may `remember`, a hand is sent each of a few recurring texts once, and not in each chunk.
  TextCoder(size_t hands, bool remember) : hands_(hands), remembers_(remember) {}

  // Its text must stay until the next call.
  void open(const ColumnView& column, size_t rows);

  // These two code the rows from `first` on. The second is for one hand.
  void code(size_t first, Deal& deal, uint64_t* __restrict codes);
  void code_in_order(size_t first, size_t count, uint64_t* __restrict codes);

  // What a hand needs for those rows. It is valid until the next call.
  std::span<const TextRef> new_entries(size_t hand);
  Coding coding(size_t hand) const;
  // The hand's next rows begin a batch.
  void forget(size_t hand);

 private:
  bool open_known();
  void code_known(const uint32_t* from, Deal& deal, uint64_t* __restrict codes);
  template <class Rows>
  void code_apart(const uint32_t* from, const Rows& rows, uint64_t* __restrict codes);

  const size_t hands_;
  bool remembers_;
  const uint32_t* from_ = nullptr;  // The open column's codes.
  Unset<TextRef> texts_;            // By number. They all differ, unless `untried_`.
  Unset<uint32_t> numbers_;         // By the open column's code.
  bool are_short_ = false;
  uint8_t untried_ = 0;  // For so many more columns, texts are taken to have no repeats.
  Coding coding_ = Coding::kRestarts;
  Unset<uint32_t> listed_;       // The numbers of the new entries, hand by hand.
  std::vector<uint32_t> ends_;   // By hand, among those.
  std::vector<uint32_t> marks_;  // By number: one more than how many were listed before it last was.
  uint32_t ever_listed_ = 0;

  // While it remembers:
  std::vector<uint16_t> sent_;  // By number and hand: one more than its code there, or 0.
  std::vector<uint16_t> sent_counts_;
  std::deque<Bytes> long_texts_;
  size_t long_bytes_ = 0;

  TextDictionary dictionary_;
  Unset<TextRef> spare_;
};

}  // namespace chunkwise::packed
