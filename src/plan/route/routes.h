// Where a log goes when it stays in the cluster. Its calls become the rows of a scratch table, and
// replaying them is a loop over that table, which is planned like any other: the next *stage*.
// docs/internals/regrouping.md has the argument.
#pragma once

#include "analysis/index_set.h"
#include "plan/plan.h"
#include "runtime/outputs.h"

namespace chunkwise {

namespace analysis {
struct Groups;
}

struct LogRoute {
  enum class Way : uint8_t {
    kByKey,     // The rows are sorted by a key, then by position, and each key is replayed apart.
    kInOrder,   // They are sorted by position, and split as the job's table would be.
    kOneOwner,  // Likewise, but one piece replays them all.
    kThrough,   // The next stage only works out the items or keys that they stand for.
    kHeld,      // They are the entries of the log's variable, and there is no next stage.
  };

  // What a variable holds at loop entry comes before the log, as calls of a key, a value and a
  // position.
  struct Base {
    VariableIndex variable = 0;
    Value value;  // Unbound if it is held.
    Output output;
  };

  Way way = Way::kInOrder;
  RowFormat format;             // It has a key or a value only for kHeld.
  std::vector<Output> outputs;  // By the log's sinks.
  std::vector<Base> bases;
  std::vector<SinkIndex> ordered_sums;  // Each of their addends must be a call.

  // kByKey.
  std::vector<std::optional<uint32_t>> keys;  // By output: the argument that gives its group.
  analysis::IndexSet cells;                   // The variables that are kept for one key at a time.
  bool has_strays = false;                    // As GroupColumn::is_lookup.
  bool whole_keys = false;                    // No key's state should be carried across a cut.
  bool is_at_leading_key = false;             // The calls come in the order of their groups.
  std::optional<VariableIndex> beside;        // A held variable with the same keys.

  Value empty;  // kHeld: a container of the variable's kind.

  // If set, each of these has a table of its own, and all else here is about one of them.
  std::shared_ptr<const analysis::Groups> groups;
  // But sets that are only added to share one table, with no next stage
  // (collections/held/census.h).
  bool is_family = false;
};

// None if the log cannot stay in the cluster. `seen` has all that its calls were seen to hold.
std::optional<LogRoute> choose_route(const Plan& plan, const Log& log, const Misfit& seen);

// For a log that is made of several folded ones: a route on which all its variables are kept for
// the same key, if there is one.
std::optional<LogRoute> choose_joint_route(const Plan& plan, const Log& log, const Misfit& seen);

// Whether the driver would be sent a list, set or dict for each call of some sink.
bool logs_containers_to_driver(const Plan& plan);

// The unchanged variables whose join would move a list, set or dict for each turn of an inner loop.
// For a hub, that is the square of its size.
std::vector<VariableIndex> joined_with_containers(const Plan& plan);

// Whether another program could read rows of this format.
bool is_plain_data(const RowFormat& format);

// Narrows the types of the route's boxes to what these runs hold. Throws kCorrupt.
void note_boxes(LogRoute& route, std::span<const WrittenRun> runs);

// The stage that replays the log. With `keeps_all`, the loop will go on afterwards, so that even
// state which the job never reads again is wanted. None if the rows turned out not to suit it.
std::optional<Plan> plan_stage(const Plan& plan, const Log& log, const LogRoute& route,
                               bool keeps_all);

// Reads a held variable's own table, and calls sink 0 as a LogRoute::Base says.
Plan plan_copy(const Plan& plan, VariableIndex variable);

// The same plan, but `traced`.
Plan trace(const Plan& plan);

// For a plan with a `stride`: one that changes nothing and never stops by itself. Its only sink
// keeps the position and the leading key of the first row, in the loop's order, that would.
Plan find_first_stop(const Plan& plan);

}  // namespace chunkwise
