// The backups in one place. Only its catalog is ever rewritten, and only by compare-and-swap.
// Where the server has none, `CatalogTurns` makes up for it.
//
// Invariant: no file that the catalog leads to is removed. A command that changes the place first
// names itself there as the writer, and each later change of its is refused if another has done so
// since. A writer uses only files that the catalog led to, or that are new. It removes only files
// that it had listed before a change of its own, and that the catalog did not lead to after it. So
// a command that wakes from a pause can do no harm, and the clock decides only who waits.
//
// A full volume has no room for such a change. So a backup in a folder also has a permit, an empty
// file without which its changes are refused, and `make_room` stops it by removing that.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "cli/backup/listing.h"
#include "cli/backup/turns.h"
#include "cli/commands.h"
#include "io/image.h"

namespace chunkwise {

// A folder, or s3://BUCKET/PATH with what the AWS_* variables say.
BackupPlace find_place(const BackupOptions& options);

inline Error no_such_backup_error(const std::string& place, uint64_t number) {
  return {ErrorCode::kInvalidInput, "{} has no backup {}; see `chunkwise backups list`", place,
          number};
}

struct CatalogEntry {
  uint64_t number = 0;
  std::string time;
  uint64_t snapshot = 0;
  bool has_all_tables = true;
  uint64_t records = 0;
  uint64_t added_bytes = 0;
  BackupFile listing;
  std::string tables_digest;  // Of their ids. The backups of 0.4 have none.
  std::string tag;  // If it is of that tag's snapshot, and so may be older than earlier ones.
};

struct BackupCatalog {
  std::vector<CatalogEntry> backups;  // Oldest first.
  std::optional<CatalogEntry> unfinished;
  uint64_t next_number = 1;
  std::string writer;
  uint64_t revision = 0;
  std::string key_name;  // Empty unless the place is encrypted.

  // With the unfinished one last.
  std::vector<CatalogEntry> entries() const;
};

// For one thread, but for `store`.
class Repository {
 public:
  enum class Work : uint8_t { kBackup, kRemoval };

  explicit Repository(BackupPlace place) : place_(std::move(place)) {}
  Repository(const Repository&) = delete;
  ~Repository();

  const BackupPlace& place() const { return place_; }
  ObjectStore& store() const { return *store_; }

  std::optional<BackupCatalog> read_catalog() const;
  std::optional<BackupListing> read_format_1() const;
  // Throws kInvalidInput unless the place was opened with the key that it has, if any.
  void require_key(const BackupCatalog& catalog) const;
  // Throws kCorrupt.
  BackupListing read(const CatalogEntry& entry) const;

  // Becomes the writer, and returns the catalog. Throws kInvalidInput if another is at work, or the
  // place holds something else.
  BackupCatalog begin_writing(Work work);
  // On a full volume not even the catalog can be changed. This then removes files that no other
  // backup can ever need: leftovers, the catalog's copy, and the listings of those that are going.
  // It returns the leftovers' and listings' bytes.
  uint64_t make_room(const std::function<std::set<uint64_t>(const BackupCatalog&)>& going);
  const std::string& writer() const { return writer_; }

  // These are for the writer, and throw kInvalidInput if another has taken over.
  void save_unfinished(CatalogEntry entry, const BackupListing& listing);
  void finish(CatalogEntry entry, const BackupListing& listing);
  // Returns the bytes that it freed.
  uint64_t remove(const std::set<uint64_t>& numbers);

 private:
  using Change = std::function<void(BackupCatalog&)>;

  // The newer of `catalog` and the turns' copy.
  std::optional<BackupCatalog> or_newer_copy(std::optional<BackupCatalog> catalog) const;
  void require_empty() const;
  void lock_folder();
  bool may_be_at_work(const std::string& writer) const;
  void wait_out_writer(const BackupCatalog& seen);
  // `change` may be applied again to its own result.
  BackupCatalog swap_catalog(const Change& change);
  BackupCatalog change_as_writer(const Change& change);
  uint64_t remove_files(const ObjectStore::Entries& files) const;
  Error busy_error() const;
  Error taken_over_error() const;

  BackupPlace place_;
  std::shared_ptr<ObjectStore> store_ = open_store(place_);
  CatalogTurns turns_{*store_};
  Descriptor folder_lock_;
  std::string writer_;
  std::string permit_;                       // If it needs one.
  std::optional<uint64_t> silent_revision_;  // Whose writer has been waited out.
  std::mutex changing_;
  std::jthread heartbeat_;
};

}  // namespace chunkwise
