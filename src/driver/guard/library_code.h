// Tells the standard library's code from a job's. A job can change any part of the import system,
// so this asks none of it.
#pragma once

#include <pybind11/pybind11.h>

namespace chunkwise {

// Once, before any job.
void note_frozen_modules();

// Whether a code object is that of a frozen module, or of the file that it names. The sandbox lets
// a process read no Python but the library's.
bool is_library_module(pybind11::handle code);

}  // namespace chunkwise
