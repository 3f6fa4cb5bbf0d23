// `chunkwise machine`: a supervisor that runs several nodes, since one event loop cannot keep a
// large machine busy. It has no thread, so a node is simply a fork of it.

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "cli/commands.h"
#include "io/host.h"
#include "io/real/folder.h"
#include "io/real/machine_memory.h"
#include "server/founding_record.h"
#include "server/logging.h"
#include "server/settings.h"

namespace chunkwise {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr uint32_t kCoresEachNode = 8;
constexpr uint64_t kLeastMemoryEachNode = uint64_t{2} << 30;
constexpr Duration kRestartDelay = 1s;
constexpr Duration kStopTimeout = 10s;

// The first keeps the folder itself, so that a folder of `chunkwise node` serves as it is.
fs::path folder_of(const fs::path& first, uint32_t index) {
  return index == 0 ? first : first / fmt::format("{}{}", Folder::kOtherNodePrefix, index + 1);
}

Address shifted(const Address& first, uint32_t index) {
  if (first.empty() || index == 0) return first;
  const uint32_t port = HostAndPort::parse(first).port + index;
  if (port > UINT16_MAX) {
    throw Error(ErrorCode::kInvalidInput, "there are too few ports after {} for the nodes", first);
  }
  return fmt::format("{}:{}", host_of(first), port);
}

// A machine keeps the number that it had, as more would need further ports to be open.
uint32_t count_nodes(const MachineOptions& options) {
  const fs::path& folder = options.first.folder;
  std::error_code bad_disk;  // The nodes will say so.
  uint32_t stored = exists(folder / "cluster-id", bad_disk) ? 1 : 0;
  for (uint32_t index = 1; index < kMaxMachineNodes; ++index) {
    if (exists(folder_of(folder, index), bad_disk)) stored = index + 1;
  }
  if (options.nodes != 0 && options.nodes < stored) {
    throw Error(ErrorCode::kInvalidInput,
                "this machine has {} nodes; to run fewer, drain {}, stop the machine and delete {}",
                stored, shifted(options.first.address, stored - 1),
                folder_of(folder, stored - 1).string());
  }
  if (options.nodes != 0 || stored != 0) return std::max(options.nodes, stored);
  const uint64_t fitting =
      std::min<uint64_t>(usable_cores() / kCoresEachNode, usable_memory() / kLeastMemoryEachNode);
  return std::clamp<uint64_t>(fitting, 1, kMaxMachineNodes);
}

std::vector<NodeOptions> plan_nodes(const MachineOptions& options) {
  const uint32_t count = count_nodes(options);
  NodeOptions common = options.first;
  if (count == 1) return {common};
  std::vector<std::string> defaults = share_of_machine(count);
  defaults.push_back(fmt::format("failure_domain={}", host_of(common.address)));
  common.settings.insert(common.settings.begin(), defaults.begin(), defaults.end());
  common.later_seeds = [seeds = common.seeds] { return seeds; };
  for (uint32_t index = 0; index < count; ++index) {
    common.run_together.push_back(shifted(common.address, index));
  }
  std::vector<NodeOptions> nodes;
  for (uint32_t index = 0; index < count; ++index) {
    NodeOptions& node = nodes.emplace_back(common);
    node.folder = folder_of(common.folder, index);
    node.address = shifted(common.address, index);
    node.listen = shifted(common.listen, index);
    node.found = common.found && index == 0;
  }
  return nodes;
}

class Supervisor {
 public:
  explicit Supervisor(std::vector<NodeOptions> nodes) {
    for (NodeOptions& node : nodes) {
      children_.push_back({std::move(node)});
    }
    sigemptyset(&signals_);
    for (const int signal : {SIGTERM, SIGINT, SIGHUP, SIGCHLD}) {
      sigaddset(&signals_, signal);
    }
    std::signal(SIGCHLD, SIG_DFL);
    sigprocmask(SIG_BLOCK, &signals_, &first_mask_);
    std::signal(SIGHUP, SIG_IGN);  // For a node that is starting. Here it is blocked, and so comes.
  }

  void run() {
    while (reap()) {
      for (Child& child : children_) {
        if (child.pid == 0 && Clock::now() >= child.start_at) start(child);
      }
      const int signal = wait_for_signal();
      if (signal == SIGTERM || signal == SIGINT) break;
      if (signal == SIGHUP) signal_all(SIGHUP);
    }
    signal_all(SIGTERM);
    signal_all(SIGCONT);
    stopping_ = true;
    const Time deadline = Clock::now() + kStopTimeout;
    for (; std::ranges::any_of(children_, &Child::pid); reap()) {
      if (Clock::now() > deadline) signal_all(SIGKILL);
      wait_for_signal();
    }
  }

 private:
  struct Child {
    NodeOptions options;
    pid_t pid = 0;
    Time start_at;
  };

  void start(Child& child) {
    const pid_t supervisor = getpid();
    std::fflush(nullptr);
    const pid_t pid = fork();
    if (pid == 0) {
      // Otherwise the next supervisor would find the ports and folders taken.
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      if (getppid() != supervisor) std::_Exit(EXIT_FAILURE);
      sigprocmask(SIG_SETMASK, &first_mask_, nullptr);
      run_node(child.options);
    }
    child.start_at = Clock::now() + kRestartDelay;
    if (pid < 0) return spdlog::warn("there is no process for {}", child.options.address);
    child.pid = pid;
    spdlog::info("{} is process {}", child.options.address, pid);
  }

  // False if the founder has stopped by itself, as it does where --found cannot be marked as spent.
  bool reap() {
    bool goes_on = true;
    for (Child& child : children_) {
      int status = 0;
      if (child.pid == 0 || waitpid(child.pid, &status, WNOHANG) != child.pid) continue;
      child.pid = 0;
      if (child.options.found && status == 0 &&
          !FoundingRecord(child.options.credentials).exists()) {
        goes_on = false;
      } else if (!stopping_) {
        spdlog::warn("{} ended with {} {}, and is started again", child.options.address,
                     WIFEXITED(status) ? "status" : "signal",
                     WIFEXITED(status) ? WEXITSTATUS(status) : WTERMSIG(status));
      }
    }
    return goes_on;
  }

  int wait_for_signal() const {
    const timespec patience{.tv_nsec = 250'000'000};
    return sigtimedwait(&signals_, nullptr, &patience);
  }

  void signal_all(int signal) const {
    for (const Child& child : children_) {
      if (child.pid != 0) kill(child.pid, signal);
    }
  }

  std::vector<Child> children_;
  sigset_t signals_{};
  sigset_t first_mask_{};
  bool stopping_ = false;
};

}  // namespace

std::vector<std::string> share_of_machine(size_t nodes) {
  const size_t cores_each = (usable_cores() + nodes - 1) / nodes;
  return {fmt::format("workers={}", cores_each), fmt::format("cpu_threads={}", cores_each + 1),
          fmt::format("node_memory_bytes={}", default_node_memory_bytes(nodes))};
}

void run_machine(const MachineOptions& options) {
  // Mistakes that every node would meet end the command, rather than each node again and again.
  const ServerSettings settings = ServerSettings::from(options.first.settings);
  HostAndPort::parse(options.first.address);
  std::ignore = Credentials(options.first.credentials);
  std::vector<NodeOptions> nodes = plan_nodes(options);
  if (nodes.size() == 1) run_node(nodes.front());
  set_up_logging(settings.log_format, settings.log_level,
                 std::string(host_of(options.first.address)));
  // Before the first node labels its folder, which would make this a machine of one.
  for (const NodeOptions& node : nodes) {
    std::ignore = capture([&] { posix::make_folder(node.folder); });
  }
  Supervisor(std::move(nodes)).run();
}

}  // namespace chunkwise
