// How much memory this process can have. Thread-safe.
#pragma once

#include <cstdint>
#include <filesystem>

namespace chunkwise {

// The machine's, or the least limit of the process's cgroup and those above it. /proc and /sys are
// looked for under `root`.
uint64_t usable_memory(const std::filesystem::path& root = "/");

}  // namespace chunkwise
