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

}  // namespace chunkwise
