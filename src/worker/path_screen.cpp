#include "worker/path_screen.h"

#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <csignal>
#include <string_view>

#include "base/error.h"

namespace chunkwise::worker {
namespace {

// A package finds its shared libraries by paths such as $ORIGIN/../numpy.libs.
bool stays_inside(std::string_view rest) {
  for (int depth = 0; rest.starts_with('/');) {
    const std::string_view part = rest.substr(0, rest.find('/', 1));
    depth += part == "/.." ? -1 : part == "/" || part == "/." ? 0 : 1;
    if (depth < 0) return false;
    rest.remove_prefix(part.size());
  }
  return rest.empty();
}

bool is_readable(std::string_view path) {
  return std::ranges::any_of(readable_folders, [&](std::string_view folder) {
    return path.starts_with(folder) && stays_inside(path.substr(folder.size()));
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
  if (!is_readable(path)) {
    if (call == SYS_openat && !is_of_system(path)) kept_closed = 1;
    return;
  }
  const int earlier = errno;
  const int64_t result = syscall(call, registers[REG_RDI], registers[REG_RSI], registers[REG_RDX],
                                 registers[REG_R10], 0, kScreened);
  registers[REG_RAX] = result < 0 ? -errno : result;
  errno = earlier;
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
