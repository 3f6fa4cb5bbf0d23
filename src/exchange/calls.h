// What nodes ask of each other to make and read scratch tables and broadcasts. Plain values.
#pragma once

#include "exchange/placement.h"
#include "io/rpc.h"
#include "rows/deal.h"

namespace chunkwise::exchange {

// A call for the node `to`. Any other node that gets it passes it on (router.h).
template <class Body>
struct Routed {
  static constexpr std::string_view kMethod = Body::kMethod;
  static constexpr bool kOneBuild = true;
  static constexpr bool kCancellable = true;
  using Reply = typename Body::Reply;

  NodeId to;
  Body body;

  CW_FIELDS(to, body)
};

// Calls for several nodes of one cell, which one of them makes.
template <class Body>
struct RoutedBatch {
  static constexpr std::string_view kMethod = Body::kBatchMethod;
  static constexpr bool kOneBuild = true;
  using Reply = std::vector<typename Body::Reply>;

  std::vector<Routed<Body>> calls;

  CW_FIELDS(calls)
};

// Some work on a table. A node takes each step once, however often it is asked.
struct Step {
  Inventory inventory;
  ScratchId table;
  Schema schema;
  uint64_t id = 0;

  CW_FIELDS(inventory, table, schema, id)
};

// Each table has one step of these two. Deliveries draw their ids.
inline constexpr uint64_t kSortStep = 0;
inline constexpr uint64_t kShuffleStep = 1;

// A node's runs of one table.
struct Input {
  std::vector<RowRun> runs;
  std::optional<ColumnIndex> position;

  CW_FIELDS(runs, position)
};

// Up to `keys` keys that stand for the input's rows.
struct SampleRuns {
  static constexpr std::string_view kMethod = "exchange.sample";
  static constexpr std::string_view kBatchMethod = "exchange.sample_in_cell";
  using Reply = rows::Sample;

  Step step;
  Input input;
  uint32_t keys = 0;

  CW_FIELDS(step, input, keys)
};

struct Target {
  NodeId node;
  bool is_owner = true;  // Otherwise it is to pass the rows on.

  auto operator<=>(const Target&) const = default;
  CW_FIELDS(node, is_owner)
};

struct Route {
  std::vector<Key> cuts;
  std::vector<Target> targets;  // One more, or none.

  // Sends the keys from `begin` on to `target`. The first call's `begin` is not used.
  void append(const Key& begin, Target target) {
    if (!targets.empty() && targets.back() == target) return;
    if (!targets.empty()) cuts.push_back(begin);
    targets.push_back(target);
  }

  CW_FIELDS(cuts, targets)
};

using RowCounts = std::map<NodeId, uint64_t>;  // By owner. Those folded away have no node.

// Sends each row of the input to the target for its key. Meanwhile it passes on what the
// `upstream` senders give it.
struct Shuffle {
  static constexpr std::string_view kMethod = "exchange.shuffle";
  static constexpr std::string_view kBatchMethod = "exchange.shuffle_in_cell";
  using Reply = RowCounts;

  Step step;
  Input input;
  Route route;
  std::vector<NodeId> upstream;
  Route onward;
  std::vector<KeyInterval> onward_keys;  // Those of the owners that it serves. They rise.
  uint64_t onward_bytes = 0;             // About what it will pass on.
  uint32_t senders = 1;                  // That a target may have at once.
  uint32_t hash_parts = 0;               // As in the table's Blocking.
  RowFolds folds;

  CW_FIELDS(step, input, route, upstream, onward, onward_keys, onward_bytes, senders, hash_parts,
            folds)
};

struct Deliver {
  static constexpr std::string_view kMethod = "exchange.deliver";
  using Reply = Empty;

  Step step;
  bool is_for_owner = true;
  std::vector<PackedRows> rows;
  bool is_last = false;  // All else from this sender has arrived.

  CW_FIELDS(step, is_for_owner, rows, is_last)
};

// Whether the node's own rows of the table have all been delivered.
struct HasSent {
  static constexpr std::string_view kMethod = "exchange.has_sent";
  using Reply = bool;

  Inventory inventory;
  ScratchId table;

  CW_FIELDS(inventory, table)
};

// Makes the node's parts of a table, unless it has.
struct Sort {
  static constexpr std::string_view kMethod = "exchange.sort";
  static constexpr std::string_view kBatchMethod = "exchange.sort_in_cell";
  using Reply = RowCounts;

  Step step;
  Unsorted unsorted;
  std::optional<ColumnIndex> position;
  Blocking blocking;

  // None if `node` is known to have its parts.
  static std::optional<Sort> on(NodeId node, const Inventory& inventory, const Placement& table) {
    const auto found = table.unsorted.find(node);
    if (found == table.unsorted.end()) return std::nullopt;
    return Sort{{inventory, table.table, table.schema, kSortStep},
                found->second,
                table.position,
                table.blocking};
  }

  CW_FIELDS(step, unsorted, position, blocking)
};

// A segment with the rows of the part that has `key`, or at least those in `within`.
struct FetchPart {
  static constexpr std::string_view kMethod = "exchange.fetch_part";
  using Reply = Bytes;

  Inventory inventory;
  ScratchId table;
  Key key;
  KeyInterval within;
  std::optional<Sort> sort;
  NodeId owner;
  // If set, the owner's counterpart is asked, and fetches these keys for its whole cell.
  std::optional<KeyInterval> mirrored;

  CW_FIELDS(inventory, table, key, within, sort, owner, mirrored)
};

struct FetchSlice {
  static constexpr std::string_view kMethod = "exchange.fetch_slice";
  using Reply = Bytes;

  Inventory inventory;
  Broadcast broadcast;
  uint64_t slice = 0;
  std::vector<NodeId> above;  // The mirrors between the driver's node and the one that is asked.

  CW_FIELDS(inventory, broadcast, slice, above)
};

// For the driver's node.
struct TakeInventory {
  static constexpr std::string_view kMethod = "exchange.take_inventory";
  using Reply = std::optional<Inventory>;  // None once the job has ended.

  SpaceId space;

  CW_FIELDS(space)
};

struct FreeSpace {
  static constexpr std::string_view kMethod = "exchange.free_space";
  static constexpr std::string_view kBatchMethod = "exchange.free_space_in_cell";
  using Reply = bool;  // Whether the node had anything.

  SpaceId space;

  CW_FIELDS(space)
};

}  // namespace chunkwise::exchange
