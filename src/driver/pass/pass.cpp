#include "driver/pass/pass.h"

#include "base/probe.h"
#include "driver/pass/stage.h"

namespace chunkwise {
namespace {

class Pass {
 public:
  Pass(const Plan& plan, TableLink& table, std::vector<py::object>& variables, PassContext& context)
      : plan_(&plan), table_(table), variables_(variables), context_(context) {}

  // A stop in a later stage is found only after all the records have gone through the earlier ones.
  // They then go through again, up to that record.
  PassOutcome run(KeySet keys) {
    for (const Prefetch& prefetch : plan_->prefetches) {
      fetch(prefetch, keys);
    }
    std::optional<Key> stop;
    while (true) {
      PassStage stage(*plan_, table_, nullptr, variables_, context_);
      try {
        stage.prepare(keys);
        if (stage.link().end == LinkEnd::kStop) stop = stage.link().stop;
        return {stop, finish(stage)};
      } catch (const Misfit&) {
        CW_PROBE("a filter picked too many records");
        plan_ = plan_->fallback.get();
      } catch (const NeedsTrace&) {
        if (plan_->program.closing) throw GroupLeftOpen();
        context_.traces = true;
      } catch (const StopAt& at) {
        stop = at.key;
        keys = keys.intersect(KeyInterval{{}, at.key});
        context_.traces = false;
        context_.stopping = true;
      }
    }
  }

  bool spoiled() const { return spoiled_; }

 private:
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

  // Returns the records that a filter picked.
  std::vector<py::object> finish(PassStage& stage) {
    const Link& link = stage.link();
    report(stage.records(), stage.verdict());
    std::vector<py::object> picked;
    if (plan_->filter) {
      for (size_t row = 0; link.records > 0 && row < link.calls[0].size(); ++row) {
        picked.push_back(to_python(link.calls[0].operands[0].at(row), context_.definitions));
      }
      return picked;
    }
    spoiled_ = true;
    stage.commit();
    variables_ = stage.variables();
    return picked;
  }

  void report(uint64_t records, const Verdict& verdict) {
    PassReceipt& receipt = context_.receipt;
    receipt.records += records;
    receipt.reason = plan_->mode == Mode::kParallel ? verdict.why_partly : plan_->reason;
    receipt.mode = plan_->mode == Mode::kParallel && receipt.reason.empty() ? "parallel" : "partly";
    const std::string& not_native = receipt.statistics.not_native;
    const bool native = not_native.empty() && verdict.is_native && finders_are_native_;
    receipt.engine = native ? "native" : "python";
    if (!native && receipt.reason.empty()) {
      receipt.reason = not_native.empty() ? "most records needed CPython to be exact" : not_native;
    }
  }

  const Plan* plan_;
  TableLink& table_;
  std::vector<py::object>& variables_;
  PassContext& context_;
  bool spoiled_ = false;
  bool finders_are_native_ = true;
};

std::variant<PassOutcome, PassFailed> try_pass(Pass pass, const KeySet& keys) {
  PassFailed failure;
  try {
    return pass.run(keys);
  } catch (const CannotRegroup& why) {
    failure.reason = why.reason;
  } catch (const FoldFailed& why) {
    failure.reason = why.what();
  } catch (const PassFailed& failed) {
    failure = failed;
  } catch (const py::error_already_set& error) {
    if (error.matches(PyExc_MemoryError)) throw;
    failure.reason = "merging it raised " + error.type().attr("__name__").cast<std::string>();
  } catch (const Error& error) {
    // Pieces may run records that CPython never would, so their failure proves nothing.
    if (!is_over_a_limit(error.code())) throw;
    failure.reason = error.what();
  } catch (const StopRequested&) {
    failure.reason = "whether it leaves the loop depends on merged state";
  } catch (const NotPlainData& what) {
    failure.reason = std::string("its state holds ") + what.what();
  }
  failure.spoiled = pass.spoiled();
  return failure;
}

}  // namespace

PassOutcome run_pass(const Plan& plan, Caution caution, const KeySet& keys, TableLink& table,
                     Definitions& definitions, std::vector<py::object>& variables, Holding& holding,
                     PassReceipt& receipt) {
  if (!plan.fill.empty()) throw PassFailed{.next = caution, .fill = plan.fill};
  ScratchSpace* const scratch = holding.job == nullptr ? nullptr : holding.job->scratch();
  PassContext context{caution, definitions, holding, receipt, scratch != nullptr};
  const Plan& best = scratch != nullptr && plan.with_uploads ? *plan.with_uploads : plan;
  std::variant<PassOutcome, PassFailed> result;
  try {
    result = try_pass(Pass(best, table, variables, context), keys);
  } catch (const GroupLeftOpen&) {
    if (context.has_regrouped) scratch->drop_runs();
    throw;
  }
  if (context.has_regrouped) scratch->drop_runs();
  for (const Prefetch& prefetch : best.prefetches) {
    holding.variables.erase(prefetch.variable);
  }
  const PassFailed* failed = std::get_if<PassFailed>(&result);
  if (failed != nullptr && !failed->spoiled && !holding.variables.empty()) {
    PassFailed refill{.next = caution, .reason = failed->reason};
    for (const auto& [variable, held] : holding.variables) {
      refill.fill.push_back(variable);
    }
    throw refill;
  }
  if (failed != nullptr && !failed->spoiled && context.has_regrouped) {
    CW_PROBE("a pass could not be regrouped");
    PassContext plain{caution, definitions, holding, receipt};
    result = try_pass(Pass(plan, table, variables, plain), keys);
  }
  if (auto* outcome = std::get_if<PassOutcome>(&result)) return std::move(*outcome);
  PassFailed failure = std::get<PassFailed>(result);
  if (failure.next <= caution) failure.next = Caution::kSequential;
  throw failure;
}

}  // namespace chunkwise
