// The analysis's own side of routes.h.
#pragma once

#include "plan/classify/classify.h"
#include "plan/route/logs.h"
#include "plan/route/routes.h"

namespace chunkwise::analysis {

// plan.cpp. What plan_loop does after it has normalised the loop.
Plan plan_normalised(const Loop& loop, const Preferences& preferences);

// routes.cpp. Gives the plan its logs and its basis. The variables that later stages replay in
// parallel leave `split.logged`, with remarks. Returns those that have nowhere to be replayed.
IndexSet add_logs(Split& split, Basis basis, Plan& plan);

// A stage's plan, or else the cells that it cannot have.
struct Staged {
  std::optional<Plan> plan;
  IndexSet refused;
  IndexSet unread;  // As in unread_columns.h.
};

// A trial only shows that a route is open. kKeepingAll is as plan_stage's `keeps_all`.
enum class Purpose : uint8_t { kTrial, kRun, kKeepingAll };

// stages.cpp.
Staged try_stage(const Basis& basis, const Log& log, const LogRoute& route, Purpose purpose);

// keyed_stage.cpp. `loop` replays a log, and loads each row's key from the variable `key`.
Staged plan_by_key(Loop loop, const LogRoute& route, VariableIndex key, bool wants_folds);
// keyed_stage.cpp. For a normalised loop with `unordered_rows`. None if sorting those costs less.
std::optional<Plan> plan_out_of_order(Loop loop);

}  // namespace chunkwise::analysis
