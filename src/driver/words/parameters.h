// Parameters that were typed as words on a command line, where 1042 may mean a number or a text.
#pragma once

#include "base/schema.h"
#include "frontend/source/source.h"

namespace chunkwise {

// Replaces each word by a value of the type that `function` shows that it wants, or else by the
// Python literal that it spells, if any. Throws kInvalidInput where that guess might match nothing.
void read_words(const py::dict& parameters, py::handle function, const JobRequest& request,
                const JobSource& source, const Schema& schema);

}  // namespace chunkwise
