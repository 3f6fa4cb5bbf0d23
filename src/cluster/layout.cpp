#include "cluster/layout.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "base/probe.h"
#include "base/protocol.h"

namespace chunkwise {
namespace {

template <class Map>
const typename Map::mapped_type* find_in(const Map& map, const typename Map::key_type& key) {
  auto found = map.find(key);
  return found == map.end() ? nullptr : &found->second;
}

template <class Map>
std::vector<typename Map::mapped_type> values_of(const Map& map) {
  std::vector<typename Map::mapped_type> values;
  values.reserve(map.size());
  for (const auto& [key, value] : map) {
    values.push_back(value);
  }
  return values;
}

HolderSet set_of(const Range& range) {
  HolderSet set;
  std::ranges::transform(range.holders, std::back_inserter(set), &Holder::node);
  std::ranges::sort(set);
  return set;
}

}  // namespace

const Holder* Range::holder(NodeId node) const {
  auto found = std::ranges::find(holders, node, &Holder::node);
  return found == holders.end() ? nullptr : &*found;
}

std::vector<NodeId> Range::nodes() const {
  std::vector<NodeId> nodes(holders.size());
  std::ranges::transform(holders, nodes.begin(), &Holder::node);
  return nodes;
}

const NodeInfo* Layout::node(NodeId id) const {
  return find_in(members_->nodes, id);
}

const NodeInfo* Layout::node_at(const Address& address) const {
  const NodeId* id = find_in(members_->addresses, address);
  return id == nullptr ? nullptr : node(*id);
}

const TableInfo* Layout::table(TableId id) const {
  return find_in(tables_, id);
}

const TableInfo* Layout::table_named(std::string_view name) const {
  const auto found = published_.find(name);
  return found == published_.end() ? nullptr : table(found->second);
}

const Range* Layout::range(RangeId id) const {
  const auto* found = find_in(placed_->ranges, id);
  return found == nullptr ? nullptr : found->get();
}

const Range* Layout::range_after(RangeId id) const {
  const auto next = placed_->ranges.upper_bound(id);
  return next == placed_->ranges.end() ? nullptr : next->second.get();
}

const Range& Layout::require_range(RangeId id, Epoch version) const {
  const Range* found = range(id);
  if (found == nullptr || found->version != version) {
    CW_PROBE("cluster.stale_range");
    throw Error(ErrorCode::kStale, "range {} has changed since epoch {}", id, version);
  }
  return *found;
}

const Range& Layout::range_at(TableId table, const Key& key) const {
  return *std::prev(placed_->starts.at(table).upper_bound(key))->second;
}

std::vector<const Range*> Layout::ranges_in(TableId table, const KeyInterval& keys) const {
  std::vector<const Range*> found;
  const auto* starts = find_in(placed_->starts, table);
  if (starts == nullptr || keys.empty()) return found;
  auto end = keys.end ? starts->lower_bound(*keys.end) : starts->end();
  for (auto at = std::prev(starts->upper_bound(keys.begin)); at != end; ++at) {
    found.push_back(at->second);
  }
  return found;
}

std::vector<Span> Layout::spans_of(TableId table) const {
  std::vector<Span> spans;
  const auto* starts = find_in(placed_->starts, table);
  if (starts == nullptr || starts->empty()) return spans;
  const absl::btree_set<Key>& firsts = placed_->span_starts.at(table);
  auto next = firsts.begin();
  for (auto first = starts->begin(); first != starts->end();) {
    const auto end = ++next == firsts.end() ? starts->end() : starts->find(*next);
    spans.push_back({{first->first, std::prev(end)->second->keys.end},
                     static_cast<size_t>(std::distance(first, end)),
                     cells_of(*first->second)});
    first = end;
  }
  return spans;
}

Span::Cells Layout::cells_of(const Range& range) const {
  Span::Cells cells;
  for (const Holder& holder : range.holders) {
    const CellId cell = members_->nodes.at(holder.node).cell;
    if (std::ranges::count(cells, cell) == 0) cells.push_back(cell);
  }
  return cells;
}

bool Layout::are_in_same_cells(const Range& one, const Range& other) const {
  return std::ranges::equal(one.holders, other.holders, {}, &Holder::node, &Holder::node) ||
         cells_of(one) == cells_of(other);
}

void Layout::mend_spans_around(const Range& range) {
  Placed& placed = placed_.edit();
  const auto& starts = placed.starts.at(range.table);
  absl::btree_set<Key>& firsts = placed.span_starts[range.table];
  auto at = starts.find(range.keys.begin);
  for (int side = 0; side < 2 && at != starts.end(); ++side, ++at) {
    if (at != starts.begin() && are_in_same_cells(*std::prev(at)->second, *at->second)) {
      firsts.erase(at->first);
    } else {
      firsts.insert(at->first);
    }
  }
}

void TableSize::set_columns(std::span<const Column> all) {
  columns = all.size();
  name_bytes = 0;
  for (const Column& column : all) {
    name_bytes += column.name.size();
  }
}

TableSize Layout::size_of(TableId table) const {
  const TableSize* size = find_in(sizes_, table);
  return size == nullptr ? TableSize() : *size;
}

size_t Layout::count_in(TableId table) const {
  const auto* starts = find_in(placed_->starts, table);
  return starts == nullptr ? 0 : starts->size();
}

const absl::btree_set<RangeId>& Layout::ids_on(NodeId node) const {
  static const absl::btree_set<RangeId> none;
  const auto* held = find_in(placed_->held, node);
  return held == nullptr ? none : *held;
}

std::vector<const Range*> Layout::ranges_on(NodeId node) const {
  std::vector<const Range*> found;
  for (RangeId id : ids_on(node)) {
    found.push_back(range(id));
  }
  return found;
}

std::vector<const Range*> Layout::ranges_held_by(
    absl::FunctionRef<bool(std::span<const NodeId>)> accepts) const {
  std::map<NodeId, std::set<HolderSet>> by_first;
  for (const HolderSet& set : placed_->holder_sets | std::views::keys) {
    if (accepts(set)) by_first[set.front()].insert(set);
  }
  std::vector<const Range*> found;
  for (const auto& [node, sets] : by_first) {
    std::ranges::copy_if(ranges_on(node), std::back_inserter(found),
                         [&](const Range* range) { return sets.contains(set_of(*range)); });
  }
  return found;
}

void Layout::require_not_emptied(TableId table, const KeyInterval& keys, Epoch snapshot) const {
  for (const Emptying& emptying : emptyings_ | std::views::reverse) {
    if (emptying.epoch < snapshot) return;
    if (emptying.table != table || emptying.first_snapshot() <= snapshot) continue;
    for (const KeyInterval& lost : emptying.keys.intervals()) {
      if (!lost.overlaps(keys)) continue;
      throw Error(ErrorCode::kSnapshotExpired,
                  "snapshot {} of {} cannot be read: its keys {} were lost, and have been given "
                  "up. Use snapshot {} or a newer one",
                  snapshot, tables_.at(table).name, describe(table, lost),
                  emptying.first_snapshot());
    }
  }
}

KeySet Layout::unfilled_keys(TableId table) const {
  std::vector<KeyInterval> keys;
  for (const Emptying& emptying : emptyings_) {
    if (emptying.table == table)
      std::ranges::copy(emptying.unfilled.intervals(), std::back_inserter(keys));
  }
  return KeySet(std::move(keys));
}

void Layout::clear_unfilled(const Clearing& clearing) {
  constexpr size_t kMostClearings = 1000;
  for (Emptying& emptying : emptyings_) {
    if (emptying.table != clearing.table) continue;
    emptying.unfilled = emptying.unfilled.subtract(clearing.keys);
    if (emptying.unfilled.intervals().size() > emptying.keys.intervals().size() + kMostClearings)
      emptying.unfilled = {};
  }
}

const SnapshotTag* Layout::tag(const std::string& name) const {
  return find_in(tags_, name);
}

bool Layout::is_tagged(Epoch snapshot, TableId table) const {
  const TableInfo* info = this->table(table);
  return std::ranges::any_of(tags_ | std::views::values, [&](const SnapshotTag& tag) {
    if (tag.snapshot != snapshot) return false;
    if (info != nullptr) return tag.keeps(*info);
    return !tag.tables || std::ranges::binary_search(*tag.tables, table);
  });
}

CellId Layout::cell_of(const Range& range) const {
  return members_->nodes.at(range.holders.front().node).cell;
}

std::string Layout::describe(const Range& range) const {
  return fmt::format("range {} of {}, {}", range.id, tables_.at(range.table).name,
                     describe(range.table, range.keys));
}

std::string Layout::describe(TableId table, const KeyInterval& keys) const {
  const TableInfo& owner = tables_.at(table);
  return fmt::format(
      "from {} to {}",
      keys.begin.bytes.empty() ? "the start" : chunkwise::describe(owner.schema, keys.begin),
      keys.end ? chunkwise::describe(owner.schema, *keys.end) : "the end");
}

bool Layout::is_purged(Epoch snapshot, TableId table) const {
  const TableInfo* info = this->table(table);
  const Purge* purge =
      info != nullptr
          ? &info->last_purge
          : find_in(dropped_purges_, dropped_purges_.contains(table) ? table : TableId{});
  return purge != nullptr && snapshot < purge->snapshot && !is_tagged(snapshot, table);
}

Epoch Layout::oldest_snapshot(TableId table, Epoch retention) const {
  const Epoch* leased = find_in(leased_, table);
  return leased == nullptr ? retention : *leased;
}

void Layout::keep_purge_of(const TableInfo& dropped) {
  constexpr size_t kMostKept = 1000;
  if (!dropped.last_purge.epoch) return;
  dropped_purges_[dropped.id] = dropped.last_purge;
  if (dropped_purges_.size() <= kMostKept) return;
  Purge& of_others = dropped_purges_[{}];
  const auto oldest =
      std::ranges::min_element(std::next(dropped_purges_.begin()), dropped_purges_.end(), {},
                               [](const auto& entry) { return entry.second.epoch; });
  of_others = {std::max(of_others.epoch, oldest->second.epoch),
               std::max(of_others.snapshot, oldest->second.snapshot)};
  dropped_purges_.erase(oldest);
}

void Layout::apply(const LayoutChange& change) {
  version_ = change.epoch;
  protocol_ = std::max(protocol_, change.protocol);
  founding_ = std::max(founding_, change.founding);
  is_confirmed_ |= change.is_confirmed || !change.tables.empty() ||
                   std::ranges::any_of(change.nodes, &NodeInfo::draining);
  for (const NodeInfo& node : change.nodes) {
    put_node(node);
  }
  for (const TableInfo& table : change.tables) {
    if (table.last_purge.epoch > tables_[table.id].last_purge.epoch) clear_unfilled({table.id});
    tables_[table.id] = table;
    if (!table.draft) published_[table.name] = table.id;
    sizes_[table.id].set_columns(table.schema.columns);
    last_purge_ = std::max(last_purge_, table.last_purge.epoch);
  }
  if (change.loaded) tables_.at(change.loaded).last_load = change.epoch;
  for (const auto& [table, purge] : change.dropped_purges) {
    dropped_purges_[table] = purge;
    last_purge_ = std::max(last_purge_, purge.epoch);
  }
  for (const auto& [table, oldest] : change.leased) {
    leased_[table] = oldest;
    if (oldest == kNotLeased) leased_.erase(table);
  }
  const auto changes_cell = [&](const Range& range) {
    const std::vector<const Range*> before = ranges_in(range.table, range.keys);
    return before.empty() || std::ranges::any_of(before, [&](const Range* old) {
             return !are_in_same_cells(*old, range);
           });
  };
  if (std::ranges::any_of(change.ranges, changes_cell)) spans_version_ = change.epoch;
  for (TableId id : change.removed_tables) {
    placed_.edit().starts[id].clear();  // Quicker than one by one.
  }
  for (RangeId id : change.removed_ranges) {
    remove_range(id);
  }
  for (const Range& range : change.ranges) {
    add_range(range);
  }
  for (const Range& range : change.ranges) {
    mend_spans_around(range);
  }
  for (const Clearing& clearing : change.clearings) {
    clear_unfilled(clearing);
  }
  emptyings_.insert(emptyings_.end(), change.emptyings.begin(), change.emptyings.end());
  for (TableId id : change.removed_tables) {
    std::erase_if(emptyings_, [&](const Emptying& emptying) { return emptying.table == id; });
    // A table that replaces it has taken its name already.
    if (const TableInfo* going = table(id); going != nullptr && table_named(going->name) == going)
      published_.erase(going->name);
    if (const auto dropped = tables_.extract(id)) keep_purge_of(dropped.mapped());
    leased_.erase(id);
    placed_.edit().starts.erase(id);
    placed_.edit().span_starts.erase(id);
    sizes_.erase(id);
  }
  for (NodeId id : change.removed_nodes) {
    remove_node(id);
  }
  for (const SnapshotTag& tag : change.tags) {
    tags_[tag.name] = tag;
  }
  for (const std::string& name : change.removed_tags) {
    tags_.erase(name);
  }
  users_.apply(change.users);
  if (change.creator.empty()) return;
  auto& rights = users_.rights_of(change.creator);
  std::erase_if(rights, [&](const auto& right) { return !tables_.contains(right.first); });
  for (const TableInfo& table : change.tables) {
    rights[table.id] = Right::kAdmin;
  }
}

FrozenLayout Layout::freeze() const {
  return {{.epoch = version_,
           .nodes = values_of(members_->nodes),
           .tables = values_of(tables_),
           .users = users_.as_change(),
           .emptyings = emptyings_,
           .tags = values_of(tags_),
           .dropped_purges = dropped_purges_,
           .leased = leased_,
           .protocol = protocol_,
           .founding = founding_,
           .is_confirmed = is_confirmed_},
          values_of(placed_->ranges)};
}

LayoutChange FrozenLayout::as_change() && {
  rest.ranges.reserve(ranges.size());
  for (const std::shared_ptr<const Range>& range : std::exchange(ranges, {})) {
    rest.ranges.push_back(*range);
  }
  return std::move(rest);
}

void Layout::put_node(const NodeInfo& node) {
  Members& members = members_.edit();
  in_maintenance_.erase(node.id);
  if (node.maintenance) in_maintenance_.insert(node.id);
  dedicated_.erase(node.id);
  if (node.dedicated) dedicated_.insert(node.id);
  if (!members.nodes.insert_or_assign(node.id, node).second) return;
  members.addresses[node.address] = node.id;
  std::vector<NodeId>& cell = members.cells[node.cell];
  cell.insert(std::ranges::upper_bound(cell, node.id), node.id);
}

void Layout::remove_node(NodeId id) {
  Members& members = members_.edit();
  in_maintenance_.erase(id);
  const NodeInfo& node = members.nodes.at(id);
  members.addresses.erase(node.address);
  std::erase(members.cells.at(node.cell), id);
  if (members.cells.at(node.cell).empty()) members.cells.erase(node.cell);
  placed_.edit().held.erase(id);
  dedicated_.erase(id);
  members.nodes.erase(id);
}

void Layout::add_range(const Range& range) {
  Placed& placed = placed_.edit();
  // Many at once come with rising ids and keys.
  auto& starts = placed.starts[range.table];
  const size_t before = placed.ranges.size() + starts.size();
  const auto shared = std::make_shared<const Range>(range);
  placed.ranges.emplace_hint(placed.ranges.end(), range.id, shared);
  starts.emplace_hint(starts.end(), range.keys.begin, shared.get());
  CW_CHECK(placed.ranges.size() + starts.size() == before + 2);
  for (const Holder& holder : range.holders) {
    auto& held = placed.held[holder.node];
    held.insert(held.end(), range.id);
  }
  ++placed.holder_sets[set_of(range)];
  if (range.parked_after) parked_.insert(range.id);
  TableSize& size = sizes_[range.table];
  ++size.ranges;
  size.cut_bytes += range.keys.begin.bytes.size();
}

void Layout::remove_range(RangeId id) {
  Placed& placed = placed_.edit();
  const auto removed = placed.ranges.extract(id);
  CW_CHECK(!removed.empty());
  const Range& range = *removed.mapped();
  placed.starts.at(range.table).erase(range.keys.begin);
  placed.span_starts.at(range.table).erase(range.keys.begin);
  for (const Holder& holder : range.holders) {
    placed.held.at(holder.node).erase(id);
  }
  if (const auto set = placed.holder_sets.find(set_of(range)); --set->second == 0)
    placed.holder_sets.erase(set);
  parked_.erase(id);
  TableSize& size = sizes_[range.table];
  --size.ranges;
  size.cut_bytes -= range.keys.begin.bytes.size();
}

}  // namespace chunkwise
