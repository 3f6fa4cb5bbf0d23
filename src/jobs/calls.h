// What nodes ask of each other to run a round: the driver's node asks one head in each cell, and a
// head asks the holders in its cell. Plain values.
#pragma once

#include "catalog/ledger.h"
#include "exchange/placement.h"
#include "io/rpc.h"
#include "jobs/executor.h"
#include "jobs/job_progress.h"

namespace chunkwise::jobs {

// What all parts of a round have in common.
struct Round {
  std::string user;
  TableId table;
  Epoch snapshot;
  PieceCode code;
  // If there is one, `code` has only the start of the arguments, and then this name.
  std::optional<exchange::Broadcast> broadcast;
  // Or else it may have this much of their start, and then all of them, compressed.
  std::optional<uint32_t> packed_from;
  MachineCode machine_code;
  std::string libraries;
  std::vector<ColumnBounds> bounds;
  bool keep_cuts = false;
  bool merge = false;
  bool is_paged = false;  // As Thrift::kPages.
  bool relay = false;
  // If not 0 there is no program, and each body is a Page of at most this many records.
  uint64_t page_records = 0;
  uint64_t page_bytes = 0;             // About the most in one.
  uint64_t page_room = 0;              // As PageRequest::room.
  std::optional<Epoch> changed_after;  // As in ReadPoint.
  std::optional<KeySample> sample;
  // How much earlier its job began.
  int64_t seniority_nanoseconds = 0;
  int64_t began_nanoseconds = 0;  // By the clock of the driver's node.
  JobId job;
  uint64_t number = 0;            // Among the job's rounds, from 1.
  exchange::PlacedSource source;  // It is sent apart, with only what the share needs.

  // Its job has had several, and waits for each in turn. By its age, it hardly queues.
  bool is_late() const { return number > 2; }

  // The program and its machine code are sent apart too, and only to a node that lacks them.
  CW_FIELDS(user, table, snapshot, code.arguments, code.columns, broadcast, packed_from, libraries,
            bounds, keep_cuts, merge, is_paged, relay, page_records, page_bytes, page_room,
            changed_after, sample, seniority_nanoseconds, began_nanoseconds, job, number)
};

using RoundPtr = std::shared_ptr<const Round>;

// The part of a round that one node is asked for.
struct Share {
  // In key order. Inside a run, `keys` are all of the round's keys, so results there can be merged.
  std::vector<KeyInterval> runs;
  KeySet keys;
  std::map<Key, Bytes> seeds;

  // `part` is in key order, and each of its runs is inside one of this share's.
  Share narrow(std::vector<KeyInterval> part) const;

  CW_FIELDS(runs, keys, seeds)
};

// What one node last said of itself, with what it has been given since (cell_load.h).
struct LoadReport {
  NodeId node;
  uint64_t version = 0;  // By that node's clock.
  float age = 0;         // In seconds, as is the backlog.
  float backlog = 0;
  float slowness = 0;
  uint32_t comparisons = 0;  // That its slowness comes from.

  CW_FIELDS(node, version, age, backlog, slowness, comparisons)
};

struct LoadReports {
  CellId cell;
  std::vector<LoadReport> nodes;

  CW_FIELDS(cell, nodes)
};

struct Order {
  RoundPtr round;
  Share share;
  Time deadline;
  Epoch layout;                // The version that the sender planned with.
  std::vector<NodeId> silent;  // Nodes that the sender has given up on.
  // How long its keys have waited elsewhere, which they need not do again.
  int64_t waited_nanoseconds = 0;
  uint64_t ticket = 0;           // If not 0, a Recall may name it.
  double predicted_seconds = 0;  // Of one core, by its head.
  // How many even shares it is. A job's size is judged by one, so that all its holders agree.
  double concentration = 1;
};

using ProgramName = std::array<uint8_t, 16>;  // As in programs.h. Zeros if it has none.

// An Order between nodes, whose clocks differ.
struct SentOrder {
  Order order;
  int64_t nanoseconds_left = 0;
  ProgramName program_name{};
  Bytes packed_program;  // Empty if the name should do. The round travels without it.
  uint64_t name = 0;     // Random, for HasOrder.
  LoadReports loads;
  exchange::PlacedSource source;         // What the share needs of the round's.
  Bytes packed_share;                    // If not empty, it stands for the order's.
  std::vector<exchange::SpaceId> ended;  // As in exchange/ended_jobs.h.

  void save(Encoder& encoder) const;
  void load(Decoder& decoder);
};

// Keys that a node could not serve just now.
struct Refusal {
  KeyInterval keys;
  ErrorCode code = ErrorCode::kStale;
  std::string cause;

  CW_FIELDS(keys, code, cause)
};

// Copies of one piece's runs (small_runs.h).
struct SmallRuns {
  uint64_t piece = 0;
  NodeId writer;
  std::vector<RunRows> runs;

  CW_FIELDS(piece, writer, runs)
};

struct Answer {
  std::vector<catalog::Tile> tiles;  // In key order.
  std::vector<Refusal> refusals;
  uint64_t dropped = 0;
  double plan_seconds = 0;
  // A holder's pieces would keep all its workers for this long. 0 if that says nothing of its
  // speed.
  double busy_seconds = 0;
  bool lacks_program = false;  // Then it did nothing.
  uint64_t receipt = 0;        // If not 0, the holder waits for a PagesArrived that names it.
  LoadReports loads;
  double queued_seconds = 0;   // For which a holder's pieces waited for other jobs.
  bool is_instalment = false;  // The holder has left out keys only so as to answer sooner.
  // From a head: how long it waited for each straggler, and what holders said of lost state.
  std::map<NodeId, double> delays;
  std::map<NodeId, std::string> losses;
  Bytes packed_tiles;  // Between nodes, it may stand for them.
  std::vector<exchange::SpaceId> ended;
  std::vector<SmallRuns> small_runs;
  std::vector<exchange::RunCopies> copies;  // Of those that the head has kept.

  CW_FIELDS(tiles, refusals, dropped, plan_seconds, busy_seconds, lacks_program, receipt, loads,
            queued_seconds, is_instalment, delays, losses, packed_tiles, ended, small_runs, copies)
};

struct RunInCell {
  static constexpr std::string_view kMethod = "jobs.run_in_cell";
  static constexpr bool kOneBuild = true;
  static constexpr bool kCancellable = true;
  using Reply = Answer;

  SentOrder sent;

  CW_FIELDS(sent)
};

struct RunOnHolder {
  static constexpr std::string_view kMethod = "jobs.run_on_holder";
  static constexpr bool kOneBuild = true;
  static constexpr bool kCancellable = true;
  using Reply = Answer;

  SentOrder sent;

  CW_FIELDS(sent)
};

// Whether the node is at work on that order.
struct HasOrder {
  static constexpr std::string_view kMethod = "jobs.has_order";
  static constexpr bool kOneBuild = true;
  using Reply = bool;

  uint64_t name = 0;

  CW_FIELDS(name)
};

// The holder refuses whatever of that order is still waiting for a worker.
struct Recall {
  static constexpr std::string_view kMethod = "jobs.recall";
  static constexpr bool kOneBuild = true;
  using Reply = Empty;

  uint64_t ticket = 0;

  CW_FIELDS(ticket)
};

// Those pages no longer take their holder's memory.
struct PagesArrived {
  static constexpr std::string_view kMethod = "jobs.pages_arrived";
  using Reply = Empty;

  uint64_t receipt = 0;

  CW_FIELDS(receipt)
};

// Where a range can be cut, and the cost from each such key to the next.
using Outline = std::vector<std::pair<Key, double>>;

struct DescribeRanges {
  static constexpr std::string_view kMethod = "jobs.describe_ranges";
  static constexpr bool kCancellable = true;
  using Reply = std::vector<Outline>;  // Empty for a range that the node cannot serve.

  TableId table;
  Epoch snapshot;
  std::vector<KeyInterval> ranges;

  CW_FIELDS(table, snapshot, ranges)
};

// Whether another node, or a later try, may do better. Any other error ends the job.
bool is_transient(ErrorCode code);

}  // namespace chunkwise::jobs
