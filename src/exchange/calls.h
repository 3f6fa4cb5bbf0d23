// What nodes ask of each other to make and read scratch tables and broadcasts. Plain values.
#pragma once

#include "exchange/placement.h"
#include "io/rpc.h"

namespace chunkwise::exchange {

// A call for the node `to`. Any other node that gets it passes it on (router.h).
template <class Body>
struct Routed {
  static constexpr std::string_view kMethod = Body::kMethod;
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

enum class StepKind : uint8_t { kShuffle, kSort, kBackUp, kResend };

// Of the one step of that kind for `owner`'s rows. Deliveries draw theirs.
constexpr uint64_t step_id(StepKind kind, NodeId owner = {}) {
  return uint64_t{static_cast<uint8_t>(kind)} << 32 | owner.value;
}

// A node's runs of one table.
struct Input {
  std::vector<RowRun> runs;
  std::optional<ColumnIndex> position;
  Retention retention = Retention::kNone;

  CW_FIELDS(runs, position, retention)
};

// A node has an inbox for each owner whose rows it is sent: itself, or a node that it stands in
// for.
struct Target {
  NodeId node;   // None: the rows are not sent.
  NodeId owner;  // None: `node` is to pass them on.

  auto operator<=>(const Target&) const = default;
  CW_FIELDS(node, owner)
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

using RowCounts = std::map<NodeId, uint64_t>;  // By owner.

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
  uint32_t senders = 1;      // That a target may have at once.
  bool is_optional = false;  // It does nothing if the runs are gone.

  CW_FIELDS(step, input, route, upstream, onward, senders, is_optional)
};

struct Deliver {
  static constexpr std::string_view kMethod = "exchange.deliver";
  using Reply = Empty;

  Step step;
  NodeId owner;
  std::vector<PackedRows> rows;
  bool is_last = false;  // All else from this sender has arrived.
  Bytes compressed;      // If not empty, it has the rows.

  CW_FIELDS(step, owner, rows, is_last, compressed)
};

// Whether the node's own rows of the table have all been delivered.
struct HasSent {
  static constexpr std::string_view kMethod = "exchange.has_sent";
  using Reply = bool;

  Inventory inventory;
  ScratchId table;

  CW_FIELDS(inventory, table)
};

// Makes the parts of `owner`'s keys, unless the node has.
struct Sort {
  static constexpr std::string_view kMethod = "exchange.sort";
  static constexpr std::string_view kBatchMethod = "exchange.sort_in_cell";
  using Reply = RowCounts;

  Step step;
  NodeId owner;
  Input input;
  std::vector<KeyInterval> keys;
  uint64_t rows = 0;
  uint64_t joined_bytes = 0;

  static Sort of(NodeId owner, const Unsorted& unsorted, const Inventory& inventory,
                 const Placement& table) {
    return {{inventory, table.table, table.schema, step_id(StepKind::kSort, owner)},
            owner,
            {unsorted.runs, table.position, table.retention},
            unsorted.keys,
            unsorted.rows,
            table.joined_bytes};
  }

  // None if `node` is known to have its parts.
  static std::optional<Sort> on(NodeId node, const Inventory& inventory, const Placement& table) {
    const auto found = table.unsorted.find(node);
    if (found == table.unsorted.end()) return std::nullopt;
    return of(node, found->second, inventory, table);
  }

  CW_FIELDS(step, owner, input, keys, rows, joined_bytes)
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
  bool is_compressed = false;  // The reply.

  CW_FIELDS(inventory, table, key, within, sort, is_compressed)
};

struct FetchSlice {
  static constexpr std::string_view kMethod = "exchange.fetch_slice";
  using Reply = Bytes;

  Inventory inventory;
  Broadcast broadcast;
  uint64_t slice = 0;
  bool is_mirror = false;  // The node that is asked keeps this slice for its cell.

  CW_FIELDS(inventory, broadcast, slice, is_mirror)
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
