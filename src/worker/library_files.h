// The files on this machine that a job's answer depends on: Python's standard library, the time
// zones, and the modules and records of installed packages. Its calls read the disk, so make them
// away from the node's thread, one at a time.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace chunkwise::worker {

inline constexpr const char* kZoneFolder = "/usr/share/zoneinfo";

class LibraryFiles {
 public:
  // Checksums of the files' names and contents.
  struct Edition {
    uint64_t modules = 0;
    uint64_t zones = 0;
    uint64_t packages = 0;

    bool operator==(const Edition&) const = default;
  };

  using Folders = std::vector<std::string>;

  explicit LibraryFiles(std::string modules = CHUNKWISE_PYTHON_STDLIB,
                        Folders zones = {kZoneFolder}, Folders packages = {})
      : module_folder_(std::move(modules)),
        zone_folders_(std::move(zones)),
        package_folders_(std::move(packages)) {}

  // It reads the files again only if one of them, or of their folders, has been touched.
  // Throws kOverloaded for want of descriptors or memory.
  Edition look();
  // As of the last look, each as its name and version.
  const std::vector<std::string>& packages() const { return packages_; }

 private:
  struct Watched {
    std::filesystem::path path;
    uint64_t touches = 0;   // A checksum of what stat said of it.
    bool is_heard = false;  // The kernel tells of its changes.
  };

  bool is_untouched();
  void note(const std::filesystem::path& path);
  std::set<std::filesystem::path> list(const std::filesystem::path& folder);
  std::string read(const std::filesystem::path& file);
  uint64_t read_packages(const std::filesystem::path& folder);
  // Wherever a file names `prefix`, that does not count.
  uint64_t read_folder(const std::filesystem::path& folder,
                       bool (*counts)(std::string_view name, bool is_folder),
                       const std::string& prefix = "");

  std::filesystem::path module_folder_;
  Folders zone_folders_;
  Folders package_folders_;
  std::vector<std::string> packages_;
  std::vector<Watched> watched_;
  std::set<std::filesystem::path> heard_folders_;
  uint64_t changes_heard_ = 0;
  size_t looks_ = 0;
  std::optional<Edition> edition_;
};

}  // namespace chunkwise::worker
