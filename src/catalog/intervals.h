// Searches in sorted, disjoint intervals of keys. Pure functions.
#pragma once

#include <span>
#include <vector>

#include "base/key.h"

namespace chunkwise::catalog {

using Intervals = std::span<const KeyInterval>;

// Those of `sorted` that overlap `keys`.
Intervals overlapping(Intervals sorted, const KeyInterval& keys);

// The intervals of all other keys.
std::vector<KeyInterval> between(const KeySet& keys);

// The smallest interval that holds all of `keys` inside `interval`; empty if there are none.
KeyInterval trim(const KeyInterval& interval, const KeySet& keys);

// The overlaps of `intervals` with `runs`, each trimmed to `keys`, without the empty ones.
std::vector<KeyInterval> cut_along(Intervals intervals, Intervals runs, const KeySet& keys);

}  // namespace chunkwise::catalog
