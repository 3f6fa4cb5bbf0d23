#include "io/real/arrival_watch.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/inotify.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

namespace chunkwise {

uint64_t ArrivalWatch::count(std::string_view folder) {
  if (!events_) events_ = Descriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  read_events();
  const auto [entry, is_first] = folders_.try_emplace(std::string(folder));
  auto& [name, watched] = *entry;
  const bool was_missing = !watched.identity;
  // Folders are made as they are needed.
  if (follow(name, watched) && !is_first && !(was_missing && is_own_(name + '/'))) ++watched.count;
  return watched.count;
}

void ArrivalWatch::settle(std::string_view name) {
  const std::string_view folder = name.substr(0, name.find('/'));
  if (folders_.contains(folder)) count(folder);
}

void ArrivalWatch::read_events() {
  alignas(inotify_event) char buffer[4096];
  for (ssize_t size = 0; events_ && (size = read(events_.get(), buffer, sizeof buffer)) > 0;) {
    for (const char* at = buffer; at < buffer + size;) {
      const auto& event = *reinterpret_cast<const inotify_event*>(at);
      at += sizeof event + event.len;
      std::string_view file = event.len > 0 ? event.name : "";
      if (file.ends_with(posix::kPartialSuffix)) file.remove_suffix(posix::kPartialSuffix.size());
      for (auto& [name, folder] : folders_) {
        if ((event.mask & IN_Q_OVERFLOW) != 0) {
          ++folder.count;
        } else if (event.wd == folder.watch && (event.mask & IN_IGNORED) != 0) {
          folder.identity.reset();  // The next folder may get the same inode.
        } else if (event.wd == folder.watch && !is_own_(fmt::format("{}/{}", name, file))) {
          ++folder.count;
        }
      }
    }
  }
}

bool ArrivalWatch::follow(const std::string& name, Watched& folder) {
  const posix::Path path = root_ / name;
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) != 0) {
    folder.identity.reset();
    return false;
  }
  const std::pair<uint64_t, uint64_t> identity(makedev(status.stx_dev_major, status.stx_dev_minor),
                                               status.stx_ino);
  if (std::exchange(folder.identity, identity) == identity) return false;
  if (folder.watch >= 0) inotify_rm_watch(events_.get(), folder.watch);
  folder.watch = inotify_add_watch(events_.get(), path.c_str(), IN_CREATE | IN_MOVED_TO);
  if (folder.watch < 0) {
    spdlog::warn(
        "{} cannot be watched, so a file that is put back there is noticed only after some "
        "seconds; raise fs.inotify.max_user_instances and max_user_watches",
        path.string());
  }
  return true;
}

}  // namespace chunkwise
