// Choosing places to cut rows that are in no order, and dealing them out between the cuts. Pure.
#pragma once

#include <vector>

#include "base/key.h"
#include "base/scratch.h"

namespace chunkwise::rows {

struct SampledKey {
  Key key;
  double weight = 0;  // The bytes that it stands for.

  CW_FIELDS(key, weight)
};

using Sample = std::vector<SampledKey>;

// Adds the keys of `count` of the batch's rows, each with that weight. `seed` chooses them. Throws
// kInvalidInput if it is unsound.
void add_keys(Sample& sample, const Schema& schema, const PackedView& batch, size_t count,
              double weight, uint64_t seed);

// Where a table with a hashed key is cut, to have `part` of `parts` of all hashes before the cut.
Key hash_cut(uint64_t part, uint64_t parts);
// All of those that lie inside `keys`, which rise.
std::vector<Key> hash_cuts(uint64_t parts, std::span<const KeyInterval> keys);

// A sorted sample of the same weight, with at most `most` keys. Samples that will be put together
// need different values of `phase`, from 0 up to 1, or they would all keep the same quantiles.
Sample thin(Sample sample, size_t most, double phase = 0.5);

// Up to `parts` - 1 rising keys that divide the sample evenly. A cut falls inside a value of the
// leading key only if that value is over half a part, and never if `whole_keys`.
std::vector<Key> choose_cuts(const Schema& schema, Sample sample, size_t parts, bool whole_keys);

// Hand i has the rows with i cuts at or below their keys, in their order. It may have none. Throws
// kInvalidInput if a batch is unsound.
std::vector<PackedRows> deal(const Schema& schema, std::span<const PackedView> batches,
                             std::span<const Key> cuts, const RowFolds& folds = {});

// The hand that has all the batch's rows, if that shows without reading them.
std::optional<size_t> hand_of_all(const PackedRows& batch, std::span<const Key> cuts);

}  // namespace chunkwise::rows
