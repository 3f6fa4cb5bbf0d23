// One node's copy of a range: every write to its keys through some epoch. The newest writes are in
// memory, the rest in segment files. Its ReplicaStore makes, saves, compacts and ends it. For the
// node's thread only; no method here waits.
//
// Invariant I3: `view` gives all of the keys at the snapshot, or throws.
#pragma once

#include <functional>

#include "storage/segment_writer.h"
#include "storage/view.h"

namespace chunkwise {

struct ReplicaLabel {
  TableId table;
  RangeId range;  // The store only remembers it.
  Schema schema;
  KeyInterval keys;

  CW_FIELDS(table, range, schema, keys)
};

// All that a replica holds. Encoding leaves out the layers' segments, as for a View.
struct ReplicaState {
  ReplicaLabel label;
  Epoch complete;
  Epoch oldest_snapshot;
  std::vector<Layer> layers;

  CW_FIELDS(label, complete, oldest_snapshot, layers)
};

// A layer, with what a replica knows about it.
struct HeldLayer : Layer {
  uint64_t file = 0;     // 0 while it is only in memory.
  uint64_t records = 0;  // The versions inside its keys.
  uint64_t plain_bytes = 0;
};

class ReplicaStore;

class Replica {
 public:
  Replica(ReplicaStore& store, ReplicaLabel label, Epoch complete);
  Replica(const Replica&) = delete;

  const ReplicaLabel& label() const { return label_; }
  const KeyInterval& keys() const { return label_.keys; }

  // It has every write through this epoch.
  Epoch complete() const { return complete_; }
  // It, or the replicas that it was made from, will come back from a crash complete through this.
  Epoch synced() const { return synced_; }
  Epoch oldest_snapshot() const { return oldest_snapshot_; }
  // It was split, merged or dropped. It still serves what it has, but takes no more.
  bool retired() const { return store_ == nullptr; }
  // A checksum failed. It serves nothing: drop it and copy a peer's.
  bool damaged() const { return damaged_; }

  // Estimates that count every version that is kept. Bytes are before encoding.
  uint64_t records() const;
  uint64_t bytes() const;

  // `changes`, in commit order, are all those to its keys in the epochs (after, through]. Other
  // keys, and epochs that it already has, are ignored. Throws kStale if `after` is above
  // `complete()` or it is retired.
  void apply(Epoch after, Epoch through, std::span<const Change> changes);

  // For a newer version of the schema, which may only add columns that allow None.
  void set_schema(Schema schema);

  // Throws kStale if `keys` reach outside it or `snapshot` is above `complete()`, kSnapshotExpired
  // below `oldest_snapshot()`, and kCorrupt if it is damaged.
  View view(const KeyInterval& keys, Epoch snapshot);

  // For a peer's ReplicaStore::install. Serve it pieces of `layers[i].segment->image()->bytes()`.
  ReplicaState export_state();

  // A cut near the middle by size, with records on both sides; none if there are not two keys. It
  // falls between two values of the leading key unless one of them is too large for that.
  std::optional<Key> choose_cut();

 private:
  friend class ReplicaStore;

  void check_sound() const;
  void push_layer(Layer layer, uint64_t file);
  void seal_pending();
  // Swaps neighbouring layers for their merged one. False if they are no longer there.
  bool replace_layers(std::span<const HeldLayer> inputs, const Layer& output, uint64_t file);
  // Every write through this epoch is in a file.
  Epoch flushed() const;
  uint64_t memory_bytes() const;

  ReplicaStore* store_;
  ReplicaLabel label_;
  Epoch complete_;
  Epoch synced_;
  Epoch oldest_snapshot_;
  bool damaged_ = false;

  std::vector<HeldLayer> layers_;
  std::vector<Change> pending_;  // Batches above the layers, not yet encoded.
  uint64_t pending_records_ = 0;
  uint64_t pending_bytes_ = 0;
  uint64_t seals_ = 0;
  SegmentPtr frozen_;  // The newest layer that another thread is merging.
};

using ReplicaPtr = std::shared_ptr<Replica>;

}  // namespace chunkwise
