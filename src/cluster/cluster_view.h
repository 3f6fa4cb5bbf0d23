// What this node knows of the cluster: the layout as of some epoch, and which nodes seem to be
// down. It is all a hint for routing. For the node's thread only.
#pragma once

#include <functional>
#include <memory>

#include "cluster/feed.h"
#include "io/env.h"

namespace chunkwise {

class ClusterView {
 public:
  // Called after each change; with null when the whole layout was replaced.
  using Listener = std::function<void(const LayoutChange*)>;

  explicit ClusterView(Env& env) : env_(env), incarnation_{env.random().nonzero()} {}

  // None until the node has joined.
  NodeId self() const { return self_; }
  Incarnation incarnation() const { return incarnation_; }
  CellId cell() const { return cell_; }

  // The layout as of epoch().
  const Layout& layout() const { return layout_; }
  Epoch epoch() const { return epoch_.get(); }
  Epoch trim() const { return trim_; }
  Epoch retention() const { return retention_; }
  uint64_t untrimmed_bytes() const { return untrimmed_bytes_; }
  Task<> reach(Epoch epoch) { return epoch_.reach(epoch); }
  // The listener is called for as long as the result is kept.
  [[nodiscard]] std::shared_ptr<void> listen(Listener listener);

  // Throws kUnreachable if the layout has no such node.
  const Address& address_of(NodeId node) const;
  // Nodes that have missed their heartbeats for about two seconds, in any cell.
  const std::set<NodeId>& suspects() const { return suspects_; }
  bool is_suspect(NodeId node) const { return suspects_.contains(node); }

  // Returns once every range of `keys` has a majority of holders that seem to be up, which is at
  // once if no node is suspect. At `deadline` it throws kUnavailable, naming the range.
  Task<> require_majority(TableId table, KeySet keys, Time deadline);
  // The first range of `keys` that lacks one now.
  const Range* range_without_majority(TableId table, const KeySet& keys) const;
  Error no_majority_error(const Range& range) const;

  // For those who feed the view. Anything older than what it has is ignored.
  void reset(const LayoutChange& whole, const Horizon& horizon);
  void advance(const std::vector<LayoutChange>& changes, const Horizon& horizon);
  void set_suspects(std::set<NodeId> suspects) { suspects_ = std::move(suspects); }

 private:
  void finish(const Horizon& horizon);
  void announce(const LayoutChange* change);

  Env& env_;
  Incarnation incarnation_;
  NodeId self_;
  CellId cell_;
  Layout layout_;
  Watch<Epoch> epoch_;
  Epoch trim_;
  Epoch retention_;
  uint64_t untrimmed_bytes_ = 0;
  std::set<NodeId> suspects_;
  std::vector<std::weak_ptr<Listener>> listeners_;
};

}  // namespace chunkwise
