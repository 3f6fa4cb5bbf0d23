#include "worker/allowance.h"

#include <absl/cleanup/cleanup.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <ctime>

#include "worker/checkpoint.h"
#include "worker/pipe.h"

namespace chunkwise::worker {
namespace {

constexpr int kTickSignal = kResetSignal + 1;
// The kernel rounds it up to its own tick, which is usually 4 ms.
constexpr timespec kTick{.tv_nsec = 1'000'000};
constexpr long kFirstNapNanoseconds = 200'000;
constexpr long kLongestNapNanoseconds = 20'000'000;
// The low bits of an allowance tell the looks apart. They are zero in a limit that `ulimit` has
// set.
constexpr rlim_t kLookMask = 1023;

// Neither ever falls. The sandbox shows a process nothing more exact.
struct Marks {
  uint64_t faulted = 0;
  uint64_t peak = 0;  // It sees huge pages, but mapped files too, so a worker goes without.

  uint64_t bytes_since(const Marks& earlier) const {
    return std::max(faulted - earlier.faulted, peak - earlier.peak);
  }
};

std::atomic<bool> is_counting = false;
bool counts_peak = false;
rlim_t allowance = 0;
Marks at_allowance;
Marks at_last_tick;

Marks read_marks() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return {static_cast<uint64_t>(usage.ru_minflt) * getpagesize(),
          counts_peak ? static_cast<uint64_t>(usage.ru_maxrss) << 10 : 0};
}

rlimit read_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_RSS, &limit);
  return limit;
}

void on_tick(int /*signal*/) {
  if (!is_counting) return;
  const absl::Cleanup restore = [earlier = errno] { errno = earlier; };
  const Marks now = read_marks();
  const Marks before = std::exchange(at_last_tick, now);
  // The node may have looked at any time since the last tick.
  if (const rlim_t latest = read_limit().rlim_cur; std::exchange(allowance, latest) != latest) {
    at_allowance = before;
  }
  if ((allowance & kLookMask) == 0 || now.bytes_since(at_allowance) <= allowance) return;
  for (timespec nap{.tv_nsec = kFirstNapNanoseconds}; read_limit().rlim_cur == allowance;) {
    nanosleep(&nap, nullptr);
    nap.tv_nsec = std::min(nap.tv_nsec + (nap.tv_nsec / 8), kLongestNapNanoseconds);
  }
}

}  // namespace

void allow_growth(pid_t pid, uint64_t bytes, uint64_t look) {
  static const rlim_t most = read_limit().rlim_max;
  const rlim_t rounded = std::min<rlim_t>(bytes, most - std::min(most, kLookMask)) & ~kLookMask;
  const rlimit limit{.rlim_cur = rounded + 1 + (look % kLookMask), .rlim_max = most};
  prlimit(pid, RLIMIT_RSS, &limit, nullptr);  // It may have ended.
}

void keep_to_allowance(Role role) {
  struct sigaction action{};
  action.sa_flags = SA_RESTART;
  action.sa_handler = on_tick;
  sigfillset(&action.sa_mask);
  check_call(sigaction(kTickSignal, &action, nullptr), "handle the signal to check memory");
  sigevent event{.sigev_signo = kTickSignal, .sigev_notify = SIGEV_SIGNAL};
  timer_t timer{};
  const itimerspec each_tick{.it_interval = kTick, .it_value = kTick};
  check_call(timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &timer), "make a timer");
  check_call(timer_settime(timer, 0, &each_tick, nullptr), "start a timer");
  count_growth_from_now(role);
}

void count_growth_from_now(Role role) {
  counts_peak = role == Role::kDriver;
  at_allowance = at_last_tick = read_marks();
  is_counting = true;
}

}  // namespace chunkwise::worker
