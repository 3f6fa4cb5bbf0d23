#include "collections/lazy/sweep.h"

#include <algorithm>

#include "base/probe.h"
#include "collections/loop_runner.h"
#include "frontend/remote/stand_in.h"
#include "plan/lazy/fusion.h"

namespace chunkwise {
namespace {

py::object next_of(py::handle iterator) {
  auto item = py::reinterpret_steal<py::object>(iterator ? PyIter_Next(iterator.ptr()) : nullptr);
  if (PyErr_Occurred() != nullptr) throw py::error_already_set();
  return item;
}

class SweepStream final : public RecordStream, Sweep {
 public:
  SweepStream(LazyRemote::Ptr remote, StandInView view)
      : remote_(std::move(remote)),
        view_(std::move(view)),
        keys_(remote_->recipe()->keys()),
        runner_(remote_->recipe()->context(), nullptr, this) {}

  py::object next(const Asker& asker) override {
    if (is_reading_recipe_) require_unchanged();
    while (!held_) {
      if (py::object item = next_of(at_hand_)) return item;
      if (keys_.empty()) return is_reading_recipe_ = false, py::object();
      if (!sweep(asker)) go_on_without_sweep(asker);
    }
    py::object item = held_->next(asker);
    if (is_reading_recipe_) require_unchanged();
    return item;
  }

 private:
  StandIn& owner() const { return NativeType<StandIn>::of(view_.owner.ptr()); }

  // CPython's iterator would see the change.
  void require_unchanged() const {
    if (owner().is_written() || !remote_->is_or_became(owner().remote())) recipe()->give_up();
  }

  bool sweep(const Asker& asker) {
    if (asker.identity() == 0 || !remote_->stands_for(owner())) return false;
    if (!has_begun_) {
      const Nest nest = asker.nest(recipe()->context().source);
      later_uses_ = remote_->count_later_uses(nest);
      const bool may_be_small = !recipe()->estimate().rows;
      if (!remote_->should_sweep(may_be_small && needs_a_pass(nest) ? 0 : later_uses_)) {
        return false;
      }
    }
    runner_.take_asker(asker);
    const auto result = runner_.run(asker, keys_);
    if (std::holds_alternative<LoopRunner::Unsuited>(result)) {
      CW_PROBE("driver.recipe_not_swept");
      shared_.clear();
      return false;
    }
    finish_pass(std::get<PassOutcome>(result).stop);
    return true;
  }

  void finish_pass(const std::optional<Key>& stop) {
    CW_PROBE("driver.recipe_swept");
    if (!std::exchange(has_begun_, true)) {
      note_collection(owner().name(),
                      "is not built for this loop, which takes each entry as it is completed");
    }
    recipe()->charge(cost_of_sweep(recipe()->estimate()));
    if (uses_up_) {
      recipe()->use_up();
      // What they have fetched may be out of date.
      for (const py::object& shared : shared_) {
        StandIn::of(shared)->replace(LazyRemote::of(shared));
      }
    }
    shared_.clear();
    keys_ = stop ? keys_.intersect(KeyInterval{stop->successor()}) : KeySet();
    if (stop) {
      CW_PROBE("driver.sweep_stopped");
      at_hand_ =
          py::iter(recipe()->build_part(KeySet({*stop, stop->successor()}))->fill(py::list()));
    } else if (!was_skipped_) {
      recipe()->note_checked();
    }
  }

  void go_on_without_sweep(const Asker& asker) {
    StandInView rest = view_;
    if (has_begun_) {
      rest.owner = StandIn::make(py::list(), recipe()->build_part(keys_), owner().name());
    } else {
      is_reading_recipe_ = false;
      owner().build();
    }
    keys_ = {};
    // Lowering the loop may have filled it.
    if (const StandIn* const held = StandIn::of(rest.owner))
      held_ = std::shared_ptr(held->remote())->open(rest);
    if (held_) return;
    at_hand_ = py::iter(real_object(NativeType<StandInView>::make(rest), "a loop over it"));
    LoopRunner(recipe()->context()).go_without_pass(asker);
  }

  const Recipe::Ptr& recipe() const override { return remote_->recipe(); }

  EntrySource for_lowering() override {
    return {view_.owner, view_.part,
            [this](Definitions& definitions) { return remote_->shape(definitions); }};
  }

  // The items of a record then follow from that record alone.
  bool may_stop() const override {
    return remote_->result().is_list() && !remote_->result().is_mutable &&
           !recipe()->loop().fusion && recipe()->results().written.size() == 1;
  }

  void note_skipped() override { was_skipped_ = true; }

  bool fuse_into(LiveLoop& reader) override {
    recipe()->require_fresh();
    shared_.clear();
    const std::vector<uint32_t> classes = reader.lowered.source->classes;
    Seam seam{classes, remote_->result()};
    for (const auto& [variable, object] : std::map(reader.stand_ins)) {
      const LazyRemote::Ptr own = LazyRemote::of(object);
      if (!own || own->recipe() != recipe()) continue;
      if (StandIn::of(object) == nullptr || !own->stands_for(*StandIn::of(object))) return false;
      shared_.push_back(object);
      seam.shared.emplace_back(variable, own->result().variable);
      reader.lowered.facts[variable] = {.value = Value::none()};
      reader.stand_ins.erase(variable);
      reader.spots.erase(variable);
    }
    if (reader.sets_entries || !remote_->stands_for(owner())) return false;
    const Fused fused = fuse(reader.lowered, recipe()->loop(), recipe()->results(), seam);
    uses_up_ = fused == Fused::kUsesUp;
    if (fused == Fused::kNo || (uses_up_ && later_uses_ > 0)) return false;
    reader.entry_value = kNoRegister;
    // The builder's functions follow the reader's.
    std::vector<py::object>& functions = reader.definitions.functions;
    functions.resize(reader.lowered.program.functions.size() -
                     recipe()->loop().program.functions.size());
    std::ranges::copy(recipe()->definitions().functions, std::back_inserter(functions));
    for (const VariableFacts& facts :
         std::span(reader.lowered.facts).subspan(reader.places.size())) {
      reader.places.push_back(Place::fixed(to_python(facts.value, reader.definitions)));
    }
    return true;
  }

  const LazyRemote::Ptr remote_;
  const StandInView view_;
  KeySet keys_;  // Those that no pass has read.
  LoopRunner runner_;
  py::object at_hand_;                  // An iterator over the items that come before those.
  std::unique_ptr<RecordStream> held_;  // If set, it has all that remain.
  std::vector<py::object> shared_;      // The recipe's stand-ins that the running pass uses.
  bool is_reading_recipe_ = true;
  bool has_begun_ = false;
  int later_uses_ = 0;
  bool uses_up_ = false;
  bool was_skipped_ = false;
};

}  // namespace

std::unique_ptr<RecordStream> open_sweep(LazyRemote::Ptr remote, const StandInView& view) {
  return std::make_unique<SweepStream>(std::move(remote), view);
}

}  // namespace chunkwise
