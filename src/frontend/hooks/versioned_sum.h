// The built-in `sum` of the client's Python. From 3.12 on it adds floats with Neumaier's
// compensation, so the same job has another right answer there.
#pragma once

#include <pybind11/pybind11.h>

#include <cstdint>
#include <optional>
#include <string>

namespace chunkwise {

namespace py = pybind11;

// `sum` as Python 3.`minor` has it. 0 stands for the cluster's own.
py::object sum_of_python(uint32_t minor);

// If `function` is a `sum` of any kind, the name of its model.
std::optional<std::string> model_of_sum(py::handle function);

}  // namespace chunkwise
