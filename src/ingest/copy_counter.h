// How many ranges are short of copies, and whether a node may stop. The layout cannot say, since a
// holder may have come back with an empty disk; the log's leader hears what each node really has.
// A replica's newest writes are only in its memory, so a range is as safe as its replicas and as
// the least of the chunks and staged parts that touch it, and as the log. For the node's thread
// only.
#pragma once

#include "ingest/chunk_keeper.h"

namespace chunkwise {

// To the leader, which may take a few heartbeats. Anyone else throws kUnreachable.
struct CountShortRanges : Empty {
  static constexpr std::string_view kMethod = "ingest.count_short_ranges";
  using Reply = uint64_t;
};

// Likewise. The reply is empty if all that the node shares in is whole on the other nodes.
struct AskWhyNotStop {
  static constexpr std::string_view kMethod = "ingest.ask_why_not_stop";
  using Reply = std::string;
  Address node;        // Or a host, for all the nodes of its machine.
  std::string domain;  // If not empty, all the nodes of that failure domain instead.

  CW_FIELDS(node, domain)
};

class CopyCounter {
 public:
  CopyCounter(Env& env, const LogMember& member, const ClusterState& state, const Census& census,
              ChunkKeeper& keeper);

 private:
  using Roll = ChunkKeeper::Roll;

  Task<uint64_t> count_short_ranges();
  Task<std::string> why_not_stop(AskWhyNotStop ask);
  std::string why_needed(const std::set<NodeId>& stopping, const Roll& others) const;
  Task<Roll> call_roll();
  // Whether it has yet to become able to lose a disk, or one of three machines or domains.
  bool log_is_mending(Spread wanted, const Roll& roll) const;
  std::vector<NodeId> whole_copies(const Range& range, const Roll& roll) const;

  Env& env_;
  const LogMember& member_;
  const ClusterState& state_;
  const Census& census_;
  ChunkKeeper& keeper_;
  Service service_;
};

}  // namespace chunkwise
