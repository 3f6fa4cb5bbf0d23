// The functions of program/own_functions.h, as Python objects.
#pragma once

#include <pybind11/pybind11.h>

#include <string>

namespace chunkwise {

pybind11::object own_function(const std::string& name);

// A decimal.Context, as kInContext takes it.
std::string describe_context(pybind11::handle context);

}  // namespace chunkwise
