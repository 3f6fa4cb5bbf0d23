// What keeps old records: leases, removed tags that still have readers, and the loads and drafts
// that a purge waits for.
#include "cluster/state.h"

namespace chunkwise {

bool ClusterState::could_expire(Epoch floor) const {
  if (!unused_tags(floor).empty()) return true;
  Epoch reachable = floor;
  for (const auto& [owner, lease] : writes_.leases) {
    if (lease.renewed <= floor) return true;
    reachable = std::min(reachable, lease.snapshot);
  }
  return horizon().retention < std::min(reachable, writes_.last_write);
}

void ClusterState::run(const RenewLease& renew, CommandResult& /*result*/) {
  if (renew.snapshot < horizon().retention) {
    throw snapshot_expired_error(renew.snapshot, horizon().retention);
  }
  Lease& lease = writes_.leases[renew.owner];
  if (renew.sequence >= lease.sequence)
    lease = {renew.snapshot, epoch(), renew.sequence, renew.tagged};
}

void ClusterState::run(const AdvanceRetention& advance, CommandResult& /*result*/) {
  std::erase_if(writes_.leases,
                [&](const auto& entry) { return entry.second.renewed <= advance.floor; });
  Epoch retention = advance.floor;
  for (const auto& [owner, lease] : writes_.leases) {
    retention = std::min(retention, lease.snapshot);
  }
  writes_.horizon.retention = std::max(writes_.horizon.retention, retention);
  change_layout({.removed_tags = unused_tags(advance.floor)});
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

std::set<TableId> ClusterState::purges_held_up_by(const Load& load) const {
  const TableInfo* table = load.closed ? nullptr : layout_.table(load.table);
  if (table == nullptr) return {};
  std::set<TableId> tables;
  const auto is_older = [&](const CommittedChunk& part) {
    return part.epoch <= table->last_purge.epoch;
  };
  if (table->last_purge.epoch &&
      std::ranges::any_of(load.pages | std::views::values | std::views::join, is_older)) {
    tables.insert(table->id);
  }
  if (const TableInfo* namesake = purged_namesake(*table)) tables.insert(namesake->id);
  const auto& [snapshot, sources] = load.origin;
  for (const TableId id : sources) {
    const TableInfo* source = layout_.table(id);
    if (source != nullptr && snapshot < source->last_purge.snapshot &&
        !layout_.is_tagged(snapshot, id)) {
      tables.insert(id);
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
    tables.merge(purges_held_up_by(load));
  }
  for (const auto& [id, table] : layout_.tables()) {
    if (const TableInfo* namesake = purged_namesake(table)) tables.insert(namesake->id);
  }
  return tables;
}

}  // namespace chunkwise
