// Finds the parts of a plan's effect log that can be replayed apart from one another, and what
// their calls hold.
#pragma once

#include <functional>

#include "plan/plan.h"
#include "plan/write/sinks.h"
#include "transform/normalize/normalize.h"

namespace chunkwise::analysis {

struct Argument {
  Type type;                 // All that it may be.
  std::string name = "...";  // Its column's, if it is a field.
  bool holds_loose_set = false;
  bool is_leading_key = true;  // In every call.
  bool is_unused = false;      // By the handler.
};

using Arguments = std::vector<std::vector<Argument>>;  // By sink.

// What the later stages of a plan are made from.
struct Basis {
  Arguments arguments;
  IndexSet state;    // The variables that handlers may change, or that are held.
  IndexSet changed;  // Those of them that do change.
  IndexSet tangled;  // Those that no later stage replays in parallel.
  bool in_order = true;
  bool was_folded = false;  // Its calls come from folded ones, so more folds would gain little.
  Grouping grouping;        // Of its rows, if they are not in order.
  // The piece program, whose handlers still take the parts of records for variables.
  std::optional<Loop> split;
  // If set, plans the loop again with no folds for these variables (unfolding.h).
  std::function<Plan(const IndexSet&)> plan_unfolded;
  IndexSet unfolded;  // Those of a plan that was made so.
};

Arguments describe_arguments(const Loop& loop, const Inference& inference);

IndexSet changed_variables(const Inference& inference);

// A total stands for a sum's addends only in a slot that surely holds an int.
bool needs_each_addend(const Sink& sink, const Function& handler);

// Whether such a value may hold a function or a class, which only its own program can name.
bool holds_code(const Type& type);

// An empty list of the job's. Even if it cannot stay, its rows come far faster than its calls.
bool is_new_list(const Loop& loop, VariableIndex variable);

// Those that could gain from staying in the cluster, and those that have to. `excluded` are the
// variables that the driver changes after the replay.
std::vector<Log> find_logs(const Split& split, const IndexSet& state, const IndexSet& excluded);

// Fills in what the log's size can be foreseen by.
void foresee_size(Log& log, const Program& program, const Arguments& arguments);

// The state that the job's own functions use, which a handler may reach without naming it.
IndexSet hidden_state(const Loop& loop, const IndexSet& state);

// The variables that a function loads or stores itself.
IndexSet variables_in(const Function& function);

// Whether it touches one entry of a dict or set, that of its key().
bool is_use_by_key(const Use& use);

// How one handler uses a container.
struct Access {
  std::vector<uint32_t> keys;   // The parameters at which it is used, each once.
  std::vector<uint32_t> items;  // The parameters that are appended to it.
  bool has_others = false;      // It is used in some other way too.
};

Access access_of(const Function& handler, VariableIndex variable);

// Whether all that the handler does is `dict[first parameter] = second parameter`.
bool only_assigns(const Function& handler, VariableIndex dict);

// Whether all that the handler does is to call this method once.
bool only_calls(const Function& handler, Operation method);

// The parameter that the handler appends to `list`, if it does nothing else.
std::optional<uint32_t> only_appends(const Function& handler, VariableIndex list);

}  // namespace chunkwise::analysis
