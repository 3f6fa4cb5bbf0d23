// The memory under a heap. A page holds blocks of one size and a bitmap of their marks, so a sweep
// touches no block, and blocks are handed out in the order of their addresses. Nothing in a block
// is destroyed. One thread.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

namespace chunkwise::codegen {

class Blocks {
 public:
  static constexpr size_t kMostBytes = 2048;
  static constexpr size_t kPadding = 64;  // This many bytes after any block may be read.

  Blocks() = default;
  Blocks(const Blocks&) = delete;
  ~Blocks();

  // Whether take() has one at hand.
  bool has_ready(size_t bytes) const { return classes_[class_of(bytes)].free != 0; }
  // Of 1 to kMostBytes.
  char* take(size_t bytes) {
    if (!has_ready(bytes)) [[unlikely]] {
      refill(class_of(bytes));
    }
    return take_ready(bytes);
  }
  char* take_ready(size_t bytes) {
    SizeClass& own = classes_[class_of(bytes)];
    char* const block = own.base + kGrain * std::countr_zero(own.free);
    own.free &= own.free - 1;
    return block;
  }
  // True if it had no mark.
  static bool mark(const void* block) {
    const auto [word, bit] = mark_of(block);
    const bool is_new = (word & bit) == 0;
    word |= bit;
    return is_new;
  }
  static bool is_marked(const void* block) {
    const auto [word, bit] = mark_of(block);
    return (word & bit) != 0;
  }

  // A *buffer* has any size and one owner, which may give it back early.
  char* take_buffer(size_t bytes);
  void give_back(void* buffer, size_t bytes);
  static void mark_buffer(void* buffer, size_t bytes);

  // All that there is so far stays, and counts as marked from now on.
  void keep_for_good();
  // Frees what has no mark, and clears the others' marks. Returns their size.
  size_t sweep();

 private:
  static constexpr size_t kGrain = 16;
  static constexpr size_t kPageBytes = size_t{16} << 10;
  static constexpr size_t kFineClasses = 16;  // One for each number of grains. Then two an octave.
  static constexpr size_t kClasses = kFineClasses + 6;
  using Bitmap = std::array<uint64_t, kPageBytes / kGrain / 64>;

  // At a page's start. A block has the bit of its first grain.
  struct Page {
    Bitmap marks;
    Bitmap free;
  };
  struct SizeClass {
    uint64_t free = 0;  // What is left of the word of a bitmap that is being handed out.
    char* base = nullptr;
    size_t next_word = 0;  // Through all of `pages`.
    std::vector<Page*> pages;
    char* given_back = nullptr;  // Each starts with the address of the next.
  };
  // In front of a buffer that is too large for a page.
  struct alignas(kGrain) Large {
    size_t place = 0;
    size_t bytes = 0;
    bool is_marked = false;
  };

  static constexpr size_t class_of(size_t bytes) {
    const size_t grains = (bytes - 1) / kGrain;
    if (grains < kFineClasses) return grains;
    const size_t octave = std::bit_width(grains / kFineClasses) - 1;
    return kFineClasses + 2 * octave + (grains >> octave) / (kFineClasses / 2) % 2;
  }
  static std::pair<uint64_t&, uint64_t> mark_of(const void* block) {
    const auto address = reinterpret_cast<uintptr_t>(block);
    const size_t grain = address % kPageBytes / kGrain;
    // NOLINTNEXTLINE(performance-no-int-to-ptr): pages are aligned to their size.
    Page& page = *reinterpret_cast<Page*>(address - address % kPageBytes);
    return {page.marks[grain / 64], uint64_t{1} << grain % 64};
  }
  static size_t bytes_of(size_t number);
  static const Bitmap& all_blocks(size_t number);
  void refill(size_t number);
  Page* take_page();

  std::array<SizeClass, kClasses> classes_;
  // NOLINTNEXTLINE(modernize-avoid-c-arrays): a region is not zeroed.
  std::vector<std::unique_ptr<char[]>> regions_;
  std::vector<Page*> spare_pages_;
  std::vector<Large*> large_;  // Null once given back.
  size_t permanent_large_ = 0;
};

}  // namespace chunkwise::codegen
