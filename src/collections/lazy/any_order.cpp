#include "collections/lazy/any_order.h"

#include "base/optimisation.h"
#include "base/probe.h"
#include "collections/loop_runner.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/table_object.h"
#include "frontend/interrupt.h"
#include "frontend/remote/stand_in.h"

namespace chunkwise {
namespace {

// The name under which such loops are banned, like a model.
constexpr const char* kAnyOrder = "<any order>";

[[noreturn]] void give_up() {
  CW_PROBE("driver.order_was_needed");
  give_up_model(kAnyOrder);
}

// The entries of a dict, or the items of a list, whose positions mean nothing.
class Unordered final : public Remote, public std::enable_shared_from_this<Unordered> {
 public:
  Unordered(const StreamContext& context, HeldRemote::Ptr held, bool is_list)
      : context_(context), held_(std::move(held)), is_list_(is_list) {}

  bool is_lazy() const override { return true; }
  void build(StandIn& /*owner*/) override { give_up(); }
  py::object fill(py::handle /*collection*/) override { give_up(); }
  uint64_t fill_cost() const override { return UINT64_MAX; }
  std::optional<uint64_t> size() override { return held_->size(); }
  std::optional<ItemType> item_type() override { return held_->item_type(); }
  bool can_stream() const override { return true; }
  std::optional<std::vector<py::object>> fetch(std::span<const py::object> keys) override {
    return is_list_ ? std::nullopt : held_->fetch(keys);
  }
  std::unique_ptr<RecordStream> open(const StandInView& view) override {
    return std::make_unique<Stream>(shared_from_this(), view);
  }

 private:
  class Stream final : public RecordStream {
   public:
    Stream(std::shared_ptr<Unordered> entries, StandInView view)
        : entries_(std::move(entries)), view_(std::move(view)) {}

    py::object next(const Asker& asker) override {
      if (const std::shared_ptr<Unordered> entries = std::move(entries_))
        entries->run(view_, asker);
      return {};
    }

   private:
    std::shared_ptr<Unordered> entries_;  // Null once they have been read.
    const StandInView view_;
  };

  // For the pass it is an ordinary held collection, so that the loop can look into it too.
  void run(const StandInView& view, const Asker& asker) {
    StandIn& owner = NativeType<StandIn>::of(view.owner.ptr());
    if (owner.remote().get() != this || owner.is_written()) give_up();
    owner.adopt(held_, false);
    HeldSource source{.owner = view.owner, .part = view.part, .remote = held_};
    try {
      if (!LoopRunner(context_, &source).run_unsorted(asker, SourceOrder::kUnknown)) give_up();
    } catch (const py::error_already_set&) {
      if (job_interrupted()) throw;
      give_up();
    }
    if (owner.remote() != held_) give_up();
    owner.adopt(shared_from_this(), false);
  }

  const StreamContext& context_;
  const HeldRemote::Ptr held_;
  const bool is_list_;
};

// Whether it does more with what it goes through than look up a key.
bool may_see_order_of(py::handle source, const LiveLoop& loop, const Commuting& commuting) {
  return std::ranges::any_of(loop.stand_ins, [&](const auto& each) {
    return stand_in_behind(each.second) == StandIn::of(source) &&
           (!each.second.is(source) || !commuting.searched.contains(each.first));
  });
}

bool is_worth_a_restart(HeldRemote& set, const LiveLoop& loop, const Commuting& commuting) {
  const auto seems_unseen = [&](VariableIndex variable) {
    const auto spot = loop.spots.find(variable);
    return spot != loop.spots.end() &&
           (spot->second.seems_ranked_or_selected() || spot->second.seems_only_looked_up());
  };
  return !set.order_fits_in_driver() || std::ranges::all_of(commuting.unordered, seems_unseen);
}

}  // namespace

bool AnyOrder::prepare(const HeldSource& source) {
  LiveLoop& loop = loop_;
  const auto found =
      loop.sets_entries || loop.writes.log ? std::nullopt : find_commuting(loop.lowered);
  const bool is_set = PySet_Check(StandIn::of(source.owner)->original().ptr());
  const bool may_start_again = found && !current_run().banned.contains(kAnyOrder) &&
                               (!is_set || is_worth_a_restart(*source.remote, loop, *found));
  if (!found || may_see_order_of(source.owner, loop, *found) ||
      !(may_start_again || (found->unordered | found->shortlists).empty()) ||
      !CW_OPTIMISE("commuting_loops")) {
    return false;
  }
  commuting_ = *found;
  for (const VariableIndex variable : commuting_.unordered) {
    VariableFacts& facts = loop.lowered.facts[variable];
    if (!loop.spots.contains(variable) || !facts.used_after) return false;
    facts.is_large = true;
    facts.held_depth = 0;
    facts.leaders = {};
    facts.values_measured = false;
  }
  // One pair more shows whether the last that is wanted ties.
  for (const VariableIndex list : commuting_.shortlists) {
    const VariableIndex limit = loop.lowered.facts[list].best_only->limit;
    const py::object more = loop.places[limit].get() + py::int_(1);
    loop.places[limit] = Place::fixed(more);
    loop.lowered.facts[limit].value = to_value(more, loop.definitions);
  }
  return true;
}

void AnyOrder::commit() const {
  CW_PROBE("driver.loop_in_any_order");
  for (const VariableIndex list : commuting_.shortlists) {
    const BestOnly& best = *loop_.lowered.facts[list].best_only;
    const py::object are_distinct = Models::get().helper("best_are_distinct")(
        loop_.places[list].get(), loop_.places[best.limit].get(), best.greatest);
    if (!are_distinct.cast<bool>()) give_up();
  }
  for (const VariableIndex variable : commuting_.unordered) {
    const py::object object = loop_.places[variable].get();
    StandIn* const owner = StandIn::of(object);
    if (owner == nullptr && py::len(object) > 0) give_up();
    if (owner == nullptr) continue;
    PyObject* const empty = owner->original().ptr();
    const HeldRemote::Ptr held = HeldRemote::of(object);
    if (PySet_Check(empty)) {
      owner->replace(held->as_set([]() -> py::object { give_up(); }, {}, true));
    } else {
      owner->replace(std::make_shared<Unordered>(context_, held, PyList_Check(empty)));
    }
  }
}

}  // namespace chunkwise
