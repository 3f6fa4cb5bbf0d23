// A copy of a set that nothing can tell from it, now or after any change. `set.copy()` lays the
// members out anew, and so may go through them in another order.
#pragma once

#include <pybind11/pybind11.h>

namespace chunkwise {

pybind11::object clone_set(pybind11::handle set);

}  // namespace chunkwise
