#include "driver/lazy/semi_join.h"

#include <algorithm>

#include "analysis/lazy/restrict.h"
#include "base/optimisation.h"
#include "base/probe.h"
#include "driver/lazy/lazy_remote.h"
#include "driver/plan_cache.h"
#include "frontend/remote/stand_in.h"
#include "frontend/scoped.h"

namespace chunkwise {
namespace {

bool is_worth_an_excerpt(const StreamContext& context, const LiveLoop& loop, VariableIndex index) {
  const py::object& object = loop.stand_ins.at(index);
  const LazyRemote::Ptr lazy = LazyRemote::of(object);
  if (!lazy || StandIn::of(object) == nullptr || StandIn::of(object)->is_written() ||
      lazy->result().is_mutable) {
    return false;
  }
  const py::object factory =
      py::getattr(StandIn::of(object)->original(), "default_factory", py::none());
  const bool makes_numbers =
      factory.is(py::type::of(py::int_())) || factory.is(py::type::of(py::float_()));
  if (!factory.is_none() && (loop.lowered.facts[index].keys_seen || !makes_numbers)) return false;
  const Recipe& recipe = *lazy->recipe();
  return (&recipe.context() == context.home || is_worth_finding_keys(recipe.estimate())) &&
         lazy->has_lookups();
}

// Null if there are over `most`.
py::object find_keys(const StreamContext& context, LiveLoop& loop, const KeySet& keys,
                     const analysis::IndexSet& searched, uint64_t most, size_t receipt) {
  const std::optional<LoweredLoop> finder = keys_looked_up(loop.lowered, searched);
  const auto plan = finder ? cached_plan(*finder) : nullptr;
  if (!plan || plan->mode != Mode::kParallel || !CW_OPTIMISE("lazy_semi_joins")) return {};
  std::vector<py::object> variables;
  for (const VariableFacts& facts : finder->facts) {
    variables.push_back(to_python(facts.value, loop.definitions));
  }
  const Scoped limit(Holding::threshold, most);
  Holding holding{
      .job = &context.table, .review = [](auto /*logs*/) { return false; }, .must_finish = true};
  PassReceipt updated = context.receipts[receipt];
  try {
    run_pass(*plan, {}, keys, context.table, loop.definitions, variables, holding, updated);
  } catch (const PassFailed&) {
    variables.clear();
  }
  context.receipts[receipt].rounds = updated.rounds;
  context.receipts[receipt].statistics = std::move(updated.statistics);
  return variables.empty() ? py::object() : variables[finder->facts.size() - 1];
}

// Null if it has been built instead.
py::object excerpt_of(py::handle object, py::handle keys) {
  StandIn& owner = *StandIn::of(object);
  py::object excerpt = owner.original().attr("copy")();
  if (!owner.prefetch_lazily(keys)) return {};
  for (const py::handle key : keys) {
    const py::object value = *owner.find(key);
    if (!value) continue;
    checked(PySet_Check(excerpt.ptr()) ? PySet_Add(excerpt.ptr(), key.ptr())
                                       : PyDict_SetItem(excerpt.ptr(), key.ptr(), value.ptr()));
  }
  return excerpt;
}

}  // namespace

void excerpt_lazy_variables(const StreamContext& context, LiveLoop& loop, const KeySet& keys,
                            size_t receipt) {
  analysis::IndexSet searched;
  uint64_t most = UINT64_MAX;
  for (const auto& [index, object] : loop.stand_ins) {
    if (!is_worth_an_excerpt(context, loop, index)) return;
    searched.insert(index);
    most = std::min(most, most_keys_to_send(LazyRemote::of(object)->recipe()->estimate()));
  }
  const py::object wanted =
      searched.empty() ? py::object() : find_keys(context, loop, keys, searched, most, receipt);
  if (!wanted || !std::all_of(wanted.begin(), wanted.end(), is_plain_key)) return;
  for (const VariableIndex index : searched) {
    const py::object excerpt = excerpt_of(loop.stand_ins.at(index), wanted);
    if (!excerpt) return;
    CW_PROBE("driver.recipe_excerpted");
    VariableFacts& facts = loop.lowered.facts[index] = {
        .used_after = false, .layout_seen = false, .elements_escape = false, .keys_seen = false};
    try {
      facts.value = to_value(excerpt, loop.definitions);
    } catch (const NotPlainData& what) {
      facts.opaque = what.what();
    }
    loop.places[index] = Place::fixed(excerpt);
    loop.stand_ins.erase(index);
    loop.spots.erase(index);
  }
}

bool build_lazy_variables(const LiveLoop& loop) {
  bool has_built = false;
  for (const auto& [index, object] : loop.stand_ins) {
    StandIn* const owner = stand_in_behind(object);
    has_built |= owner != nullptr && owner->build();
  }
  return has_built;
}

}  // namespace chunkwise
