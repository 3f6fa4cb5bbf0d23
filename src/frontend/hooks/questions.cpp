#include "frontend/hooks/questions.h"

#include <algorithm>

#include "analysis/infer/inferrer.h"
#include "frontend/classes.h"
#include "frontend/hooks/endings.h"
#include "frontend/hooks/models.h"
#include "frontend/uses/premises.h"
#include "plan/lazy/results.h"
#include "transform/survey.h"

namespace chunkwise {
namespace {

using analysis::is_among;

// These models ask what the library asks, but for the items that review_of_items sees to.
constexpr const char* kAskAlike =
    "to_list to_deque extend length numbered kept rejected mapped chained flattened taken_while "
    "dropped_while pairwise running add_up add_up_with_care count_and_fsum moments product "
    "any_true all_true first first_or extreme fold_from to_numbers";
// So do these, if they read a generator. From a dict or set, the library takes the hashes too.
constexpr const char* kHashAlike =
    "to_set update_set to_dict update_dict from_keys to_counter to_frozenset to_ordered_dict";
constexpr const char* kHashTwice = "to_counter update_counter to_frozenset";
// The library asks a pair for its length, and does not compare an addend with zero.
constexpr const char* kAskTheItem = "to_dict update_dict add_up_with_care";

const std::optional<Question>& doubtful_question() {
  TableRun& run = current_run();
  if (!run.doubtful_question)
    run.doubtful_question.emplace(find_question_with_effect(run.source, Reads::kMayChange));
  return *run.doubtful_question;
}

void run_as_plain_python() {
  note_rare_feature(doubtful_question()->what, doubtful_question()->line, false);
}

bool may_ask_otherwise(const Nest& nest) {
  for (size_t level = 0; level < nest.size(); ++level) {
    if (!Models::get().holds(*nest[level].loop)) continue;
    const std::string& model = nest[level].loop->enclosing_scope().word("name");
    if (!is_among(model, kAskAlike) && !(level > 0 && is_among(model, kHashAlike))) return true;
  }
  return false;
}

bool is_job_object(PyObject* object) {
  return is_job_class(py::type::handle_of(object));
}

void review_item(py::handle item) {
  if (doubtful_question() && is_job_object(item.ptr())) run_as_plain_python();
}

void review_parts(py::handle item) {
  if (doubtful_question() && holds_any(item, is_job_object)) run_as_plain_python();
}

LoopLink::ItemReview review_for(const Node& function) {
  if (!Models::get().holds(function)) return nullptr;
  if (is_among(function.word("name"), kHashTwice)) return review_parts;
  return is_among(function.word("name"), kAskTheItem) ? review_item : nullptr;
}

bool may_change_by_asking(const LiveLoop* loop) {
  // The inference sees nothing of what comes after a stop.
  if (loop == nullptr || stops_for_code(loop->lowered.program)) return true;
  const analysis::Survey survey(loop->lowered);
  return survey.inference.questions_change || survey.inference.has_unknown_steps();
}

// The items of the nest's last loop need no review if the inference has seen them all made.
void excuse_items(const Nest& nest, const LiveLoop* loop) {
  LoopLink* link = LoopLink::innermost;
  for (size_t level = 1; level < nest.size() && link != nullptr; ++level) {
    link = link->outer;
  }
  if (link == nullptr || link->review == nullptr || link->site != nest.back().loop->id) return;
  link->is_excused =
      !doubtful_question() ||
      (std::ranges::all_of(std::span(nest).first(nest.size() - 1),
                           [](auto& each) { return is_whole_generator(*each.loop); }) &&
       !may_change_by_asking(loop));
}

}  // namespace

void review_questions(const Nest& nest, const LiveLoop* loop, const Plan* plan) {
  if (current_run().rare_feature || nest.empty()) return;
  const bool needs_cpython =
      loop == nullptr || plan->mode == Mode::kSequential || stops_for_code(plan->program);
  if (needs_cpython || !loop->definitions.classes.empty()) assume_spelt_questions();
  excuse_items(nest, loop);
  if (needs_cpython && may_ask_otherwise(nest) && doubtful_question() && may_change_by_asking(loop))
    run_as_plain_python();
}

LoopLink::ItemReview review_of_items() {
  if (running() == nullptr) return nullptr;
  // Not by `f_code`, which is audited.
  const auto code = py::reinterpret_steal<py::object>(
      reinterpret_cast<PyObject*>(PyFrame_GetCode(PyEval_GetFrame())));
  const Node* const function = current_run().source.definition_of(code);
  return function != nullptr ? review_for(*function) : nullptr;
}

}  // namespace chunkwise
