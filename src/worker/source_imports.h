// What a job's text imports, for a node, which runs no Python.
#pragma once

#include <set>
#include <span>
#include <string>

#include "base/job.h"

namespace chunkwise::worker {

// The top-level modules of the unindented import statements, which surely run, apart from the
// sources' own.
std::set<std::string> certain_imports(std::span<const SourceUnit> sources);

}  // namespace chunkwise::worker
