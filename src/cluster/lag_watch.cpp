#include "cluster/lag_watch.h"

#include <algorithm>

namespace chunkwise {
namespace {

// A late node that then makes no progress for this long is stuck, and no longer counts.
constexpr Duration kLongestRound = 5s;

}  // namespace

void LagWatch::sample(Epoch epoch, Time now) {
  samples_.emplace_back(now, epoch);
  while (now - samples_.front().first > tolerated_ + settings_.suspect_after()) {
    samples_.pop_front();
  }
}

void LagWatch::record(const NodeReport& report, Time heard) {
  Progress& progress = progress_.try_emplace(report.node, report.epoch).first->second;
  if (report.epoch <= progress.epoch) return;
  const bool late = std::ranges::any_of(samples_, [&](const auto& sample) {
    return sample.first <= heard - tolerated_ && sample.second > report.epoch;
  });
  progress = {report.epoch, late ? heard + kLongestRound : Time{}};
}

std::vector<CellId> LagWatch::late_cells(const Layout& layout, const std::set<NodeId>& suspects,
                                         Time now) {
  std::erase_if(progress_, [&](const auto& entry) { return layout.node(entry.first) == nullptr; });
  std::vector<CellId> cells;
  for (const auto& [cell, nodes] : layout.cells()) {
    size_t live = 0;
    size_t late = 0;
    for (const NodeId node : nodes) {
      if (suspects.contains(node)) continue;
      ++live;
      auto found = progress_.find(node);
      if (found != progress_.end() && now < found->second.late_until) ++late;
    }
    // A smaller cell holds no ranges, so no reader waits for it.
    if (nodes.size() >= 3 && late >= 2 && late >= majority_of(live)) cells.push_back(cell);
  }
  return cells;
}

}  // namespace chunkwise
