#include "frontend/remote/hooks.h"

#include <array>

#include "base/error.h"
#include "cpython/convert.h"
#include "cpython/objects.h"
#include "frontend/demands/algebra.h"
#include "frontend/hooks/table_object.h"
#include "frontend/hooks/wrappers.h"
#include "frontend/place.h"
#include "frontend/remote/arrays.h"
#include "frontend/remote/attributes.h"
#include "frontend/remote/followed.h"
#include "frontend/remote/holders.h"
#include "frontend/remote/operators.h"
#include "frontend/text_of.h"

namespace chunkwise {
namespace {

PyObject* hook_real(PyObject* /*module*/, PyObject* object) {
  if (!is_stand_in(object)) return Py_NewRef(object);
  return for_python([&] { return real_object(object, "a use that needs all of it"); });
}

PyObject* hook_within(PyObject* /*module*/, PyObject* const* arguments, Py_ssize_t count) {
  CW_CHECK(count == 2);
  PyObject* const object = arguments[0];
  if (is_stand_in(object) || !has_stand_in(object, PyLong_AsSize_t(arguments[1])))
    return Py_NewRef(object);
  return for_python([&] { return real_throughout(object, "a use of its container"); });
}

PyObject* hook_small(PyObject* /*module*/, PyObject* object) {
  return for_python([&] {
    fill_unless_small(object, 0);
    return py::reinterpret_borrow<py::object>(object);
  });
}

PyObject* hook_kind(PyObject* module, PyObject* object) {
  if (!NativeType<StandIn>::is(object))
    return is_stand_in(object) ? hook_real(module, object) : Py_NewRef(object);
  return Py_NewRef(NativeType<StandIn>::of(object).original().ptr());
}

bool lets_attribute_hold(py::handle owner, const std::string& name) {
  return may_have_stand_in(owner, name) && guard_attributes(py::type::handle_of(owner));
}

// `place` is the container, its owner or None, and its name. Returns what to put in it.
py::object value_to_keep(std::span<PyObject* const, 3> place, bool appends, py::handle value) {
  fill_unless_small(place[0], 1);
  if (!has_stand_in(value)) return py::reinterpret_borrow<py::object>(value);
  const auto is_sole = [&](const std::optional<Place>& variable) {
    return variable && Py_REFCNT(place[0]) == 2 && variable->get().is(py::handle(place[0]));
  };
  const std::string name = text_of(place[2]);
  const bool is_small = (appends ? PyList_CheckExact(place[0]) : PyDict_CheckExact(place[0])) &&
                        py::len(place[0]) < kSmallContainer;
  // The flow has followed the value to that variable, and not to others that have the container.
  const bool is_followed =
      is_small && (place[1] == Py_None ? is_sole(Place::in_frame(running_frame(), name))
                                       : lets_attribute_hold(place[1], name) &&
                                             is_sole(Place::attribute(place[1], name)));
  return is_followed ? py::reinterpret_borrow<py::object>(value)
                     : real_throughout(value, "a place in another container");
}

PyObject* hook_store(PyObject* /*module*/, PyObject* const* arguments, Py_ssize_t count) {
  return for_python([&]() -> py::object {
    CW_CHECK(count == 5);
    // A slice would move the other items.
    if (PySlice_Check(arguments[4]) && !is_stand_in(arguments[1]))
      real_throughout(arguments[1], "a change to its container");
    const py::object value =
        value_to_keep(std::span(arguments, 5).subspan<1, 3>(), false, arguments[0]);
    if (PyObject_SetItem(arguments[1], arguments[4], value.ptr()) != 0) return {};
    return py::none();
  });
}

// What lacks the method must raise before the argument is evaluated.
PyObject* hook_appendable(PyObject* /*module*/, PyObject* object) {
  if (PyList_CheckExact(object)) return Py_NewRef(object);
  const auto method = py::reinterpret_steal<py::object>(PyObject_GetAttrString(object, "append"));
  return method ? Py_NewRef(object) : nullptr;
}

PyObject* hook_append(PyObject* /*module*/, PyObject* const* arguments, Py_ssize_t count) {
  static PyObject* const append = PyUnicode_InternFromString("append");
  return for_python([&] {
    CW_CHECK(count == 4);
    const py::object value = value_to_keep(std::span(arguments, 4).first<3>(), true, arguments[3]);
    return py::reinterpret_steal<py::object>(
        PyObject_CallMethodOneArg(arguments[0], append, value.ptr()));
  });
}

PyObject* hook_looped(PyObject* module, PyObject* object) {
  return is_stand_in(object) && !is_being_opened() ? hook_real(module, object) : Py_NewRef(object);
}

// The flow has followed a function's result only to some calls, and to the job's end.
PyObject* hook_result(PyObject* /*module*/, PyObject* object) {
  if (!has_stand_in(object)) return Py_NewRef(object);
  return for_python([&] {
    const py::object frame = running_frame();
    if (caller_of(frame) ? !is_result_followed(frame) : !is_stand_in(object))
      return real_throughout(object, caller_of(frame) ? "a library's code" : "the job's result");
    const StandIn* const result = StandIn::of(object);
    if (result != nullptr && !caller_of(frame)) result->require_all_keys();
    return py::reinterpret_borrow<py::object>(object);
  });
}

// `site` has the callee and the call's number.
PyObject* call_on_real(PyObject* site, PyObject* const* all, Py_ssize_t count, PyObject* names) {
  PyObject* const callee = PyTuple_GET_ITEM(site, 0);
  const std::span given(all, count + (names != nullptr ? PyTuple_GET_SIZE(names) : 0));
  return for_python([&] {
    // The flow cannot tell which function a parameter or a table of functions has.
    if (count == 1 && names == nullptr && is_stand_in(all[0]) && library_name(callee))
      return call_with_models(callee, given);
    std::vector<py::object> reals;
    std::vector<PyObject*> arguments;
    if (std::ranges::any_of(given, [](PyObject* each) { return has_stand_in(each); }) &&
        !are_fields_followed(callee, PyLong_AsSize_t(PyTuple_GET_ITEM(site, 1)))) {
      if (py::object array = array_for(callee, given.first(count), names))
        arguments.push_back(reals.emplace_back(std::move(array)).ptr());
      for (PyObject* argument : given.subspan(reals.size())) {
        arguments.push_back(reals.emplace_back(real_throughout(argument, "a call")).ptr());
      }
    }
    return py::reinterpret_steal<py::object>(
        PyObject_Vectorcall(callee, reals.empty() ? all : arguments.data(), count, names));
  });
}

PyObject* hook_callee(PyObject* /*module*/, PyObject* const* arguments, Py_ssize_t count) {
  static PyMethodDef wrapper = method<call_on_real>("<real call>", METH_FASTCALL | METH_KEYWORDS);
  return for_python([&] {
    CW_CHECK(count == 2);
    // The arguments that follow may be the first stand-ins, so it is checked even without any.
    if (running() == nullptr ||
        are_arguments_followed(arguments[0], PyLong_AsSize_t(arguments[1]))) {
      return py::reinterpret_borrow<py::object>(arguments[0]);
    }
    const py::object site = checked(PyTuple_Pack(2, arguments[0], arguments[1]));
    return checked(PyCFunction_New(&wrapper, site.ptr()));
  });
}

// Takes an assignment to an attribute of its object.
struct Owner {
  static constexpr const char* kName = "chunkwise.owner";
  static std::vector<PyType_Slot> slots() { return {slot<assign>(Py_tp_setattro)}; }

  static int assign(PyObject* self, PyObject* name, PyObject* value) {
    const py::handle object = NativeType<Owner>::of(self).object;
    auto given = py::reinterpret_borrow<py::object>(value);
    if (has_stand_in(given) && !lets_attribute_hold(object, text_of(name)))
      given = real_throughout(given, "an attribute that other code may read");
    return PyObject_SetAttr(object.ptr(), name, given.ptr());
  }

  py::object object;
};

// The value has been computed by now.
PyObject* hook_owner(PyObject* /*module*/, PyObject* object) {
  if (running() == nullptr || running()->stand_ins.empty()) return Py_NewRef(object);
  return NativeType<Owner>::make({py::reinterpret_borrow<py::object>(object)}).release().ptr();
}

PyObject* hook_groups(PyObject* /*module*/, PyObject* view) {
  const StandIn* owner = NativeType<StandInView>::is(view) ? stand_in_behind(view) : nullptr;
  if (owner == nullptr || !owner->has_groups()) return Py_NewRef(view);
  const bool with_keys = NativeType<StandInView>::of(view).part == EntryPart::kItems;
  return PyObject_CallMethod(owner->original().ptr(), with_keys ? "items" : "values", nullptr);
}

PyObject* hook_slice(PyObject* /*module*/, PyObject* const* arguments, Py_ssize_t count) {
  return for_python([&] {
    CW_CHECK(count == 2);
    if (py::object part = item_in_cluster(arguments[0], arguments[1])) return part;
    return py::reinterpret_steal<py::object>(PyObject_GetItem(arguments[0], arguments[1]));
  });
}

PyObject* hook_operate(PyObject* /*module*/, PyObject* const* arguments, Py_ssize_t count) {
  return for_python([&] {
    CW_CHECK(count == 3);
    const Operator& operation = operators().at(PyLong_AsSize_t(arguments[0]));
    if (NativeType<Table>::is(arguments[2]) && operation.name == "Add" &&
        (PyList_Check(arguments[1]) || is_stand_in(arguments[1]))) {
      const py::object items = Table::as_list(arguments[2]);
      return checked(
          hook_operate(nullptr, std::array{arguments[0], arguments[1], items.ptr()}.data(), 3));
    }
    if (!is_stand_in(arguments[1]) && !is_stand_in(arguments[2])) {
      return py::reinterpret_steal<py::object>(operation.apply(arguments[1], arguments[2]));
    }
    py::object result = operation.in_place
                            ? update_in_cluster(operation, arguments[1], arguments[2])
                            : operation_in_cluster(operation.name, arguments[1], arguments[2]);
    if (result) return result;
    return checked(operation.apply(real_object(arguments[1], "an operator").ptr(),
                                   real_object(arguments[2], "an operator").ptr()));
  });
}

}  // namespace

void add_stand_in_hooks(const py::dict& builtins) {
  static std::array hooks = {method<hook_real>("<real>", METH_O),
                             method<hook_within>("<within>", METH_FASTCALL),
                             method<hook_small>("<small>", METH_O),
                             method<hook_kind>("<kind>", METH_O),
                             method<hook_store>("<store>", METH_FASTCALL),
                             method<hook_appendable>("<appendable>", METH_O),
                             method<hook_append>("<append>", METH_FASTCALL),
                             method<hook_looped>("<looped>", METH_O),
                             method<hook_result>("<result>", METH_O),
                             method<hook_callee>("<callee>", METH_FASTCALL),
                             method<hook_groups>("<groups>", METH_O),
                             method<hook_operate>("<operate>", METH_FASTCALL),
                             method<hook_slice>("<slice>", METH_FASTCALL),
                             method<hook_owner>("<owner>", METH_O)};
  for (PyMethodDef& hook : hooks) {
    builtins[hook.ml_name] = checked(PyCFunction_New(&hook, nullptr));
  }
}

}  // namespace chunkwise
