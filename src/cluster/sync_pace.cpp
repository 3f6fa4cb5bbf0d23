#include "cluster/sync_pace.h"

#include <algorithm>

namespace chunkwise {

void SyncPace::note(const Layout& layout, const Census& census, bool hurried, Time now) {
  hurried_since_ = hurried ? std::optional(hurried_since_.value_or(now)) : std::nullopt;
  std::vector<Epoch> synced;
  for (const auto& [id, node] : layout.nodes()) {
    const NodeReport* report = census.report(node);
    if (report != nullptr && !report->disk_failing && layout.count_on(id) > 0 &&
        census.silence(id, now) <= settings_.suspect_after()) {
      synced.push_back(report->synced);
    }
  }
  if (synced.empty()) return;
  const auto median = synced.begin() + std::ssize(synced) / 2;
  std::ranges::nth_element(synced, median);
  if (samples_.empty() || samples_.back().synced < *median) samples_.push_back({now, *median});
  const Duration longest =
      settings_.flush_interval + std::max(settings_.rehome_after, settings_.suspect_after());
  while (samples_.size() > 1 && now - samples_[1].time > longest) {
    samples_.pop_front();
  }
}

Epoch SyncPace::overdue(Duration grace, Time now) const {
  const bool has_hurried = hurried_since_ && now - *hurried_since_ >= grace;
  const Time then = now - grace - (has_hurried ? Duration() : settings_.flush_interval);
  const auto later = std::ranges::upper_bound(samples_, then, {}, &Sample::time);
  return later == samples_.begin() ? Epoch{} : std::prev(later)->synced;
}

}  // namespace chunkwise
