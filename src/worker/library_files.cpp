#include "worker/library_files.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <set>

#include "base/checksum.h"
#include "base/text.h"
#include "io/posix.h"
#include "io/task.h"
#include "worker/folder_watch.h"

namespace chunkwise::worker {
namespace {

namespace fs = std::filesystem;

// The kernel says nothing of a write through a hard link in another folder.
constexpr size_t kLooksToSeeAll = 60;

// The others are made on each machine, or come in packages that a machine may lack.
bool is_module(std::string_view name, bool is_folder) {
  if (!is_folder)
    return name.ends_with(".py") && name != "sitecustomize.py" &&
           !name.starts_with("_sysconfigdata");
  return !among(name, {"__pycache__", "dist-packages", "distutils", "ensurepip", "idlelib",
                       "lib2to3", "site-packages", "test", "tkinter", "turtledemo"}) &&
         !name.starts_with("config-");
}

// A package's RECORD does not show an edit to one.
bool is_module_of_package(std::string_view name, bool is_folder) {
  if (!is_folder) return name.ends_with(".py");
  return !among(name, {"__pycache__", "tests"}) && name.find_first_of(".-") == name.npos;
}

bool is_zone(std::string_view name, bool /*is_folder*/) {
  return !among(name, {"localtime", "posix"}) && name.find('.') == std::string_view::npos;
}

// From "scikit_learn-1.9.1" or "PyYAML-6.0-py3.11", as python/chunkwise/packing/packages.py does.
std::string package_of(const std::string& stem) {
  std::vector<std::string> parts = absl::StrSplit(absl::AsciiStrToLower(stem), '-');
  parts.resize(2);
  std::ranges::replace(parts[0], '.', '_');
  return parts[0] + ' ' + parts[1];
}

// Scripts and compiled modules name their prefix, and an installer adds notes of its own.
bool is_same_everywhere(std::string_view record) {
  return !record.starts_with("..") && record.find(".pyc,") == record.npos &&
         record.find(".dist-info/") == record.npos;
}

uint64_t touches_of(const fs::path& path) {
  struct stat status{};
  std::ignore = stat(path.c_str(), &status);
  const std::array<int64_t, 4> facts{static_cast<int64_t>(status.st_ino), status.st_size,
                                     status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
  return checksum({reinterpret_cast<const char*>(facts.data()), sizeof facts});
}

// A file that is mounted by itself is written to in another folder.
bool may_be_mounted(const fs::path& path) {
  struct statx status{};
  return statx(AT_FDCWD, path.c_str(), 0, 0, &status) != 0 ||
         ((status.stx_attributes | ~status.stx_attributes_mask) & STATX_ATTR_MOUNT_ROOT) != 0;
}

// What the node cannot read, its jobs cannot either. But a shortage says nothing of the file.
void pass_over(const Error& error) {
  if (error.code() == ErrorCode::kOverloaded) throw error;
}

}  // namespace

LibraryFiles::Edition LibraryFiles::look() {
  if (is_untouched() && edition_) return *edition_;
  edition_.reset();
  watched_.clear();
  heard_folders_.clear();
  packages_.clear();
  Edition edition;
  for (const std::string& folder : zone_folders_) {
    edition.zones += read_folder(folder, is_zone);
  }
  for (const std::string& folder : package_folders_) {
    edition.packages += read_packages(folder);
  }
  if (!module_folder_.empty()) {
    edition.modules = read_folder(module_folder_, is_module);
    // Conda names a file for each build, those of BLAS and the like too.
    for (const fs::path& path : list(module_folder_ / "../../conda-meta")) {
      if (path.extension() == ".json") edition.packages += checksum(path.filename().string());
    }
  }
  return *(edition_ = edition);
}

bool LibraryFiles::is_untouched() {
  const uint64_t changes = count_folder_changes();
  const bool has_news = std::exchange(changes_heard_, changes) != changes;
  size_t turn = ++looks_;
  return std::ranges::all_of(watched_, [&](const Watched& each) {
    const bool is_due = has_news || ++turn % kLooksToSeeAll == 0 || !each.is_heard;
    return !is_due || touches_of(each.path) == each.touches;
  });
}

// Each path is noted before it is read, so a change meanwhile shows at the next look.
void LibraryFiles::note(const fs::path& path) {
  bool is_heard = heard_folders_.contains(path.parent_path()) && !may_be_mounted(path);
  if (std::error_code error; is_heard && fs::is_symlink(path, error)) {
    is_heard = watch_folder(fs::canonical(path, error).parent_path());
  }
  watched_.push_back({path, touches_of(path), is_heard});
}

std::set<fs::path> LibraryFiles::list(const fs::path& folder) {
  if (watch_folder(folder)) heard_folders_.insert(folder);
  note(folder);
  std::error_code error;
  std::set<fs::path> paths;
  for (fs::directory_iterator each(folder, error), end; each != end; each.increment(error)) {
    paths.insert(each->path());
  }
  errno = error.value();
  if (error) pass_over(capture([&] { posix::fail("list", folder); }).error());
  return paths;
}

std::string LibraryFiles::read(const fs::path& file) {
  note(file);
  auto contents = capture([&] { return posix::read_file(file).value_or(""); });
  if (!contents.ok()) pass_over(contents.error());
  return contents.ok() ? contents.take() : "";
}

uint64_t LibraryFiles::read_folder(const fs::path& folder,
                                   bool (*counts)(std::string_view name, bool is_folder),
                                   const std::string& prefix) {
  uint64_t sum = 0;
  for (const fs::path& path : list(folder)) {
    const std::string name = path.filename();
    std::error_code ignored;
    const bool is_folder = fs::is_directory(path, ignored);
    if (!counts(name, is_folder)) continue;
    sum = checksum(name, sum);
    sum = is_folder ? sum + read_folder(path, counts, prefix)
                    : checksum(absl::StrReplaceAll(read(path), {{prefix, ""}}), sum);
  }
  return sum;
}

// A package's RECORD has a digest of each of its other files, which spares reading gigabytes.
uint64_t LibraryFiles::read_packages(const fs::path& folder) {
  // Conda writes the environment's folder into some modules as it installs them.
  const std::string prefix = folder.string().substr(0, folder.string().rfind("/lib"));
  uint64_t sum = read_folder(folder, is_module_of_package, prefix);
  for (const fs::path& path : list(folder)) {
    if (path.extension() != ".dist-info" && path.extension() != ".egg-info") continue;
    sum += checksum(packages_.emplace_back(package_of(path.stem())));
    if (path.extension() != ".dist-info") continue;
    const std::vector<std::string> lines = absl::StrSplit(read(path / "RECORD"), '\n');
    for (const std::string& line : lines) {
      if (is_same_everywhere(line)) sum += checksum(line);
    }
  }
  return sum;
}

}  // namespace chunkwise::worker
