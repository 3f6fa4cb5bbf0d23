// Members of the library's classes as later releases of Python have them, patch releases of 3.11
// among them. The client says which it has (packing/releases.py).
#pragma once

#include <string_view>
#include <vector>

#include "cpython/convert.h"

namespace chunkwise {

struct LibraryMember {
  py::object owner;  // A class.
  py::str name;
  py::object value;  // Null if the class lacks it.
};

// Before any job, whose own doing it would be taken for.
void make_later_members();

// Empty if the change is not of this kind.
std::vector<LibraryMember> later_members(std::string_view change);

}  // namespace chunkwise
