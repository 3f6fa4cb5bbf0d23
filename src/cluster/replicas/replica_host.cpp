// Following the layout: which replicas to split, merge, create, drop and use.
#include "cluster/replicas/replica_host.h"

#include <ranges>

#include "base/probe.h"

namespace chunkwise {
namespace {

// One takes about 10 µs.
constexpr size_t kRangesInOneTurn = 1024;
// One takes about 100 µs, as it seals what both have in memory.
constexpr size_t kMergesInOneTurn = 48;
// A request takes many turns, and must not wait for one of those in each.
constexpr Duration kPauseInSettling = 30ms;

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
  tasks_.spawn(drop_leftovers_forever());
}

// Without a change, the whole layout is new.
void ReplicaHost::note(const LayoutChange* change) {
  if (change != nullptr) {
    tables_changed_ |= !change->tables.empty() || !change->removed_tables.empty() ||
                       !change->tags.empty() || !change->removed_tags.empty() ||
                       !change->leased.empty() || !change->emptyings.empty() ||
                       !change->clearings.empty();
    tables_removed_ |= !change->removed_tables.empty();
    for (const RangeId id : change->removed_ranges) {
      if (view_.layout().range(id) != nullptr) continue;
      read_seconds_.erase(id);
      offers_.erase(id);
    }
    // In a large cluster nearly all are of other nodes. Only replicas in use have an index.
    const bool is_tidy =
        view_.self() && incomplete_.empty() && in_use_.size() == store_.replicas().size();
    for (const Range& range : change->ranges) {
      if (is_tidy && !wants(range) && in_use_in(range.table, range.keys).empty()) continue;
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
  unsettled_.merge(std::exchange(awaiting_, {}));
  if (std::exchange(followed_trim_, view_.trim()) != view_.trim() && all_complete_ < view_.trim()) {
    for (const auto& [start, held] : in_use_) {
      if (held.replica->complete() < view_.trim()) unsettle(*held.replica);
    }
  }
  if (tables_changed_ || !unsettled_.empty()) settle_some();
  // Merges must know of every expiry through this epoch, and of the leased tables.
  store_.set_retention(std::min(view_.retention(), view_.epoch()));
  store_.set_tables_epoch(view_.epoch());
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
  merges_left_ = kMergesInOneTurn;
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
  std::vector<ReplicaPtr> spare;
  for (const ReplicaPtr& replica : overlapping) {
    share_out(replica, keys.of(replica->label().table), candidates);
    if (replica->damaged() && !replica->retired()) spare.push_back(replica);
  }

  std::erase_if(incomplete_,
                [&](RangeId id) { return candidates.contains(id) || layout.range(id) == nullptr; });
  for (auto& [id, replicas] : candidates) {
    if (const Range& range = *layout.range(id); wants(range)) {
      settle(range, std::move(replicas), spare);
    } else {
      read_seconds_.erase(id);
    }
  }
  for (const ReplicaPtr& replica : spare) {
    drop_if_replaced(replica);
  }
  if (serving(affected) != served) all_keys_.reset();
  changed_.wake_all();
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
  // Any other stays as a leftover.
  const bool was_serving = reserved && view_.self() && replica->complete() >= view_.trim();
  const auto place = [&](ReplicaPtr part, const Range& range) {
    const auto parts = candidates.find(range.id);
    if (parts == candidates.end()) {
      if (reserved) put_in_use({std::move(part), *reserved});
    } else if (wants(range)) {
      parts->second.push_back(std::move(part));
    } else if (was_serving) {
      store_.drop(part);
    }
  };

  if (first_wanted(table, replica->keys()) == nullptr) {
    if (was_serving) store_.drop(replica);
    return;
  }
  if (replica->damaged()) {
    // It cannot be split, so it stays whole until it is replaced.
    if (!reserved) return;
    damage_found_.notify();
    return unsettle(*replica);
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
  std::map<TableId, TableRetention> tables;
  for (const auto& [id, table] : view_.layout().tables()) {
    TableRetention kept{table.expiries,
                        table.expiries_since,
                        {},
                        table.last_purge.snapshot,
                        view_.layout().oldest_snapshot(id, kNotLeased),
                        view_.layout().unfilled_keys(id)};
    for (const auto& [name, tag] : view_.layout().tags()) {
      if (tag.snapshot >= table.created && tag.keeps(table)) kept.tags.insert(tag.snapshot);
    }
    if (!kept.expiries.empty() || !kept.tags.empty() || kept.purged || kept.leased != kNotLeased ||
        !kept.unfilled.empty())
      tables[id] = std::move(kept);
    widen(table);
  }
  store_.set_tables(std::move(tables));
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

// Picks the replicas that will serve the range, and adds the others to `spare`.
void ReplicaHost::settle(const Range& range, std::vector<ReplicaPtr> candidates,
                         std::vector<ReplicaPtr>& spare) {
  drop_emptied(range, candidates);
  std::ranges::sort(candidates, std::greater(), &Replica::complete);
  const Epoch oldest = range.oldest_replica(view_.trim());
  for (ReplicaPtr& replica : candidates) {
    if (replica->damaged() || replica->complete() < oldest) {
      spare.push_back(std::move(replica));
    } else if (replicas_in(range.table, replica->keys()).empty()) {
      use(std::move(replica), range);
    } else {
      use_in_gaps(std::move(replica), range, spare);
    }
  }

  if (!missing(range.table, range.keys).empty()) create_empty(range);
  if (!missing(range.table, range.keys).empty()) {
    if (range.holder(view_.self()) != nullptr) incomplete_.insert(range.id);
    return;
  }
  merge_neighbours(range);
}

// A newer replica has some of its keys. It may be the last copy of the others.
void ReplicaHost::use_in_gaps(ReplicaPtr replica, const Range& range,
                              std::vector<ReplicaPtr>& spare) {
  const KeySet gaps = missing(range.table, replica->keys());
  for (const KeyInterval& gap : gaps.intervals()) {
    CW_PROBE("cluster.replica_used_in_part");
    if (replica->keys().begin < gap.begin) {
      std::tie(spare.emplace_back(), replica) =
          store_.split(replica, gap.begin, range.id, range.id);
    }
    if (replica->keys() == gap) return use(std::move(replica), range);
    ReplicaPtr part;
    std::tie(part, replica) = store_.split(replica, *gap.end, range.id, range.id);
    use(std::move(part), range);
  }
  spare.push_back(std::move(replica));
}

// What looks like damage may pass, and it may then be the last copy.
void ReplicaHost::drop_if_replaced(const ReplicaPtr& spare) {
  if (is_leftover(*spare)) return;
  const TableId table = spare->label().table;
  const auto is_behind = [&](const ReplicaPtr& heir) { return heir->complete() < spare->synced(); };
  for (const Range* range : view_.layout().ranges_in(table, spare->keys())) {
    if (!wants(*range)) continue;
    const KeyInterval keys = range->keys.intersect(spare->keys());
    if (!missing(table, keys).empty()) return;
    // They may be waiting for a sound copy of a part, which needs the place of the damaged one.
    if (std::ranges::any_of(replicas_in(table, keys), is_behind) &&
        !store_.has_doubted_part(*spare)) {
      awaiting_.insert(range->id);
      return;
    }
  }
  CW_PROBE("cluster.replica_replaced");
  if (spare->damaged()) damage_found_.notify();
  store_.drop(spare);
}

// Cuts out what they have from before an emptying. The rest of a replica may be the last copy.
void ReplicaHost::drop_emptied(const Range& range, std::vector<ReplicaPtr>& replicas) {
  for (const Emptying& emptying : view_.layout().emptyings()) {
    if (emptying.table != range.table) continue;
    const KeySet emptied = emptying.keys.intersect(range.keys);
    for (const KeyInterval& keys : emptied.intervals()) {
      for (ReplicaPtr& replica : std::exchange(replicas, {})) {
        if (replica->complete() >= emptying.epoch || replica->damaged() ||
            !replica->keys().overlaps(keys)) {
          replicas.push_back(std::move(replica));
          continue;
        }
        CW_PROBE("cluster.emptied_replica_dropped");
        if (replica->keys().begin < keys.begin) {
          std::tie(replicas.emplace_back(), replica) =
              store_.split(replica, keys.begin, range.id, range.id);
        }
        if (keys.end && replica->keys().contains(*keys.end)) {
          std::tie(replica, replicas.emplace_back()) =
              store_.split(replica, *keys.end, range.id, range.id);
        }
        store_.drop(replica);
      }
    }
  }
}

// No peer is needed for missing keys if every write since they last had no records is still in the
// intake chunks. That would do for a move too, but it would pin the trim epoch.
void ReplicaHost::create_empty(const Range& range) {
  const TableInfo& table = *view_.layout().table(range.table);
  if (table.first_write && range.holder(view_.self()) == nullptr) return;
  const auto create = [&](const KeySet& keys, Epoch empty_through) {
    if (table.first_write && empty_through < range.oldest_replica(view_.trim())) return;
    const KeySet gaps = keys.intersect(missing(range.table, range.keys));
    for (const KeyInterval& gap : gaps.intervals()) {
      use(store_.create({table.id, range.id, table.schema, gap}, empty_through), range);
    }
  };
  for (const Emptying& emptying : view_.layout().emptyings() | std::views::reverse) {
    if (emptying.table == table.id) create(emptying.keys, emptying.epoch);
  }
  create(KeySet::all(), table.first_write ? table.first_write.previous() : view_.epoch());
}

void ReplicaHost::merge_neighbours(const Range& range) {
  std::vector<ReplicaPtr> parts = replicas_in(range.table, range.keys);
  ReplicaPtr left = parts.front();
  for (const ReplicaPtr& right : std::span(parts).subspan(1)) {
    if (!left->can_merge_with(*right)) {
      awaiting_.insert(range.id);
      left = right;
      continue;
    }
    if (merges_left_ == 0) {
      CW_PROBE("cluster.merge_put_off");
      unsettled_.insert(range.id);
      return more_to_settle_.notify();
    }
    --merges_left_;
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

void ReplicaHost::reserve(const Range& range, Time holds_until, Epoch promised) {
  expire_reservations();
  Reservation& reservation = reservations_[range.id];
  if (env_.now() > reservation.holds_until) reservation.since = view_.epoch();
  reservation.version = range.version;
  reservation.holds_until = holds_until;
  reservation.promised = std::max(promised, reservation.promised);
  reconcile(range.table, range.keys);
}

}  // namespace chunkwise
