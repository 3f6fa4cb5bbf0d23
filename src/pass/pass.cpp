#include "pass/pass.h"

#include "base/probe.h"
#include "frontend/remote/stand_in.h"
#include "frontend/scoped.h"
#include "pass/consumer.h"
#include "pass/heavy_hitters.h"
#include "pass/key_check.h"
#include "pass/stage.h"

namespace chunkwise {
namespace {

// Gives a dict of counts values of those lengths.
void make_ranges(py::handle dict) {
  const py::object range = library_object("builtins.range");
  for (const auto [key, count] : py::reinterpret_borrow<py::dict>(dict)) {
    if (PyLong_Check(count.ptr())) dict[key] = range(count);
  }
}

struct Ending {
  std::optional<Key> stop;
};

class Pass {
 public:
  Pass(const Plan& plan, TableLink& table, std::vector<py::object>& variables, PassContext& context)
      : plan_(plan), table_(table), variables_(variables), context_(context) {}

  Ending run(const Strategy& strategy, KeySet keys) {
    for (const Prefetch& prefetch : plan_.prefetches) {
      fetch(prefetch, keys);
    }
    if (strategy.stop) keys = keys.intersect(KeyInterval{{}, *strategy.stop});
    context_.traces = strategy.traces;
    context_.stopping = strategy.stop.has_value();
    if (plan_.fallback) return run_or_fall_back(strategy, keys);
    // After a stop, the driver goes on with records that the check would not have seen.
    const bool may_stay = context_.may_regroup && &table_ == context_.holding.job &&
                          !strategy.traces && !strategy.stop;
    const std::optional<InPlace> in_place =
        may_stay ? plan_in_place(plan_, keys, variables_, context_) : std::nullopt;
    std::optional<Ending> outcome;
    if (in_place)
      attempt([&] { outcome = run(in_place->plan, strategy, keys, in_place->may_stop); });
    if (!outcome && context_.may_regroup && !strategy.traces && !strategy.stop)
      outcome = run_or_plan_again(strategy, keys);
    return outcome ? *outcome : run(plan_, strategy, keys);
  }

  bool spoiled() const { return spoiled_; }

 private:
  // For a plan that the loop's own can stand in for.
  void attempt(const std::function<void()>& work) const {
    try {
      work();
    } catch (const PassFailed& failure) {
      if (spoiled_ || failure.remedy != PassFailed::Remedy::kMoreCaution) throw;
    } catch (const CannotRegroup&) {
      if (spoiled_) throw;
    }
  }

  Ending run_or_fall_back(const Strategy& strategy, const KeySet& keys) {
    try {
      return run(plan_, strategy, keys);
    } catch (const Misfit&) {
      return run(*plan_.fallback, strategy, keys);
    }
  }

  // Its large logs may turn out to have heavy hitters, or folds that do not pay. None if the plan
  // for that has failed.
  std::optional<Ending> run_or_plan_again(const Strategy& strategy, const KeySet& keys) {
    Holding& holding = context_.holding;
    if (holding.known == nullptr || holding.stream == nullptr) return std::nullopt;
    std::optional<Replacement> other;
    {
      PassStage stage(plan_, table_, nullptr, variables_, context_);
      other = stage.prepare(keys, /*may_be_replaced=*/true);
      if (!other) return finish(plan_, stage, strategy);
    }
    const auto* const heavy = std::get_if<HeavyHitters>(&*other);
    std::optional<Ending> outcome;
    try {
      // The state has folds, so carrying it is no remedy.
      const Scoped replanning(context_.may_replan, context_.may_replan && heavy != nullptr);
      attempt([&] {
        const std::optional<Plan> plan =
            heavy != nullptr
                ? total_heavy_hitters(plan_, *heavy, table_, keys, variables_, context_)
                : std::get<Plan>(std::move(*other));
        if (plan) outcome = run(*plan, strategy, keys);
      });
    } catch (const NeedsTrace&) {
      if (heavy != nullptr) CW_PROBE("a stage stopped after its heavy hitters were set apart");
    }
    if (outcome && heavy != nullptr) note(*heavy);
    if (!outcome) holding.job->scratch()->drop_runs();
    context_.totals.clear();
    return outcome;
  }

  void note(const HeavyHitters& heavy) const {
    CW_PROBE("heavy hitters were set apart");
    for (const SinkIndex sum : heavy.sums) {
      note_collection({context_.receipt.filename, context_.receipt.line,
                       plan_.program.sinks[sum].name,
                       fmt::format("is summed by a scan of its own at its {} busiest keys",
                                   heavy.keys.size())});
    }
  }

  Ending run(const Plan& plan, const Strategy& strategy, const KeySet& keys, bool may_stop = true) {
    PassStage stage(plan, table_, nullptr, variables_, context_);
    stage.prepare(keys);
    return finish(plan, stage, strategy, may_stop);
  }

  Ending finish(const Plan& plan, PassStage& stage, const Strategy& strategy,
                bool may_stop = true) {
    const Link& link = stage.link();
    const Ending outcome{link.end == LinkEnd::kStop ? link.stop : strategy.stop};
    if (outcome.stop && context_.holding.must_finish)
      throw PassFailed{PassFailed::Remedy::kWithdrawn};
    if (outcome.stop && !may_stop) throw CannotRegroup{"it stops, and has shared keys"};
    report(plan, stage.records(), stage.verdict());
    spoiled_ = true;
    stage.commit();
    variables_ = stage.variables();
    for (const VariableIndex variable : plan.counted) {
      make_ranges(variables_[variable]);
    }
    return outcome;
  }

  // The loop will stop no later than this does.
  void run_finder(const Plan& plan, const KeySet& keys) {
    CW_PROBE("entries were fetched for each row");
    PassStage stage(plan, table_, nullptr, variables_, context_);
    try {
      stage.prepare(keys);
    } catch (const NeedsTrace&) {
      throw CannotRegroup{"looking up its keys raised an exception"};
    }
    stage.commit();
    finders_are_native_ &= stage.verdict().is_native;
    context_.stopping = false;
  }

  void fetch(const Prefetch& prefetch, const KeySet& keys) {
    if (!context_.may_regroup) throw CannotRegroup{"its lookups must be regrouped"};
    context_.has_regrouped = true;
    if (prefetch.plan) run_finder(*prefetch.plan, keys);
    HeldCollection::Ptr& held = context_.holding.variables[prefetch.variable];
    if (!held) held = upload(prefetch.entries, prefetch.format, *context_.holding.job);
  }

  void report(const Plan& plan, uint64_t records, const Verdict& verdict) {
    PassReceipt& receipt = context_.receipt;
    receipt.records += records;
    receipt.reason = plan.mode == Mode::kParallel ? verdict.why_partly : plan.reason;
    receipt.mode = plan.mode == Mode::kParallel && receipt.reason.empty() ? "parallel" : "partly";
    const std::string& not_native = receipt.statistics.not_native;
    const bool native =
        (not_native.empty() || records > 0) && verdict.is_native && finders_are_native_;
    receipt.engine = native ? "native" : "python";
    if (!native && receipt.reason.empty()) {
      receipt.reason = not_native.empty() ? "most records needed CPython to be exact" : not_native;
    }
  }

  const Plan& plan_;
  TableLink& table_;
  std::vector<py::object>& variables_;
  PassContext& context_;
  bool spoiled_ = false;
  bool finders_are_native_ = true;
};

// Call it while an exception from a pass is being handled. It passes on those that end the job.
PassFailed current_failure(bool may_regroup) {
  using enum PassFailed::Remedy;
  try {
    throw;
  } catch (const PassFailed& failed) {
    return failed;
  } catch (const NeedsTrace&) {
    return {.remedy = kTrace};
  } catch (const StopAt& at) {
    return {.remedy = kStopAt, .stop = at.key};
  } catch (const CannotRegroup& why) {
    return {.reason = why.reason};
  } catch (const FoldFailed& why) {
    return {.reason = why.what()};
  } catch (const py::error_already_set& error) {
    if (error.matches(PyExc_MemoryError)) throw;
    return {.reason = "merging it raised " + error.type().attr("__name__").cast<std::string>()};
  } catch (const Error& error) {
    // Pieces may run records that CPython never would, so their failure proves nothing.
    if (!is_over_a_limit(error.code())) throw;
    // Which round of a regrouping runs out first is a matter of chance, so any of them earns these.
    if (error.code() == ErrorCode::kOutOfMemory && may_regroup && wish_for_pages)
      wish_for_pages(true);
    return {.reason = error.what()};
  } catch (const StopRequested&) {
    return {.reason = "whether it leaves the loop depends on merged state"};
  } catch (const NotPlainData& what) {
    return {.reason = std::string("its state holds ") + what.what()};
  }
}

bool may_write_rows(const Plan& plan) {
  return !plan.logs.empty() || !plan.prefetches.empty() ||
         (plan.fallback && may_write_rows(*plan.fallback));
}

// What is kept in the cluster is given up before any fold is.
void try_cheaper_remedy(PassFailed& failure, const PassContext& context) {
  if (failure.spoiled || failure.remedy != PassFailed::Remedy::kMoreCaution) return;
  for (const auto& [variable, held] : context.holding.variables) {
    failure.fill.push_back(variable);
  }
  if (!failure.fill.empty()) {
    failure.remedy = PassFailed::Remedy::kFill;
  } else if (context.has_regrouped) {
    failure.remedy = PassFailed::Remedy::kNoRegrouping;
  }
}

}  // namespace

Tried<PassResult> run_pass(const Plan& plan, const Strategy& strategy, const KeySet& keys,
                           TableLink& table, Definitions& definitions,
                           std::vector<py::object> variables, Holding holding,
                           PassReceipt& receipt) {
  if (!plan.fill.empty()) return PassFailed{.remedy = PassFailed::Remedy::kFill, .fill = plan.fill};
  ScratchSpace* const scratch =
      holding.job != nullptr && strategy.regroups ? holding.job->scratch() : nullptr;
  PassContext context{strategy.lasting.caution, definitions, holding, receipt, scratch != nullptr};
  context.may_replan = strategy.may_replan;
  context.carrying = strategy.carrying;
  const Plan& best = scratch != nullptr && plan.with_uploads ? *plan.with_uploads : plan;
  Pass pass(best, table, variables, context);
  Ending outcome;
  std::optional<PassFailed> failure;
  // Said beforehand, since a driver that is found too large in a pass ends on the spot.
  const bool earns_pages = context.may_regroup && may_write_rows(best);
  if (earns_pages && wish_for_pages) wish_for_pages(true);
  try {
    outcome = pass.run(strategy, keys);
  } catch (...) {
    failure = current_failure(earns_pages || context.has_regrouped);
    failure->spoiled = pass.spoiled();
  }
  if (earns_pages && wish_for_pages) wish_for_pages(false);
  if (context.has_regrouped) scratch->drop_runs();
  for (const Prefetch& prefetch : best.prefetches) {
    holding.variables.erase(prefetch.variable);
  }
  if (failure) {
    try_cheaper_remedy(*failure, context);
    return std::move(*failure);
  }
  PassResult result{outcome.stop, std::move(variables), {}, std::move(context.groups)};
  for (auto& [variable, rows] : holding.variables) {
    result.held.try_emplace(variable, std::move(rows), context.open_items[variable]);
  }
  return result;
}

}  // namespace chunkwise
