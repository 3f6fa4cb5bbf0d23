// Refuses what would make a job's answer depend on more than its snapshot and parameters: the
// clock, unseeded randomness, files, the network and the like. This is for a clear message with the
// analyst's line. What keeps a hostile job in is the worker's sandbox.
#pragma once

#include <pybind11/pybind11.h>

#include <string>

namespace chunkwise {

namespace py = pybind11;

// Once a process. The guards act only on calls that come from a job's code.
void install_guards();

// Before each run of a job.
void reset_guards();

// If a job's code is the caller, interrupts it with kRefused and throws Python's error. `what`
// completes "a job may not ...".
void refuse_for_job(const std::string& what);

// A job has only a copy of it.
inline constexpr const char* kChangeBuiltins = "change the builtins module; use a global";

// Refuses a module that is not in the standard library, or that exists to reach outside.
void check_import(const std::string& module);

}  // namespace chunkwise
