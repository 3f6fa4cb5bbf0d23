#include "io/posix.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <system_error>

#include "base/error.h"

namespace chunkwise::posix {

void fail(std::string_view action, const Path& path) {
  const std::string reason = std::generic_category().message(errno);
  // A process that is short of descriptors or memory has learnt nothing about the file.
  const bool is_short = errno == EMFILE || errno == ENFILE || errno == ENOMEM;
  throw Error(is_short ? ErrorCode::kOverloaded : ErrorCode::kDiskFailure, "cannot {} {}: {}",
              action, path.string(), reason);
}

Descriptor open(const Path& path, int flags) {
  Descriptor file(::open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file) fail("open", path);
  return file;
}

uint64_t size_of(const Descriptor& file, const Path& path) {
  struct stat status{};
  if (fstat(file.get(), &status) != 0) fail("inspect", path);
  return status.st_size;
}

bool is_at(const Descriptor& file, const Path& path) {
  struct stat open{};
  struct stat named{};
  if (fstat(file.get(), &open) != 0) fail("inspect", path);
  if (stat(path.c_str(), &named) == 0) {
    return open.st_dev == named.st_dev && open.st_ino == named.st_ino;
  }
  if (errno != ENOENT) fail("inspect", path);
  return false;
}

void require_same_folder(const Descriptor& folder, const Path& path) {
  if (is_at(folder, path)) return;
  throw Error(ErrorCode::kDiskFailure,
              "{} has been moved, removed or unmounted; put it back, or restart the node",
              path.string());
}

void write_at(const Descriptor& file, uint64_t offset, std::string_view bytes, const Path& path) {
  while (!bytes.empty()) {
    const ssize_t written =
        pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (written < 0) fail("write", path);
    bytes.remove_prefix(written);
    offset += written;
  }
}

void sync_folder(const Path& folder) {
  if (fsync(open(folder, O_RDONLY | O_DIRECTORY).get()) != 0) fail("sync", folder);
}

// One that exists may be just as new: made by hand, or by a process that was killed here.
void make_folder(const Path& folder) {
  const bool is_new = std::filesystem::create_directories(folder);
  const auto device_of = [](const Path& path) {
    struct stat status{};
    if (stat(path.c_str(), &status) != 0) fail("inspect", path);
    return status.st_dev;
  };
  try {
    const dev_t device = device_of(folder);
    for (Path above = canonical(folder); above.has_relative_path();) {
      above = above.parent_path();
      if (device_of(above) != device) break;
      if (access(above.c_str(), R_OK | W_OK) == 0) sync_folder(above);
    }
  } catch (const Error&) {
    if (is_new) throw;  // A node must start on a failing disk too.
  }
}

std::optional<Bytes> read_file(const Path& path, uint64_t offset, uint64_t size) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno == ENOENT) return std::nullopt;
  if (!file) fail("open", path);

  const uint64_t file_size = size_of(file, path);
  Bytes bytes(std::min(size, file_size - std::min(offset, file_size)), '\0');
  size_t done = 0;
  while (done < bytes.size()) {
    const ssize_t count =
        pread(file.get(), &bytes[done], bytes.size() - done, static_cast<off_t>(offset + done));
    if (count < 0) fail("read", path);
    if (count == 0) break;
    done += count;
  }
  bytes.resize(done);
  return bytes;
}

void replace_file(const Path& path, std::string_view contents) {
  const Path partial = Path(path) += kPartialSuffix;
  try {
    const Descriptor file = open(partial, O_WRONLY | O_CREAT | O_TRUNC);
    write_at(file, 0, contents, path);
    if (fdatasync(file.get()) != 0) fail("sync", path);
    if (::rename(partial.c_str(), path.c_str()) != 0) fail("replace", path);
  } catch (const Error&) {
    unlink(partial.c_str());  // A full disk needs the room back.
    throw;
  }
  sync_folder(std::filesystem::absolute(path).parent_path());
}

Mapping::Mapping(const Descriptor& file, const Path& path) {
  const uint64_t size = size_of(file, path);
  if (size == 0) return;
  const void* start = mmap(nullptr, size, PROT_READ, MAP_SHARED, file.get(), 0);
  if (start == MAP_FAILED) fail("map", path);
  bytes_ = {static_cast<const char*>(start), size};
}

Mapping::~Mapping() {
  if (!bytes_.empty()) munmap(const_cast<char*>(bytes_.data()), bytes_.size());
}

}  // namespace chunkwise::posix
