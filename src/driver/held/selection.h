// Finds the items at a few ranks of a held list of numbers or times, with no sort and no exchange.
//
// A sample gives two values that almost surely have the rank between them. One round then counts
// the items up to those, and lists the few in between. For the driver's thread only.
#pragma once

#include "driver/held/held_collection.h"

namespace chunkwise {

class Selection {
 public:
  static bool suits(const HeldCollection& list);

  // Of the `size` items in `keys`.
  Selection(HeldCollection::Ptr list, KeySet keys, uint64_t size);

  // None unless it is known, without a further round.
  std::optional<Value> known(uint64_t rank) const;
  // None if a sort must tell, or has become the cheaper way.
  std::optional<Value> find(uint64_t rank);

 private:
  // Ints that are in the items' order.
  using Words = std::vector<int64_t>;

  // All the items from rank `first` on that are not above `high`.
  struct Bracket {
    uint64_t first = 0;
    int64_t low = 0;
    uint64_t lows = 0;
    Words between;
    int64_t high = 0;
    uint64_t highs = 0;
  };

  Value value_of(int64_t word) const;
  Words sorted_words(const CallTable& calls) const;
  void take_sample();
  void add_bracket(uint64_t rank);

  HeldCollection::Ptr list_;
  KeySet keys_;
  uint64_t size_;
  ColumnIndex column_;
  Kind kind_;
  std::optional<Words> sample_;
  std::vector<Bracket> brackets_;
};

}  // namespace chunkwise
