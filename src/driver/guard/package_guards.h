// What the guards make of an environment's packages (docs/guide/environments.md). A package may
// read its own files and settings, call its own machine code and time itself. What would change a
// job's answer is refused as it is for the job's own code.
#pragma once

#include <pybind11/pybind11.h>

namespace chunkwise {

namespace py = pybind11;

// A package is about to look up the job's variables by name.
inline constexpr const char* kSeesVariablesEvent = "chunkwise.sees_variables";

// Once a process, before the audit hooks.
void guard_packages();

// Whether a package is the caller, and `path` is a descriptor or is in the environment.
bool package_reads_own_file(py::handle path);

// Whether random bytes that are asked for now can have no effect on the answer.
bool discards_random_bytes();

// Whether it uses `id`, frames and the like only for itself.
bool is_discreet_package(std::string_view package);

}  // namespace chunkwise
