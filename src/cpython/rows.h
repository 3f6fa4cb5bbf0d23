// The table of types whose values may cross a border (python/chunkwise/packing/support/rows.py).
// Each process has it as the module `_rows`. to_value has faster encoders for some of its rows.
#pragma once

#include "cpython/objects.h"

namespace chunkwise {

void load_rows();          // Once, when the interpreter has started.
void load_package_rows();  // Once, when the packages are imported.

bool has_row(py::handle type);

// Whether the object has an attribute that the row of its type does not name.
bool holds_more_than_its_row(py::handle object);

}  // namespace chunkwise
