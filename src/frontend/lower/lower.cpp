#include "frontend/lower/lower.h"

#include <algorithm>

#include "analysis/infer/effort.h"
#include "base/probe.h"
#include "base/text.h"
#include "cpython/dict_keys.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/table_object.h"
#include "frontend/interrupt.h"
#include "frontend/lower/lowerer.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

constexpr int kMaxAttempts = 24;
constexpr int kManyAttempts = 6;

bool yields_in(const Node& loop) {
  const Node& function = loop.enclosing_scope();
  bool found = false;
  for (const Node* statement : loop.list("body")) {
    walk(*statement, [&](const Node& node) {
      found = found || (node.kind == Syntax::kYield && &node.enclosing_scope() == &function);
      return !found;
    });
  }
  return found;
}

// Its iterators count entries, so they do not notice if it is filled again with the same ones.
bool is_dict_without_gaps(py::handle object) {
  if (!PyDict_Check(object.ptr()) || PyODict_Check(object.ptr())) return false;
  Py_ssize_t position = 0;
  for (Py_ssize_t count = 1; PyDict_Next(object.ptr(), &position, nullptr, nullptr) != 0; ++count) {
    if (position != count) return false;
  }
  return true;
}

bool assigns_with_operator(const Program& program) {
  bool assigns = false;
  for (const Function& function : program.functions) {
    for_each_instruction(function.body,
                         [&](const Instruction& step) { assigns |= step.op == Op::kInPlace; });
  }
  return assigns;
}

std::variant<LiveLoop, NotLowered> lower(const Nest& nest, const JobSource& source,
                                         const RecordClass& records,
                                         const std::optional<EntrySource>& entries,
                                         const RestOfLoop* rest, LastGroup last_group,
                                         Lessons* lessons = nullptr, bool may_yield = false) {
  if (const auto& feature = current_run().rare_feature) return NotLowered{feature->reason};
  if (library_is_patched()) {
    return NotLowered{
        "the job has changed a class of the standard library, or one of its tables; make a "
        "subclass or a copy instead"};
  }
  if (nest.empty() || (!may_yield && yields_in(*nest.back().loop))) {
    return NotLowered{
        "the records are taken one at a time, by next() or by a library function that cannot be "
        "split; use a for loop or a comprehension"};
  }
  if (current_run().banned.contains(kCopies)) {
    return NotLowered{
        "the job asks whether two equal values are one object, with `is` or id(), or looks for a "
        "NaN in a container; use == instead, and None or math.isnan for NaNs"};
  }
  current_run().may_hold_copies = true;
  const bool closes_groups = last_group == LastGroup::kClosed && !(entries && entries->write_back);
  const Assumptions* const earlier =
      lessons != nullptr ? lessons->ways[lessons->numbers].assumptions.get() : nullptr;
  const bool goes_on = earlier != nullptr && earlier->closes_groups == closes_groups;
  Assumptions assumptions = goes_on ? *earlier : Assumptions{.closes_groups = closes_groups};
  assumptions.keeps_lazy = rest == nullptr && !may_yield;
  if (lessons != nullptr && lessons->numbers) assumptions.to_number = lessons->to_number;
  for (const NestedLoop& level : nest) {
    assumptions.closed_over.merge(Place::closed_over_in(level.frame));
  }
  try {
    const analysis::Effort effort;
    for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
      if (auto loop = Lowerer(nest, source, records, entries, rest, assumptions).run()) {
        if (lessons != nullptr && attempt >= kManyAttempts) {
          // A place would count as a holder of its cell or object.
          assumptions.assigned = assumptions.closed_over = {};
          assumptions.not_plain.clear();
          lessons->ways[lessons->numbers].assumptions =
              std::make_shared<Assumptions>(std::move(assumptions));
        }
        return std::move(*loop);
      }
      CW_PROBE("frontend.another_attempt");
    }
  } catch (const Unsupported& unsupported) {
    return NotLowered{unsupported.what};
  } catch (const analysis::TooIntricate&) {
    return NotLowered{analysis::kTooIntricate};
  } catch (const NotPlainData& what) {
    return NotLowered{std::string("the loop uses ") + what.what()};
  } catch (const py::error_already_set& error) {
    // An unusual object did not answer as objects do. That must not become the job's exception.
    if (job_interrupted() || error.matches(PyExc_MemoryError)) throw;
    return NotLowered{"looking at the loop's objects raised " +
                      error.type().attr("__name__").cast<std::string>()};
  }
  return NotLowered{"the classes of the objects in the loop could not be worked out"};
}

}  // namespace

bool takes_sort_keys_early(const Nest& nest) {
  if (nest.size() < 2 || !Models::get().holds(*nest.back().loop)) return false;
  const auto sorts_all = Place::in_frame(nest.back().frame, "sorts_all");
  return sorts_all && sorts_all->get().cast<bool>() &&
         !Place::in_frame(nest.back().frame, "key")->get().is_none();
}

bool needs_a_pass(const Nest& nest) {
  return takes_sort_keys_early(nest) || std::ranges::any_of(nest, [](const NestedLoop& level) {
           return level.out_of_step != nullptr;
         });
}

SourcePosition position_of(const Nest& nest, const JobSource& source) {
  for (auto level = nest.rbegin(); level != nest.rend(); ++level) {
    const Node& loop = *level->loop;
    if (!Models::get().holds(loop) && loop.filename() != kSecondTablesFile)
      return {loop.filename(), loop.line};
  }
  auto frame = running_frame();
  for (; frame && !frame.is_none(); frame = frame.attr("f_back")) {
    auto filename = frame.attr("f_code").attr("co_filename").cast<std::string>();
    const int line = PyFrame_GetLineNumber(reinterpret_cast<PyFrameObject*>(frame.ptr()));
    if (source.owns_file(filename) && filename != kSecondTablesFile)
      return {std::move(filename), static_cast<uint32_t>(line)};
  }
  return {};
}

bool LiveLoop::may_remove_keys() const {
  bool removes = false;
  for (const Function& function : lowered.program.functions) {
    for_each_instruction(function.body, [&](const Instruction& step) {
      removes |= step.op == Op::kDeleteItem ||
                 (step.op == Op::kCallMethod &&
                  among(step.name, {Operation::kPop, Operation::kPopItem, Operation::kClear}));
    });
  }
  return removes;
}

std::string LiveLoop::why_not_refilled(VariableIndex index) const {
  if (index >= places.size() || !lowered.facts[index].elements_escape ||
      lowered.facts[index].value.items().empty()) {
    return "";
  }
  const py::object object = places[index].get();
  // A Counter's operators remove the counts that are not positive.
  const bool removes =
      may_remove_keys() || (library_name(py::type::handle_of(object)) == "collections.Counter" &&
                            assigns_with_operator(lowered.program));
  // An iterator that has taken a step would notice the refill (driver/guard/dict_iterators.h).
  const bool goes_unnoticed = is_dict_without_gaps(object) && !removes &&
                              !has_version_of_keys(reinterpret_cast<PyDictObject*>(object.ptr()));
  if ((goes_unnoticed || !is_being_iterated(object)) && !holds_iterated_queue(object)) return "";
  return fmt::format("an outer loop goes through `{}`, which this one changes; loop over a copy",
                     lowered.program.variables[index].name);
}

std::variant<LiveLoop, NotLowered> lower_nest(const Nest& nest, const JobSource& source,
                                              const RecordClass& records,
                                              const std::optional<EntrySource>& entries,
                                              LastGroup last_group, Lessons* lessons) {
  if (lessons == nullptr) return lower(nest, source, records, entries, nullptr, last_group);
  lessons->numberable.clear();
  {
    auto lowered = lower(nest, source, records, entries, nullptr, last_group, lessons);
    const auto* const loop = std::get_if<LiveLoop>(&lowered);
    if (loop == nullptr || !lessons->to_number.empty()) return lowered;
    lessons->numberable = loop->numberable;
    if (!loop->wants_numbers) return lowered;
  }
  // To find that the copies have no good plan can take a second.
  lessons->take_numbers();
  return lower(nest, source, records, entries, nullptr, last_group, lessons);
}

std::variant<LiveLoop, NotLowered> lower_guards(const Nest& nest, const JobSource& source,
                                                const RecordClass& records) {
  return lower(nest, source, records, std::nullopt, nullptr, LastGroup::kLeftOpen, nullptr, true);
}

std::variant<LiveLoop, NotLowered> lower_rest(const Nest& nest, const JobSource& source,
                                              const RecordClass& records, const RestOfLoop& rest) {
  return lower(nest, source, records, std::nullopt, &rest, LastGroup::kLeftOpen);
}

}  // namespace chunkwise
