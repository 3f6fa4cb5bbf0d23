// The job's own classes that wrap the table, a generator over it or a large collection, and that a
// loop goes through by their `__iter__`. For the driver's thread only.
#pragma once

#include <pybind11/pybind11.h>

namespace chunkwise {

// Whether an attribute of the object, or of those in it, seems to draw on the table.
bool wraps_table(pybind11::handle object);

// For what is about to be iterated: the iterator of such an object, and anything else as it is.
pybind11::object opened_if_own(pybind11::handle iterable);

// Whether the running function is the `__iter__` that opened_if_own is calling.
bool is_being_opened();

// Whether all that the function does with its last argument, which has that many `before` it,
// is to go through it once, from now.
bool only_iterates(pybind11::handle function, pybind11::handle argument, size_t before);

}  // namespace chunkwise
