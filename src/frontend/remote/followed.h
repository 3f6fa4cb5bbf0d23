// Checks the flow's guesses at who calls whom (uses/callees.h) on the running job. Where one is
// wrong, the stand-in is filled. For the driver's thread only.
#pragma once

#include <pybind11/pybind11.h>

namespace chunkwise {

// Whether the flow followed the arguments of the call with this number into `callee`.
bool are_arguments_followed(pybind11::handle callee, uint64_t call);
// Or into the fields of a dataclass, which is then guarded, or of a named tuple. This one is slow.
bool are_fields_followed(pybind11::handle callee, uint64_t call);

// Whether it followed the result of the frame's function to the code that is about to get it.
bool is_result_followed(pybind11::handle frame);

// Whether the code that is reading an attribute of this name is a dot in one of the job's
// functions.
bool is_read_followed(pybind11::handle name);

// Whether the running code keeps what it reads of the object from anybody who was not followed.
// That is so of `hasattr`, and of `copy.copy`, which puts it in the same attribute of the same
// class.
bool is_harmless_reader_running(pybind11::handle object);

// Whether the running code is that of a cached property, which reads only its own attribute.
bool is_cached_property_running();

}  // namespace chunkwise
