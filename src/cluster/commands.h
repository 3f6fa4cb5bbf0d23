// Everything that the log can be asked to do. Each command is conditional or idempotent, so that
// one which commits twice, or long after it was sent, does no harm. A command carries the settings
// that it depends on, since members must agree whatever their own settings are.
#pragma once

#include <optional>
#include <variant>

#include "base/error.h"
#include "cluster/chunk.h"
#include "cluster/layout.h"

namespace chunkwise {

// A known address keeps its id, cell and ranges, whatever became of its disk.
struct JoinNode {
  Address address;
  std::string domain;
  Incarnation incarnation;
  Incarnation replaces;  // What the layout has for this address, if anything.
  uint32_t cell_size = 0;

  CW_FIELDS(address, domain, incarnation, replaces, cell_size)
};

struct DrainNode {
  NodeId node;
  bool draining = true;

  CW_FIELDS(node, draining)
};

// Refused while the node holds a range or an intake chunk.
struct RemoveNode {
  NodeId node;
  Incarnation incarnation;

  CW_FIELDS(node, incarnation)
};

// The new table has one range for each interval between `cuts`, spread over the cluster.
struct CreateTable {
  TableId id;  // Drawn at random, so that a repeat is known for one.
  std::string name;
  Schema schema;
  std::vector<Key> cuts;
  std::vector<NodeId> avoid;  // They seem to be down.

  CW_FIELDS(id, name, schema, cuts, avoid)
};

// Cuts and spreads a table anew, if it has never been written to. Otherwise it does nothing.
struct PresplitTable {
  TableId table;
  std::vector<Key> cuts;
  std::vector<NodeId> avoid;

  CW_FIELDS(table, cuts, avoid)
};

struct DropTable {
  TableId table;

  CW_FIELDS(table)
};

// The children keep the holders.
struct SplitRange {
  RangeId range;
  Epoch version;
  std::vector<Key> cuts;  // Rising, and strictly inside the range.

  CW_FIELDS(range, version, cuts)
};

// For neighbours with the same holders.
struct MergeRanges {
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
// or its copy is below the trim epoch. The range may not end up with fewer holders than it had.
struct MoveRange {
  RangeId range;
  Epoch version;
  std::vector<NodeId> removed;
  std::vector<ReplicaTicket> added;

  CW_FIELDS(range, version, removed, added)
};

// Commits an intake chunk, or all the parts of a bulk load.
struct CommitChunks {
  std::vector<ChunkInfo> chunks;
  std::vector<BatchId> batches;  // In the intake chunk's order. A load is one batch.
  uint64_t max_untrimmed_bytes = 0;
  uint32_t max_writers = 0;

  CW_FIELDS(chunks, batches, max_untrimmed_bytes, max_writers)
};

// `to` has synced these chunks, and takes the place of `from` as their holder.
struct RehomeChunks {
  std::vector<ChunkId> chunks;
  NodeId from;
  NodeId to;
  Incarnation incarnation;  // Of `to`.

  CW_FIELDS(chunks, from, to, incarnation)
};

// Every holder in the layout of `layout_version` has synced `through`. The trim epoch stops short
// of what any later holder brought along.
struct Trim {
  Epoch through;
  Epoch layout_version;

  CW_FIELDS(through, layout_version)
};

// Keeps `snapshot` readable. A node has one lease, for the oldest snapshot that it uses.
struct RenewLease {
  Incarnation owner;
  Epoch snapshot;

  CW_FIELDS(owner, snapshot)
};

// Ends the leases last renewed by `floor`, and moves the retention epoch as near to it as the
// others allow.
struct AdvanceRetention {
  Epoch floor;

  CW_FIELDS(floor)
};

using Command = std::variant<JoinNode, DrainNode, RemoveNode, CreateTable, PresplitTable, DropTable,
                             SplitRange, MergeRanges, MoveRange, CommitChunks, RehomeChunks, Trim,
                             RenewLease, AdvanceRetention>;

struct CommandResult {
  Epoch epoch;  // In which it was applied or refused.
  std::optional<ErrorCode> refusal;
  std::string reason;
  // For CommitChunks: each batch's first epoch, or none if it is too old to be remembered.
  std::vector<Epoch> batch_epochs;

  void throw_if_refused() const {
    if (refusal) throw Error(*refusal, "{}", reason);
  }

  CW_FIELDS(epoch, refusal, reason, batch_epochs)
};

}  // namespace chunkwise
