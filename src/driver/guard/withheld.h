// The library notes the time and the process for itself, as it is imported or logs. Such a number
// is wrapped, so that the job is refused if it comes to use it.
#pragma once

#include <pybind11/pybind11.h>

namespace chunkwise {

namespace py = pybind11;

// `what` completes "a job may not ...".
py::object withhold(py::object value, const char* what);

// Makes `logging` withhold the attributes of its records that differ from run to run.
void withhold_log_attributes();

}  // namespace chunkwise
