#include "cluster/replica_host.h"

#include "base/probe.h"

namespace chunkwise {

ReplicaHost::ReplicaHost(Env& env, ClusterView& view, ReplicaStore& store,
                         const ClusterSettings& settings)
    : env_(env),
      view_(view),
      store_(store),
      settings_(settings),
      listening_(view.listen([this](const LayoutChange*) { unsettled_ = true; })) {
  for (const ReplicaPtr& replica : store_.replicas()) {
    if (replica->complete() <= view_.epoch()) continue;
    env_.halt(fmt::format(
        "this node has data through epoch {}, but the commit log ends at {}: the log has lost "
        "history. Restore the folders of its members, or empty this node's to accept the loss",
        replica->complete(), view_.epoch()));
  }
  reconcile();
  tasks_.spawn(sync_forever());
  tasks_.spawn(scrub_forever());
}

void ReplicaHost::follow_view() {
  if (expire_reservations() || unsettled_ || reconciled_trim_ != view_.trim()) reconcile();
  // Merges must know of every expiry through this epoch.
  store_.set_retention(std::min(view_.retention(), view_.epoch()));
  changed_.wake_all();
}

void ReplicaHost::reconcile() {
  const Layout& layout = view_.layout();
  unsettled_ = false;
  reconciled_trim_ = view_.trim();
  expire_reservations();
  follow_tables();
  split_at_ranges();

  std::map<RangeId, std::vector<ReplicaPtr>> by_range;
  for (const Range* range : layout.ranges_on(view_.self())) {
    by_range[range->id];
  }
  for (const auto& [range, reservation] : reservations_) {
    by_range[range];
  }
  for (const ReplicaPtr& replica : std::vector(store_.replicas())) {
    // Only a damaged replica can still reach into several ranges.
    auto ranges = layout.ranges_in(replica->label().table, replica->keys());
    auto home = std::ranges::find_if(ranges, [&](const Range* range) { return wants(*range); });
    if (home == ranges.end()) {
      store_.drop(replica);
    } else {
      by_range[(*home)->id].push_back(replica);
    }
  }

  std::erase_if(read_seconds_, [&](const auto& entry) { return !by_range.contains(entry.first); });
  in_use_.clear();
  incomplete_.clear();
  for (auto& [range, candidates] : by_range) {
    settle(*layout.range(range), std::move(candidates));
  }
  changed_.wake_all();
}

void ReplicaHost::follow_tables() {
  std::map<TableId, Expiries> expiries;
  for (const auto& [id, table] : view_.layout().tables()) {
    if (!table.expiries.empty()) expiries.emplace(id, table.expiries);
    if (table.schema.version > 1) widen(table);
  }
  store_.set_expiries(std::move(expiries));
}

void ReplicaHost::widen(const TableInfo& table) {
  for (const ReplicaPtr& replica : store_.replicas()) {
    if (replica->label().table == table.id) replica->set_schema(table.schema);
  }
}

bool ReplicaHost::expire_reservations() {
  return std::erase_if(reservations_, [&](const auto& entry) {
           const auto& [id, reservation] = entry;
           const Range* range = view_.layout().range(id);
           if (range == nullptr || range->version != reservation.version) return true;
           // Past this, the log would refuse a move that named the copy.
           return env_.now() > reservation.holds_until &&
                  range->oldest_replica(view_.trim()) > reservation.promised;
         }) > 0;
}

bool ReplicaHost::wants(const Range& range) const {
  return range.holder(view_.self()) != nullptr || reservations_.contains(range.id);
}

void ReplicaHost::split_at_ranges() {
  for (ReplicaPtr replica : std::vector(store_.replicas())) {
    if (replica->damaged()) continue;
    auto ranges = view_.layout().ranges_in(replica->label().table, replica->keys());
    if (std::ranges::none_of(ranges, [&](const Range* range) { return wants(*range); })) continue;
    for (size_t next = 1; next < ranges.size(); ++next) {
      CW_PROBE("cluster.replica_split");
      replica =
          store_.split(replica, ranges[next]->keys.begin, ranges[next - 1]->id, ranges[next]->id)
              .second;
    }
  }
}

// Picks the replicas that will serve the range.
void ReplicaHost::settle(const Range& range, std::vector<ReplicaPtr> candidates) {
  std::ranges::sort(candidates, std::greater(), &Replica::complete);
  const Epoch oldest = range.oldest_replica(view_.trim());
  std::vector<ReplicaPtr> spare;
  for (ReplicaPtr& replica : candidates) {
    if (!replica->damaged() && replica->complete() >= oldest &&
        replicas_in(range.table, replica->keys()).empty()) {
      use(std::move(replica), range);
    } else {
      spare.push_back(std::move(replica));
    }
  }

  const KeySet gaps = missing(range.table, range.keys);
  const TableInfo& table = *view_.layout().table(range.table);
  const bool is_holder = range.holder(view_.self()) != nullptr;
  // An empty replica would do for a move too, but it would pin the trim epoch at the first write.
  if (!gaps.empty() && table.first_write && (table.first_write <= oldest || !is_holder)) {
    if (is_holder) incomplete_.push_back(range.id);
    return;
  }
  // Every write to the table is still in the intake chunks, so no peer is needed.
  const Epoch empty_through =
      table.first_write ? Epoch{table.first_write.value - 1} : view_.epoch();
  for (const KeyInterval& gap : gaps.intervals()) {
    use(store_.create({table.id, range.id, table.schema, gap}, empty_through), range);
  }
  for (const ReplicaPtr& replica : spare) {
    CW_PROBE("cluster.replica_replaced");
    if (replica->damaged()) damage_found_.notify();
    store_.drop(replica);
  }
  merge_neighbours(range);
}

void ReplicaHost::merge_neighbours(const Range& range) {
  std::vector<ReplicaPtr> parts = replicas_in(range.table, range.keys);
  ReplicaPtr left = parts.front();
  for (const ReplicaPtr& right : std::span(parts).subspan(1)) {
    if (left->complete() != right->complete()) {
      unsettled_ = true;
      left = right;
      continue;
    }
    CW_PROBE("cluster.replica_merged");
    in_use_.erase({range.table, right->keys().begin});
    left = store_.merge(left, right, range.id);
    use(left, range);
  }
}

void ReplicaHost::use(ReplicaPtr replica, const Range& range) {
  Held& held = in_use_[{range.table, replica->keys().begin}];
  held = {std::move(replica), range.holder(view_.self()) == nullptr};
}

std::vector<ReplicaPtr> ReplicaHost::replicas_in(TableId table, const KeyInterval& keys) const {
  std::vector<ReplicaPtr> found;
  auto at = in_use_.upper_bound({table, keys.begin});
  if (at != in_use_.begin() && std::prev(at)->first.first == table) --at;
  for (; at != in_use_.end() && at->first.first == table; ++at) {
    const ReplicaPtr& replica = at->second.replica;
    if (keys.end && *keys.end <= replica->keys().begin) break;
    if (replica->keys().overlaps(keys) && !replica->damaged()) found.push_back(replica);
  }
  return found;
}

KeySet ReplicaHost::missing(TableId table, const KeyInterval& keys) const {
  KeySet gaps(keys);
  for (const ReplicaPtr& replica : replicas_in(table, keys)) {
    gaps = gaps.subtract(replica->keys());
  }
  return gaps;
}

ReplicaHost::Position ReplicaHost::current() const {
  TableKeys::Intervals keys;
  for (const auto& [start, held] : in_use_) {
    if (held.reserved || held.replica->complete() < view_.epoch()) continue;
    keys[start.first].push_back(held.replica->keys());
  }
  return {TableKeys(std::move(keys)), view_.epoch()};
}

ReplicaHost::Position ReplicaHost::lagging(
    const std::function<bool(const Replica&)>& include) const {
  TableKeys::Intervals keys;
  Epoch complete = view_.epoch();
  for (const auto& [start, held] : in_use_) {
    const Replica& replica = *held.replica;
    if (held.reserved || replica.complete() >= view_.epoch() || replica.damaged()) continue;
    if (!include(replica)) continue;
    if (replica.complete() < view_.trim()) {
      return {TableKeys({{start.first, {replica.keys()}}}), replica.complete()};
    }
    keys[start.first].push_back(replica.keys());
    complete = std::min(complete, replica.complete());
  }
  return {TableKeys(std::move(keys)), complete};
}

void ReplicaHost::apply(const TableKeys& keys, Epoch after, Epoch through,
                        const std::map<TableId, std::vector<Change>>& changes,
                        std::span<const Gap> gaps) {
  for (const auto& [start, held] : in_use_) {
    const TableId table = start.first;
    Replica& replica = *held.replica;
    if (replica.complete() < after || replica.complete() >= through || replica.damaged() ||
        !keys.contains(table, replica.keys())) {
      continue;
    }
    const auto gap = std::ranges::find_if(gaps, [&](const Gap& each) {
      return each.epoch > replica.complete() && each.table == table &&
             each.keys.overlaps(replica.keys());
    });
    const Epoch reached = gap == gaps.end() ? through : gap->epoch.previous();
    std::span<const Change> own;
    if (auto found = changes.find(table); found != changes.end()) {
      own = {found->second.begin(),
             std::ranges::upper_bound(found->second, reached, {}, &Change::epoch)};
    }
    replica.apply(after, reached, own);
  }
  changed_.wake_all();
}

void ReplicaHost::note_unavailable(const CommittedChunk& chunk) {
  std::set<Epoch> awaited;
  for (const auto& [start, held] : in_use_) {
    awaited.insert(held.replica->complete().next());
  }
  unavailable_[chunk.epoch] = chunk.info.holders;
  std::erase_if(unavailable_, [&](const auto& entry) { return !awaited.contains(entry.first); });
}

const std::vector<NodeId>* ReplicaHost::unavailable_at(Epoch epoch) const {
  const auto found = unavailable_.find(epoch);
  return found == unavailable_.end() ? nullptr : &found->second;
}

void ReplicaHost::reserve(const Range& range, Time holds_until, Epoch promised) {
  expire_reservations();
  Reservation& reservation = reservations_[range.id];
  if (env_.now() > reservation.holds_until) reservation.since = view_.epoch();
  reservation.version = range.version;
  reservation.holds_until = holds_until;
  reservation.promised = std::max(promised, reservation.promised);
  reconcile();
}

Epoch ReplicaHost::synced(const Range& range, Epoch if_missing) const {
  if (!missing(range.table, range.keys).empty()) return if_missing;
  Epoch synced = kLastEpoch;
  for (const ReplicaPtr& replica : replicas_in(range.table, range.keys)) {
    synced = std::min(synced, replica->synced());
  }
  return synced;
}

void ReplicaHost::note_read(TableId table, const KeyInterval& keys, Duration time) {
  const std::vector<ReplicaPtr> replicas = replicas_in(table, keys);
  double bytes = 1;
  for (const ReplicaPtr& replica : replicas) {
    bytes += static_cast<double>(replica->bytes());
  }
  for (const ReplicaPtr& replica : replicas) {
    if (view_.layout().table(table) == nullptr) return;
    const RangeId range = view_.layout().range_at(table, replica->keys().begin).id;
    read_seconds_[range] += to_seconds(time) * static_cast<double>(replica->bytes()) / bytes;
  }
}

NodeReport ReplicaHost::report() const {
  NodeReport report{view_.self(), view_.incarnation(), view_.epoch(), view_.epoch(), disk_failing_};
  const std::vector<const Range*> given = view_.layout().ranges_on(view_.self());
  for (const Range* range : given) {
    const bool whole = missing(range->table, range->keys).empty();
    const std::vector<ReplicaPtr> replicas = replicas_in(range->table, range->keys);
    const bool blocked = std::ranges::any_of(replicas, [&](const ReplicaPtr& replica) {
      return unavailable_at(replica->complete().next()) != nullptr;
    });
    if (whole && !blocked && !range->parked_after) {
      report.synced = std::min(report.synced, synced(*range, {}));
    } else {
      report.behind[range->id] = synced(*range, {});
    }
    if (!whole) continue;
    uint64_t bytes = 0;
    bool following = true;
    for (const ReplicaPtr& replica : replicas) {
      bytes += replica->bytes();
      following = following && replica->complete() >= view_.epoch();
    }
    const auto read = read_seconds_.find(range->id);
    if (following) {
      report.replicas.push_back({range->id, bytes, read == read_seconds_.end() ? 0 : read->second});
    }
  }
  report.has_all = report.replicas.size() == given.size();
  for (const auto& [id, reservation] : reservations_) {
    const Range* range = view_.layout().range(id);
    if (range == nullptr || range->parked_after || env_.now() > reservation.holds_until) continue;
    report.synced = std::min(report.synced, synced(*range, reservation.since));
  }
  return report;
}

Task<> ReplicaHost::sync_forever() {
  Time last_sync = env_.now();
  while (true) {
    co_await env_.sleep(std::min(settings_.flush_interval, 2 * settings_.heartbeat_interval));
    // Compaction and scans find damage too.
    if (std::ranges::any_of(in_use_,
                            [](const auto& entry) { return entry.second.replica->damaged(); })) {
      unsettled_ = true;
    }
    follow_view();
    const uint64_t limit = settings_.untrimmed_limit(view_.layout().nodes().size());
    const bool pressed = view_.horizon().untrimmed_bytes > limit / 4;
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
    reconcile();
  }
}

}  // namespace chunkwise
