// The keys that each cell holds, by this node's view. For the node's thread only.
#pragma once

#include "cluster/cluster_view.h"

namespace chunkwise {

class CellKeys {
 public:
  struct Held {
    TableKeys keys;
    uint64_t digest = 0;  // By which two nodes can tell that they mean the same keys.
  };

  explicit CellKeys(const ClusterView& view) : view_(view) {}

  std::shared_ptr<const Held> of(CellId cell);

 private:
  void follow_layout();

  const ClusterView& view_;
  std::pair<Epoch, size_t> version_;  // Of the spans, and how many tables there were.
  std::map<CellId, std::shared_ptr<const Held>> known_;
};

}  // namespace chunkwise
