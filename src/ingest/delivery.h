// Everything that happened to some keys in the epochs (after, horizon.epoch], with the changes to
// the layout. Whoever has applied it is complete through that epoch. Plain values.
#pragma once

#include "cluster/feed.h"
#include "ingest/chunk_calls.h"

namespace chunkwise {

// A batch's slice, or a chunk that is only named: a load's part, or one not yet fetched.
struct DeliveredWrite {
  Epoch epoch;
  std::variant<TableBatch, CommittedChunk> content;

  CW_FIELDS(epoch, content)
};

struct Delivery {
  Horizon horizon;
  std::vector<LayoutChange> changes;
  std::vector<DeliveredWrite> writes;                 // In commit order.
  std::map<NodeId, std::vector<ChunkRef>> committed;  // The chunks that each node holds.
  Stamp history;                                      // As in a Feed.

  // With every chunk named, and none fetched.
  static Delivery outline(Feed feed, const TableKeys& keys);

  std::span<const ChunkRef> held_by(NodeId node) const;
  uint64_t memory_bytes() const;
  uint64_t unfetched_bytes() const;
  // Makes one slice of an epoch's small ones, since each costs as much as several records do.
  void merge_slices();
  // Adds the part of `round` that is after `after` and concerns `node` and its `keys`.
  void append(const Delivery& round, Epoch after, NodeId node, const TableKeys& keys);

  CW_FIELDS(horizon, changes, writes, committed, history)
};

}  // namespace chunkwise
