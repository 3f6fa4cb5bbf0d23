// Keeps the number of intake chunks down when the cluster takes very many small batches, and the
// connections of the leader and relays when it has very many nodes. Each node then passes them to
// one node of its cell, so that the log and the relays see a bounded number of chunks from each
// cell, however many nodes the clients use. For the node's thread only.
#pragma once

#include "ingest/chunk_calls.h"
#include "ingest/settings.h"
#include "ingest/slow_nodes.h"
#include "log/state_machine.h"

namespace chunkwise {

struct ForwardWrite {
  static constexpr std::string_view kMethod = "ingest.forward_write";
  using Reply = std::pair<Epoch, Stamp>;  // The batch's epoch, and a stamp at or after it.

  BatchId id;
  TableBatch batch;

  CW_FIELDS(id, batch)
};

inline constexpr Duration kForwardTimeout = 300ms;

class Funnel {
 public:
  Funnel(Env& env, const ClusterView& view, const SlowNodes& slow, const IngestSettings& settings)
      : env_(env), view_(view), slow_(slow), settings_(settings) {}

  // Who should pack a batch of this size; none if this node should.
  NodeId choose(uint64_t bytes, bool at_any_rate);

 private:
  bool is_busy();

  Env& env_;
  const ClusterView& view_;
  const SlowNodes& slow_;
  const IngestSettings& settings_;
  std::optional<Time> sampled_;
  uint64_t sampled_batches_ = 0;
  bool busy_ = false;
};

}  // namespace chunkwise
