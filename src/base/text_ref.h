// A text in 16 bytes, so that rows' texts can be moved, hashed and compared as two words. Most ids
// fit in it whole. Pure.
#pragma once

#include <cstring>

#include "base/column_batch.h"
#include "base/unset.h"

namespace chunkwise::packed {

// An inline text has its bytes, then zeros, and last its size. A longer one has its address in
// `low`. Its `high` has a set bit, 31 bits of a hash, and its size.
struct TextRef {
  static constexpr size_t kMostInline = 15;

  bool is_inline() const { return high >> 63 == 0; }
  uint32_t size() const { return is_inline() ? high >> 56 : high; }
  const char* data() const {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    return reinterpret_cast<const char*>(is_inline() ? reinterpret_cast<uintptr_t>(this) : low);
  }
  std::string_view text() const { return {data(), size()}; }

  // Its high bits are the best.
  uint64_t hash() const {
    const uint64_t mixed = (is_inline() ? low : 0) * 0xbf58476d1ce4e5b9;
    return ((mixed ^ mixed >> 32) + (high ^ high >> 29)) * 0x9e3779b97f4a7c15;
  }

  bool operator==(const TextRef& other) const {
    return ((high ^ other.high) | (low ^ other.low)) == 0 ||
           (!is_inline() && high == other.high && std::memcmp(data(), other.data(), size()) == 0);
  }

  uint64_t low;
  uint64_t high;
};

// One for each entry of the column's dictionary, whose text must outlive them. Returns whether all
// are inline, and so do not need that.
bool refer_to_entries(const ColumnView& column, Unset<TextRef>& texts);

// Those of some rows, where `entries` are the column's.
void gather_texts(const ColumnView& column, std::span<const TextRef> entries,
                  std::span<const uint32_t> rows, Unset<TextRef>& texts);

// It may spoil sizeof(TextRef) bytes after them.
void copy_texts(std::span<const TextRef> texts, char* out);

// Gives texts a dictionary, in the order that they come.
class TextDictionary {
 public:
  // If they are `grouped`, only neighbours share an entry.
  void build(std::span<const TextRef> texts, bool grouped = false);

  Unset<uint32_t> codes;  // By text.
  Unset<TextRef> entries;
  Unset<uint32_t> lengths;
  uint64_t text_bytes = 0;

 private:
  void measure_entries();
  uint32_t number_groups(std::span<const TextRef> texts);
  uint32_t number_any(std::span<const TextRef> texts);

  Unset<uint32_t> slots_;
};

}  // namespace chunkwise::packed
