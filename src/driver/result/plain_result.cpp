#include "driver/result/plain_result.h"

#include <algorithm>
#include <cmath>

#include "base/hash_tables.h"
#include "base/optimisation.h"
#include "cpython/convert.h"
#include "cpython/objects.h"
#include "cpython/scalars.h"
#include "driver/result/pickle_opcodes.h"
#include "driver/result/value_pickler.h"
#include "frontend/classes.h"

namespace chunkwise {
namespace {

using namespace pickle;

constexpr int kMaxDepth = 100;
// Setting up costs as much as CPython takes for about this many objects.
constexpr size_t kFewestObjects = 200;

bool is_shared(py::handle object) {
  return Py_REFCNT(object.ptr()) > 1;
}

// The items of a tuple or list, or the keys and values of a dict, while `visit` returns true.
template <class Visitor>
bool for_each_item(py::handle container, Visitor visit) {
  PyObject* const raw = container.ptr();
  if (!PyDict_Check(raw)) {
    return std::all_of(PySequence_Fast_ITEMS(raw), PySequence_Fast_ITEMS(raw) + Py_SIZE(raw),
                       visit);
  }
  PyObject* key = nullptr;
  PyObject* value = nullptr;
  for (Py_ssize_t position = 0; PyDict_Next(raw, &position, &key, &value) != 0;) {
    if (!visit(key) || !visit(value)) return false;
  }
  return true;
}

bool is_container(py::handle object) {
  PyObject* const raw = object.ptr();
  return PyTuple_CheckExact(raw) || PyList_CheckExact(raw) || PyDict_CheckExact(raw);
}

class Survey {
 public:
  bool is_plain(py::handle object, int depth) {
    PyObject* const raw = object.ptr();
    ++objects;
    if (PyUnicode_CheckExact(raw) && PyUnicode_IS_ASCII(raw)) return true;
    if (PyLong_CheckExact(raw) || PyFloat_CheckExact(raw)) return true;
    if (!is_container(object) && is_scalar_type(object)) return scalar_to_value(object).bound();
    if (const py::handle type = py::type::handle_of(object); is_table_record(object)) {
      return second_table_of(type) == nullptr || admit(type);
    }
    if (depth > kMaxDepth) return false;
    if (!is_shared(object)) return holds_plain(object, depth);
    if (const auto [known, is_new] = shared_.try_emplace(raw, false); !is_new) return known->second;
    const bool is_all_plain = !id_of_part(object) && holds_plain(object, depth);
    return shared_[raw] = is_all_plain;
  }

  size_t objects = 0;
  std::vector<py::object> classes;

 private:
  static bool is_scalar_type(py::handle object) {
    static const py::handle kDecimal = for_ever(library_object("decimal.Decimal"));
    return !PyType_HasFeature(Py_TYPE(object.ptr()), Py_TPFLAGS_HEAPTYPE) ||
           py::type::handle_of(object).is(kDecimal);
  }

  bool holds_plain(py::handle object, int depth) {
    const auto is_plain_item = [&](PyObject* item) { return is_plain(item, depth + 1); };
    if (is_container(object)) return for_each_item(object, is_plain_item);
    if (!admit(py::type::handle_of(object)) || recipe_of_original(object)) return false;
    if (PyTuple_Check(object.ptr())) return for_each_item(object, is_plain_item);
    const py::object attributes = checked(PyObject_GenericGetDict(object.ptr(), nullptr));
    // Its holders are the object and this function.
    return Py_REFCNT(attributes.ptr()) == 2 && for_each_item(attributes, is_plain_item);
  }

  bool admit(py::handle type) {
    if (std::ranges::any_of(classes, [&](const py::object& known) { return known.is(type); })) {
      return true;
    }
    const auto* const raw = reinterpret_cast<PyTypeObject*>(type.ptr());
    const bool is_bare_tuple =
        raw->tp_base == &PyTuple_Type && raw->tp_dictoffset == 0 && py::hasattr(type, "_fields");
    const bool is_bare_object = raw->tp_new == PyBaseObject_Type.tp_new && raw->tp_dictoffset != 0;
    const bool is_bare =
        second_table_of(type) != nullptr ||
        (is_job_class(type) && (is_bare_tuple || is_bare_object) && Returner().is_bare(type));
    if (is_bare) classes.push_back(py::reinterpret_borrow<py::object>(type));
    return is_bare;
  }

  FlatMap<PyObject*, bool> shared_;  // False too while it is being gone through.
};

class Writer {
 public:
  Writer(Bytes& out, std::span<const py::object> classes, const RecordClass& records)
      : out_(out), classes_(classes), values_(out, pickler_, classes, records) {}

  void write(py::handle object) {
    PyObject* const raw = object.ptr();
    const bool is_text = PyUnicode_CheckExact(raw);
    const bool is_long =
        (is_text && PyUnicode_GET_LENGTH(raw) > kLongestSharedText) || PyBytes_CheckExact(raw);
    const bool is_nan = PyFloat_CheckExact(raw) && std::isnan(PyFloat_AS_DOUBLE(raw));
    const bool has_identity =
        is_long || is_nan || PyObject_IS_GC(raw) != 0 || is_table_record(object);
    if (!has_identity || !is_shared(object)) return write_new(object);
    if (const auto known = places_.find(raw); known != places_.end()) {
      return values_.recall(known->second);
    }
    write_new(object);
    places_[raw] = values_.remember();
    kept_.push_back(py::reinterpret_borrow<py::object>(object));
  }

 private:
  void write_items(py::handle container, char closing) {
    out_ += kMark;
    for_each_item(container, [&](PyObject* item) { return write(item), true; });
    out_ += closing;
  }

  void write_new(py::handle object) {
    PyObject* const raw = object.ptr();
    if (PyUnicode_CheckExact(raw)) return values_.write_str(object.cast<std::string_view>());
    if (is_container(object)) {
      return write_items(object, PyTuple_Check(raw) ? kTuple : PyList_Check(raw) ? kList : kDict);
    }
    if (const Value scalar = scalar_to_value(object); scalar.bound()) return values_.write(scalar);
    if (is_table_record(object)) {
      const py::handle type = py::type::handle_of(object);
      values_.begin_record();
      for_each_item(fields_of_record(object), [&](PyObject* item) { return write(item), true; });
      return values_.end_record(second_table_of(type) != nullptr ? type : py::handle());
    }
    const auto is_own = [&](const py::object& type) {
      return type.is(py::type::handle_of(object));
    };
    values_.recall(ValuePickler::kClasses +
                   (std::ranges::find_if(classes_, is_own) - classes_.begin()));
    if (!PyTuple_Check(raw))
      return write_attributes(checked(PyObject_GenericGetDict(raw, nullptr)));
    write_items(object, kTuple);
    out_ += kNewObject;
  }

  void write_attributes(const py::object& attributes) {
    out_ += {kEmptyTuple, kNewObject};
    write_items(attributes, kDict);
    out_ += kBuild;
  }

  Bytes& out_;
  std::span<const py::object> classes_;
  PartPickler pickler_;
  ValuePickler values_;
  FlatMap<PyObject*, uint32_t> places_;
  std::vector<py::object> kept_;  // So that no other object gets their addresses.
};

}  // namespace

std::optional<Bytes> pickle_plain(py::handle value, const RecordClass& records) {
  Survey survey;
  try {
    if (!survey.is_plain(value, 0) || survey.objects < kFewestObjects) return std::nullopt;
  } catch (const NotPlainData&) {
    return std::nullopt;
  }
  if (!CW_OPTIMISE("pickled_plainly")) return std::nullopt;
  Bytes out;
  Writer(out, survey.classes, records).write(value);
  return out += kStop;
}

}  // namespace chunkwise
