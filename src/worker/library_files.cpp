#include "worker/library_files.h"

#include <sys/stat.h>

#include <array>
#include <set>

#include "base/checksum.h"
#include "base/text.h"
#include "io/posix.h"
#include "io/task.h"

namespace chunkwise::worker {
namespace {

namespace fs = std::filesystem;

// The others are made on each machine, or come in packages that a machine may lack.
bool is_module(std::string_view name, bool is_folder) {
  if (!is_folder) return name.ends_with(".py") && name != "sitecustomize.py";
  return !among(name, {"__pycache__", "dist-packages", "distutils", "ensurepip", "idlelib",
                       "lib2to3", "site-packages", "test", "tkinter", "turtledemo"}) &&
         !name.starts_with("config-");
}

bool is_zone(std::string_view name, bool /*is_folder*/) {
  return !among(name, {"localtime", "posix"}) && name.find('.') == std::string_view::npos;
}

uint64_t add_touches(uint64_t sum, const fs::path& path) {
  struct stat status{};
  std::ignore = stat(path.c_str(), &status);
  const std::array<int64_t, 4> facts{static_cast<int64_t>(status.st_ino), status.st_size,
                                     status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
  return checksum({reinterpret_cast<const char*>(facts.data()), sizeof facts}, sum);
}

// What the node cannot read, its jobs cannot either. But a shortage says nothing of the file.
void pass_over(const Error& error) {
  if (error.code() == ErrorCode::kOverloaded) throw error;
}

}  // namespace

LibraryFiles::Edition LibraryFiles::look() {
  uint64_t touches = 0;
  for (const fs::path& path : watched_) {
    touches = add_touches(touches, path);
  }
  if (edition_ && touches == touches_) return *edition_;
  edition_.reset();
  watched_.clear();
  touches_ = 0;
  edition_ = {read_folder(CHUNKWISE_PYTHON_STDLIB, is_module), read_folder(kZoneFolder, is_zone)};
  return *edition_;
}

// Each path is noted before it is read, so a change meanwhile shows at the next look.
uint64_t LibraryFiles::read_folder(const fs::path& folder,
                                   bool (*counts)(std::string_view name, bool is_folder)) {
  touches_ = add_touches(touches_, watched_.emplace_back(folder));
  std::error_code error;
  std::set<fs::path> paths;
  for (fs::directory_iterator each(folder, error), end; each != end; each.increment(error)) {
    paths.insert(each->path());
  }
  errno = error.value();
  if (error) pass_over(capture([&] { posix::fail("list", folder); }).error());
  uint64_t sum = 0;
  for (const fs::path& path : paths) {
    const std::string name = path.filename();
    const bool is_folder = fs::is_directory(path, error);
    if (!counts(name, is_folder)) continue;
    sum = checksum(name, sum);
    if (is_folder) {
      sum += read_folder(path, counts);
      continue;
    }
    touches_ = add_touches(touches_, watched_.emplace_back(path));
    auto contents = capture([&] { return posix::read_file(path).value_or(""); });
    if (!contents.ok()) pass_over(contents.error());
    sum = checksum(contents.ok() ? *contents : "", sum);
  }
  return sum;
}

}  // namespace chunkwise::worker
