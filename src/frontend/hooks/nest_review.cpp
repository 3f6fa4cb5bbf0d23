#include "frontend/hooks/nest_review.h"

#include <algorithm>

#include "frontend/hooks/endings.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/questions.h"
#include "frontend/hooks/table_object.h"
#include "frontend/source/scopes.h"
#include "plan/lazy/results.h"
#include "transform/survey.h"

namespace chunkwise {
namespace {

// Whether a change to one of the items could be told from a change to a copy.
bool gathers_mutables(const Nest& nest, const LiveLoop& loop, const std::string& name) {
  const analysis::Survey survey(loop.lowered);
  const analysis::Inference& inference = survey.inference;
  const auto items = std::ranges::find(loop.places, *Place::in_frame(nest.back().frame, name));
  if (items == loop.places.end()) return false;
  const analysis::Abstract& list = inference.variables[items - loop.places.begin()];
  return !inference.heap.mutable_reach(inference.heap.iterated(list)).empty();
}

// The model of groupby reads a whole group before the job gets its first item. That shows if an
// item or a label is changed, by either side, or by code that the analysis cannot follow.
bool may_see_group_read_ahead(const NestedLoop& level, const LiveLoop& loop) {
  const auto index_of = [&](const char* name) -> std::optional<size_t> {
    const std::optional<Place> place = Place::in_frame(level.frame, name);
    const auto found = place ? std::ranges::find(loop.places, *place) : loop.places.end();
    return found != loop.places.end() ? std::optional(found - loop.places.begin()) : std::nullopt;
  };
  if (!Models::get().holds(*level.loop)) return false;
  const auto items = index_of("group");
  const auto label = index_of("current");
  if (!items || !label) return false;
  const analysis::Survey survey(loop.lowered);
  const analysis::Inference& inference = survey.inference;
  const analysis::Heap& heap = inference.heap;
  return inference.reach[*label].intersects(inference.mutated) ||
         heap.mutable_reach(heap.iterated(inference.variables[*items]))
             .intersects(inference.mutated) ||
         inference.has_refusals();
}

// Whether the nest changes nothing but what its last loop gathers.
bool only_gathers(const Nest& nest, const LiveLoop& loop, const Plan& plan) {
  if (plan.mode != Mode::kParallel || loop.writes.log || !loop.stand_ins.empty()) return false;
  bool repeatable = true;
  for (const Function& function : loop.lowered.program.functions) {
    for_each_instruction(function.body, [&](const Instruction& instruction) {
      if (instruction.op == Op::kLoad || instruction.op == Op::kStore) {
        const bool gathers = loop.places[instruction.index].is_in(nest.back().frame);
        repeatable &= gathers ||
                      plan.program.variables[instruction.index].role == Role::kConstant ||
                      std::ranges::count(plan.fixed, instruction.index) > 0;
      }
    });
  }
  return repeatable && !stops_for_code(plan.program);
}

// sorted() takes no key until it has every item. Whether taking each as its item comes is the same.
bool may_take_keys_early(const Nest& nest, const LiveLoop& loop, const Plan& plan) {
  if (loop.must_keep_step == nest.size() - 2) return false;
  bool has_statements = false;
  for (const NestedLoop& level : std::span(nest).first(nest.size() - 1)) {
    if (!is_whole_generator(*level.loop)) return false;
    has_statements |=
        !level.loop->enclosing_scope().is_comprehension() && !Models::get().holds(*level.loop);
  }
  if (!may_end_out_of_turn(nest, nest.size() - 1, loop)) return false;
  if (!has_statements && only_gathers(nest, loop, plan)) return true;
  const bool least = nest.back().loop->enclosing_scope().word("name") == "least_with_keys";
  return !gathers_mutables(nest, loop, least ? "least_pairs" : "greatest_pairs");
}

// Whether the sources of the last loop's items change nothing once they have given the first.
bool has_quiet_sources(const Nest& nest, const LiveLoop& loop, const Plan& plan) {
  return only_gathers(nest, loop, plan) && may_end_out_of_turn(nest, nest.size() - 1, loop) &&
         std::ranges::all_of(std::span(nest).first(nest.size() - 1), [](const NestedLoop& level) {
           return is_whole_generator(*level.loop);
         });
}

const PyObject* quiet_data = nullptr;

}  // namespace

bool was_read_quietly(py::handle data) {
  return std::exchange(quiet_data, nullptr) == data.ptr();
}

void review_nest(const Nest& nest, const LiveLoop* loop, const Plan* plan) {
  review_questions(nest, loop, plan);
  if (loop != nullptr && Models::get().holds(*nest.back().loop) &&
      nest.back().loop->enclosing_scope().word("name") == "to_numbers" &&
      has_quiet_sources(nest, *loop, *plan)) {
    quiet_data = Place::in_frame(nest.back().frame, "data")->get().ptr();
  }
  if (takes_sort_keys_early(nest) &&
      (loop == nullptr || !may_take_keys_early(nest, *loop, *plan))) {
    give_up_model(kSortedHead);
  }
  if (!nest.empty() && nest.back().loop->enclosing_scope().word("name").ends_with("_with_keys")) {
    ++current_run().early_keys_approved;
  }
  for (size_t level = 0; level < nest.size(); ++level) {
    Stage* stage = nest[level].out_of_step;
    if (stage == nullptr) continue;
    stage->approved = loop != nullptr && loop->must_keep_step != level &&
                      !may_see_group_read_ahead(nest[level], *loop) &&
                      may_end_out_of_turn(nest, level, *loop);
    if (!stage->approved) give_up_model(stage->model);
    stage->hides_resumption |=
        !std::ranges::all_of(std::span(nest).first(level), asks_after_each_item);
    // What it has changed ahead of its turn shows as items that it has taken early would.
    if (loop->must_finish.contains(level)) stage->reads_iterator = stage->hides_resumption = true;
  }
}

}  // namespace chunkwise
