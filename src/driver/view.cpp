#include "driver/view.h"

#include <algorithm>
#include <chrono>

#include "analysis/infer/heap.h"
#include "analysis/separable.h"
#include "base/probe.h"
#include "cpython/scalars.h"
#include "frontend/hooks/table_object.h"
#include "frontend/lower/inputs.h"
#include "frontend/remote/stand_in.h"
#include "frontend/scoped.h"
#include "frontend/uses/liveness.h"

namespace chunkwise {
namespace {

using Clock = std::chrono::steady_clock;

// A whole pass gets through about this many records in a stand-in's unit of cost.
constexpr uint64_t kRecordsPerEntry = 16;

// Hears how large the table is, which every round says.
class SizedLink : public TableLink {
 public:
  explicit SizedLink(TableLink& link) : link_(link) {}

  uint64_t records() const { return records_; }

  const Schema& schema() const override { return link_.schema(); }
  Page read_page(const PageRequest& request) override { return link_.read_page(request); }

  RoundResult run_round(const RoundRequest& request) override {
    RoundResult result = link_.run_round(request);
    records_ = result.table_records;
    return result;
  }

 private:
  TableLink& link_;
  uint64_t records_ = 0;
};

// The name under which a loop's views are banned, like a model.
std::string ban_of(const LiveLoop& loop) {
  return fmt::format("<views of {}:{}>", loop.lowered.program.files.front(),
                     loop.lowered.line.line);
}

// A loop that was put off, with its variables as they were at its entry.
class PutOffLoop {
 public:
  PutOffLoop(const StreamContext& context, const LiveLoop& loop, Plan plan, KeySet keys,
             size_t receipt)
      : context_(context),
        table_(context.table),
        ban_(ban_of(loop)),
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

  const SizedLink& table() const { return table_; }

  // A new collection with the entries for `keys`. A walk often asks each of its views for the same.
  py::object part_of(VariableIndex variable, const KeySet& keys) {
    if (keys != last_keys_ || last_.empty() || !last_[variable]) {
      last_ = run(keys);
      last_keys_ = keys;
    }
    return std::move(last_[variable]);
  }

  // The job starts again and runs the loop in its turn, where the result can stay in the cluster.
  [[noreturn]] void give_up() const {
    CW_PROBE("driver.view_given_up");
    give_up_model(ban_);
  }

 private:
  // Returns the variables afterwards.
  std::vector<py::object> run(const KeySet& keys) {
    const Scoped looking(splitter_is_looking, true);
    if (code_ && !code_->unchanged()) give_up();
    const Clock::time_point start = Clock::now();
    PassReceipt receipt = context_.receipts[receipt_];
    for (Strategy strategy; !strategy.is_sequential();) {
      std::vector<py::object> variables = fresh_variables();
      Holding nothing;
      try {
        if (run_pass(plan_, strategy, keys_.intersect(keys), table_, definitions_, variables,
                     nothing, receipt)
                .stop) {
          break;
        }
        receipt.seconds += std::chrono::duration<double>(Clock::now() - start).count();
        context_.receipts[receipt_] = std::move(receipt);
        return variables;
      } catch (const PassFailed& failure) {
        strategy.learn(failure);
      }
    }
    give_up();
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
  SizedLink table_;
  const std::string ban_;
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
    const std::optional<KeySet> records = records_of(loop_->table().schema(), keys);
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

  py::object fill(py::handle /*collection*/) override { loop_->give_up(); }

  uint64_t fill_cost() const override { return loop_->table().records() / kRecordsPerEntry; }

 private:
  std::shared_ptr<PutOffLoop> loop_;
  VariableIndex variable_;
};

// A guess that saves starting again: whether another loop over the same source uses the name.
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

}  // namespace

bool make_views(const StreamContext& context, const Nest& nest, LiveLoop& loop, const Plan& plan,
                const KeySet& keys, size_t receipt) {
  const auto may_be_view = [&](VariableIndex variable) {
    const auto spot = loop.spots.find(variable);
    const Value& value = loop.lowered.facts[variable].value;
    return spot != loop.spots.end() && spot->second.seems_only_looked_up() &&
           value.items().size() <= 1 && value.kind() != Kind::kList &&
           !is_read_by_another_pass(nest, spot->second.name());
  };
  const auto is_candidate = [&](const auto& spot) { return may_be_view(spot.first); };
  if (plan.mode != Mode::kParallel || loop.writes.log || !loop.shortlists.empty() ||
      std::ranges::none_of(loop.spots, is_candidate) ||
      current_run().banned.contains(ban_of(loop))) {
    return false;
  }
  const std::vector<VariableIndex> built = find_separable(loop.lowered);
  if (built.empty() || !std::ranges::all_of(built, may_be_view)) {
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
