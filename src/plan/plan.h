// How one loop over the table is split.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "analysis/lowered_loop.h"
#include "program/leaders.h"
#include "program/packing.h"
#include "program/program.h"

namespace chunkwise {

enum class Mode : uint8_t { kParallel, kPartly, kSequential };

// A record can have an effect only if `column` `relation` the value holds. `value` runs in the
// driver at loop entry; if it raises, or the value does not suit the column, nothing is narrowed.
struct Condition {
  ColumnIndex column = 0;
  std::string relation;  // == < <= > >= in
  FunctionIndex value = 0;
};

// Sinks whose handlers share their variables with no others. Their calls can be replayed by
// themselves, and so in the cluster (plan/route/routes.h).
struct Log {
  std::vector<SinkIndex> sinks;
  std::vector<VariableIndex> variables;
  bool is_folded = false;  // The analysis has a fold for all of it.
  bool must_stay = false;  // The driver cannot replay it.
  // Its one sink has no handler: each call is the last state of an entry of its one variable.
  bool has_entries = false;
  bool has_lengths = false;  // Those entries have the lengths of their values.
  bool may_hold = false;     // Its first variable.
  bool is_large = false;     // Likewise.
  // These two only help to foresee its size. Its calls grow in step with the rows that are read;
  bool grows_steadily = false;
  bool has_call_per_row = false;  // it keeps at least one for each.
  Leaders leaders;                // Of its one sink, unless the pass stops.
};

struct Plan;

// A variable that is held for this pass alone (plan/route/prefetch.h). A `plan` makes it, or
// else the driver uploads its `entries`.
struct Prefetch {
  VariableIndex variable = 0;
  RowFormat format;
  std::shared_ptr<const Plan> plan;
  Value entries;
};

namespace analysis {
struct Basis;
struct Regrouped;
}  // namespace analysis

struct Plan {
  Mode mode = Mode::kSequential;
  std::string
      reason;  // Why it is not parallel: the line and variable, and a rewrite if one exists.
  std::vector<Remark> remarks;

  // The loop's variables keep their indexes; the analysis's own follow them.
  Program program;
  std::vector<Value> values;         // By variable, at loop entry. Unbound will do for kDriver.
  std::vector<VariableIndex> fixed;  // Never changed, and built into the program.
  std::vector<Condition> conditions;
  // By sink: the job may see the order of a set that its handler stores. A logged set is a copy,
  // whose order may differ.
  std::vector<bool> shows_set_order;

  // Runs in the driver after the replay, on the final carry, to put it in the job's variables. An
  // unbound part of the carry arrives as an unset register.
  std::optional<FunctionIndex> restore;
  bool restore_at_end = true;  // If not, only a stop needs it.

  // For prefix state: a program with the same variables, whose handlers advance the variables that
  // it has as kDriver and `program` as kCarried. It runs first, to give each piece its true carry.
  std::optional<Program> totals;

  bool picks = false;  // It is a PickingPlan's (plan/write/picking.h).
  // If these sinks, which have no Log, get too many calls for the driver, `fallback` takes over.
  std::vector<SinkIndex> limited;
  std::shared_ptr<const Plan> fallback;

  // Held variables that the loop needs in the driver. With any, it must be planned again.
  std::vector<VariableIndex> fill;
  // Better where there is a scratch space: each piece gets only its part of the large constants.
  std::shared_ptr<const Plan> with_uploads;
  std::vector<Prefetch> prefetches;
  std::vector<SideUse> sides;
  std::vector<VariableIndex> counted;  // Dicts that get the lengths of their values in their place.
  // What a fused loop's reader changes, if it runs in this stage.
  std::vector<VariableIndex> results;
  std::map<VariableIndex, HeldCopy> copies;  // Their `values` are unbound.
  std::vector<Log> logs;                     // Those that may stay in the cluster.
  // Not zero if the source is out of the loop's order. Each call with a handler then has one more
  // operand, its position: its row's times this, plus the number of calls that the row has made.
  int64_t stride = 0;
  // Each kAll call with a handler ends in the fields of its row's key.
  bool traced = false;
  bool whole_keys = false;  // The state of one leading key is too large to carry across a cut.
  std::shared_ptr<const analysis::Basis> basis;          // What later stages are planned from.
  std::shared_ptr<const analysis::Regrouped> regrouped;  // See route/local_keys.h.
};

Plan plan_loop(const LoweredLoop& loop);

}  // namespace chunkwise
