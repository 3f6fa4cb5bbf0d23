// What other nodes, above all the log's leader, ask of a node's replica host.
#pragma once

#include <string_view>

#include "cluster/state/commands.h"

namespace chunkwise {

// Copies a range from one of its holders and catches up, ahead of a MoveRange. This takes as long
// as the copy; asking again joins the copy under way. The node holds back the trim epoch for a few
// seconds afterwards, and drops the copy if no move follows. Throws kStale if the range has
// changed, and kUnavailable if no holder could supply it.
struct PrepareReplica {
  static constexpr std::string_view kMethod = "cluster.prepare_replica";
  using Reply = ReplicaTicket;

  RangeId range;
  Epoch version;

  CW_FIELDS(range, version)
};

// What a node cannot serve of a range that it should hold.
struct Shortfall {
  // A replica that waits for a chunk of `epoch`, which no holder has supplied.
  struct Stop {
    KeyInterval keys;
    Epoch epoch;
    bool has_records = false;

    CW_FIELDS(keys, epoch, has_records)
  };

  KeySet missing;
  std::vector<Stop> stops;
  bool has_remains = false;  // Damaged, unreadable or outdated files, that may be of those keys.
  // Sound replicas with records, and their epochs, that are too old or are not this node's to use.
  std::vector<std::pair<KeyInterval, Epoch>> unused;

  CW_FIELDS(missing, stops, has_remains, unused)
};

// A range is left out of the reply unless the node is sure that it lacks something, or has an
// unused replica.
struct AskShortfalls {
  static constexpr std::string_view kMethod = "cluster.ask_shortfalls";
  struct Reply {
    Incarnation incarnation;
    std::map<RangeId, Shortfall> ranges;

    CW_FIELDS(incarnation, ranges)
  };

  std::vector<RangeId> ranges;
  Epoch layout_version;

  CW_FIELDS(ranges, layout_version)
};

// To a holder, from a node that has files of these ranges and is not given them. The reply is those
// that the holder has whole through that epoch. It may copy the others from the node.
struct OfferLeftovers {
  static constexpr std::string_view kMethod = "cluster.offer_leftovers";
  using Reply = std::vector<RangeId>;

  NodeId node;
  Epoch through;
  std::vector<RangeId> ranges;

  CW_FIELDS(node, through, ranges)
};

// Keys that cut a holder's range into about equal parts; fewer, or none, if it has few records.
struct SuggestCuts {
  static constexpr std::string_view kMethod = "cluster.suggest_cuts";
  using Reply = std::vector<Key>;

  RangeId range;
  uint32_t parts = 2;

  CW_FIELDS(range, parts)
};

}  // namespace chunkwise
