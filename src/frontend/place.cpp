#include "frontend/place.h"

#define Py_BUILD_CORE
#include <internal/pycore_frame.h>
#include <opcode.h>

#include "base/error.h"
#include "cpython/objects.h"
#include "frontend/remote/attributes.h"

namespace chunkwise {
namespace {

_PyInterpreterFrame* data_of_frame(py::handle frame) {
  return reinterpret_cast<PyFrameObject*>(frame.ptr())->f_frame;
}

_PyInterpreterFrame* data_of_generator(py::handle generator) {
  auto* object = reinterpret_cast<PyGenObject*>(generator.ptr());
  if (object->gi_frame_state >= FRAME_COMPLETED) return nullptr;
  return reinterpret_cast<_PyInterpreterFrame*>(object->gi_iframe);
}

PyCodeObject* code_of(_PyInterpreterFrame* frame) {
#if PY_VERSION_HEX >= 0x030D0000
  return _PyFrame_GetCode(frame);
#else
  return frame->f_code;
#endif
}

bool holds_cell(_PyInterpreterFrame* frame, int index) {
  constexpr int kCellOrFree = 0x40 | 0x80;
  PyObject* value = frame->localsplus[index];
  return (PyBytes_AS_STRING(code_of(frame)->co_localspluskinds)[index] & kCellOrFree) != 0 &&
         value != nullptr && PyCell_Check(value);
}

// As in CPython's itertoolsmodule.c.
struct CountObject {
  PyObject head;
  Py_ssize_t next;
  PyObject* next_if_unusual;
  PyObject* step;
};

CountObject& as_count(py::handle count) {
  return *reinterpret_cast<CountObject*>(count.ptr());
}

}  // namespace

bool Place::is_counter(py::handle object) {
  static const py::handle kCount =
      py::object(py::module_::import("itertools").attr("count")).release();
  return py::type::handle_of(object).is(kCount) && as_count(object).next_if_unusual == nullptr &&
         as_count(object).next < PY_SSIZE_T_MAX / 2;
}

Place Place::of_slot(py::handle frame, int index) {
  _PyInterpreterFrame* data = data_of_frame(frame);
  if (holds_cell(data, index)) return in_cell(data->localsplus[index]);
  Place place(Form::kSlot, frame, "");
  place.slot_ = &data->localsplus[index];
  return place;
}

std::vector<std::pair<std::string, Place>> Place::all_in(py::handle frame) {
  PyCodeObject* code = code_of(data_of_frame(frame));
  std::vector<std::pair<std::string, Place>> places;
  for (int i = 0; i < code->co_nlocalsplus; ++i) {
    places.emplace_back(PyUnicode_AsUTF8(PyTuple_GET_ITEM(code->co_localsplusnames, i)),
                        of_slot(frame, i));
  }
  return places;
}

std::set<Place> Place::closed_over_in(py::handle frame) {
  _PyInterpreterFrame* const data = data_of_frame(frame);
  const PyCodeObject* const code = code_of(data);
  std::set<Place> places;
  for (int i = 0; i < code->co_nlocalsplus; ++i) {
    // A free variable is also held by the frame's own function, and by the frame that made that.
    const Py_ssize_t holders = i < code->co_nlocalsplus - code->co_nfreevars ? 1 : 3;
    if (holds_cell(data, i) && Py_REFCNT(data->localsplus[i]) > holders)
      places.insert(of_slot(frame, i));
  }
  return places;
}

std::optional<Place> Place::in_frame(py::handle frame, const std::string& name) {
  PyCodeObject* code = code_of(data_of_frame(frame));
  for (int i = 0; i < code->co_nlocalsplus; ++i) {
    if (name == PyUnicode_AsUTF8(PyTuple_GET_ITEM(code->co_localsplusnames, i))) {
      return of_slot(frame, i);
    }
  }
  return std::nullopt;
}

py::object Place::get() const {
  switch (form_) {
    case Form::kSlot:
      return py::reinterpret_borrow<py::object>(*slot_);
    case Form::kCell:
      return py::reinterpret_borrow<py::object>(PyCell_GET(holder_.ptr()));
    case Form::kEntry:
      return py::reinterpret_borrow<py::object>(PyDict_GetItemString(holder_.ptr(), name_.c_str()));
    case Form::kAttribute: {
      const UnguardedReads own;
      return py::getattr(holder_, name_.c_str(), py::handle());
    }
    case Form::kCounter:
      return py::int_(as_count(holder_).next);
    case Form::kFixed:
      break;
  }
  return holder_;
}

void Place::set(py::handle value) const {
  if (get().is(value)) return;
  CW_CHECK(form_ != Form::kFixed);
  int status = 0;
  if (form_ == Form::kSlot) {
    Py_XSETREF(*slot_, Py_XNewRef(value.ptr()));
  } else if (form_ == Form::kCell) {
    status = PyCell_Set(holder_.ptr(), value.ptr());
  } else if (form_ == Form::kCounter) {
    as_count(holder_).next = value.cast<Py_ssize_t>();
  } else if (form_ == Form::kAttribute) {
    // A frozen dataclass would refuse to have an equal object put back.
    const auto set = PyType_Check(holder_.ptr()) ? PyObject_SetAttr : PyObject_GenericSetAttr;
    status = set(holder_.ptr(), py::str(name_).ptr(), value.ptr());
  } else if (value) {
    status = PyDict_SetItemString(holder_.ptr(), name_.c_str(), value.ptr());
  } else {
    status = PyDict_DelItemString(holder_.ptr(), name_.c_str());
  }
  if (status != 0) throw py::error_already_set();
}

bool any_variable_of(py::handle generator, const std::function<bool(py::handle)>& test) {
  _PyInterpreterFrame* data = data_of_generator(generator);
  if (data == nullptr) return false;
  for (int i = 0; i < code_of(data)->co_nlocalsplus; ++i) {
    PyObject* value = holds_cell(data, i) ? PyCell_GET(data->localsplus[i]) : data->localsplus[i];
    if (value != nullptr && test(value)) return true;
  }
  return false;
}

py::object running_frame() {
  return py::reinterpret_borrow<py::object>(reinterpret_cast<PyObject*>(PyEval_GetFrame()));
}

py::object caller_of(py::handle frame) {
  return py::reinterpret_steal<py::object>(
      reinterpret_cast<PyObject*>(PyFrame_GetBack(reinterpret_cast<PyFrameObject*>(frame.ptr()))));
}

bool is_reading_attribute(py::handle frame, py::handle name) {
  PyCodeObject* const code = code_of(data_of_frame(frame));
  // CPython keeps this copy, which has no specialised instructions.
  const py::object plain = checked(PyCode_GetCode(code));
  const auto* const bytes = reinterpret_cast<const uint8_t*>(PyBytes_AS_STRING(plain.ptr()));
  const int at = PyFrame_GetLasti(reinterpret_cast<PyFrameObject*>(frame.ptr()));
  if (at < 0) return false;
  Py_ssize_t index = bytes[at + 1];
  for (int before = at - 2, shift = 8; before >= 0 && bytes[before] == EXTENDED_ARG;
       before -= 2, shift += 8) {
    index |= Py_ssize_t{bytes[before + 1]} << shift;
  }
#if PY_VERSION_HEX >= 0x030C0000
  index >>= 1;  // Its last bit asks for a method.
  const bool reads = bytes[at] == LOAD_ATTR;
#else
  const bool reads = bytes[at] == LOAD_ATTR || bytes[at] == LOAD_METHOD;
#endif
  return reads && name.is(py::handle(PyTuple_GET_ITEM(code->co_names, index)));
}

bool is_called_directly(py::handle frame) {
#if PY_VERSION_HEX >= 0x030C0000
  const _PyInterpreterFrame* const previous = data_of_frame(frame)->previous;
  return previous != nullptr && previous->owner != FRAME_OWNED_BY_CSTACK;
#else
  return !data_of_frame(frame)->is_entry;
#endif
}

bool is_frame_of(py::handle generator, py::handle frame) {
  return PyGen_Check(generator.ptr()) && data_of_generator(generator) == data_of_frame(frame);
}

}  // namespace chunkwise
