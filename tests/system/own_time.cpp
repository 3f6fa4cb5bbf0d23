// Preloaded into the tests' nodes, so that a thread's clock leaves out the kernel's work for
// others.
//
// Linux keeps freed pages in a list for each core, up to hundreds of megabytes. The first thread to
// free a socket's buffers on that core hands the whole list back, and is charged for it. So a call
// on a socket counts for at most what its bytes could cost. A soft interrupt can hand the list
// back too, so a long turn of the main thread is excused its core's time in those, up to its own
// time in the kernel.
//
// A virtual machine gives its free memory back to the host, and the thread that next touches it is
// charged for the host's work. So the main thread's large copies count for at most what their bytes
// could cost, too. Everything else counts in full.
#include <dlfcn.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdint>
#include <cstdio>
#include <ctime>
#include <fstream>
#include <map>
#include <string>

namespace {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;
constexpr int64_t kMostPerCall = 1'000'000;
constexpr int64_t kMostPerByte = 4;            // Fresh memory costs up to 3 in a virtual machine.
constexpr int64_t kMostLeftOut = 200'000'000;  // Twice the longest that was seen.
constexpr int64_t kMostInSoftInterrupts = 50'000'000;  // The most that was traced is 44 ms.
constexpr int64_t kLongTurn = 25'000'000;
constexpr int64_t kBetweenCounts = 50'000'000;
constexpr size_t kLargeCopyBytes = 64 << 10;

[[gnu::tls_model("initial-exec")]] thread_local int64_t not_its_own = 0;
[[gnu::tls_model("initial-exec")]] thread_local bool is_measured = false;

template <typename Function>
Function* original(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

int read_clock(clockid_t clock, timespec* time) {
  static auto* const next = original<decltype(clock_gettime)>("clock_gettime");
  return next(clock, time);
}

int64_t read_clock(clockid_t clock) {
  timespec time{};
  read_clock(clock, &time);
  return (time.tv_sec * kNanosecondsPerSecond) + time.tv_nsec;
}

int64_t thread_time() {
  return read_clock(CLOCK_THREAD_CPUTIME_ID);
}

// With the soft interrupts that the thread was charged for.
int64_t time_in_kernel() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return (usage.ru_stime.tv_sec * kNanosecondsPerSecond) + (usage.ru_stime.tv_usec * 1000);
}

// By core. It is empty if the process has no descriptor left.
std::map<int, int64_t> time_in_soft_interrupts() {
  std::map<int, int64_t> times;
  std::ifstream file("/proc/stat");
  std::string line;
  std::getline(file, line);  // All cores together.
  int core = 0;
  long ticks = 0;  // NOLINT(google-runtime-int)
  while (std::getline(file, line) &&
         std::sscanf(line.c_str(), "cpu%d %*d %*d %*d %*d %*d %*d %ld", &core, &ticks) == 2) {
    times[core] = ticks * kNanosecondsPerSecond / sysconf(_SC_CLK_TCK);
  }
  return times;
}

// For the main thread, each time that it reads its clock.
void excuse_soft_interrupts() {
  static auto& counted = *new std::map<int, int64_t>;
  static int64_t counted_at = 0;
  static int64_t counted_in_kernel = 0;
  static int64_t last_reading = 0;
  const int64_t turn = thread_time() - not_its_own - last_reading;
  if (turn > kLongTurn || read_clock(CLOCK_MONOTONIC) - counted_at > kBetweenCounts) {
    std::map<int, int64_t> now = time_in_soft_interrupts();
    if (const int core = sched_getcpu();
        turn > kLongTurn && counted.contains(core) && now.contains(core)) {
      const int64_t most =
          std::min({turn - kLongTurn, time_in_kernel() - counted_in_kernel, kMostInSoftInterrupts});
      not_its_own += std::clamp<int64_t>(now[core] - counted[core], 0, most);
    }
    counted = std::move(now);
    counted_in_kernel = time_in_kernel();
    counted_at = read_clock(CLOCK_MONOTONIC);
  }
  last_reading = thread_time() - not_its_own;
}

void excuse_all_but(int64_t most, int64_t since) {
  not_its_own += std::clamp<int64_t>(thread_time() - since - most, 0, kMostLeftOut);
}

template <typename Source>
void* copied(void* (*given)(void*, Source, size_t, size_t), void* to, Source from, size_t bytes) {
  auto* volatile call = given;  // Or the compiler would turn it back into a call of memmove.
  if (bytes < kLargeCopyBytes || !is_measured) return call(to, from, bytes, bytes);
  const int64_t before = thread_time();
  call(to, from, bytes, bytes);
  excuse_all_but(kMostPerByte * static_cast<int64_t>(bytes), before);
  return to;
}

template <typename Function, typename... Arguments>
ssize_t charged(Function* call, Arguments... arguments) {
  const int64_t before = thread_time();
  const ssize_t bytes = call(arguments...);
  const int error = errno;
  excuse_all_but(kMostPerCall + (kMostPerByte * std::max<int64_t>(bytes, 0)), before);
  errno = error;
  return bytes;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

int clock_gettime(clockid_t clock, timespec* time) noexcept {
  if (clock != CLOCK_THREAD_CPUTIME_ID) return read_clock(clock, time);
  static thread_local const bool is_main = gettid() == getpid();
  is_measured = is_main;
  if (is_main) excuse_soft_interrupts();
  const int64_t own = thread_time() - not_its_own;
  *time = {own / kNanosecondsPerSecond, own % kNanosecondsPerSecond};
  return 0;
}

// The C library's own copies, by other names. Looking them up would itself copy.
void* library_move(void*, const void*, size_t, size_t) __asm__("__memmove_chk");
void* library_fill(void*, int, size_t, size_t) __asm__("__memset_chk");

void* memcpy(void* to, const void* from, size_t bytes) noexcept {
  return copied(library_move, to, from, bytes);
}

void* memmove(void* to, const void* from, size_t bytes) noexcept {
  return copied(library_move, to, from, bytes);
}

void* memset(void* to, int value, size_t bytes) noexcept {
  return copied(library_fill, to, value, bytes);
}

ssize_t recv(int socket, void* buffer, size_t size, int flags) {
  static auto* const next = original<decltype(recv)>("recv");
  return charged(next, socket, buffer, size, flags);
}

ssize_t send(int socket, const void* buffer, size_t size, int flags) {
  static auto* const next = original<decltype(send)>("send");
  return charged(next, socket, buffer, size, flags);
}

ssize_t recvmsg(int socket, msghdr* message, int flags) {
  static auto* const next = original<decltype(recvmsg)>("recvmsg");
  return charged(next, socket, message, flags);
}

ssize_t sendmsg(int socket, const msghdr* message, int flags) {
  static auto* const next = original<decltype(sendmsg)>("sendmsg");
  return charged(next, socket, message, flags);
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
