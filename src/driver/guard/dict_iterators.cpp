#include "driver/guard/dict_iterators.h"

#include <bit>
#include <utility>

#include "cpython/convert.h"
#include "cpython/dict_keys.h"
#include "cpython/internals.h"
#include "driver/guard/guards.h"
#include "frontend/classes.h"
#include "frontend/hooks/table_object.h"
#include "frontend/interrupt.h"
#include "frontend/place.h"

namespace chunkwise {
namespace {

constexpr const char* kUse = "an iterator of a dict that has lost and gained keys";

// As in CPython's dictobject.c, which copies it to the stack, so that it cannot be made longer.
struct DictIterator {
  PyObject head;
  PyDictObject* dict;  // Null once it has ended.
  Py_ssize_t size;
  // Only a step reads it. Between steps, its upper half is the version of the dict's keys.
  int64_t position;
};

// Whether any dict may be laid out otherwise than in the client, even in plain Python. A copy
// inherits a layout, so it is not known which.
bool layouts_may_differ = false;

// False with Python's error set.
[[gnu::cold]] bool may_go_on() {
  py::object frame = running_frame();
  const auto raw = [&] { return reinterpret_cast<PyFrameObject*>(frame.ptr()); };
  while (frame && !is_job_frame(raw())) {
    frame = caller_of(frame);
  }
  if (!frame) return PyErr_SetString(PyExc_BaseException, kUse), false;  // In a piece.
  return static_cast<bool>(py::reinterpret_steal<py::object>(for_python([&]() -> py::object {
    note_rare_feature(kUse, PyFrame_GetLineNumber(raw()), false);
    if (layouts_may_differ) {
      refuse_for_job(
          "remove and add keys of a dict in a loop over that dict, if it was sent dicts or goes "
          "through an object's attributes; loop over a list of the keys");
    }
    return py::none();
  })));
}

// Instances of a class share their keys, whose version says nothing about any one of them.
[[gnu::cold]] void give_own_keys(PyObject* dict) {
  layouts_may_differ = true;
  const auto items = py::reinterpret_steal<py::object>(PyDict_Copy(dict));
  if (!items) return;
  PyDict_SetItem(dict, Py_None, Py_None);  // From 3.13 on, clearing alone keeps the shared keys.
  PyDict_Clear(dict);
  PyDict_Update(dict, items.ptr());
}

uint32_t version_now(const DictIterator& iterator) {
  if (iterator.dict == nullptr) return 0;
  if (iterator.dict->ma_values != nullptr) give_own_keys(&iterator.dict->ob_base);
  return version_of_keys(iterator.dict);
}

void note_version(DictIterator& iterator, uint64_t version) {
  iterator.position =
      static_cast<int64_t>(version << 32 | static_cast<uint32_t>(iterator.position));
}

template <PyTypeObject* kType>
void watch_steps() {
  static iternextfunc real = nullptr;
  real = std::exchange(kType->tp_iternext, [](PyObject* self) -> PyObject* {
    auto& iterator = *reinterpret_cast<DictIterator*>(self);
    // Before the first step there is no version. CPython itself raises for another size.
    const auto then = static_cast<uint32_t>(iterator.position >> 32);
    const uint32_t now = version_now(iterator);
    if (then != now && then != 0 && now != 0 && iterator.size == iterator.dict->ma_used &&
        !may_go_on()) {
      return nullptr;
    }
    iterator.position = static_cast<int32_t>(iterator.position);
    PyObject* const item = real(self);
    note_version(iterator, now);
    return item;
  });
}

// Such an iterator has a position in the dict from the start.
template <PyTypeObject* kType>
void watch_reversal() {
  static PyCFunction real = nullptr;
  PyObject* const method = PyDict_GetItemString(members_of_type(kType), "__reversed__");
  real = std::exchange(reinterpret_cast<PyMethodDescrObject*>(method)->d_method->ml_meth,
                       [](PyObject* self, PyObject* none) {
                         PyObject* const made = real(self, none);
                         if (auto* iterator = reinterpret_cast<DictIterator*>(made)) {
                           note_version(*iterator, version_now(*iterator));
                         }
                         return made;
                       });
}

// An empty dict takes over the keys of another, with their version, which may be its own old one.
template <class Result, class... Arguments>
auto noting_refills(Result (*function)(PyObject*, Arguments...)) {
  static const auto real = function;
  return +[](PyObject* self, Arguments... arguments) {
    const bool was_empty = PyDict_GET_SIZE(self) == 0;
    const Result result = real(self, arguments...);
    if (was_empty) forget_version_of_keys(reinterpret_cast<PyDictObject*>(self));
    return result;
  };
}

// The three have different signatures, and so each a `real` of its own.
void watch_refills() {
  const auto member = [](const char* name) {
    return PyDict_GetItemString(members_of_type(&PyDict_Type), name);
  };
  PyCFunction& update = reinterpret_cast<PyMethodDescrObject*>(member("update"))->d_method->ml_meth;
  update = std::bit_cast<PyCFunction>(noting_refills(std::bit_cast<ternaryfunc>(update)));
  const auto replace = [&](const char* name, auto& slot) {
    slot = noting_refills(slot);
    reinterpret_cast<PyWrapperDescrObject*>(member(name))->d_wrapped = std::bit_cast<void*>(slot);
  };
  replace("__init__", PyDict_Type.tp_init);
  replace("__ior__", PyDict_Type.tp_as_number->nb_inplace_or);
  const py::object heir = library_object("collections.defaultdict");
  reinterpret_cast<PyTypeObject*>(heir.ptr())->tp_as_number->nb_inplace_or =
      PyDict_Type.tp_as_number->nb_inplace_or;
}

// An object of the job's has one for its attributes.
bool holds_dict(py::handle values) {
  return holds_any(values, [](PyObject* object) {
    return PyDict_Check(object) || is_job_class(py::type::handle_of(object));
  });
}

}  // namespace

void watch_dict_iterators() {
  watch_steps<&PyDictIterKey_Type>();
  watch_steps<&PyDictIterValue_Type>();
  watch_steps<&PyDictIterItem_Type>();
  watch_steps<&PyDictRevIterKey_Type>();
  watch_steps<&PyDictRevIterValue_Type>();
  watch_steps<&PyDictRevIterItem_Type>();
  watch_reversal<&PyDict_Type>();
  watch_reversal<&PyDictKeys_Type>();
  watch_reversal<&PyDictValues_Type>();
  watch_reversal<&PyDictItems_Type>();
  watch_refills();
}

void note_sent_dicts(py::handle values) {
  layouts_may_differ = values && holds_dict(values);
}

}  // namespace chunkwise
