// Hears from the kernel of changes in folders, so that their files need not be looked at. All of a
// process's watches share one descriptor, as Linux gives each user few. Thread-safe.
#pragma once

#include <cstdint>
#include <filesystem>

namespace chunkwise::worker {

// False if its changes could go unheard, as on a network's file system.
bool watch_folder(const std::filesystem::path& folder);

// It rises once an entry of any watched folder has changed, or any mount.
uint64_t count_folder_changes();

}  // namespace chunkwise::worker
