// Choosing places to cut rows that are in no order, and dealing them out between the cuts. Pure.
#pragma once

#include <vector>

#include "base/key.h"
#include "base/packed_rows.h"

namespace chunkwise::rows {

struct SampledKey {
  Key key;
  double weight = 0;  // The bytes that it stands for.

  CW_FIELDS(key, weight)
};

using Sample = std::vector<SampledKey>;

// Adds the keys of `sampled`, which stand for `bytes` in all.
void add_keys(Sample& sample, const Schema& schema, const RecordBatch& sampled, uint64_t bytes);

// A sorted sample of the same weight, with at most `most` keys. Samples that will be put together
// need different values of `phase`, from 0 up to 1, or they would all keep the same quantiles.
Sample thin(Sample sample, size_t most, double phase = 0.5);

// Up to `parts` - 1 rising keys that divide the sample evenly. A cut falls inside a value of the
// leading key only if that value is over half a part, and never if `whole_keys`.
std::vector<Key> choose_cuts(const Schema& schema, Sample sample, size_t parts, bool whole_keys);

// Hand i has the rows with i cuts at or below their keys, in their order. It may have none. Throws
// kInvalidInput if a batch is unsound.
std::vector<PackedRows> deal(const Schema& schema, std::span<const PackedRows> batches,
                             std::span<const Key> cuts, bool with_samples);

}  // namespace chunkwise::rows
