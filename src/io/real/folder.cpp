#include "io/real/folder.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>

#include "io/scratch_folder.h"

namespace chunkwise {

namespace fs = std::filesystem;

namespace {

bool is_scratch(const std::string& name) {
  return fs::path(name).parent_path() == kScratchFolder;
}

bool is_data(const std::string& name) {
  return name.find('/') != std::string::npos;
}

// An empty file, without which a volume that is not yet mounted would look like an empty folder.
fs::path volume_mark(fs::path folder) {
  return folder += "-is-a-volume";
}

// The caller's next attempt then finds room.
auto release_on_failure(const std::string& name, Reserve& reserve) {
  return absl::Cleanup([&reserve, may = !is_data(name), before = std::uncaught_exceptions()] {
    if (may && std::uncaught_exceptions() > before) reserve.release();
  });
}

}  // namespace

// It holds no descriptor while its path still leads to it.
class Folder::FileImage : public Image {
 public:
  explicit FileImage(fs::path path)
      : path_(std::move(path)),
        mapping_(std::in_place, posix::open(path_, O_RDONLY), path_),
        size_(mapping_->bytes().size()) {}

  std::string_view bytes() const override {
    if (!mapped_) map_again();
    return mapping_->bytes();
  }

  size_t size() const override { return size_; }
  bool is_mapped() const override { return mapped_; }

  ImagePtr stand_in() const override { return mapped_ ? nullptr : ImagePtr(new FileImage(*this)); }

  void unmap() const override {
    mapped_ = false;
    mapping_.reset();
  }

  std::string_view read(size_t offset, size_t size) const override {
    const std::string_view part = bytes().substr(offset, size);
    const size_t skew = offset % getpagesize();
    if (madvise(const_cast<char*>(part.data() - skew), skew + part.size(), MADV_POPULATE_READ) !=
            0 &&
        (errno == EFAULT || errno == EHWPOISON)) {
      throw Error(ErrorCode::kCorrupt, "a part of {} cannot be read", path_.string());
    }
    return part;
  }

  Descriptor open_descriptor() const override {
    const std::lock_guard lock(mutex_);
    return detached_ ? detached_->duplicate() : posix::open(path_, O_RDONLY);
  }

  // If the file has already vanished, open_descriptor fails from now on.
  void detach() {
    const std::lock_guard lock(mutex_);
    detached_.emplace(::open(path_.c_str(), O_RDONLY | O_CLOEXEC));
  }

 private:
  FileImage(const FileImage& other)
      : path_(other.path_), mapping_(std::in_place, other.reopen(), path_), size_(other.size_) {}

  Descriptor reopen() const {
    Result<Descriptor> file = capture([&] { return open_descriptor(); });
    if (file ? posix::size_of(*file, path_) != size_ : access(path_.c_str(), F_OK) != 0) {
      throw Error(ErrorCode::kCorrupt, "{} was removed or replaced", path_.string());
    }
    return file.take();
  }

  void map_again() const {
    const Descriptor file = reopen();
    const std::lock_guard lock(mutex_);
    if (!mapping_) mapping_.emplace(file, path_);
    mapped_ = true;
  }

  fs::path path_;
  mutable std::optional<posix::Mapping> mapping_;
  mutable std::atomic<bool> mapped_ = true;
  size_t size_;
  mutable std::mutex mutex_;
  std::optional<Descriptor> detached_;
};

Folder::Folder(const fs::path& root) : root_(fs::absolute(root)) {
  posix::make_folder(root_);
  lock_ = posix::open(root_, O_RDONLY | O_DIRECTORY);
  if (flock(lock_.get(), LOCK_EX | LOCK_NB) != 0) {
    throw Error(ErrorCode::kInvalidInput, "another node is running in {}", root_.string());
  }
  fs::recursive_directory_iterator entry(root_, fs::directory_options::skip_permission_denied);
  for (; entry != fs::recursive_directory_iterator(); ++entry) {
    const std::string name = entry->path().filename();
    if (entry.depth() == 0 && name.starts_with(kOtherNodePrefix)) entry.disable_recursion_pending();
    if (name.ends_with(posix::kPartialSuffix)) unlink(entry->path().c_str());
  }
}

void Folder::write(const std::string& name, uint64_t offset, std::string_view bytes) {
  require_root();
  if (is_data(name)) reserve_.admit(root_ / name, bytes.size(), Reserve::Data::kNew, space());
  const auto on_failure = release_on_failure(name, reserve_);
  const fs::path path = prepare(name);
  const OpenFile file = open_to_write(name);
  if (offset == Disk::kToEnd) offset = posix::size_of(*file, path);
  if (!is_data(name)) reserve_.cover(offset + bytes.size());
  posix::write_at(*file, offset, bytes, path);
}

void Folder::extend(const std::string& name, uint64_t size, std::string_view bytes) {
  const fs::path path = root_ / name;
  const Result<> checked = capture([&] {
    struct stat status{};
    if (stat(path.c_str(), &status) != 0) {
      if (errno != ENOENT) posix::fail("inspect", path);
      require_absent(name);
    }
    if (std::cmp_not_equal(status.st_size, size)) {
      throw Error(ErrorCode::kStale, "{} is not as this node left it", path.string());
    }
  });
  if (!checked) throw Error(ErrorCode::kStale, "{}", checked.error().what());
  write(name, size, bytes);
}

void Folder::truncate(const std::string& name, uint64_t size) {
  require_root();
  const fs::path path = prepare(name);
  if (ftruncate(open_to_write(name)->get(), static_cast<off_t>(size)) != 0)
    posix::fail("truncate", path);
}

void Folder::sync(const std::string& name) {
  const OpenFile written = take_unsynced(name);
  require_root();
  const auto on_failure = release_on_failure(name, reserve_);
  const fs::path path = prepare(name);
  const OpenFile file =
      written ? written : std::make_shared<Descriptor>(posix::open(path, O_WRONLY));
  const bool synced = fdatasync(file->get()) == 0;
  // Linux treats pages that it failed to write as clean, and need not report an error from before
  // the file was opened, as in an earlier process. Later reads should see what the disk has.
  if (!synced || !written) posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
  if (!synced) posix::fail("sync", path);
  if (!posix::is_at(*file, path)) {
    throw Error(ErrorCode::kDiskFailure, "cannot sync {}: it was removed or replaced",
                path.string());
  }
  if (!is_durable(name)) make_durable(name);
  require_root();
}

void Folder::replace(const std::string& name, std::string_view contents) {
  require_root();
  if (is_data(name)) {
    reserve_.admit(root_ / name, contents.size(), Reserve::Data::kRewritten, space());
  } else {
    reserve_.cover(contents.size());
  }
  const auto on_failure = release_on_failure(name, reserve_);
  detach(name);
  const fs::path path = prepare(name);
  const fs::path partial = fs::path(path) += posix::kPartialSuffix;
  std::unique_lock lock(mutex_);
  replacing_.insert(partial);
  lock.unlock();
  const absl::Cleanup done = [&] {
    lock.lock();
    replacing_.erase(partial);
  };
  posix::replace_file(path, contents);
  require_root();
}

void Folder::rename(const std::string& from, const std::string& to) {
  require_root();
  detach(from);
  detach(to);
  const fs::path source = root_ / from;
  const fs::path target = prepare(to);
  if (::rename(source.c_str(), target.c_str()) != 0) posix::fail("rename", source);
  posix::sync_folder(target.parent_path());
  if (source.parent_path() != target.parent_path()) posix::sync_folder(source.parent_path());
}

void Folder::remove(const std::string& name) {
  detach(name);
  require_root();
  const fs::path path = root_ / name;
  if (unlink(path.c_str()) != 0) {
    if (errno != ENOENT) posix::fail("remove", path);
  } else if (!is_scratch(name)) {
    posix::sync_folder(path.parent_path());
  }
}

std::optional<Bytes> Folder::read(const std::string& name, uint64_t offset, uint64_t size) const {
  std::optional<Bytes> bytes = posix::read_file(root_ / name, offset, size);
  if (!bytes) require_absent(name);
  return bytes;
}

ImagePtr Folder::map(const std::string& name) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<FileImage> image = images_[name].lock();
  if (!image) images_[name] = image = std::make_shared<FileImage>(root_ / name);
  return image;
}

std::vector<FileInfo> Folder::list(const std::string& folder) {
  std::vector<FileInfo> files;
  // First, or a volume that is mounted meanwhile would vouch for the folder underneath.
  if (access((root_ / folder).c_str(), R_OK) == 0) hold_if_volume(folder);
  std::error_code failure;
  fs::recursive_directory_iterator entry(root_ / folder, failure);
  if (failure == std::errc::no_such_file_or_directory) {
    require_absent(folder);
    require_no_volume(folder);
    return files;
  }
  for (; !failure && entry != fs::recursive_directory_iterator(); entry.increment(failure)) {
    const fs::path& path = entry->path();
    // The top of a volume has one, which only root may read.
    if (path.filename() == "lost+found") entry.disable_recursion_pending();
    if (path == root_ / Reserve::kFile) continue;
    // The root also has files that others write.
    const bool is_partial = path.native().ends_with(posix::kPartialSuffix);
    if (is_partial && (folder.empty() || !stays_abandoned(path))) continue;
    struct stat status{};
    if (stat(path.c_str(), &status) != 0 && errno != ENOENT) posix::fail("inspect", path);
    if (!S_ISREG(status.st_mode)) continue;
    files.push_back(
        {path.lexically_relative(root_), static_cast<uint64_t>(status.st_size), is_partial});
  }
  errno = failure.value();
  if (failure) posix::fail("list", root_ / folder);
  require_root();
  std::ranges::sort(files, {}, &FileInfo::name);
  return files;
}

// The start misses those behind a link or on a volume that came later, and a removal may fail.
bool Folder::stays_abandoned(const fs::path& partial) {
  const std::lock_guard lock(mutex_);
  if (replacing_.contains(partial)) return false;
  unlink(partial.c_str());
  return access(partial.c_str(), F_OK) == 0;
}

DiskSpace Folder::space() const {
  struct statvfs status{};
  if (fstatvfs(lock_.get(), &status) != 0) posix::fail("inspect", root_);
  const uint64_t total = status.f_blocks * status.f_frsize;
  return {status.f_bavail * status.f_frsize, total, Reserve::margin(total)};
}

// A node whose folder has vanished must fail, not start afresh in whatever has taken its place.
void Folder::require_root() const {
  posix::require_same_folder(lock_, root_);
  std::unique_lock lock(mutex_);
  const std::map<std::string, OpenFile> volumes = volumes_;
  lock.unlock();
  for (const auto& [folder, volume] : volumes) {
    posix::require_same_folder(*volume, root_ / folder);
  }
}

void Folder::hold_if_volume(const std::string& folder) {
  if (folder == kScratchFolder) return;
  const fs::path path = root_ / folder;
  const auto opened = std::make_shared<Descriptor>(posix::open(path, O_RDONLY | O_DIRECTORY));
  struct statx status{};
  if (statx(opened->get(), "", AT_EMPTY_PATH, 0, &status) != 0) posix::fail("inspect", path);
  if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0) return require_no_volume(folder);
  // A node must start on a full disk too, and the next listing tries again.
  if (const fs::path mark = volume_mark(path); access(mark.c_str(), F_OK) != 0) {
    std::ignore = capture([&] { posix::replace_file(mark, ""); });
  }
  const std::lock_guard lock(mutex_);
  volumes_.try_emplace(folder, opened);
}

void Folder::require_no_volume(const std::string& folder) const {
  const fs::path path = root_ / folder;
  if (access(volume_mark(path).c_str(), F_OK) != 0) return;
  throw Error(ErrorCode::kDiskFailure,
              "the volume at {} is not mounted; mount it, or remove {} if it is gone for good",
              path.string(), volume_mark(path).string());
}

void Folder::require_absent(const fs::path& name) const {
  require_root();
  for (fs::path part = name; !part.empty(); part = part.parent_path()) {
    const fs::path path = root_ / part;
    std::error_code absent;
    if (is_symlink(path, absent) && access(path.c_str(), F_OK) != 0) posix::fail("follow", path);
  }
}

fs::path Folder::prepare(const std::string& name) {
  for (size_t end = name.find('/'); end != std::string::npos; end = name.find('/', end + 1)) {
    const std::string folder = name.substr(0, end);
    const fs::path path = root_ / folder;
    // Somebody may have removed it.
    if (is_durable(folder) && access(path.c_str(), F_OK) == 0) continue;
    if (mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) posix::fail("create", path);
    make_durable(folder);
  }
  return root_ / name;
}

Folder::OpenFile Folder::open_to_write(const std::string& name) {
  OpenFile file = take_unsynced(name);
  const bool is_new = !file && access((root_ / name).c_str(), F_OK) != 0;
  if (!file) file = std::make_shared<Descriptor>(posix::open(root_ / name, O_WRONLY | O_CREAT));
  if (is_scratch(name)) return file;
  const std::lock_guard lock(mutex_);
  if (is_new) durable_names_.erase(name);
  return unsynced_[name] = file;
}

Folder::OpenFile Folder::take_unsynced(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto entry = unsynced_.extract(name);
  return entry ? entry.mapped() : nullptr;
}

bool Folder::is_durable(const std::string& name) {
  const std::lock_guard lock(mutex_);
  return durable_names_.contains(name);
}

void Folder::make_durable(const std::string& name) {
  posix::sync_folder((root_ / name).parent_path());
  const std::lock_guard lock(mutex_);
  durable_names_.insert(name);
}

void Folder::detach(const std::string& name) {
  take_unsynced(name);
  const std::lock_guard lock(mutex_);
  durable_names_.erase(name);
  const auto entry = images_.extract(name);
  if (!entry) return;
  if (const auto image = entry.mapped().lock()) image->detach();
}

}  // namespace chunkwise
