#include "frontend/lower/change_watch.h"

#include <algorithm>

#include "cpython/decimal_context.h"
#include "cpython/dict_digest.h"
#include "cpython/internals.h"
#include "cpython/objects.h"
#include "cpython/package_calls.h"
#include "cpython/packages.h"
#include "frontend/classes.h"
#include "frontend/lower/parts.h"

namespace chunkwise {
namespace {

constexpr uint64_t kCostOfPlace = 30;
constexpr uint64_t kCostOfPart = 4;

// An OrderedDict can be reordered without a new version.
bool has_version(py::handle object) {
  return PyDict_Check(object.ptr()) && !PyODict_Check(object.ptr());
}

// Asking for it moves the attributes into it, where it was not made yet.
py::object attributes_of(py::handle object) {
  if (Py_TYPE(object.ptr())->tp_dictoffset == 0 || PyType_Check(object.ptr())) return {};
  return checked(PyObject_GenericGetDict(object.ptr(), nullptr));
}

// Assigning `__class__` or `__bases__` changes it.
py::object lineage_of(py::handle object) {
  if (!PyType_Check(object.ptr())) return py::type::of(object);
  return py::reinterpret_borrow<py::object>(reinterpret_cast<PyTypeObject*>(object.ptr())->tp_mro);
}

bool has_keys(py::handle dict, const py::list& keys) {
  size_t next = 0;
  PyObject* key = nullptr;
  for (Py_ssize_t position = 0; PyDict_Next(dict.ptr(), &position, &key, nullptr) != 0; ++next) {
    if (next == keys.size() || key != PyList_GET_ITEM(keys.ptr(), next)) return false;
  }
  return next == keys.size();
}

}  // namespace

bool ChangeWatch::Contents::is_unchanged() const {
  if (has_version(object) && version != version_of_dict(object)) return false;
  if (PyDict_CheckExact(object.ptr())) return true;
  size_t next = 0;
  const auto is_next = [&](PyObject* part) {
    return next < parts.size() && parts[next++].ptr() == part;
  };
  return all_parts(object, is_next) && next == parts.size();
}

ChangeWatch::ChangeWatch(const LiveLoop& loop, const analysis::IndexSet& variables,
                         const analysis::IndexSet& sealed)
    : decimal_context_(current_decimal_context()) {
  for (const VariableIndex index : variables) {
    const Place& place = loop.places[index];
    Root& root = roots_.emplace_back(place, place.get(), true);
    if (!sealed.contains(index)) add_data(root.value, root);
  }
  for (const Place& place : loop.settled) {
    Root& root = roots_.emplace_back(place, place.get());
    add_code(root.value, root);
  }
  for (const py::object& type : loop.definitions.classes) {
    add_code(type, roots_.emplace_back(Place::fixed(type), type));
  }
  cost_ += kCostOfPlace * roots_.size();
  seen_ = {};
}

void ChangeWatch::add_contents(py::handle object, Root& root) {
  Contents& contents = root.contents.emplace_back(py::reinterpret_borrow<py::object>(object));
  if (has_version(object)) contents.version = version_of_dict(object);
  if (!PyDict_CheckExact(object.ptr())) {
    all_parts(object, [&](PyObject* part) {
      return contents.parts.push_back(py::reinterpret_borrow<py::object>(part)), true;
    });
  }
  cost_ += kCostOfPart * (2 + contents.parts.size());
}

void ChangeWatch::add_data(py::handle object, Root& root) {
  if (object && is_package_class(Py_TYPE(object.ptr())) && !is_numpy_number(object)) {
    root.contents.emplace_back(
        py::dict());  // Nothing shows a change to an array, so one is assumed.
    return;
  }
  if (!object || PyObject_IS_GC(object.ptr()) == 0 || PyModule_Check(object.ptr())) return;
  if (PyType_Check(object.ptr()) || PyFunction_Check(object.ptr())) return add_code(object, root);
  if (!seen_.insert(object.ptr()).second) return;
  attributes_of(object);
  if (!PyTuple_CheckExact(object.ptr()) && !PyFrozenSet_CheckExact(object.ptr())) {
    add_contents(object, root);
  }
  for (const py::handle part : parts_of(object)) {
    add_data(part, root);
  }
}

// Whatever the lowering found inside such an object has a place of its own.
void ChangeWatch::add_code(py::handle object, Root& root) {
  if (!object || PyModule_Check(object.ptr()) || !seen_.insert(object.ptr()).second) return;
  PyObject* const raw = object.ptr();
  if (is_job_class(object) || is_job_class(py::type::handle_of(object))) {
    lineages_.emplace_back(py::reinterpret_borrow<py::object>(object), lineage_of(object));
    cost_ += kCostOfPlace;
  }
  if (is_job_class(object)) {
    for (const py::handle base : object.attr("__mro__")) {
      add_code(base, root);
    }
    const py::handle members = members_of_type(reinterpret_cast<PyTypeObject*>(raw));
    add_contents(members, root);
    for (const auto [name, member] : py::reinterpret_borrow<py::dict>(members)) {
      if (PyFunction_Check(member.ptr()) || wraps_function(member)) add_code(member, root);
    }
    // An enum's members are constants, with all that they hold.
    for (const py::handle member : members_of_enum(object)) {
      add_contents(attributes_of(member), root);
    }
  } else if (wraps_function(object)) {
    add_contents(object, root);
    for (const py::object& part : std::vector(root.contents.back().parts)) {
      add_code(part, root);
    }
  } else if (PyFunction_Check(raw) || ((PyDict_Check(raw) || PyList_Check(raw)) &&
                                       !is_job_class(py::type::handle_of(object)))) {
    add_contents(object, root);
    if (PyFunction_Check(raw) && PyFunction_GET_KW_DEFAULTS(raw) != nullptr)
      add_contents(PyFunction_GET_KW_DEFAULTS(raw), root);
  } else if (is_job_class(py::type::handle_of(object))) {
    add_code(py::type::handle_of(object), root);
    if (const py::object attributes = attributes_of(object)) {
      attribute_names_.emplace_back(attributes, py::list(attributes));
      cost_ += kCostOfPart * 2 * py::len(attributes);
    }
  }
}

// Its bytes also change with its flags, which pieces do not read.
bool ChangeWatch::has_same_decimal_context() {
  static const py::handle kGetContext = for_ever(library_object("decimal.getcontext"));
  const py::object context = checked(PyObject_CallNoArgs(kGetContext.ptr()));
  const std::string_view bytes(reinterpret_cast<const char*>(context.ptr() + 1),
                               Py_TYPE(context.ptr())->tp_basicsize - sizeof(PyObject));
  if (bytes == decimal_context_bytes_) return true;
  decimal_context_bytes_ = bytes;
  return current_decimal_context() == decimal_context_;
}

std::optional<ChangeWatch::Change> ChangeWatch::find_change() {
  for (const Root& root : roots_) {
    if (!root.place.get().is(root.value) ||
        !std::ranges::all_of(root.contents, &Contents::is_unchanged)) {
      return Change{root.is_variable ? std::optional(root.place) : std::nullopt};
    }
  }
  const auto has_names = [](const auto& then) { return has_keys(then.first, then.second); };
  const auto has_lineage = [](const auto& then) { return lineage_of(then.first).is(then.second); };
  if (std::ranges::all_of(attribute_names_, has_names) &&
      std::ranges::all_of(lineages_, has_lineage) && has_same_decimal_context()) {
    return {};
  }
  return Change{};
}

}  // namespace chunkwise
