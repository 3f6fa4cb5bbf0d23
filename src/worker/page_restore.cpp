#include "worker/page_restore.h"

#include <emmintrin.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include "worker/checkpoint.h"
#include "worker/messages.h"

// Nothing here may go through a table of addresses or the thread's own variables.
#define CW_BARE __attribute__((no_builtin, no_stack_protector, no_sanitize("address", "undefined")))

// NOLINTBEGIN(performance-no-int-to-ptr)
namespace chunkwise::worker {

CheckpointIndex chunkwise_checkpoint_index;

static_assert(offsetof(CheckpointIndex, own_stack_top) == 8 &&
              offsetof(CheckpointIndex, saved_stack_pointer) == 16 &&
              offsetof(siginfo_t, si_value) == 24);

// Saving is like a call that returns twice: the registers that it must keep are on the saved stack.
// The kernel has cleared the vector registers for the handler, which uses the lower 16 again.
asm(R"(
  .pushsection .text
  .globl chunkwise_save_pages, chunkwise_restore_pages
chunkwise_save_pages:
  .irp name, rbx, rbp, r12, r13, r14, r15
  push %\name
  .endr
  mov %rsp, chunkwise_checkpoint_index+16(%rip)
  mov chunkwise_checkpoint_index+8(%rip), %rsp
  call chunkwise_move_pages_to_file
  xor %ebx, %ebx
  jmp 1f
chunkwise_restore_pages:
  mov 24(%rsi), %rbx
  mov chunkwise_checkpoint_index+8(%rip), %rsp
  pushq $0x202
  popfq
  mov %rbx, %rdi
  call chunkwise_copy_pages_back
1:
  mov %rbx, %rax
  .irp name, ecx, edx, esi, edi, r8d, r9d, r10d, r11d
  xor %\name, %\name
  .endr
  .irp number, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
  pxor %xmm\number, %xmm\number
  .endr
  mov chunkwise_checkpoint_index+16(%rip), %rsp
  .irp name, r15, r14, r13, r12, rbp, rbx
  pop %\name
  .endr
  ret
  .popsection
)");

namespace {

constexpr long kSetThreadPointer = 0x1002;  // ARCH_SET_FS
// One reset in this many gives up the pages that the last turn did not change. Otherwise all would
// go through whatever the largest job had touched.
constexpr uint64_t kResetsPerTrim = 16;
// And one in this many gives up all, so that pages which were only read do not add up either.
constexpr uint64_t kResetsPerDiscard = 512;
constexpr size_t kWideGapBytes = 256 << 10;

template <class... Arguments>
CW_BARE long call_kernel(long number, Arguments... arguments) {
  // NOLINTNEXTLINE(google-readability-casting): they are pointers and numbers.
  const long given[] = {(long)arguments...};
  constexpr size_t kLast = sizeof...(arguments) - 1;
  register const long fourth asm("r10") = kLast < 3 ? 0 : given[kLast < 3 ? 0 : 3];
  register const long fifth asm("r8") = kLast < 4 ? 0 : given[kLast < 4 ? 0 : 4];
  register const long sixth asm("r9") = kLast < 5 ? 0 : given[kLast < 5 ? 0 : 5];
  asm volatile("syscall"
               : "+a"(number)
               : "D"(given[0]), "S"(given[kLast < 1 ? 0 : 1]), "d"(given[kLast < 2 ? 0 : 2]),
                 "r"(fourth), "r"(fifth), "r"(sixth)
               : "rcx", "r11", "memory");
  return number;
}

CW_BARE void require(bool condition) {
  while (!condition) {
    call_kernel(SYS_exit_group, kExitNoCheckpoint);
  }
}

// The pages of a range that are in no file: those that have been written to.
class WrittenPages {
 public:
  // As the kernel's struct pm_scan_arg and struct page_region.
  struct Request {
    uint64_t size, flags, start, end, walk_end, found, room, most_pages;
    uint64_t inverted, all_of, any_of, reported;
  };
  struct Found {
    AddressRange range;
    uint64_t categories;
  };

  // To tell a file's page, the kernel must look beyond the page table, at a cache miss for each.
  CW_BARE static long scan(int page_map, AddressRange& rest, bool may_have_files, Found* found,
                           size_t room) {
    constexpr uint64_t kFile = 4, kPresent = 8, kSwapped = 16, kZeroPage = 32;
    const uint64_t unwanted = may_have_files ? kFile | kZeroPage : kZeroPage;
    Request request{.size = sizeof request,
                    .start = rest.begin,
                    .end = rest.end,
                    .found = reinterpret_cast<uint64_t>(found),
                    .room = room,
                    .inverted = unwanted,
                    .all_of = unwanted,
                    .any_of = kPresent | kSwapped};
    const long count = call_kernel(SYS_ioctl, page_map, kScanPagesRequest, &request);
    rest.begin = request.walk_end;
    return count;
  }

  template <class Visit>
  CW_BARE static void for_each(AddressRange rest, bool may_have_files, Visit visit) {
    constexpr size_t kRoom = 256;
    Found found[kRoom];
    for (uintptr_t done = 0; rest.begin < rest.end;) {
      const long count = scan(kPageMapDescriptor, rest, may_have_files, found, kRoom);
      require(count >= 0);
      for (long i = 0; i < count; ++i) {
        // Some kernels say that they stopped earlier than they did.
        const AddressRange range = found[i].range;
        if (range.end <= done) continue;
        visit(AddressRange{range.begin < done ? done : range.begin, range.end});
        done = range.end;
      }
    }
  }
};

// Both take null for a page of zeros.
CW_BARE bool is_same(uintptr_t page, const char* saved) {
  const auto* const now = reinterpret_cast<const __m128i*>(page);
  const auto* const then = reinterpret_cast<const __m128i*>(saved);
  __m128i difference = _mm_setzero_si128();
  for (size_t i = 0; i < kPageBytes / sizeof difference; ++i) {
    difference |= saved == nullptr ? now[i] : now[i] ^ then[i];
  }
  return (difference[0] | difference[1]) == 0;
}

CW_BARE void overwrite(uintptr_t begin, size_t size, const char* saved) {
  if (saved == nullptr) {
    asm volatile("rep stosb" : "+D"(begin), "+c"(size) : "a"(0) : "memory");
  } else {
    asm volatile("rep movsb" : "+D"(begin), "+S"(saved), "+c"(size) : : "memory");
  }
}

// The next touch of them finds the file's page, or zeros.
CW_BARE void discard(AddressRange range) {
  if (range.begin == range.end) return;
  require(call_kernel(SYS_madvise, range.begin, range.end - range.begin, MADV_DONTNEED) == 0);
}

CW_BARE void restore(AddressRange range, const char* saved, bool trims) {
  if (!trims) return overwrite(range.begin, range.end - range.begin, saved);
  uintptr_t unchanged = range.begin;
  for (uintptr_t page = range.begin; page < range.end; page += kPageBytes) {
    const char* const before = saved == nullptr ? nullptr : saved + (page - range.begin);
    if (is_same(page, before)) continue;
    overwrite(page, kPageBytes, before);
    discard({unchanged, page});
    unchanged = page + kPageBytes;
  }
  discard({unchanged, range.end});
}

// The runs [run, last) are those inside the region.
CW_BARE void restore_region(const Region& region, const SavedRun* run, const SavedRun* last,
                            bool trims) {
  const auto restore_written = [&](AddressRange rest) CW_BARE {
    while (rest.begin < rest.end) {
      while (run != last && run->range.end <= rest.begin) {
        ++run;
      }
      const bool is_saved = run != last && run->range.begin <= rest.begin;
      const uintptr_t edge = is_saved ? run->range.end : run != last ? run->range.begin : rest.end;
      const AddressRange part{rest.begin, edge < rest.end ? edge : rest.end};
      if (is_saved) {
        const size_t offset = run->offset + (part.begin - run->range.begin);
        restore(part, chunkwise_checkpoint_index.saved + offset, trims);
      } else {
        region.is_anonymous ? restore(part, nullptr, trims) : discard(part);
      }
      rest.begin = part.end;
    }
  };
  // A heap grows in the wide gaps between its saved runs, where no page is a file's.
  uintptr_t done = region.range.begin;
  uintptr_t gap = done;
  for (const SavedRun* next = run; region.is_anonymous && next <= last; ++next) {
    const uintptr_t end = next != last ? next->range.begin : region.range.end;
    if (end - gap >= kWideGapBytes) {
      WrittenPages::for_each({done, gap}, true, restore_written);
      WrittenPages::for_each({gap, end}, false, restore_written);
      done = end;
    }
    if (next != last) gap = next->range.end;
  }
  WrittenPages::for_each({done, region.range.end}, true, restore_written);
}

}  // namespace

extern "C" CW_BARE void chunkwise_move_pages_to_file(int file) {
  CheckpointIndex& index = chunkwise_checkpoint_index;
  for (size_t i = 0; i < index.region_count; ++i) {
    WrittenPages::for_each(index.regions[i].range, true, [&](AddressRange range) CW_BARE {
      require(index.run_count < CheckpointIndex::kMostRuns);
      index.runs[index.run_count++] = {range, index.saved_bytes, index.regions[i].protection};
      const auto size = static_cast<long>(range.end - range.begin);
      require(call_kernel(SYS_write, file, range.begin, size) == size);
      index.saved_bytes += size;
    });
  }
  for (size_t i = 0; i < index.run_count; ++i) {
    const SavedRun& run = index.runs[i];
    require(call_kernel(SYS_mmap, run.range.begin, run.range.end - run.range.begin, run.protection,
                        MAP_PRIVATE | MAP_FIXED, file, run.offset) > 0);
  }
  // A read-only page of the index itself could be discarded, and would then be zeros.
  require(call_kernel(SYS_write, file, &index, sizeof index) == sizeof index);
  require(call_kernel(SYS_mmap, &index, sizeof index, PROT_READ, MAP_PRIVATE | MAP_FIXED, file,
                      index.saved_bytes) > 0);
}

extern "C" CW_BARE void chunkwise_copy_pages_back(uint64_t nonce) {
  const CheckpointIndex& index = chunkwise_checkpoint_index;
  require(call_kernel(SYS_arch_prctl, kSetThreadPointer, index.thread_pointer) == 0);
  const bool trims = nonce % kResetsPerTrim == 0;
  const SavedRun* run = index.runs;
  for (size_t i = 0; i < index.region_count; ++i) {
    const Region& region = index.regions[i];
    const SavedRun* const first = run;
    while (run != index.runs + index.run_count && run->range.end <= region.range.end) {
      ++run;
    }
    if ((region.protection & PROT_WRITE) == 0) continue;
    nonce % kResetsPerDiscard == 0 ? discard(region.range)
                                   : restore_region(region, first, run, trims);
  }
}

bool can_scan_pages(int page_map) {
  AddressRange first_page{0, kPageBytes};
  WrittenPages::Found found{};
  return WrittenPages::scan(page_map, first_page, true, &found, 1) >= 0;
}

}  // namespace chunkwise::worker
// NOLINTEND(performance-no-int-to-ptr)
