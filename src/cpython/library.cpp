// Names of the standard library's objects, which are the same in every process.
#include <algorithm>
#include <map>

#include "base/error.h"
#include "cpython/convert.h"
#include "cpython/likeness.h"
#include "cpython/objects.h"
#include "cpython/package_calls.h"
#include "program/packages.h"

namespace chunkwise {
namespace {

bool is_standard_module(const std::string& name) {
  static const py::handle kNames = for_ever(py::module_::import("sys").attr("stdlib_module_names"));
  return kNames.contains(name.substr(0, name.find('.')));
}

std::optional<std::string> text_attribute(py::handle object, const char* name) {
  const py::object value = py::getattr(object, name, py::none());
  if (!py::isinstance<py::str>(value)) return std::nullopt;
  return value.cast<std::string>();
}

bool names(const std::string& name, py::handle object) {
  try {
    // A class's methods are bound afresh at each lookup, so they are equal and not identical.
    return library_object(name).equal(object);
  } catch (const py::error_already_set&) {
    return false;
  }
}

// The class that a built-in method belongs to, or a class method is bound to.
py::object owner_of(py::handle object) {
  py::object owner = py::getattr(object, "__objclass__", py::none());
  if (owner.is_none()) owner = py::getattr(object, "__self__", py::none());
  return PyType_Check(owner.ptr()) ? owner : py::object();
}

bool is_callable_definition(PyObject* object) {
  return PyType_Check(object) || PyCFunction_Check(object) || PyFunction_Check(object) ||
         PyMethod_Check(object) || Py_IS_TYPE(object, &PyMethodDescr_Type) ||
         Py_IS_TYPE(object, &PyWrapperDescr_Type);
}

constexpr std::string_view kSentinel = "object ";

// By number; null where a number is free.
std::span<py::object> sentinels() {
  static auto& known = *new std::vector<py::object>(256);
  return known;
}

// A worker makes its own.
py::object sentinel_at(size_t number) {
  CW_CHECK(number < sentinels().size());
  py::object& sentinel = sentinels()[number];
  if (!sentinel) sentinel = library_object("builtins.object")();
  return sentinel;
}

}  // namespace

std::string sentinel_name(py::handle sentinel, bool may_add) {
  const auto place_of = [](py::handle wanted) {
    return std::ranges::find_if(sentinels(), [&](py::handle each) { return each.is(wanted); });
  };
  auto place = place_of(sentinel);
  if (place == sentinels().end() && may_add) place = place_of({});
  if (place == sentinels().end()) throw NotPlainData("very many bare objects");
  *place = py::reinterpret_borrow<py::object>(sentinel);
  return std::string(kSentinel) + std::to_string(place - sentinels().begin());
}

void free_unused_sentinels() {
  for (py::object& sentinel : sentinels()) {
    if (sentinel && sentinel.ref_count() == 1) sentinel = {};
  }
}

py::object library_object(const std::string& name) {
  if (name.starts_with(kSentinel)) return sentinel_at(std::stoul(name.substr(kSentinel.size())));
  size_t dot = name.find('.');
  std::string path = name.substr(0, dot);
  // Importing goes through the running job's own __import__, which is slow.
  auto object = py::reinterpret_borrow<py::object>(
      PyDict_GetItemString(PyImport_GetModuleDict(), path.c_str()));
  if (!object) object = py::module_::import(path.c_str());
  while (dot != std::string::npos) {
    const size_t next = name.find('.', dot + 1);
    const std::string part = name.substr(dot + 1, next - dot - 1);
    path = name.substr(0, next);
    const bool is_submodule = PyModule_Check(object.ptr()) && !py::hasattr(object, part.c_str()) &&
                              py::hasattr(object, "__path__");
    object =
        is_submodule ? py::module_::import(path.c_str()) : py::object(object.attr(part.c_str()));
    dot = next;
  }
  return object;
}

std::optional<std::string> library_name(py::handle object) {
  static const std::map<PyObject*, std::string> kSingletons = [] {
    std::map<PyObject*, std::string> singletons;
    for (const char* name :
         {"datetime.timezone.utc", "builtins.Ellipsis", "builtins.NotImplemented", "types.NoneType",
          "builtins.str.maketrans"}) {
      singletons[for_ever(library_object(name)).ptr()] = name;
    }
    return singletons;
  }();
  if (const auto found = kSingletons.find(object.ptr()); found != kSingletons.end()) {
    return found->second;
  }
  if (auto name = packages_are_loaded ? listed_name(object) : std::nullopt) return name;
  if (PyModule_Check(object.ptr())) {
    auto name = text_attribute(object, "__name__");
    return name && is_standard_module(*name) ? name : std::nullopt;
  }
  if (!is_callable_definition(object.ptr()) || is_lookalike(object)) return std::nullopt;
  // That name stands for a sum without compensation (frontend/hooks/versioned_sum.h).
  static const py::handle kSum = for_ever(library_object("builtins.sum"));
  if (PY_MINOR_VERSION >= 12 && object.is(kSum)) return std::nullopt;

  if (const py::object owner = PyType_Check(object.ptr()) ? py::object() : owner_of(object)) {
    const auto owner_name = library_name(owner);
    const auto name = text_attribute(object, "__name__");
    if (!owner_name || !name || !names(*owner_name + "." + *name, object)) return std::nullopt;
    return *owner_name + "." + *name;
  }
  const auto module = text_attribute(object, "__module__");
  const auto qualified = text_attribute(object, "__qualname__");
  if (!module || !qualified || !is_standard_module(*module)) return std::nullopt;
  const std::string name =
      *module + "." + (qualified->starts_with("openssl_") ? qualified->substr(8) : *qualified);
  // An accelerator's objects go by the name of the module that offers them: _heapq is heapq.
  if (name.starts_with('_') && is_standard_module(module->substr(1)) &&
      names(name.substr(1), object)) {
    return name.substr(1);
  }
  return names(name, object) ? std::optional(name) : std::nullopt;
}

}  // namespace chunkwise
