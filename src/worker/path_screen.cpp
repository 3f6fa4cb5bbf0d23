#include "worker/path_screen.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cerrno>
#include <climits>
#include <csignal>
#include <string_view>

#include "base/error.h"

namespace chunkwise::worker {
namespace {

bool is_real_folder(const char* path) {
  struct stat status{};
  return syscall(SYS_newfstatat, AT_FDCWD, path, &status, AT_SYMLINK_NOFOLLOW, 0, kScreened) == 0 &&
         S_ISDIR(status.st_mode);
}

// A package finds its shared libraries by paths such as $ORIGIN/../numpy.libs. But after a link,
// ".." leads to the parent of its target, which may be anywhere.
bool stays_inside(std::string_view folder, std::string_view rest) {
  std::array<char, PATH_MAX> reached{};
  if (folder.size() + rest.size() >= reached.size()) return false;
  size_t size = folder.copy(reached.data(), folder.size());
  while (rest.starts_with('/')) {
    const std::string_view part = rest.substr(0, rest.find('/', 1));
    if (part == "/..") {
      reached[size] = '\0';
      if (size == folder.size() || !is_real_folder(reached.data())) return false;
      size = std::string_view(reached.data(), size).rfind('/');
    } else if (part != "/" && part != "/.") {
      size += part.copy(&reached[size], part.size());
    }
    rest.remove_prefix(part.size());
  }
  return rest.empty();
}

bool is_readable(std::string_view path) {
  return std::ranges::any_of(readable_folders, [&](std::string_view folder) {
    return path.starts_with(folder) && stays_inside(folder, path.substr(folder.size()));
  });
}

volatile sig_atomic_t kept_closed = 0;

bool is_of_system(std::string_view path) {
  return path.starts_with("/proc/") || path.starts_with("/sys/") || path.starts_with("/etc/") ||
         path.starts_with("/usr/") || path.find(".so") != path.npos;
}

void screen(int /*signal*/, siginfo_t* trap, void* context) {
  greg_t* const registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  const int call = trap->si_syscall;
  const bool is_first = call == SYS_access || call == SYS_stat || call == SYS_lstat;
  const auto* path = std::bit_cast<const char*>(registers[is_first ? REG_RDI : REG_RSI]);
  registers[REG_RAX] = -EACCES;
  if (path == nullptr) return;
  const absl::Cleanup restore = [earlier = errno] { errno = earlier; };
  if (!is_readable(path)) {
    if (call == SYS_openat && !is_of_system(path)) kept_closed = 1;
    return;
  }
  const int64_t result = syscall(call, registers[REG_RDI], registers[REG_RSI], registers[REG_RDX],
                                 registers[REG_R10], 0, kScreened);
  registers[REG_RAX] = result < 0 ? -errno : result;
}

}  // namespace

bool has_kept_file_closed() {
  return kept_closed != 0;
}

void install_path_screen() {
  struct sigaction action{};
  action.sa_sigaction = screen;
  action.sa_flags = SA_SIGINFO;
  CW_CHECK(sigaction(SIGSYS, &action, nullptr) == 0);
}

}  // namespace chunkwise::worker
