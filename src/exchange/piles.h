// A *pile* is the batches that a node has for some keys, which become one bucket, or a few sorted
// blocks. These are the steps on stored batches that need no node. They may run on any thread, and
// throw kInvalidInput for unsound rows, and kScratchLost for spilled ones that have gone bad.
#pragma once

#include "exchange/spill_store.h"
#include "io/shared_image_writer.h"
#include "rows/deal.h"

namespace chunkwise::exchange {

using Batches = std::vector<StoredRows>;

struct Pile {
  KeyInterval keys;
  Batches batches;
};

// Unpacked.
uint64_t bytes_of(const Batches& batches);

// Most keys end in a position. If rows come in its order, those that tie before it need no sorting.
void order_by_last_key(const Schema& schema, Batches& batches);

// Up to `count` keys that stand for the batches' rows. It reads at most a few batches for each.
rows::Sample sample_of(const Schema& schema, const Batches& batches, size_t count, uint64_t seed);

// Brings those of a bucket together, and otherwise keeps their order.
void order_by_bucket(const Schema& schema, Batches& batches);

// The rows between each two cuts. A batch that lies between two is not read, unless to fold it. One
// that is read is also divided at the `finer` cuts, which include the others.
std::vector<std::vector<PackedRows>> deal_wave(const Schema& schema, Batches wave,
                                               std::span<const Key> cuts,
                                               std::span<const Key> finer, const RowFolds& folds);

// Whether deal_wave will only hand their bytes on.
bool passes_unread(const Batches& wave, std::span<const Key> cuts, const RowFolds& folds);

// Cuts that leave most batches whole, about `pile_bytes` apart. None unless most of the rows are in
// sorted batches that do not overlap.
std::optional<std::vector<Key>> cuts_between_sorted(const Batches& batches, uint64_t pile_bytes);

// Likewise, but none unless most of the rows have been dealt to buckets already.
std::optional<std::vector<Key>> cuts_between_buckets(const Batches& batches, uint64_t pile_bytes);

// Puts the batches in their best order, and says whether their rows are then sorted.
bool put_in_order(const Schema& schema, Batches& batches);

// A part with piles that are neighbours. One that is not sorted becomes a bucket if it may. The
// `image` is as for a PartWriter.
Bytes write_part(const Schema& schema, std::span<Pile> piles, uint64_t joined_bytes,
                 bool may_have_buckets, SharedImageWriter* image);

}  // namespace chunkwise::exchange
