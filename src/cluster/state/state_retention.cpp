// What keeps old records: leases, removed tags that still have readers, the loads and drafts
// that a purge waits for, and late commands that name erased keys.
#include "cluster/state/state.h"

namespace chunkwise {
namespace {

void hold_up_from(Epoch first, TableId table, AskUnpurgedLoads::Answer& tables) {
  Epoch& through = tables.try_emplace(table, kLastEpoch).first->second;
  through = std::min(through, first ? first.previous() : first);
}

}  // namespace

std::pair<Epoch, LeasedTables> ClusterState::plan_retention(Epoch floor) const {
  const Users& users = layout_.users();
  Epoch of_all = floor;
  Readers of_some;
  for (const auto& [owner, lease] : writes_.leases) {
    of_all = std::min(of_all, lease.snapshot);
    for (const auto& [user, snapshot] : lease.readers) {
      if (snapshot >= floor) continue;
      const UserInfo* info = users.named(user);
      const bool reads_all =
          info != nullptr ? users.right_on(*info, {}) >= Right::kRead : !users.is_retired(user);
      Epoch& oldest = reads_all ? of_all : of_some.try_emplace(user, snapshot).first->second;
      oldest = std::min(oldest, snapshot);
    }
  }
  LeasedTables wanted;
  for (const auto& [table, oldest] : layout_.leased()) {
    wanted[table] = of_all;
  }
  for (const auto& [user, snapshot] : of_some) {
    if (users.named(user) == nullptr) continue;
    for (const UserInfo* grantee : users.grantees(*users.named(user))) {
      for (const auto& [table, right] : grantee->rights) {
        if (right < Right::kRead || layout_.table(table) == nullptr) continue;
        Epoch& oldest = wanted.try_emplace(table, of_all).first->second;
        oldest = std::min(oldest, snapshot);
      }
    }
  }
  const Epoch retention = std::max(horizon().retention, of_all);
  LeasedTables changed;
  for (const auto& [table, snapshot] : wanted) {
    Epoch oldest = std::max(snapshot, oldest_snapshot(table));
    if (oldest >= retention) oldest = kNotLeased;
    if (oldest != layout_.oldest_snapshot(table, kNotLeased)) changed[table] = oldest;
  }
  return {retention, std::move(changed)};
}

bool ClusterState::could_expire(Epoch floor) const {
  const auto has_ended = [&](const auto& entry) { return entry.second.renewed <= floor; };
  if (!unused_tags(floor).empty() || std::ranges::any_of(writes_.leases, has_ended)) return true;
  auto [retention, changed] = plan_retention(floor);
  changed[{}] = retention;  // For all other tables.
  return std::ranges::any_of(changed, [&](const auto& entry) {
    return oldest_snapshot(entry.first) < std::min({entry.second, retention, writes_.last_write});
  });
}

void ClusterState::require_unexpired(TableId table, Epoch snapshot) const {
  if (const Epoch oldest = oldest_snapshot(table); snapshot < oldest)
    throw snapshot_expired_error(snapshot, oldest);
}

void ClusterState::run(const RenewLease& renew, CommandResult& /*result*/) {
  require_unexpired(renew.table, renew.snapshot);
  Lease& lease = writes_.leases[renew.owner];
  if (renew.sequence < lease.sequence) return;
  lease = {renew.readers.empty() ? renew.snapshot : kLastEpoch, epoch(), renew.sequence,
           renew.tagged, renew.readers};
}

void ClusterState::run(const AdvanceRetention& advance, CommandResult& /*result*/) {
  std::erase_if(writes_.leases,
                [&](const auto& entry) { return entry.second.renewed <= advance.floor; });
  auto [retention, changed] = plan_retention(advance.floor);
  writes_.horizon.retention = retention;
  change_layout({.removed_tags = unused_tags(advance.floor), .leased = std::move(changed)});
}

void ClusterState::keep_tags_for_readers(LayoutChange& change) const {
  if (change.removed_tags.empty()) return;
  for (const std::string& name : change.removed_tags) {
    SnapshotTag tag = *layout_.tag(name);
    if (tag.removed) continue;
    tag.name = fmt::format("{} (removed, of snapshot {})", name, tag.snapshot);
    tag.expires = 0;
    tag.removed = epoch();
    change.tags.push_back(std::move(tag));
  }
  const std::vector<std::string> unused = unused_tags(epoch());
  if (!change.tags.empty() && unused.size() >= kMaxTags) change.removed_tags.push_back(unused[0]);
}

std::vector<std::string> ClusterState::unused_tags(Epoch floor) const {
  std::vector<std::string> names;
  for (const SnapshotTag& tag : layout_.tags() | std::views::values) {
    const auto needs_it = [&](const Lease& lease) { return lease.tagged.contains(tag.snapshot); };
    if (tag.removed && tag.removed <= floor &&
        std::ranges::none_of(writes_.leases | std::views::values, needs_it)) {
      names.push_back(tag.name);
    }
  }
  std::ranges::sort(names, {},
                    [&](const auto& name) { return std::pair(layout_.tag(name)->removed, name); });
  return names;
}

bool ClusterState::is_purging() const {
  return layout_.last_purge() > horizon().trim;
}

AskUnpurgedLoads::Answer ClusterState::purges_held_up_by(const Load& load) const {
  const TableInfo* table = load.closed ? nullptr : layout_.table(load.table);
  if (table == nullptr) return {};
  AskUnpurgedLoads::Answer tables;
  for (const CommittedChunk& part : load.pages | std::views::values | std::views::join) {
    if (!table->last_purge.epoch) break;
    if (part.epoch <= table->last_purge.epoch) hold_up_from(part.epoch, table->id, tables);
  }
  if (const TableInfo* namesake = purged_namesake(*table))
    hold_up_from(table->created, namesake->id, tables);
  const auto& [snapshot, sources] = load.origin;
  for (const TableId id : sources) {
    const TableInfo* source = layout_.table(id);
    if (source != nullptr && snapshot < source->last_purge.snapshot &&
        !layout_.is_tagged(snapshot, id)) {
      hold_up_from(snapshot.next(), id, tables);
    }
  }
  return tables;
}

const TableInfo* ClusterState::purged_namesake(const TableInfo& table) const {
  const TableInfo* named = table.draft ? layout_.table_named(table.name) : nullptr;
  return named != nullptr && table.created <= named->last_purge.epoch ? named : nullptr;
}

AskUnpurgedLoads::Answer ClusterState::answer(const AskUnpurgedLoads& /*ask*/) const {
  AskUnpurgedLoads::Answer tables;
  for (const auto& [id, load] : writes_.loads.all()) {
    for (const auto& [table, through] : purges_held_up_by(load)) {
      hold_up_from(through.next(), table, tables);
    }
  }
  for (const auto& [id, table] : layout_.tables()) {
    if (const TableInfo* namesake = purged_namesake(table))
      hold_up_from(table.created, namesake->id, tables);
  }
  return tables;
}

void ClusterState::vet(Bytes& command) const {
  strip_if_stray(command);
}

// Its keys may have been erased while it was on its way, and every member would write them down.
// It still goes into the log, which gives it the answer that it would have had.
bool ClusterState::strip_if_stray(Bytes& command) const {
  Command decoded = decode_command(command);
  bool is_stripped = false;
  const auto strip = [&](ChunkInfo& chunk) {
    if (!layout_.last_purge()) return;
    chunk.bounds.clear();
    chunk.expiry = {};  // So it cannot commit, whatever comes first.
    is_stripped = true;
  };
  auto* commit = std::get_if<CommitChunk>(&decoded);
  if (auto* patient = std::get_if<UnlessHeld>(&decoded))
    commit = std::get_if<CommitChunk>(&patient->commit);
  if (commit != nullptr) {
    if (is_stray(*commit)) {
      strip(commit->chunk);
    } else {
      is_stripped = blur_repeats(*commit);
    }
  } else if (auto* stage = std::get_if<StagePage>(&decoded)) {
    if (is_stray(*stage)) std::ranges::for_each(stage->parts, strip);
  } else if (auto* make = std::get_if<MakeChange>(&decoded)) {
    is_stripped = !make->command.empty() && strip_if_stray(make->command);
  } else if (auto* bounded = std::get_if<WithinRoom>(&decoded)) {
    is_stripped = !bounded->command.empty() && strip_if_stray(bounded->command);
  }
  if (is_stripped) command = encode_command(decoded);
  return is_stripped;
}

// The chunk's new writes still commit. Any bounds around their keys will do for that, and those of
// whole ranges name only keys that the log has anyway.
bool ClusterState::blur_repeats(CommitChunk& commit) const {
  bool is_blurred = false;
  for (auto& [id, bounds] : commit.chunk.bounds) {
    const TableInfo* table = layout_.table(id);
    if (!(table != nullptr ? table->last_purge.epoch : layout_.last_purge())) continue;
    const auto repeats = [&](const BatchInfo& batch) {
      return batch.table == id && is_repeat(batch);
    };
    if (std::ranges::none_of(commit.batches, repeats)) continue;
    const std::vector<const Range*> ranges = layout_.ranges_in(id, bounds);
    bounds = ranges.empty() ? KeyInterval() : ranges.front()->keys.hull(ranges.back()->keys);
    is_blurred = true;
  }
  return is_blurred;
}

bool ClusterState::is_repeat(const BatchInfo& batch) const {
  return writes_.writers.recall(batch.id, shares_by_user_ ? batch.user : "").has_value();
}

bool ClusterState::is_stray(const CommitChunk& commit) const {
  const auto repeats = [&](const BatchInfo& batch) { return is_repeat(batch); };
  return is_too_late(commit.chunk) || std::ranges::all_of(commit.batches, repeats);
}

bool ClusterState::is_stray(const StagePage& stage) const {
  const auto load = writes_.loads.all().find(stage.load);
  return (load != writes_.loads.all().end() && load->second.closed) ||
         std::ranges::any_of(stage.parts, [&](const ChunkInfo& part) { return is_too_late(part); });
}

}  // namespace chunkwise
