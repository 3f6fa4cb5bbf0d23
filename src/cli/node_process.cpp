#include "cli/node_process.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/file.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <sstream>

#include "base/error.h"
#include "io/clock.h"
#include "io/posix.h"

namespace chunkwise {
namespace {

constexpr Duration kStopTimeout = 10s;

// Files in /proc report no size, so they are read as streams.
std::string process_file(pid_t pid, std::string_view name) {
  return (std::ostringstream() << std::ifstream(fmt::format("/proc/{}/{}", pid, name)).rdbuf())
      .str();
}

bool has_pending_kill(pid_t pid) {
  const std::string status = process_file(pid, "status");
  constexpr std::string_view kField = "ShdPnd:";
  const size_t field = status.find(kField);
  if (field == std::string::npos) return true;
  return (std::stoull(status.substr(field + kField.size()), nullptr, 16) >> (SIGKILL - 1) & 1) != 0;
}

bool is_locked(const std::filesystem::path& folder) {
  return exists(folder) &&
         flock(posix::open(folder, O_RDONLY | O_DIRECTORY).get(), LOCK_SH | LOCK_NB) != 0;
}

// Unlike a pid, this cannot come to mean another process.
Descriptor handle_of(const LocalNode& node) {
  Descriptor handle(static_cast<int>(syscall(SYS_pidfd_open, node.pid, 0)));
  return liveness_of(node) == Liveness::kGone ? Descriptor() : std::move(handle);
}

void send_signal(const Descriptor& process, int signal) {
  syscall(SYS_pidfd_send_signal, process.get(), signal, nullptr, 0);
}

bool ends_by(const Descriptor& process, Time deadline) {
  const Duration left = std::max(Duration(), deadline - std::chrono::steady_clock::now());
  pollfd ended{process.get(), POLLIN};
  return poll(&ended, 1, static_cast<int>(left / 1ms)) > 0;
}

}  // namespace

Liveness liveness_of(const LocalNode& node) {
  const std::string line = process_file(node.pid, "cmdline");
  const auto has = [&](std::string_view name, const std::string& value) {
    return line.find(fmt::format("--{}={}{}", name, value, '\0')) != std::string::npos;
  };
  if (!has("dir", node.dir.string())) {
    // A copy of the folder names the same processes, but has no lock.
    return has("address", node.address) && is_locked(node.dir) ? Liveness::kMoved : Liveness::kGone;
  }
  return has_pending_kill(node.pid) ? Liveness::kDying : Liveness::kRunning;
}

pid_t spawn_node(const LocalNode& node, std::vector<std::string> arguments,
                 const Descriptor& socket) {
  const std::string program = std::filesystem::read_symlink("/proc/self/exe");
  arguments.insert(arguments.begin(), {program, "node", "--dir=" + node.dir.string()});
  std::vector<char*> argv;
  argv.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) {
    argv.push_back(argument.data());
  }
  argv.push_back(nullptr);

  posix_spawn_file_actions_t files;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&files);
  posix_spawnattr_init(&attributes);
  const absl::Cleanup release = [&] {
    posix_spawn_file_actions_destroy(&files);
    posix_spawnattr_destroy(&attributes);
  };
  posix_spawn_file_actions_adddup2(&files, socket.get(), kInheritedSocket);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, log_of(node).c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, S_IRUSR | S_IWUSR);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, kInheritedSocket + 1);
  // Linux shares processors equally among sessions, which would undo priorities between nodes.
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);

  pid_t pid = 0;
  errno = posix_spawn(&pid, program.c_str(), &files, &attributes, argv.data(), environ);
  if (errno != 0) posix::fail("start a node in", node.dir);
  return pid;
}

std::filesystem::path log_of(const LocalNode& node) {
  return std::filesystem::path(node.dir) += ".log";
}

void stop_nodes(const std::vector<LocalNode>& nodes) {
  std::vector<Descriptor> processes;
  for (const LocalNode& node : nodes) {
    Descriptor process = handle_of(node);
    if (!process) continue;
    send_signal(process, SIGTERM);
    send_signal(process, SIGCONT);
    processes.push_back(std::move(process));
  }
  const Time deadline = std::chrono::steady_clock::now() + kStopTimeout;
  for (const Descriptor& process : processes) {
    if (ends_by(process, deadline)) continue;
    send_signal(process, SIGKILL);
    if (!ends_by(process, deadline + kStopTimeout)) {
      throw Error(ErrorCode::kUnavailable,
                  "a node has not ended after SIGKILL; its disk may be stuck");
    }
  }
}

}  // namespace chunkwise
