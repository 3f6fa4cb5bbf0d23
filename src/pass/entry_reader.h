// A held collection's entries one by one, in the order of its table. For the driver's thread only.
#pragma once

#include <optional>

#include "pass/held_collection.h"
#include "pass/page_objects.h"

namespace chunkwise {

// Fresh objects. A list's entry has no key, and a set's has no value.
struct Entry {
  py::object key;
  py::object value;
};

// With only the columns of its entries, and their positions unless they are in order.
void for_each_page(const HeldCollection& held, const KeySet& keys,
                   const std::function<void(RecordBatch)>& visit);

class EntryReader {
 public:
  // `scattered` is as for a PageRequest. Pages start at `first_page` rows, and grow.
  EntryReader(HeldCollection::Ptr held, KeySet keys, uint64_t first_page, bool scattered = false);
  EntryReader(const EntryReader&) = delete;

  // Goes to the next row; false at the end. Throws the link's errors.
  bool advance();

  Entry entry();
  // Its parts as values, unbound where it lacks them; and the position.
  Value key() const;
  Value value() const;
  int64_t position() const;
  Key row_key() const;
  // The keys after this row's.
  KeySet remaining() const;

 private:
  HeldCollection::Ptr held_;
  PageObjects page_;
  KeySet keys_;
  KeySet unread_;
  uint64_t page_rows_;
  bool scattered_;
  const ColumnBatch& view_ = page_.view();
  size_t next_row_ = 0;
};

}  // namespace chunkwise
