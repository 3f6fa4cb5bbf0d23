// Whether the turns of a loop over a held collection *commute*: in any order they leave the same
// state, but for the order of the collections that they fill. Pure.
#pragma once

#include "analysis/loop.h"

namespace chunkwise {

struct Commuting {
  // These start empty, and get the same immutable entries or items in another order.
  analysis::IndexSet unordered;
  // These have a VariableFacts::best_only, and get the same best pairs unless some of those tie.
  analysis::IndexSet shortlists;
  analysis::IndexSet searched;  // The held dicts and sets of which it only looks up keys.
};

// None unless that is shown. It holds only if no turn raises or leaves the loop.
std::optional<Commuting> find_commuting(const LoweredLoop& loop);

}  // namespace chunkwise
