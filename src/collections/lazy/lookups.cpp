#include "collections/lazy/lookups.h"

#include <algorithm>

#include "analysis/infer/heap.h"
#include "base/optimisation.h"
#include "base/probe.h"
#include "base/size_cap.h"
#include "cpython/scalars.h"
#include "pass/outlets.h"
#include "plan/lazy/restrict.h"

namespace chunkwise {
namespace {

// A held collection would take these trips too.
constexpr uint64_t kFreeTrips = 32;
constexpr SizeCap kKeysInFreeTrip{4096};

// The records whose leading key is one of `keys`. None if that cannot be told, as 1.0 equals 1.
std::optional<KeySet> records_of(const Schema& schema, std::span<const py::object> keys) {
  using analysis::kinds_of;
  constexpr auto kEqualToNoOther = kinds_of(Kind::kNone, Kind::kStr, Kind::kBytes, Kind::kBigInt);
  const analysis::Kinds leading = analysis::kinds_of_column(schema.columns[schema.key.front()]);
  std::vector<KeyInterval> intervals;
  for (const py::object& key : keys) {
    const Value value = scalar_to_value(key);
    if (kinds_of(value.kind()) == leading) {
      const Field field = value.as_field();
      intervals.push_back(KeyInterval::with_prefix(make_key(schema, std::span(&field, 1))));
    } else if ((kinds_of(value.kind()) & kEqualToNoOther) == 0) {
      return std::nullopt;
    }
  }
  return KeySet(std::move(intervals));
}

}  // namespace

bool Lookups::are_possible() {
  if (recipe_->results().is_separable) return true;
  if (!at_keys_) {
    at_keys_ = at_keys(recipe_->loop(), recipe_->results().variables());
  }
  return at_keys_->has_value();
}

py::object Lookups::entries_at(std::span<const py::object> keys, const LazyResult& result) {
  const auto same = [](const py::object& a, const py::object& b) { return a.equal(b); };
  if (!std::ranges::equal(keys, last_keys_, same) || !last_[result.variable]) {
    if (!CW_OPTIMISE("lazy_lookups")) return {};
    auto outcome = recipe_->results().is_separable ? seek(keys, result) : scan(keys, result);
    if (!outcome || !outcome->held.empty() || !outcome->groups.empty()) {
      return {};
    }
    last_ = std::move(outcome->variables);
    last_keys_.assign(keys.begin(), keys.end());
  } else {
    recipe_->require_fresh();
  }
  if (!noted_.contains(result.variable)) {
    noted_.insert(result.variable);
    recipe_->note(result, "is computed only at the keys that are looked up");
  }
  if (result.is_mutable) weigh(last_[result.variable]);
  return std::move(last_[result.variable]);
}

void Lookups::weigh(py::handle entries) {
  // A walk comes to the hubs first, and they say little of the rest.
  constexpr size_t kMostCounted = 64;
  for (const auto [key, value] : py::reinterpret_borrow<py::dict>(entries)) {
    PyObject* const raw = value.ptr();
    ++values_;
    if (PyList_Check(raw) || PySet_Check(raw) || PyDict_Check(raw)) {
      items_ += std::min(py::len(value), kMostCounted);
    }
  }
}

bool Lookups::is_cheaper_than_building(double cost, const LazyResult& result) const {
  const Choice choice = choose_for_lookup(recipe_->estimate(), cost, recipe_->spent());
  if (choice.way == Way::kBuild || !noted_.contains(result.variable))
    recipe_->explain(result, "computed for each lookup", choice);
  return choice.way != Way::kBuild;
}

std::optional<PassResult> Lookups::seek(std::span<const py::object> keys,
                                        const LazyResult& result) {
  const Estimate& estimate = recipe_->estimate();
  const std::optional<KeySet> records = records_of(recipe_->context().table.schema(), keys);
  const double cost = cost_of_seeking(estimate, keys.size(), keys.size() * weight_of_entry());
  const bool is_free = ++trips_ <= kFreeTrips && keys.size() <= kKeysInFreeTrip;
  if (!records || (!is_free && !is_cheaper_than_building(cost, result))) return std::nullopt;
  recipe_->check();
  if (recipe_->is_built()) return std::nullopt;
  CW_PROBE("driver.recipe_sought");
  recipe_->charge(cost);
  return recipe_->run_in_driver(*records);
}

std::optional<PassResult> Lookups::scan(std::span<const py::object> keys,
                                        const LazyResult& result) {
  const Estimate& estimate = recipe_->estimate();
  if (!estimate.rows) recipe_->build_if_small();
  const double cost = cost_of_search(estimate, trips_++);
  if (recipe_->is_built() || keys.size() > most_keys_to_send(estimate) ||
      !is_cheaper_than_building(cost, result)) {
    return std::nullopt;
  }
  CW_PROBE("driver.recipe_scanned");
  std::vector<Value> members;
  for (const py::object& key : keys) {
    members.push_back(to_value(key, recipe_->definitions()));
  }
  LoweredLoop& form = **at_keys_;
  form.facts.back().value = Value::of_items(Kind::kSet, std::move(members));
  form.most_sent = UINT64_MAX;
  // The keys may be hot ones, or the loop may have other large state.
  Estimate done{estimate.records, estimate.nodes, 0};
  auto outcome = recipe_->run(form, KeySet::all(), [&](std::span<const LargeLog> logs) {
    return learn_size(done, logs), true;
  });
  recipe_->charge(cost + (done.rows > 0 ? cost_of_building(done) : 0));
  if (outcome) recipe_->note_checked();
  return outcome;
}

}  // namespace chunkwise
