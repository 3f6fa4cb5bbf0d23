// Everything that happened to some keys in the epochs (after, horizon.epoch], with the changes to
// the layout. Whoever has applied it is complete through that epoch. Plain values.
#pragma once

#include "cluster/feed.h"
#include "ingest/chunk_calls.h"

namespace chunkwise {

// A batch's slice, or a part of a bulk load, which is only named.
struct DeliveredWrite {
  Epoch epoch;
  std::variant<TableBatch, ChunkInfo> content;

  CW_FIELDS(epoch, content)
};

struct Delivery {
  Horizon horizon;
  std::vector<LayoutChange> changes;
  std::vector<DeliveredWrite> writes;                 // In commit order.
  std::map<NodeId, std::vector<ChunkRef>> committed;  // The chunks that each node holds.

  uint64_t byte_size() const;
  // Adds the part of `round` that is after `after` and concerns `node` and its `keys`.
  void append(const Delivery& round, Epoch after, NodeId node, const TableKeys& keys);

  CW_FIELDS(horizon, changes, writes, committed)
};

}  // namespace chunkwise
