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
  uint64_t id = 0;  // Drawn by the sender.

  CW_FIELDS(inventory, table, schema, id)
};

// A node keeps the rows that it is sent in numbered inboxes. One is for its own keys, and one
// for those of its whole cell.
inline constexpr uint32_t kOwnInbox = 0;
inline constexpr uint32_t kRelayInbox = 1;

// The rows that a step reads.
struct Input {
  std::vector<RowRun> runs;
  std::optional<ColumnIndex> position;
  std::optional<uint32_t> inbox;

  CW_FIELDS(runs, position, inbox)
};

struct TakeSample {
  static constexpr std::string_view kMethod = "exchange.take_sample";
  static constexpr std::string_view kMailMethod = "exchange.take_sample_in_cell";
  using Reply = rows::Sample;

  Step step;
  Input input;
  uint32_t most_keys = 0;

  CW_FIELDS(step, input, most_keys)
};

struct Target {
  NodeId node;
  uint32_t inbox = kOwnInbox;

  CW_FIELDS(node, inbox)
};

// Uses up the input, and sends each row to the target for its keys.
struct Deal {
  static constexpr std::string_view kMethod = "exchange.deal";
  static constexpr std::string_view kMailMethod = "exchange.deal_in_cell";
  using Reply = uint64_t;  // Bytes.

  Step step;
  Input input;
  std::vector<Key> cuts;
  std::vector<Target> targets;  // One more.

  CW_FIELDS(step, input, cuts, targets)
};

struct Deliver {
  static constexpr std::string_view kMethod = "exchange.deliver";
  using Reply = Empty;

  Step step;
  uint32_t inbox = kOwnInbox;
  RecordBatch rows;

  CW_FIELDS(step, inbox, rows)
};

// Uses up the input, and makes the node's parts of the table.
struct Sort {
  static constexpr std::string_view kMethod = "exchange.sort";
  static constexpr std::string_view kMailMethod = "exchange.sort_in_cell";
  using Reply = uint64_t;  // Rows.

  Step step;
  Input input;
  std::vector<KeyInterval> keys;  // Rising.
  uint64_t joined_bytes = 0;

  CW_FIELDS(step, input, keys, joined_bytes)
};

// The segment of the part that has `key`. A node other than its owner fetches and keeps a copy.
struct FetchPart {
  static constexpr std::string_view kMethod = "exchange.fetch_part";
  using Reply = Bytes;

  Inventory inventory;
  ScratchId table;
  NodeId owner;
  Key key;

  CW_FIELDS(inventory, table, owner, key)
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
