#include "driver/picker.h"

#include <chrono>

#include "analysis/write/picking.h"
#include "base/optimisation.h"
#include "base/probe.h"
#include "frontend/hooks/table_object.h"
#include "frontend/lower/sealed.h"

namespace chunkwise {
namespace {

using Clock = std::chrono::steady_clock;

// The name under which picking is banned, like a model.
constexpr const char* kPicks = "<picks>";

// In nanoseconds, as ChangeWatch::cost is: reading a record in order and finding that it does not
// matter.
constexpr uint64_t kCostOfRecord = 300;

constexpr uint64_t kTrialsInThreshold = 8;

bool may_end_early(const Nest& nest) {
  bool may = false;
  for (const NestedLoop& level : nest) {
    walk(*level.loop, [&](const Node& node) {
      may |= node.kind == Syntax::kBreak || node.kind == Syntax::kReturn ||
             (node.kind == Syntax::kYield && &level == &nest.back());
      return !may && !node.scope;
    });
  }
  return may;
}

}  // namespace

uint64_t Picker::take_trial(const Nest& nest) {
  const bool is_due = !std::exchange(has_had_trial_, true) && may_end_early(nest);
  return is_due ? Holding::threshold / kTrialsInThreshold : 0;
}

bool Picker::pays(const StreamContext& context) {
  return context.table.rough_size() > Holding::threshold;
}

std::optional<Picks> Picker::pick(const Nest& nest, const KeySet& keys, PassReceipt& receipt) {
  if (passes_left_ == 0 || current_run().banned.contains(kPicks)) return std::nullopt;
  --passes_left_;
  const Clock::time_point start = Clock::now();
  auto lowered = lower_guards(nest, context_.source, context_.records);
  auto* const loop = std::get_if<LiveLoop>(&lowered);
  if (loop == nullptr) return std::nullopt;
  analysis::IndexSet changing;
  std::vector<py::object> variables;
  for (const Place& place : loop->places) {
    if (changing_.contains(place)) changing.insert(variables.size());
    variables.push_back(place.get());
  }
  const std::vector<ColumnIndex> columns = columns_to_read(context_.records);
  const std::optional<PickingPlan> picking = plan_picking(loop->lowered, changing, columns);
  if (!picking || !CW_OPTIMISE("picked_records")) return std::nullopt;

  std::optional<Picks> picks = run_picking(picking->plan, columns, keys, context_.table,
                                           loop->definitions, std::move(variables), receipt);
  receipt.seconds += std::chrono::duration<double>(Clock::now() - start).count();
  if (!picks) return std::nullopt;
  watch_.emplace(*loop, picking->read, find_sealed(nest, *loop, picking->read));
  const uint64_t spared = std::max(picks->read, context_.table.rough_size());
  if (picks->size() * watch_->cost() > spared * kCostOfRecord) {
    CW_PROBE("driver.picks_too_dear_to_watch");
    watch_.reset();
    return std::nullopt;
  }
  if (context_.explanation != nullptr) context_.explanation->add(loop->lowered, picking->plan);
  return picks;
}

bool Picker::are_current() {
  const std::optional<ChangeWatch::Change> change = watch_->find_change();
  if (!change) return true;
  CW_PROBE("driver.picks_outdated");
  if (change->variable) changing_.insert(*change->variable);
  return false;
}

void Picker::finish() {
  watch_.reset();
  if (library_is_patched()) give_up_model(kPicks);
}

}  // namespace chunkwise
