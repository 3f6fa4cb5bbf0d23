#include "server/audit/audit_file.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <ranges>

#include "io/real/reserve.h"
#include "server/audit/audit_line.h"
#include "server/audit/audit_shares.h"

namespace chunkwise {
namespace {

constexpr uint64_t kFiles = 8;

bool ends_in_torn_line(const posix::Path& path) {
  std::ifstream file(path);
  return file.seekg(-1, std::ios::end) && file.get() != '\n';
}

std::ifstream open_lines(const posix::Path& path) {
  std::ifstream file(path);
  if (!file) posix::fail("open", path);
  return file;
}

void read_lines(std::ifstream file, const posix::Path& path, const AuditFile::Visitor& visit) {
  for (std::string line; std::getline(file, line);) {
    visit(line);
  }
  if (file.bad()) posix::fail("read", path);
}

void sync(const posix::Path& path) {
  if (fdatasync(posix::open(path, O_RDONLY).get()) != 0) posix::fail("sync", path);
}

}  // namespace

AuditFile::AuditFile(const posix::Path& root, const char* name, uint64_t total_bytes)
    : root_(root),
      open_root_(posix::open(root, O_RDONLY | O_DIRECTORY)),
      path_(root / name),
      total_bytes_(total_bytes),
      file_bytes_(total_bytes / kFiles) {}

posix::Path AuditFile::path_at(uint64_t age) const {
  return age == 0 ? path_ : posix::Path(path_).replace_extension(fmt::format("{}.jsonl", age));
}

std::map<uint64_t, posix::Path> AuditFile::files_by_age() const {
  std::map<uint64_t, posix::Path> files;
  if (!exists(path_.parent_path())) return files;
  for (const auto& entry : std::filesystem::directory_iterator(path_.parent_path())) {
    const std::string suffix = entry.path().stem().extension();
    uint64_t age = 0;
    if (!suffix.empty() && !absl::SimpleAtoi(suffix.substr(1), &age)) continue;
    if (entry.path() == path_at(age)) files[age] = entry.path();
  }
  return files;
}

// It goes a little further than data, so that what is done about a full disk is recorded.
void AuditFile::require_room(uint64_t bytes) const {
  const std::filesystem::space_info space = std::filesystem::space(path_.parent_path());
  if (space.capacity == 0 || space.available >= bytes + Reserve::margin(space.capacity) / 4 * 3)
    return;
  throw Error(ErrorCode::kDiskFailure, "the disk is full, but for the commit log's room");
}

void AuditFile::append(std::string_view line) {
  posix::require_same_folder(open_root_, root_);
  // After a failure, the file is opened again.
  std::optional<Descriptor> file = std::exchange(file_, std::nullopt);
  const uint64_t size = exists(path_) ? file_size(path_) : 0;
  const bool is_full = size > 0 && size + line.size() >= file_bytes_;
  if (is_full) rotate();
  if (is_thinning_due_) thin_out();
  bool is_torn = false;
  if (!file || is_full || size == 0) {
    posix::make_folder(path_.parent_path());
    permissions(path_.parent_path(), std::filesystem::perms::owner_all);
    file = posix::open(path_, O_WRONLY | O_CREAT);
    posix::sync_folder(path_.parent_path());
    is_torn = ends_in_torn_line(path_);
  }
  require_room(line.size());
  posix::write_at(*file, posix::size_of(*file, path_),
                  fmt::format("{}{}\n", is_torn ? "\n" : "", line), path_);
  file_ = std::move(file);
}

void AuditFile::amend(const std::function<std::optional<std::string>(std::string_view)>& amended) {
  posix::require_same_folder(open_root_, root_);
  file_.reset();
  std::filesystem::remove(posix::Path(path_).concat(posix::kPartialSuffix));
  for (const auto& [age, path] : files_by_age()) {
    bool changes = false;
    read_lines(open_lines(path), path,
               [&](std::string_view line) { changes = changes || amended(line); });
    if (!changes) continue;
    require_room(file_size(path));
    rewrite({path},
            [&](std::string_view line) { return amended(line).value_or(std::string(line)); });
  }
}

void AuditFile::rotate() {
  sync(path_);  // Under its next name, nothing would.
  const std::lock_guard lock(mutex_);
  for (const auto& [age, path] : files_by_age() | std::views::reverse) {
    std::filesystem::rename(path, path_at(age + 1));
  }
  is_thinning_due_ = true;
}

void AuditFile::thin_out() {
  std::vector<posix::Path> files;  // From the oldest on.
  uint64_t bytes = 0;
  for (const auto& [age, path] : files_by_age() | std::views::reverse) {
    bytes += file_size(files.emplace_back(path));
  }
  if (const uint64_t room = total_bytes_ - file_bytes_; bytes > room) {
    require_room(file_bytes_);
    AuditShares shares;
    // One that cannot be read stays as it is.
    for (const auto pass : {&AuditShares::weigh, &AuditShares::find_answer, &AuditShares::count}) {
      std::erase_if(files, [&](const posix::Path& path) {
        const Visitor visit = std::bind_front(pass, &shares);
        return !capture([&] { read_lines(open_lines(path), path, visit); }).ok();
      });
    }
    shares.fit_into(room);
    for (const posix::Path& path : files) {
      read_lines(open_lines(path), path, std::bind_front(&AuditShares::date, &shares));
    }
    for (size_t i = 0; i < files.size() && shares.has_excess(); ++i) {
      rewrite({files[i]}, std::bind_front(&AuditShares::what_stays_of, &shares));
      if (i > 0 && file_size(files[i - 1]) + file_size(files[i]) <= file_bytes_)
        rewrite({files[i - 1], files[i]}, [](std::string_view line) { return std::string(line); });
    }
  }
  is_thinning_due_ = false;
}

// The last of the files gets the lines of all. A crash leaves each line there at least once.
void AuditFile::rewrite(const std::vector<posix::Path>& files,
                        const std::function<std::string(std::string_view)>& what_stays_of) {
  const posix::Path partial = posix::Path(path_).concat(posix::kPartialSuffix);
  const absl::Cleanup tidy = [&] { unlink(partial.c_str()); };
  posix::open(partial, O_WRONLY | O_CREAT);  // For its owner alone.
  std::ofstream kept(partial);
  bool changes = files.size() > 1;
  for (const posix::Path& path : files) {
    read_lines(open_lines(path), path, [&](std::string_view line) {
      const std::string rest = what_stays_of(line);
      if (!rest.empty()) kept << rest << '\n';
      changes = changes || rest != line;
    });
  }
  if (!kept.flush()) posix::fail("write", partial);
  if (!changes) return;
  sync(partial);
  const std::lock_guard lock(mutex_);
  std::filesystem::rename(partial, files.back());
  posix::sync_folder(path_.parent_path());
  for (const posix::Path& path : files | std::views::take(files.size() - 1)) {
    std::filesystem::remove(path);
  }
}

void AuditFile::read(const Visitor& visit, const TimeFilter& is_wanted) const {
  std::vector<std::tuple<posix::Path, std::ifstream, Version>> files;
  std::map<Version, Times> known;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [age, path] : files_by_age()) {
      struct stat status{};
      if (stat(path.c_str(), &status) != 0) posix::fail("look at", path);
      const Version version{status.st_ino, status.st_size, status.st_mtim.tv_sec,
                            status.st_mtim.tv_nsec};
      files.emplace_back(path, open_lines(path), version);
      known.insert(known_times_.extract(version));
    }
    known_times_ = known;
  }
  for (auto& [path, file, version] : files) {
    const auto times = known.find(version);
    if (is_wanted && times != known.end() && !std::apply(is_wanted, times->second)) continue;
    Times seen{"~", ""};
    read_lines(std::move(file), path, [&](std::string_view line) {
      const std::string_view time = AuditLine::time_of(line);
      if (time < seen.first) seen.first = time;
      if (time > seen.second) seen.second = time;
      if (!is_wanted || is_wanted(time, time)) visit(line);
    });
    const std::lock_guard lock(mutex_);
    known_times_[version] = std::move(seen);
  }
}

}  // namespace chunkwise
