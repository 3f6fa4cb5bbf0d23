// Preloaded into the tests' nodes, so that a thread's clock leaves out the kernel's work for
// others.
//
// Linux keeps freed pages in a list for each core, up to hundreds of megabytes. The first thread to
// free a socket's buffers on that core hands the whole list back, and is charged for it. So a call
// on a socket counts for at most what its bytes could cost. Everything else counts in full.
#include <dlfcn.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <cstdint>
#include <ctime>

namespace {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;
constexpr int64_t kMostPerCall = 1'000'000;
constexpr int64_t kMostPerByte = 4;            // Fresh memory costs up to 3 in a virtual machine.
constexpr int64_t kMostLeftOut = 200'000'000;  // Twice the longest that was seen.

thread_local int64_t not_its_own = 0;

template <typename Function>
Function* original(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

int read_clock(clockid_t clock, timespec* time) {
  static auto* const next = original<decltype(clock_gettime)>("clock_gettime");
  return next(clock, time);
}

int64_t thread_time() {
  timespec time{};
  read_clock(CLOCK_THREAD_CPUTIME_ID, &time);
  return (time.tv_sec * kNanosecondsPerSecond) + time.tv_nsec;
}

template <typename Function, typename... Arguments>
ssize_t charged(Function* call, Arguments... arguments) {
  const int64_t before = thread_time();
  const ssize_t bytes = call(arguments...);
  const int error = errno;
  const int64_t most = kMostPerCall + (kMostPerByte * std::max<int64_t>(bytes, 0));
  not_its_own += std::clamp<int64_t>(thread_time() - before - most, 0, kMostLeftOut);
  errno = error;
  return bytes;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

int clock_gettime(clockid_t clock, timespec* time) noexcept {
  if (clock != CLOCK_THREAD_CPUTIME_ID) return read_clock(clock, time);
  const int64_t own = thread_time() - not_its_own;
  *time = {own / kNanosecondsPerSecond, own % kNanosecondsPerSecond};
  return 0;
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
