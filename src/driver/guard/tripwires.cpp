#include "driver/guard/tripwires.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/error.h"
#include "base/text.h"
#include "cpython/convert.h"
#include "cpython/effort.h"
#include "cpython/internals.h"
#include "cpython/likeness.h"
#include "cpython/packages.h"
#include "driver/guard/guards.h"
#include "driver/guard/package_guards.h"
#include "frontend/hooks/table_object.h"
#include "frontend/lower/dropped_caches.h"
#include "frontend/text_of.h"

namespace chunkwise {
namespace {

enum class Sees : uint8_t { kState, kIdentity };

// Modules that use these features for themselves, and show the job nothing of what they saw.
bool is_discreet(std::string_view module) {
  static const Names packages = {"_frozen_importlib",
                                 "_frozen_importlib_external",
                                 "abc",
                                 "collections",
                                 "copy",
                                 "dataclasses",
                                 "enum",
                                 "functools",
                                 "json",
                                 "logging",
                                 "pprint",
                                 "re",
                                 "reprlib",
                                 "typing",
                                 "warnings",
                                 "zoneinfo"};
  return module.starts_with("importlib._bootstrap") ||
         packages.contains(module.substr(0, module.find('.')));
}

PyFrameObject* as_frame(py::handle frame) {
  return reinterpret_cast<PyFrameObject*>(frame.ptr());
}

// The innermost frame of the job's own code. Null if there is none, or a discreet module is at
// work.
py::object job_caller(bool trusts_packages = true) {
  if (splitter_is_looking) return {};
  auto frame = py::reinterpret_borrow<py::object>(reinterpret_cast<PyObject*>(PyEval_GetFrame()));
  while (frame) {
    const py::object globals = checked(PyFrame_GetGlobals(as_frame(frame)));
    PyObject* const name = PyDict_GetItemString(globals.ptr(), "__name__");
    const auto module =
        name != nullptr && PyUnicode_Check(name) ? py::handle(name).cast<std::string>() : "";
    if (is_job_frame(as_frame(frame)) ? module != "<chunkwise>" : is_discreet(module)) break;
    if (trusts_packages && is_discreet_package(package_of_frame(as_frame(frame)))) break;
    frame = py::reinterpret_steal<py::object>(
        reinterpret_cast<PyObject*>(PyFrame_GetBack(as_frame(frame))));
  }
  return frame && is_job_frame(as_frame(frame)) ? frame : py::object();
}

// Throws Python's error if the job must start again.
void trip(std::string_view name, Sees sees, bool trusts_packages = true) {
  const py::object frame = job_caller(trusts_packages);
  if (!frame) return;
  checked(for_python([&]() -> py::object {
    note_rare_feature(name, PyFrame_GetLineNumber(as_frame(frame)), sees == Sees::kIdentity);
    return py::none();
  }));
}

// False with Python's error set.
template <class Body>
bool succeeds(Body body) {
  return static_cast<bool>(py::reinterpret_steal<py::object>(for_python([&]() -> py::object {
    body();
    return py::none();
  })));
}

// The bytes of a pickle show which equal texts are one object.
bool has_shared_texts() {
  return running() != nullptr && running()->has_shared_texts;
}

int audit(const char* event, PyObject* /*arguments*/, void* /*state*/) {
  constexpr std::array<std::pair<std::string_view, const char*>, 6> kEvents = {{
      {"builtins.id", "id"},
      {"exec", "eval or exec"},
      {"function.__new__", "a code object"},
      {"gc.get_", "gc"},
      {"sys._current_frames", "a frame"},
      {"sys._getframe", "a frame"},
  }};
  if (std::string_view(event) == kSeesVariablesEvent) {
    return succeeds([] { trip("a variable's name in a text", Sees::kIdentity, false); }) ? 0 : -1;
  }
  if (std::string_view(event) == "marshal.dumps" && has_shared_texts())
    return succeeds([] { trip("marshal", Sees::kIdentity); }) ? 0 : -1;
  for (const auto& [start, name] : kEvents) {
    if (!std::string_view(event).starts_with(start)) continue;
    return succeeds([&] { trip(name, Sees::kIdentity); }) ? 0 : -1;
  }
  return 0;
}

using Test = bool (*)(const py::args&);

void wire_functions(const char* module, std::initializer_list<const char*> names, Sees sees,
                    Test applies = nullptr) {
  const py::module_ owner = py::module_::import(module);
  for (const char* name : names) {
    const py::cpp_function wired([=, real = py::object(owner.attr(name))](
                                     const py::args& arguments, const py::kwargs& keywords) {
      if (applies == nullptr || applies(arguments)) trip(name, sees);
      return real(*arguments, **keywords);
    });
    owner.attr(name) = looking_like(owner.attr(name), wired);
  }
}

// The lowering allows for a function that plainly asks for its own locals.
bool shows_locals_unexpectedly(const py::args& arguments) {
  const py::object frame = arguments.empty() ? job_caller() : py::object();
  if (!frame) return false;
  const Node* function = current_run().source.definition_of(frame.attr("f_code"));
  return function == nullptr || function->kind != Syntax::kFunctionDef ||
         !function->scope->introspects;
}

bool lowers_recursion_limit(const py::args& arguments) {
  return arguments.size() == 1 && PyLong_Check(arguments[0].ptr()) &&
         py::object(arguments[0]) < py::int_(Py_GetRecursionLimit());
}

bool may_raise_warnings(const py::args& arguments) {
  return arguments.empty() || py::str("error").equal(arguments[0]);
}

// Stands in a built-in class in place of one of its descriptors.
struct WiredAttribute {
  static constexpr const char* kName = "chunkwise.attribute";
  static std::vector<PyType_Slot> slots() {
    return {slot<get>(Py_tp_descr_get), slot<set>(Py_tp_descr_set), slot<attribute>(Py_tp_getattro),
            slot<text>(Py_tp_repr)};
  }

  static PyObject* attribute(PyObject* self, PyObject* name) {
    const bool describes =
        among(text_of(name), {"__doc__", "__name__", "__objclass__", "__qualname__"});
    return PyObject_GenericGetAttr(
        describes ? NativeType<WiredAttribute>::of(self).real.ptr() : self, name);
  }

  static PyObject* text(PyObject* self) {
    return PyObject_Repr(NativeType<WiredAttribute>::of(self).real.ptr());
  }

  static PyObject* get(PyObject* self, PyObject* object, PyObject* type) {
    const WiredAttribute& wire = NativeType<WiredAttribute>::of(self);
    if (object == nullptr && PyCallable_Check(wire.real.ptr()) == 0) return Py_NewRef(self);
    if (!succeeds([&] {
          if (wire.applies(object)) trip(wire.name, wire.sees);
        }))
      return nullptr;
    return Py_TYPE(wire.real.ptr())->tp_descr_get(wire.real.ptr(), object, type);
  }

  static int set(PyObject* self, PyObject* object, PyObject* value) {
    const WiredAttribute& wire = NativeType<WiredAttribute>::of(self);
    if (const descrsetfunc real = Py_TYPE(wire.real.ptr())->tp_descr_set) {
      return real(wire.real.ptr(), object, value);
    }
    PyErr_Format(PyExc_AttributeError, "%s is read-only", wire.name);
    return -1;
  }

  py::object real;
  const char* name;
  Sees sees;
  bool (*applies)(PyObject* object);
};

bool always(PyObject* /*object*/) {
  return true;
}

void wire_attributes(const char* type_name, std::initializer_list<const char*> names, Sees sees,
                     bool (*applies)(PyObject*) = always) {
  const py::object type = library_object(type_name);
  auto* const raw = reinterpret_cast<PyTypeObject*>(type.ptr());
  const auto members = py::reinterpret_borrow<py::dict>(members_of_type(raw));
  for (const char* name : names) {
    members[name] = NativeType<WiredAttribute>::make({members[name], name, sees, applies});
  }
  PyType_Modified(raw);
}

// `from module import *` reads it too, but only in a module's top-level code.
bool is_job_namespace(PyObject* module) {
  PyObject* const names = PyModule_Check(module) ? PyModule_GetDict(module) : nullptr;
  PyObject* const builtins =
      names != nullptr ? PyDict_GetItemString(names, "__builtins__") : nullptr;
  if (builtins == nullptr || PyEval_GetFrame() == nullptr || !is_job_builtins(builtins)) {
    return false;
  }
  const py::handle frame = reinterpret_cast<PyObject*>(PyEval_GetFrame());
  return names == PyEval_GetGlobals() ||
         (frame.attr("f_code").attr("co_flags").cast<int>() & CO_NEWLOCALS) != 0;
}

void wire_module_assignment() {
  static const setattrofunc real = PyModule_Type.tp_setattro;
  static const py::handle builtins = py::module_::import("builtins");
  static const py::handle sys = py::module_::import("sys");
  PyModule_Type.tp_setattro = [](PyObject* module, PyObject* name, PyObject* value) {
    const bool allowed = succeeds([&] {
      if (module == builtins.ptr()) refuse_for_job(kChangeBuiltins);
      // The lowering looks at sys.stdout for itself.
      if (module != sys.ptr()) trip("an assignment to a module", Sees::kState);
    });
    return allowed ? real(module, name, value) : -1;
  };
}

// Pieces raise flags in contexts of their own.
void wire_decimal_flags() {
  auto* const type = reinterpret_cast<PyTypeObject*>(library_object("decimal.Context").ptr());
  static const getattrofunc real_attribute = type->tp_getattro;
  static const reprfunc real_text = type->tp_repr;
  static constexpr auto shows_flags = [] { trip("a Decimal context's flags", Sees::kState); };
  type->tp_getattro = [](PyObject* context, PyObject* name) {
    const bool asks = PyUnicode_CompareWithASCIIString(name, "flags") == 0;
    return !asks || succeeds(shows_flags) ? real_attribute(context, name) : nullptr;
  };
  type->tp_repr = [](PyObject* context) {
    return succeeds(shows_flags) ? real_text(context) : nullptr;
  };
}

// Pieces do not know what was registered. A module may register its own classes as it is imported.
void wire_virtual_subclasses() {
  const py::object type = library_object("abc.ABCMeta");
  const py::cpp_function wired(
      [real = py::object(type.attr("register"))](const py::args& arguments,
                                                 const py::kwargs& keywords) {
        trip("ABC.register", Sees::kState);
        return real(*arguments, **keywords);
      },
      py::name("register"));
  type.attr("register") =
      checked(PyInstanceMethod_New(looking_like(type.attr("register"), wired).ptr()));
}

// Pieces may give a NaN another sign. The function stays the same object, so that it keeps its
// name.
template <const std::string_view& kName>
void wire_nan_arguments() {
  static PyMethodDef wired;
  static _PyCFunctionFast real = nullptr;
  auto* const function =
      reinterpret_cast<PyCFunctionObject*>(library_object(std::string(kName)).ptr());
  CW_CHECK(PyCFunction_Check(function) && function->m_ml->ml_flags == METH_FASTCALL);
  real = std::bit_cast<_PyCFunctionFast>(function->m_ml->ml_meth);
  const _PyCFunctionFast call = [](PyObject* self, PyObject* const* arguments, Py_ssize_t count) {
    const bool shows = shows_nan({arguments, static_cast<size_t>(count)});
    return !shows || succeeds([] { trip("the sign of a NaN", Sees::kState); })
               ? real(self, arguments, count)
               : nullptr;
  };
  wired = *function->m_ml;
  wired.ml_meth = std::bit_cast<PyCFunction>(call);
  function->m_ml = &wired;
}

// zoneinfo's accelerator keeps its zones in a WeakValueDictionary, with no frame of its own on the
// stack. A job that makes such a dictionary itself has been noticed by then.
bool caches_zone(PyTypeObject* made, PyObject* arguments) {
  return std::string_view(made->tp_name) == "KeyedRef" && PyTuple_GET_SIZE(arguments) > 0 &&
         std::string_view(Py_TYPE(PyTuple_GET_ITEM(arguments, 0))->tp_name) == "zoneinfo.ZoneInfo";
}

void wire_weak_references() {
  auto* const type = reinterpret_cast<PyTypeObject*>(library_object("_weakref.ref").ptr());
  static const newfunc real = type->tp_new;
  type->tp_new = [](PyTypeObject* made, PyObject* arguments, PyObject* keywords) {
    const bool allowed =
        caches_zone(made, arguments) || succeeds([] { trip("weakref", Sees::kState); });
    return allowed ? real(made, arguments, keywords) : nullptr;
  };
  for (const char* module : {"_weakref", "weakref"}) {
    wire_functions(module, {"proxy"}, Sees::kState);
  }
}

}  // namespace

void wire_array_owners(bool (*applies)(PyObject*)) {
  wire_attributes("numpy.ndarray", {"__sizeof__", "base", "flags", "resize"}, Sees::kState,
                  applies);
}

void install_tripwires() {
  for (const char* module : {"_operator", "operator"}) {
    wire_functions(module, {"is_", "is_not"}, Sees::kIdentity);
  }
  wire_functions("sys", {"getrefcount", "getsizeof"}, Sees::kIdentity);
  wire_functions("sys", {"set_int_max_str_digits"}, Sees::kState);
  wire_functions("codecs", {"register", "register_error"}, Sees::kState);
  wire_functions("sys", {"setrecursionlimit"}, Sees::kState, lowers_recursion_limit);
  wire_functions("warnings", {"simplefilter", "filterwarnings"}, Sees::kState, may_raise_warnings);
  wire_functions("builtins", {"globals"}, Sees::kState);
  wire_functions("builtins", {"locals", "vars", "dir"}, Sees::kState, shows_locals_unexpectedly);
  wire_attributes("types.FunctionType", {"__globals__", "__builtins__", "__closure__"},
                  Sees::kState);
  wire_attributes("types.ModuleType", {"__dict__"}, Sees::kState, is_job_namespace);
  wire_attributes("functools.partial", {"keywords", "__setstate__", "__reduce__"}, Sees::kState);
  wire_attributes("_collections_abc.dict_keys", {"mapping"}, Sees::kState);
  wire_attributes("types.GeneratorType", {"gi_frame", "gi_yieldfrom"}, Sees::kIdentity);
  wire_attributes("types.TracebackType", {"tb_frame"}, Sees::kIdentity);
  wire_attributes("types.CodeType", {"co_code", "co_consts", "co_names", "co_firstlineno"},
                  Sees::kIdentity);
  for (const char* module : {"pickle", "_pickle"}) {
    wire_functions(module, {"dump", "dumps"}, Sees::kIdentity,
                   [](const py::args&) { return has_shared_texts(); });
  }
  wire_attributes("_pickle.Pickler", {"dump"}, Sees::kIdentity,
                  [](PyObject*) { return has_shared_texts(); });
  wire_decimal_flags();
  wire_module_assignment();
  wire_nan_arguments<kCopySign>();
  wire_nan_arguments<kPack>();
  wire_virtual_subclasses();
  wire_weak_references();
  DroppedCaches::install_watches();
  CW_CHECK(!library_is_patched());
  CW_CHECK(PySys_AddAuditHook(audit, nullptr) == 0);
}

}  // namespace chunkwise
