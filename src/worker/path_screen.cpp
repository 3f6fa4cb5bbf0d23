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

bool is_readable(std::string_view path) {
  if (path.find("/..") != std::string_view::npos) return false;
  return std::ranges::any_of(kReadableFolders, [&](std::string_view folder) {
    return path.starts_with(folder) && (path.size() == folder.size() || path[folder.size()] == '/');
  });
}

void screen(int /*signal*/, siginfo_t* trap, void* context) {
  greg_t* const registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  const auto* path =
      std::bit_cast<const char*>(registers[trap->si_syscall == SYS_access ? REG_RDI : REG_RSI]);
  registers[REG_RAX] = -EACCES;
  if (path == nullptr || !is_readable(path)) return;
  const int earlier = errno;
  const int64_t result = syscall(trap->si_syscall, registers[REG_RDI], registers[REG_RSI],
                                 registers[REG_RDX], registers[REG_R10], 0, kScreened);
  registers[REG_RAX] = result < 0 ? -errno : result;
  errno = earlier;
}

}  // namespace

void install_path_screen() {
  struct sigaction action{};
  action.sa_sigaction = screen;
  action.sa_flags = SA_SIGINFO;
  CW_CHECK(sigaction(SIGSYS, &action, nullptr) == 0);
}

}  // namespace chunkwise::worker
