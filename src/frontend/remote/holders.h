// Stand-ins that are inside the job's small containers and objects. Filling one there puts the real
// collection in its place, so the holder stays the same object. `why` is as for StandIn::fill.
// For the driver's thread only.
#pragma once

#include <pybind11/pybind11.h>

#include <string>
#include <vector>

#include "frontend/uses/flow.h"

namespace chunkwise {

namespace py = pybind11;

// Whether it is a stand-in, or a small container that has one. Its cost is bounded.
bool has_stand_in(py::handle object, size_t depth = kDeepestContainer);

// Likewise: what it stands for, or itself with those filled.
py::object real_throughout(py::handle object, std::string_view why);

// For a list or dict that is about to gain `more` items. It fills those in it as it stops being
// small.
void fill_unless_small(py::handle container, size_t more);

// What is stored in an instance of one of the job's classes. It runs none of the job's code.
std::vector<std::pair<std::string, py::object>> stored_attributes(py::handle object);

// For such an instance.
void fill_attributes(py::handle object, std::string_view why);

// For it and all that it reaches.
void fill_all_within(py::handle object, std::string_view why);

}  // namespace chunkwise
