// Turns the calls of chosen sinks into runs of rows (base/scratch.h), so that they stay in the
// cluster and never reach the driver. The engines know nothing of it. Pure.
//
// Each call that the sink's fold keeps is a row. A sum that lists its addends has a row for each,
// in their order, with the addend as its first operand; the first is at the group's position.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/scratch.h"
#include "program/sort_key.h"
#include "runtime/collector.h"

namespace chunkwise {

namespace rows {
class RunDealer;
}

inline constexpr size_t kFewGroups = 64;

// Fills column 0 from the key in one argument.
struct GroupColumn {
  uint32_t argument = 0;
  Grouping grouping;
  bool is_lookup = false;  // A key that equals none of the column's type may then be in any group.

  CW_FIELDS(argument, grouping, is_lookup)
};

// The runs of outputs with one schema may be gathered together. A column that is not named is
// blank.
struct Output {
  SinkIndex sink = 0;
  Schema schema;
  std::vector<std::optional<Packing>> arguments;  // By the call's keys, then its operands.
  std::optional<GroupColumn> group;
  std::optional<SortColumn> order;
  // Gets the call's tick, which rises through the pass. Name it as the gather's `position`.
  std::optional<ColumnIndex> ticks;
  std::optional<ColumnIndex> tag_column;
  int64_t tag = 0;
  std::optional<uint32_t> condition;  // An argument, without whose truth a call has no row.
  // Arguments that together take at most kFewGroups values, each of which gets a run of its own. A
  // link also keeps a copy of the first call with each, which adds nothing to a sum.
  std::vector<uint32_t> split_by;

  // A link with fewer calls of the sink than this keeps them, and writes no run. The sink must
  // have a SinkOptions::most_rows, by which `fuse` knows not to join calls across a run.
  uint64_t least_rows = 0;
  // A link keeps its first and last call, whose groups may go on in its neighbours.
  bool keeps_ends = false;
  // Its arguments are the columns of rows, so a NaN among them is a record's field.
  bool copies_rows = false;

  CW_FIELDS(sink, schema, arguments, group, order, ticks, tag_column, tag, condition, split_by,
            least_rows, keeps_ends, copies_rows)
};

// A run as a link names it. Its `first_position` moves with the link's ticks when links are fused.
struct WrittenRun {
  SinkIndex sink = 0;
  RowRun run;
  uint64_t ticks = 0;  // Above every tick in the run, before `first_position` is added.
  std::map<ColumnIndex, Type>
      boxes;    // What its boxes hold, and its unions, by their first columns.
  Value group;  // The tuple of its Output::split_by.

  CW_FIELDS(sink, run, ticks, boxes, group)
};

// The types of the arguments in some of a sink's calls.
struct CallSighting {
  SinkIndex sink = 0;
  std::vector<Type> arguments;
  std::vector<uint32_t> values;   // By argument: how many it takes, up to kFewGroups + 1.
  uint64_t calls = 0;             // That were made by
  uint64_t records = 0;           // this many, where that is known.
  std::vector<Value> first_keys;  // A sample from each stretch (runtime/key_sample.h).

  // That of a sink whose calls fall in too many groups.
  static CallSighting of_varied(SinkIndex sink, size_t arguments);

  CW_FIELDS(sink, arguments, values, calls, records, first_keys)
};

// These sinks have more calls than may go to the driver, or calls that do not fit their columns.
struct Misfit {
  std::vector<CallSighting> sightings;

  void add(const CallSighting& sighting);

  CW_FIELDS(sightings)
};

// Makes one run for each output out of a stretch's calls, which come a few thousand at a time so
// that they stay in the processor's cache. Each portion is folded apart, as a stretch of its own
// is.
class RunMaker {
 public:
  RunMaker(const Program& program, std::span<const Output> outputs);

  // `calls` are by sink, and are not the stretch's last. Returns a tick above those of their rows,
  // from which later calls must go on. No output may have `split_by`.
  uint64_t add(std::span<CallTable> calls);
  // Leaves the calls that have no rows in `calls`. These two throw FoldFailed and Misfit.
  std::vector<WrittenRun> finish(std::span<CallTable> calls, RunWriter& writer) &&;

 private:
  struct Run {
    WrittenRun written;
    RunRows rows;
    bool is_sorted = true;
    std::optional<std::pair<Key, Key>> ends;
    CallTable first_call;                     // With Output::keeps_ends, once there has been one.
    std::shared_ptr<rows::RunDealer> dealer;  // Once it has had rows.
  };

  void take(std::span<CallTable> calls, bool are_last);
  CallTable take_rows(size_t index, CallTable& table, bool are_last);
  void add_rows(const Output& output, const CallTable& calls, bool are_last, Run& run) const;

  const Program& program_;
  std::span<const Output> outputs_;
  std::vector<Run> runs_;  // By output, and then those of groups.
  uint64_t next_tick_ = 0;
};

// Writes the runs of one link, and takes their calls out of its tables. The driver can do the same
// with calls that reached it. Throws FoldFailed and Misfit.
std::vector<WrittenRun> write_outputs(const Program& program, std::span<const Output> outputs,
                                      std::span<CallTable> calls, RunWriter& writer);

// The rows of sinks without folds, whose outputs have one schema, in the order of their ticks.
// Throws FoldFailed and Misfit.
RecordBatch rows_in_order(const Program& program, std::span<const Output> outputs,
                          std::span<const CallTable> calls);

// The calls of a sink that is no sum, with `positions` for their ticks. Throws kCorrupt.
CallTable sorted_by(const CallTable& table, const ValueColumn& positions);

// Names the sinks whose calls from `records` are too many, or well on their way to that.
Misfit misfit_of(std::span<const SinkOptions> options, std::span<const CallTable> calls,
                 uint64_t records);

// Throws Misfit if a table is past its SinkOptions::most_rows.
void check_sizes(std::span<const SinkOptions> options, std::span<const CallTable> calls,
                 uint64_t records);

}  // namespace chunkwise
