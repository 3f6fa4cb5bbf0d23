// The planner: how a plan is run, given all that is known of the table and of the plan's logs.
//
// `plan_loop` says what is right, from the loop alone. This says what is cheap, and every choice is
// right. It is asked again whenever a pilot or a round has shown more. Pure.
#pragma once

#include <map>
#include <variant>

#include "plan/carrying.h"
#include "plan/route/routes.h"
#include "plan/route/sorted_route.h"
#include "runtime/collector.h"

namespace chunkwise {

struct Situation {
  enum class Source : uint8_t { kJobsTable, kOtherStored, kScratch, kStream };

  // Those of the job's table, and the most nodes that have been seen to work on it.
  uint64_t records = 0;
  uint64_t nodes = 0;
  uint64_t hold_above = 0;
  uint64_t most_taken = 0;  // The entries that the driver has the memory for.

  Source source = Source::kJobsTable;
  uint64_t rows = 0;       // Of the source.
  bool reads_all = false;  // Or nearly.
  bool is_of_hot_key = false;
  bool may_regroup = false;
  bool may_relay = false;
  std::optional<SortWish> sort;

  Misfit seen;  // The calls of the sinks that have proved too large, or have not fitted.
};

// Where one log goes.
struct Outlet {
  const Log* log = nullptr;
  std::optional<LogRoute> route;  // Without one, it goes to the driver.
  bool is_forced = false;         // Or else it leaves only if some piece has `least_rows` calls.
  bool is_streamed = false;       // The rounds leave its calls out.
  uint64_t least_rows = 0;
  // Only its leaders, and those past which a round is given up.
  std::optional<SinkOptions> limits;
  // Set if the log is made of several of the plan's, which then share a table and a stage.
  std::shared_ptr<const Log> joint;
};

struct Tactics {
  std::vector<Outlet> outlets;
  std::vector<Outlet> siblings;  // Those for which the joint ones stand.
  bool wants_pilot = false;
  // Once a round is sure to be run, its logs may pass their limits by this factor.
  double excess = 1;
};

// The loop must be run without keeping anything in the cluster.
struct CannotRegroup {
  std::string reason;
};

// With a Carrying, the loop is to be planned again in that way.
std::variant<Tactics, Carrying, CannotRegroup> plan_pass(const Plan& plan,
                                                         const Situation& situation);

// A log that has proved too large for the driver.
struct LargeLog {
  const Plan* plan = nullptr;  // That is running, which may stand in for the loop's own.
  const Log* log = nullptr;
  const LogRoute* route = nullptr;
  std::vector<CallSighting> seen;  // By the pieces that found that out.
  uint64_t least_calls = 0;
};

// They refer to the first two arguments.
std::vector<LargeLog> large_logs(const Plan& plan, const Tactics& tactics,
                                 const Situation& situation);

// The keys that would each make one piece of a regrouped stage far longer than the others, and the
// sums that are to be totalled for them beforehand (route/heavy_sums.h).
struct HeavyHitters {
  std::vector<SinkIndex> sums;
  std::vector<Value> keys;  // Distinct. They are a guess, and any others would be right too.
};

// What has been seen of the calls of any plan's sinks, by their names.
using SinksSeen = std::map<std::string, CallSighting>;

// What is to be run in the place of a first stage. A Plan has fewer folds (route/unfolding.h).
using Replacement = std::variant<HeavyHitters, Plan>;

// For logs that are sure to be built. None if nothing pays for planning again.
std::optional<Replacement> choose_replacement(const Plan& plan, std::span<const LargeLog> logs,
                                              const Situation& situation, const SinksSeen& seen);

}  // namespace chunkwise
