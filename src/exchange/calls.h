// What nodes ask of each other to gather and read scratch tables. Plain values.
#pragma once

#include "exchange/placement.h"
#include "io/rpc.h"
#include "rows/deal.h"

namespace chunkwise::exchange {

// A call for the node `to`. Any other node that gets it passes it on (courier.h).
template <class Body>
struct Letter {
  static constexpr std::string_view kMethod = Body::kMethod;
  static constexpr bool kCancellable = true;
  using Reply = typename Body::Reply;

  NodeId to;
  Body body;

  CW_FIELDS(to, body)
};

// Calls for several nodes of one cell, which the first of them makes.
template <class Body>
struct Mail {
  static constexpr std::string_view kMethod = Body::kMailMethod;
  using Reply = std::vector<typename Body::Reply>;

  std::vector<Letter<Body>> letters;

  CW_FIELDS(letters)
};

// One step of gathering a table. A node takes each step once, however often it is asked.
struct Step {
  Inventory inventory;
  ScratchId table;
  Schema schema;
  uint64_t id = 0;  // Drawn by the sender, but zero for the sort.

  CW_FIELDS(inventory, table, schema, id)
};

// A node keeps the rows that it is sent in numbered inboxes: one for its own keys, one for those of
// its whole cell, and one for any keys from its neighbours.
inline constexpr uint32_t kOwnInbox = 0;
inline constexpr uint32_t kRelayInbox = 1;
inline constexpr uint32_t kCollectorInbox = 2;

// The rows that a step reads.
struct Input {
  std::vector<RowRun> runs;
  std::optional<ColumnIndex> position;
  std::optional<uint32_t> inbox;

  CW_FIELDS(runs, position, inbox)
};

struct Target {
  NodeId node;
  uint32_t inbox = kOwnInbox;

  CW_FIELDS(node, inbox)
};

struct Dealt {
  rows::Sample sample;
  std::map<NodeId, uint64_t> rows;  // By the target that got them.

  CW_FIELDS(sample, rows)
};

// Samples the input. If there are targets it then uses it up, and sends each row to the one for its
// keys.
struct Deal {
  static constexpr std::string_view kMethod = "exchange.deal";
  static constexpr std::string_view kMailMethod = "exchange.deal_in_cell";
  using Reply = Dealt;

  Step step;
  Input input;
  std::vector<Key> cuts;
  std::vector<Target> targets;  // One more.
  uint32_t sampled_keys = 0;    // At most.

  CW_FIELDS(step, input, cuts, targets, sampled_keys)
};

struct Deliver {
  static constexpr std::string_view kMethod = "exchange.deliver";
  using Reply = Empty;

  Step step;
  uint32_t inbox = kOwnInbox;
  std::vector<PackedRows> rows;

  CW_FIELDS(step, inbox, rows)
};

// Makes the node's parts of the table, unless it has.
struct Sort {
  static constexpr std::string_view kMethod = "exchange.sort";
  static constexpr std::string_view kMailMethod = "exchange.sort_in_cell";
  using Reply = uint64_t;  // Rows.

  Step step;
  Unsorted unsorted;
  std::optional<ColumnIndex> position;
  uint64_t joined_bytes = 0;

  // None if `node` is known to have its parts.
  static std::optional<Sort> on(NodeId node, const Inventory& inventory, const Placement& table) {
    const auto found = table.unsorted.find(node);
    if (found == table.unsorted.end()) return std::nullopt;
    return Sort{
        {inventory, table.table, table.schema}, found->second, table.position, table.joined_bytes};
  }

  CW_FIELDS(step, unsorted, position, joined_bytes)
};

// The segment of the part that has `key`. A node other than its owner fetches and keeps a copy.
struct FetchPart {
  static constexpr std::string_view kMethod = "exchange.fetch_part";
  using Reply = Bytes;

  Inventory inventory;
  ScratchId table;
  NodeId owner;
  Key key;
  std::optional<Sort> sort;  // The owner's.

  CW_FIELDS(inventory, table, owner, key, sort)
};

// A node other than the driver's fetches and keeps all of it.
struct FetchAnnex {
  static constexpr std::string_view kMethod = "exchange.fetch_annex";
  static constexpr uint64_t kSliceBytes = 1 << 20;
  using Reply = Bytes;

  Inventory inventory;
  Annex annex;
  uint64_t offset = 0;

  CW_FIELDS(inventory, annex, offset)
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
  static constexpr std::string_view kMailMethod = "exchange.free_space_in_cell";
  using Reply = bool;  // Whether the node had anything.

  SpaceId space;

  CW_FIELDS(space)
};

}  // namespace chunkwise::exchange
