#include "cluster/replica_host.h"

#include <absl/cleanup/cleanup.h>

#include "base/probe.h"

namespace chunkwise {
namespace {

// One takes about 10 µs.
constexpr size_t kRangesInOneTurn = 1024;
constexpr size_t kReportsInOneTurn = 8 * kRangesInOneTurn;
// A request takes many turns, and must not wait for one of those in each.
constexpr Duration kPauseInSettling = 30ms;

void extend(std::vector<KeyInterval>& rising, const KeyInterval& next) {
  if (rising.empty() || rising.back().end != next.begin) return rising.push_back(next);
  rising.back().end = next.end;
}

KeySet gaps_between(std::span<const ReplicaPtr> replicas, const KeyInterval& keys) {
  if (replicas.size() == 1 && replicas.front()->keys().contains(keys)) return {};
  KeySet gaps(keys);
  for (const ReplicaPtr& replica : replicas) {
    gaps = gaps.subtract(replica->keys());
  }
  return gaps;
}

}  // namespace

ReplicaHost::ReplicaHost(Env& env, ClusterView& view, ReplicaStore& store,
                         const ClusterSettings& settings)
    : env_(env),
      view_(view),
      store_(store),
      settings_(settings),
      listening_(view.listen([this](const LayoutChange* change) { note(change); })) {
  // A manifest of format 1 names no history, so this is all that can be checked of it.
  for (const ReplicaPtr& replica : store_.replicas()) {
    if (replica->complete() <= view_.epoch()) continue;
    env_.halt(fmt::format(
        "this node has data through epoch {}, but the commit log ends at {}: the log has lost "
        "history. Restore the folders of its members, or move this node's aside to accept the loss",
        replica->complete(), view_.epoch()));
  }
  note(nullptr);
  settle_some();
  tasks_.spawn(settle_forever());
  tasks_.spawn(sync_forever());
  tasks_.spawn(scrub_forever());
  tasks_.spawn(check_files_forever());
}

// Without a change, the whole layout is new.
void ReplicaHost::note(const LayoutChange* change) {
  if (change != nullptr) {
    tables_changed_ |= !change->tables.empty() || !change->removed_tables.empty();
    tables_removed_ |= !change->removed_tables.empty();
    for (const RangeId id : change->removed_ranges) {
      if (view_.layout().range(id) == nullptr) read_seconds_.erase(id);
    }
    for (const Range& range : change->ranges) {
      unsettled_.insert(range.id);
    }
    return;
  }
  tables_changed_ = tables_removed_ = true;
  std::erase_if(read_seconds_,
                [&](const auto& entry) { return !view_.layout().range(entry.first); });
  for (const Range* range : view_.layout().ranges_on(view_.self())) {
    unsettled_.insert(range->id);
  }
  for (const ReplicaPtr& replica : store_.replicas()) {
    unsettle(*replica);
  }
}

void ReplicaHost::unsettle(const Replica& replica) {
  for (const Range* range : view_.layout().ranges_in(replica.label().table, replica.keys())) {
    unsettled_.insert(range->id);
  }
}

void ReplicaHost::follow_view() {
  expire_reservations();
  unsettled_.merge(std::exchange(unmerged_, {}));
  if (std::exchange(followed_trim_, view_.trim()) != view_.trim() && all_complete_ < view_.trim()) {
    for (const auto& [start, held] : in_use_) {
      if (held.replica->complete() < view_.trim()) unsettle(*held.replica);
    }
  }
  if (tables_changed_ || !unsettled_.empty()) settle_some();
  // Merges must know of every expiry through this epoch.
  store_.set_retention(std::min(view_.retention(), view_.epoch()));
  changed_.wake_all();
}

void ReplicaHost::settle_some() {
  std::vector<const Range*> ranges;
  while (!unsettled_.empty() && ranges.size() < kRangesInOneTurn) {
    // The newest first, so that a new table does not wait for another's presplit.
    const RangeId id = *unsettled_.rbegin();
    unsettled_.erase(id);
    if (const Range* range = view_.layout().range(id)) ranges.push_back(range);
  }
  reconcile(ranges);
  if (!unsettled_.empty()) more_to_settle_.notify();
}

Task<> ReplicaHost::settle_forever() {
  while (true) {
    co_await more_to_settle_.wait();
    co_await env_.sleep(kPauseInSettling);
    settle_some();
  }
}

void ReplicaHost::reconcile(TableId table, const KeyInterval& keys) {
  expire_reservations();
  if (view_.layout().table(table) == nullptr) tables_changed_ = tables_removed_ = true;
  reconcile(view_.layout().ranges_in(table, keys));
}

void ReplicaHost::reconcile(std::span<const Range* const> ranges) {
  const Layout& layout = view_.layout();
  if (std::exchange(tables_changed_, false)) follow_tables();
  Candidates candidates;
  TableKeys::Intervals intervals;
  for (const Range* range : ranges) {
    candidates[range->id];
    intervals[range->table].push_back(range->keys);
  }
  const TableKeys keys(std::move(intervals));
  const std::vector<ReplicaPtr> overlapping = stored_in(keys);
  TableKeys::Intervals spans;
  for (const ReplicaPtr& replica : overlapping) {
    spans[replica->label().table].push_back(replica->keys());
    if (replica->damaged()) all_keys_.reset();
  }
  const TableKeys affected = keys.unite(TableKeys(std::move(spans)));
  const TableKeys served = serving(affected);
  for (const ReplicaPtr& replica : overlapping) {
    share_out(replica, keys.of(replica->label().table), candidates);
  }

  std::erase_if(incomplete_,
                [&](RangeId id) { return candidates.contains(id) || layout.range(id) == nullptr; });
  for (auto& [id, replicas] : candidates) {
    if (const Range& range = *layout.range(id); wants(range)) {
      settle(range, std::move(replicas));
    } else {
      read_seconds_.erase(id);
    }
  }
  if (serving(affected) != served) all_keys_.reset();
  changed_.wake_all();
}

TableKeys ReplicaHost::serving(const TableKeys& keys) const {
  TableKeys::Intervals found;
  for (const auto& [table, set] : keys.tables()) {
    for (const KeyInterval& interval : set.intervals()) {
      for (auto at = first_from(table, interval.begin);
           at != in_use_.end() && at->first.first == table &&
           at->second.replica->keys().overlaps(interval);
           ++at) {
        if (!at->second.reserved) extend(found[table], at->second.replica->keys());
      }
    }
  }
  return TableKeys(std::move(found));
}

std::vector<ReplicaPtr> ReplicaHost::stored_in(const TableKeys& keys) const {
  std::vector<ReplicaPtr> found;
  // Only those in use have an index.
  if (in_use_.size() != store_.replicas().size()) {
    std::ranges::copy_if(store_.replicas(), std::back_inserter(found),
                         [&](const ReplicaPtr& replica) {
                           return keys.of(replica->label().table).overlaps(replica->keys());
                         });
    return found;
  }
  for (const auto& [table, set] : keys.tables()) {
    for (const KeyInterval& interval : set.intervals()) {
      std::ranges::move(in_use_in(table, interval), std::back_inserter(found));
    }
  }
  found.erase(std::ranges::unique(found).begin(), found.end());
  return found;
}

// Cuts out its parts in the ranges of `candidates`, whose keys are `listed`, and lists or drops
// them. The rest serves on.
void ReplicaHost::share_out(ReplicaPtr replica, const KeySet& listed, Candidates& candidates) {
  const TableId table = replica->label().table;
  std::optional<bool> reserved;  // None unless it is in use.
  const auto used = in_use_.find({table, replica->keys().begin});
  if (used != in_use_.end() && used->second.replica == replica) {
    reserved = used->second.reserved;
    take_out_of_use(*replica);
  }
  const auto place = [&](ReplicaPtr part, const Range& range) {
    const auto parts = candidates.find(range.id);
    if (parts == candidates.end()) {
      if (reserved) put_in_use({std::move(part), *reserved});
    } else if (wants(range)) {
      parts->second.push_back(std::move(part));
    } else {
      store_.drop(part);
    }
  };

  const Range* home = first_wanted(table, replica->keys());
  if (home == nullptr) return store_.drop(replica);
  if (replica->damaged()) {
    // It cannot be split, so it stays with one range until that has another copy.
    if (std::exchange(reserved, std::nullopt)) unsettle(*replica);
    return place(std::move(replica), *home);
  }
  const Layout& layout = view_.layout();
  const Range* left = &layout.range_at(table, replica->keys().begin);
  const auto cut_at = [&](const std::optional<Key>& cut) {
    if (!cut || *cut == replica->keys().begin || !replica->keys().contains(*cut)) return;
    CW_PROBE("cluster.replica_split");
    const Range& right = layout.range_at(table, *cut);
    ReplicaPtr first;
    std::tie(first, replica) = store_.split(replica, *cut, left->id, right.id);
    place(std::move(first), *std::exchange(left, &right));
  };
  const KeySet inside = listed.intersect(replica->keys());
  for (const KeyInterval& keys : inside.intervals()) {
    for (const Range* range : layout.ranges_in(table, keys)) {
      cut_at(range->keys.begin);
      cut_at(range->keys.end);
    }
  }
  place(std::move(replica), *left);
}

const Range* ReplicaHost::first_wanted(TableId table, const KeyInterval& keys) const {
  for (std::optional<Key> at = keys.begin; at && keys.contains(*at);) {
    const Range& range = view_.layout().range_at(table, *at);
    if (wants(range)) return &range;
    at = range.keys.end;
  }
  return nullptr;
}

void ReplicaHost::follow_tables() {
  const auto is_gone = [&](TableId table) { return view_.layout().table(table) == nullptr; };
  if (std::exchange(tables_removed_, false)) {
    all_keys_.reset();
    store_.drop_if([&](const Replica& replica) { return is_gone(replica.label().table); });
    absl::erase_if(by_range_, [](const auto& entry) { return entry.second->retired(); });
    std::erase_if(widened_, [&](const auto& entry) { return is_gone(entry.first); });
    absl::erase_if(apart_, [&](const auto& entry) { return is_gone(entry.first.first); });
    absl::erase_if(in_use_, [&](const auto& entry) { return is_gone(entry.first.first); });
  }
  std::map<TableId, Expiries> expiries;
  for (const auto& [id, table] : view_.layout().tables()) {
    if (!table.expiries.empty()) expiries.emplace(id, table.expiries);
    widen(table);
  }
  store_.set_expiries(std::move(expiries));
}

void ReplicaHost::widen(const TableInfo& table) {
  // Replicas that come later get their columns when they are put to use.
  const uint32_t version = table.schema.version;
  if (version == 1 || widened_[table.id] >= version) return;
  widened_[table.id] = version;
  for (const ReplicaPtr& replica : store_.replicas()) {
    if (replica->label().table == table.id) replica->set_schema(table.schema);
  }
}

void ReplicaHost::expire_reservations() {
  std::erase_if(reservations_, [&](const auto& entry) {
    const auto& [id, reservation] = entry;
    const Range* range = view_.layout().range(id);
    // Past its time and its promise, the log would refuse a move that named the copy.
    const bool is_over = range == nullptr || range->version != reservation.version ||
                         (env_.now() > reservation.holds_until &&
                          range->oldest_replica(view_.trim()) > reservation.promised);
    if (is_over) unsettled_.insert(id);
    return is_over;
  });
}

bool ReplicaHost::wants(const Range& range) const {
  return range.holder(view_.self()) != nullptr || reservations_.contains(range.id);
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
    if (is_holder) incomplete_.insert(range.id);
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
      unmerged_.insert(range.id);
      left = right;
      continue;
    }
    CW_PROBE("cluster.replica_merged");
    take_out_of_use(*right);
    left = store_.merge(left, right, range.id);
    use(left, range);
  }
}

void ReplicaHost::use(ReplicaPtr replica, const Range& range) {
  replica->set_schema(
      view_.layout().table(range.table)->schema);  // A peer's copy may lack columns.
  const RangeId whole_of = replica->keys() == range.keys ? range.id : RangeId{};
  put_in_use({std::move(replica), range.holder(view_.self()) == nullptr, whole_of});
}

// In place of any that starts where it does.
void ReplicaHost::put_in_use(Held held) {
  const Replica& replica = *held.replica;
  all_complete_ = std::min(all_complete_, replica.complete());
  Held& place = in_use_[{replica.label().table, replica.keys().begin}];
  if (place.replica) place.replica->leave_step();
  set_apart(held.replica);
  by_range_.erase(place.whole_of);
  if (held.whole_of) by_range_[held.whole_of] = held.replica;
  place = std::move(held);
}

void ReplicaHost::take_out_of_use(const Replica& replica) {
  const auto used = in_use_.find({replica.label().table, replica.keys().begin});
  used->second.replica->leave_step();
  apart_.erase(used->first);
  by_range_.erase(used->second.whole_of);
  in_use_.erase(used);
}

void ReplicaHost::set_apart(const ReplicaPtr& replica) {
  replica->leave_step();
  apart_[{replica->label().table, replica->keys().begin}] = replica;
}

// It passes over those that lie inside an interval of `keys` without looking at each.
bool ReplicaHost::has_all_in_step(const TableKeys& keys) const {
  for (auto at = in_use_.begin(); at != in_use_.end();) {
    const TableId table = at->first.first;
    const Replica& replica = *at->second.replica;
    const KeyInterval* around = keys.around(table, replica.keys());
    if (around == nullptr && replica.is_in_step()) return false;
    ++at;
    if (around == nullptr) continue;
    const auto after =
        in_use_.lower_bound(around->end ? Start{table, *around->end} : Start{table.next(), {}});
    if (at != after) at = std::prev(after);
  }
  return true;
}

ReplicaHost::InUse::const_iterator ReplicaHost::first_from(TableId table, const Key& key) const {
  const auto after = in_use_.upper_bound({table, key});
  if (after == in_use_.begin()) return after;
  const auto last = std::prev(after);
  return last->first.first == table && last->second.replica->keys().contains(key) ? last : after;
}

std::vector<ReplicaPtr> ReplicaHost::touched_by(TableId table, const Change& change) const {
  if (const auto* segment = std::get_if<SegmentPtr>(&change.content)) {
    return in_use_in(table, (*segment)->label().keys);
  }
  const WriteBatch& batch = *std::get<std::shared_ptr<const WriteBatch>>(change.content);
  std::vector<ReplicaPtr> found;
  for (size_t row = 0; row < batch.size();) {
    const auto at = first_from(table, {Bytes(batch.key(row))});
    if (at == in_use_.end() || at->first.first != table) break;
    const KeyInterval& keys = at->second.replica->keys();
    if (batch.overlaps(keys)) found.push_back(at->second.replica);
    row = keys.end ? batch.lower_bound(*keys.end) : batch.size();
  }
  return found;
}

std::vector<ReplicaPtr> ReplicaHost::replicas_in(TableId table, const KeyInterval& keys) const {
  std::vector<ReplicaPtr> found = in_use_in(table, keys);
  std::erase_if(found, std::mem_fn(&Replica::damaged));
  return found;
}

std::vector<ReplicaPtr> ReplicaHost::in_use_in(TableId table, const KeyInterval& keys) const {
  std::vector<ReplicaPtr> found;
  for (auto at = first_from(table, keys.begin); at != in_use_.end() && at->first.first == table;
       ++at) {
    const ReplicaPtr& replica = at->second.replica;
    if (keys.end && *keys.end <= replica->keys().begin) break;
    if (replica->keys().overlaps(keys)) found.push_back(replica);
  }
  return found;
}

KeySet ReplicaHost::missing(TableId table, const KeyInterval& keys) const {
  return gaps_between(replicas_in(table, keys), keys);
}

ReplicaHost::Position ReplicaHost::current() const {
  const bool none_lags = all_complete_ >= view_.epoch();
  if (none_lags && all_keys_) return {*all_keys_, view_.epoch()};
  TableKeys::Intervals keys;
  for (const auto& [start, held] : in_use_) {
    if (held.reserved || held.replica->complete() < view_.epoch()) continue;
    extend(keys[start.first], held.replica->keys());
  }
  Position position{TableKeys(std::move(keys)), view_.epoch()};
  if (none_lags) all_keys_ = position.keys;
  return position;
}

ReplicaHost::Position ReplicaHost::lagging(
    const std::function<bool(const Replica&)>& include) const {
  TableKeys::Intervals keys;
  Epoch complete = view_.epoch();
  if (all_complete_ >= complete) return {{}, complete};
  for (const auto& [start, held] : in_use_) {
    const Replica& replica = *held.replica;
    if (held.reserved || replica.complete() >= view_.epoch() || replica.damaged()) continue;
    if (!include(replica)) continue;
    if (replica.complete() < view_.trim()) {
      return {TableKeys({{start.first, {replica.keys()}}}), replica.complete()};
    }
    extend(keys[start.first], replica.keys());
    complete = std::min(complete, replica.complete());
  }
  return {TableKeys(std::move(keys)), complete};
}

void ReplicaHost::apply(const TableKeys& keys, Epoch after, Epoch through,
                        const std::map<TableId, std::vector<Change>>& changes,
                        std::span<const Gap> gaps) {
  std::map<const Replica*, std::vector<Change>> dealt;
  for (const auto& [table, all] : changes) {
    for (const Change& change : all) {
      for (const ReplicaPtr& replica : touched_by(table, change)) {
        if (replica->is_in_step()) set_apart(replica);
        dealt[replica.get()].push_back(change);
      }
    }
  }
  std::map<const Replica*, Epoch> stops;
  for (const Gap& gap : gaps) {
    for (const ReplicaPtr& replica : replicas_in(gap.table, gap.keys)) {
      if (gap.epoch <= replica->complete()) continue;
      if (replica->is_in_step()) set_apart(replica);
      stops.try_emplace(replica.get(), gap.epoch.previous());
    }
  }
  const bool continues_pace = after <= *pace_;
  const TableKeys none;
  const bool sets_pace = *pace_ < through && has_all_in_step(continues_pace ? keys : none);
  if (sets_pace) {
    *pace_ = through;
  } else if (continues_pace && *pace_ < through) {
    for (const ReplicaPtr& replica : stored_in(keys)) {
      if (replica->is_in_step()) set_apart(replica);
    }
  }
  all_complete_ = *pace_;
  absl::erase_if(apart_, [&](const auto& entry) {
    Replica& replica = *entry.second;
    const bool is_given = keys.contains(entry.first.first, replica.keys());
    if (is_given && replica.complete() >= after && replica.complete() < through &&
        !replica.damaged()) {
      const auto stop = stops.find(&replica);
      const Epoch reached = stop == stops.end() ? through : stop->second;
      const std::vector<Change>& own = dealt[&replica];
      replica.apply(after, reached,
                    {own.begin(), std::ranges::upper_bound(own, reached, {}, &Change::epoch)});
    }
    all_complete_ = std::min(all_complete_, replica.complete());
    if (sets_pace && is_given && replica.complete() == through && !replica.damaged()) {
      replica.keep_step_with(pace_);
    }
    return replica.is_in_step();
  });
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

std::vector<ReplicaPtr> ReplicaHost::blocked() const {
  std::vector<ReplicaPtr> replicas;
  if (unavailable_.empty()) return replicas;
  for (const auto& [start, held] : in_use_) {
    if (!held.reserved && unavailable_.contains(held.replica->complete().next())) {
      replicas.push_back(held.replica);
    }
  }
  return replicas;
}

void ReplicaHost::reserve(const Range& range, Time holds_until, Epoch promised) {
  expire_reservations();
  Reservation& reservation = reservations_[range.id];
  if (env_.now() > reservation.holds_until) reservation.since = view_.epoch();
  reservation.version = range.version;
  reservation.holds_until = holds_until;
  reservation.promised = std::max(promised, reservation.promised);
  reconcile(range.table, range.keys);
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

bool ReplicaHost::cannot_sync() const {
  return disk_failing_ || env_.disk().longest_running() > settings_.disk_timeout;
}

void ReplicaHost::report_whole(RangeId range, std::span<const ReplicaPtr> replicas,
                               NodeReport& report) const {
  Epoch synced = kLastEpoch;
  uint64_t bytes = 0;
  bool blocked = false;
  bool following = true;
  for (const ReplicaPtr& replica : replicas) {
    synced = std::min(synced, replica->synced());
    bytes += replica->bytes();
    blocked = blocked || unavailable_at(replica->complete().next()) != nullptr;
    following = following && replica->complete() >= report.epoch;
  }
  if (blocked || report.disk_failing || view_.layout().parked().contains(range)) {
    report.behind[range] = synced;
  } else {
    report.synced = std::min(report.synced, synced);
  }
  const auto read = read_seconds_.find(range);
  // One that waits for room on the disk can still be copied elsewhere.
  if (following || (report.disk_failing && !blocked)) {
    report.replicas.push_back({range, bytes, read == read_seconds_.end() ? 0 : read->second});
  }
}

void ReplicaHost::report_range(RangeId id, NodeReport& report) const {
  // Nearly every range is one replica, and searching for each by its keys would take long.
  if (const auto whole = by_range_.find(id);
      whole != by_range_.end() && !whole->second->damaged()) {
    return report_whole(id, {&whole->second, 1}, report);
  }
  const Range& range = *view_.layout().range(id);
  const std::vector<ReplicaPtr> replicas = replicas_in(range.table, range.keys);
  if (gaps_between(replicas, range.keys).empty()) return report_whole(id, replicas, report);
  report.behind[id] = {};
}

Task<NodeReport> ReplicaHost::report() const {
  NodeReport report{view_.self(), view_.incarnation(), view_.epoch(), view_.epoch(), cannot_sync()};
  for (const auto& [id, reservation] : reservations_) {
    // Copies that it will never finish must not hold the trim epoch.
    if (report.disk_failing) break;
    const Range* range = view_.layout().range(id);
    if (range == nullptr || range->parked_after || env_.now() > reservation.holds_until) continue;
    report.synced = std::min(report.synced, synced(*range, reservation.since));
  }
  // Ranges that replace others meanwhile have higher ids, so no keys are passed over.
  size_t count = 0;
  for (RangeId last; true; co_await env_.yield()) {
    const auto& given = view_.layout().ids_on(report.node);
    auto next = given.upper_bound(last);
    for (const size_t end = count + kReportsInOneTurn; next != given.end() && count < end;
         ++count) {
      report_range(last = *next++, report);
    }
    if (next == given.end()) break;
  }
  report.has_all = report.replicas.size() == count;
  co_return report;
}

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
    const bool pressed =
        std::exchange(sync_wanted_, false) || view_.horizon().untrimmed_bytes > limit / 4;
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
    co_await env_.sleep(settings_.file_check_interval());
    release_remnants(joined);
    if (!co_await attempt(store_.check_files())) disk_failing_ = true;
    if (env_.now() - staged_scrubbed < settings_.scrub_interval) continue;
    staged_scrubbed = env_.now();
    if (!co_await store_.scrub_staged()) damage_found_.notify();
  }
}

// They hold nothing after the epoch at which the node joined.
void ReplicaHost::release_remnants(Epoch joined) {
  if (!store_.has_remnants()) return;
  TableKeys::Intervals lacking;
  const auto is_behind = [&](const ReplicaPtr& replica) { return replica->complete() < joined; };
  for (const Range* range : view_.layout().ranges_on(view_.self())) {
    if (!missing(range->table, range->keys).empty() ||
        std::ranges::any_of(replicas_in(range->table, range->keys), is_behind)) {
      lacking[range->table].push_back(range->keys);
    }
  }
  store_.keep_remnants_of(TableKeys(std::move(lacking)).tables());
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
