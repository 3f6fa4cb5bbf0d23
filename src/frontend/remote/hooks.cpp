#include "frontend/remote/hooks.h"

#include <array>

#include "base/error.h"
#include "collections/demands/algebra.h"
#include "cpython/convert.h"
#include "cpython/objects.h"
#include "cpython/record_dicts.h"
#include "frontend/hooks/table_object.h"
#include "frontend/place.h"
#include "frontend/remote/operators.h"
#include "frontend/remote/spot.h"
#include "frontend/text_of.h"

namespace chunkwise {
namespace {

PyObject* hook_real(PyObject* /*module*/, PyObject* object) {
  if (!is_stand_in(object)) return Py_NewRef(object);
  return for_python([&] { return real_object(object, "a use that needs all of it"); });
}

PyObject* hook_give(PyObject* /*module*/, PyObject* object) {
  if (!is_stand_in(object)) return Py_NewRef(object);
  return for_python([&] {
    if (current_run().source.is_spread()) return real_object(object, "code in another file");
    return py::reinterpret_borrow<py::object>(object);
  });
}

// The flow has followed a function's result only to the calls that name it, and to the job's end.
PyObject* hook_result(PyObject* module, PyObject* object) {
  if (!is_stand_in(object)) return Py_NewRef(object);
  return for_python([&] {
    const py::object frame = running_frame();
    if (caller_of(frame) && current_run().source.call_by_name(frame) == nullptr) {
      return real_object(object, "a caller that does not name its function");
    }
    const StandIn* const result = StandIn::of(object);
    if (result != nullptr && !caller_of(frame)) result->require_all_keys();
    return checked(hook_give(module, object));
  });
}

bool is_len(py::handle callee) {
  static const py::handle length = for_ever(library_object("builtins.len"));
  return callee.is(length);
}

bool was_followed(py::handle callee, py::handle name) {
  if (is_len(callee) || callee.ptr() == reinterpret_cast<PyObject*>(&PyBool_Type)) return true;
  const bool bound = PyMethod_Check(callee.ptr());
  PyObject* const function = bound ? PyMethod_GET_FUNCTION(callee.ptr()) : callee.ptr();
  if (!PyFunction_Check(function)) return false;
  const JobSource& source = current_run().source;
  const Node* definition = source.definition_of(PyFunction_GET_CODE(function));
  if (definition == nullptr || definition->word("name") != PyUnicode_AsUTF8(name.ptr()) ||
      bound != (definition->enclosing_scope().kind == Syntax::kClassDef)) {
    return false;
  }
  if (!source.is_spread()) return true;
  const Node* caller = source.definition_of(
      checked(reinterpret_cast<PyObject*>(PyFrame_GetCode(PyEval_GetFrame()))));
  return caller != nullptr && caller->tree == definition->tree;
}

PyObject* call_on_real(PyObject* callee, PyObject* const* all, Py_ssize_t count, PyObject* names) {
  return for_python([&] {
    std::vector<py::object> reals;
    std::vector<PyObject*> arguments;
    for (Py_ssize_t i = 0; i < count + (names != nullptr ? PyTuple_GET_SIZE(names) : 0); ++i) {
      arguments.push_back(reals.emplace_back(real_object(all[i], "a call")).ptr());
    }
    return py::reinterpret_steal<py::object>(
        PyObject_Vectorcall(callee, arguments.data(), count, names));
  });
}

PyObject* hook_callee(PyObject* /*module*/, PyObject* const* arguments, Py_ssize_t count) {
  static PyMethodDef wrapper = method<call_on_real>("<real call>", METH_FASTCALL | METH_KEYWORDS);
  return for_python([&] {
    CW_CHECK(count == 2);
    // The arguments that follow may be the first stand-ins, so it is checked even without any.
    if (running() == nullptr || was_followed(arguments[0], arguments[1])) {
      return py::reinterpret_borrow<py::object>(arguments[0]);
    }
    return checked(PyCFunction_New(&wrapper, arguments[0]));
  });
}

// Takes an assignment to an attribute of its object.
struct Owner {
  static constexpr const char* kName = "chunkwise.owner";
  static std::vector<PyType_Slot> slots() { return {slot<assign>(Py_tp_setattro)}; }

  static int assign(PyObject* self, PyObject* name, PyObject* value) {
    const py::handle object = NativeType<Owner>::of(self).object;
    auto given = py::reinterpret_borrow<py::object>(value);
    if (is_stand_in(given) && !may_have_stand_in(object, text_of(name)))
      given = real_object(given, "an attribute that other code may read");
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

void let_pprint_take_stand_ins() {
  replace_for_pprint([](py::handle value) { return checked(hook_real(nullptr, value.ptr())); });
}

void add_stand_in_hooks(const py::dict& builtins) {
  static std::array hooks = {method<hook_real>("<real>", METH_O),
                             method<hook_give>("<give>", METH_O),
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
