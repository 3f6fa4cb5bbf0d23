// Stores one chunk on three holders that are far apart (cluster/spread.h), of which two must sync
// (see is_quorum). When one is slow or fails it brings in another, so no single node delays a
// write. For the node's thread only.
#pragma once

#include "cluster/members/peer_health.h"
#include "cluster/state/commands.h"
#include "ingest/chunk_calls.h"
#include "ingest/transfer.h"

namespace chunkwise {

struct StoredChunk {
  ChunkInfo info;  // Its synced holders come first.
  Witnesses witnesses;
};

class ChunkSpreader {
 public:
  struct Options {
    // When holders usually take long, the cause is here or everywhere, and sending to more of them
    // would only add to it.
    Duration usual_wait{};
    bool to_relay = false;  // One holder should be a relay, which then offers it to the others.
  };

  // `candidates` are in order of preference.
  ChunkSpreader(Env& env, const ClusterView& view, PeerHealth& health,
                std::vector<NodeId> candidates, StoreChunk chunk, Options options);

  // Throws kUnavailable, or a holder's kStale (see StoreChunk), and then sends no more of any copy.
  Task<StoredChunk> reach_majority(Time deadline);
  // Lets the remaining copies finish, or time out.
  Task<> finish();

 private:
  enum class Progress : uint8_t { kSynced, kSent, kSlow, kFailed };
  struct Copy {
    NodeId node;
    Transfer transfer;
    Progress progress = Progress::kSent;

    bool is_open() const { return progress == Progress::kSent || progress == Progress::kSlow; }
  };

  bool is_link_full() const;
  bool send_to_another();
  void withdraw(const Copy& copy);
  void record(size_t index, Result<Incarnation>& result);
  void mark_waiting_slow();
  size_t count(Progress progress) const;
  std::vector<NodeId> synced() const;
  ChunkInfo with_holders() const;
  Error unavailable_error() const;

  Env& env_;
  const ClusterView& view_;
  PeerHealth& health_;
  std::vector<NodeId> eligible_;
  std::vector<NodeId> candidates_;  // Those of them that it may try next.
  ChunkInfo info_;
  std::shared_ptr<const StoreChunk> chunk_;  // Until no more copies will be sent.
  size_t wanted_;
  bool to_relay_;
  Duration patience_;
  std::vector<Copy> copies_;  // By the index of their call.
  Witnesses witnesses_;
  std::string last_failure_;
  Completions<Incarnation> calls_;
};

// Whether copies on `synced` are enough to acknowledge: a majority of `copies`, and in two failure
// domains, and on two machines, unless none of `others` could give them a second.
bool is_quorum(const ClusterView& view, std::span<const NodeId> synced, size_t copies,
               std::span<const NodeId> others);

// This node first, then the rest of its cell, then nodes of other cells until there are a few in
// each of three failure domains. With `leaves_cell` the next cell takes the place of its own.
std::vector<NodeId> nearby_nodes(const ClusterView& view, bool leaves_cell = false);

}  // namespace chunkwise
