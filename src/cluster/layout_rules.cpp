#include "cluster/layout_rules.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/probe.h"
#include "cluster/placement.h"
#include "io/host.h"

namespace chunkwise {
namespace {

const TableInfo& require_table(const Layout& layout, TableId id) {
  const TableInfo* table = layout.table(id);
  if (table == nullptr) throw table_dropped_error();
  return *table;
}

std::vector<KeyInterval> cut_up(const KeyInterval& whole, const std::vector<Key>& cuts) {
  std::vector<KeyInterval> parts{whole};
  parts.reserve(cuts.size() + 1);
  for (const Key& cut : cuts) {
    if (cut == parts.back().begin || !parts.back().contains(cut)) {
      throw Error(ErrorCode::kInvalidInput, "cuts must rise, and lie inside what they cut");
    }
    parts.back().end = cut;
    parts.push_back({cut, whole.end});
  }
  return parts;
}

std::vector<RangeId> range_ids(const Layout& layout, TableId table) {
  std::vector<RangeId> ids;
  for (const Range* range : layout.ranges_in(table)) {
    ids.push_back(range->id);
  }
  return ids;
}

// The sender's layout may have been older.
bool still_fit(const Layout& layout, const HolderRuns& runs) {
  const auto takes_data = [&](NodeId id) {
    const NodeInfo* node = layout.node(id);
    if (node == nullptr) return false;
    // A draining node may stand in for those in maintenance, but not in logs of protocol 4 or less.
    return node->takes_data() ||
           (node->draining && node->protocol > 4 && layout.in_maintenance().size() > 1);
  };
  if (runs.empty() || rests_on_maintenance(layout, runs)) return false;
  return std::ranges::all_of(runs, [&](const std::vector<NodeId>& set) {
    return set.size() == layout.copies() && std::ranges::all_of(set, takes_data);
  });
}

// Neighbours share a set, so that a node can merge their partial results before it sends them.
const std::vector<NodeId>& holders_at(const HolderRuns& runs, size_t index, size_t count) {
  return runs[index * runs.size() / count];
}

// Ranges with no records yet, so that a holder with nothing has them through the last epoch.
std::vector<Range> empty_ranges(const LayoutRules& rules, TableId table,
                                const std::vector<Key>& cuts, std::span<const NodeId> avoid,
                                HolderRuns runs) {
  if (rules.layout.nodes().empty()) throw Error(ErrorCode::kUnavailable, "no node has joined yet");
  std::vector<KeyInterval> parts = cut_up({}, cuts);
  if (!still_fit(rules.layout, runs)) runs = implied_runs(rules.layout, parts.size(), avoid);
  std::vector<Range> ranges;
  ranges.reserve(parts.size());
  for (size_t index = 0; index < parts.size(); ++index) {
    rules.ids.range = rules.ids.range.next();
    Range& range =
        ranges.emplace_back(rules.ids.range, table, std::move(parts[index]), rules.epoch);
    range.holders.reserve(kCopies);
    for (NodeId node : holders_at(runs, index, parts.size())) {
      range.holders.push_back({node, rules.epoch, Epoch{rules.epoch.value - 1}});
    }
  }
  return ranges;
}

// The change that gives every user the same right on `to` as on `from`.
UsersChange pass_rights(const Users& users, TableId from, TableId to, Epoch epoch) {
  UsersChange change{epoch};
  for (const auto& [name, user] : users.all()) {
    if (!user.rights.contains(from) && !user.rights.contains(to)) continue;
    auto& rights = change.users.emplace_back(user).rights;
    rights.erase(to);
    if (const auto old = rights.extract(from)) rights[to] = old.mapped();
  }
  return change;
}

void narrow(SnapshotTag& tag, const Layout& layout, const auto& stays) {
  std::vector<TableId> kept;
  for (const auto& [id, table] : layout.tables()) {
    if (tag.keeps(table) && stays(id)) kept.push_back(id);
  }
  if (kept.size() < layout.tables().size()) tag.tables = std::move(kept);
}

size_t fewest_holders(const Layout& layout) {
  size_t staying = 0;
  for (const auto& [id, node] : layout.nodes()) {
    if (!node.draining && ++staying == kCopies) break;
  }
  return majority_of(staying);
}

}  // namespace

const NodeInfo& require_incarnation(const Layout& layout, NodeId node, Incarnation incarnation) {
  const NodeInfo* info = layout.node(node);
  if (info == nullptr || info->incarnation != incarnation) {
    CW_PROBE("cluster.stale_incarnation");
    throw Error(ErrorCode::kStale, "node {} has restarted or left", node);
  }
  return *info;
}

bool still_vouch(const Layout& layout, const Witnesses& witnesses) {
  for (const auto& [id, incarnation] : witnesses) {
    const NodeInfo* node = layout.node(id);
    if (node != nullptr && node->incarnation == incarnation) continue;
    CW_PROBE("cluster.witness_restarted");
    return false;
  }
  return true;
}

LayoutChange LayoutRules::operator()(const JoinNode& join) const {
  const NodeInfo* known = layout.node_at(join.address);
  if (known != nullptr && known->incarnation == join.incarnation) {
    if (known->software == join.software) return {};
    LayoutChange change{.nodes = {*known}};
    change.nodes.front().software = join.software;
    return change;
  }
  if (layout.protocol() > std::max(join.protocol, kFirstRollingProtocol)) {
    throw Error(ErrorCode::kInvalidInput,
                "the cluster has finished its upgrade to protocol {}, and {} speaks only {}; start "
                "it with the newer release",
                layout.protocol(), join.address, join.protocol);
  }
  // A new cluster has no earlier build to go back to.
  const uint32_t protocol = !ids.node && join.protocol > layout.protocol() ? join.protocol : 0;
  if ((known != nullptr ? known->incarnation : Incarnation{}) != join.replaces) {
    throw Error(ErrorCode::kStale, "another process has joined as {}", join.address);
  }
  NodeInfo node = known != nullptr ? *known : NodeInfo{.address = join.address};
  node.domain = join.domain.empty() ? join.address : join.domain;
  node.incarnation = join.incarnation;
  node.protocol = join.protocol;
  node.software = join.software;
  if (known == nullptr) {
    node.id = ids.node = ids.node.next();
    node.cell = choose_cell(layout, node.domain, join.cell_size);
  }
  if (!join.machine.empty()) node.machine = join.machine;
  LayoutChange change{.nodes = {node}, .protocol = protocol};
  if (protocol >= kProtocolOf07) change.founding = join.incarnation.value;
  if (join.machine.empty()) return change;
  // Those of its host that have yet to start again after a reboot are on no other machine for that.
  for (const auto& [id, other] : layout.nodes()) {
    if (id == node.id || host_of(other.address) != host_of(node.address)) continue;
    if (other.machine != node.machine) change.nodes.emplace_back(other).machine = node.machine;
  }
  return change;
}

LayoutChange LayoutRules::operator()(const FinishUpgrade& finish) const {
  if (finish.protocol <= layout.protocol()) return {};
  for (const auto& [id, node] : layout.nodes()) {
    if (node.protocol >= finish.protocol) continue;
    throw Error(ErrorCode::kInvalidInput,
                "{} last ran a build that speaks only protocol {}, not {}; first upgrade it, or "
                "drain it if it is gone for good",
                node.address, node.protocol, finish.protocol);
  }
  return {.protocol = finish.protocol};
}

LayoutChange LayoutRules::operator()(const DrainNode& drain) const {
  const NodeInfo* known = layout.node(drain.node);
  if (known == nullptr) throw Error(ErrorCode::kInvalidInput, "there is no node {}", drain.node);
  NodeInfo node = *known;
  node.draining = drain.draining;
  return {.nodes = {node}};
}

LayoutChange LayoutRules::operator()(const SetMaintenance& set) const {
  // Taking out one that is down already costs nothing now, and only delays its replacement.
  const auto require_majority = [&](NodeId taken, std::span<const NodeId> nodes, auto name) {
    const size_t left = std::ranges::count_if(nodes, [&](NodeId node) {
      return !set.nodes.contains(node) && !layout.in_maintenance().contains(node) &&
             (!set.down.contains(node) || set.down.contains(taken));
    });
    if (!set.maintenance || left >= majority_of(nodes.size())) return;
    throw Error(ErrorCode::kInvalidInput,
                "{} would have only {} of its {} nodes left; take fewer out, or first end the "
                "maintenance of others and start those that are down",
                name(), left, nodes.size());
  };
  LayoutChange change;
  for (const NodeId id : set.nodes) {
    const NodeInfo* known = layout.node(id);
    if (known == nullptr || (set.replaces && known->maintenance != set.replaces)) continue;
    for (const Range* range : layout.ranges_on(id)) {
      require_majority(id, range->nodes(), [&] { return layout.describe(*range); });
    }
    if (std::ranges::count(set.voters, id) > 0) {
      require_majority(id, set.voters, [] { return "the commit log"; });
    }
    if (known->maintenance != set.maintenance)
      change.nodes.emplace_back(*known).maintenance = set.maintenance;
  }
  return change;
}

LayoutChange LayoutRules::operator()(const DedicateNodes& dedicate) const {
  LayoutChange change;
  for (const auto& [id, node] : layout.nodes()) {
    if (node.dedicated == dedicate.nodes.contains(id)) continue;
    change.nodes.emplace_back(node).dedicated = !node.dedicated;
  }
  return change;
}

LayoutChange LayoutRules::operator()(const RemoveNode& remove) const {
  const NodeInfo& node = require_incarnation(layout, remove.node, remove.incarnation);
  if (!layout.ranges_on(node.id).empty()) {
    throw Error(ErrorCode::kStale, "{} still holds ranges; drain it first", node.address);
  }
  return {.removed_nodes = {node.id}};
}

LayoutChange LayoutRules::operator()(const CreateTable& create) const {
  if (layout.table(create.id) != nullptr) return {};
  if (!create.draft && layout.table_named(create.name) != nullptr)
    throw name_taken_error(create.name);
  if (layout.tables().size() >= kMaxTables) {
    throw Error(ErrorCode::kLimitExceeded, "a cluster can have at most {} tables; drop one first",
                kMaxTables);
  }
  const UserInfo* creator = layout.users().named(create.creator);
  const auto is_owned = [&](const auto& right) {
    return right.second == Right::kAdmin && layout.table(right.first) != nullptr;
  };
  const auto count_owned = [&] {
    if (!shares_by_user) return std::ranges::count_if(creator->rights, is_owned);
    return std::ranges::count(layout.tables() | std::views::values, creator->name,
                              &TableInfo::creator);
  };
  if (create.quota > 0 && layout.users().has_quota(create.creator) &&
      count_owned() >= create.quota) {
    throw Error(ErrorCode::kLimitExceeded,
                "a user who is no administrator can have at most {} tables; drop one first",
                create.quota);
  }
  return {.tables = {{.id = create.id,
                      .name = create.name,
                      .schema = create.schema,
                      .created = epoch,
                      .draft = create.draft,
                      .creator = creator != nullptr ? creator->name : ""}},
          .ranges = empty_ranges(*this, create.id, create.cuts, create.avoid, create.holders),
          .users = {creator != nullptr ? epoch : Epoch{}},
          .creator = creator != nullptr ? creator->name : ""};
}

LayoutChange LayoutRules::operator()(const PublishDraft& publish) const {
  std::map<std::string_view, const TableInfo*> names;
  for (const auto& [id, table] : layout.tables()) {
    if (!table.draft) names[table.name] = &table;
  }
  LayoutChange change;
  for (const auto& [id, table] : layout.tables()) {
    if (!table.draft || table.draft != publish.draft) continue;
    TableInfo& published = change.tables.emplace_back(table);
    published.draft = {};
    published.created = epoch;
    const TableInfo* other = std::exchange(names[table.name], &table);
    if (other == nullptr) continue;
    if (other->id != publish.replaces || other->first_write || other->schema.version > 1) {
      throw Error(ErrorCode::kInvalidInput,
                  "the table '{}' already exists: it was made meanwhile, so nothing was written; "
                  "run it again",
                  table.name);
    }
    published.created = other->created;
    change.removed_ranges = range_ids(layout, other->id);
    change.removed_tables = {other->id};
    change.users = pass_rights(layout.users(), other->id, id, epoch);
  }
  if (!change.tables.empty()) return change;
  throw Error(ErrorCode::kInvalidInput,
              "the draft has no table: it was published or discarded, or it timed out");
}

LayoutChange LayoutRules::operator()(const DiscardDraft& discard) const {
  LayoutChange change;
  for (const auto& [id, table] : layout.tables()) {
    if (!table.draft || table.draft != discard.draft) continue;
    std::ranges::copy(range_ids(layout, id), std::back_inserter(change.removed_ranges));
    change.removed_tables.push_back(id);
  }
  return change;
}

LayoutChange LayoutRules::operator()(const PresplitTable& presplit) const {
  const TableInfo& table = require_table(layout, presplit.table);
  if (table.first_write) return {};
  return {.removed_ranges = range_ids(layout, table.id),
          .ranges = empty_ranges(*this, table.id, presplit.cuts, presplit.avoid, presplit.holders)};
}

LayoutChange LayoutRules::operator()(const DropTable& drop) const {
  if (layout.table(drop.table) == nullptr) return {};
  return {.removed_ranges = range_ids(layout, drop.table), .removed_tables = {drop.table}};
}

LayoutChange LayoutRules::operator()(const AddColumn& add) const {
  TableInfo table = require_table(layout, add.table);
  if (const auto index = table.schema.find(add.column.name)) {
    const Column& known = table.schema.columns[*index];
    if (known == add.column) return {};
    throw Error(ErrorCode::kInvalidInput, "{} already has a column '{}', of type {}", table.name,
                known.name, known.type_name());
  }
  if (!add.column.nullable) {
    throw Error(ErrorCode::kInvalidInput,
                "the new column '{}' must allow None, for the records that {} has: give it the "
                "type {}?",
                add.column.name, table.name, add.column.type_name());
  }
  table.schema.columns.push_back(add.column);
  ++table.schema.version;
  table.schema.validate();
  return {.tables = {std::move(table)}};
}

LayoutChange LayoutRules::operator()(const SetRetention& set) const {
  TableInfo table = require_table(layout, set.table);
  if (table.retention == set.rule && set.time <= table.retention_time) return {};
  if (table.retention_set != set.replaces) {
    throw Error(ErrorCode::kStale, "the retention of {} was changed meanwhile", table.name);
  }
  if (set.rule) {
    const std::vector<Column>& columns = table.schema.columns;
    if (set.rule->column >= columns.size() ||
        (columns[set.rule->column].type != ColumnType::kInt &&
         columns[set.rule->column].type != ColumnType::kTimestamp)) {
      throw Error(ErrorCode::kInvalidInput,
                  "retention needs a column of {} that holds a time: a timestamp or an int",
                  table.name);
    }
  }
  table.retention = set.rule;
  table.retention_set = epoch;
  table.retention_time = set.time;
  return {.tables = {std::move(table)}};
}

LayoutChange LayoutRules::operator()(const ExpireRecords& expire) const {
  TableInfo table = require_table(layout, expire.table);
  if (table.retention != expire.rule || table.last_expiry() != expire.after ||
      expire.after == epoch) {
    throw Error(ErrorCode::kStale, "the retention of {} has changed", table.name);
  }
  Epoch needed = layout.oldest_snapshot(table.id, retention);
  // Merges forget the epochs of what was written before the oldest snapshot.
  const Epoch oldest = std::max({needed, table.last_purge.snapshot, expire.after});
  if (expire.checked && (*expire.checked < oldest || *expire.checked >= epoch)) {
    throw Error(ErrorCode::kStale, "{} must be checked at a recent snapshot", table.name);
  }
  TaggedEpochs tags;
  for (const auto& [name, tag] : layout.tags()) {
    tags.insert(tag.snapshot);
  }
  if (expire.waits_for_trim) {
    needed = std::min(needed, trim);
    for (const RangeId id : layout.parked()) {
      const Range& range = *layout.range(id);
      if (range.table == table.id) needed = std::min(needed, range.oldest_replica(trim));
    }
    table.expiries_since = std::max(table.expiries_since, needed);
  }
  table.expiries = without_outdone(table.expiries, needed, tags);
  if (table.expiries.size() >= kMaxExpiries + tags.size()) {
    throw Error(ErrorCode::kStale, "old snapshots of {} are still being read", table.name);
  }
  table.expiries.push_back({epoch, expire.rule.column, expire.before, expire.checked});
  return {.tables = {std::move(table)}};
}

LayoutChange LayoutRules::operator()(const NoteTime& note) const {
  TableInfo table = require_table(layout, note.table);
  if (table.retention_set != note.rule_set || note.time <= table.retention_time) return {};
  table.retention_time = note.time;
  return {.tables = {std::move(table)}};
}

LayoutChange LayoutRules::operator()(const AddTag& add) const {
  if (const SnapshotTag* known = layout.tag(add.name)) {
    throw Error(ErrorCode::kInvalidInput,
                "there is already a tag '{}', of snapshot {}; choose another name, or remove it",
                add.name, known->snapshot);
  }
  auto standing = layout.tags() | std::views::values |
                  std::views::filter([](const SnapshotTag& tag) { return !tag.removed; });
  const size_t all = std::ranges::distance(standing);
  const size_t own = std::ranges::count(standing, add.owner, &SnapshotTag::owner);
  if (all >= kMaxTags || (own >= kMaxTagsOfUser && layout.users().has_quota(add.owner))) {
    throw Error(ErrorCode::kLimitExceeded,
                "a cluster can have at most {} tags, and a user who is no administrator {}; remove "
                "one first",
                kMaxTags, kMaxTagsOfUser);
  }
  SnapshotTag tag{add.name, epoch, add.owner, add.made, add.expires, add.made};
  if (shares_by_user) {
    narrow(tag, layout,
           [&](TableId table) { return layout.users().allows(add.owner, table, Right::kRead); });
  }
  return {.tags = {std::move(tag)}};
}

LayoutChange LayoutRules::operator()(const RemoveTag& remove) const {
  const SnapshotTag* known = layout.tag(remove.name);
  if (known == nullptr || known->snapshot != remove.snapshot) return {};
  return {.removed_tags = {remove.name}};
}

LayoutChange LayoutRules::operator()(const AgeTag& age) const {
  const SnapshotTag* known = layout.tag(age.name);
  if (known == nullptr || known->snapshot != age.snapshot || age.time <= known->aged_to) return {};
  if (known->expires != 0 && known->expires <= age.time) return {.removed_tags = {age.name}};
  LayoutChange change{.tags = {*known}};
  change.tags.front().aged_to = age.time;
  return change;
}

LayoutChange LayoutRules::operator()(const PurgeTable& purge, Epoch changed) const {
  TableInfo table = require_table(layout, purge.table);
  LayoutChange change;
  std::vector<std::string> in_the_way;
  const Epoch last_change = std::min(purge.snapshot, changed);
  for (const auto& [name, tag] : layout.tags()) {
    if (table.first_write <= tag.snapshot && tag.snapshot < last_change &&
        table.created <= tag.snapshot && tag.keeps(table)) {
      if (tag.removed ||
          (shares_by_user && !layout.users().allows(tag.owner, table.id, Right::kRead))) {
        narrow(change.tags.emplace_back(tag), layout, [&](TableId id) { return id != table.id; });
        continue;
      }
      in_the_way.push_back(fmt::format("'{}' (of {})", name, tag.owner));
    }
  }
  if (!in_the_way.empty()) {
    throw Error(ErrorCode::kInvalidInput,
                "nothing was purged, as {} has changed since these tags, which keep its earlier "
                "records: {}; remove them first",
                table.name, fmt::join(in_the_way, ", "));
  }
  table.last_purge = {epoch, std::clamp(purge.snapshot, table.last_purge.snapshot, epoch)};
  change.tables = {std::move(table)};
  return change;
}

LayoutChange LayoutRules::operator()(const SplitRange& split) const {
  const Range& parent = layout.require_range(split.range, split.version);
  LayoutChange change{.removed_ranges = {parent.id}};
  for (KeyInterval& keys : cut_up(parent.keys, split.cuts)) {
    ids.range = ids.range.next();
    change.ranges.push_back(
        {ids.range, parent.table, std::move(keys), epoch, parent.holders, parent.parked_after});
  }
  return change;
}

LayoutChange LayoutRules::operator()(const MergeRanges& merge) const {
  const Range& left = layout.require_range(merge.left, merge.left_version);
  const Range& right = layout.require_range(merge.right, merge.right_version);
  if (left.table != right.table || left.keys.end != right.keys.begin ||
      !std::ranges::is_permutation(left.nodes(), right.nodes())) {
    throw Error(ErrorCode::kStale, "ranges {} and {} are not neighbours on the same nodes", left.id,
                right.id);
  }
  if (left.parked_after || right.parked_after) {
    throw Error(ErrorCode::kStale, "range {} or {} is parked", left.id, right.id);
  }
  ids.range = ids.range.next();
  Range merged{ids.range, left.table, {left.keys.begin, right.keys.end}, epoch, left.holders};
  for (Holder& holder : merged.holders) {
    const Holder& other = *right.holder(holder.node);
    holder.joined = std::max(holder.joined, other.joined);
    holder.synced = std::min(holder.synced, other.synced);
  }
  return {.removed_ranges = {left.id, right.id}, .ranges = {merged}};
}

LayoutChange LayoutRules::operator()(const MoveRange& move) const {
  Range range = layout.require_range(move.range, move.version);
  const size_t before = range.holders.size();
  range.version = epoch;
  for (const ReplicaTicket& ticket : move.added) {
    require_incarnation(layout, ticket.node, ticket.incarnation);
    if (ticket.synced < range.oldest_replica(trim)) {
      CW_PROBE("cluster.move_below_trim");
      throw Error(ErrorCode::kStale, "node {}'s copy of range {} is below the trim epoch",
                  ticket.node, range.id);
    }
    if (range.holder(ticket.node) != nullptr) {
      throw Error(ErrorCode::kStale, "node {} already holds range {}", ticket.node, range.id);
    }
    range.holders.push_back({ticket.node, epoch, ticket.synced});
  }
  std::erase_if(range.holders, [&](const Holder& holder) {
    return std::ranges::count(move.removed, holder.node) > 0;
  });
  const size_t counted = std::ranges::count_if(
      range.holders, [&](const Holder& holder) { return !layout.node(holder.node)->left_behind; });
  if (range.holders.size() < before && counted < std::min(before, fewest_holders(layout))) {
    throw Error(ErrorCode::kStale, "range {} would be left with too few copies", range.id);
  }
  return {.removed_ranges = {range.id}, .ranges = {range}};
}

LayoutChange LayoutRules::operator()(const GiveUpRanges& give_up) const {
  require_table(layout, give_up.table);
  if (!still_vouch(layout, give_up.witnesses)) {
    throw Error(ErrorCode::kStale, "a node has restarted since it was asked for a copy");
  }
  std::vector<NodeId> avoid = give_up.avoid;
  avoid.insert(avoid.end(), give_up.gone.begin(), give_up.gone.end());
  const HolderRuns spares = spare_runs(layout, give_up.losses.size(), avoid);
  LayoutChange change;
  std::vector<KeyInterval> emptied;
  for (const GiveUpRanges::Loss& loss : give_up.losses) {
    Range range = layout.require_range(loss.range, loss.version);
    std::ranges::copy(loss.keys.intersect(range.keys).intervals(), std::back_inserter(emptied));
    const size_t before = range.holders.size();
    std::erase_if(range.holders,
                  [&](const Holder& holder) { return give_up.gone.contains(holder.node); });
    for (const NodeId node : holders_at(spares, change.ranges.size(), give_up.losses.size())) {
      if (range.holders.size() < before && range.holder(node) == nullptr &&
          !give_up.gone.contains(node)) {
        range.holders.push_back({node, epoch, epoch.previous()});
      }
    }
    if (range.holders.size() < std::min(before, fewest_holders(layout))) {
      throw Error(ErrorCode::kInvalidInput, "too few nodes are left to hold {}; add some first",
                  layout.describe(range));
    }
    range.version = epoch;
    change.removed_ranges.push_back(range.id);
    change.ranges.push_back(std::move(range));
  }
  change.emptyings.push_back(
      {epoch, give_up.table, KeySet(std::move(emptied)), !give_up.kept.empty()});
  if (layout.protocol() >= kProtocolOf07)
    change.emptyings.back().unfilled = change.emptyings.back().keys;
  return change;
}

}  // namespace chunkwise
