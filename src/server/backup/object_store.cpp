#include "server/backup/object_store.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/file.h>

#include "base/checksum.h"
#include "base/error.h"
#include "io/posix.h"
#include "io/real/credentials.h"
#include "server/backup/encrypted_store.h"
#include "server/backup/s3_store.h"

namespace chunkwise {
namespace {

namespace fs = std::filesystem;

class FolderStore final : public ObjectStore {
 public:
  explicit FolderStore(fs::path folder) : folder_(std::move(folder)) {}

  std::optional<Object> get(const std::string& name) override {
    std::optional<Bytes> bytes = posix::read_file(folder_ / name);
    if (!bytes) return std::nullopt;
    std::string version = fmt::to_string(checksum(*bytes));
    return Object{std::move(*bytes), std::move(version)};
  }

  void put(const std::string& name, std::string_view bytes) override {
    posix::replace_file(folder_ / name, bytes);
  }

  // A mount may have no locks, or keep them to one machine, so nothing rests on one. Each writer
  // makes a draft, removes all others, and only then compares. So of two, one either sees the
  // other's file in place, or has taken its draft away. A writer of 0.4 knows only the partial
  // file, so the draft takes that name for a last comparison.
  bool put_if(const std::string& name, std::string_view bytes,
              const std::optional<std::string>& version,
              const std::function<void()>& check) override {
    const Descriptor lock = posix::open(folder_ / (name + ".lock"), O_RDWR | O_CREAT);
    flock(lock.get(), LOCK_EX);  // Where it works, writers do not foil each other.
    const std::string draft = draft_prefix(name) + fmt::to_string(secure_random_number());
    const fs::path from = folder_ / draft;
    const fs::path to = folder_ / name;
    const absl::Cleanup discard = [&] { unlink(from.c_str()); };
    {
      const Descriptor file = posix::open(from, O_WRONLY | O_CREAT | O_EXCL);
      posix::write_at(file, 0, bytes, to);
      if (fdatasync(file.get()) != 0) posix::fail("sync", to);
    }
    check();
    remove_drafts(name, draft);
    const auto is_unchanged = [&] {
      const std::optional<Object> found = get(name);
      return found ? found->version == version : !version;
    };
    if (!is_unchanged()) return false;
    const fs::path partial = folder_ / partial_name(name);
    // A link replaces nothing that another is about to rename, but not every mount has links.
    if (link(from.c_str(), partial.c_str()) != 0 && (errno == EEXIST || !try_rename(from, partial)))
      return false;
    // The link has changed the file's count of names. Another writer may have removed it.
    if (const Descriptor linked(::open(partial.c_str(), O_RDONLY | O_CLOEXEC));
        linked.get() < 0 ? errno != ENOENT : fsync(linked.get()) != 0) {
      posix::fail("sync", to);
    }
    if (is_unchanged()) {
      try_rename(partial, to);
    } else {
      remove(partial_name(name));
    }
    posix::sync_folder(folder_);
    // Under the shared name, one writer may have put another's draft in place.
    return posix::read_file(to) == bytes;
  }

  void call_off_puts(const std::string& name) override { remove_drafts(name, ""); }

  void remove(const std::string& name) override {
    if (unlink((folder_ / name).c_str()) != 0 && errno != ENOENT) {
      posix::fail("remove", folder_ / name);
    }
  }

  Entries list(const std::string& prefix) override {
    Entries files;
    for (const fs::directory_entry& entry : fs::directory_iterator(folder_)) {
      const std::string name = entry.path().filename();
      std::error_code has_no_size;
      if (name.starts_with(prefix)) files[name].bytes = entry.file_size(has_no_size);
    }
    return files;
  }

 private:
  static std::string draft_prefix(const std::string& name) { return name + ".draft-"; }
  static std::string partial_name(std::string name) { return name += posix::kPartialSuffix; }

  // False if the file has been taken away.
  static bool try_rename(const fs::path& from, const fs::path& to) {
    if (::rename(from.c_str(), to.c_str()) == 0) return true;
    if (errno != ENOENT) posix::fail("replace", to);
    return false;
  }

  void remove_drafts(const std::string& name, const std::string& spared) {
    for (const auto& [draft, file] : list(draft_prefix(name))) {
      if (draft != spared) remove(draft);
    }
    remove(partial_name(name));  // Last, as a draft may have just moved there.
  }

  fs::path folder_;
};

}  // namespace

std::shared_ptr<ObjectStore> open_store(const BackupPlace& place) {
  if (!place.key.empty()) return encrypt_store(open_store({place.url, place.access}), place.key);
  if (!place.is_folder()) return open_s3_store(place);
  if (place.url.starts_with('/')) return std::make_shared<FolderStore>(place.url);
  throw Error(ErrorCode::kInvalidInput, "a backup's place is s3://BUCKET/PATH or an absolute path");
}

}  // namespace chunkwise
