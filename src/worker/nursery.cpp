#include "worker/nursery.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sched.h>
#include <spawn.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <csignal>
#include <cstring>

#include "base/optimisation.h"
#include "base/probe.h"
#include "worker/allowance.h"
#include "worker/heap.h"
#include "worker/page_file.h"
#include "worker/watchdog.h"

namespace chunkwise::worker {
namespace {

constexpr Duration kExitWait = 2s;
// A reset takes under a millisecond of processor time, unless a job has blocked its signal.
constexpr Duration kResetWait = 500ms;
// The node holds a message as it came, decoded, and once more while it passes it on.
constexpr uint64_t kMemoryPerMessageByte = 6;
// Short jobs and pieces go on, however full the node is.
constexpr uint64_t kLeastAllowance = 1 << 20;
// Any number of children may be born with their zygote's allowance, so it is at most this part.
constexpr uint64_t kMemoryPerInheritedByte = 64;

// The zygote inherits nothing but its pipe and the node's standard error.
pid_t spawn_zygote(const Descriptor& pipe, const Interpreter& interpreter, bool portable_math) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  const absl::Cleanup release = [&] { posix_spawn_file_actions_destroy(&actions); };
  posix_spawn_file_actions_adddup2(&actions, pipe.get(), kPipeDescriptor);
  Launch launch = launch_of(interpreter);
  const bool has_runner = launch.runner >= 0;
  if (has_runner) posix_spawn_file_actions_adddup2(&actions, launch.runner, kRunnerDescriptor);
  posix_spawn_file_actions_addclosefrom_np(&actions,
                                           (has_runner ? kRunnerDescriptor : kPipeDescriptor) + 1);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  posix_spawn_file_actions_addchdir_np(&actions, "/");

  launch.variables.insert(
      launch.variables.end(),
      {"PYTHONHASHSEED=0", "TZ=UTC0", "LD_BIND_NOW=1",
       fmt::format("{}={}", kWithoutVariable, optimisations_switched_off()),
       portable_math ? "GLIBC_TUNABLES=glibc.pthread.rseq=0:glibc.cpu.hwcaps=-AVX,-AVX2,-FMA,-FMA4"
                     : "GLIBC_TUNABLES=glibc.pthread.rseq=0"});
  const auto pointers = [](std::vector<std::string>& texts) {
    std::vector<char*> all(texts.size() + 1);
    std::ranges::transform(texts, all.begin(), [](std::string& text) { return text.data(); });
    return all;
  };
  pid_t pid = 0;
  errno = posix_spawn(&pid, launch.program.c_str(), &actions, nullptr,
                      pointers(launch.arguments).data(), pointers(launch.variables).data());
  check_call(errno == 0 ? 0 : -1, "start the process that runs jobs");
  return pid;
}

// The start of what a child wrote to its standard error, made safe to show.
std::string last_words(const Descriptor& errors) {
  std::string text(600, '\0');
  text.resize(std::max<ssize_t>(0, read(errors.get(), text.data(), text.size())));
  std::ranges::replace_if(text, [](char c) { return c < ' ' || c > '~'; }, ' ');
  return text;
}

}  // namespace

Nursery::Child::Child(Nursery& nursery, Interpreter interpreter, uint64_t id, Descriptor pipe,
                      Descriptor errors)
    : nursery_(nursery),
      interpreter_(std::move(interpreter)),
      zygote_(nursery.zygotes_.at(interpreter_)),
      id_(id),
      pipe_(std::move(pipe)),
      errors_(std::move(errors)) {
  nursery_.children_[id_] = this;
  ++zygote_.children;
  pipe_.receive_at_most(nursery_.env_.memory().limit() / kMemoryPerMessageByte);
}

Nursery::Child::~Child() {
  nursery_.children_.erase(id_);
  --zygote_.children;
  zygote_.childless_since = nursery_.env_.now();
  if (!ended())
    zygote_.dying[id_] = std::max(resident_bytes(), interpreter_.has_packages ? 0 : zygote_.bytes);
  kill();
}

void Nursery::Child::measure() {
  resident_bytes_ = !born_ ? zygote_.bytes : ended() ? 0 : private_bytes_in(sizes_);
  if (!ended()) resident_bytes_ += saved_bytes_.value_or(0);
  if (!interpreter_.has_packages) return;
  // Packages take so much that a few dozen children would seem to fill a node.
  const uint64_t inherited = std::min(resident_bytes_, zygote_.bytes);
  uncopied_bytes_ = inherited - std::min(inherited, born_ ? faulted_bytes_of(born_->pid) : 0);
}

Task<> Nursery::Child::reach_checkpoint(uint64_t nonce) {
  if (nonce == 0 && saved_bytes_) co_return;
  const auto reached = decode<AtCheckpoint>(co_await receive());
  if (reached.nonce != nonce) throw Error(ErrorCode::kUnreachable, "a process was not reset");
  saved_bytes_ = reached.saved_bytes;
}

Task<> Nursery::Child::reset() {
  uint64_t nonce = 0;
  while (nonce == 0) {
    check_call(getrandom(&nonce, sizeof nonce, 0), "draw a nonce");
  }
  siginfo_t details{};
  details.si_signo = kResetSignal;
  details.si_code = SI_QUEUE;
  details.si_value = std::bit_cast<sigval>(nonce);
  check_call(syscall(SYS_pidfd_send_signal, handle_.get(), kResetSignal, &details, 0),
             "reset a process");
  co_await with_timeout(kResetWait, reach_checkpoint(nonce));
  // What it has written there would be shown to the next user if it crashed.
  while (!last_words(errors_).empty()) {
  }
  is_pristine_ = true;
  CW_PROBE("worker.reset");
}

uint64_t Nursery::Child::private_bytes() const {
  if (!born_) return 0;
  return resident_bytes_ - std::min(resident_bytes_, saved_bytes_.value_or(born_->inherited_bytes));
}

void Nursery::measure_all() {
  for (const auto& [id, child] : children_) {
    child->measure();
  }
}

void Nursery::allow_growth(uint64_t bytes) {
  ++looks_;
  const uint64_t each = std::max(kLeastAllowance, bytes / std::max<size_t>(children_.size(), 1));
  for (const auto& [id, child] : children_) {
    if (child->born_ && !child->ended() && !child->is_killed_)
      worker::allow_growth(child->born_->pid, each, looks_);
  }
  const uint64_t inherited = std::min(each, env_.memory().limit() / kMemoryPerInheritedByte);
  for (const auto& [interpreter, zygote] : zygotes_) {
    if (zygote.pid != 0) worker::allow_growth(zygote.pid, inherited, looks_);
  }
}

// A page that a child still shares with the zygote is counted twice, as it may be copied unseen.
uint64_t Nursery::resident_bytes() const {
  uint64_t bytes = dying_bytes();
  for (const auto& [interpreter, zygote] : zygotes_) {
    bytes += zygote.bytes;
  }
  for (const auto& [id, child] : children_) {
    bytes += child->resident_bytes();
  }
  return bytes;
}

uint64_t Nursery::dying_bytes() const {
  uint64_t sum = 0;
  for (const auto& [interpreter, zygote] : zygotes_) {
    for (const auto& [id, bytes] : zygote.dying) {
      sum += bytes;
    }
  }
  return sum;
}

bool Nursery::is_killing() const {
  return dying_bytes() > 0 || std::ranges::any_of(children_, [](const auto& entry) {
           return entry.second->is_killed_ && !entry.second->ended();
         });
}

void Nursery::Child::set_paused(bool is_paused) {
  if (std::exchange(is_paused_, is_paused) == is_paused) return;
  if (is_paused) CW_PROBE("worker.driver_paused");
  kill(is_paused ? SIGSTOP : SIGCONT);
}

Duration Nursery::Child::processor_time() const {
  clockid_t clock = 0;
  timespec time{};
  if (born_ && !ended() && clock_getcpuclockid(born_->pid, &clock) == 0)
    clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

void Nursery::Child::work_for(std::string user) {
  user_ = std::move(user);
  settle_priority();
}

bool Nursery::Child::belongs_in_background() const {
  return !user_.empty() && user_ == nursery_.background_user_;
}

void Nursery::Child::settle_priority() {
  const bool wanted = belongs_in_background();
  if (!born_ || ended() || wanted == in_background_) return;
  const sched_param none{};
  if (sched_setscheduler(born_->pid, wanted ? SCHED_IDLE : SCHED_OTHER, &none) == 0)
    in_background_ = wanted;
}

void Nursery::note_user(const std::string& user) {
  if (!last_user_.empty() && last_user_ != user) user_changed_ = env_.now();
  last_user_ = user;
}

bool Nursery::shares_children() const {
  return can_share_ && user_changed_ && env_.now() - *user_changed_ < settings_.worker_idle_time;
}

void Nursery::set_background_user(std::string user) {
  background_user_ = std::move(user);
  for (const auto& [id, child] : children_) {
    child->settle_priority();
  }
}

void Nursery::Child::kill(int signal) {
  if (ended()) return;
  if (signal == SIGKILL) is_killed_ = true;
  zygote_.orders.push_back({encode(ToZygote(Kill{id_, signal}))});
  zygote_.ordered.notify();
}

template <class T>
Task<T> Nursery::Child::explain_failure(Task<T> step) {
  Result<T> result = co_await step.outcome();
  if (result.ok() || result.error().code() != ErrorCode::kUnreachable) co_return result.take();
  const std::optional<int> status = co_await within(kExitWait, exit_status_.future());
  throw cause_of(status.value_or(0));
}

Task<> Nursery::Child::send(Bytes message, std::vector<Descriptor> descriptors) {
  is_pristine_ = false;
  return explain_failure(pipe_.send(nursery_.env_, std::move(message), std::move(descriptors)));
}

Task<Bytes> Nursery::Child::receive() {
  return explain_failure(pipe_.receive(nursery_.env_));
}

Error Nursery::Child::cause_of(int status) const {
  const Address& node = nursery_.env_.address();
  const std::string words = last_words(errors_);
  if (WIFSIGNALED(status) && (WTERMSIG(status) == SIGKILL || WTERMSIG(status) == SIGTERM)) {
    CW_PROBE("worker.killed");
    return {ErrorCode::kUnreachable,
            "the job's process on node {} was killed, perhaps because the machine is out of "
            "memory; submit the job again",
            node};
  }
  if (WIFEXITED(status) && WEXITSTATUS(status) == kExitNoCheckpoint) {
    return {ErrorCode::kUnreachable, "node {} could not make a process ready for the job: {}", node,
            words};
  }
  if (WIFSIGNALED(status) && WTERMSIG(status) == SIGBUS) {
    CW_PROBE("worker.unreadable_file");
    return {ErrorCode::kCorrupt, "node {} cannot read a part of a file from its disk", node};
  }
  if (WIFEXITED(status) && WEXITSTATUS(status) == kExitNoSandbox) {
    return {ErrorCode::kRefused, "node {} runs no jobs, because it cannot set up their sandbox: {}",
            node, words};
  }
  if (WIFEXITED(status) && WEXITSTATUS(status) == kExitArrowThread) {
    return {ErrorCode::kRefused,
            "a job may not start processes or threads, as Arrow does here; pass use_threads=False, "
            "or make that table in the client"};
  }
  if (WIFEXITED(status) && WEXITSTATUS(status) == kExitNoMemoryExplained) {
    return {ErrorCode::kOutOfMemory, "{}", words};
  }
  if (WIFEXITED(status) && WEXITSTATUS(status) == kExitNoMemory) {
    return {ErrorCode::kOutOfMemory,
            "the job needs more than job_memory_bytes ({} MiB) on node {}; keep less, or raise it",
            nursery_.settings_.job_memory_bytes >> 20, node};
  }
  if (WIFEXITED(status) && WEXITSTATUS(status) == kExitStuck) {
    CW_PROBE("worker.stuck");
    return {ErrorCode::kLimitExceeded, "a piece spent more than {} s on one record",
            kMostSecondsPerRecord};
  }
  // A driver that cannot take another job leaves by itself.
  if (status != 0) CW_PROBE("worker.crashed");
  return {ErrorCode::kInternal,
          "the job's process on node {} crashed ({}){}{}",
          node,
          WIFSIGNALED(status) ? std::string(sigdescr_np(WTERMSIG(status)) ?: "a signal")
                              : fmt::format("exit status {}", WEXITSTATUS(status)),
          words.empty() ? "" : ": ",
          words};
}

Nursery::~Nursery() {
  CW_CHECK(children_.empty());
  for (auto& [interpreter, zygote] : zygotes_) {
    stop(zygote);
  }
}

std::unique_ptr<Nursery::Child> Nursery::fork(Role role, const Interpreter& interpreter,
                                              bool is_paged) {
  Zygote& zygote = zygotes_[interpreter];
  if (zygote.pid == 0) start(zygote, interpreter);
  auto [ours, theirs] = Pipe::connect();
  std::array<int, 2> errors{};
  check_call(pipe2(errors.data(), O_CLOEXEC | O_NONBLOCK), "make a pipe");
  PageFile pages = is_paged ? make_page_file(settings_, page_bytes()) : PageFile();
  // A checkpoint would copy all that the packages take.
  const bool is_shared = !is_paged && !interpreter.has_packages && shares_children();
  Order& order = zygote.orders.emplace_back();
  order.message = encode(
      ToZygote(Fork{++last_child_, role, settings_.job_memory_bytes, pages.bytes, is_shared}));
  order.descriptors.push_back(std::move(theirs));
  order.descriptors.emplace_back(errors[1]);
  if (pages.bytes > 0) order.descriptors.push_back(std::move(pages.file));
  zygote.ordered.notify();
  // Or any number could be forked between two looks, with the node seeming no fuller.
  if (!interpreter.has_packages) env_.memory().note_use(env_.memory().used() + zygote.bytes);
  auto child = std::make_unique<Child>(*this, interpreter, last_child_, std::move(ours),
                                       Descriptor(errors[0]));
  child->page_bytes_ = pages.bytes;
  child->is_shared_ = is_shared;
  return child;
}

uint64_t Nursery::page_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [id, child] : children_) {
    bytes += child->page_bytes_;
  }
  return bytes;
}

void Nursery::retire_zygotes(const std::function<bool(const Interpreter&)>& is_current) {
  for (auto& [interpreter, zygote] : zygotes_) {
    const bool is_unused = interpreter.has_packages && zygote.children == 0;
    const bool is_due = env_.memory().is_tight() ||
                        env_.now() - zygote.childless_since > settings_.worker_idle_time;
    if (!is_current(interpreter) || (is_unused && is_due)) stop(zygote);
  }
  std::erase_if(zygotes_, [](const auto& entry) {
    return entry.second.pid == 0 && entry.second.children == 0;
  });
}

void Nursery::start(Zygote& zygote, const Interpreter& interpreter) {
  zygote.tasks.cancel();
  auto [ours, theirs] = Pipe::connect();
  zygote.pid = spawn_zygote(theirs, interpreter, settings_.portable_math);
  zygote.pipe.emplace(std::move(ours));
  zygote.tasks.spawn(supervise(zygote, send_orders(zygote)));
  zygote.tasks.spawn(supervise(zygote, receive_news(zygote)));
}

// Its children die with it.
void Nursery::stop(Zygote& zygote) {
  if (zygote.pid == 0) return;
  zygote.tasks.cancel();
  kill(zygote.pid, SIGKILL);
  waitpid(std::exchange(zygote.pid, 0), nullptr, 0);
  zygote.orders.clear();
  zygote.dying.clear();
  for (const auto& [id, child] : children_) {
    if (&child->zygote_ == &zygote) child->exit_status_.set(SIGKILL);
  }
}

Task<> Nursery::supervise(Zygote& zygote, Task<> loop) {
  co_await loop.outcome();
  CW_PROBE("worker.zygote_lost");
  stop(zygote);
}

Task<> Nursery::send_orders(Zygote& zygote) {
  while (true) {
    co_await zygote.ordered.wait();
    while (!zygote.orders.empty()) {
      Order order = std::move(zygote.orders.front());
      zygote.orders.pop_front();
      co_await zygote.pipe->send(env_, std::move(order.message), std::move(order.descriptors));
    }
  }
}

Task<> Nursery::receive_news(Zygote& zygote) {
  while (true) {
    const auto news = decode<FromZygote>(co_await zygote.pipe->receive(env_));
    const auto child = children_.find(std::visit([](auto each) { return each.child; }, news));
    if (child == children_.end()) {
      if (const auto* exited = std::get_if<Exited>(&news)) zygote.dying.erase(exited->child);
      continue;
    }
    if (const auto* exited = std::get_if<Exited>(&news)) {
      child->second->exit_status_.set(exited->status);
    } else {
      child->second->born_ = std::get<Born>(news);
      zygote.bytes = child->second->born_->inherited_bytes;
      child->second->sizes_ = open_sizes(child->second->born_->pid);
      if (child->second->is_shared_) {
        child->second->handle_ =
            Descriptor(static_cast<int>(syscall(SYS_pidfd_open, child->second->born_->pid, 0)));
      }
      child->second->settle_priority();
    }
  }
}

}  // namespace chunkwise::worker
