// Landlock keeps files closed, but not their names: a missing path fails otherwise than a forbidden
// one, and stat works on any. So seccomp traps the calls that take a path, and a handler makes them
// only for paths in the readable folders. That covers Python and every C library that it loads. It
// is no wall against a job's own machine code, which could make the call as the handler does.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "worker/library_files.h"

namespace chunkwise::worker {

// Extension modules of the standard library load shared libraries when they are imported.
// A zygote adds its environment's folders before it makes the sandbox.
inline std::vector<std::string> readable_folders{CHUNKWISE_PYTHON_STDLIB,
                                                 CHUNKWISE_SYSTEM_LIBRARIES, kZoneFolder};

// The handler's calls have this as their sixth argument, which none of them uses.
inline constexpr uint64_t kScreened = 0x7363'7265'656e'6564;

void install_path_screen();
// Whether it has kept a file from being opened, other than those in which libraries look around.
bool has_kept_file_closed();

}  // namespace chunkwise::worker
