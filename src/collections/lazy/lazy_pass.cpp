#include "collections/lazy/lazy_pass.h"

#include <algorithm>

#include "base/optimisation.h"
#include "base/probe.h"
#include "collections/lazy/group_lists.h"
#include "collections/lazy/sweep.h"
#include "collections/plan_cache.h"
#include "frontend/hooks/table_object.h"
#include "frontend/remote/later_uses.h"
#include "frontend/uses/liveness.h"
#include "pass/outlets.h"
#include "plan/classify/cell_writer.h"
#include "plan/lazy/restrict.h"
#include "plan/route/logs.h"

namespace chunkwise {
namespace {

using analysis::IndexSet;

// Until a round has shown how many nodes there are.
constexpr uint64_t kUsualRecordsPerNode = 1'250'000;

double steps_in(const Block& block) {
  constexpr double kStepsOfCall = 40;
  constexpr double kStepsOfTrees = 2000;
  constexpr double kTurnsOfLoop = 4;
  double steps = 0;
  for (const Instruction& step : block) {
    const bool calls =
        (step.op >= Op::kCallLibrary && step.op <= Op::kCall) || step.op == Op::kFormat;
    steps += step.op == Op::kDecide ? kStepsOfTrees : calls ? kStepsOfCall : 1;
    for (const Block& inner : step.blocks) {
      steps += steps_in(inner) *
               (analysis::is_loop(step) ? kTurnsOfLoop : 1.0 / double(step.blocks.size()));
    }
  }
  return steps;
}

// The first pieces are too short to time anything but a loop that is far slower than it looks.
double steps_per_record(const Program& program, const Costs& first) {
  constexpr uint64_t kLeastTimedRecords = 2048;
  constexpr uint64_t kLeastTellingTime = 500;
  const uint64_t measured =
      first.records >= kLeastTimedRecords ? first.nanoseconds / first.records : 0;
  return measured >= kLeastTellingTime ? double(measured) / kNanosecondsPerStep
                                       : steps_in(program.functions[program.body].body);
}

Estimate estimate_for(const PlannedLoop& planned) {
  const StreamContext& context = planned.context;
  Estimate estimate{.records = context.table.rough_size()};
  estimate.nodes += estimate.records / kUsualRecordsPerNode;
  for (const PassReceipt& receipt : context.receipts) {
    estimate.nodes = std::max<uint64_t>(estimate.nodes, receipt.statistics.nodes.size());
  }
  estimate.steps_per_record =
      steps_per_record(planned.plan.program, context.receipts[planned.receipt].statistics.costs);
  return estimate;
}

// A guess: whether another loop over the same source uses the name.
bool is_read_by_another_pass(const Nest& nest, const std::string& name) {
  const Node& first = *nest.front().loop;
  const Node& own = first.parent->is_comprehension() ? *first.parent : first;
  const std::string& source = own.at("iter").word("id");
  return !source.empty() && std::ranges::any_of(own.tree->nodes, [&](const Node& other) {
    const Node* iterable = other.child("iter");
    return &other != &own && iterable != nullptr && iterable->is_name(source) &&
           mentions(other, name);
  });
}

// Whether one stage completes the entries of all the log's variables.
bool completes_entries(const LargeLog& large) {
  return large.route->way == LogRoute::Way::kByKey &&
         large.route->cells == IndexSet(large.log->variables);
}

class LazyPass {
 public:
  explicit LazyPass(const PlannedLoop& planned) : planned_(planned) {}

  Tried<PassOutcome> run() {
    if (!may_be_lazy()) return planned_.run(planned_.plan, planned_.holding);
    choose_at_once();
    if (!choice_) choose_ranked_list();
    while (true) {
      Tried<PassOutcome> tried = run_as_chosen();
      const auto* const failure = std::get_if<PassFailed>(&tried);
      if (failure == nullptr) return tried;
      if (std::exchange(has_chosen_more_, false)) continue;
      return !choice_ || failure->spoiled ? tried : planned_.run(planned_.plan, planned_.holding);
    }
  }

 private:
  struct Chosen {
    LoopResults results;
    Estimate estimate;
    bool is_one_stage = false;
    bool has_group_lists = false;
    std::shared_ptr<const Plan> rest;  // Null if the loop does nothing else.
  };

  bool is_candidate(VariableIndex variable) const {
    if (!loop_.spots.contains(variable)) return false;
    const VariableFacts& facts = loop_.lowered.facts[variable];
    return facts.may_hold && facts.used_after && !facts.held &&
           analysis::entries_of(facts.value).empty() && facts.leaders.count == 0 &&
           !facts.best_only && !facts.is_summarised;
  }

  std::optional<LoopResults> results_of(const IndexSet& variables) const {
    auto results = cached_results(loop_.lowered, planned_.plan, variables);
    const auto has_changing_keys = [&](const LazyResult& result) {
      return may_change(result.shape.key, loop_.definitions.classes);
    };
    if (results && std::ranges::any_of(results->lazy, has_changing_keys)) results.reset();
    return results;
  }

  bool seems_only_looked_up(VariableIndex variable) const {
    const StandInSpot& spot = loop_.spots.at(variable);
    return spot.seems_only_looked_up() && !is_read_by_another_pass(planned_.nest, spot.name());
  }

  bool may_be_lazy() const {
    return planned_.plan.mode == Mode::kParallel && loop_.stand_ins.empty() && !loop_.has_numbers &&
           !may_end_early(planned_.nest) && !current_run().holds_any_size &&
           std::ranges::any_of(loop_.spots, [&](auto& spot) { return is_candidate(spot.first); }) &&
           !current_run().banned.contains(Recipe::ban_of(loop_.lowered));
  }

  // Entries that end with their leading keys are cheap to sweep or to look up, however many they
  // are. So a loop that makes nothing else is not even tried.
  void choose_at_once() {
    const Program& program = planned_.plan.program;
    if (std::ranges::count(program.columns(), program.schema.key[0]) == 0) return;
    IndexSet variables;
    for (const auto& [variable, spot] : loop_.spots) {
      if (!is_candidate(variable)) continue;
      if (loop_.lowered.facts[variable].value.kind() == Kind::kList ||
          is_read_by_another_pass(planned_.nest, spot.name())) {
        return;
      }
      variables.insert(variable);
    }
    auto results = loop_.lowered.fusion ? std::nullopt : results_of(variables);
    if (results && !results->has_others && results->end_with_leading_keys() &&
        CW_OPTIMISE("recipes_at_once")) {
      choice_ = {std::move(*results), estimate_for(planned_)};
    }
  }

  // A pass that keeps only its best items costs less than bringing even a short one to the driver.
  void choose_ranked_list() {
    const auto narrows = [&](const Condition& condition) {
      return condition.column == loop_.lowered.program.schema.key[0];
    };
    if (planned_.context.table.rough_size() <= Holding::threshold ||
        std::ranges::any_of(planned_.plan.conditions, narrows)) {
      return;
    }
    for (const auto& [variable, spot] : loop_.spots) {
      if (!is_candidate(variable) || !spot.seems_ranked_or_selected() ||
          loop_.lowered.facts[variable].value.kind() != Kind::kList) {
        continue;
      }
      auto results = results_of({variable});
      if (results && !results->has_others && CW_OPTIMISE("ranked_recipes")) {
        choice_ = {std::move(*results), planned_.sweep != nullptr
                                            ? planned_.sweep->recipe()->estimate()
                                            : estimate_for(planned_)};
      }
    }
  }

  bool choose_group_lists(std::span<const LargeLog> logs) {
    if (choice_ || std::exchange(has_tried_groups_, true)) return false;
    IndexSet variables;
    for (const auto& [variable, spot] : loop_.spots) {
      if (!is_candidate(variable) || spot.depth() == 0 || !spot.seems_ranked()) continue;
      const auto alone = results_of({variable});
      if (alone && suits_group_lists(loop_, alone->lazy[0])) variables.insert(variable);
    }
    const auto is_among = [&](auto& large) { return variables.contains(large.log->variables[0]); };
    auto results = std::ranges::any_of(logs, is_among) ? results_of(variables) : std::nullopt;
    if (!results) return false;
    Chosen choice{.results = std::move(*results),
                  .estimate = estimate_for(planned_),
                  .has_group_lists = true};
    if (choice.results.has_others && (loop_.lowered.fusion || !plan_rest(choice))) return false;
    choice_ = std::move(choice);
    return true;
  }

  // The dicts whose keys come from the same columns as those of `logs`. A leading key may be
  // in any other column too.
  IndexSet likely_as_large(std::span<const LargeLog> logs) const {
    const auto key_of = [](const Plan& plan, const Log& log) -> const analysis::Argument* {
      const bool has_key = !log.sinks.empty() && plan.program.sinks.at(log.sinks[0]).keys > 0;
      return has_key ? plan.basis->arguments[log.sinks[0]].data() : nullptr;
    };
    IndexSet variables;
    for (const Log& log : choice_ ? std::span<const Log>() : planned_.plan.logs) {
      const analysis::Argument* const key = key_of(planned_.plan, log);
      const auto has_such_keys = [&](const LargeLog& large) {
        const analysis::Argument* const own = key_of(*large.plan, *large.log);
        return own != nullptr &&
               (own->name == key->name || own->is_leading_key != key->is_leading_key);
      };
      if (key != nullptr && std::ranges::any_of(logs, has_such_keys) &&
          std::ranges::all_of(log.variables, [&](auto each) { return is_candidate(each); })) {
        variables.merge(IndexSet(log.variables));
      }
    }
    return variables;
  }

  bool choose_for(std::span<const LargeLog> logs) {
    if (choice_ && choice_->has_group_lists) return false;
    if (choose_group_lists(logs)) return true;
    IndexSet variables = choice_ ? choice_->results.variables() : IndexSet();
    for (const LargeLog& large : logs) {
      const auto can_be = [&](VariableIndex variable) { return is_candidate(variable); };
      if (large.route->groups || large.route->way == LogRoute::Way::kOneOwner ||
          !std::ranges::all_of(large.log->variables, can_be)) {
        return false;
      }
      variables.merge(IndexSet(large.log->variables));
    }
    std::optional<LoopResults> results = results_of(variables);
    if (!results) return false;
    if (const IndexSet more = results->has_others ? likely_as_large(logs) - variables : IndexSet();
        !more.empty()) {
      auto all = results_of(variables | more);
      if (all && !all->has_others) results = std::move(all);
    }
    const bool is_one_stage = !choice_ && std::ranges::all_of(logs, completes_entries);
    Chosen choice{std::move(*results), choice_ ? choice_->estimate : estimate_for(planned_),
                  is_one_stage};
    learn_size(choice.estimate, logs);
    if (loop_.lowered.fusion && (choice.results.has_others || !is_one_list(choice))) return false;
    if ((choice.results.has_others && !plan_rest(choice)) || !CW_OPTIMISE("recipes")) return false;
    choice_ = std::move(choice);
    return true;
  }

  static bool is_one_list(const Chosen& choice) {
    return choice.results.lazy.size() == 1 && choice.results.lazy[0].is_list();
  }

  // The loop must run all the same, so a recipe costs a scan more if it is built after all.
  bool plan_rest(Chosen& choice) const {
    const IndexSet lazy = choice.results.variables();
    const auto is_looked_up = [&](VariableIndex each) { return seems_only_looked_up(each); };
    const bool gains = is_one_list(choice) ? is_worth_another_scan(choice.estimate)
                                           : std::ranges::all_of(lazy, is_looked_up) &&
                                                 at_keys(loop_.lowered, lazy);
    const auto rest =
        gains || choice.has_group_lists ? without_results(loop_.lowered, lazy) : std::nullopt;
    if (rest) choice.rest = cached_plan(*rest);
    return rest && choice.rest->mode == Mode::kParallel && carries_no_more(*choice.rest);
  }

  // The job's own containers have been checked only for the first plan's use of them.
  bool carries_no_more(const Plan& rest) const {
    for (VariableIndex i = 0; i < loop_.places.size(); ++i) {
      if (rest.program.variables[i].role != Role::kConstant && !loop_.why_not_refilled(i).empty()) {
        return false;
      }
    }
    return true;
  }

  Tried<PassOutcome> run_as_chosen() {
    Holding holding = planned_.holding;
    holding.review = [&](auto logs) { return !(has_chosen_more_ = choose_for(logs)); };
    if (!choice_) return planned_.run(planned_.plan, std::move(holding));
    const auto lists = choice_->has_group_lists ? summarise_groups(make_recipe()) : nullptr;
    if (choice_->has_group_lists && !lists) return choice_.reset(), run_as_chosen();
    holding.must_finish = true;
    if (const auto rest = choice_->rest) {
      Tried<PassOutcome> tried = planned_.run(*rest, std::move(holding));
      if (std::holds_alternative<PassFailed>(tried)) return tried;
    }
    lists ? install_groups(*lists, loop_) : install();
    return PassOutcome();
  }

  Recipe::Ptr make_recipe() const {
    const bool has_run = choice_->rest != nullptr;
    const IndexSet lazy = choice_->results.variables();
    LoweredLoop loop = has_run ? only_results(loop_.lowered, lazy) : loop_.lowered;
    const LoopResults results =
        (has_run ? find_results(loop, lazy) : std::nullopt).value_or(choice_->results);
    return std::make_shared<Recipe>(
        planned_.context, loop_,
        Recipe::Parts{.loop = std::move(loop),
                      .results = results,
                      .keys = planned_.keys,
                      .estimate = choice_->estimate,
                      .can_sweep = choice_->is_one_stage || is_one_list(*choice_) ||
                                   results.end_with_leading_keys(),
                      .receipt = planned_.receipt,
                      .source = planned_.sweep != nullptr ? planned_.sweep->recipe() : nullptr});
  }

  void install() const {
    CW_PROBE("driver.recipe");
    const Recipe::Ptr recipe = make_recipe();
    for (const LazyRemote::Ptr& remote : LazyRemote::make_all(recipe)) {
      loop_.spots.at(remote->result().variable).install(remote);
    }
    if (choice_->rest) {
      CW_PROBE("driver.recipe_beside_pass");
      return recipe->note_checked();
    }
    Recipe::assume_no_error(recipe);
    if (planned_.sweep != nullptr) planned_.sweep->note_skipped();
    PassReceipt& receipt = planned_.context.receipts[planned_.receipt];
    if (receipt.mode.empty())
      std::tie(receipt.mode, receipt.engine) = std::pair("parallel", "native");
  }

  const PlannedLoop& planned_;
  LiveLoop& loop_ = planned_.loop;
  std::optional<Chosen> choice_;
  bool has_chosen_more_ = false;
  bool has_tried_groups_ = false;
};

}  // namespace

Tried<PassOutcome> run_lazily(const PlannedLoop& planned) {
  return LazyPass(planned).run();
}

}  // namespace chunkwise
