#include "frontend/lower/footing.h"

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>

#include "base/text.h"
#include "cpython/internals.h"
#include "frontend/classes.h"
#include "frontend/hooks/table_object.h"
#include "frontend/interrupt.h"
#include "frontend/lower/dropped_caches.h"
#include "frontend/lower/parts.h"
#include "frontend/place.h"
#include "frontend/scoped.h"
#include "frontend/source/scopes.h"
#include "frontend/text_of.h"
#include "frontend/uses/purity.h"

namespace chunkwise {
namespace {

constexpr int64_t kMostSteps = 1 << 22;

class Surveyor {
 public:
  Footing run(py::handle cache) {
    for (add(cache); !waiting_.empty() && footing_.steps < kMostSteps;) {
      const py::object next = std::move(waiting_.back());
      waiting_.pop_back();
      look_into(next);
    }
    footing_.is_whole = waiting_.empty();
    return footing_;
  }

 private:
  template <class... Parts>
  void mix(const Parts&... parts) {
    footing_.digest = absl::HashOf(footing_.digest, parts...);
    ++footing_.steps;
  }

  // A number or a text counts by its hash too, since another may take its address.
  void add(py::handle object) {
    PyObject* const raw = object.ptr();
    if (object && (PyUnicode_CheckExact(raw) || PyLong_CheckExact(raw) || PyFloat_CheckExact(raw)))
      return mix(raw, PyObject_Hash(raw));
    mix(raw);
    if (object && seen_.insert(object.ptr()).second)
      waiting_.push_back(py::reinterpret_borrow<py::object>(object));
  }

  void add_entries(py::handle dict) {
    for (const auto [key, value] : py::reinterpret_borrow<py::dict>(dict)) {
      add(key);
      add(value);
    }
  }

  void look_into(py::handle object) {
    PyObject* const raw = object.ptr();
    const py::handle type = py::type::handle_of(object);
    if (PyDict_CheckExact(raw)) {
      add_entries(object);
    } else if (PyList_CheckExact(raw) || PyTuple_CheckExact(raw) || PyAnySet_CheckExact(raw)) {
      all_parts(object, [&](PyObject* part) { return add(part), true; });
    } else if (PyFunction_Check(raw)) {
      look_into_function(object);
    } else if (std::string_view(Py_TYPE(raw)->tp_name) == "functools._lru_cache_wrapper") {
      footing_.steps += std::ssize(parts_of(object));
      add(function_in_cache(object));
    } else if (is_job_class(object)) {
      look_into_class(object);
    } else if (is_job_class(type)) {
      look_into_instance(object);
    }
  }

  void look_into_function(py::handle function) {
    PyObject* const raw = function.ptr();
    const Node* const definition = current_run().source.definition_of(PyFunction_GET_CODE(raw));
    if (definition == nullptr) return;
    mix(definition);
    add(PyFunction_GET_DEFAULTS(raw));
    add(PyFunction_GET_KW_DEFAULTS(raw));
    for (const Node* statement : definition->list("body")) {
      walk(*statement, [&](const Node& node) {
        ++footing_.steps;
        if (node.kind != Syntax::kName) return true;
        const Node* const owner = owner_of(node.word("id"), node.enclosing_scope());
        if (owner == nullptr || !owner->is_inside(*definition))
          add_use(node, value_of_free_name(function, node.word("id"), owner == nullptr));
        return true;
      });
    }
  }

  // Of a module, only the attribute that is read counts.
  void add_use(const Node& use, const py::object& value) {
    add(value);
    if (value && PyModule_Check(value.ptr()) && use.parent->kind == Syntax::kAttribute) {
      const py::handle names = PyModule_GetDict(value.ptr());
      add_use(*use.parent, Place::in_dict(names, use.parent->word("attr")).get());
    }
  }

  void look_into_class(py::handle type) {
    auto* const raw = reinterpret_cast<PyTypeObject*>(type.ptr());
    add(checked(PyType_GetName(raw)));
    add(checked(PyType_GetQualName(raw)));
    add(raw->tp_bases);
    for (const auto [name, member] : py::reinterpret_borrow<py::dict>(members_of_type(raw))) {
      // Python adds these when they are first wanted.
      if (!among(text_of(name), {"__annotations__", "__annotations_cache__", "__slotnames__"}))
        mix(name.ptr(), member.ptr());
    }
  }

  // A pure function sees into none but named tuples and dataclasses.
  void look_into_instance(py::handle object) {
    const py::handle type = py::type::handle_of(object);
    if (!PyTuple_Check(object.ptr()) && kind_of_class(type) != ClassKind::kDataclass)
      return add(type);
    // Its parts are others once it has a dict, so it gets one now.
    if (has_dict(type)) checked(PyObject_GenericGetDict(object.ptr(), nullptr));
    all_parts(object, [&](PyObject* part) { return add(part), true; });
  }

  Footing footing_;
  absl::flat_hash_set<PyObject*> seen_;
  std::vector<py::object> waiting_;
};

}  // namespace

Footing Footing::of(py::handle cache) {
  const Scoped looking(splitter_is_looking, true);
  try {
    return Surveyor().run(cache);
  } catch (const py::error_already_set& error) {
    // That must not become the job's exception.
    if (job_interrupted() || error.matches(PyExc_MemoryError)) throw;
    return {};
  }
}

}  // namespace chunkwise
