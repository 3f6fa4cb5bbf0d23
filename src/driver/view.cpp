#include "driver/view.h"

#include <algorithm>
#include <chrono>

#include "analysis/heap.h"
#include "analysis/separable.h"
#include "base/probe.h"
#include "cpython/scalars.h"
#include "frontend/inputs.h"
#include "frontend/remote/stand_in.h"
#include "frontend/scoped.h"
#include "frontend/table_object.h"

namespace chunkwise {
namespace {

using Clock = std::chrono::steady_clock;

// A loop that was put off, with its variables as they were at its entry.
class PutOffLoop {
 public:
  PutOffLoop(const StreamContext& context, const LiveLoop& loop, Plan plan, KeySet keys,
             size_t receipt)
      : context_(context),
        plan_(std::move(plan)),
        keys_(std::move(keys)),
        receipt_(receipt),
        definitions_(loop.definitions) {
    for (const VariableFacts& facts : loop.lowered.facts) {
      entry_.push_back(facts.value);
    }
    // The driver calls the job's own factories, which look up their globals as they are then.
    if (loop.lowered.program.functions.size() > 1) code_.emplace(loop, Inputs::kCodeOnly);
  }

  const Schema& schema() const { return context_.table.schema(); }
  const PassReceipt& receipt() const { return context_.receipts[receipt_]; }

  // A new collection with the entries for `keys`. A walk often asks each of its views for the same.
  py::object part_of(VariableIndex variable, const KeySet& keys) {
    if (keys != last_keys_ || last_.empty() || !last_[variable]) {
      last_ = run(keys, variable, {});
      last_keys_ = keys;
    }
    return std::move(last_[variable]);
  }

  void build(VariableIndex variable, py::handle collection) {
    run(KeySet::all(), variable, collection);
  }

 private:
  // Returns the variables afterwards. `collection`, unless it is null, is that of `variable`.
  std::vector<py::object> run(const KeySet& keys, VariableIndex variable, py::handle collection) {
    const Scoped looking(splitter_is_looking, true);
    if (code_ && !code_->unchanged()) give_up_model(kViews);
    const Clock::time_point start = Clock::now();
    PassReceipt updated = receipt();
    for (Caution caution = Caution::kNone;;) {
      std::vector<py::object> variables = fresh_variables();
      if (collection) variables[variable] = py::reinterpret_borrow<py::object>(collection);
      try {
        Holding nothing;
        const PassOutcome outcome = run_pass(plan_, caution, keys_.intersect(keys), context_.table,
                                             definitions_, variables, nothing, updated);
        if (outcome.stop) give_up_model(kViews);
        updated.seconds += std::chrono::duration<double>(Clock::now() - start).count();
        context_.receipts[receipt_] = std::move(updated);
        return variables;
      } catch (const PassFailed& failure) {
        if ((caution = failure.next) == Caution::kSequential) give_up_model(kViews);
        variables[variable].attr("clear")();
      }
    }
  }

  // What the loop changes starts empty, so the rest can be made once.
  std::vector<py::object> fresh_variables() {
    unchanging_.resize(entry_.size());
    for (size_t i = 0; i < entry_.size(); ++i) {
      const size_t factories = entry_[i].kind() == Kind::kDefaultDict ? 1 : 0;
      if (!unchanging_[i] || entry_[i].items().size() <= factories) {
        unchanging_[i] = to_python(entry_[i], definitions_);
      }
    }
    return unchanging_;
  }

  const StreamContext& context_;
  const Plan plan_;
  const KeySet keys_;
  const size_t receipt_;
  Definitions definitions_;
  std::vector<Value> entry_;
  std::vector<py::object> unchanging_;
  std::optional<Inputs> code_;
  KeySet last_keys_;
  std::vector<py::object> last_;  // Null where it has been taken.
};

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

class View : public Remote {
 public:
  View(std::shared_ptr<PutOffLoop> loop, VariableIndex variable)
      : loop_(std::move(loop)), variable_(variable) {}

  std::optional<std::vector<py::object>> fetch(std::span<const py::object> keys) override {
    const std::optional<KeySet> records = records_of(loop_->schema(), keys);
    if (!records) return std::nullopt;
    CW_PROBE("driver.view_fetch");
    const py::object found = loop_->part_of(variable_, *records);
    std::vector<py::object> values;
    for (const py::object& key : keys) {
      PyObject* const value = PyDict_Check(found.ptr()) ? PyDict_GetItem(found.ptr(), key.ptr())
                              : found.contains(key)     ? Py_True
                                                        : nullptr;
      values.push_back(py::reinterpret_borrow<py::object>(value));
    }
    return values;
  }

  py::object fill(py::handle collection) override {
    loop_->build(variable_, collection);
    return py::reinterpret_borrow<py::object>(collection);
  }

  uint64_t fill_cost() const override { return 1'000'000; }

 private:
  std::shared_ptr<PutOffLoop> loop_;
  VariableIndex variable_;
};

bool may_be_view(const LiveLoop& loop, VariableIndex variable) {
  const auto spot = loop.spots.find(variable);
  return spot != loop.spots.end() && spot->second.seems_only_looked_up();
}

}  // namespace

bool make_views(const StreamContext& context, LiveLoop& loop, const Plan& plan, const KeySet& keys,
                size_t receipt) {
  const auto is_candidate = [&](const auto& spot) {
    const Value& value = loop.lowered.facts[spot.first].value;
    return may_be_view(loop, spot.first) && value.items().size() <= 1 &&
           value.kind() != Kind::kList;
  };
  if (plan.mode != Mode::kParallel || plan.filter || loop.printed || !loop.shortlists.empty() ||
      std::ranges::none_of(loop.spots, is_candidate) || current_run().banned.contains(kViews)) {
    return false;
  }
  const std::vector<VariableIndex> built = find_separable(loop.lowered);
  if (built.empty() || !std::ranges::all_of(built, [&](auto i) { return may_be_view(loop, i); })) {
    return false;
  }
  CW_PROBE("driver.view");
  const auto put_off = std::make_shared<PutOffLoop>(context, loop, plan, keys, receipt);
  for (const VariableIndex variable : built) {
    const py::object stand_in =
        loop.spots.at(variable).install(std::make_shared<View>(put_off, variable));
    note_collection(StandIn::of(stand_in)->name(),
                    "is a view: only the keys that are looked up are read");
  }
  context.receipts[receipt].mode = "parallel";
  context.receipts[receipt].engine = "native";
  return true;
}

}  // namespace chunkwise
