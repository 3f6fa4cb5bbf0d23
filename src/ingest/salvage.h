// Keeps, when ranges are given up, every write to them that can still be read and is known to be
// its key's last. Nobody knows when the loss was, and writes may have been acknowledged since: a
// wide one asks no holder, and a holder does not know at once that its files are damaged.
//
// Such a write is in a chunk that the log still has, or in a holder's sound layers above the
// damaged ones. The records and deletes that they all leave are stored anew, and the command that
// empties the keys commits them too. For the node's thread only.
#pragma once

#include "ingest/fetcher.h"
#include "ingest/intake.h"
#include "ingest/surviving_records.h"
#include "storage/remains.h"

namespace chunkwise {

class ReplicaStore;

// The operator's word on what may be done without.
struct LossAccepted {
  std::set<NodeId> gone;
  bool discard_older = false;
};

struct Salvaged {
  GiveUpRanges command;
  SalvageCounts counts;
};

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

  // As soon as the node has joined.
  void offer_remains_in(ReplicaStore& store);

  // Fills in what the command keeps. If that would not fit in memory, it leaves out its last
  // losses. A chunk counts as lost only if each of its holders says so or is gone, or else this
  // throws kUnavailable. Throws kInvalidInput if it needs `discard_older`, and kStale if it is to
  // be done again.
  Task<Salvaged> complete(GiveUpRanges command, LossAccepted accepted, Time deadline);

 private:
  struct ReadRemains;
  class Search;

  Task<AskWritesToLosses::Answer> ask_log(const GiveUpRanges& command, Time deadline);
  Task<> require_lost(std::vector<ChunkInfo> chunks, GiveUpRanges& command, std::set<NodeId> gone,
                      Time deadline);

  Env& env_;
  Neighbours node_;
  const IngestSettings& settings_;
  Service service_{env_.rpc()};
};

}  // namespace chunkwise
