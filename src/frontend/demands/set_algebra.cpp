#include "frontend/demands/set_algebra.h"

#include <algorithm>

#include "base/probe.h"
#include "cpython/set_clone.h"
#include "frontend/demands/algebra.h"
#include "frontend/demands/set_formula.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/table_object.h"
#include "frontend/remote/held_entries.h"
#include "frontend/remote/operators.h"
#include "frontend/scoped.h"
#include "program/sort_key.h"

namespace chunkwise {
namespace {

constexpr const char* kMadeFrom = "a set made from ";

bool is_spelled_one_way(py::handle member) {
  PyObject* const raw = member.ptr();
  return PyLong_CheckExact(raw) || PyUnicode_CheckExact(raw) || raw == Py_None ||
         (PyTuple_CheckExact(raw) && std::all_of(member.begin(), member.end(), is_spelled_one_way));
}

// A held set, or a held dict's keys, as they are now.
struct Members {
  static std::optional<Members> of(py::handle object) {
    const HeldEntries::Ptr entries = HeldEntries::of(object);
    if (!entries || is_held_list(object) || !is_plain_type(entries->key_type()))
      return std::nullopt;
    const StandIn& owner = *stand_in_behind(object);
    const py::object empty = owner.original().attr("copy")();
    const std::string name = owner.name() + (PyDict_Check(empty.ptr()) ? ".keys()" : "");
    return Members{StandIn::make(empty, entries->copy_keys(empty), name)};
  }

  // Of a real set too, which the job may go on to change.
  static std::optional<Members> of_any(py::handle object) {
    if (!PySet_CheckExact(object.ptr())) return of(object);
    // A member such as 1.0 might stand in the result for one that the held set has.
    return std::all_of(object.begin(), object.end(), is_spelled_one_way)
               ? std::optional(Members{clone_set(object)})
               : std::nullopt;
  }

  bool is_held() const { return is_stand_in(whole); }
  py::object in_any_order() const {
    if (!is_held()) return whole;
    return NativeType<StandInView>::make({whole, EntryPart::kKeys, true});
  }
  py::object real() const {
    if (!is_held()) return whole;
    return py::reinterpret_borrow<py::object>(
        NativeType<StandIn>::of(whole.ptr())
            .fill("the order of a set that was made from it", kSortInstead));
  }

  py::object whole;
};

bool is_keys_view(py::handle object) {
  if (!NativeType<StandInView>::is(object.ptr())) return false;
  const StandInView& view = NativeType<StandInView>::of(object.ptr());
  return view.part == EntryPart::kKeys && !view.is_tuple;
}

py::object gather_members(const char* model, const std::string& name, py::handle left,
                          py::handle right) {
  const Scoped any_size(current_run().holds_any_size, true);
  return gather_held(model, name, py::make_tuple(left, right));
}

py::object members_of(std::string_view operation, const Members& left, const Members& right,
                      const std::string& name) {
  // Only a held set can be a pass's source, and the driver adds its own members first.
  const bool swaps = operation == "BitOr" ? !right.is_held() : !left.is_held();
  if (swaps) return members_of(operation, right, left, name);
  if (operation == "BitOr") {
    return gather_members("all_members", name, left.in_any_order(), right.in_any_order());
  }
  const char* model = operation == "BitAnd" ? "common_members" : "own_members";
  py::object members = gather_members(model, name, left.in_any_order(), right.whole);
  if (operation != "BitXor") return members;
  return gather_members("all_members", name, members,
                        gather_members(model, name, right.in_any_order(), left.whole));
}

// Whether members_of can do it.
bool suits(std::string_view operation, py::handle left, py::handle right) {
  return (is_stand_in(left) && is_stand_in(right)) || operation == "BitOr" ||
         operation == "BitAnd" || (operation == "Sub" && is_stand_in(left));
}

bool only_adds(std::string_view operation) {
  return operation == "BitOr" || operation == "BitAnd";
}

py::object combine_held(std::string_view operation, py::handle left, py::handle right) {
  // CPython has short cuts for one object on both sides.
  if (stand_in_behind(left) == stand_in_behind(right) || !suits(operation, left, right)) return {};
  const auto one = Members::of_any(left);
  const auto other = Members::of_any(right);
  if (!one || !other) return {};
  const auto build = [=, apply = operators()[*operator_named(operation)].apply] {
    const auto operand = [](const py::object& real) {
      return PyDict_Check(real.ptr()) ? real.attr("keys")() : real;
    };
    return checked(apply(operand(one->real()).ptr(), operand(other->real()).ptr()));
  };
  const std::string name = kMadeFrom + stand_in_behind(one->is_held() ? left : right)->name();
  const py::object members = members_of(operation, *one, *other, name);
  CW_PROBE("frontend.held_set_algebra");
  if (const HeldEntries::Ptr entries = HeldEntries::of(members);
      entries && is_plain_type(entries->key_type())) {
    const HeldEntries::Ptr set =
        entries->as_set(build, {one->whole, other->whole}, only_adds(operation));
    set->is_needed_result = true;
    return StandIn::make(py::set(), set, name);
  }
  const bool is_new = py::len(members) == 0 && operation != "BitXor" && is_any_set(left);
  return is_new ? py::set() : build();
}

// CPython goes through the smaller set, and adds to a new one as these models do.
py::object combine_with_smaller(std::string_view operation, py::handle left, py::handle right) {
  const bool held_first = is_stand_in(left);
  const py::handle small = held_first ? right : left;
  const py::handle held = held_first ? left : right;
  const HeldEntries::Ptr entries = HeldEntries::of(held);
  if (!PySet_CheckExact(small.ptr()) || !is_any_set(held) || !entries ||
      py::len(small) >= *entries->size() ||
      (operation != "BitAnd" && (operation != "Sub" || held_first))) {
    return {};
  }
  StandIn::of(held)->prefetch(small);
  return Models::get().helper(operation == "BitAnd" ? "common_members" : "own_members")(small,
                                                                                        held);
}

// CPython adds a list's items one by one, as this model does. Plain ones cannot raise.
py::object add_items(py::handle set, py::handle list) {
  const HeldEntries::Ptr items = HeldEntries::of(list);
  if (!items || !is_plain_type(items->value_type()) || current_run().banned.contains(kSparedLists))
    return {};
  current_run().has_spared_list = true;
  if (is_stand_in(set)) {
    if (!HeldEntries::of(set)) return {};
    return gather_held("with_members", StandIn::of(set)->name(),
                       py::make_tuple(set, list, py::none()));
  }
  return gather_held("with_members", kMadeFrom + StandIn::of(list)->name(),
                     py::make_tuple(set, list, py::cpp_function(clone_set)));
}

std::optional<bool> are_equal(py::handle left, py::handle right) {
  const auto kind = [](py::handle object) -> const PyTypeObject* {
    const StandIn* whole = StandIn::of(object);
    PyObject* const raw = whole != nullptr ? whole->original().ptr() : object.ptr();
    // A Counter takes what is missing for zero.
    const bool is_dict = PyDict_CheckExact(raw) ||
                         std::string_view(Py_TYPE(raw)->tp_name) == "collections.defaultdict";
    return is_dict ? &PyDict_Type : PySet_CheckExact(raw) ? &PySet_Type : nullptr;
  };
  if (kind(left) == nullptr || kind(left) != kind(right)) return std::nullopt;
  if (py::len(left) != py::len(right)) return false;
  const HeldEntries::Ptr one = HeldEntries::of(left);
  const HeldEntries::Ptr other = HeldEntries::of(right);
  if (!one || !other || !is_totally_ordered(one->value_type())) return std::nullopt;
  const bool is_dict = kind(left) == &PyDict_Type;
  const py::object entries =
      NativeType<StandInView>::make({py::reinterpret_borrow<py::object>(left),
                                     is_dict ? EntryPart::kItems : EntryPart::kKeys, true});
  const Models& models = Models::get();
  const py::object differences = is_dict
                                     ? models.helper("count_changed")(entries, right, py::none())
                                     : models.helper("count_missing")(entries, right);
  return differences.cast<uint64_t>() == 0;
}

py::object combine_now(std::string_view operation, py::handle left, py::handle right) {
  const bool both_held = is_stand_in(left) && is_stand_in(right);
  const py::object few = both_held ? py::object() : combine_with_smaller(operation, left, right);
  return few ? few : combine_held(operation, left, right);
}

py::object update_now(const Operator& operation, std::string_view name, py::handle left,
                      py::handle right) {
  if (is_stand_in(left) && name == "BitOr" && py::len(right) == 0) {
    return py::reinterpret_borrow<py::object>(left);
  }
  if (StandIn* const held = StandIn::of(left);
      held != nullptr && !is_stand_in(right) && !held->is_worth_rewriting()) {
    if (!held->must_stay()) return {};
    if (name != "BitAnd" && held->merge(right, name == "BitOr", operation.apply))
      return py::reinterpret_borrow<py::object>(left);
  }
  const auto one = Members::of_any(left);
  const auto other = Members::of_any(right);
  if (!one || !other) return {};
  const std::string title =
      one->is_held() ? StandIn::of(left)->name() : kMadeFrom + StandIn::of(right)->name();
  const py::object members = members_of(name, *one, *other, title);
  const HeldEntries::Ptr entries = HeldEntries::of(members);
  if (!entries || !is_plain_type(entries->key_type())) return {};
  CW_PROBE("frontend.held_set_updated");
  const HeldEntries::Ptr updated = entries->as_set(
      [one, other, apply = operation.apply] {
        return checked(apply(one->real().ptr(), other->real().ptr()));
      },
      {one->whole, other->whole}, only_adds(name));
  updated->is_needed_result = true;
  if (!one->is_held()) return StandIn::make(py::set(), updated, title);
  StandIn::of(left)->replace(updated);
  return py::reinterpret_borrow<py::object>(left);
}

// The operand as it is now, for a formula. Null if it does not suit one.
py::object snapshot_of(py::handle operand) {
  if (is_set_formula(operand)) {
    return StandIn::make(py::set(), StandIn::of(operand)->remote(), StandIn::of(operand)->name());
  }
  if (PySet_CheckExact(operand.ptr()))
    return py::len(operand) == 0 ? clone_set(operand) : py::object();
  const auto members = Members::of(operand);
  return members && !HeldEntries::of(operand)->is_needed_result ? members->whole : py::object();
}

// A stand-in of the result, which `now` or else `apply` makes if more than its size is needed. Null
// if that cannot wait.
py::object put_off(std::string_view operation, py::handle left, py::handle right, binaryfunc apply,
                   const std::function<py::object(py::handle, py::handle)>& now) {
  // CPython has short cuts for one object on both sides.
  if (stand_in_behind(left) == stand_in_behind(right)) return {};
  const py::object one = snapshot_of(left);
  const py::object other = one ? snapshot_of(right) : one;
  if (!other) return {};
  const auto given = [](const py::object& whole) {
    return is_any_set(whole) ? whole : whole.attr("keys")();
  };
  const auto evaluate = [now, apply, first = given(one), second = given(other)] {
    if (py::object result = now(first, second)) return result;
    return checked(
        apply(real_object(first, "an operator").ptr(), real_object(second, "an operator").ptr()));
  };
  const std::shared_ptr<Remote> formula = set_formula(operation, one, other, evaluate);
  if (!formula) return {};
  const std::string& name = StandIn::of(is_stand_in(one) ? one : other)->name();
  return StandIn::make(py::set(), formula, name.starts_with(kMadeFrom) ? name : kMadeFrom + name);
}

}  // namespace

bool is_any_set(py::handle object) {
  const StandIn* whole = StandIn::of(object);
  return PySet_CheckExact(whole != nullptr ? whole->original().ptr() : object.ptr());
}

py::object set_of_keys(py::handle stand_in, const std::string& name) {
  const auto members = Members::of(stand_in);
  if (!members) return {};
  const auto build = [members] { return checked(PySet_New(members->real().ptr())); };
  return StandIn::make(py::set(), HeldEntries::of(stand_in)->as_set(build, {members->whole}, true),
                       name);
}

py::object union_of_all(py::handle function, py::handle values) {
  const py::object first = py::getattr(function, "__self__", py::none());
  const StandIn* const dict =
      NativeType<StandInView>::is(values.ptr()) &&
              NativeType<StandInView>::of(values.ptr()).part == EntryPart::kValues
          ? stand_in_behind(values)
          : nullptr;
  if (dict == nullptr || !PyCFunction_Check(function.ptr()) || !is_any_set(first) ||
      !py::str("union").equal(function.attr("__name__"))) {
    return {};
  }
  const std::string name = kMadeFrom + dict->name();
  if (dict->has_groups()) {
    const py::list sets = dict->original().attr("values")();
    if (!std::all_of(sets.begin(), sets.end(), is_any_set)) return {};
    // CPython copies the first, and updates that with each of the others but itself.
    py::object united = first.attr("copy")();
    const Operator& unite = operators()[*operator_named("BitOr", true)];
    for (const py::handle set : sets) {
      if (set.is(first)) return {};
      const py::object updated =
          is_stand_in(united) || is_stand_in(set) ? update_set(unite, united, set) : py::object();
      united = updated ? updated
                       : checked(unite.apply(real_object(united, "union()").ptr(),
                                             real_object(set, "union()").ptr()));
    }
    return united;
  }
  return {};
}

py::object update_set(const Operator& operation, py::handle left, py::handle right) {
  const std::string_view name = operation.name == kUpdate ? "BitOr" : operation.name;
  if (operation.name == kUpdate && is_held_list(right)) return add_items(left, right);
  if (!is_any_set(right) || !suits(name, left, right)) return {};
  if (!is_stand_in(right)) return update_now(operation, name, left, right);
  const py::object later = put_off(name, left, right, operation.apply,
                                   [&operation, name](py::handle one, py::handle other) {
                                     return update_now(operation, name, one, other);
                                   });
  if (!later) return update_now(operation, name, left, right);
  if (!is_stand_in(left)) return later;
  StandIn::of(left)->replace(StandIn::of(later)->remote());
  return py::reinterpret_borrow<py::object>(left);
}

py::object set_operation(std::string_view operation, py::handle left, py::handle right) {
  if (operation == "Eq" || operation == "NotEq") {
    const std::optional<bool> equal = are_equal(left, right);
    return equal ? py::bool_(*equal == (operation == "Eq")) : py::object();
  }
  if (stand_in_behind(left) != nullptr) right = unless_filled(right);
  const auto has_members = [](py::handle side) { return is_any_set(side) || is_keys_view(side); };
  if (!has_members(left) || !has_members(right)) return {};
  const Operator& own = operators()[*operator_named(operation)];
  const py::object later =
      put_off(operation, left, right, own.apply, std::bind_front(combine_now, own.name));
  return later ? later : combine_now(operation, left, right);
}

}  // namespace chunkwise
