#include "frontend/lower/inputs.h"

#include <algorithm>

#include "cpython/decimal_context.h"
#include "frontend/classes.h"

namespace chunkwise {
namespace {

// Adds what the lowering may have built into a program, on seeing this object.
void add_outline(py::handle object, std::vector<py::object>& outline) {
  const auto add_all = [&](py::handle items) {
    for (py::handle item : items) {
      outline.push_back(py::reinterpret_borrow<py::object>(item));
    }
  };
  if (PyDict_Check(object.ptr())) add_all(object.attr("values")());
  if (PyDict_Check(object.ptr()) || PyList_Check(object.ptr())) add_all(object);
  if (PyFunction_Check(object.ptr())) {
    add_all(py::make_tuple(object.attr("__code__"), object.attr("__defaults__")));
    add_outline(object.attr("__kwdefaults__"), outline);
  }
  if (wraps_function(object)) {
    for (const char* part : {"__func__", "fget", "fset", "func", "keywords"}) {
      add_outline(py::getattr(object, part, py::none()), outline);
    }
  }
  if (is_job_class(py::type::handle_of(object))) {
    add_all(py::getattr(object, "__dict__", py::tuple()));
    outline.push_back(py::type::of(object));
    add_outline(py::type::handle_of(object), outline);
  }
  if (!is_job_class(object)) return;
  for (py::handle member : members_of_enum(object)) {
    add_outline(member.attr("__dict__"), outline);
  }
  for (py::handle base : object.attr("__mro__")) {
    for (auto [name, member] : py::dict(base.attr("__dict__"))) {
      // Copying an instance adds this one.
      if (!name.equal(py::str("__slotnames__"))) add_all(py::make_tuple(member));
      if (is_behaviour(member) && is_job_class(base)) add_outline(member, outline);
    }
  }
}

}  // namespace

Inputs::Inputs(const LiveLoop& loop, Extent extent)
    : decimal_context_(current_decimal_context()), definitions_(loop.definitions) {
  for (const Place& place : loop.settled) {
    if (!place.is_slot()) objects_.emplace_back(place, place.get());
  }
  for (const Place& place : loop.places) {
    if (extent == kCodeOnly || place.is_slot()) continue;
    values_.emplace_back(place, to_value(place.get(), definitions_));
  }
  outline_ = outline();
}

void Inputs::add(py::handle function) {
  const auto object = py::reinterpret_borrow<py::object>(function);
  objects_.emplace_back(Place::fixed(object), object);
  outline_ = outline();
}

bool Inputs::unchanged() {
  try {
    return decimal_context_ == current_decimal_context() &&
           std::ranges::equal(outline_, outline(), [](auto& a, auto& b) { return a.is(b); }) &&
           std::ranges::all_of(objects_,
                               [](auto& then) { return then.first.get().is(then.second); }) &&
           std::ranges::all_of(values_, [&](auto& then) {
             return to_value(then.first.get(), definitions_) == then.second;
           });
  } catch (const NotPlainData&) {
    return false;
  }
}

std::vector<py::object> Inputs::outline() const {
  std::vector<py::object> outline;
  for (const auto& [place, object] : objects_) {
    if (object) add_outline(object, outline);
  }
  for (const py::object& type : definitions_.classes) {
    add_outline(type, outline);
  }
  return outline;
}

}  // namespace chunkwise
