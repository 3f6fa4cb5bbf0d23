#include "server/founding_record.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "io/posix.h"

namespace chunkwise {

bool FoundingRecord::claim() const {
  const Descriptor file(open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR));
  if (!file && errno == EEXIST) return false;
  if (!file) posix::fail("create", path_);
  posix::sync_folder(path_.parent_path());
  return true;
}

}  // namespace chunkwise
