#include "collections/lazy/semi_join.h"

#include <algorithm>

#include "base/optimisation.h"
#include "base/probe.h"
#include "collections/lazy/lazy_remote.h"
#include "collections/plan_cache.h"
#include "frontend/remote/stand_in.h"
#include "frontend/scoped.h"
#include "plan/lazy/restrict.h"

namespace chunkwise {
namespace {

// Why pieces cannot be given a copy of some of the variable's entries; else empty.
std::string why_no_excerpt(const StreamContext& context, const LiveLoop& loop,
                           VariableIndex index) {
  const py::object& object = loop.stand_ins.at(index);
  const LazyRemote::Ptr lazy = LazyRemote::of(object);
  const auto is_record = [](const Shape& shape) { return shape.kind == Kind::kRecord; };
  if (&lazy->recipe()->context() != &context && has_shape(lazy->result().shape.value, is_record)) {
    return "has another table's records";
  }
  if (lazy->result().is_mutable) return "has values that may change";
  const py::object factory =
      py::getattr(StandIn::of(object)->original(), "default_factory", py::none());
  const bool makes_numbers =
      factory.is(py::type::of(py::int_())) || factory.is(py::type::of(py::float_()));
  const bool is_fixed =
      factory.is_none() || (makes_numbers && !loop.lowered.facts[index].keys_seen);
  return is_fixed ? "" : "gains the keys that are missing";
}

bool is_worth_fetching(const StreamContext& context, py::handle object) {
  const LazyRemote::Ptr lazy = LazyRemote::of(object);
  if (!lazy || StandIn::of(object) == nullptr || StandIn::of(object)->is_written()) return false;
  const Recipe& recipe = *lazy->recipe();
  return (&recipe.context() == context.home || is_worth_finding_keys(recipe.estimate())) &&
         lazy->has_lookups();
}

struct Search {
  analysis::IndexSet variables;
  uint64_t most_keys = 0;
  // The driver will run the loop, so it must be short, and a key that is missed costs only time.
  bool is_for_driver = false;
};

// Null if there are too many.
py::object find_keys(const StreamContext& context, LiveLoop& loop, const KeySet& keys,
                     const Search& search, size_t receipt) {
  constexpr uint64_t kRecordsPerKey = 16;
  // Pieces may be unable to use its values, which the keys do not depend on.
  LoweredLoop searcher = loop.lowered;
  for (const VariableIndex index : search.variables) {
    if (search.is_for_driver) searcher.facts[index].held->value = type_of(Value::integer(0));
  }
  const std::optional<LoweredLoop> finder = keys_looked_up(searcher, search.variables);
  const auto plan = finder ? cached_plan(*finder) : nullptr;
  if (!plan || plan->mode != Mode::kParallel || !CW_OPTIMISE("lazy_semi_joins")) return {};
  std::vector<py::object> variables;
  for (const VariableFacts& facts : finder->facts) {
    variables.push_back(to_python(facts.value, loop.definitions));
  }
  const Scoped limit(Holding::threshold, search.most_keys);
  const Scoped no_more(Holding::most_taken, search.most_keys);
  const Holding holding{.job = &context.table,
                        .known = &context.known,
                        .review = [](auto /*logs*/) { return false; },
                        .must_finish = true};
  PassReceipt updated = context.receipts[receipt];
  const Tried<PassResult> tried = run_pass(*plan, {}, keys, context.table, loop.definitions,
                                           std::move(variables), holding, updated);
  const auto* result = std::get_if<PassResult>(&tried);
  const uint64_t read = updated.records - context.receipts[receipt].records;
  if (search.is_for_driver && read / kRecordsPerKey > search.most_keys) result = nullptr;
  context.receipts[receipt].rounds = updated.rounds;
  context.receipts[receipt].statistics = std::move(updated.statistics);
  return result == nullptr ? py::object() : result->variables[finder->facts.size() - 1];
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

std::optional<std::string> excerpt_lazy_variables(const StreamContext& context, LiveLoop& loop,
                                                  const KeySet& keys, size_t receipt) {
  analysis::IndexSet searched;
  uint64_t most = UINT64_MAX;
  std::optional<std::string> reason;
  for (const auto& [index, object] : loop.stand_ins) {
    if (!is_worth_fetching(context, object)) return std::nullopt;
    searched.insert(index);
    most = std::min(most, most_keys_to_send(LazyRemote::of(object)->recipe()->estimate()));
    if (const std::string why = why_no_excerpt(context, loop, index); !why.empty()) {
      reason =
          fmt::format("it looks up a few keys in `{}`, which {}", StandIn::of(object)->name(), why);
    }
  }
  if (searched.empty() || (reason && context.home == nullptr)) return std::nullopt;
  const py::object wanted =
      find_keys(context, loop, keys, {searched, most, reason.has_value()}, receipt);
  if (!wanted || !std::all_of(wanted.begin(), wanted.end(), is_plain_key)) return std::nullopt;
  for (const VariableIndex index : searched) {
    if (reason) {
      if (!StandIn::of(loop.stand_ins.at(index))->prefetch_lazily(wanted)) return std::nullopt;
      continue;
    }
    const py::object excerpt = excerpt_of(loop.stand_ins.at(index), wanted);
    if (!excerpt) break;
    CW_PROBE("driver.recipe_excerpted");
    loop.note_lookups(index);
    VariableFacts& facts = loop.lowered.facts[index] = VariableFacts::unseen({});
    try {
      facts.value = to_value(excerpt, loop.definitions);
    } catch (const NotPlainData& what) {
      facts.opaque = what.what();
    }
    loop.places[index] = Place::fixed(excerpt);
    loop.stand_ins.erase(index);
    loop.spots.erase(index);
  }
  return reason;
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
