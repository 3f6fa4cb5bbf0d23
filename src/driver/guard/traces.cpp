#include "driver/guard/traces.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <bit>
#include <clocale>
#include <vector>

#include "base/error.h"
#include "base/hash_tables.h"
#include "base/text.h"
#include "cpython/convert.h"
#include "cpython/dict_digest.h"
#include "cpython/embed.h"
#include "cpython/internals.h"
#include "driver/guard/guards.h"
#include "driver/resident_support.h"
#include "frontend/text_of.h"

namespace chunkwise {
namespace {

constexpr size_t kObjectsAhead = 16;

struct Watched {
  std::vector<PyObject*> objects;
  std::vector<DictDigest> digests;  // Of each.
  std::vector<PyObject*> opaque;    // Their state is in C, and shows in their repr.
  std::vector<PyObject*> abstract_classes;
  size_t hidden_changes = 0;
};

Watched& watched() {
  static auto* const state = new Watched;
  return *state;
}

template <class Visit>
void for_each_part(PyObject* object, Visit visit) {
  // The collector passes over most keys.
  if (PyDict_Check(object)) {
    PyObject* key = nullptr;
    for (Py_ssize_t next = 0; PyDict_Next(object, &next, &key, nullptr) != 0;) {
      visit(key);
    }
  }
  // It passes over a class's names too.
  if (PyType_Check(object) &&
      PyType_HasFeature(reinterpret_cast<PyTypeObject*>(object), Py_TPFLAGS_HEAPTYPE)) {
    visit(reinterpret_cast<PyHeapTypeObject*>(object)->ht_name);
    visit(reinterpret_cast<PyHeapTypeObject*>(object)->ht_qualname);
  }
  const traverseproc traverse = Py_TYPE(object)->tp_traverse;
  if (PyObject_IS_GC(object) == 0 || traverse == nullptr) return;
  const auto call = [](PyObject* part, void* state) {
    (*static_cast<Visit*>(state))(part);
    return 0;
  };
  traverse(object, call, &visit);
}

size_t mixed(size_t digest, size_t word) {
  return std::rotl(digest, 5) * 9 ^ word;
}

size_t digest_of_parts(PyObject* object) {
  auto digest = std::bit_cast<size_t>(Py_TYPE(object));
  for_each_part(object,
                [&](PyObject* part) { digest = mixed(digest, std::bit_cast<size_t>(part)); });
  return digest;
}

// An abstract class's answers are cached here. abc.get_cache_token() covers what it has registered.
bool is_cache(PyObject* object) {
  return std::string_view(Py_TYPE(object)->tp_name) == "_abc._abc_data";
}

// Even a built-in function is: its __module__ can be set.
bool is_mutable(PyObject* object) {
  return PyObject_IS_GC(object) != 0 && !PyTuple_CheckExact(object) &&
         !PyFrozenSet_CheckExact(object) && !PyMethod_Check(object) && !PyWeakref_Check(object) &&
         !Py_IS_TYPE(object, &PyMemberDescr_Type) && !Py_IS_TYPE(object, &PyMethodDescr_Type) &&
         !Py_IS_TYPE(object, &PyGetSetDescr_Type) && !Py_IS_TYPE(object, &PyWrapperDescr_Type);
}

bool is_opaque(PyObject* object) {
  return among(Py_TYPE(object)->tp_name, {"_thread.lock", "_thread.RLock", "itertools.count",
                                          "decimal.Context", "_io.TextIOWrapper", "bytearray"});
}

// They would keep what a change had put there, after the change has been undone.
void empty_caches_in_c() {
  const py::object find_codec = library_object("encodings.search_function");
  CW_CHECK(PyCodec_Unregister(find_codec.ptr()) == 0 && PyCodec_Register(find_codec.ptr()) == 0);
  const py::object reset = library_object("_abc._reset_caches");
  for (const py::handle type : watched().abstract_classes) {
    reset(type);
  }
}

void tidy() {
  reset_guards();
  empty_caches_in_c();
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
  FlatSet<PyObject*> seen;
  std::vector<PyObject*> waiting = {PyImport_GetModuleDict(), resident_support().ptr(),
                                    reinterpret_cast<PyObject*>(&PyBaseObject_Type)};
  const py::object abstract = library_object("abc.ABCMeta");
  const py::object subclasses = library_object("builtins.type").attr("__subclasses__");
  while (!waiting.empty()) {
    PyObject* object = waiting.back();
    waiting.pop_back();
    if (is_cache(object) || !seen.insert(object).second) continue;
    Py_INCREF(object);
    if (is_mutable(object)) watched().objects.push_back(object);
    if (is_opaque(object)) watched().opaque.push_back(object);
    for_each_part(object, [&](PyObject* part) { waiting.push_back(part); });
    if (!PyType_Check(object)) continue;
    if (py::isinstance(object, abstract)) watched().abstract_classes.push_back(object);
    // The collector does not look into built-in classes.
    waiting.push_back(members_of_type(reinterpret_cast<PyTypeObject*>(object)));
    for (const py::handle subclass : subclasses(py::handle(object))) {
      if (PyObject_IS_GC(subclass.ptr()) == 0) waiting.push_back(subclass.ptr());
    }
  }
  std::ranges::sort(watched().objects);  // Reading them in the order of memory is quicker.
  watched().digests.resize(watched().objects.size());
}

void note_import(std::string_view module) {
  const std::string_view package = module.substr(0, module.find('.'));
  if (std::ranges::count(preloaded_modules(), package) == 0) note_hidden_change();
}

void note_hidden_change() {
  ++watched().hidden_changes;
}

size_t digest_shared_state() {
  tidy();
  size_t digest = watched().hidden_changes;
  const auto add = [&](size_t word) { digest = mixed(digest, word); };
  const std::vector<PyObject*>& objects = watched().objects;
  for (size_t i = 0; i < objects.size(); ++i) {
    __builtin_prefetch(objects[std::min(i + kObjectsAhead, objects.size() - 1)]);
    add(watched().digests[i].of(objects[i], [&] { return digest_of_parts(objects[i]); }));
  }
  for (const py::handle object : watched().opaque) {
    add(absl::HashOf(text_of(py::repr(object))));
  }
  // NOLINTNEXTLINE(concurrency-mt-unsafe): there is one thread.
  add(absl::HashOf(std::string_view(std::setlocale(LC_ALL, nullptr))));
  return absl::HashOf(digest, library_object("abc.get_cache_token")().cast<uint64_t>());
}

}  // namespace chunkwise
