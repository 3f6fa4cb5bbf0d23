#include "worker/sandbox.h"

#include <asm/prctl.h>
#include <fcntl.h>
#include <linux/landlock.h>
#include <linux/seccomp.h>
#include <seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <memory>

#include "worker/checkpoint.h"
#include "worker/path_screen.h"
#include "worker/pipe.h"

namespace chunkwise::worker {
namespace {

constexpr std::array kFreeCalls{"brk",
                                "clock_getres",
                                "clock_gettime",
                                "clock_nanosleep",
                                "close",
                                "close_range",
                                "exit",
                                "exit_group",
                                "fstat",
                                "futex",
                                "getcwd",
                                "getdents64",
                                "getegid",
                                "geteuid",
                                "getgid",
                                "getpid",
                                "getrandom",
                                "gettid",
                                "gettimeofday",
                                "getuid",
                                "lseek",
                                "mprotect",
                                "mremap",
                                "munmap",
                                "poll",
                                "pread64",
                                "read",
                                "recvmsg",
                                "restart_syscall",
                                "rt_sigaction",
                                "rt_sigprocmask",
                                "rt_sigreturn",
                                "sched_yield",
                                "sendmsg",
                                "sigaltstack",
                                "sysinfo",
                                "uname",
                                "write",
                                "writev"};

Descriptor make_file_rules() {
  // Every right of Landlock's first version. Later ones concern calls that seccomp denies.
  const landlock_ruleset_attr handled{.handled_access_fs = (LANDLOCK_ACCESS_FS_MAKE_SYM << 1) - 1};
  Descriptor rules(check_call(
      syscall(SYS_landlock_create_ruleset, &handled, sizeof handled.handled_access_fs, 0),
      "use Landlock (it needs Linux 5.13 or later, with landlock in the lsm= boot option)"));
  for (const std::string& path : readable_folders) {
    const Descriptor folder(open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
    if (!folder) continue;
    const landlock_path_beneath_attr rule{
        .allowed_access = LANDLOCK_ACCESS_FS_READ_FILE | LANDLOCK_ACCESS_FS_READ_DIR,
        .parent_fd = folder.get()};
    check_call(syscall(SYS_landlock_add_rule, rules.get(), LANDLOCK_RULE_PATH_BENEATH, &rule, 0),
               "add a Landlock rule");
  }
  return rules;
}

scmp_arg_cmp masked(unsigned argument, uint64_t mask, uint64_t value) {
  return {argument, SCMP_CMP_MASKED_EQ, mask, value};
}

using Conditions = std::vector<scmp_arg_cmp>;

void add_rule(scmp_filter_ctx filter, uint32_t action, const char* name,
              const Conditions& conditions) {
  CW_CHECK(seccomp_rule_add_array(filter, action, seccomp_syscall_resolve_name(name),
                                  conditions.size(), conditions.data()) == 0);
}

void add_call_rules(scmp_filter_ctx filter) {
  const auto allow = [&](const char* name, const Conditions& conditions = {}) {
    add_rule(filter, SCMP_ACT_ALLOW, name, conditions);
  };
  const auto screen = [&](const char* name, Conditions conditions = {}) {
    conditions.push_back({5, SCMP_CMP_EQ, kScreened});
    allow(name, conditions);
    conditions.back().op = SCMP_CMP_NE;
    add_rule(filter, SCMP_ACT_TRAP, name, conditions);
  };
  for (const char* name : kFreeCalls) {
    allow(name);
  }
  allow("getrusage");
  allow("pipe2");  // Harmless, and UndefinedBehaviorSanitizer tests addresses with it.
  screen("access");
  screen("faccessat");
  screen("stat");  // As conda's programs call it.
  screen("lstat");
  screen("openat", {masked(2, O_ACCMODE | O_CREAT | O_TRUNC, O_RDONLY)});
  screen("newfstatat", {masked(3, AT_EMPTY_PATH, 0)});
  allow("newfstatat", {masked(3, AT_EMPTY_PATH, AT_EMPTY_PATH)});  // As fstat.
  // Shared anonymous memory and stacks would escape the memory limit.
  allow("mmap", {masked(3, MAP_SHARED | MAP_GROWSDOWN, 0)});
  allow("mmap", {masked(3, MAP_ANONYMOUS | MAP_GROWSDOWN, 0)});
  for (const int advice : {MADV_DONTNEED, MADV_FREE, MADV_HUGEPAGE, MADV_SEQUENTIAL, MADV_WILLNEED,
                           MADV_POPULATE_READ}) {
    allow("madvise", {masked(2, UINT32_MAX, advice)});
  }
  // Other commands can signal a process or lock a file.
  for (const int command : {F_GETFD, F_SETFD, F_GETFL}) {
    allow("fcntl", {masked(1, UINT32_MAX, command)});
  }
  allow("prlimit64", {masked(0, UINT32_MAX, 0), masked(2, UINT64_MAX, 0)});
  // For a reset.
  allow("ioctl",
        {masked(0, UINT32_MAX, kPageMapDescriptor), masked(1, UINT32_MAX, kScanPagesRequest)});
  allow("arch_prctl", {masked(0, UINT32_MAX, ARCH_SET_FS)});
}

void add_checkpoint_rules(scmp_filter_ctx filter) {
  const auto refuse = [&](const char* name, scmp_arg_cmp condition) {
    add_rule(filter, SCMP_ACT_ERRNO(EPERM), name, {condition});
  };
  refuse("rt_sigaction", {1, SCMP_CMP_NE, 0});
  // Another file would take the descriptor's place.
  for (uint64_t descriptor = 0; descriptor <= kPageMapDescriptor; ++descriptor) {
    refuse("close", masked(0, UINT32_MAX, descriptor));
    refuse("close_range", masked(0, UINT32_MAX, descriptor));
  }
  // A privileged process would find physical addresses there.
  refuse("read", masked(0, UINT32_MAX, kPageMapDescriptor));
  refuse("pread64", masked(0, UINT32_MAX, kPageMapDescriptor));
  // These would outlast a reset, and cut the mappings into so many that no more could be made.
  for (const int advice : {MADV_HUGEPAGE, MADV_SEQUENTIAL}) {
    refuse("madvise", masked(2, UINT32_MAX, advice));
  }
  // The kernel keeps the end of that heap. This is how the call says that there is no room.
  add_rule(filter, SCMP_ACT_ERRNO(0), "brk", {});
}

std::vector<sock_filter> make_filter(uint32_t otherwise, void (*add_rules)(scmp_filter_ctx)) {
  const std::unique_ptr<void, decltype(&seccomp_release)> filter(seccomp_init(otherwise),
                                                                 seccomp_release);
  CW_CHECK(filter != nullptr);
  add_rules(filter.get());
  const Descriptor file(check_call(memfd_create("filter", MFD_CLOEXEC), "make a memory file"));
  CW_CHECK(seccomp_export_bpf(filter.get(), file.get()) == 0);
  const int size = check_call(lseek(file.get(), 0, SEEK_END), "size the seccomp filter");
  std::vector<sock_filter> program(size / sizeof(sock_filter));
  CW_CHECK(pread(file.get(), program.data(), size, 0) == size);
  return program;
}

void set_limit(__rlimit_resource resource, uint64_t value) {
  rlimit limit{};
  check_call(getrlimit(resource, &limit), "read a limit");
  limit.rlim_cur = limit.rlim_max = std::min<uint64_t>(value, limit.rlim_max);
  check_call(setrlimit(resource, &limit), "set a limit");
}

void limit_memory(MemoryLimit limit) {
  const Descriptor file(check_call(open("/proc/self/statm", O_RDONLY | O_CLOEXEC), "open statm"));
  std::array<char, 256> text{};
  check_call(read(file.get(), text.data(), text.size() - 1), "read statm");
  std::array<uint64_t, 6> pages{};  // The first is all memory, and the last is writable memory.
  char* position = text.data();
  for (uint64_t& number : pages) {
    number = std::strtoull(position, &position, 10);
  }
  const auto page_bytes = static_cast<uint64_t>(getpagesize());
  set_limit(RLIMIT_DATA, pages.back() * page_bytes + limit.bytes);
  if (!limit.maps_data) set_limit(RLIMIT_AS, pages.front() * page_bytes + limit.bytes);
}

void apply(const std::vector<sock_filter>& filter) {
  const sock_fprog program{static_cast<uint16_t>(filter.size()),
                           const_cast<sock_filter*>(filter.data())};
  check_call(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, 0, &program), "enter seccomp");
}

}  // namespace

Sandbox::Sandbox()
    : file_rules_(make_file_rules()),
      call_filter_(make_filter(SCMP_ACT_ERRNO(EPERM), add_call_rules)),
      checkpoint_filter_(make_filter(SCMP_ACT_ALLOW, add_checkpoint_rules)) {}

void Sandbox::enter(MemoryLimit limit, bool has_checkpoint) const {
  limit_memory(limit);
  set_limit(RLIMIT_CORE, 0);
  set_limit(RLIMIT_STACK, kStackBytes);
  set_limit(RLIMIT_FSIZE, 0);
  // The read that ends one message may bring the next one's descriptors too.
  set_limit(RLIMIT_NOFILE, 3 * kMaxDescriptorsPerMessage);
  check_call(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "give up privileges");
  check_call(syscall(SYS_landlock_restrict_self, file_rules_.get(), 0), "enter Landlock");
  install_path_screen();
  if (has_checkpoint) apply(checkpoint_filter_);
  apply(call_filter_);
}

}  // namespace chunkwise::worker
