#include "driver/picker.h"

#include "base/optimisation.h"
#include "base/probe.h"
#include "frontend/hooks/table_object.h"
#include "frontend/lower/sealed.h"
#include "frontend/remote/later_uses.h"
#include "pass/pass_clock.h"
#include "plan/write/picking.h"

namespace chunkwise {
namespace {

// The name under which picking is banned, like a model.
constexpr const char* kPicks = "<picks>";

// In nanoseconds, as ChangeWatch::cost is: reading a record in order and finding that it does not
// matter, and how much more it takes to pick one than to read it.
constexpr double kCostOfRecord = 120;
constexpr double kCostOfPick = 60;

constexpr uint64_t kTrialsInThreshold = 8;

}  // namespace

uint64_t Picker::take_trial(const Nest& nest) {
  const bool is_due = !std::exchange(has_had_trial_, true) && may_end_early(nest);
  return is_due ? Holding::threshold / kTrialsInThreshold : 0;
}

Picks* Picker::pick(const Nest& nest, const KeySet& keys,
                    const std::function<PassReceipt&()>& receipt) {
  if (passes_left_ == 0 || current_run().banned.contains(kPicks)) return nullptr;
  --passes_left_;
  const double start = PassClock::now();
  auto lowered = lower_guards(nest, context_.source, context_.records);
  auto* const loop = std::get_if<LiveLoop>(&lowered);
  if (loop == nullptr) return nullptr;
  analysis::IndexSet changing;
  std::vector<py::object> variables;
  for (const Place& place : loop->places) {
    if (changing_.contains(place)) changing.insert(variables.size());
    variables.push_back(place.get());
  }
  const std::vector<ColumnIndex> columns = columns_to_read(context_.records);
  const std::optional<PickingPlan> picking = plan_picking(loop->lowered, changing, columns);
  if (!picking || !CW_OPTIMISE("picked_records")) return nullptr;

  picks_ = Picks::open(picking->plan, columns, keys, context_.table, loop->definitions,
                       std::move(variables), receipt);
  receipt().seconds += PassClock::charge(start);
  if (!picks_) return nullptr;
  watch_.emplace(*loop, picking->read, find_sealed(nest, *loop, picking->read));
  picks_->limit_share(kCostOfRecord / (kCostOfRecord + kCostOfPick + double(watch_->cost())));
  if (context_.explanation != nullptr) context_.explanation->add(loop->lowered, picking->plan);
  return picks_.get();
}

bool Picker::are_current() {
  const std::optional<ChangeWatch::Change> change = watch_->find_change();
  if (!change) return true;
  CW_PROBE("driver.picks_outdated");
  if (change->variable) changing_.insert(*change->variable);
  return false;
}

void Picker::finish() {
  if (picks_->was_given_up()) {
    CW_PROBE("driver.picks_too_dear_to_watch");
    passes_left_ = 0;
  }
  picks_.reset();
  watch_.reset();
  if (library_is_patched()) give_up_model(kPicks);
}

}  // namespace chunkwise
