// Decides, as a job runs, whether a loop that source/shared_scans.h has written may stand for its
// members. If not, the loop gets no record and they run as they were written. If the job raises
// after one has, it runs again without any.
#pragma once

#include "frontend/lower/lower.h"

namespace chunkwise {

// The name under which shared scans are banned, like a model.
inline constexpr const char* kSharedScans = "<shared scans>";

void add_shared_scan_hooks(py::dict& builtins);

// Whether the loop that is about to go through `iterable` is a shared scan that would be no pass.
bool declines_source(py::handle iterable);

// Whether the nest is a shared scan that must not run. The `plan` is null if there is none.
bool declines_shared_scan(const Nest& nest, const LiveLoop* loop, const Plan* plan, bool has_begun);

// Of the current run.
bool has_shared_a_scan();

}  // namespace chunkwise
