// Whether a call has as many arguments as a built-in takes, and only its keywords. Later stages
// know a call by its name, so any other must be left to CPython, which raises.
#pragma once

#include <pybind11/pybind11.h>

#include <span>
#include <string>

#include "program/program.h"

namespace chunkwise {

class ClassFlow;

// Whether each method that `program` may call on a container takes what it is given.
bool all_methods_fit(const Program& program, ClassFlow& flow);

// `name` is the library's for `callee`, which may be null.
bool may_fit_function(const std::string& name, pybind11::handle callee, size_t positional,
                      std::span<const std::string> keywords);

}  // namespace chunkwise
