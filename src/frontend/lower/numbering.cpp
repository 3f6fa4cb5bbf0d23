// Objects and functions from before the loop that it passes around: into a list of the rules that
// fired, as a key, as a machine's state. A copy would have another identity and other state.
//
// So each gets a number, and only that is passed around (program/numbered.h). Its attributes stay
// variables, and each use of a value that may be a number becomes a choice among the objects. One
// that reaches a step which could tell it from its number is lowered as a copy after all.
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/text.h"
#include "frontend/classes.h"
#include "frontend/lower/asking.h"
#include "frontend/lower/lowerer.h"
#include "program/numbered.h"

namespace chunkwise {
namespace {

// A use may be lowered once for each.
constexpr size_t kMostNumbered = 48;

bool may_hold_copy(const Type& type, py::handle object, const Definitions& definitions) {
  return std::ranges::any_of(type.shapes, [&](const Shape& shape) {
    const auto in_part = [&](const Type& part) { return may_hold_copy(part, object, definitions); };
    return (shape.kind == Kind::kFunction && is_code(object)) ||
           (shape.kind == Kind::kObject &&
            definitions.classes[shape.number].is(py::type::handle_of(object))) ||
           std::ranges::any_of(shape.parts, in_part);
  });
}

// Whether a member of an enum answers all these as the object does.
bool answers_like_member(py::handle object, std::string_view methods) {
  const auto is_default = [&](std::string_view name) {
    const auto member = find_member(py::type::handle_of(object), std::string(name));
    return !member || (member->owner.ptr() == reinterpret_cast<PyObject*>(&PyBaseObject_Type) &&
                       !among(name, {"__class__", "__repr__"}));
  };
  const std::vector<std::string> names = absl::StrSplit(std::string(methods), ' ');
  return !methods.empty() && std::ranges::all_of(names, is_default);
}

}  // namespace

bool Lessons::reconsider(Mode mode, bool stops) {
  const std::pair cost(mode, stops || mode == Mode::kSequential);
  ways[numbers].cost = cost;
  if (cost == std::pair(Mode::kParallel, false) || (to_number.empty() && numberable.empty()))
    return false;
  const auto& other = ways[!numbers].cost;
  if (other && (numbers ? cost < *other : cost <= *other)) return false;
  numbers ? void(numbers = false) : take_numbers();
  return true;
}

void Lessons::take_numbers() {
  numbers = true;
  for (PyObject* const object : std::exchange(numberable, {})) {
    to_number.push_back(py::reinterpret_borrow<py::object>(object));
  }
}

bool Lowerer::may_explode(py::handle instance) const {
  const py::handle type = py::type::handle_of(instance);
  const ClassKind kind = kind_of_class(type);
  return (kind == ClassKind::kPlain || kind == ClassKind::kDataclass) &&
         !shares_attributes(instance) && (!is_job_class(type) || why_class_not_plain(type).empty());
}

// But for factories, which CPython calls.
void Lowerer::note_functions_in(const Value& value) {
  if (value.kind() == Kind::kFunction) {
    const py::object& live = result_.definitions.functions[value.number()];
    if (live && !PyType_Check(live.ptr())) passed_functions_.push_back(live.ptr());
  }
  const std::span<const Value> items = value.items();
  for (const Value& item : items.first(items.size() - (value.kind() == Kind::kDefaultDict))) {
    note_functions_in(item);
  }
}

void Lowerer::find_numberable(ClassFlow& flow) {
  std::set<PyObject*> made;  // Classes, whose instances at the entry are like any others.
  for (const Function& function : program_.functions) {
    for_each_instruction(function.body, [&](const Instruction& step) {
      if (step.op == Op::kMakeObject) made.insert(result_.definitions.classes[step.index].ptr());
    });
  }
  std::vector<PyObject*>& found = result_.numberable;
  const auto add = [&](std::span<PyObject* const> objects) {
    for (PyObject* const object :
         objects.first(objects.size() > kMostNumbered ? 0 : objects.size())) {
      if (found.size() < kMostNumbered && std::ranges::count(found, object) == 0)
        found.push_back(object);
    }
  };
  for (VariableIndex index = 0; index < mutables_.size(); ++index) {
    std::vector<PyObject*> instances;
    for (const void* address : mutables_[index]) {
      auto* const object = static_cast<PyObject*>(const_cast<void*>(address));
      const py::handle type = py::type::handle_of(object);
      if (instances.size() <= kMostNumbered && !made.contains(type.ptr()) && is_job_class(type) &&
          !PyDict_Check(object) && may_explode(object)) {
        instances.push_back(object);
      }
    }
    add(instances);
    const auto was_passed = [&](PyObject* object) {
      return assumptions_.whole.contains(object) && std::ranges::count(found, object) > 0;
    };
    result_.wants_numbers |=
        std::ranges::any_of(instances, was_passed) && flow.survey().changes_object_in(index);
  }
  add(passed_functions_);
}

// They come before all real classes.
void Lowerer::give_numbers() {
  for (const py::object& object : assumptions_.to_number) {
    if (assumptions_.whole.contains(object.ptr())) continue;
    // Under the name that an error's message gives its type.
    program_.classes.push_back(
        numbered_class(Py_TYPE(object.ptr())->tp_name, program_.classes.size()));
    result_.definitions.classes.push_back(object);
    result_.has_numbers = true;
  }
}

bool Lowerer::has_number(py::handle object) const {
  return result_.has_numbers && !PyType_Check(object.ptr()) &&
         std::ranges::count(result_.definitions.classes, object.ptr(),
                            [](const py::object& each) { return each.ptr(); }) > 0;
}

// Calls `use` for each numbered object that the value may be.
Operand Lowerer::for_each_numbered(const Operand& value, const Typed& use, const Typed& otherwise) {
  if (!result_.has_numbers || value.object) return otherwise(value);
  return dispatch(value, kOnlyNumbered, nullptr, use, otherwise);
}

// For `type(value).name`, once the value is known to be one of the numbered objects.
std::optional<Operand> Lowerer::class_of_numbered(const Operand& value) {
  Operand choice{.form = Form::kChoice, .items = {Operand()}};
  bool may_be_other = false;
  const Operand place = for_each_numbered(
      value,
      [&](const Operand& each) {
        choice.items.push_back(Operand::live(py::type::of(each.object)));
        return Operand::constant(py::int_(choice.items.size() - 2));
      },
      [&](const Operand&) { return may_be_other = true, Operand::none(); });
  choice.items[0] = place;
  return may_be_other || choice.items.size() == 1 ? std::nullopt : std::optional(choice);
}

void Lowerer::check_numbers(const analysis::Survey& survey) {
  if (!result_.has_numbers) return;
  const std::vector<py::object>& objects = result_.definitions.classes;
  const auto take_back = [&](uint32_t index) {
    if (is_numbered(program_.classes[index]))
      outdated_ |= assumptions_.whole.insert(objects[index].ptr()).second;
  };
  for_each_question(survey, [&](uint32_t index, std::string_view methods) {
    if (is_numbered(program_.classes[index]) && !answers_like_member(objects[index], methods))
      take_back(index);
  });
  // A number means nothing to a later loop, so no collection that stays in the cluster gets one.
  const analysis::Heap& heap = survey.inference.heap;
  std::vector<HeldShape> held;
  if (result_.lowered.source) held.push_back(*result_.lowered.source);
  for (VariableIndex index = 0; index < result_.lowered.facts.size(); ++index) {
    VariableFacts& facts = result_.lowered.facts[index];
    if (facts.held) held.push_back(*facts.held);
    for (const uint32_t id : survey.inference.reach[index]) {
      if (heap[id].kind != Kind::kObject || !is_numbered(program_.classes[heap[id].index]))
        continue;
      if (facts.held || index == result_.new_entries) take_back(heap[id].index);
      facts.may_hold = false;
      facts.held_depth = 0;
    }
  }
  for (uint32_t index = 0; index < objects.size(); ++index) {
    const auto holds_copy = [&](const HeldShape& shape) {
      return may_hold_copy(shape.key, objects[index], result_.definitions) ||
             may_hold_copy(shape.value, objects[index], result_.definitions);
    };
    if (std::ranges::any_of(held, holds_copy) || result_.sets_entries ||
        (entries_ && entries_->write_back)) {
      take_back(index);
    }
  }
}

}  // namespace chunkwise
