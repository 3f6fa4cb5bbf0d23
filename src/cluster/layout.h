// Who is in the cluster, and where every range lives. The layout changes rarely, only through the
// log, and every node follows it by deltas. A copy may be behind, but never wrong for its version.
// Not thread-safe; pointers into it last until the next change, so never across a co_await.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <optional>
#include <ranges>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/key.h"
#include "base/protocol.h"
#include "base/schema.h"
#include "cluster/copy_on_write.h"
#include "cluster/software.h"
#include "cluster/users.h"
#include "io/network.h"
#include "storage/retention.h"

namespace chunkwise {

// Of a range or an intake chunk. A cluster with fewer nodes keeps one copy on each.
inline constexpr size_t kCopies = 3;

constexpr size_t majority_of(size_t copies) {
  return copies / 2 + 1;
}

using HolderSet = absl::InlinedVector<NodeId, kCopies>;

// A time for which an operator has taken a node out. The log's leader ends it by either measure.
struct Maintenance {
  int64_t until = 0;  // In seconds since 1970.
  uint32_t seconds = 0;

  bool operator==(const Maintenance&) const = default;
  CW_FIELDS(until, seconds)
};

struct NodeInfo {
  NodeId id;
  Address address;
  CellId cell;
  std::string domain;  // Its failure domain. A node that names none is its own.
  // New at every start, since a node cannot tell an old disk from a current one.
  Incarnation incarnation;
  bool draining = false;   // It is leaving.
  bool dedicated = false;  // To the log, of which it is a member.
  uint32_t protocol = 0;   // Of its build.
  std::optional<Maintenance> maintenance;
  // The same for nodes that share one, though not from one boot to the next; see spread.h.
  std::string machine = address;
  // If set, when the trim epoch stopped waiting for it. Some of its copies may be too old to catch
  // up, so none counts as safe until a later trim finds that it has them all.
  Epoch left_behind;
  Software software;

  bool takes_data() const { return !draining && !dedicated; }
  bool is_staying() const { return !draining && !maintenance; }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(id, address, cell, domain, incarnation, draining, dedicated, protocol);
    if (archive.format() > 2) archive(maintenance);
    if (archive.format() > 3) {
      archive(machine);
    } else {
      machine = address;
    }
    if (archive.format() > 4) archive(left_behind, software);
  }
};

struct Holder {
  NodeId node;
  Epoch joined;  // When it was given these keys,
  Epoch synced;  // and what its copy durably held then.

  CW_FIELDS(node, joined, synced)
};

struct Range {
  RangeId id;  // Splits and merges make new ids; a move keeps it.
  TableId table;
  KeyInterval keys;
  Epoch version;  // Of its last change.
  std::vector<Holder> holders;
  // Set while trimming has gone on without it. Its writes after this epoch are kept apart.
  std::optional<Epoch> parked_after;

  // The oldest that a replica may be, and still catch up.
  Epoch oldest_replica(Epoch trim) const { return parked_after.value_or(trim); }
  const Holder* holder(NodeId node) const;
  std::vector<NodeId> nodes() const;

  CW_FIELDS(id, table, keys, version, holders, parked_after)
};

// Records expire once the time in `column` is `keep_seconds` in the past.
struct RetentionRule {
  ColumnIndex column = 0;
  uint64_t keep_seconds = 0;
  uint64_t units_per_second = 1;  // The column counts them from 1970.
  uint32_t oldest_year = 0;       // From which on the user vouches for its times, if any.

  bool operator==(const RetentionRule&) const = default;
  CW_GROWN_FIELDS((column, keep_seconds, units_per_second), oldest_year)
};

// The tables that one load, save or restore makes. Until it is published they have no names for
// anybody to find them by, so they appear with their records, and can be dropped without loss.
using DraftId = Id<struct DraftTag>;

// From `epoch` on, only tags can read a table's snapshots below `snapshot`, and nodes remove what
// those alone see from their files (ingest/purger.h).
struct Purge {
  Epoch epoch;
  Epoch snapshot;

  CW_FIELDS(epoch, snapshot)
};

struct TableInfo {
  TableId id;
  std::string name;
  Schema schema;
  Epoch first_write;  // None while it has never been written to.
  Epoch last_load;    // Of its newest bulk load, if any.
  std::optional<RetentionRule> retention;
  Epoch retention_set;
  Expiries expiries;           // All that some readable snapshot needs.
  Epoch created;               // Earlier snapshots do not have it.
  DraftId draft;               // None once it is published.
  int64_t retention_time = 0;  // The time of day when the rule was set, or at a later NoteTime.
  std::string creator;         // The user who made it, if any.
  Epoch expiries_since;        // Some that only earlier epochs need may have been dropped.
  Purge last_purge;

  Epoch last_expiry() const { return expiries.empty() ? Epoch{} : expiries.back().epoch; }

  CW_REGROWN_FIELDS((id, name, schema, first_write, last_load, retention, retention_set, expiries),
                    (created, draft, retention_time, creator), expiries_since, last_purge)
};

// Keys that had no copy left, and that an operator gave up. They have no records at `epoch`. No
// replica of them may pass that epoch, and no earlier snapshot of them may be read. It is kept for
// as long as the table, since an old disk may turn up at any time.
struct Emptying {
  Epoch epoch;
  TableId table;
  KeySet keys;
  bool keeps_some = false;  // Records, which are back in the next epoch. Only that may be read.
  // Those of the keys whose every later delete is known, so that a backup's records can be put back
  // (jobs/refill.h). Replicas keep those deletes. A purge ends that, as it erases keys.
  KeySet unfilled;

  Epoch first_snapshot() const { return keeps_some ? epoch.next() : epoch; }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(epoch, table, keys);
    if (archive.format() > 4) archive(keeps_some);
    if (archive.format() >= format_of_protocol(kProtocolOf07)) archive(unfilled);
  }
};

// Keys that have all been deleted, whether or not they had records.
struct Clearing {
  TableId table;
  KeyInterval keys;

  CW_FIELDS(table, keys)
};

// A name for a snapshot, at which its owner's tables stay readable for as long as the tag stands.
struct SnapshotTag {
  std::string name;
  Epoch snapshot;
  std::string owner;
  // Times of day, in seconds since 1970.
  int64_t made = 0;
  int64_t expires = 0;                         // 0 for never.
  int64_t aged_to = 0;                         // The latest that is known to have come.
  std::optional<std::vector<TableId>> tables;  // In order. None for all.
  // If set, it stays only for those who are still reading, under a name that no user can give.
  Epoch removed;

  // It costs nothing to keep one that was still empty.
  bool keeps(const TableInfo& table) const {
    return !tables || !table.first_write || snapshot < table.first_write ||
           std::ranges::binary_search(*tables, table.id);
  }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(name, snapshot, owner, made, expires, aged_to);
    if (archive.format() > 3) archive(tables, removed);
  }
};

// The last purges of tables that have been dropped, for a node that hears of neither as it happens.
// The entry for no table stands for all those that have made way for newer ones.
using DroppedPurges = std::map<TableId, Purge>;

// The oldest snapshots of the tables that leases keep readable below the retention epoch.
using LeasedTables = std::map<TableId, Epoch>;

// What one epoch did to the layout. Its parts apply in this order.
struct LayoutChange {
  Epoch epoch;
  std::vector<NodeInfo> nodes;    // New or changed.
  std::vector<TableInfo> tables;  // New or changed.
  std::vector<RangeId> removed_ranges;
  std::vector<Range> ranges;  // New. A moved range is removed and added.
  std::vector<TableId> removed_tables;
  std::vector<NodeId> removed_nodes;
  UsersChange users;
  std::string creator;              // A user, who gets every right on `tables`.
  std::vector<Emptying> emptyings;  // New.
  std::vector<SnapshotTag> tags;    // New or changed.
  std::vector<std::string> removed_tags;
  DroppedPurges dropped_purges;     // Only in a whole layout.
  LeasedTables leased;              // New or changed. kNotLeased is for one that no longer is.
  TableId loaded;                   // If any, this epoch is its `last_load`.
  uint32_t protocol = 0;            // If any, it is in force from here on.
  std::vector<Clearing> clearings;  // Only of unfilled keys.
  uint64_t founding = 0;            // If any. This and the next are as in Layout.
  bool is_confirmed = false;

  bool empty() const {
    return nodes.empty() && tables.empty() && removed_ranges.empty() && removed_nodes.empty() &&
           !users.version && tags.empty() && removed_tags.empty() && leased.empty() && !loaded &&
           protocol == 0 && clearings.empty();
  }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(epoch, nodes, tables, removed_ranges, ranges, removed_tables, removed_nodes, users);
    if (archive.format() > 1) archive(creator);
    if (archive.format() > 2) archive(emptyings, tags, removed_tags);
    if (archive.format() > 3) archive(dropped_purges, leased, loaded);
    if (archive.format() > 4) archive(protocol);
    if (archive.format() >= format_of_protocol(kProtocolOf07))
      archive(clearings, founding, is_confirmed);
  }
};

// What makes a table's part of the layout large; see layout_size.h.
struct TableSize {
  uint64_t ranges = 0;
  uint64_t cut_bytes = 0;  // Of the keys at which they begin.
  uint64_t columns = 0;
  uint64_t name_bytes = 0;  // Of those.

  void set_columns(std::span<const Column> all);
};

// Neighbouring ranges whose holders are in the same cells.
struct Span {
  using Cells = absl::InlinedVector<CellId, kCopies>;

  KeyInterval keys;
  size_t ranges = 0;
  Cells cells;  // In the order of their holders; nearly always one.
};

// A whole layout that another thread may read. It shares its ranges, so it is quick to make.
struct FrozenLayout {
  LayoutChange rest;
  std::vector<std::shared_ptr<const Range>> ranges;

  LayoutChange as_change() &&;
};

// A copy shares the nodes and the ranges until it changes them.
class Layout {
 public:
  // The epoch of the last change.
  Epoch version() const { return version_; }
  // That of the last one which put some keys in other cells, or in their first.
  Epoch spans_version() const { return spans_version_; }

  const std::map<NodeId, NodeInfo>& nodes() const { return members_->nodes; }
  const NodeInfo* node(NodeId id) const;
  const NodeInfo* node_at(const Address& address) const;
  // Each cell's nodes, by rising id.
  const std::map<CellId, std::vector<NodeId>>& cells() const { return members_->cells; }
  // Those that are dedicated to the log.
  const std::set<NodeId>& dedicated() const { return dedicated_; }
  const std::set<NodeId>& in_maintenance() const { return in_maintenance_; }
  // How many copies new data gets.
  size_t copies() const { return std::min(kCopies, nodes().size()); }
  // The one that is in force; see base/protocol.h.
  uint32_t protocol() const { return protocol_; }
  // Tells apart the clusters that were founded with one secret. It is 0 for those before 0.7.
  uint64_t founding() const { return founding_; }
  // It has had a table or a drain, and so was once allowed a change; see members/seed_wait.h.
  bool is_confirmed() const { return is_confirmed_; }

  const std::map<TableId, TableInfo>& tables() const { return tables_; }
  const TableInfo* table(TableId id) const;
  // The epoch of the newest purge of any table, or of one that has been dropped since.
  Epoch last_purge() const { return last_purge_; }
  // Whether a purge has taken this snapshot of the table, which may have been dropped since.
  bool is_purged(Epoch snapshot, TableId table) const;
  const LeasedTables& leased() const { return leased_; }
  // That has not expired, given the cluster's retention epoch.
  Epoch oldest_snapshot(TableId table, Epoch retention) const;
  // Never one of a draft.
  const TableInfo* table_named(std::string_view name) const;

  // Ids and their ranges, by rising id.
  auto ranges() const { return std::views::transform(placed_->ranges, &Layout::unshared); }
  // The one with the next higher id, or null.
  const Range* range_after(RangeId id) const;
  const Range* range(RangeId id) const;
  // Throws kStale if the range is gone or has another version.
  const Range& require_range(RangeId id, Epoch version) const;
  // The table must exist. Its ranges tile all keys.
  const Range& range_at(TableId table, const Key& key) const;
  // Those that overlap `keys`, in key order. None if there is no such table.
  std::vector<const Range*> ranges_in(TableId table, const KeyInterval& keys = {}) const;
  // In key order. It does not look at each range.
  std::vector<Span> spans_of(TableId table) const;
  size_t count_in(TableId table) const;
  TableSize size_of(TableId table) const;
  std::vector<const Range*> ranges_on(NodeId node) const;
  // Those whose holders are accepted. There are about as many sets to ask about as nodes.
  std::vector<const Range*> ranges_held_by(
      absl::FunctionRef<bool(std::span<const NodeId>)> accepts) const;
  const absl::btree_set<RangeId>& ids_on(NodeId node) const;
  size_t count_on(NodeId node) const { return ids_on(node).size(); }
  const std::set<RangeId>& parked() const { return parked_; }
  // By rising epoch; nearly always none.
  const std::vector<Emptying>& emptyings() const { return emptyings_; }
  KeySet unfilled_keys(TableId table) const;
  // Throws kSnapshotExpired if some of the keys have been emptied since the snapshot.
  void require_not_emptied(TableId table, const KeyInterval& keys, Epoch snapshot) const;
  // That of its first holder. Its holders are normally all in one cell.
  CellId cell_of(const Range& range) const;
  // For people: "range 7 of txns, from (17) to (52)".
  std::string describe(const Range& range) const;
  // Likewise: "from (17) to (52)".
  std::string describe(TableId table, const KeyInterval& keys) const;

  const std::map<std::string, SnapshotTag>& tags() const { return tags_; }
  const SnapshotTag* tag(const std::string& name) const;
  // Whether a tag keeps the table there, or did until it was dropped. With no table, all tables.
  bool is_tagged(Epoch snapshot, TableId table) const;

  const Users& users() const { return users_; }

  void apply(const LayoutChange& change);
  // The one change that builds this layout from an empty one.
  LayoutChange as_change() const { return freeze().as_change(); }
  FrozenLayout freeze() const;

 private:
  using Ranges = absl::btree_map<RangeId, std::shared_ptr<const Range>>;
  // The two large parts, with their indexes.
  struct Members {
    std::map<NodeId, NodeInfo> nodes;
    absl::flat_hash_map<Address, NodeId> addresses;
    std::map<CellId, std::vector<NodeId>> cells;
  };
  struct Placed {
    Ranges ranges;
    std::map<TableId, absl::btree_map<Key, const Range*>> starts;
    std::map<TableId, absl::btree_set<Key>> span_starts;
    std::map<NodeId, absl::btree_set<RangeId>> held;
    absl::btree_map<HolderSet, size_t> holder_sets;  // With how many ranges each has.
  };

  static std::pair<RangeId, const Range&> unshared(const Ranges::value_type& entry) {
    return {entry.first, *entry.second};
  }
  Span::Cells cells_of(const Range& range) const;
  bool are_in_same_cells(const Range& one, const Range& other) const;
  void mend_spans_around(const Range& range);
  void put_node(const NodeInfo& node);
  void remove_node(NodeId id);
  void add_range(const Range& range);
  void remove_range(RangeId id);
  void keep_purge_of(const TableInfo& dropped);
  void clear_unfilled(const Clearing& clearing);

  Epoch version_;
  Epoch spans_version_;
  uint32_t protocol_ = kFirstRollingProtocol;
  uint64_t founding_ = 0;
  bool is_confirmed_ = false;
  CopyOnWrite<Members> members_;
  std::map<TableId, TableInfo> tables_;
  std::map<std::string, TableId, std::less<>> published_;  // By name.
  CopyOnWrite<Placed> placed_;
  std::vector<Emptying> emptyings_;
  std::map<std::string, SnapshotTag> tags_;
  Users users_;
  DroppedPurges dropped_purges_;
  LeasedTables leased_;
  // Indexes of the above.
  Epoch last_purge_;
  absl::btree_map<TableId, TableSize> sizes_;
  std::set<RangeId> parked_;
  std::set<NodeId> dedicated_;
  std::set<NodeId> in_maintenance_;
};

}  // namespace chunkwise
