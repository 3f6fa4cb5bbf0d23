// On the log's leader: advances the trim epoch, so that intake chunks can go. When some range is
// stuck, it first repacks that range's slices into chunks of their own, so that the range neither
// loses a write nor stops those of other ranges. A chunk that no holder supplies is parked as it
// is, and divided by table later, lest it hold up purges. For the node's thread only.
#pragma once

#include "cluster/trim_plan.h"
#include "ingest/fetcher.h"
#include "ingest/intake.h"
#include "log/member.h"

namespace chunkwise {

// To the leader; anyone else throws kUnreachable. See explain_trim.
struct AskWhyWritesWait : Empty {
  static constexpr std::string_view kMethod = "ingest.ask_why_writes_wait";
  using Reply = std::vector<std::string>;
};

class Trimmer {
 public:
  struct Neighbours {
    const LogMember& member;
    const ClusterState& state;
    const Census& census;
    ClusterClient& client;
    Fetcher& fetcher;
    Intake& intake;
  };

  Trimmer(Env& env, Neighbours neighbours, const ClusterSettings& settings);

 private:
  Task<> trim_forever();
  Task<bool> trim_once();
  Task<> repack(Trim& trim);
  Task<bool> divide_once();
  Task<> keep(Trim& trim, const Feed& feed, const Delivery& delivery);
  Task<> store(Trim& trim, size_t index, ChunkBatches batches, Semaphore& slots);

  Env& env_;
  Neighbours node_;
  const ClusterSettings& settings_;
  std::optional<SyncPace> pace_;  // While it leads.
  ChunkRef last_tried_;  // So that a chunk that cannot be had delays the division of no other.
  Service service_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
