#include "cpython/embed.h"

#include <pybind11/pybind11.h>

#include <array>
#include <cmath>

#include "base/error.h"
#include "cpython/nans.h"
#include "cpython/record_dicts.h"
#include "cpython/rows.h"
#include "cpython/set_twins.h"
#include "program/set_order.h"

namespace chunkwise {
namespace {

template <binaryfunc PyNumberMethods::* kOperator>
void keep_sign_of_nan() {
  static const binaryfunc real = PyFloat_Type.tp_as_number->*kOperator;
  PyFloat_Type.tp_as_number->*kOperator = [](PyObject* left, PyObject* right) {
    PyObject* const result = real(left, right);
    if (result != nullptr && PyLong_Check(right) && PyFloat_Check(left) &&
        std::isnan(PyFloat_AS_DOUBLE(left))) {
      double& value = reinterpret_cast<PyFloatObject*>(result)->ob_fval;
      value = std::copysign(value, PyFloat_AS_DOUBLE(left));
    }
    return result;
  };
}

// From 3.13 on, PyDict_GetItem, PyObject_HasAttr and the like print the errors that they drop.
void keep_lookups_quiet() {
  const py::module_ sys = py::module_::import("sys");
  sys.attr("unraisablehook") =
      py::cpp_function([plain = py::object(sys.attr("unraisablehook"))](py::handle report) {
        const std::string message = py::str(report.attr("err_msg"));
        if (!message.starts_with("Exception ignored in Py")) plain(report);
      });
}

}  // namespace

std::span<const char* const> preloaded_modules() {
  static constexpr std::array kNames{
      "ast",      "bisect",    "collections", "copy",    "dataclasses", "datetime",   "decimal",
      "enum",     "fractions", "functools",   "hashlib", "heapq",       "itertools",  "json",
      "math",     "operator",  "pickle",      "random",  "re",          "statistics", "string",
      "symtable", "traceback", "types",       "typing",  "_strptime",   "__future__", "array"};
  return kNames;
}

void start_python(const char* executable) {
  if (Py_IsInitialized() != 0) return;
  PyPreConfig preconfig;
  PyPreConfig_InitIsolatedConfig(&preconfig);
  preconfig.utf8_mode = 1;
  CW_CHECK(PyStatus_Exception(Py_PreInitialize(&preconfig)) == 0);

  // Before 3.12 it is None's address, which would order a set otherwise in each process.
  Py_TYPE(Py_None)->tp_hash = [](PyObject* /*none*/) -> Py_hash_t { return 0xfca86420; };

  // The library's compiler has made `x * -1` and `x / -1` negations, which change a NaN's sign. The
  // builds of CPython that clients have leave it alone.
  keep_sign_of_nan<&PyNumberMethods::nb_multiply>();
  keep_sign_of_nan<&PyNumberMethods::nb_true_divide>();

  PyConfig config;
  PyConfig_InitIsolatedConfig(&config);
  config.use_hash_seed = 1;
  config.hash_seed = 0;
  config.site_import = 0;
  config.write_bytecode = 0;
  // The standard library is found from here, and not from whichever python3 is on PATH.
  PyStatus status =
      PyConfig_SetBytesString(&config, &config.executable, executable ?: CHUNKWISE_PYTHON);
  if (PyStatus_Exception(status) == 0) status = Py_InitializeFromConfig(&config);
  PyConfig_Clear(&config);
  if (PyStatus_Exception(status) != 0) Py_ExitStatusException(status);

  if (PY_MINOR_VERSION >= 13) keep_lookups_quiet();
  hash_of_bytes = PyHash_GetFuncDef()->hash;
  install_set_twins();
  for (const char* name : preloaded_modules()) {
    pybind11::module_::import(name);
  }
  load_rows();
  let_library_take_records();
  watch_nans();
  pybind11::module_::import("site").attr("setquit")();  // For exit() and quit().
  // A collection in a forked child would otherwise copy every page that these objects are on.
  pybind11::module_::import("gc").attr("freeze")();
}

void before_fork() {
  PyOS_BeforeFork();
}

void after_fork_in_parent() {
  PyOS_AfterFork_Parent();
}

void after_fork_in_child() {
  PyOS_AfterFork_Child();
}

}  // namespace chunkwise

// CPython is never shut down, and LeakSanitizer cannot see the pointers inside its arenas.
extern "C" int __lsan_is_turned_off() {
  return Py_IsInitialized();
}
