// The way that a table's rows take from their runs to its nodes. They go to one node in each cell,
// and from there to that cell's nodes. Where that would make many small messages, a few nodes of
// each cell first collect its rows. For the node's thread only.
#pragma once

#include "exchange/courier.h"

namespace chunkwise::exchange {

class Hops {
 public:
  Hops(const ClusterView& view, const Courier& courier, const Inventory& job)
      : view_(view), courier_(courier), job_(job) {}

  // By sender, for those that should hand all of their runs to a collector. `nodes` are about those
  // that the table will lie on, and `lot` decides which nodes collect.
  std::map<NodeId, NodeId> collectors(const std::map<NodeId, Input>& senders,
                                      std::span<const NodeId> nodes, uint64_t lot) const;

  // This comes before the next two.
  void aim_at(const Placement& table);
  // Whether `sender` can deal straight to the table's nodes.
  bool is_last(NodeId sender) const;
  // The cuts and targets for a sender or a relay. Throws kScratchLost.
  Deal deal_of(NodeId node, bool is_last) const;

 private:
  CellId cell_of(NodeId node) const;
  std::vector<NodeId> choose_in(CellId cell, size_t count, size_t first_seat) const;

  const ClusterView& view_;
  const Courier& courier_;
  const Inventory& job_;
  std::map<CellId, Deal> within_cells_;
  std::vector<CellId> cells_;  // In key order.
  std::vector<Key> cell_cuts_;
};

}  // namespace chunkwise::exchange
