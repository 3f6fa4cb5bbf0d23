// Judges the nodes by the census, and collects the news for the next plan. For the node's thread
// only.
#pragma once

#include "balance/planner.h"
#include "cluster/cluster_view.h"

namespace chunkwise::balance {

class Observer {
 public:
  Observer(const ClusterView& view, const BalanceSettings& settings)
      : view_(view), settings_(settings) {}

  // Its cost follows the nodes and the changes, and not the ranges.
  News take_news(const Layout& layout, const Census& census, Time now);
  Health health(const NodeInfo& node, const Census& census, Time now) const;
  bool is_shunned(const NodeInfo& node, Time now) const;

  void note_first_layout(FrozenLayout layout) { news_.first_layout = std::move(layout); }
  void note_change(LayoutChange change) { news_.changes.push_back(std::move(change)); }
  void note_failure(RangeId range, Time now) { news_.failed.emplace_back(range, now); }
  void note_uncuttable(RangeId range, Time now) { news_.uncuttable.emplace_back(range, now); }
  void note_failed_copy(NodeId target, Time now);
  void note_copy(NodeId target) { ++copies_[target]; }

 private:
  // Of a node that lacks some of its copies.
  struct Mending {
    Incarnation incarnation;
    size_t whole = 0;
    size_t lacking = 0;
    size_t mended = 0;
    Time last;
  };

  void watch_zones(const Layout& layout, const Census& census, Time now);
  Time last_mended(const Layout& layout, const NodeInfo& node, const NodeReport* report, Time now);

  const ClusterView& view_;
  const BalanceSettings& settings_;
  News news_;
  std::map<NodeId, Time> shunned_until_;
  std::map<NodeId, uint32_t> copies_;  // Made since the last news.
  std::map<NodeId, Mending> mending_;
  std::map<std::string, Time> zones_out_;  // When each last was.
};

}  // namespace chunkwise::balance
