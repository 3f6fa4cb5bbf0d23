#include "worker/folder_watch.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <poll.h>
#include <sys/inotify.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <mutex>

namespace chunkwise::worker {
namespace {

constexpr std::array<uint32_t, 6> kLocalSystems = {BTRFS_SUPER_MAGIC, EXT4_SUPER_MAGIC,
                                                   F2FS_SUPER_MAGIC,  OVERLAYFS_SUPER_MAGIC,
                                                   TMPFS_MAGIC,       XFS_SUPER_MAGIC};
constexpr uint32_t kChanges =
    IN_ATTRIB | IN_CREATE | IN_DELETE | IN_DELETE_SELF | IN_MODIFY | IN_MOVE | IN_MOVE_SELF;

int notices() {
  static const int kDescriptor = inotify_init1(IN_CLOEXEC | IN_NONBLOCK);
  return kDescriptor;
}

}  // namespace

bool watch_folder(const std::filesystem::path& folder) {
  struct statfs system{};
  return statfs(folder.c_str(), &system) == 0 &&
         std::ranges::count(kLocalSystems, static_cast<uint32_t>(system.f_type)) > 0 &&
         inotify_add_watch(notices(), folder.c_str(), kChanges) >= 0;
}

uint64_t count_folder_changes() {
  static std::mutex mutex;
  static uint64_t count = 0;
  const std::lock_guard lock(mutex);
  for (std::array<char, 4096> events{}; read(notices(), events.data(), events.size()) > 0;) {
    ++count;
  }
  static pollfd mounts{open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC), POLLPRI};
  if (mounts.fd < 0 || poll(&mounts, 1, 0) != 0) ++count;
  return count;
}

}  // namespace chunkwise::worker
