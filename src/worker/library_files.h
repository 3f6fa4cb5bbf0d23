// The files on this machine that a job's answer depends on: Python's standard library, and the
// time zones. Its calls read the disk, so make them away from the node's thread, one at a time.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

namespace chunkwise::worker {

inline constexpr const char* kZoneFolder = "/usr/share/zoneinfo";

class LibraryFiles {
 public:
  // Checksums of the files' names and contents.
  struct Edition {
    uint64_t modules = 0;
    uint64_t zones = 0;

    bool operator==(const Edition&) const = default;
  };

  // It reads the files again only if one of them, or of their folders, has been touched.
  // Throws kOverloaded for want of descriptors or memory.
  Edition look();

 private:
  uint64_t read_folder(const std::filesystem::path& folder,
                       bool (*counts)(std::string_view name, bool is_folder));

  std::vector<std::filesystem::path> watched_;
  uint64_t touches_ = 0;  // A checksum of what stat says of those.
  std::optional<Edition> edition_;
};

}  // namespace chunkwise::worker
