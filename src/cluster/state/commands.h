// Everything that the log can be asked to do. Each command is conditional or idempotent, so that
// one which commits twice, or long after it was sent, does no harm. A command carries the settings
// that it depends on, since members must agree whatever their own settings are.
//
// The log stores a command under its name, and later releases must read it. So a released command
// only grows, by fields of a later format. A new one is sent only once its protocol is in force.
#pragma once

#include <chrono>
#include <optional>
#include <variant>

#include "base/error.h"
#include "base/protocol.h"
#include "cluster/chunk.h"
#include "cluster/layout.h"
#include "cluster/state/command_result.h"
#include "cluster/stream_info.h"
#include "cluster/user_orders.h"

namespace chunkwise {

// A known address keeps its id, cell and ranges, whatever became of its disk. A node that has
// joined sends it again when its software changes.
struct JoinNode {
  static constexpr std::string_view kName = "JoinNode.5";
  Address address;
  std::string domain;
  Incarnation incarnation;
  Incarnation replaces;  // What the layout has for this address, if anything.
  uint32_t cell_size = 0;
  uint32_t protocol = kProtocol;
  std::string machine;
  Software software;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(address, domain, incarnation, replaces, cell_size, protocol);
    if (archive.format() > 1) archive(machine);
    if (archive.format() > 4) archive(software);
  }
};

// Puts that protocol in force for good. Refused while any node's build does not speak it.
struct FinishUpgrade {
  static constexpr std::string_view kName = "FinishUpgrade";
  uint32_t protocol = 0;

  CW_FIELDS(protocol)
};

struct DrainNode {
  static constexpr std::string_view kName = "DrainNode";
  NodeId node;
  bool draining = true;

  CW_FIELDS(node, draining)
};

// Begins it for these nodes, or with None ends it. Refused if a range or the log would have no
// majority without all that are in maintenance or down.
struct SetMaintenance {
  static constexpr std::string_view kName = "SetMaintenance.2";
  std::set<NodeId> nodes;
  std::optional<Maintenance> maintenance;
  std::optional<Maintenance> replaces;  // If set, nodes that have another are left as they are.
  // As the sender knows them.
  std::set<NodeId> down;
  std::vector<NodeId> voters;

  CW_GROWN_FIELDS((nodes, maintenance, replaces), down, voters)
};

// From now on these nodes, and no others, are kept for the log alone.
struct DedicateNodes {
  static constexpr std::string_view kName = "DedicateNodes";
  std::set<NodeId> nodes;

  CW_FIELDS(nodes)
};

// Refused while the node holds a range or an intake chunk.
struct RemoveNode {
  static constexpr std::string_view kName = "RemoveNode";
  NodeId node;
  Incarnation incarnation;

  CW_FIELDS(node, incarnation)
};

// One set of holders for each equal run of new ranges, in key order. If there is none, or one has
// too few nodes or a node that takes no data, implied_runs takes their place; see placement.h.
using HolderRuns = std::vector<std::vector<NodeId>>;

// The new table has one range for each interval between `cuts`, spread over the cluster.
struct CreateTable {
  static constexpr std::string_view kName = "CreateTable.3";
  TableId id;  // Drawn at random, so that a repeat is known for one.
  std::string name;
  Schema schema;
  std::vector<Key> cuts;
  std::vector<NodeId> avoid;  // They seem to be down.
  std::string creator;        // A user, who gets every right on it.
  DraftId draft;              // If any.
  uint32_t quota = 0;         // Of tables that this user may have made, if any.
  HolderRuns holders;

  CW_REGROWN_FIELDS((id, name, schema, cuts, avoid, creator), (draft, quota), holders)
};

// Gives all the draft's tables their names, or none if one is taken. It may be taken by `replaces`,
// if that is still as it was made: it is then dropped, and its rights and its snapshots pass on. So
// the new table must have had no records before this epoch.
struct PublishDraft {
  static constexpr std::string_view kName = "PublishDraft";
  DraftId draft;
  TableId replaces;

  CW_FIELDS(draft, replaces)
};

// Adds to the users who are to appear with a draft's tables; see draft_users.h.
struct StageUsers {
  static constexpr std::string_view kName = "StageUsers.5";
  DraftId draft;
  std::map<std::string, UserInfo> users;
  std::map<TableId, std::string> creators;  // For whom the tables are to count.
  AccountsByName removed;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(draft, users, creators);
    if (archive.format() > 5) archive(removed);
  }
};

// Drops the draft's tables, unless it has been published.
struct DiscardDraft {
  static constexpr std::string_view kName = "DiscardDraft";
  DraftId draft;

  CW_FIELDS(draft)
};

// Cuts and spreads a table anew, if it has never been written to. Otherwise it does nothing.
struct PresplitTable {
  static constexpr std::string_view kName = "PresplitTable.2";
  TableId table;
  std::vector<Key> cuts;
  std::vector<NodeId> avoid;
  HolderRuns holders;

  CW_GROWN_FIELDS((table, cuts, avoid), holders)
};

struct DropTable {
  static constexpr std::string_view kName = "DropTable";
  TableId table;

  CW_FIELDS(table)
};

// Does nothing if the table has this very column.
struct AddColumn {
  static constexpr std::string_view kName = "AddColumn";
  TableId table;
  Column column;

  CW_FIELDS(table, column)
};

// Refused unless the table's rule was set in the epoch `replaces`, or is `rule` already.
struct SetRetention {
  static constexpr std::string_view kName = "SetRetention.2";
  TableId table;
  std::optional<RetentionRule> rule;
  Epoch replaces;
  int64_t time = 0;  // Of day, in seconds since 1970. A later one renews the same rule.

  CW_GROWN_FIELDS((table, rule, replaces), time)
};

// Deletes the records written through `checked` whose time is below `before`, if the table still
// has this rule and its last expiry is still that of the epoch `after`.
struct ExpireRecords {
  static constexpr std::string_view kName = "ExpireRecords.3";
  TableId table;
  RetentionRule rule;
  int64_t before = 0;
  Epoch after;
  std::optional<Epoch> checked;  // None in format 1, which took all that was written.
  // The table keeps the earlier expiries that a replica may need for its pending updates. Only the
  // earlier formats leave this off.
  bool waits_for_trim = false;

  CW_REGROWN_FIELDS((table, rule, before, after), (checked), waits_for_trim)
};

// Records the time of day for a rule that has no expiry to do so, unless it has been set anew.
struct NoteTime {
  static constexpr std::string_view kName = "NoteTime";
  TableId table;
  Epoch rule_set;
  int64_t time = 0;

  CW_FIELDS(table, rule_set, time)
};

// Names the snapshot of the epoch in which it commits. Refused if the name is taken.
struct AddTag {
  static constexpr std::string_view kName = "AddTag";
  std::string name;
  std::string owner;
  int64_t made = 0;  // As in SnapshotTag.
  int64_t expires = 0;

  CW_FIELDS(name, owner, made, expires)
};

// This and the next do nothing unless the name still stands for `snapshot`.
struct RemoveTag {
  static constexpr std::string_view kName = "RemoveTag";
  std::string name;
  Epoch snapshot;

  CW_FIELDS(name, snapshot)
};

// This time of day has come. The tag goes if it has expired by then.
struct AgeTag {
  static constexpr std::string_view kName = "AgeTag";
  std::string name;
  Epoch snapshot;
  int64_t time = 0;

  CW_FIELDS(name, snapshot, time)
};

// See Purge. Refused if a tag may see a record that `snapshot` does not, unless its owner may no
// longer read the table: the tag then loses the table.
struct PurgeTable {
  static constexpr std::string_view kName = "PurgeTable";
  TableId table;
  Epoch snapshot;

  CW_FIELDS(table, snapshot)
};

// The children keep the holders.
struct SplitRange {
  static constexpr std::string_view kName = "SplitRange";
  RangeId range;
  Epoch version;
  std::vector<Key> cuts;  // Rising, and strictly inside the range.

  CW_FIELDS(range, version, cuts)
};

// For neighbours with the same holders.
struct MergeRanges {
  static constexpr std::string_view kName = "MergeRanges";
  RangeId left;
  Epoch left_version;
  RangeId right;
  Epoch right_version;

  CW_FIELDS(left, left_version, right, right_version)
};

// A node's word that it durably holds a range through `synced`. See PrepareReplica.
struct ReplicaTicket {
  NodeId node;
  Incarnation incarnation;
  Epoch synced;

  CW_FIELDS(node, incarnation, synced)
};

// A move, a repair or a change in the number of copies. Refused if a ticket's node has restarted,
// or its copy is below the trim epoch. A holder may be removed without a replacement, as long as a
// majority of the usual copies is left on nodes that have not been left behind.
struct MoveRange {
  static constexpr std::string_view kName = "MoveRange";
  RangeId range;
  Epoch version;
  std::vector<NodeId> removed;
  std::vector<ReplicaTicket> added;

  CW_FIELDS(range, version, removed, added)
};

// Runs each of these by itself, in one epoch, and passes over those that are refused. A range that
// one has made or moved has that epoch as its version.
struct ChangeRanges {
  static constexpr std::string_view kName = "ChangeRanges";
  using Change = std::variant<SplitRange, MergeRanges, MoveRange>;
  std::vector<Change> changes;

  CW_FIELDS(changes)
};

struct BatchInfo {
  TableId table;
  BatchId id;
  std::string user;                      // Who must still have the right to write.
  std::string token;                     // As in ClientChange.
  std::optional<AdvanceStream> advance;  // Either both happen, or neither.
  bool may_delete = true;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(table, id);
    if (archive.format() > 1) archive(user, token);
    if (archive.format() > 2) archive(advance);
    if (archive.format() > 3) archive(may_delete);
  }
};

// The nodes that have synced a chunk. One that has restarted since may have lost it.
using Witnesses = std::map<NodeId, Incarnation>;

// Empties keys that have no copy left, of all that was written through this epoch. Other nodes take
// the place of the holders that are `gone`. Refused if a range has changed, or if a witness has
// restarted, since it may have done so on a disk with a copy. The `kept` chunks commit in the next
// epoch, before anything else. Refused if a write after `checked` ought to be among them.
struct GiveUpRanges {
  static constexpr std::string_view kName = "GiveUpRanges.5";
  struct Loss {
    RangeId range;
    Epoch version;
    KeySet keys;  // Nearly always all of the range's.

    CW_FIELDS(range, version, keys)
  };

  TableId table;
  std::vector<Loss> losses;
  Witnesses witnesses;  // All the nodes that should have had a copy, and those of `kept`.
  std::set<NodeId> gone;
  std::vector<NodeId> avoid;  // They seem to be down.
  Epoch checked;
  std::vector<ChunkInfo> kept;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(table, losses, witnesses, gone, avoid);
    if (archive.format() > 4) archive(checked, kept);
  }
};

struct CommitChunk {
  static constexpr std::string_view kName = "CommitChunk.5";
  ChunkInfo chunk;
  Witnesses witnesses;
  std::vector<BatchInfo> batches;  // In the chunk's order.
  uint32_t max_writers = 0;
  bool is_unvouched = false;  // As in CommittedChunk.

  template <class Archive>
  void serialize(Archive& archive) {
    archive(chunk, witnesses, batches, max_writers);
    if (archive.format() > 4) archive(is_unvouched);
  }
};

// What the job has read whose result a load saves.
struct LoadOrigin {
  Epoch snapshot;
  std::set<TableId> tables;

  CW_FIELDS(snapshot, tables)
};

// The parts of one page of a bulk load are synced on their holders. A page's first staging counts.
struct StagePage {
  static constexpr std::string_view kName = "StagePage.4";
  LoadId load;
  TableId table;
  uint64_t page = 0;
  std::vector<ChunkInfo> parts;
  std::vector<Witnesses> witnesses;  // Of each part.
  std::string user;
  LoadOrigin origin;
  bool may_delete = true;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(load, table, page, parts, witnesses);
    if (archive.format() > 1) archive(user);
    if (archive.format() > 3) archive(origin, may_delete);
  }
};

// Commits the load's pages in the order of their numbers, if it has exactly `pages` of them. This
// and the next are found alone only in logs of format 1.
struct CommitLoad {
  static constexpr std::string_view kName = "CommitLoad";
  LoadId load;
  uint64_t pages = 0;

  CW_FIELDS(load, pages)
};

// The same, but refused if the table has taken another load since the epoch `after`.
struct CommitNextLoad {
  static constexpr std::string_view kName = "CommitNextLoad";
  CommitLoad commit;
  Epoch after;

  CW_FIELDS(commit, after)
};

// A load is refused and abandoned if its table has taken another load, or any write, after these.
struct LoadFence {
  std::optional<Epoch> loads;
  std::optional<Epoch> writes;

  CW_FIELDS(loads, writes)
};

// CommitLoad, if the load is for `table` and its pages are numbered from 0. With no pages it only
// checks the fence.
struct FinishLoad {
  static constexpr std::string_view kName = "FinishLoad";
  CommitLoad commit;
  TableId table;  // None for any.
  LoadFence fence;
  Witnesses witnesses;                  // Of its parts.
  std::optional<PublishDraft> publish;  // In the same epoch, and either both or neither.

  CW_FIELDS(commit, table, fence, witnesses, publish)
};

// Gives an open load a hold on an interval that has all its keys; see key_holds.h.
struct HoldKeys {
  static constexpr std::string_view kName = "HoldKeys";
  LoadId load;
  TableId table;
  KeyInterval keys;

  CW_FIELDS(load, table, keys)
};

// The replicas have shown that none of a load's keys changed in the epochs (after, through].
struct CheckedEpochs {
  Epoch after;
  Epoch through;
  bool clears_hold = false;  // The load deletes all of the keys that it holds.

  template <class Archive>
  void serialize(Archive& archive) {
    archive(after, through);
    if (archive.format() >= format_of_protocol(kProtocolOf07)) archive(clears_hold);
  }
};

// FinishLoad, but it gets kStale unless the load's hold covers all the epochs that were not
// checked. It gets kSnapshotExpired if the replicas may have forgotten some of those that were.
struct FinishCheckedLoad {
  static constexpr std::string_view kName = "FinishCheckedLoad";
  FinishLoad finish;
  CheckedEpochs checked;

  CW_FIELDS(finish, checked)
};

// A commit that ends no hold. Batches that would are kHeld, and a load that would gets kStale.
struct UnlessHeld {
  static constexpr std::string_view kName = "UnlessHeld.5";  // It grows with what it holds.
  static constexpr uint32_t kFirstFormat = 3;
  std::variant<CommitChunk, FinishLoad> commit;

  CW_FIELDS(commit)
};

// The longest that a write or a load waits for holds, before it commits and so ends them.
inline constexpr std::chrono::seconds kPatienceForHolds{2};

// Does nothing to a load that has committed. With a table, it is refused for another table's load,
// and also ends a load whose first page is yet to come.
struct AbandonLoad {
  static constexpr std::string_view kName = "AbandonLoad.3";
  LoadId load;
  TableId table;
  std::string user;

  CW_REGROWN_FIELDS((load), (table), user)
};

// `to` has synced these chunks, and takes the place of `from` as their holder. With no `from` it
// is a further holder of those that have fewer than kCopies.
struct RehomeChunks {
  static constexpr std::string_view kName = "RehomeChunks";
  std::vector<ChunkRef> chunks;
  NodeId from;
  NodeId to;
  Incarnation incarnation;  // Of `to`.

  CW_FIELDS(chunks, from, to, incarnation)
};

// These chunks, which expire by `expiry`, may no longer commit or be staged. So a holder may drop
// any of them that the log does not have.
struct DisownChunks {
  static constexpr std::string_view kName = "DisownChunks";
  std::set<ChunkId> chunks;
  Epoch expiry;

  CW_FIELDS(chunks, expiry)
};

// Every holder in the layout of `layout_version` has synced `through`, but for those of the `stuck`
// ranges and those `left_behind`, which are a minority of each range's. The trim epoch stops short
// of what any later holder brought along. See NodeInfo::left_behind.
//
// Stuck ranges are parked, and other ranges no longer are. `kept` then takes the place of the
// trimmed chunks: it is everything for the stuck ranges in (after, through], in order.
struct Trim {
  static constexpr std::string_view kName = "Trim.5";
  Epoch after;  // The trim epoch that it replaces.
  Epoch through;
  Epoch layout_version;
  std::set<RangeId> stuck;
  std::vector<CommittedChunk> kept;
  std::vector<Witnesses> witnesses;
  std::set<NodeId> left_behind;
  std::set<NodeId> caught_up;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(after, through, layout_version, stuck, kept, witnesses);
    if (archive.format() > 4) archive(left_behind, caught_up);
  }
};

// For each user, the oldest snapshot in use. It is kept of all tables that the user may read.
using Readers = std::map<std::string, Epoch>;

// A node has one lease. Refused if `snapshot` of `table` has expired. With no `readers`, as in the
// earlier formats, it keeps that snapshot of all tables.
struct RenewLease {
  static constexpr std::string_view kName = "RenewLease.4";
  Incarnation owner;
  Epoch snapshot;
  uint64_t sequence = 0;   // One that a later renewal has overtaken changes nothing.
  std::set<Epoch> tagged;  // Others that it uses, whose tags must stay even if they are removed.
  TableId table;
  Readers readers;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(owner, snapshot);
    if (archive.format() > 1) archive(sequence);
    if (archive.format() > 3) archive(tagged, table, readers);
  }
};

// Ends the leases last renewed by `floor`, and moves each table's oldest snapshot as near to it as
// the others allow.
struct AdvanceRetention {
  static constexpr std::string_view kName = "AdvanceRetention";
  Epoch floor;

  CW_FIELDS(floor)
};

// Refused unless the users are still at `change.version`.
struct ChangeUsers {
  static constexpr std::string_view kName = "ChangeUsers.5";
  UsersChange change;

  CW_FIELDS(change)
};

// Refused unless the user is still as `before`, and no user of that name has been removed. None is
// no user. From protocol 7, UserOrder takes its place.
struct EditUser {
  static constexpr std::string_view kName = "EditUser.5";
  std::string name;
  std::optional<UserInfo> before;
  std::optional<UserInfo> after;

  CW_FIELDS(name, before, after)
};

using ChangeId = Id<struct ChangeTag>;

// One sending of a change that a client has asked for. All its attempts have the same id.
struct ChangeAttempt {
  ChangeId id;
  uint64_t number = 0;        // It rises with each retry.
  Epoch first_tried_after;    // It had committed before the first attempt was sent,
  bool may_be_older = false;  // unless the client did not say, and this is when it arrived.
  std::string user;           // Among whose changes it is remembered.

  CW_GROWN_FIELDS((id, number, first_tried_after, may_be_older), user)
};

struct ClientChange {
  ChangeAttempt attempt;
  // The user must still have this right on the table. With no table, kAdmin is for administrators.
  std::string user;
  TableId table;
  Right right = Right::kNone;
  uint64_t note = 0;  // What the answer to a retry needs, such as the number of records saved.
  // What it sets, such as one table's retention, if another change may set that too. With
  // `must_be_latest`, it gets kCancelled if one has since its first attempt.
  ChangeId setting;
  bool must_be_latest = false;
  std::string token;  // If any, one that must not have been revoked; see Users::is_revoked.

  CW_FIELDS(attempt, user, table, right, note, setting, must_be_latest, token)
};

// Runs `command`, unless some attempt has made this change or has been ended; see outcomes.h.
// A change with no id is harmless to repeat: only its user's rights are checked.
struct MakeChange {
  static constexpr std::string_view kName = "MakeChange.2";
  ClientChange change;
  Bytes command;  // Empty if there is nothing to do now, so that a late copy does nothing either.

  CW_FIELDS(change, command)
};

// From now on this attempt and the earlier ones cannot make their change. It gives the outcome if
// one already has.
struct EndAttempt {
  static constexpr std::string_view kName = "EndAttempt.2";
  ChangeAttempt attempt;

  CW_FIELDS(attempt)
};

// Runs `command`, unless what it adds to the log's state would not fit a node with this much
// memory, or its user's share of that; see layout_size.h and loads.h.
struct WithinRoom {
  static constexpr std::string_view kName = "WithinRoom";
  uint64_t node_memory = 0;
  Bytes command;

  CW_FIELDS(node_memory, command)
};

using Command = std::variant<
    JoinNode, FinishUpgrade, DrainNode, DedicateNodes, ChangeUsers, EditUser, RemoveNode,
    CreateTable, PresplitTable, DropTable, AddColumn, SetRetention, ExpireRecords, SplitRange,
    MergeRanges, MoveRange, CommitChunk, StagePage, CommitLoad, AbandonLoad, RehomeChunks,
    DisownChunks, Trim, RenewLease, AdvanceRetention, CommitNextLoad, PublishDraft, DiscardDraft,
    FinishLoad, MakeChange, EndAttempt, NoteTime, HoldKeys, FinishCheckedLoad, UnlessHeld,
    GiveUpRanges, SetMaintenance, AddStream, RemoveStream, AdvanceStream, AddTag, RemoveTag, AgeTag,
    PurgeTable, WithinRoom, StageUsers, ChangeRanges, StreamEnd, UserOrder>;

// The command, but refused unless the permit's user, if any, still has its right and its token.
Command if_allowed(const ClientChange& permit, Command command);

Bytes encode_command(const Command& command);
// Throws kInvalidInput, naming the command, if this build does not know it.
Command decode_command(std::string_view bytes);

}  // namespace chunkwise
