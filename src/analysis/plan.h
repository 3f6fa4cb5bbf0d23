// How one loop over the table is split: the analysis's input and its answer.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "program/program.h"

namespace chunkwise {

// Of the pairs appended to a list, only the `limit` with the best first parts matter, in their
// order. The earlier of two equal ones is better.
struct BestOnly {
  VariableIndex limit = 0;
  bool greatest = true;
  bool sorts_all = false;  // So it raises if any two of them cannot be compared.
};

// What is known of a variable at loop entry. The defaults of the uses are the safe ones.
struct VariableFacts {
  Value value;  // Unbound too where the value is not plain data; `opaque` then says what it is.
  std::string opaque;
  // The variables that reach a mutable object which this one reaches. It lists itself if it
  // reaches one object along two paths.
  std::vector<VariableIndex> shares_with;

  bool used_after = true;  // Its value, or an object that it reaches, may be read after the loop.
  // Later code may see more of a heap or a set in it than which items that holds.
  bool layout_seen = true;
  // Its object at entry, or one inside that, may be reached from elsewhere.
  bool elements_escape = true;

  // For a list that the loop only appends to.
  std::optional<BestOnly> best_only;
  bool exact_sum_only = false;  // Only math.fsum reads it.
};

// The analyst's loop, meaning exactly what its source means. It has no sinks, and every role is
// kDriver.
struct LoweredLoop {
  Program program;
  std::vector<VariableFacts> facts;  // By variable.
  SourceLine line;
};

enum class Mode : uint8_t { kParallel, kPartly, kSequential };

// A record can have an effect only if `column` `relation` the value holds. `value` runs in the
// driver at loop entry; if it raises, or the value does not suit the column, nothing is narrowed.
struct Condition {
  ColumnIndex column = 0;
  std::string relation;  // == < <= > >= in
  FunctionIndex value = 0;
};

// A line of `explain`.
struct Remark {
  SourceLine line;
  std::string text;
};

struct Plan {
  Mode mode = Mode::kSequential;
  std::string
      reason;  // Why it is not parallel: the line and variable, and a rewrite if one exists.
  std::vector<Remark> remarks;

  // The loop's variables keep their indexes; the analysis's own follow them.
  Program program;
  std::vector<Value> values;  // By variable, at loop entry. Unbound will do for kDriver.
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

  // The pieces only pick records: sink 0 logs each as its one operand, and has no real handler.
  // The driver then runs the analyst's own loop on them.
  bool filter = false;
};

Plan plan_loop(const LoweredLoop& loop);

}  // namespace chunkwise
