#include "cluster/replicas/replica_news.h"

#include <algorithm>
#include <cmath>

namespace chunkwise {
namespace {

constexpr size_t kShortList = 32;
constexpr size_t kSmallChanges = 8;  // In each report.
constexpr double kLargeChange = 0.125;
constexpr double kReadSecondsLikeDoubling = 100;

double change_between(const ReplicaReport& old, const ReplicaReport& now) {
  const auto before = static_cast<double>(old.bytes);
  return std::abs(static_cast<double>(now.bytes) - before) / (before + 1) +
         std::abs(now.read_seconds - old.read_seconds) / kReadSecondsLikeDoubling;
}

}  // namespace

void ReplicaNews::shorten(NodeReport& report) {
  report.version = ++version_;
  take_in(report.replicas);
  const bool is_whole = report.replicas.size() <= kShortList || known_ == 0 || known_ < forgotten_;
  forgotten_ = std::max(forgotten_, known_);
  absl::erase_if(told_, [&](const auto& entry) {
    return entry.second.gone && entry.second.version <= forgotten_;
  });
  if (is_whole) return;
  report.since = known_;
  report.replicas.clear();
  for (const auto& [range, told] : told_) {
    if (told.version <= known_) continue;
    told.gone ? report.gone.push_back(range) : report.replicas.push_back(told.replica);
  }
}

void ReplicaNews::take_in(const std::vector<ReplicaReport>& replicas) {
  std::vector<std::pair<double, const ReplicaReport*>> changed;
  auto next = replicas.begin();
  for (auto& [range, told] : told_) {
    for (; next != replicas.end() && next->range < range; ++next) {
      changed.emplace_back(-kLargeChange, &*next);
    }
    if (next != replicas.end() && next->range == range) {
      const double change = told.gone ? kLargeChange : change_between(told.replica, *next);
      if (change > 0) changed.emplace_back(-change, &*next);
      ++next;
    } else if (!told.gone) {
      told = {{}, version_, /*gone=*/true};
    }
  }
  for (; next != replicas.end(); ++next) {
    changed.emplace_back(-kLargeChange, &*next);
  }
  std::ranges::sort(changed);
  for (size_t rank = 0; rank < changed.size(); ++rank) {
    const auto [change, replica] = changed[rank];
    if (rank >= kSmallChanges && -change < kLargeChange) break;
    told_[replica->range] = {*replica, version_};
  }
}

}  // namespace chunkwise
