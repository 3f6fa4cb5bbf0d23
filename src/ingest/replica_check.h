// Makes sure that the keys of a write still have a replica. A write is stored on other nodes than
// its ranges' holders, and the cluster takes seconds to notice that those have lost their disks. So
// one holder of each range vouches for it, in answer to a question that was sent after the write
// arrived. Puts and deletes do without that where it would be dear, since giving a range up can
// keep them (salvage.h). Loads and updates share their questions, and ask many holders through one
// node of each cell, which is not a relay, as those are busy. For the node's thread only.
#pragma once

#include <deque>

#include "cluster/members/peer_health.h"

namespace chunkwise {

class ReplicaHost;

// It names keys, since the node may have cut them into other ranges.
struct VouchForRanges {
  static constexpr std::string_view kMethod = "ingest.vouch_for_ranges";
  using Ranges = std::map<RangeId, std::pair<TableId, KeyInterval>>;
  using Reply = std::vector<RangeId>;

  Ranges ranges;
  Epoch layout_version;
  bool for_its_cell = false;  // It is to ask their holders.
  Epoch trim;                 // The node may have been left behind, and not know it yet.

  CW_FIELDS(ranges, layout_version, for_its_cell, trim)
};

class ReplicaCheck {
 public:
  // The first key of a write that is not below the given one.
  using NextKey = std::function<std::optional<Key>(const Key&)>;

  ReplicaCheck(Env& env, ClusterView& view, const PeerHealth& health,
               const ClusterSettings& settings);

  // As soon as the node has joined.
  void use_own_host(ReplicaHost& host);

  // Whether more than `most` other nodes would be asked. Few ranges are looked at if so.
  bool needs_more_holders(TableId table, const NextKey& next_key, size_t most) const;
  // Names a range that no holder has vouched for by the deadline, if there is one.
  Task<std::optional<Error>> objection(TableId table, NextKey next_key, Time deadline);

 private:
  using Ranges = VouchForRanges::Ranges;

  struct Peer {
    NodeId node;
    bool for_its_cell = false;

    auto operator<=>(const Peer&) const = default;
  };
  using Asked = std::set<std::pair<RangeId, Peer>>;

  // A peer has one question at a time.
  struct Line {
    std::deque<std::pair<Ranges, Promise<VouchForRanges::Reply>>> waiting;
    Time sent;
  };

  bool holds(TableId table, const KeyInterval& keys) const;
  void drop_own(Ranges& ranges) const;
  Task<VouchForRanges::Reply> vouch(VouchForRanges question);

  // Those that nobody has vouched for.
  Task<Ranges> ask_around(Ranges ranges, bool may_pass_on, Time deadline);
  std::map<Peer, Ranges> next_questions(const Ranges& ranges, const Asked& asked,
                                        bool by_cell) const;
  std::vector<NodeId> go_betweens(CellId cell) const;
  Future<VouchForRanges::Reply> ask(Peer peer, Ranges ranges);
  Task<> send_waiting(Peer peer);

  Env& env_;
  ClusterView& view_;
  const PeerHealth& health_;
  const ClusterSettings& settings_;
  ReplicaHost* host_ = nullptr;
  Epoch joined_;
  Epoch trim_;  // The newest that a question has named.
  std::map<Peer, Line> lines_;
  Service service_;
  TaskGroup tasks_{Priority::kUrgent};
};

}  // namespace chunkwise
