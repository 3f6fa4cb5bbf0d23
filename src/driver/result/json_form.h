// What a job's result is as JSON. Only the types that are listed here have such a form.
#pragma once

#include <pybind11/pybind11.h>

#include "base/error.h"

namespace chunkwise {

// A copy of `value` that holds only what JSON has. Throws kInvalidInput, and Python's errors.
pybind11::object for_json(pybind11::handle value, int depth = 0);

// The text that stands for a dict's key.
pybind11::object json_name_of(pybind11::handle key);
Error same_names_error();

}  // namespace chunkwise
