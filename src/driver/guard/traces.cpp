#include "driver/guard/traces.h"

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>

#include <algorithm>
#include <bit>
#include <vector>

#include "cpython/convert.h"
#include "cpython/embed.h"
#include "driver/guard/guards.h"

namespace chunkwise {
namespace {

struct Watched {
  std::vector<PyObject*> objects;
  size_t other_imports = 0;
};

Watched& watched() {
  static auto* const state = new Watched;
  return *state;
}

template <class Visit>
void for_each_part(PyObject* object, Visit visit) {
  const traverseproc traverse = Py_TYPE(object)->tp_traverse;
  if (PyObject_IS_GC(object) == 0 || traverse == nullptr) return;
  const auto call = [](PyObject* part, void* state) {
    (*static_cast<Visit*>(state))(part);
    return 0;
  };
  traverse(object, call, &visit);
}

// An abstract class's answers are cached here. abc.get_cache_token() covers what it has registered.
bool is_cache(PyObject* object) {
  return std::string_view(Py_TYPE(object)->tp_name) == "_abc._abc_data";
}

bool is_mutable(PyObject* object) {
  return PyObject_IS_GC(object) != 0 && !PyTuple_CheckExact(object) &&
         !PyFrozenSet_CheckExact(object) && !PyCFunction_Check(object) && !PyMethod_Check(object) &&
         !PyWeakref_Check(object) && !Py_IS_TYPE(object, &PyMemberDescr_Type) &&
         !Py_IS_TYPE(object, &PyMethodDescr_Type) && !Py_IS_TYPE(object, &PyGetSetDescr_Type) &&
         !Py_IS_TYPE(object, &PyWrapperDescr_Type);
}

void tidy() {
  reset_guards();
  library_object("re.purge")();
  library_object("zoneinfo.ZoneInfo.clear_cache")();
  for (py::handle clear : library_object("typing._cleanups")) {
    clear();
  }
  PyGC_Collect();
  library_object("gc.freeze")();  // Or each collection would go through all that is left.
}

}  // namespace

void watch_shared_objects() {
  tidy();
  absl::flat_hash_set<PyObject*> seen;
  std::vector<PyObject*> waiting = {PyImport_GetModuleDict()};
  while (!waiting.empty()) {
    PyObject* object = waiting.back();
    waiting.pop_back();
    if (is_cache(object) || !seen.insert(object).second) continue;
    Py_INCREF(object);
    if (is_mutable(object)) watched().objects.push_back(object);
    for_each_part(object, [&](PyObject* part) { waiting.push_back(part); });
  }
  std::ranges::sort(watched().objects);  // Reading them in the order of memory is quicker.
}

void note_import(std::string_view module) {
  const std::string_view package = module.substr(0, module.find('.'));
  if (std::ranges::count(preloaded_modules(), package) == 0) {
    ++watched().other_imports;
  }
}

size_t digest_shared_state() {
  tidy();
  size_t digest = watched().other_imports;
  const auto add = [&](size_t word) { digest = std::rotl(digest, 5) * 9 ^ word; };
  for (PyObject* object : watched().objects) {
    add(std::bit_cast<size_t>(Py_TYPE(object)));
    for_each_part(object, [&](PyObject* part) { add(std::bit_cast<size_t>(part)); });
  }
  const py::tuple settings = py::make_tuple(
      library_object("decimal.DefaultContext"), library_object("decimal.BasicContext"),
      library_object("decimal.ExtendedContext"), library_object("abc.get_cache_token")(),
      library_object("sys.get_int_max_str_digits")(), library_object("gc.isenabled")());
  return absl::HashOf(digest, py::repr(settings).cast<std::string>());
}

}  // namespace chunkwise
