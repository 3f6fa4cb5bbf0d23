// Many of NumPy's functions begin by making an array of their first argument. A held list of
// numbers becomes that array straight from its column, with no object for any item. For the
// driver's thread only.
#pragma once

#include <pybind11/pybind11.h>

#include <span>
#include <string_view>

namespace chunkwise {

// Whether a function of this last name may be such a one.
bool may_take_array(std::string_view name);

// For the first of a vector call's arguments. Null unless the call cannot tell it from the list.
pybind11::object array_for(pybind11::handle function, std::span<PyObject* const> arguments,
                           PyObject* names);

}  // namespace chunkwise
