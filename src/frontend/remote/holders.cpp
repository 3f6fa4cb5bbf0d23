#include "frontend/remote/holders.h"

#include <algorithm>

#include "frontend/classes.h"
#include "frontend/hooks/table_object.h"
#include "frontend/place.h"
#include "frontend/remote/stand_in.h"
#include "frontend/text_of.h"

namespace chunkwise {
namespace {

// Calls `visit` on each item or value of a small container, with its position or key, until that
// returns true.
template <class Visit>
bool any_part(PyObject* container, const Visit& visit) {
  // The flow cannot bound the tuple of `*rest`, but puts no stand-in far into it.
  if (PyTuple_Check(container) || PyList_CheckExact(container)) {
    const Py_ssize_t size = std::min<Py_ssize_t>(Py_SIZE(container), kSmallContainer);
    for (Py_ssize_t i = 0; i < size; ++i) {
      if (visit(PySequence_Fast_GET_ITEM(container, i), i, nullptr)) return true;
    }
  } else if (PyDict_CheckExact(container) &&
             std::cmp_less_equal(PyDict_GET_SIZE(container), kSmallContainer)) {
    PyObject* key = nullptr;
    PyObject* value = nullptr;
    for (Py_ssize_t next = 0; PyDict_Next(container, &next, &key, &value) != 0;) {
      if (visit(value, 0, key)) return true;
    }
  }
  return false;
}

bool has_within(PyObject* object, size_t depth) {
  return is_stand_in(object) ||
         (depth > 0 && any_part(object, [&](PyObject* part, Py_ssize_t, PyObject*) {
            return has_within(part, depth - 1);
          }));
}

py::object real_within(py::handle object, size_t depth, std::string_view why) {
  PyObject* const raw = object.ptr();
  if (depth == 0 || is_stand_in(object)) return real_object(object, why);
  any_part(raw, [&](PyObject* part, Py_ssize_t position, PyObject* key) {
    py::object real = real_within(part, depth - 1, why);
    if (real.ptr() == part) return false;
    if (key != nullptr) {
      object[key] = real;
      return false;
    }
    Py_SETREF(PySequence_Fast_ITEMS(raw)[position], real.release().ptr());
    // The collector lets go of a tuple that has nothing for it.
    if (PyObject_GC_IsTracked(raw) == 0) PyObject_GC_Track(raw);
    return false;
  });
  return py::reinterpret_borrow<py::object>(object);
}

bool has_any_stand_ins() {
  return running() != nullptr && !running()->stand_ins.empty();
}

}  // namespace

bool has_stand_in(py::handle object, size_t depth) {
  return has_any_stand_ins() && has_within(object.ptr(), depth);
}

py::object real_throughout(py::handle object, std::string_view why) {
  if (!has_stand_in(object)) return py::reinterpret_borrow<py::object>(object);
  return real_within(object, kDeepestContainer, why);
}

void fill_unless_small(py::handle container, size_t more) {
  constexpr std::string_view kWhy = "a place in a large container";
  PyObject* const raw = container.ptr();
  if (!has_any_stand_ins() || !(PyList_CheckExact(raw) || PyDict_CheckExact(raw))) return;
  const size_t size = py::len(container);
  if (more > 0) return size == kSmallContainer ? void(real_throughout(container, kWhy)) : void();
  if (size <= kSmallContainer) return;
  if (PyDict_Check(raw)) {
    for (const auto [key, part] : py::reinterpret_borrow<py::dict>(container)) {
      if (has_stand_in(part)) container[key] = real_throughout(part, kWhy);
    }
    return;
  }
  for (size_t i = 0; i < size; ++i) {
    if (const py::handle part = PyList_GET_ITEM(raw, i); has_stand_in(part))
      container[py::int_(i)] = real_throughout(part, kWhy);
  }
}

std::vector<std::pair<std::string, py::object>> stored_attributes(py::handle object) {
  std::vector<std::pair<std::string, py::object>> stored;
  PyTypeObject* const type = Py_TYPE(object.ptr());
  if (PyType_Check(object.ptr()) || !is_job_class(py::type::handle_of(object))) return stored;
  const auto add = [&](py::handle name, py::object value) {
    if (value && PyUnicode_Check(name.ptr())) stored.emplace_back(text_of(name), std::move(value));
    PyErr_Clear();
  };
  if (has_dict(py::type::handle_of(object))) {
    for (const auto [name, value] :
         py::dict(checked(PyObject_GenericGetDict(object.ptr(), nullptr)))) {
      add(name, py::reinterpret_borrow<py::object>(value));
    }
  }
  for (const py::handle base : py::handle(type->tp_mro)) {
    if (!py::hasattr(base, "__slots__")) continue;
    for (const auto [name, member] : py::dict(base.attr("__dict__"))) {
      if (!Py_IS_TYPE(member.ptr(), &PyMemberDescr_Type)) continue;
      add(name, py::reinterpret_steal<py::object>(
                    PyMemberDescr_Type.tp_descr_get(member.ptr(), object.ptr(), nullptr)));
    }
  }
  return stored;
}

void fill_attributes(py::handle object, std::string_view why) {
  if (!has_any_stand_ins() || !PyType_HasFeature(Py_TYPE(object.ptr()), Py_TPFLAGS_HEAPTYPE))
    return;
  for (const auto& [name, value] : stored_attributes(object)) {
    if (has_stand_in(value)) Place::attribute(object, name).set(real_throughout(value, why));
  }
}

void fill_all_within(py::handle object, std::string_view why) {
  if (!has_any_stand_ins()) return;
  // Filling may run passes, so nothing is filled while the search holds only addresses.
  std::vector<py::object> holders;
  holds_any(object, [&](PyObject* each) {
    const auto look = [](PyObject* part, void* /*nothing*/) {
      return int{has_within(part, kDeepestContainer)};
    };
    const bool is_holder = PyType_HasFeature(Py_TYPE(each), Py_TPFLAGS_HEAPTYPE) &&
                                   PyObject_IS_GC(each) != 0 && !PyType_Check(each)
                               ? Py_TYPE(each)->tp_traverse(each, look, nullptr) != 0
                               : has_within(each, 1);
    if (is_holder && !is_stand_in(each))
      holders.push_back(py::reinterpret_borrow<py::object>(each));
    return false;
  });
  for (const py::object& holder : holders) {
    PyDict_Check(holder.ptr()) || PyList_Check(holder.ptr()) || PyTuple_Check(holder.ptr())
        ? void(real_throughout(holder, why))
        : fill_attributes(holder, why);
  }
}

}  // namespace chunkwise
