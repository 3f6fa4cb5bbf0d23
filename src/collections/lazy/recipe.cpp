#include "collections/lazy/recipe.h"

#include "base/probe.h"
#include "collections/held/held_remote.h"
#include "collections/hot/hot_key.h"
#include "collections/loop_runner.h"
#include "collections/plan_cache.h"
#include "frontend/hooks/table_object.h"
#include "frontend/memory_alarm.h"
#include "frontend/remote/attributes.h"
#include "frontend/remote/stand_in.h"
#include "frontend/scoped.h"
#include "pass/pass_clock.h"
#include "plan/lazy/restrict.h"

namespace chunkwise {
namespace {

bool may_try_again(const PassFailed& failure) {
  return failure.remedy == PassFailed::Remedy::kMoreCaution ||
         failure.remedy == PassFailed::Remedy::kNoRegrouping;
}

}  // namespace

void learn_size(Estimate& estimate, std::span<const LargeLog> logs) {
  for (const LargeLog& large : logs) {
    double calls = 0;
    for (const CallSighting& seen : large.seen) {
      calls += double(estimate.records) * double(seen.calls) / double(seen.records);
    }
    const auto foreseen = static_cast<uint64_t>(std::min(calls, 0x1p56));
    estimate.rows = estimate.rows.value_or(0) + std::max(foreseen, large.least_calls);
    estimate.is_regrouped |=
        large.route->way != LogRoute::Way::kHeld && !large.route->is_at_leading_key;
  }
}

std::string Recipe::ban_of(const LoweredLoop& loop) {
  return fmt::format("<recipe of {}:{}>", loop.program.files.front(), loop.line.line);
}

Recipe::Recipe(const StreamContext& context, const LiveLoop& live, Parts parts)
    : context_(context),
      parts_(std::move(parts)),
      definitions_(live.definitions),
      code_(live, Inputs::kCodeOnly),
      constants_(parts_.loop.facts.size()) {
  for (const LazyResult& result : results().lazy) {
    names_.push_back(live.spots.at(result.variable).name());
  }
  if (results().always_finishes) note_checked();
}

// What the loop does not change is made only once.
std::vector<py::object> Recipe::fresh_variables(const LoweredLoop& form) {
  std::vector<py::object> variables;
  for (VariableIndex i = 0; i < form.facts.size(); ++i) {
    const bool is_constant = i < constants_.size() && !results().written.contains(i);
    if (is_constant && !constants_[i])
      constants_[i] = to_python(loop().facts[i].value, definitions_);
    variables.push_back(is_constant ? constants_[i] : to_python(form.facts[i].value, definitions_));
  }
  return variables;
}

std::optional<PassResult> Recipe::run(const LoweredLoop& form, const KeySet& keys,
                                      Holding::Review review) {
  return run_with(form, keys, holding_with(std::move(review)));
}

Holding Recipe::holding_with(Holding::Review review) const {
  return {.job = &context_.table,
          .known = &context_.known,
          .review = std::move(review),
          .stream = &context_,
          .split_hot_key = split_hot_key};
}

std::optional<PassResult> Recipe::run_with(const LoweredLoop& form, const KeySet& keys,
                                           Holding holding) {
  holding.must_finish = true;
  const Scoped looking(splitter_is_looking, true);
  const UnguardedReads own;
  require_fresh();
  if (&form == &loop() && !plan_) plan_ = cached_plan(form);
  const std::shared_ptr<const Plan> plan = &form == &loop() ? plan_ : cached_plan(form);
  if (plan->mode != Mode::kParallel) return std::nullopt;
  const double start = PassClock::now();
  PassReceipt updated = receipt();
  const MemoryUse use(what_it_keeps(plan->program, updated.line));
  std::optional<PassResult> outcome;
  for (Strategy strategy; !strategy.is_sequential();) {
    Tried<PassResult> tried = run_pass(*plan, strategy, parts_.keys.intersect(keys), context_.table,
                                       definitions_, fresh_variables(form), holding, updated);
    if (auto* const result = std::get_if<PassResult>(&tried)) {
      outcome = std::move(*result);
      break;
    }
    if (!may_try_again(std::get<PassFailed>(tried))) break;
    strategy.learn(std::get<PassFailed>(tried));
  }
  updated.seconds += PassClock::charge(start);
  context_.receipts[parts_.receipt] = std::move(updated);
  return outcome;
}

void Recipe::assume_no_error(const Ptr& recipe) {
  if (recipe->is_checked_) return;
  recipe->assumption_ = current_run().assumptions.add(ban_of(recipe->loop()),
                                                      [recipe] { return recipe->check(), true; });
}

void Recipe::note_checked() {
  is_checked_ = true;
  if (parts_.source) parts_.source->note_checked();
  current_run().assumptions.remove(assumption_);
}

void Recipe::check() {
  if (!is_checked_ && !estimate().rows) build_if_small();
  if (is_checked_) return;
  CW_PROBE("driver.recipe_checked");
  const auto rest = loop().fusion ? std::nullopt : without_results(loop(), results().variables());
  rest&& run(*rest) ? note_checked() : build();
}

void Recipe::build() {
  if (is_built_) return;
  // Such a dict stays in the driver, with stand-ins for values, so it must be made in its turn.
  const auto has_no_groups = [](std::span<const LargeLog> logs) {
    return std::ranges::none_of(logs, [](auto& large) { return large.route->groups != nullptr; });
  };
  std::optional<PassResult> outcome = run(loop(), KeySet::all(), has_no_groups);
  if (!outcome) give_up();
  keep(std::move(*outcome));
}

std::shared_ptr<Remote> Recipe::build_sorted(bool is_paired, bool is_reversed) {
  const VariableIndex list = results().lazy[0].variable;
  Holding holding = holding_with({});
  holding.sort = {list, is_paired, is_reversed};
  std::optional<PassResult> outcome = run_with(loop(), KeySet::all(), std::move(holding));
  if (!outcome) return nullptr;
  const auto left = outcome->held.find(list);
  if (left == outcome->held.end() || left->second.whole()->in_order) {
    keep(std::move(*outcome));
    return nullptr;
  }
  CW_PROBE("driver.recipe_sorted");
  const auto sorted = std::make_shared<HeldCollection>(*left->second.whole());
  sorted->in_order = true;
  if (is_paired) sorted->format.value = Packing(sorted->format.value->items[1]);
  note(results().lazy[0], fmt::format("stays in the cluster, with {} entries", sorted->size()));
  charge(cost_of_building(estimate()));
  note_checked();
  return HeldRemote::make(context_, sorted, names_[0]);
}

void Recipe::build_if_small() {
  const auto withdraw = [&](std::span<const LargeLog> logs) {
    learn_size(parts_.estimate, logs);
    return false;
  };
  if (std::optional<PassResult> outcome = run(loop(), KeySet::all(), withdraw)) {
    keep(std::move(*outcome));
  } else if (!estimate().rows) {
    give_up();
  }
}

void Recipe::keep(PassResult outcome) {
  CW_PROBE("driver.recipe_built");
  if (!outcome.groups.empty()) give_up();
  for (size_t index = 0; index < names_.size(); ++index) {
    built_.push_back(entries_in(outcome, index));
  }
  is_built_ = true;
  note_checked();
}

std::shared_ptr<Remote> Recipe::build_part(const KeySet& keys) {
  std::optional<PassResult> outcome = run(loop(), keys);
  if (!outcome) give_up();
  return entries_in(*outcome, 0);
}

std::shared_ptr<Remote> Recipe::entries_in(PassResult& outcome, size_t index) const {
  const VariableIndex variable = results().lazy[index].variable;
  const auto left = outcome.held.find(variable);
  if (left == outcome.held.end()) return entries_of(outcome.variables[variable]);
  CW_PROBE("driver.held");
  const HeldCollection::Ptr held = left->second.whole();
  note(results().lazy[index], fmt::format("stays in the cluster, with {} entries", held->size()));
  return HeldRemote::make(context_, held, names_[index]);
}

void Recipe::explain(const LazyResult& result, std::string_view demand,
                     const Choice& choice) const {
  if (context_.explanation == nullptr || choice.way == Way::kBuildIfSmall) return;
  const Option own{demand, choice.demand}, building{"built", choice.building};
  note(result, choice.way == Way::kBuild ? compare(building, own) : compare(own, building));
}

void Recipe::note(const LazyResult& result, std::string text) const {
  note_collection({receipt().filename, receipt().line, names_[&result - results().lazy.data()],
                   std::move(text)});
}

void Recipe::require_fresh() {
  const UnguardedReads own;
  if (is_used_up_ || library_is_patched()) give_up();
  for (Recipe* each = this; each != nullptr; each = each->parts_.source.get()) {
    if (!each->code_.unchanged()) give_up();
  }
}

void Recipe::give_up() const {
  CW_PROBE("driver.recipe_given_up");
  give_up_model(ban_of(loop()));
}

}  // namespace chunkwise
