// reversed(), zip() and the bisect module's searches, on held lists. For the driver's thread only.
#pragma once

#include <span>
#include <string_view>

#include "cpython/convert.h"
#include "frontend/remote/held_entries.h"

namespace chunkwise {

// Goes through `copy` in place of a held list. The job starts again if that changes meanwhile.
std::unique_ptr<RecordStream> stream_of_copy(HeldEntries::Ptr copy, py::handle list,
                                             const char* ban);

// The result of a call with a stand-in among its `arguments`, which are as for a vectorcall. Null
// unless it is served here. With `is_started`, a loop takes the result at once.
py::object call_by_position(py::handle function, std::span<PyObject* const> arguments,
                            PyObject* names, bool is_started);

}  // namespace chunkwise
