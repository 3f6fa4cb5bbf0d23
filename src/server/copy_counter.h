// How many ranges are short of copies, and whether a node may stop. The layout cannot say, since a
// holder may have come back with an empty disk; the log's leader hears what each node really has.
// For the node's thread only.
#pragma once

#include "ingest/store_node.h"

namespace chunkwise {

// To the leader. Anyone else throws kUnreachable.
struct CountShortRanges : Empty {
  static constexpr std::string_view kMethod = "server.count_short_ranges";
  using Reply = uint64_t;
};

// Likewise. The reply is empty if all that the node shares in is whole on the other nodes.
struct AskWhyNotStop {
  static constexpr std::string_view kMethod = "server.ask_why_not_stop";
  using Reply = std::string;
  Address node;

  CW_FIELDS(node)
};

class CopyCounter {
 public:
  CopyCounter(Env& env, StoreNode& store);

 private:
  uint64_t count_short_ranges() const;
  std::string why_not_stop(const Address& address) const;
  const Layout& layout_of_leader() const;
  size_t whole_copies(const Range& range, NodeId except = {}) const;

  Env& env_;
  StoreNode& store_;
  Service service_;
};

}  // namespace chunkwise
