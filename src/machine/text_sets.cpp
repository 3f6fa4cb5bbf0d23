#include "machine/text_sets.h"

#include <algorithm>
#include <cstring>

#include "base/vector_clones.h"
#include "machine/order.h"
#include "machine/table.h"

namespace chunkwise::codegen {
namespace {

constexpr size_t kEndingBytes = sizeof(uint64_t);

CW_VECTOR_CLONES bool has_empty_entry(const uint32_t* offsets, size_t entries) {
  uint32_t least = 1;
  for (size_t code = 0; code < entries; ++code)
    least = std::min(least, offsets[code + 1] - offsets[code]);
  return least == 0;
}

// The last eight bytes of a text, or all of a shorter one, with its length. Ids tend to differ
// there. Eight bytes before its end must be readable.
uint64_t ending_at(const char* end, size_t size) {
  uint64_t bytes = 0;
  std::memcpy(&bytes, end - kEndingBytes, kEndingBytes);
  const size_t half = 4 * (kEndingBytes - std::min(size, kEndingBytes));
  return (bytes >> half >> half) + size;
}

uint64_t ending_of(std::string_view text) {
  std::array<char, kEndingBytes> last{};
  std::ranges::copy_backward(text.substr(text.size() - std::min(text.size(), kEndingBytes)),
                             last.end());
  return ending_at(last.data() + last.size(), text.size());
}

// Visits the codes of the entries whose endings are `likely`.
template <class Likely, class Visit>
void for_each_likely(const ColumnView& dictionary, Likely likely, Visit visit) {
  const uint32_t* const offsets = dictionary.offsets;
  const char* const text = dictionary.text;
  const size_t size = dictionary.dictionary_size;
  size_t code = 0;
  for (; code < size && offsets[code + 1] < kEndingBytes; ++code) {
    if (likely(ending_of(dictionary.entry(code)))) visit(code);
  }
  for (; code < size; ++code) {
    if (likely(ending_at(text + offsets[code + 1], offsets[code + 1] - offsets[code]))) [[unlikely]]
      visit(code);
  }
}

}  // namespace

TextSet::TextSet(const Machine& machine, Cell container) {
  constexpr size_t kLeastBits = 4096;
  constexpr size_t kBitsPerText = 16;
  constexpr Tags kPlain =
      kImmediates | Tag::kStr | Tag::kBytes | Tag::kBigInt | Tag::kDecimal | Tag::kTuple;
  if (!is(container, kDicts | kSets | kIndexables)) return;
  const size_t size = object_of(container).size;
  const size_t bits = std::bit_ceil(std::max(kLeastBits, kBitsPerText * size));
  endings_.resize(bits / 64);
  shift_ = std::countl_zero(bits) + 1;
  texts_ = absl::flat_hash_set<std::string_view>(size + size / 7 + 1);
  is_whole = 1;
  std::vector<std::string_view> texts;
  texts.reserve(size);
  const auto add = [&](Cell member, Cell = {}) {
    member = plain_form(machine, member);
    if (!is(member, kPlain)) is_whole = 0;
    if (member.tag == Tag::kNone) has_none = 1;
    if (member.tag == Tag::kStr) texts.push_back(text_of(member));
  };
  if (is(container, kTables)) {
    for_each_entry(table_of(container), add);
  } else {
    std::ranges::for_each(sequence_of(container).cells(), add);
  }
  // Every worker builds a broadcast set, and would wait for the cache at each member.
  constexpr size_t kAhead = 16;
  for (size_t i = 0; i < texts.size(); ++i) {
    if (i + 2 * kAhead < texts.size()) __builtin_prefetch(texts[i + 2 * kAhead].data());
    if (i + kAhead < texts.size()) texts_.prefetch(texts[i + kAhead]);
    texts_.insert(texts[i]);
  }
  for (const std::string_view text : texts) {
    const uint64_t bit = ending_of(text) * kHashMultiplier >> shift_;
    endings_[bit / 64] |= uint64_t{1} << bit % 64;
  }
}

bool TextSet::may_have(uint64_t ending) const {
  const uint64_t bit = ending * kHashMultiplier >> shift_;
  return (endings_[bit / 64] >> bit % 64 & 1) != 0;
}

bool TextSet::has(std::string_view text) const {
  const size_t count = std::min(text.size(), kEndingBytes);
  uint64_t bytes = 0;
  std::memcpy(&bytes, text.end() - count, kEndingBytes);
  const size_t half = 4 * (kEndingBytes - count);
  return may_have((bytes & UINT64_MAX >> half >> half) + text.size()) && texts_.contains(text);
}

bool TextSet::mark_members(const ColumnView& dictionary, uint8_t* marks) const {
  bool any = false;
  const auto is_likely = [&](uint64_t ending) { return may_have(ending); };
  for_each_likely(dictionary, is_likely, [&](uint32_t code) {
    if (!texts_.contains(dictionary.entry(code))) return;
    marks[code] = 1;
    any = true;
  });
  return any;
}

void find_entries(const ColumnView& dictionary, std::string_view text,
                  std::vector<uint32_t>& codes) {
  codes.clear();
  if (text.empty() && !has_empty_entry(dictionary.offsets, dictionary.dictionary_size)) return;
  const auto is_likely = [wanted = ending_of(text)](uint64_t ending) { return ending == wanted; };
  for_each_likely(dictionary, is_likely, [&](uint32_t code) {
    if (dictionary.entry(code) == text) codes.push_back(code);
  });
}

}  // namespace chunkwise::codegen
