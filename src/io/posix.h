// System calls on files, with failures as kDiskFailure. They block; any thread may use them.
#pragma once

#include <filesystem>
#include <optional>

#include "base/fields.h"
#include "io/image.h"

namespace chunkwise::posix {

using Path = std::filesystem::path;

// Throws for errno: "cannot ACTION PATH: reason".
[[noreturn]] void fail(std::string_view action, const Path& path);

// New files are for their owner alone.
Descriptor open(const Path& path, int flags);
uint64_t size_of(const Descriptor& file, const Path& path);
bool is_at(const Descriptor& file, const Path& path);
// Throws unless `path` still leads to a node's open folder.
void require_same_folder(const Descriptor& folder, const Path& path);
void write_at(const Descriptor& file, uint64_t offset, std::string_view bytes, const Path& path);
void sync_folder(const Path& folder);
// Makes it and those above it if need be, so that they survive a power cut. Use it for every folder
// whose loss would matter. Throws filesystem_error if it cannot be made.
void make_folder(const Path& folder);

// None if there is no such file.
std::optional<Bytes> read_file(const Path& path, uint64_t offset = 0, uint64_t size = UINT64_MAX);

// Atomic and durable. It writes to the path plus kPartialSuffix first.
inline constexpr std::string_view kPartialSuffix = ".partial~";
void replace_file(const Path& path, std::string_view contents);

// A read-only mapping of a whole file.
class Mapping {
 public:
  Mapping(const Descriptor& file, const Path& path);
  Mapping(const Mapping&) = delete;
  ~Mapping();

  std::string_view bytes() const { return bytes_; }

 private:
  std::string_view bytes_;
};

}  // namespace chunkwise::posix
