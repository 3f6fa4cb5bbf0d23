// New held collections with the rows of old ones, in another order or under another type. They run
// none of the job's code. For the driver's thread only; each throws the link's errors.
#pragma once

#include "pass/held_collection.h"

namespace chunkwise {

// The list of the items in `keys`, whose positions count from zero without gaps.
HeldCollection::Ptr ranked(const HeldCollection& list, const KeySet& keys);

// The items in `keys` after a stable sort. The table's key is not their position, so a pass may
// read it but not change it. With `paired` the items are (sort key, item), and the result has only
// the latter. Null unless the sort keys are totally ordered, and short enough.
HeldCollection::Ptr sorted_list(const HeldCollection& list, const KeySet& keys, bool paired,
                                bool reverse);

// The items in `keys`, last first. The key of `list` is its position, and that of the result is
// not.
HeldCollection::Ptr reversed_list(const HeldCollection& list, const KeySet& keys);

// A tuple for each position in `keys`, at which every list has an item. None is a job's object.
HeldCollection::Ptr zipped_lists(std::span<const HeldCollection::Ptr> lists, const KeySet& keys);

// The list of a set's members in CPython's order, if its rows are as they were added to a new set,
// and its members are plain. The driver reads their columns, but keeps no object.
HeldCollection::Ptr in_set_order(const HeldCollection::Ptr& set);
// The same without the driver, for a set that has lost no member. Null unless all are ints below
// the size of its hash table, so that each lies in the slot of its own number.
HeldCollection::Ptr in_order_if_dense(const HeldCollection& set);

// The list of `keys`, which are those of `held`, in the order given.
HeldCollection::Ptr uploaded_keys(const HeldCollection& held, py::handle keys);

// The list of some ints that each fit a word, for the same job as `held`.
HeldCollection::Ptr uploaded_ints(const HeldCollection& held, py::handle ints);

// A list of the same items. Null unless they are scalars or tuples of them, without a NaN.
HeldCollection::Ptr uploaded_list(const py::list& items, TableLink& job,
                                  const RecordClass& records);

// The same rows as a container like `empty`. A set takes only the keys.
HeldCollection::Ptr retyped(const HeldCollection& held, py::handle empty);

}  // namespace chunkwise
