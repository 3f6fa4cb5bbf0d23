// Python objects in messages.
#pragma once

#include <string>

#include "cpython/objects.h"

namespace chunkwise {

// str() of anything, as valid UTF-8. It does not raise.
std::string text_of(py::handle object);

}  // namespace chunkwise
