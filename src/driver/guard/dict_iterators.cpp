#include "driver/guard/dict_iterators.h"

#include <unordered_map>

#include "cpython/convert.h"
#include "cpython/dict_keys.h"
#include "driver/guard/guards.h"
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

std::unordered_map<PyObject*, py::object>& sent_dicts() {
  static auto& all = *new std::unordered_map<PyObject*, py::object>;
  return all;
}

// False with Python's error set.
[[gnu::cold]] bool may_go_on(PyObject* dict) {
  py::object frame = running_frame();
  const auto raw = [&] { return reinterpret_cast<PyFrameObject*>(frame.ptr()); };
  while (frame && !is_job_frame(raw())) {
    frame = caller_of(frame);
  }
  if (!frame) return PyErr_SetString(PyExc_BaseException, kUse), false;  // In a piece.
  return static_cast<bool>(py::reinterpret_steal<py::object>(for_python([&]() -> py::object {
    note_rare_feature(kUse, PyFrame_GetLineNumber(raw()), false);
    if (sent_dicts().contains(dict)) {
      refuse_for_job(
          "remove and add keys of a dict that it was sent, in a loop over that dict; loop over "
          "a list of its keys");
    }
    return py::none();
  })));
}

uint32_t version_now(const DictIterator& iterator) {
  return iterator.dict != nullptr ? version_of_keys(iterator.dict) : 0;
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
        !may_go_on(reinterpret_cast<PyObject*>(iterator.dict))) {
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
  PyObject* const method = PyDict_GetItemString(kType->tp_dict, "__reversed__");
  real = std::exchange(reinterpret_cast<PyMethodDescrObject*>(method)->d_method->ml_meth,
                       [](PyObject* self, PyObject* none) {
                         PyObject* const made = real(self, none);
                         if (auto* iterator = reinterpret_cast<DictIterator*>(made)) {
                           note_version(*iterator, version_now(*iterator));
                         }
                         return made;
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
}

void note_sent_dicts(py::handle values) {
  sent_dicts().clear();
  if (!values) return;
  holds_any(values, [](PyObject* object) {
    if (PyDict_Check(object)) sent_dicts()[object] = py::reinterpret_borrow<py::object>(object);
    return false;
  });
}

}  // namespace chunkwise
