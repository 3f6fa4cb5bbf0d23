#include "worker/zygote.h"

#include <Python.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>
#include <map>
#include <ranges>

#include "cpython/embed.h"
#include "cpython/packages.h"
#include "driver/driver.h"
#include "driver/guard/opened_files.h"
#include "driver/guard/traces.h"
#include "frontend/memory_alarm.h"
#include "io/paging.h"
#include "worker/allowance.h"
#include "worker/checkpoint.h"
#include "worker/children.h"
#include "worker/heap.h"
#include "worker/messages.h"
#include "worker/page_file.h"
#include "worker/path_screen.h"
#include "worker/rehearsal.h"
#include "worker/sandbox.h"
#include "worker/watchdog.h"

namespace chunkwise {
namespace worker {
namespace {

// Writes and heartbeats come first, then drivers, which do little but hold up whole rounds.
constexpr int kDriverNiceness = 3;
constexpr int kWorkerExtraNiceness = 3;
// The allocator reserves address space in large steps, so the kernel's limit is only a backstop for
// the node's watch on what is really used.
constexpr uint64_t kAddressSlack = 128 << 20;

[[noreturn]] void die(int status, std::string_view last_words) {
  std::ignore = write(STDERR_FILENO, last_words.data(), last_words.size());
  _exit(status);
}

Descriptor watch_children() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGCHLD);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  return Descriptor(check_call(signalfd(-1, &signals, SFD_NONBLOCK), "watch children"));
}

// CPython maps the memory for those itself.
void page_small_objects_to(std::span<const char> mapping) {
  static const std::span<const char> file = mapping;
  static PyObjectArenaAllocator before;
  PyObject_GetArenaAllocator(&before);
  PyObjectArenaAllocator paged{nullptr, [](void*, size_t size) { return std::malloc(size); },
                               [](void*, void* memory, size_t size) {
                                 memory >= file.data() && memory < file.data() + file.size()
                                     ? std::free(memory)
                                     : before.free(before.ctx, memory, size);
                               }};
  PyObject_SetArenaAllocator(&paged);
}

class Zygote {
 public:
  // Returns by throwing, when the node hangs up.
  void serve() {
    std::array<pollfd, 2> sources{{{node_.descriptor(), POLLIN}, {exits_.get(), POLLIN}}};
    while (true) {
      if (!node_.has_message()) {
        if (poll(sources.data(), sources.size(), -1) < 0) continue;
        if (sources[1].revents != 0) reap();
        if (sources[0].revents == 0) continue;
      }
      std::visit([this](const auto& order) { obey(order); }, decode<ToZygote>(node_.receive_now()));
    }
  }

 private:
  void obey(const Fork& order) {
    const Descriptor pipe = node_.take_descriptor();
    const Descriptor errors = node_.take_descriptor();
    const PageFile pages{order.page_bytes > 0 ? node_.take_descriptor() : Descriptor(),
                         order.page_bytes};
    before_fork();
    const pid_t pid = fork();
    if (pid == 0) run_child(order, pipe, errors, pages);
    after_fork_in_parent();
    if (pid > 0) {
      children_[order.child] = pid;
      node_.send_now(
          encode(FromZygote(Born{order.child, pid, private_bytes_in(open_sizes(pid_))})));
    } else {
      node_.send_now(encode(FromZygote(Exited{order.child, SIGKILL})));
    }
  }

  // A child that is listed has not been reaped, so its pid is still its own.
  void obey(const Kill& order) {
    if (const auto child = children_.find(order.child); child != children_.end()) {
      kill(child->second, order.signal);
    }
  }

  void reap() {
    signalfd_siginfo signal{};
    std::ignore = read(exits_.get(), &signal, sizeof signal);
    int status = 0;
    for (pid_t pid = 0; (pid = waitpid(-1, &status, WNOHANG)) > 0;) {
      const auto child =
          std::ranges::find(children_, pid, &decltype(children_)::value_type::second);
      node_.send_now(encode(FromZygote(Exited{child->first, status})));
      children_.erase(child);
    }
  }

  [[noreturn]] void run_child(const Fork& order, const Descriptor& pipe, const Descriptor& errors,
                              const PageFile& pages) {
    dup2(errors.get(), STDERR_FILENO);
    dup2(pipe.get(), kPipeDescriptor);
    try {
      if (pages.bytes > 0) page_small_objects_to(page_heap_to(pages));
      prepare(order.role);
    } catch (const Error& error) {
      die(kExitNoSandbox, error.what());
    }
    if (!order.is_shared) keep_freed_memory();
    after_fork_in_child();
    try {
      Pipe node{Descriptor(kPipeDescriptor)};
      const auto serve = order.role == Role::kDriver ? serve_as_driver : serve_as_worker;
      serve(node, order,
            [&] { order.is_shared ? confine_and_share(order, node) : confine(order); });
      _exit(0);
    } catch (const std::bad_alloc&) {
      _exit(kExitNoMemory);
    } catch (const std::exception& error) {
      die(1, error.what());
    }
  }

  void prepare(Role role) const {
    const bool is_worker = role == Role::kWorker;
    prctl(PR_SET_NAME, is_worker ? "cw-worker" : "cw-driver");
    if (is_worker) std::ignore = nice(kWorkerExtraNiceness);
    check_call(prctl(PR_SET_PDEATHSIG, SIGKILL), "tie the process to its parent");
    if (getppid() != pid_) _exit(1);
    if (!is_worker) install_memory_alarm(kExitNoMemoryExplained);
  }

  void confine(const Fork& order) {
    const bool is_worker = order.role == Role::kWorker;
    try {
      if (is_worker) start_watchdog();
      keep_to_allowance(order.role);
      sandbox_->enter({.bytes = order.memory_bytes + kAddressSlack, .maps_data = is_worker},
                      order.is_shared);
      // The sandbox's own descriptor goes last; the others may be other jobs' pipes.
      const int last_kept = order.is_shared ? kPageMapDescriptor : kPipeDescriptor;
      check_call(close_range(last_kept + 1, ~0U, 0), "close descriptors");
    } catch (const Error& error) {
      die(kExitNoSandbox, error.what());
    }
  }

  void confine_and_share(const Fork& order, Pipe& node) {
    Result<AtCheckpoint> reached = capture(take_checkpoint);
    if (!reached.ok()) die(kExitNoCheckpoint, reached.error().what());
    keep_freed_memory();
    if (reached->nonce == 0) {
      confine(order);
    } else {
      expect_warm_files();
      count_growth_from_now(order.role);
    }
    node.send_now(encode(*reached));
  }

  pid_t pid_ = getpid();
  Pipe node_{Descriptor(kPipeDescriptor)};
  Descriptor exits_ = watch_children();
  Result<Sandbox> sandbox_ = capture([] { return Sandbox(); });  // A failure is told to each job.
  std::map<uint64_t, pid_t> children_;
};

// `arguments` are those after kZygoteArgument.
void load_python(std::span<char* const> arguments) {
  std::vector<std::string> folders;
  for (const char* list : arguments | std::views::drop(1)) {
    folders = absl::StrSplit(list, ':', absl::SkipEmpty());
    readable_folders.insert(readable_folders.end(), folders.begin(), folders.end());
  }
  start_python(arguments.empty() ? nullptr : arguments.front());
  if (arguments.size() == 3) load_packages(folders);
  prepare_driver();
  rehearse();
  if (!has_packages()) watch_shared_objects();
  OpenedFiles::until();  // Its children need not answer for what it has read.
}

}  // namespace
}  // namespace worker

void run_zygote_if_asked(int argc, char** argv) {
  worker::keep_freed_memory();
  if (argc < 2 || argv[1] != worker::kZygoteArgument) return;
  prctl(PR_SET_NAME, "cw-zygote");
  std::ignore = nice(worker::kDriverNiceness);
  // When the machine runs out of memory, job code goes before any node.
  std::ofstream("/proc/self/oom_score_adj") << 1000;
  // Memory that was due to be given back at a checkpoint would be given back after every reset.
  worker::keep_freed_memory(0ms);
  try {
    worker::load_python({argv + 2, argv + argc});
    worker::Zygote().serve();
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kUnreachable) worker::die(1, error.what());
  }
  _exit(0);
}

}  // namespace chunkwise

// Where pybind11 cannot allocate an object, it asserts that no MemoryError has been set.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-inconsistent-declaration-parameter-name)
extern "C" void __assert_fail(const char* condition, const char* file, unsigned line,
                              const char* function) noexcept {
  if (std::strstr(function, "pybind11_fail") != nullptr &&
      PyErr_ExceptionMatches(PyExc_MemoryError) != 0)
    _exit(chunkwise::worker::kExitNoMemory);
  dprintf(STDERR_FILENO, "%s:%u: %s: assertion `%s' failed\n", file, line, function, condition);
  std::abort();
}
