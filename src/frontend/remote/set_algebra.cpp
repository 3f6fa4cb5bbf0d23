#include "frontend/remote/set_algebra.h"

#include "base/probe.h"
#include "cpython/set_clone.h"
#include "frontend/models.h"
#include "frontend/remote/algebra.h"
#include "frontend/remote/held_entries.h"
#include "frontend/remote/operators.h"
#include "frontend/scoped.h"
#include "frontend/table_object.h"
#include "program/sort_key.h"

namespace chunkwise {
namespace {

constexpr const char* kItsOrder = "the order of a set that was made from it";

// A held set, or a held dict's keys, as they are now.
struct Members {
  static std::optional<Members> of(py::handle object) {
    const HeldEntries::Ptr entries = HeldEntries::of(object);
    if (!entries || is_held_list(object) || !is_plain_type(entries->key_type()))
      return std::nullopt;
    const StandIn& owner = *stand_in_behind(object);
    const py::object empty = owner.original().attr("copy")();
    const std::string name = owner.name() + (PyDict_Check(empty.ptr()) ? ".keys()" : "");
    return Members{StandIn::make(empty, entries->copy_keys(empty), name), *entries->size()};
  }

  py::object in_any_order() const {
    return NativeType<StandInView>::make({whole, EntryPart::kKeys, true});
  }
  py::object real() const { return real_object(whole, kItsOrder); }

  py::object whole;
  uint64_t size = 0;
};

bool is_keys_view(py::handle object) {
  return NativeType<StandInView>::is(object.ptr()) &&
         NativeType<StandInView>::of(object.ptr()).part == EntryPart::kKeys;
}

py::object gather_members(const char* model, const std::string& name, py::handle left,
                          py::handle right) {
  const Scoped any_size(current_run().holds_any_size, true);
  return gather_held(model, name, py::make_tuple(left, right));
}

py::object members_of(std::string_view operation, const Members& left, const Members& right,
                      const std::string& name) {
  if (operation == "BitOr") {
    return gather_members("all_members", name, left.in_any_order(), right.in_any_order());
  }
  const char* model = operation == "BitAnd" ? "common_members" : "own_members";
  py::object members = gather_members(model, name, left.in_any_order(), right.whole);
  if (operation != "BitXor") return members;
  return gather_members("all_members", name, members,
                        gather_members(model, name, right.in_any_order(), left.whole));
}

py::object combine_held(std::string_view operation, py::handle left, py::handle right) {
  // CPython has short cuts for one object on both sides.
  if (stand_in_behind(left) == stand_in_behind(right)) return {};
  const auto one = Members::of(left);
  const auto other = Members::of(right);
  if (!one || !other) return {};
  const auto build = [=, apply = operators()[*operator_named(operation)].apply] {
    const auto operand = [](const py::object& real) {
      return PyDict_Check(real.ptr()) ? real.attr("keys")() : real;
    };
    return owned(apply(operand(one->real()).ptr(), operand(other->real()).ptr()));
  };
  const std::string name = "a set made from " + stand_in_behind(left)->name();
  const py::object members = members_of(operation, *one, *other, name);
  CW_PROBE("frontend.held_set_algebra");
  if (const HeldEntries::Ptr entries = HeldEntries::of(members)) {
    return StandIn::make(py::set(), entries->as_set(build), name);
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

}  // namespace

bool is_any_set(py::handle object) {
  const StandIn* whole = StandIn::of(object);
  return PySet_CheckExact(whole != nullptr ? whole->original().ptr() : object.ptr());
}

py::object set_of_keys(py::handle stand_in, const std::string& name) {
  const auto members = Members::of(stand_in);
  if (!members) return {};
  const auto build = [members] { return owned(PySet_New(members->real().ptr())); };
  return StandIn::make(py::set(), HeldEntries::of(stand_in)->as_set(build), name);
}

py::object update_in_cluster(const Operator& operation, py::handle left, py::handle right) {
  // A real set's holders must be the variable and this call, since a stand-in takes its place.
  if (!is_any_set(left) || !is_any_set(right) || left.is(right) ||
      (!is_stand_in(left) && left.ref_count() != 2)) {
    return {};
  }
  const auto one = Members::of(left);
  const auto other = Members::of(right);
  const py::handle real = one ? right : left;
  if (!(one && other) && (is_stand_in(real) || (!one && !other) || operation.name != "BitOr"))
    return {};
  if (one && !other && py::len(right) == 0) return py::reinterpret_borrow<py::object>(left);
  const std::string name =
      one ? StandIn::of(left)->name() : "a set made from " + StandIn::of(right)->name();
  const py::object members =
      one && other ? members_of(operation.name, *one, *other, name)
                   : gather_members("all_members", name, real, (one ? one : other)->in_any_order());
  const HeldEntries::Ptr entries = HeldEntries::of(members);
  if (!entries || !is_plain_type(entries->key_type())) return {};
  CW_PROBE("frontend.held_set_updated");
  // Nothing else has the left operand, so it can be changed in place.
  const HeldEntries::Ptr updated =
      entries->as_set([apply = operation.apply,
                       changed = one ? one->whole : py::reinterpret_borrow<py::object>(left),
                       operand = other ? other->whole : clone_set(right)] {
        return owned(
            apply(real_object(changed, kItsOrder).ptr(), real_object(operand, kItsOrder).ptr()));
      });
  if (!one) return StandIn::make(py::set(), updated, name);
  StandIn::of(left)->replace(updated);
  return py::reinterpret_borrow<py::object>(left);
}

py::object operation_in_cluster(std::string_view operation, py::handle left, py::handle right) {
  if (operation == "Eq" || operation == "NotEq") {
    const std::optional<bool> equal = are_equal(left, right);
    return equal ? py::bool_(*equal == (operation == "Eq")) : py::object();
  }
  const auto has_members = [](py::handle side) { return is_any_set(side) || is_keys_view(side); };
  if (!has_members(left) || !has_members(right)) return {};
  const bool both_held = is_stand_in(left) && is_stand_in(right);
  return both_held ? combine_held(operation, left, right)
                   : combine_with_smaller(operation, left, right);
}

}  // namespace chunkwise
