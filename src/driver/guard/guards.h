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

// Before each run of a job, which prints to `printed`.
void reset_guards(py::handle printed = {});

// These complete "a job may not ...".
inline constexpr const char* kClock = "read the clock; pass the time as a parameter";
inline constexpr const char* kRandom =
    "use unseeded randomness; call random.seed(n) or use random.Random(n), inside the job";
inline constexpr const char* kFiles = "use files; pass what it needs as a parameter";
inline constexpr const char* kProcesses = "start processes or threads";
inline constexpr const char* kMachine = "look at the machine that it runs on";

// If a job's code is the caller, interrupts it with kRefused and throws Python's error. `what`
// completes "a job may not ...".
void refuse_for_job(const std::string& what);
// The same, whoever the caller is.
[[noreturn]] void refuse_at(const std::string& place, const std::string& what);

// A job has only a copy of it.
inline constexpr const char* kChangeBuiltins = "change the builtins module; use a global";

// Refuses a module that is not in the standard library, or that exists to reach outside.
void check_import(const std::string& module);

}  // namespace chunkwise
