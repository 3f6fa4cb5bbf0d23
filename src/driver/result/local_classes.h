// Named tuples and dataclasses that a client cannot import, as they are defined inside a function
// or in a Source. It makes classes with their fields and their equality, and no methods.
#pragma once

#include <string>
#include <vector>

#include "cpython/convert.h"

namespace chunkwise {

bool is_local(py::handle definition);

// In pickle's form, for such a class or one of its objects. Null for anything else.
py::object recipe_of_local_class(py::handle object);

// If it is such a dataclass: the fields that an object may lack, as the class can give them.
std::vector<std::string> fields_in_local_class(py::handle type);
// Whether a property or the like gives one of those, even if the object has it.
bool has_computed_field(py::handle type);

// Those in its slots too. Null if it has no place for any.
py::object attributes_with_slots(py::handle object);

}  // namespace chunkwise
