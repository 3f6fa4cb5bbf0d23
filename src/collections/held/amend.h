// Writes the driver's changes to a held collection, as a new table. For the driver's thread only.
#pragma once

#include "frontend/remote/remote.h"
#include "pass/held_collection.h"

namespace chunkwise {

struct Amendment {
  Overlay::Entry entry;
  std::optional<Key> row;  // The start of the key of the row that it replaces, if there is one.
};

// Whether the values that the driver has share no object, which rows could not show.
bool is_tree(const HeldCollection& held, const Overlay& overlay);

// Null if a key or a value does not suit the table's columns, or a copy of it would not do. Throws
// the link's errors.
HeldCollection::Ptr amend(const HeldCollection& held, std::span<const Amendment> amendments);

}  // namespace chunkwise
