#include "server/founding_record.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "io/posix.h"
#include "io/real/credentials.h"

namespace chunkwise {

FoundingRecord::FoundingRecord(const std::filesystem::path& credentials)
    : path_(credentials / fmt::format("founded-{:016x}", Credentials(credentials).cluster_id())) {}

FoundingRecord FoundingRecord::of_seeds(const std::filesystem::path& credentials,
                                        const Address& node) {
  FoundingRecord record(credentials);
  record.path_ += "-seeded-" + node;
  return record;
}

bool FoundingRecord::claim() const {
  const Descriptor file(open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR));
  if (!file && errno == EEXIST) return false;
  if (!file) posix::fail("create", path_);
  posix::sync_folder(path_.parent_path());
  return true;
}

bool FoundingRecord::exists() const {
  // One that may be there counts.
  return access(path_.c_str(), F_OK) == 0 || (errno != ENOENT && errno != ENAMETOOLONG);
}

void FoundingRecord::remove() const {
  if (unlink(path_.c_str()) == 0) posix::sync_folder(path_.parent_path());
}

FoundingRecord FoundingRecord::begun_by(const Address& founder) const {
  FoundingRecord record = *this;
  record.path_ += "-begun-" + founder;
  return record;
}

// One link says at once that the record is claimed, and by whom.
bool FoundingRecord::begin_founding(const Address& founder) const {
  const FoundingRecord begun = begun_by(founder);
  if (!exists()) {
    begun.claim();
    if (link(begun.path_.c_str(), path_.c_str()) != 0 && errno != EEXIST) {
      posix::fail("create", path_);
    }
  }
  std::error_code missing;
  // A founding that could not be ended must not begin.
  if (!equivalent(begun.path_, path_, missing) || access(path_.parent_path().c_str(), W_OK) != 0) {
    begun.remove();
    return false;
  }
  posix::sync_folder(path_.parent_path());
  return true;
}

void FoundingRecord::end_founding(const Address& founder) const {
  const FoundingRecord begun = begun_by(founder);
  if (!begun.exists()) return;
  if (unlink(begun.path_.c_str()) != 0) posix::fail("remove", begun.path_);
  posix::sync_folder(path_.parent_path());
}

}  // namespace chunkwise
