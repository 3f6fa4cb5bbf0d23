// Where a live Python variable is kept, so that a pass can read it and write it back. This is the
// only code that looks inside CPython's frames.
#pragma once

#include <pybind11/pybind11.h>

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

namespace chunkwise {

namespace py = pybind11;

class Place {
 public:
  // A local, cell or free variable of a frame that outlives the place. None if it has no such name.
  static std::optional<Place> in_frame(py::handle frame, const std::string& name);
  static std::vector<std::pair<std::string, Place>> all_in(py::handle frame);
  // The frame's variables that a function or generator holds, which may thus be read at any time.
  // Other places for them count as such holders.
  static std::set<Place> closed_over_in(py::handle frame);
  static Place in_cell(py::handle cell) { return {Form::kCell, cell, ""}; }
  static Place in_dict(py::handle dict, std::string name) {
    return {Form::kEntry, dict, std::move(name)};
  }
  static Place attribute(py::handle object, std::string name) {
    return {Form::kAttribute, object, std::move(name)};
  }
  // The next number of an itertools.count, for which is_counter holds.
  static Place counter(py::handle count) { return {Form::kCounter, count, ""}; }
  static bool is_counter(py::handle object);  // Whether it counts in ones, far from 64 bits.
  // No variable, but an object that is always there: a default argument, say.
  static Place fixed(py::handle object) { return {Form::kFixed, object, ""}; }

  py::object get() const;            // Null if unbound.
  void set(py::handle value) const;  // Null unbinds.

  // Whether it is a local that no closure shares, of any frame or of this one.
  bool is_slot() const { return form_ == Form::kSlot; }
  bool is_in(py::handle frame) const { return is_slot() && holder_.is(frame); }
  bool is_cell() const { return form_ == Form::kCell; }
  bool is_fixed() const { return form_ == Form::kFixed; }

  // Of an attribute; else null.
  py::handle owner() const { return form_ == Form::kAttribute ? holder_.ptr() : nullptr; }
  const std::string& name() const { return name_; }

  bool operator<(const Place& other) const { return identity() < other.identity(); }
  bool operator==(const Place& other) const { return identity() == other.identity(); }

 private:
  enum class Form : uint8_t { kSlot, kCell, kEntry, kAttribute, kCounter, kFixed };

  Place(Form form, py::handle holder, std::string name)
      : form_(form), holder_(py::reinterpret_borrow<py::object>(holder)), name_(std::move(name)) {}

  static Place of_slot(py::handle frame, int index);

  std::tuple<Form, PyObject*, PyObject**, const std::string&> identity() const {
    return {form_, holder_.ptr(), slot_, name_};
  }

  Form form_;
  py::object holder_;
  std::string name_;
  PyObject** slot_ = nullptr;
};

// Whether the value of any variable of a suspended generator passes `test`.
bool any_variable_of(py::handle generator, const std::function<bool(py::handle)>& test);

bool is_frame_of(py::handle generator, py::handle frame);

// Each is null if there is none.
py::object running_frame();
py::object caller_of(py::handle frame);

// Whether the frame's own bytecode is reading the attribute of this name, by a dot.
bool is_reading_attribute(py::handle frame, py::handle name);

// Whether its caller's bytecode called the frame's function, with no C code between them. CPython
// makes some such calls through C too.
bool is_called_directly(py::handle frame);

}  // namespace chunkwise
