// Pickles a result that is all plain data several times faster than CPython, which calls a method
// and makes a tuple or two for each time, Decimal and instance. For the driver's thread only.
#pragma once

#include <optional>

#include "cpython/records.h"

namespace chunkwise {

// None if it is small, or holds itself or anything unusual. Shared objects stay shared.
std::optional<Bytes> pickle_plain(py::handle value, const RecordClass& records);

}  // namespace chunkwise
