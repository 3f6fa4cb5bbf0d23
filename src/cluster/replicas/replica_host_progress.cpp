// Finding the replicas in use, applying deliveries to them, and reporting how far they have come.
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "cluster/replicas/replica_host.h"

namespace chunkwise {
namespace {

constexpr size_t kReportsInOneTurn = 8192;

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
  auto at = in_use_.end();
  for (size_t row = 0; row < batch.size(); ++at) {
    const Key key{Bytes(batch.key(row))};
    // A write to thousands mostly goes on with the next one.
    if (at == in_use_.end() || at->first.first != table ||
        !at->second.replica->keys().contains(key)) {
      at = first_from(table, key);
    }
    if (at == in_use_.end() || at->first.first != table) break;
    const KeyInterval& keys = at->second.replica->keys();
    if (keys.contains(key) || batch.overlaps(keys)) found.push_back(at->second.replica);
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
  absl::flat_hash_map<const Replica*, absl::InlinedVector<Change, 1>> dealt;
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
      std::span<const Change> own;
      if (const auto found = dealt.find(&replica); found != dealt.end()) own = found->second;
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

std::map<RangeId, Shortfall> ReplicaHost::shortfalls(std::span<const RangeId> ranges) const {
  std::map<RangeId, Shortfall> found;
  std::map<RangeId, Shortfall> unused;
  const bool has_unused = in_use_.size() != store_.replicas().size();
  TableKeys::Intervals stored;
  for (const ReplicaPtr& replica : store_.replicas()) {
    const TableId table = replica->label().table;
    stored[table].push_back(replica->keys());
    if (!has_unused || replica->damaged() || replica->records() == 0) continue;
    const auto used = in_use_.find({table, replica->keys().begin});
    if (used != in_use_.end() && used->second.replica == replica) continue;
    for (const Range* range : view_.layout().ranges_in(table, replica->keys())) {
      unused[range->id].unused.emplace_back(replica->keys(), replica->complete());
    }
  }
  const TableKeys on_disk(std::move(stored));
  for (const RangeId id : ranges) {
    const Range* range = view_.layout().range(id);
    if (range == nullptr) continue;
    Shortfall shortfall = unused.contains(id) ? unused.at(id) : Shortfall();
    if (incomplete_.contains(id)) {
      shortfall.missing = missing(range->table, range->keys);
      shortfall.has_remains =
          store_.has_remnants() || !on_disk.of(range->table).intersect(shortfall.missing).empty();
    }
    for (const ReplicaPtr& replica : replicas_in(range->table, range->keys)) {
      const Epoch next = replica->complete().next();
      if (unavailable_.contains(next)) {
        shortfall.stops.push_back({replica->keys(), next, replica->records() > 0});
      }
    }
    if (!shortfall.missing.empty() || !shortfall.stops.empty() || !shortfall.unused.empty())
      found[id] = std::move(shortfall);
  }
  return found;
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
  // A copy that has only just arrived must not make the others seem outdated.
  const bool is_unsaved =
      !synced && std::ranges::any_of(trim_holds_, [](const auto& hold) { return !hold.expired(); });
  if (blocked || is_unsaved || report.disk_failing || view_.layout().parked().contains(range)) {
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

std::shared_ptr<void> ReplicaHost::hold_trim(Epoch epoch) {
  std::erase_if(trim_holds_, [](const auto& hold) { return hold.expired(); });
  auto hold = std::make_shared<Epoch>(epoch);
  trim_holds_.push_back(hold);
  return hold;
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
  for (const auto& weak : trim_holds_) {
    const std::shared_ptr<Epoch> hold = weak.lock();
    if (hold && *hold >= view_.trim() && !report.disk_failing)
      report.synced = std::min(report.synced, *hold);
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

}  // namespace chunkwise
