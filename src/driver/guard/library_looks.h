// A guard can be of another class than the function that it stands for, and a newer client's
// library has other docstrings. No call shows either, so a job is refused only if it may look.
#pragma once

#include "frontend/source/source.h"

namespace chunkwise {

// Throws kRefused. `modules` are the job's, once their code has run.
void refuse_looks_at_library(const JobSource& source, const py::dict& modules,
                             const py::dict& parameters, bool is_newer_client);

}  // namespace chunkwise
