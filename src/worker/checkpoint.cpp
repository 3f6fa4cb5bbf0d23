#include "worker/checkpoint.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/rseq.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cstring>
#include <span>

#include "worker/heap.h"
#include "worker/messages.h"
#include "worker/page_restore.h"
#include "worker/pipe.h"
#include "worker/sandbox.h"

// NOLINTBEGIN(performance-no-int-to-ptr)
namespace chunkwise::worker {
namespace {

constexpr long kSealMappings = 462;  // SYS_mseal
constexpr size_t kOwnStackBytes = 64 << 10;
constexpr size_t kListingBytes = 32 << 20;
constexpr size_t kLeastGapBytes = 64 << 20;
constexpr int kPlain = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
constexpr uintptr_t kLastAddress = (uintptr_t{1} << 47) - kPageBytes;
constexpr uintptr_t kLastAddressOfFiveLevels = (uintptr_t{1} << 56) - kPageBytes;

CheckpointIndex& index = chunkwise_checkpoint_index;

Descriptor open_page_map() {
  return Descriptor(open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC));
}

char* map(uintptr_t address, size_t bytes, int protection, int flags, int file = -1) {
  void* const start = mmap(reinterpret_cast<void*>(address), bytes, protection, flags, file, 0);
  check_call(start == MAP_FAILED ? -1 : 0, "map memory for a checkpoint");
  return static_cast<char*>(start);
}

struct Mapping {
  Region region;
  bool is_private = false;
  bool is_stack = false;
  bool is_kernels = false;
};

// From a line of /proc/self/maps.
Mapping parse_mapping(std::string_view line) {
  Mapping mapping{};
  AddressRange& range = mapping.region.range;
  const char* next = std::from_chars(line.begin(), line.end(), range.begin, 16).ptr + 1;
  next = std::from_chars(next, line.end(), range.end, 16).ptr + 1;
  mapping.region.protection = (next[0] == 'r' ? PROT_READ : 0) | (next[1] == 'w' ? PROT_WRITE : 0) |
                              (next[2] == 'x' ? PROT_EXEC : 0);
  mapping.is_private = next[3] == 'p';
  mapping.region.is_anonymous = line.find('/') == line.npos;
  mapping.is_stack = mapping.region.is_anonymous && line.ends_with("[stack]");
  mapping.is_kernels = mapping.region.is_anonymous && line.find("[v") != line.npos;
  return mapping;
}

// It takes nothing from the heap, whose mappings would then change.
template <class Visit>
void for_each_mapping(std::span<char> buffer, Visit visit) {
  const Descriptor file(check_call(open("/proc/self/maps", O_RDONLY), "list the mappings"));
  size_t size = 0;
  while (const int count = check_call(read(file.get(), &buffer[size], buffer.size() - size),
                                      "list the mappings")) {
    size += count;
    CW_CHECK(size < buffer.size());
  }
  for (std::string_view rest(buffer.data(), size); !rest.empty();) {
    const std::string_view line = rest.substr(0, rest.find('\n'));
    rest.remove_prefix(line.size() + 1);
    if (const Mapping mapping = parse_mapping(line); mapping.region.range.end <= kLastAddress) {
      visit(mapping);
    }
  }
}

void add_region(const Region& region) {
  if (region.range.begin >= region.range.end) return;
  CW_CHECK(index.region_count < CheckpointIndex::kMostRegions);
  index.regions[index.region_count++] = region;
}

void add_gap(AddressRange gap) {
  if (gap.begin == gap.end) return;
  // Each gap costs every reset a call, and the kernel leaves one beside each large file.
  if (gap.begin != 0 && gap.end - gap.begin < kLeastGapBytes) {
    map(gap.begin, gap.end - gap.begin, PROT_NONE, kPlain | MAP_FIXED_NOREPLACE);
    return;
  }
  CW_CHECK(index.gap_count < CheckpointIndex::kMostGaps);
  index.gaps[index.gap_count++] = gap;
}

// `unsaved` are the parts of mappings that the checkpoint itself works in, in order.
void list_regions(std::span<char> buffer, std::span<const AddressRange> unsaved) {
  uintptr_t end = 0;
  for_each_mapping(buffer, [&](const Mapping& mapping) {
    Region rest = mapping.region;
    add_gap({std::exchange(end, rest.range.end), rest.range.begin});
    if (!mapping.is_private || mapping.is_kernels) return;
    for (const AddressRange& hole : unsaved) {
      if (hole.end <= rest.range.begin || hole.begin >= rest.range.end) continue;
      add_region({{rest.range.begin, hole.begin}, rest.protection, rest.is_anonymous});
      rest.range.begin = hole.end;
    }
    add_region(rest);
  });
  add_gap({end, kLastAddress});
}

// A sealed stack that grew would reach into a gap, so it gets all of its room now.
void fix_stack(std::span<char> buffer) {
  for_each_mapping(buffer, [](const Mapping& mapping) {
    const AddressRange stack = mapping.region.range;
    if (!mapping.is_stack) return;
    const uintptr_t bottom = stack.end - kStackBytes;
    map(bottom, stack.begin - bottom, PROT_READ | PROT_WRITE, kPlain | MAP_FIXED_NOREPLACE);
  });
}

// A handler of a fault could read the nonce from a signal's frame that was only partly written.
void install_handler() {
  std::ignore = signal(SIGSEGV, SIG_DFL);
  struct sigaction action{};
  action.sa_sigaction = chunkwise_restore_pages;
  action.sa_flags = SA_SIGINFO;
  // sigfillset would leave out the library's own signals.
  std::memset(&action.sa_mask, 0xff, sizeof action.sa_mask);
  check_call(sigaction(kResetSignal, &action, nullptr), "handle the reset signal");
}

void seal(int file) {
  check_call(fcntl(file, F_ADD_SEALS, F_SEAL_WRITE | F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL),
             "seal a checkpoint");
  close(file);
  uintptr_t begin = 0;
  for (const AddressRange& gap : std::span(index.gaps, index.gap_count)) {
    check_call(syscall(kSealMappings, begin, gap.begin - begin, 0), "seal the mappings");
    begin = gap.end;
  }
  check_call(syscall(kSealMappings, begin, kLastAddress - begin, 0), "seal the mappings");
}

// The memory is as it was. This is the rest of what a sandboxed process can change.
void undo_the_rest() {
  for (const AddressRange& gap : std::span(index.gaps, index.gap_count)) {
    CW_CHECK(munmap(reinterpret_cast<void*>(gap.begin), gap.end - gap.begin) == 0);
  }
  // It fails where the processor has no such addresses.
  munmap(reinterpret_cast<void*>(kLastAddress), kLastAddressOfFiveLevels - kLastAddress);
  CW_CHECK(close_range(kPageMapDescriptor + 1, ~0U, 0) == 0);
  // The rest of a message that a job has read a part of would pass for a new one.
  std::array<char, 1> byte{};
  iovec vector{byte.data(), byte.size()};
  msghdr header{.msg_iov = &vector, .msg_iovlen = 1};
  if (recvmsg(kPipeDescriptor, &header, MSG_DONTWAIT) >= 0 || errno != EAGAIN) {
    _exit(kExitNoCheckpoint);
  }
  const stack_t no_stack{.ss_flags = SS_DISABLE};
  CW_CHECK(sigaltstack(&no_stack, nullptr) == 0);
  const uint64_t no_signals = 0;
  CW_CHECK(syscall(SYS_rt_sigprocmask, SIG_SETMASK, &no_signals, nullptr, sizeof no_signals) == 0);
}

}  // namespace

bool supports_checkpoints() {
  if (__has_feature(address_sanitizer) || __has_feature(thread_sanitizer)) return false;
  return syscall(kSealMappings, 0, 0, 0) == 0 && can_scan_pages(open_page_map().get());
}

AtCheckpoint take_checkpoint() {
  // With restartable sequences, a job could have the kernel jump out of the reset into its code.
  CW_CHECK(__rseq_size == 0);
  start_new_heap();  // So that a turn touches few of the saved pages.
  install_handler();
  if (Descriptor page_map = open_page_map(); page_map.get() == kPageMapDescriptor) {
    page_map.release();
  } else {
    check_call(dup2(page_map.get(), kPageMapDescriptor), "open the page map");
  }
  const int file =
      check_call(memfd_create("chunkwise-checkpoint", MFD_ALLOW_SEALING), "make a checkpoint");
  char* const own_stack = map(0, kOwnStackBytes, PROT_READ | PROT_WRITE, kPlain);
  index.own_stack_top = std::bit_cast<uintptr_t>(own_stack + kOwnStackBytes);
  index.thread_pointer = std::bit_cast<uintptr_t>(__builtin_thread_pointer());

  // The listing is read into the place where the file is then mapped, so it has room for either.
  const size_t room = 2 * private_bytes_in(open_sizes(getpid())) + kListingBytes;
  char* const view = map(0, room, PROT_READ | PROT_WRITE, kPlain);
  index.saved = view;
  fix_stack({view, room});
  const auto range_of = [](const void* begin, size_t bytes) {
    return AddressRange{std::bit_cast<uintptr_t>(begin), std::bit_cast<uintptr_t>(begin) + bytes};
  };
  std::array unsaved{range_of(&index, sizeof index), range_of(own_stack, kOwnStackBytes),
                     range_of(view, room)};
  std::ranges::sort(unsaved, {}, &AddressRange::begin);
  list_regions({view, room}, unsaved);
  map(std::bit_cast<uintptr_t>(view), room, PROT_READ, MAP_PRIVATE | MAP_FIXED, file);

  const uint64_t nonce = chunkwise_save_pages(file);
  CW_CHECK(index.saved_bytes <= room);
  nonce == 0 ? seal(file) : undo_the_rest();
  return {nonce, index.saved_bytes};
}

}  // namespace chunkwise::worker

#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)
// The allocator makes memory writable again before it uses it again, though it has left it so. The
// kernel refuses even that for a sealed mapping.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int mprotect(void* start, size_t bytes, int protection) noexcept {
  const bool is_done = syscall(SYS_mprotect, start, bytes, protection) == 0;
  const bool is_sealed = errno == EPERM && chunkwise::worker::index.run_count > 0;
  return is_done || (is_sealed && protection == (PROT_READ | PROT_WRITE)) ? 0 : -1;
}
#endif
// NOLINTEND(performance-no-int-to-ptr)
