// A dict of a few long lists of numbers, which the job seems to want ranks of:
//
//   for t in txns: waits[t.channel].append(t.latency_ms)
//
// The dict is made in the driver, and each list is a stand-in with a summary (runtime/summary.h). A
// rank is selected for all the lists at once, by running their recipe again, so no item is written
// or moved. For the driver's thread only.
#pragma once

#include "collections/lazy/recipe.h"

namespace chunkwise {

class GroupLists;

// Whether the variable is such a dict, by its type and its uses.
bool suits_group_lists(const LiveLoop& loop, const LazyResult& result);

// Runs a recipe whose results all suit. Null if it stops, or its lists are too many or cannot all
// be ranked.
std::shared_ptr<GroupLists> summarise_groups(Recipe::Ptr recipe);

// Fills the loop's own dicts, which are still empty.
void install_groups(GroupLists& lists, const LiveLoop& loop);

}  // namespace chunkwise
