// Named tuples and dataclasses that a client cannot import, as they are defined inside a function
// or in a Source. It makes classes with their fields and their equality, and no methods.
#pragma once

#include "cpython/convert.h"

namespace chunkwise {

bool is_local(py::handle definition);

// In pickle's form, for such a class or one of its objects. Null for anything else.
py::object recipe_of_local_class(py::handle object);

// Whether it is such a dataclass, and a field's value may be the class's, or come from a property.
bool is_local_with_fields_in_class(py::handle type);

// Those in its slots too. Null if it has no place for any.
py::object attributes_with_slots(py::handle object);

}  // namespace chunkwise
