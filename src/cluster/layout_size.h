// Every node keeps the whole layout in memory, and gets it in one message when it starts, so
// whatever adds ranges or columns must stop before it outgrows either. A user with a quota leaves
// as much room for ranges as that user's tables take, and a third as much for columns. Plain
// functions.
//
// The log's refusals depend on these figures, so to change one takes a new name for WithinRoom.
#pragma once

#include "cluster/state/commands.h"

namespace chunkwise {

// How many ranges the table may have in all, beside the other tables and `pending` ranges that are
// not in the layout yet, if their keys are as long as those of `like`. At least 1.
uint64_t room_for_ranges(const Layout& layout, uint64_t node_memory, TableId table, TableSize like,
                         TableSize pending = {});
TableSize size_of_cuts(std::span<const Key> cuts);

// About what a node needs for it.
uint64_t memory_of_layout(const Layout& layout);

// About what it takes in a message.
uint64_t described_bytes(const LayoutChange& change);

// Whether ranges that have grown may still split.
bool has_room_for_splits(const Layout& layout);

// Throws kLimitExceeded if the command would add ranges or columns for which there is no room
// beside the memory that `staged` pages take.
void require_room(const Layout& layout, uint64_t node_memory, uint64_t staged,
                  const Command& command);

}  // namespace chunkwise
