#include "plan/planner.h"

#include <algorithm>

#include "base/optimisation.h"
#include "base/size_cap.h"
#include "plan/choice.h"
#include "plan/route/logs.h"

namespace chunkwise {
namespace {

using Source = Situation::Source;

// A call without a fold runs the analyst's own code, which takes this many times as long.
constexpr uint64_t kCostOfLoggedCall = 16;
// A list that must come to the driver saves only its replay by coming in columns. No forecast is
// made for it, as it is often a window on the table.
constexpr uint64_t kThresholdsWorthColumns = 8;
// A piece with this share of the calls that the driver takes expects there to be too many.
constexpr uint64_t kExpectedPieces = 16;
// Merging a group that is never replayed costs this many times less.
constexpr uint64_t kUnreplayedPerCall = 16;
constexpr uint64_t kGroupsWorthAGuess = 1024;
// A piece gives up on a log after this share of its limit, if it is set to pass that this many
// times.
constexpr uint64_t kTrialsInLimit = 32;
constexpr uint64_t kSafetyOfForecast = 2;
// Sending a row takes about as long as passing over this many records.
constexpr uint64_t kRecordsPerMovedRow = 24;
// A relay visits every holder in turn. Past this many records, in terms of hold_above, a shuffle is
// worth it if it gives several lanes side by side (journal/lanes-without-queues.md).
constexpr double kThresholdsInLongRelay = 2048;
constexpr double kMoreForEachCall = 6400;  // That a record makes.
constexpr uint64_t kKeysWorthLanes = 8;
// A joint stage looks at the entries of all its dicts for each key.
constexpr size_t kMostSiblings = 8;
// Every loop pays for its pilot and one in five gains, so a round must ask a dozen nodes or so
// (journal/fewer-steps.md).
constexpr SizeCap kThresholdsWorthAPilot{512};

bool has_sink(const Log& log, SinkIndex sink) {
  return std::ranges::count(log.sinks, sink) != 0;
}

// The most calls that go to the driver.
uint64_t most_calls(const Outlet& outlet, uint64_t hold_above) {
  const bool only_appends = outlet.route && outlet.route->way == LogRoute::Way::kHeld;
  return hold_above / (outlet.log->is_folded || only_appends ? 1 : kCostOfLoggedCall);
}

bool is_regrouped(const Outlet& outlet) {
  return outlet.is_forced && outlet.route && outlet.route->way == LogRoute::Way::kByKey;
}

bool may_have_siblings(const Outlet& outlet) {
  return is_regrouped(outlet) && !outlet.route->groups && !outlet.log->has_entries &&
         outlet.log->is_folded && outlet.route->cells == analysis::IndexSet(outlet.log->variables);
}

class Planner {
 public:
  Planner(const Plan& plan, const Situation& situation) : plan_(plan), known_(situation) {}

  std::variant<Tactics, Carrying, CannotRegroup> run() && {
    if (has_serial_carry(plan_) && may_relay()) return Carrying::kAllIfSerial;
    for (const Log& log : plan_.logs) {
      if (!known_.may_regroup && log.must_stay) return CannotRegroup{"its state must be regrouped"};
      if (!known_.may_regroup || (!log.must_stay && is_summarised(log))) continue;
      Outlet outlet = outlet_of(log);
      if (!outlet.route && log.must_stay)
        return CannotRegroup{"its state holds values that cannot be regrouped"};
      if (const std::optional<Carrying> relay = relay_for(outlet); relay && may_relay())
        return *relay;
      tactics_.outlets.push_back(std::move(outlet));
    }
    join_siblings();
    const auto is_open = [](const Outlet& each) {
      return each.limits && each.limits->all_records && each.limits->leaders.count == 0;
    };
    tactics_.wants_pilot = known_.source == Source::kJobsTable && !known_.is_of_hot_key &&
                           known_.records / kThresholdsWorthAPilot >= known_.hold_above &&
                           std::ranges::any_of(tactics_.outlets, is_open);
    // Another large log would share that one's steps.
    if (std::ranges::none_of(tactics_.outlets, is_regrouped))
      tactics_.excess = excess_worth_taking(known_.records, known_.hold_above, known_.most_taken);
    return std::move(tactics_);
  }

 private:
  bool may_relay() const { return known_.may_relay && CW_OPTIMISE("relayed_state"); }

  bool has_only(const Log& log, Fold fold) const {
    return std::ranges::all_of(
        log.sinks, [&](SinkIndex sink) { return plan_.program.sinks[sink].fold == fold; });
  }

  // Such a log never leaves the pieces as rows.
  bool is_summarised(const Log& log) const {
    return std::ranges::any_of(log.sinks, [&](SinkIndex sink) {
      return plan_.program.sinks[sink].fold == Fold::kSummary;
    });
  }

  Outlet outlet_of(const Log& log) const {
    Outlet outlet{.log = &log};
    const bool reads_many =
        known_.source == Source::kScratch && known_.rows > most_calls(outlet, known_.hold_above);
    const auto is_own = [&](const CallSighting& seen) { return has_sink(log, seen.sink); };
    outlet.is_forced = log.must_stay || std::ranges::any_of(known_.seen.sightings, is_own) ||
                       (reads_many && log.has_call_per_row && log.leaders.count == 0);
    // A stage that follows an exchange is dear to run twice, and has no folds to spoil. The keys of
    // a dict comprehension seldom repeat.
    const bool has_keys = !log.sinks.empty() && plan_.program.sinks[log.sinks[0]].keys == 1;
    const bool is_likely_large = outlet.is_forced || plan_.stride != 0 ||
                                 (reads_many && has_keys && has_only(log, Fold::kLast));
    // A hot key is split only if it has many records, so its calls by key are likely to be many.
    if (is_likely_large || (known_.is_of_hot_key && !log.is_folded && has_only(log, Fold::kAll)))
      outlet.route = choose_route(plan_, log, known_.seen);
    if (!is_likely_large && outlet.route && outlet.route->way != LogRoute::Way::kByKey)
      outlet.route.reset();
    if (outlet.route && known_.sort) sort_rows(*outlet.route, log, *known_.sort);
    outlet.is_streamed = outlet.route && outlet.is_forced && can_stream(*outlet.route);
    if (!outlet.is_forced && (outlet.route || !is_likely_large)) limit(outlet);
    return outlet;
  }

  void limit(Outlet& outlet) const {
    const Log& log = *outlet.log;
    const bool is_brought = !log.may_hold && log.is_folded &&
                            analysis::is_new_list(*plan_.basis->split, log.variables[0]);
    const uint64_t most =
        most_calls(outlet, known_.hold_above) * (is_brought ? kThresholdsWorthColumns : 1);
    SinkOptions& limits = outlet.limits.emplace(SinkOptions{.most_rows = most});
    if (outlet.route) {
      outlet.least_rows = most / kExpectedPieces;
    } else if (outlet.log->leaders.count > 0) {
      limits.leaders = outlet.log->leaders;
      limits.leaders.guess_from = std::min(kGroupsWorthAGuess, most / kExpectedPieces);
      limits.most_rows *= kUnreplayedPerCall;
      if (known_.reads_all && !limits.leaders.by_leading_key) limits.all_records = known_.rows;
    } else if (known_.reads_all && known_.rows > 0 && !is_brought) {
      limits.all_records = known_.rows;
      if (!outlet.log->grows_steadily) return;
      limits.trial_rows = most / kTrialsInLimit;
      limits.most_per_record = double(kSafetyOfForecast * most) / double(known_.rows);
    }
  }

  // Any stretch of keys must give the same rows whenever it is run, and the next stage is planned
  // before any of them is seen.
  bool can_stream(const LogRoute& route) const {
    const Program& program = plan_.program;
    bool can = route.way == LogRoute::Way::kOneOwner && program.carry().empty() &&
               !program.finish && plan_.stride == 0 && !plan_.traced &&
               known_.source != Source::kStream;
    for (Output output : route.outputs) {
      can &= program.sinks[output.sink].fold == Fold::kAll;
      for (std::optional<Packing>& packing : output.arguments) {
        if (packing) for_each_leaf(*packing, [&](Packing& leaf) { can &= !leaf.boxed; });
      }
    }
    return can;
  }

  // Where a large share of the records would go to one place, the state had better move instead.
  std::optional<Carrying> relay_for(const Outlet& outlet) const {
    if (!outlet.route || outlet.log->is_folded) return std::nullopt;
    const LogRoute& route = *outlet.route;
    const std::vector<CallSighting>& sightings = known_.seen.sightings;
    uint64_t keys = 0;
    double calls_per_record = 0;
    for (size_t i = 0; i < route.outputs.size(); ++i) {
      const auto seen = std::ranges::find(sightings, route.outputs[i].sink, &CallSighting::sink);
      if (seen == sightings.end() || seen->calls * kRecordsPerMovedRow <= seen->records) continue;
      if (route.way == LogRoute::Way::kOneOwner) return Carrying::kAll;
      if (route.way == LogRoute::Way::kByKey && !route.is_at_leading_key && route.keys[i] &&
          seen->values.at(*route.keys[i]) <= kFewGroups) {
        keys += seen->values[*route.keys[i]];
        calls_per_record += double(seen->calls) / double(seen->records + 1);
      }
    }
    const double longest = kThresholdsInLongRelay + kMoreForEachCall * calls_per_record;
    const bool is_too_long =
        keys >= kKeysWorthLanes && double(known_.rows) > longest * double(known_.hold_above);
    return keys > 0 && !is_too_long ? std::optional(Carrying::kAllIfSerial) : std::nullopt;
  }

  // Each would take a shuffle and a round of its own.
  void join_siblings() {
    std::vector<std::vector<Outlet>> families;
    for (const Outlet& outlet : tactics_.outlets) {
      if (!may_have_siblings(outlet)) continue;
      const auto takes_it = [&](const std::vector<Outlet>& family) {
        const LogRoute& route = *family.front().route;
        return family.size() < kMostSiblings &&
               route.format.grouping == outlet.route->format.grouping &&
               route.is_at_leading_key == outlet.route->is_at_leading_key;
      };
      const auto family = std::ranges::find_if(families, takes_it);
      (family != families.end() ? *family : families.emplace_back()).push_back(outlet);
    }
    for (const std::vector<Outlet>& family : families) {
      if (family.size() > 1) join(family);
    }
  }

  void join(const std::vector<Outlet>& family) {
    const auto log = std::make_shared<Log>(*family.front().log);
    for (const Outlet& other : std::span(family).subspan(1)) {
      std::ranges::copy(other.log->sinks, std::back_inserter(log->sinks));
      std::ranges::copy(other.log->variables, std::back_inserter(log->variables));
      log->must_stay |= other.log->must_stay;
    }
    Outlet joint{.log = log.get(),
                 .route = choose_joint_route(plan_, *log, known_.seen),
                 .is_forced = true,
                 .joint = log};
    if (!may_have_siblings(joint) || !CW_OPTIMISE("joint_logs")) return;
    *std::ranges::find(tactics_.outlets, family.front().log, &Outlet::log) = std::move(joint);
    std::erase_if(tactics_.outlets, [&](const Outlet& outlet) {
      return std::ranges::count(family, outlet.log, &Outlet::log) > 0;
    });
    std::ranges::copy(family, std::back_inserter(tactics_.siblings));
  }

  const Plan& plan_;
  const Situation& known_;
  Tactics tactics_;
};

}  // namespace

std::variant<Tactics, Carrying, CannotRegroup> plan_pass(const Plan& plan,
                                                         const Situation& situation) {
  return Planner(plan, situation).run();
}

std::vector<LargeLog> large_logs(const Plan& plan, const Tactics& tactics,
                                 const Situation& situation) {
  std::vector<LargeLog> logs;
  for (const auto* outlets : {&tactics.outlets, &tactics.siblings}) {
    for (const Outlet& outlet : *outlets) {
      if (!outlet.route || !outlet.is_forced || outlet.joint) continue;
      LargeLog& large = logs.emplace_back(&plan, outlet.log, &*outlet.route);
      large.least_calls = most_calls(outlet, situation.hold_above);
      for (const CallSighting& seen : situation.seen.sightings) {
        if (has_sink(*outlet.log, seen.sink) && seen.records > 0) large.seen.push_back(seen);
      }
    }
  }
  return logs;
}

}  // namespace chunkwise
