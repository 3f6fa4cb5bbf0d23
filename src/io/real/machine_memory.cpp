#include "io/real/machine_memory.h"

#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <vector>

namespace chunkwise {
namespace {

namespace fs = std::filesystem;

// A container's own group is mounted at the top, so the lower folders may be missing.
uint64_t least_limit(const fs::path& mount, const fs::path& group, std::string_view file) {
  uint64_t limit = 0;
  if (!(std::ifstream(mount / group / file) >> limit)) limit = UINT64_MAX;  // Such as "max".
  return group.empty() ? limit : std::min(limit, least_limit(mount, group.parent_path(), file));
}

}  // namespace

uint64_t usable_memory(const fs::path& root) {
  uint64_t bytes = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize();
  const fs::path mount = root / "sys/fs/cgroup";
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    const fs::path group = fs::path(fields.at(2)).relative_path();
    if (fields[1].empty()) {
      bytes = std::min({bytes, least_limit(mount, group, "memory.max"),
                        least_limit(mount, group, "memory.high")});
    } else if (fields[1] == "memory") {
      bytes = std::min(bytes, least_limit(mount / "memory", group, "memory.limit_in_bytes"));
    }
  }
  return bytes;
}

}  // namespace chunkwise
