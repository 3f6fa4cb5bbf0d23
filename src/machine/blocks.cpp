#include "machine/blocks.h"

#include <algorithm>
#include <cstring>
#include <span>
#include <utility>

namespace chunkwise::codegen {

Blocks::~Blocks() {
  for (Large* large : large_) {
    operator delete(large);
  }
}

size_t Blocks::bytes_of(size_t number) {
  if (number < kFineClasses) return (number + 1) * kGrain;
  number -= kFineClasses;
  return (3 + number % 2) * (kFineClasses / 2 * kGrain) << number / 2;
}

const Blocks::Bitmap& Blocks::all_blocks(size_t number) {
  static_assert(class_of(kMostBytes) == kClasses - 1);
  static const auto kBitmaps = [] {
    std::array<Bitmap, kClasses> bitmaps{};
    for (size_t each = 0; each < kClasses; ++each) {
      const size_t bytes = bytes_of(each);
      for (size_t at = sizeof(Page); at + bytes <= kPageBytes; at += bytes) {
        bitmaps[each][at / kGrain / 64] |= uint64_t{1} << at / kGrain % 64;
      }
    }
    return bitmaps;
  }();
  return kBitmaps[number];
}

Blocks::Page* Blocks::take_page() {
  if (spare_pages_.empty()) {
    // Most engines make few objects.
    const size_t pages = size_t{4} << std::min<size_t>(2 * regions_.size(), 4);
    size_t room = (pages + 1) * kPageBytes + kPadding;
    // NOLINTNEXTLINE(modernize-avoid-c-arrays)
    void* first = regions_.emplace_back(std::make_unique_for_overwrite<char[]>(room)).get();
    std::align(kPageBytes, pages * kPageBytes, first, room);
    for (size_t page = pages; page-- > 0;) {
      spare_pages_.push_back(new (static_cast<char*>(first) + page * kPageBytes) Page);
    }
  }
  Page* const page = spare_pages_.back();
  spare_pages_.pop_back();
  return page;
}

void Blocks::refill(size_t number) {
  constexpr size_t kWords = std::tuple_size_v<Bitmap>;
  SizeClass& own = classes_[number];
  for (; own.free == 0; ++own.next_word) {
    if (own.next_word == own.pages.size() * kWords) {
      *own.pages.emplace_back(take_page()) = {.free = all_blocks(number)};
    }
    Page* const page = own.pages[own.next_word / kWords];
    own.free = page->free[own.next_word % kWords];
    own.base = reinterpret_cast<char*>(page) + own.next_word % kWords * 64 * kGrain;
  }
}

char* Blocks::take_buffer(size_t bytes) {
  if (bytes > kMostBytes) {
    Large*& large = large_.emplace_back();
    large = new (operator new(sizeof(Large) + bytes + kPadding)) Large{large_.size() - 1, bytes};
    return reinterpret_cast<char*>(large + 1);
  }
  char*& given_back = classes_[class_of(bytes)].given_back;
  char* const buffer = given_back;
  if (buffer == nullptr) return take(bytes);
  std::memcpy(static_cast<void*>(&given_back), buffer, sizeof(char*));
  return buffer;
}

void Blocks::give_back(void* buffer, size_t bytes) {
  if (bytes > kMostBytes) {
    return operator delete(std::exchange(large_[static_cast<Large*>(buffer)[-1].place], nullptr));
  }
  char*& given_back = classes_[class_of(bytes)].given_back;
  std::memcpy(buffer, static_cast<void*>(&given_back), sizeof(char*));
  given_back = static_cast<char*>(buffer);
}

void Blocks::mark_buffer(void* buffer, size_t bytes) {
  if (bytes > kMostBytes) {
    static_cast<Large*>(buffer)[-1].is_marked = true;
  } else {
    mark(buffer);
  }
}

void Blocks::keep_for_good() {
  for (SizeClass& own : classes_) {
    for (Page* page : std::exchange(own, {}).pages) {
      page->marks.fill(UINT64_MAX);
    }
  }
  permanent_large_ = large_.size();
}

size_t Blocks::sweep() {
  size_t live = 0;
  for (size_t number = 0; number < kClasses; ++number) {
    std::vector<Page*> pages = std::move(classes_[number].pages);
    std::erase_if(pages, [&](Page* page) {
      const Bitmap& all = all_blocks(number);
      size_t marked = 0;
      for (size_t word = 0; word < all.size(); ++word) {
        marked += std::popcount(page->marks[word]);
        page->free[word] = all[word] & ~std::exchange(page->marks[word], 0);
      }
      live += marked * bytes_of(number);
      if (marked == 0) spare_pages_.push_back(page);
      return marked == 0;
    });
    classes_[number] = {.pages = std::move(pages)};
  }
  size_t kept = permanent_large_;
  for (Large* large : std::span(large_).subspan(kept)) {
    if (large != nullptr && std::exchange(large->is_marked, false)) {
      live += large->bytes;
      large_[large->place = kept++] = large;
    } else {
      operator delete(large);
    }
  }
  large_.resize(kept);
  return live;
}

}  // namespace chunkwise::codegen
