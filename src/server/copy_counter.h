// How many ranges are short of copies. The layout cannot say, since a holder may have come back
// with an empty disk; the log's leader hears what each node really has. For the node's thread only.
#pragma once

#include "ingest/store_node.h"

namespace chunkwise {

// To the leader. Anyone else throws kUnreachable.
struct CountShortRanges : Empty {
  static constexpr std::string_view kMethod = "server.count_short_ranges";
  using Reply = uint64_t;
};

class CopyCounter {
 public:
  CopyCounter(Env& env, StoreNode& store);

 private:
  uint64_t count_short_ranges() const;

  Env& env_;
  StoreNode& store_;
  Service service_;
};

}  // namespace chunkwise
