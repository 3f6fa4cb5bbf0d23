// Parameters that were typed as words on a command line, where 1042 may mean a number or a text.
#pragma once

#include "base/schema.h"
#include "frontend/source/source.h"

namespace chunkwise {

// Replaces each word by the Python literal that it spells, if any. A number stays text if
// `function` shows that it wants text. Throws kInvalidInput if only the parameter's name says so.
void read_words(const py::dict& parameters, py::handle function, const JobSource& source,
                const Schema& schema);

}  // namespace chunkwise
