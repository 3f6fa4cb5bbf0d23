// Keeps, when ranges are given up, the writes that may have been acknowledged after their loss.
//
// Those are the ones that nobody vouched for. No holder can have synced one, so the log still has
// their chunks. The records that they and all later writes leave are stored anew, and the command
// that empties the keys commits them too. For the node's thread only.
#pragma once

#include "ingest/fetcher.h"
#include "ingest/intake.h"

namespace chunkwise {

class Salvage {
 public:
  struct Neighbours {
    ClusterView& view;
    LogClient& log;
    ClusterClient& client;
    Fetcher& fetcher;
    Intake& intake;
  };

  Salvage(Env& env, Neighbours node, const IngestSettings& settings)
      : env_(env), node_(node), settings_(settings) {}

  // Fills in what the command keeps. If that would not fit in memory, it leaves out its last
  // losses. A chunk counts as lost only if each of its holders says so or is `gone`, or else this
  // throws kUnavailable. Throws kStale if it is to be done again.
  Task<GiveUpRanges> complete(GiveUpRanges command, std::set<NodeId> gone, Time deadline);

 private:
  struct Found {
    std::vector<DeliveredWrite> slices;
    uint64_t bytes = 0;
    std::vector<ChunkInfo> lacking;
  };

  Task<AskWritesToLosses::Answer> ask_log(const GiveUpRanges& command, Time deadline);
  // None if they take more than `most_bytes`.
  Task<std::optional<Found>> fetch(const GiveUpRanges& command, AskWritesToLosses::Answer history,
                                   uint64_t most_bytes);
  Task<> require_lost(std::vector<ChunkInfo> chunks, GiveUpRanges& command, std::set<NodeId> gone,
                      Time deadline);

  Env& env_;
  Neighbours node_;
  const IngestSettings& settings_;
};

}  // namespace chunkwise
