// Landlock keeps files closed, but not their names: a missing path fails otherwise than a forbidden
// one, and stat works on any. So seccomp traps the calls that take a path, and a handler makes them
// only for paths in the readable folders. That covers Python and every C library that it loads. It
// is no wall against a job's own machine code, which could make the call as the handler does.
#pragma once

#include <array>
#include <cstdint>

#include "worker/library_files.h"

namespace chunkwise::worker {

// Extension modules of the standard library load shared libraries when they are imported.
inline constexpr std::array kReadableFolders{CHUNKWISE_PYTHON_STDLIB, CHUNKWISE_SYSTEM_LIBRARIES,
                                             kZoneFolder};

// The handler's calls have this as their sixth argument, which none of them uses.
inline constexpr uint64_t kScreened = 0x7363'7265'656e'6564;

void install_path_screen();

}  // namespace chunkwise::worker
