// Passes writes to the cell's gate, which packs them. The log and the relays then see a bounded
// number of chunks and connections from each cell, however many nodes the clients use. It does so
// in a large cluster, and in any that takes very many small batches. For the node's thread only.
#pragma once

#include "cluster/gate.h"
#include "ingest/chunk_calls.h"
#include "ingest/settings.h"
#include "io/window.h"

namespace chunkwise {

class Funnel {
 public:
  // Packs a write on this node, and gives its epoch.
  using Packer = std::function<Task<Epoch>(BatchId, TableBatch, Time deadline)>;

  Funnel(Env& env, const ClusterView& view, LogClient& log, Gate& gate, Packer packer,
         const IngestSettings& settings);

  // Who should pack a batch of this size; empty if this node should.
  Address choose(uint64_t bytes);
  // Keep the result while forwarding. Throws kUnavailable at the deadline.
  Task<std::shared_ptr<void>> wait_for_room(uint64_t bytes, Time deadline);
  // Whatever it throws, the batch may commit.
  Task<Epoch> forward(Address gate, BatchId id, TableBatch batch, Time deadline);

 private:
  struct ForwardWrite;

  bool is_busy();

  Env& env_;
  const ClusterView& view_;
  LogClient& log_;
  Gate& gate_;
  const IngestSettings& settings_;
  std::optional<Time> sampled_;
  uint64_t sampled_batches_ = 0;
  bool busy_ = false;
  Window window_;
  Service service_;
};

}  // namespace chunkwise
