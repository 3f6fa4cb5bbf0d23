// Whose scratch tables are whose, and where they lie. Plain values.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/key.h"
#include "base/scratch.h"

namespace chunkwise::exchange {

// One attempt at one job. The nodes draw it and attach it; job code never sees one.
struct SpaceId {
  NodeId driver;
  uint64_t number = 0;

  auto operator<=>(const SpaceId&) const = default;
  CW_FIELDS(driver, number)
};

// What a job still needs. It rides on the job's messages, and a node frees whatever it leaves out.
struct Inventory {
  SpaceId space;
  uint64_t version = 0;
  std::vector<ScratchId> tables;  // Rising.
  // Runs that were written in an earlier one have been dropped, unless a table still waits for
  // them.
  uint64_t run_generation = 0;
  std::vector<uint64_t> waiting_generations;
  int64_t age_nanoseconds = 0;  // What starting the job again would cost.
  // Nodes that earlier attempts lost state on. One may answer the driver's node and not its peers.
  std::set<NodeId> avoided;
  uint32_t losses = 0;  // That have made the job start again, since its last checkpoint.
  uint64_t crew = 0;    // Only its nodes may keep the job's rows; see cluster/software.h.

  bool keeps_runs_of(uint64_t generation) const;

  CW_FIELDS(space, version, tables, run_generation, waiting_generations, age_nanoseconds, avoided,
            losses, crew)
};

// Names a round's large arguments (broadcast.h).
struct Broadcast {
  uint64_t checksum = 0;
  uint64_t bytes = 0;
  uint64_t slice_bytes = 0;
  // How many of each its readers take up, counting from the driver's node. With none, each reader
  // fetches it plain from there.
  uint64_t cells = 0;
  uint64_t seats = 0;

  bool is_mirrored() const { return cells > 0; }
  uint64_t slices() const { return (bytes + slice_bytes - 1) / slice_bytes; }

  bool operator==(const Broadcast&) const = default;
  CW_FIELDS(checksum, bytes, slice_bytes, cells, seats)
};

// The pieces whose runs one node has copies of (jobs/small_runs.h).
struct RunCopies {
  NodeId node;
  Incarnation incarnation;
  std::vector<uint64_t> pieces;

  CW_FIELDS(node, incarnation, pieces)
};

// What a node has yet to sort into its parts of a table, along with the rows that it was sent.
struct Unsorted {
  std::vector<RowRun> runs;
  std::vector<KeyInterval> keys;  // Rising.
  uint64_t rows = 0;              // In all.

  CW_FIELDS(runs, keys, rows)
};

// How a node cuts its rows of a table into blocks.
struct Blocking {
  uint64_t joined_bytes = 0;  // As in the GatherRequest.
  bool has_buckets = false;   // Rows that are not sorted are left so.
  uint32_t hash_parts = 0;    // If not 0, all nodes cut the hashes into this many even parts.

  CW_FIELDS(joined_bytes, has_buckets, hash_parts)
};

// A table's keys in intervals, each on one node. A node may have several.
struct Placement {
  ScratchId table;
  Schema schema;
  std::vector<NodeId> nodes;  // In key order.
  std::vector<Key> cuts;      // One fewer.
  bool whole_keys = false;
  // A node sorts when the table is first read, which saves asking it to. These may not have yet.
  std::map<NodeId, Unsorted> unsorted;
  std::optional<ColumnIndex> position;  // As in the GatherRequest.
  Blocking blocking;

  size_t index_at(const Key& key) const;
  KeyInterval interval(size_t index) const;
  // `runs` cut where the node changes and trimmed to `keys`, with each one's node, in key order.
  std::vector<std::pair<NodeId, KeyInterval>> divide(std::span<const KeyInterval> runs,
                                                     const KeySet& keys) const;
  // A shorter placement, which is right for `runs` and for the rows that they join, and has what
  // `readers` must sort.
  Placement narrow(std::span<const KeyInterval> runs, std::span<const NodeId> readers = {}) const;

  CW_FIELDS(table, schema, nodes, cuts, whole_keys, unsorted, position, blocking)
};

struct PlacedSide {
  Placement placement;
  std::vector<ColumnIndex> columns;
  // It has too few owners to serve every holder, so one node of each cell fetches for the rest.
  bool is_mirrored = false;
  std::vector<KeyInterval> cell_runs;  // Then, those of the order that the cell's head was given.

  CW_FIELDS(placement, columns, is_mirrored, cell_runs)
};

// A Source, with all that a node needs to find it and to keep the runs that its pieces write.
struct PlacedSource {
  Inventory inventory;
  std::optional<Placement> table;  // None: the job's own.
  std::vector<PlacedSide> sides;
  uint32_t own_columns = 0;  // Those before the sides'.

  PlacedSource narrow(std::span<const KeyInterval> runs) const;

  CW_FIELDS(inventory, table, sides, own_columns)
};

}  // namespace chunkwise::exchange
