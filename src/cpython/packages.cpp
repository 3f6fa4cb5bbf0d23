#include "cpython/packages.h"

#include <pybind11/eval.h>

#include "base/hash_tables.h"
#include "cpython/convert.h"
#include "cpython/objects.h"
#include "cpython/package_calls.h"

namespace chunkwise {
namespace {

// Any other module is imported by the job that asks for it, in its sandbox.
constexpr const char* kPreload = R"(
import contextlib, gc, importlib, types

MODULES = """numpy numpy.fft numpy.linalg numpy.ma numpy.polynomial numpy.random joblib
scipy.sparse scipy.spatial scipy.special scipy.stats pandas networkx sklearn.cluster sklearn.compose
sklearn.ensemble sklearn.impute sklearn.linear_model sklearn.neural_network sklearn.pipeline
lightgbm xgboost scipy.signal pyarrow.compute"""
for name in MODULES.split():
    with contextlib.suppress(Exception):  # A job that imports it will meet the error again.
        importlib.import_module(name)

# These look at the machine, and start threads if `n_jobs` says so.
with contextlib.suppress(ImportError):
    import joblib
    from joblib.externals.loky.backend import context

    context.cpu_count.__code__ = (lambda only_physical_cores=False: 1).__code__
    joblib.parallel_backend("sequential", n_jobs=1)
with contextlib.suppress(ImportError):
    import threadpoolctl

    threadpoolctl.threadpool_info()  # It runs a program to find the C library, once.
with contextlib.suppress(ImportError):
    import scipy.fft

    scipy.fft.fft([0.0, 1.0])  # It counts the processors once, and would find none in the sandbox.
with contextlib.suppress(ImportError, AttributeError):
    from sklearn.utils import parallel

    parallel._get_threadpool_controller()
    from sklearn.callback import _callback_context

    _callback_context.datetime = types.SimpleNamespace(now=lambda zone: None)  # It dates each fit.
gc.collect()
gc.freeze()
)";

std::vector<std::string>& package_folders() {
  static auto& folders = *new std::vector<std::string>;
  return folders;
}

}  // namespace

void load_packages(std::vector<std::string> folders) {
  package_folders() = std::move(folders);
  for (const std::string& folder : package_folders()) {
    library_object("sys.path").attr("append")(folder);
  }
  py::exec(kPreload, py::dict());
  load_listed_calls();
}

bool has_packages() {
  return !package_folders().empty();
}

std::string_view package_of_file(std::string_view path) {
  for (const std::string& folder : package_folders()) {
    if (!path.starts_with(folder) || !path.substr(folder.size()).starts_with('/')) continue;
    path.remove_prefix(folder.size() + 1);
    return path.substr(0, path.find_first_of("/."));
  }
  return {};
}

bool is_package_class(PyTypeObject* type) {
  const bool is_usual = type == &PyFloat_Type || type == &PyLong_Type || type == &PyTuple_Type ||
                        type == &PyList_Type || type == &PyUnicode_Type || type == &PyBool_Type;
  if (is_usual || !has_packages()) return false;
  static auto& known = *new FlatMap<PyTypeObject*, bool>;
  if (const auto found = known.find(type); found != known.end()) return found->second;
  const py::handle kept = py::handle(reinterpret_cast<PyObject*>(type)).inc_ref();
  const py::object name =
      py::str(py::getattr(kept, "__module__", py::str())).attr("partition")(".");
  const py::handle home = PyDict_GetItem(PyImport_GetModuleDict(), PyTuple_GET_ITEM(name.ptr(), 0));
  const std::string file = home ? py::str(py::getattr(home, "__file__", py::str())) : py::str();
  // The class of Cython's functions is in a module that has no file.
  return known[type] = !package_of_file(file).empty() ||
                       std::string_view(type->tp_name).ends_with("cython_function_or_method");
}

std::string package_of_frame(PyFrameObject* frame) {
  if (!has_packages()) return "";
  const py::object code = checked(reinterpret_cast<PyObject*>(PyFrame_GetCode(frame)));
  const char* const file =
      PyUnicode_AsUTF8(reinterpret_cast<PyCodeObject*>(code.ptr())->co_filename);
  if (file == nullptr) PyErr_Clear();
  return std::string(package_of_file(file ?: ""));
}

}  // namespace chunkwise
