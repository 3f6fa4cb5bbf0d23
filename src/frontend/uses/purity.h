// Whether a function computes its result from its arguments and from values that never change, and
// does nothing else. A cache around such a function may be left out.
#pragma once

#include "frontend/hooks/table_object.h"
#include "frontend/source/source.h"

namespace chunkwise {

// Goes by the function's source, and by the live objects that its free names stand for.
bool is_pure_function(py::handle function, const JobSource& source, const SoleArguments& arguments);

// Null if it is unbound.
py::object value_of_free_name(py::handle function, const std::string& name, bool is_global);

// Whether it is an enum or a named tuple of the job's, with only its members or fields.
bool is_bare_value_class(py::handle type);

}  // namespace chunkwise
