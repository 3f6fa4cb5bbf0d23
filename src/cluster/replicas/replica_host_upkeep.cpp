// Syncing the replicas, and checking their files.
#include "base/probe.h"
#include "cluster/replicas/replica_host.h"

namespace chunkwise {

Task<> ReplicaHost::sync_forever() {
  Time last_sync = env_.now();
  while (true) {
    co_await env_.sleep(std::min(settings_.flush_interval, 2 * settings_.heartbeat_interval));
    // Compaction and scans find damage too.
    for (const auto& [start, held] : in_use_) {
      if (held.replica->damaged()) unsettle(*held.replica);
    }
    follow_view();
    const uint64_t limit = settings_.untrimmed_limit(view_.layout().nodes().size());
    const Epoch wanted = view_.to_flush();
    const auto holds_up_trim = [&](const auto& entry) {
      return entry.second.replica->synced() < std::min(wanted, entry.second.replica->complete());
    };
    const bool pressed = std::exchange(sync_wanted_, false) ||
                         view_.horizon().untrimmed_bytes > limit / 4 ||
                         (wanted && std::ranges::any_of(in_use_, holds_up_trim));
    if (!pressed && !disk_failing_ && env_.now() - last_sync < settings_.flush_interval) continue;
    const bool unsynced = std::ranges::any_of(in_use_, [](const auto& entry) {
      return entry.second.replica->synced() < entry.second.replica->complete();
    });
    if (!unsynced && !disk_failing_ && !store_.has_unused_files()) continue;
    last_sync = env_.now();
    disk_failing_ = !co_await attempt(store_.sync());
  }
}

void ReplicaHost::suspect_damage(TableId table, const KeyInterval& keys) {
  for (const ReplicaPtr& replica : replicas_in(table, keys)) {
    if (std::ranges::count(to_scrub_, replica) == 0) to_scrub_.push_back(replica);
  }
  scrub_wanted_.notify();
}

Task<> ReplicaHost::check_files_forever() {
  const Epoch joined = view_.epoch();
  for (Time staged_scrubbed = env_.now(); true;) {
    co_await store_.revive(
        [this](const Replica& replica) { reconcile(replica.label().table, replica.keys()); });
    co_await within(settings_.file_check_interval(), check_wanted_.wait());
    co_await release_remnants(joined);
    if (!co_await attempt(store_.check_files())) disk_failing_ = true;
    if (env_.now() - staged_scrubbed < settings_.scrub_interval) continue;
    staged_scrubbed = env_.now();
    if (!co_await store_.scrub_staged()) damage_found_.notify();
  }
}

Task<> ReplicaHost::scrub_forever() {
  std::pair<TableId, Key> last;
  while (true) {
    if (to_scrub_.empty()) {
      const Duration gap = settings_.scrub_interval / std::max<size_t>(in_use_.size(), 1);
      if (co_await within(gap, scrub_wanted_.wait()) || in_use_.empty()) continue;
      auto next = in_use_.upper_bound(last);
      if (next == in_use_.end()) next = in_use_.begin();
      last = next->first;
      to_scrub_.push_back(next->second.replica);
    }
    const ReplicaPtr replica = to_scrub_.front();
    auto sound = co_await attempt(store_.scrub(replica));
    std::erase(to_scrub_, replica);
    if (!sound || *sound) continue;
    CW_PROBE("cluster.damage_found");
    // Its successors share its files.
    if (replica->retired()) suspect_damage(replica->label().table, replica->keys());
    reconcile(replica->label().table, replica->keys());
  }
}

}  // namespace chunkwise
