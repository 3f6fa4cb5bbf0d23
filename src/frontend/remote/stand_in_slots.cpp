// What CPython calls on a stand-in and on its views. Whatever is unusual goes to the real object,
// so that results and messages are CPython's own.
#include <array>

#include "cpython/convert.h"
#include "cpython/objects.h"
#include "frontend/demands/algebra.h"
#include "frontend/hooks/as_method.h"
#include "frontend/hooks/table_object.h"
#include "frontend/remote/stand_in.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

using Stack = std::span<PyObject* const>;

py::object borrowed(py::handle object) {
  return py::reinterpret_borrow<py::object>(object);
}

StandIn& state(PyObject* self) {
  return NativeType<StandIn>::of(self);
}

// For an operation that a dict of groups serves as well as a real one.
py::handle whole(PyObject* self, std::string_view why) {
  return state(self).has_groups() ? state(self).original() : state(self).fill(why);
}

// The key under which `find` knows an item; null if only the real object can tell.
py::object key_of_item(StandIn& self, py::handle index) {
  PyObject* const original = self.original().ptr();
  if (!self.remote() || PySet_Check(original)) return {};
  if (PyDict_Check(original)) return borrowed(index);
  if (!PyLong_CheckExact(index.ptr())) return {};
  const auto size = static_cast<Py_ssize_t>(*self.size());
  const Py_ssize_t at = PyNumber_AsSsize_t(index.ptr(), nullptr);
  return at >= -size && at < size ? py::int_(at < 0 ? at + size : at) : py::object();
}

py::object missing(PyObject* self, py::handle key) {
  const py::handle original = state(self).original();
  const py::object factory = py::getattr(original, "default_factory", py::none());
  // The original is empty, so it gives a Counter's zero or raises.
  if (factory.is_none()) return original[key];
  py::object value = factory();
  checked(PyObject_SetItem(self, key.ptr(), value.ptr()));
  return value;
}

PyObject* get_item(PyObject* self, PyObject* index) {
  return for_python([&]() -> py::object {
    if (py::object found = state(self).subscript_lazily(index)) return found;
    if (const py::object key = key_of_item(state(self), index)) {
      if (auto value = state(self).find(key)) return *value ? *value : missing(self, key);
    }
    // The flow has not followed a slice that comes this way.
    if (const py::object part = item_in_cluster(self, index))
      return real_object(part, "a slice object");
    return checked(PyObject_GetItem(whole(self, "a subscript").ptr(), index));
  });
}

int set_item(PyObject* self, PyObject* index, PyObject* value) {
  StandIn& stand_in = state(self);
  const py::object key = key_of_item(stand_in, index);
  const auto before = key ? stand_in.find(key) : std::nullopt;
  if (before && value != nullptr) {
    stand_in.put(key, value);
  } else if (before && *before && PyDict_Check(stand_in.original().ptr())) {
    stand_in.erase(key);
  } else {
    PyObject* const real = whole(self, "a change to it").ptr();
    return value != nullptr ? PyObject_SetItem(real, index, value) : PyObject_DelItem(real, index);
  }
  return 0;
}

int contains(PyObject* self, PyObject* key) {
  state(self).require_all_keys();
  const bool keyed = !PyList_Check(state(self).original().ptr());
  if (const auto value = keyed ? state(self).find(key) : std::nullopt) return *value ? 1 : 0;
  return PySequence_Contains(whole(self, "a search").ptr(), key);
}

Py_ssize_t length(PyObject* self) {
  state(self).require_all_keys();
  const auto size = state(self).size();
  return static_cast<Py_ssize_t>(size ? *size : py::len(whole(self, "its length")));
}

py::object iterate_part(py::handle iterable, const StandInView& view) {
  const StandIn& owner = state(view.owner.ptr());
  owner.require_all_keys();
  if (owner.has_groups() && view.part == EntryPart::kKeys) return py::iter(owner.original());
  if (streams_entries(view.owner)) {
    if (auto stream = std::shared_ptr(owner.remote())->open(view)) {
      return iterator_over(std::move(stream));
    }
  }
  return py::iter(real_object(iterable, "a loop over it"));
}

PyObject* iterate(PyObject* self) {
  return for_python([&] { return iterate_part(self, {borrowed(self)}); });
}

// Null unless the stand-in can serve this call of a dict's method.
py::object call_on_dict(PyObject* self, std::string_view name, Stack arguments) {
  StandIn& stand_in = state(self);
  if (name == Operation::kKeys || name == Operation::kValues || name == Operation::kItems) {
    const EntryPart part = name == Operation::kKeys     ? EntryPart::kKeys
                           : name == Operation::kValues ? EntryPart::kValues
                                                        : EntryPart::kItems;
    return arguments.empty() ? NativeType<StandInView>::make({borrowed(self), part}) : py::object();
  }
  const bool looks_up =
      name == Operation::kGet || name == Operation::kSetDefault || name == Operation::kPop;
  if (!looks_up || arguments.empty() || arguments.size() > 2) return {};
  const auto value = stand_in.find(arguments[0]);
  if (!value || (name == Operation::kPop && !*value && arguments.size() == 1)) return {};
  if (*value && name == Operation::kPop) stand_in.erase(arguments[0]);
  if (*value) return *value;
  py::object otherwise = arguments.size() == 2 ? borrowed(arguments[1]) : py::none();
  if (name == Operation::kSetDefault) stand_in.put(arguments[0], otherwise);
  return otherwise;
}

py::object call_on_set(PyObject* self, std::string_view name, Stack arguments) {
  if ((name != Operation::kAdd && name != Operation::kDiscard) || arguments.size() != 1) return {};
  const auto member = state(self).find(arguments[0]);
  if (!member) return {};
  if (!*member && name == Operation::kAdd) state(self).put(arguments[0], Py_True);
  if (*member && name == Operation::kDiscard) state(self).erase(arguments[0]);
  return py::none();
}

py::object call_on_list(PyObject* self, std::string_view name, Stack arguments) {
  if (name != Operation::kAppend || arguments.size() != 1) return {};
  state(self).append(arguments[0]);
  return py::none();
}

constexpr std::array kMethods = {
    "append", "get",          "setdefault", "pop",         "keys",       "values",
    "items",  "add",          "discard",    "copy",        "sort",       "total",
    "union",  "intersection", "difference", "most_common", "__getitem__"};

py::object call_method(PyObject* self, std::string_view name, Stack arguments, PyObject* names) {
  PyObject* const original = state(self).original().ptr();
  if (names == nullptr && !state(self).is_filled()) {
    if (name == Operation::kGetItem && arguments.size() == 1)
      return checked(get_item(self, arguments[0]));
    const auto call = PyDict_Check(original)   ? call_on_dict
                      : PyList_Check(original) ? call_on_list
                                               : call_on_set;
    if (py::object result = call(self, name, arguments)) return result;
  }
  const auto [positional, keywords] = unpack_call(arguments, names);
  if (py::object result = method_in_cluster(self, name, positional, keywords)) return result;
  const std::string why = fmt::format("{}()", name);
  const bool looks_up =
      name == Operation::kGet || name == Operation::kSetDefault || name == Operation::kPop;
  const py::object method = (looks_up ? whole(self, why) : state(self).fill(why)).attr(name.data());
  return call_as_method(method, positional, keywords);
}

template <size_t kIndex>
PyObject* listed_method(PyObject* self, PyObject* const* all, Py_ssize_t count, PyObject* names) {
  return call_method(self, kMethods[kIndex], Stack(all, count), names).release().ptr();
}

template <size_t... kIndexes>
auto method_table(std::index_sequence<kIndexes...> /*indexes*/) {
  return std::array{
      method<listed_method<kIndexes>>(kMethods[kIndexes], METH_FASTCALL | METH_KEYWORDS)...};
}

PyObject* attribute(PyObject* self, PyObject* name) {
  static auto methods = method_table(std::make_index_sequence<kMethods.size()>());
  return for_python([&] {
    if (state(self).is_filled()) return py::getattr(state(self).original(), name);
    if (PyUnicode_CompareWithASCIIString(name, "__len__") == 0) {
      return checked(PyObject_GenericGetAttr(self, name));
    }
    state(self).require_all_keys();
    // Raises if there is no such attribute.
    py::getattr(state(self).original(), name);
    for (PyMethodDef& own : methods) {
      if (PyUnicode_CompareWithASCIIString(name, own.ml_name) != 0) continue;
      return checked(PyCFunction_New(&own, self));
    }
    return py::getattr(state(self).fill(py::handle(name).cast<std::string>() + "()"), name);
  });
}

template <binaryfunc kOperation>
PyObject* on_real_objects(PyObject* left, PyObject* right) {
  return for_python([&] {
    return checked(kOperation(real_object(left, "an operator").ptr(),
                              real_object(right, "an operator").ptr()));
  });
}

PyObject* power_in_place(PyObject* left, PyObject* right, PyObject* modulus) {
  return for_python([&] {
    return checked(PyNumber_InPlacePower(real_object(left, "an operator").ptr(), right, modulus));
  });
}

PyObject* compare(PyObject* left, PyObject* right, int relation) {
  return for_python([&] {
    return checked(PyObject_RichCompare(real_object(left, "a comparison").ptr(),
                                        real_object(right, "a comparison").ptr(), relation));
  });
}

PyObject* represent(PyObject* self) {
  return for_python([&] { return py::repr(real_object(self, "its text")); });
}

PyObject* format(PyObject* self, PyObject* spec) {
  return for_python(
      [&] { return checked(PyObject_Format(real_object(self, "its text").ptr(), spec)); });
}

Py_hash_t hash(PyObject* self) {
  return PyObject_Hash(real_object(self, "its hash").ptr());
}

// An augmented assignment has no room for a hook, and a model may compare, hash or print what it is
// given.
std::vector<PyType_Slot> with_common_slots(std::vector<PyType_Slot> slots) {
  static std::array<PyMethodDef, 2> methods = {method<format>("__format__", METH_O)};
  slots.push_back({Py_tp_methods, methods.data()});
  slots.insert(
      slots.end(),
      {slot<compare>(Py_tp_richcompare), slot<represent>(Py_tp_repr), slot<hash>(Py_tp_hash),
       slot<on_real_objects<PyNumber_InPlaceAdd>>(Py_nb_inplace_add),
       slot<on_real_objects<PyNumber_InPlaceSubtract>>(Py_nb_inplace_subtract),
       slot<on_real_objects<PyNumber_InPlaceMultiply>>(Py_nb_inplace_multiply),
       slot<on_real_objects<PyNumber_InPlaceTrueDivide>>(Py_nb_inplace_true_divide),
       slot<on_real_objects<PyNumber_InPlaceFloorDivide>>(Py_nb_inplace_floor_divide),
       slot<on_real_objects<PyNumber_InPlaceRemainder>>(Py_nb_inplace_remainder),
       slot<on_real_objects<PyNumber_InPlaceLshift>>(Py_nb_inplace_lshift),
       slot<on_real_objects<PyNumber_InPlaceRshift>>(Py_nb_inplace_rshift),
       slot<on_real_objects<PyNumber_InPlaceMatrixMultiply>>(Py_nb_inplace_matrix_multiply),
       slot<power_in_place>(Py_nb_inplace_power),
       slot<on_real_objects<PyNumber_InPlaceOr>>(Py_nb_inplace_or),
       slot<on_real_objects<PyNumber_InPlaceAnd>>(Py_nb_inplace_and),
       slot<on_real_objects<PyNumber_InPlaceXor>>(Py_nb_inplace_xor)});
  return slots;
}

const StandInView& view(PyObject* self) {
  return NativeType<StandInView>::of(self);
}

PyObject* iterate_view(PyObject* self) {
  return for_python([&] { return iterate_part(self, view(self)); });
}

Py_ssize_t length_of_view(PyObject* self) {
  return length(view(self).owner.ptr());
}

int view_contains(PyObject* self, PyObject* item) {
  if (view(self).part == EntryPart::kKeys) return contains(view(self).owner.ptr(), item);
  return PySequence_Contains(real_object(self, "a search").ptr(), item);
}

PyObject* item_of_view(PyObject* self, PyObject* index) {
  if (view(self).is_tuple && !view(self).real && PyLong_CheckExact(index)) {
    const Py_ssize_t at = PyNumber_AsSsize_t(index, nullptr);
    const Py_ssize_t size = length_of_view(self);
    if (at >= -size && at < size) return get_item(view(self).owner.ptr(), index);
  }
  return on_real_objects<PyObject_GetItem>(self, index);
}

int set_item_of_view(PyObject* self, PyObject* index, PyObject* value) {
  const py::object real = real_object(self, "a change to its view");
  return value != nullptr ? PyObject_SetItem(real.ptr(), index, value)
                          : PyObject_DelItem(real.ptr(), index);
}

PyObject* attribute_of_view(PyObject* self, PyObject* name) {
  if (PyUnicode_CompareWithASCIIString(name, "__len__") == 0) {
    return PyObject_GenericGetAttr(self, name);
  }
  return for_python([&] { return py::getattr(real_object(self, "a method of its view"), name); });
}

}  // namespace

std::vector<PyType_Slot> StandIn::slots() {
  return with_common_slots({slot<get_item>(Py_mp_subscript), slot<set_item>(Py_mp_ass_subscript),
                            slot<contains>(Py_sq_contains), slot<length>(Py_mp_length),
                            slot<iterate>(Py_tp_iter), slot<attribute>(Py_tp_getattro)});
}

std::vector<PyType_Slot> StandInView::slots() {
  return with_common_slots(
      {slot<item_of_view>(Py_mp_subscript), slot<set_item_of_view>(Py_mp_ass_subscript),
       slot<view_contains>(Py_sq_contains), slot<length_of_view>(Py_mp_length),
       slot<iterate_view>(Py_tp_iter), slot<attribute_of_view>(Py_tp_getattro)});
}

}  // namespace chunkwise
