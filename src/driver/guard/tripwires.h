// Notices a job using one of the rare features of frontend/source/rare_features.h. The wires are on
// the interpreter's own objects and audit events, so it does not matter how the job got there:
// under another name, by a computed one, or through library code.
#pragma once

#include <pybind11/pybind11.h>

namespace chunkwise {

// Once a process, before any job's built-ins are copied.
void install_tripwires();

// On what shows whether one of NumPy's arrays owns its memory.
void wire_array_owners(bool (*applies)(PyObject* array));

}  // namespace chunkwise
