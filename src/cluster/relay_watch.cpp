#include "cluster/relay_watch.h"

#include "base/probe.h"

namespace chunkwise {
namespace {

constexpr Duration kSlowLag = 400ms;
constexpr Duration kLateLag = 1s;
// After a new leader or relay, this long may pass before all nodes have caught up and said so.
constexpr Duration kSettling = 4s;
constexpr Duration kBetweenReliefs = 15s;
constexpr size_t kFewCells = 4;  // One in this many.

}  // namespace

// A node may have got to the epoch that it reports a whole heartbeat earlier.
RelayWatch::RelayWatch(const ClusterView& view, const ClusterSettings& settings)
    : view_(view),
      settings_(settings),
      slow_(settings, kSlowLag),
      late_(settings, std::max(kLateLag, 2 * settings.heartbeat_interval)) {}

void RelayWatch::restart(Time now) {
  started_ = now;
  relieved_ = view_.relieved();
  late_cell_.reset();
}

void RelayWatch::sample(Epoch epoch, Time now) {
  slow_.sample(epoch, now);
  late_.sample(epoch, now);
}

void RelayWatch::record(const NodeReport& report, Time heard) {
  slow_.record(report, heard);
  late_.record(report, heard);
}

void RelayWatch::judge(const Layout& layout, const Census& census, const std::set<NodeId>& suspects,
                       Time now) {
  std::erase_if(relieved_, [&](NodeId node) { return layout.node(node) == nullptr; });
  std::erase_if(last_relief_,
                [&](const auto& last) { return now - last.second > kBetweenReliefs; });
  for (const NodeId suspect : suspects) {
    keep_out(*layout.node(suspect), layout);
  }
  const std::vector<CellId> slow = slow_.late_cells(layout, suspects, now);
  const bool are_few = slow.size() <= 1 + layout.cells().size() / kFewCells;
  if (are_few && now - started_ > kSettling) {
    for (const CellId cell : slow) {
      relieve(cell, layout.cells().at(cell), census, now);
    }
  }
  late_cell_.reset();
  for (const CellId cell : late_.late_cells(layout, suspects, now)) {
    const auto last = last_relief_.find(cell);
    if (!are_few || last == last_relief_.end() || now - last->second > kSettling) late_cell_ = cell;
  }
}

// A relay that comes back has its own catching up to do, and would take over from one that works.
void RelayWatch::keep_out(const NodeInfo& node, const Layout& layout) {
  const std::vector<NodeId>& nodes = layout.cells().at(node.cell);
  if (nodes.size() > kSmallCell && !has_relieved_many(nodes) &&
      view_.layout().cells().contains(node.cell) && node.id >= view_.monitor_of(node.cell)) {
    relieved_.insert(node.id);
  }
}

bool RelayWatch::has_relieved_many(const std::vector<NodeId>& nodes) const {
  const auto is_relieved = [&](NodeId node) { return relieved_.contains(node); };
  return std::ranges::count_if(nodes, is_relieved) >= std::ssize(nodes) / 4;
}

void RelayWatch::relieve(CellId cell, const std::vector<NodeId>& nodes, const Census& census,
                         Time now) {
  if (nodes.size() <= kSmallCell || last_relief_.contains(cell) ||
      !view_.layout().cells().contains(cell)) {
    return;
  }
  // The nodes leave a silent one by themselves.
  const NodeId relay = view_.monitor_of(cell);
  if (!relay || census.silence(relay, now) > 3 * settings_.heartbeat_interval) return;
  if (has_relieved_many(nodes)) {
    std::erase_if(relieved_, [&](NodeId node) { return std::ranges::binary_search(nodes, node); });
  }
  CW_PROBE("cluster.relay_relieved");
  relieved_.insert(relay);
  last_relief_[cell] = now;
}

}  // namespace chunkwise
