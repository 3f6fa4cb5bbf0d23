#include "cli/load/file_list.h"

#include <absl/strings/str_replace.h>
#include <fnmatch.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <clocale>
#include <fstream>
#include <functional>
#include <map>
#include <regex>
#include <set>
#include <span>
#include <utility>

#include "base/error.h"

namespace chunkwise {
namespace {

namespace fs = std::filesystem;
using Paths = std::vector<fs::path>;
using Names = std::set<std::string>;
using Identity = std::pair<dev_t, ino_t>;

// What Hadoop's writers and desktops leave beside the data. None holds a row.
bool is_marker(const std::string& name) {
  static const std::regex marker(
      R"(_SUCCESS|_(common_)?metadata|\..*\.crc|\.DS_Store|.*_\$folder\$)");
  return std::regex_match(name, marker);
}

// Each says which of the files around it are still a part of their table.
constexpr std::array kLogs = {"_delta_log", "_spark_metadata", ".hoodie"};

// A log, or a sign of a job that may not have finished.
bool is_control(const std::string& name) {
  static const std::regex of_job(R"(_temporary|_(started|committed)_\d+|\.(spark|hive)-staging.*)");
  return std::count(kLogs.begin(), kLogs.end(), name) > 0 || std::regex_match(name, of_job);
}

bool is_hidden(const std::string& name) {
  return name.find_first_of("_.") == 0 && name.find('=') == std::string::npos;
}

Error may_not_count(const fs::path& path) {
  return {ErrorCode::kInvalidInput,
          "{} may say which files beside it count, as Delta Lake's log or an unfinished job's "
          "folder does; give the list of the files to load",
          path.string()};
}

Error unreadable(const fs::path& path, int error) {
  return {ErrorCode::kInvalidInput, "cannot read {}: {}", path.string(),
          std::generic_category().message(error)};
}

// A relative pattern starts in the empty path.
fs::path or_here(const fs::path& path) {
  return path.empty() ? "." : path;
}

// Even as a link that leads nowhere.
bool is_there(const fs::path& path) {
  struct stat status{};
  if (lstat(path.c_str(), &status) == 0) return true;
  if (errno == ENOENT || errno == ENOTDIR) return false;
  throw unreadable(path, errno);
}

struct stat status_of(const fs::path& path) {
  struct stat status{};
  if (stat(or_here(path).c_str(), &status) != 0) throw unreadable(path, errno);
  return status;
}

bool is_folder(const fs::path& path) {
  return S_ISDIR(status_of(path).st_mode);
}

Identity identity_of(const fs::path& path) {
  const struct stat status = status_of(path);
  return {status.st_dev, status.st_ino};
}

Names names_in(const fs::path& folder) {
  Names names;
  std::error_code error;
  for (fs::directory_iterator each(or_here(folder), error); !error && each != end(each);
       each.increment(error)) {
    names.insert(each->path().filename());
  }
  if (error) throw unreadable(or_here(folder), error.value());
  return names;
}

// Iceberg's log is the folder `metadata`.
void check_for_log(const fs::path& folder) {
  for (const char* log : kLogs) {
    if (is_there(folder / log)) throw may_not_count(folder / log);
  }
  const auto is_version = [](const std::string& name) { return name.ends_with(".metadata.json"); };
  const fs::path log = folder / "metadata";
  if (is_there(log) && is_folder(log) && std::ranges::any_of(names_in(log), is_version)) {
    throw may_not_count(log);
  }
}

void check_for_job(const fs::path& folder, const Names& names) {
  const auto control = std::ranges::find_if(names, is_control);
  if (control != names.end()) throw may_not_count(folder / *control);
}

bool matches(const std::string& pattern, const std::string& name) {
  // So that ? is a letter, and not a byte.
  static const auto unicode = newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  auto* const before = uselocale(unicode);
  const int result = fnmatch(pattern.c_str(), name.c_str(), FNM_PERIOD);
  uselocale(before);
  return result == 0;
}

// `above` has the folders that ** has passed through, to which a link may lead back.
void add_matches(const fs::path& path, std::span<const std::string> pattern, Paths& found,
                 std::set<Identity> above = {}) {
  if (pattern.empty()) return found.push_back(or_here(path));
  if (!is_folder(path)) return;
  const std::string& part = pattern.front();
  const auto rest = pattern.subspan(1);
  const bool is_deep = part == "**";
  if (part.empty() || (is_deep && (rest.empty() || rest[0] == part))) {
    return add_matches(path, rest, found);
  }
  if (!above.insert(identity_of(path)).second) return;
  const Names names = names_in(path);
  const size_t elsewhere = found.size();
  if (part == "." || part == "..") add_matches(path / part, rest, found);
  if (is_deep) add_matches(path, rest, found);
  for (const std::string& name : names) {
    if (!matches(part, name)) continue;
    const size_t before = found.size();
    add_matches(path / name, is_deep ? pattern : rest, found,
                is_deep ? above : std::set<Identity>());
    if (found.size() > before && is_hidden(name) && !is_hidden(part) && is_folder(path / name)) {
      throw may_not_count(path / name);
    }
  }
  if (found.size() == elsewhere) return;
  check_for_log(path);
  check_for_job(path, names);
}

// A partition's folder, such as year=2026, and Iceberg's `data` lie below their table's log.
void check_above(const fs::path& path) {
  fs::path folder = canonical(or_here(path));
  while (folder.filename() == "data" || folder.filename().string().find('=') != std::string::npos) {
    const bool is_partition = folder.filename() != "data";
    folder = folder.parent_path();
    check_for_log(folder);
    if (is_partition && access(folder.c_str(), R_OK) == 0) check_for_job(folder, names_in(folder));
  }
}

// What exists as it is written is no pattern, whatever its name has.
Paths matches_of(const fs::path& path) {
  if (is_there(path)) return {path};
  fs::path root;
  auto part = path.begin();
  for (; part != path.end() && is_there(root / *part); ++part) {
    root /= *part;
  }
  std::vector<std::string> pattern(part, path.end());
  Paths found;
  if (path.native().find_first_of("*?[\\") != std::string::npos) add_matches(root, pattern, found);
  if (path.native().find('\\') != std::string::npos) {
    for (std::string& each : pattern) {
      each = absl::StrReplaceAll(each, {{"\\", "\\\\"}});
    }
    Paths as_letters;
    add_matches(root, pattern, as_letters);
    if (found.empty()) found = as_letters;
    if (!as_letters.empty() && as_letters != found) {
      throw Error(ErrorCode::kInvalidInput,
                  "{} matches some files if a backslash is an escape, and others if it is part of "
                  "a name; give the list of the files to load",
                  path.string());
    }
  }
  if (found.empty()) {
    throw Error(ErrorCode::kInvalidInput, "{}: it is not a file that can be read", path.string());
  }
  check_above(root);
  std::ranges::sort(found, {}, [](const fs::path& each) { return each.native(); });
  return found;
}

void add_files(const fs::path& path, Paths& files, std::set<Identity> above = {}) {
  if (!is_folder(path)) return files.push_back(path);
  if (!above.insert(identity_of(path)).second) return;
  for (const std::string& name : names_in(path)) {
    if (is_marker(name)) continue;
    if (is_hidden(name)) throw may_not_count(path / name);
    add_files(path / name, files, above);
  }
}

// After a link, .. is not the folder that the text shows.
fs::path without_steps_up(const fs::path& path) {
  fs::path plain;
  for (const fs::path& part : path) {
    plain = part == ".." ? canonical(plain / part) : plain / part;
  }
  return plain;
}

Names partitions_of(const fs::path& file) {
  Names names;
  for (const fs::path& part : absolute(file).parent_path()) {
    if (part.native().find('=') != std::string::npos) names.insert(part);
  }
  return names;
}

// A file keeps its last place, as later records replace earlier ones, and the name that says most
// about its partition. In two partitions it is two files.
Paths each_once(Paths files) {
  std::map<Identity, std::vector<fs::path*>> seen;
  for (fs::path& file : files) {
    std::vector<fs::path*>& names = seen[identity_of(file)];
    for (fs::path* earlier : names) {
      const Names ours = partitions_of(file);
      const Names theirs = partitions_of(*earlier);
      if (std::ranges::includes(theirs, ours)) {
        file = std::exchange(*earlier, {});
      } else if (std::ranges::includes(ours, theirs)) {
        earlier->clear();
      }
    }
    std::erase_if(names, std::mem_fn(&fs::path::empty));
    names.push_back(&file);
  }
  std::erase(files, fs::path());
  return files;
}

// A shell's pattern takes in an unfinished job's files with the others.
void check_folders_of(const Paths& files) {
  std::map<fs::path, size_t> counts;
  for (const fs::path& file : files) {
    for (fs::path up = file.parent_path(); up.has_relative_path(); up = up.parent_path()) {
      if (is_control(up.filename())) ++counts[up];
    }
  }
  for (const auto& [folder, count] : counts) {
    if (count == files.size()) continue;
    throw Error(ErrorCode::kInvalidInput,
                "some of the files are in {}, which is a table's log or an unfinished job's "
                "folder; leave them out, or load them apart",
                folder.string());
  }
}

}  // namespace

Paths list_files(const Paths& paths) {
  Paths files;
  for (const fs::path& named : paths) {
    for (const fs::path& path : matches_of(named)) {
      if (is_marker(path.filename())) continue;
      if (path == named && is_folder(path)) {
        check_above(path);
        const std::string name = (path / "").parent_path().filename();
        if (paths.size() > 1 && is_hidden(name) && name != "." && name != "..") {
          throw may_not_count(path);
        }
      }
      add_files(without_steps_up(path), files);
    }
  }
  if (files.empty()) {
    throw Error(ErrorCode::kInvalidInput, "{} has no data to load", paths.at(0).string());
  }
  check_folders_of(files);
  return each_once(std::move(files));
}

Paths read_paths(const fs::path& list) {
  std::ifstream file(list, std::ios::binary);
  Paths paths;
  for (std::string path; std::getline(file, path, '\0');) {
    paths.emplace_back(path);
  }
  if (!file.eof()) throw unreadable(list, errno);
  return paths;
}

std::string stamp_of(const fs::path& file) {
  const struct stat status = status_of(file);
  return fmt::format("{} {} {}.{}", status.st_ino, status.st_size, status.st_mtim.tv_sec,
                     status.st_mtim.tv_nsec);
}

}  // namespace chunkwise
