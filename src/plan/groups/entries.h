// Dicts whose entries are used up as their keys end: see fusion.h.
#pragma once

#include "analysis/edit.h"
#include "analysis/loop.h"

namespace chunkwise::analysis {

// For dicts at the leading key: makes each key a group, which the reader's code closes. The loop is
// normalised. False, with the loop spoiled, if that code uses a dict at another key.
bool read_entries_at_keys(Loop& loop, const Fusion& fusion);

// A reader may keep a value of a dict with tuple keys only as a copy, since the carry still has the
// dict. False unless the values are mutable, flat and have no other holder.
bool give_reader_copies(Loop& loop, const Fusion& fusion);

// For any others: takes the reader's code out of the body, as the loop's `reader`.
bool set_reader_aside(Loop& loop, const Fusion& fusion);

// Writes that code where an entry is complete. Returns the registers that have its key.
IndexSet write_reader(const EntryReading& reader, Function& body, Builder& out);

}  // namespace chunkwise::analysis
