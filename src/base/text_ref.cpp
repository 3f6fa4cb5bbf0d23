#include "base/text_ref.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "base/leading_hash.h"

namespace chunkwise::packed {
namespace {

// By size: the bits of an inline text's bytes.
constexpr auto kMasks = [] {
  std::array<TextRef, TextRef::kMostInline + 1> masks{};
  for (size_t size = 1; size < masks.size(); ++size) {
    masks[size] = masks[size - 1];
    (size <= 8 ? masks[size].low : masks[size].high) |= uint64_t{0xff} << 8 * ((size - 1) % 8);
  }
  return masks;
}();

}  // namespace

bool refer_to_entries(const ColumnView& column, Unset<TextRef>& texts) {
  const ColumnView from = column;
  TextRef* __restrict const out = renew(texts, from.dictionary_size);
  bool are_inline = true;
  for (uint32_t code = 0; code < from.dictionary_size; ++code) {
    const std::string_view text = from.entry(code);
    if (text.size() > TextRef::kMostInline) {
      const uint64_t hash = static_cast<uint64_t>(leading_hash(text)) << 32;
      out[code] = {reinterpret_cast<uintptr_t>(text.data()), 1ULL << 63 | hash | text.size()};
      are_inline = false;
      continue;
    }
    TextRef words{};
    if (from.offsets[from.dictionary_size] - from.offsets[code] >= sizeof words) [[likely]] {
      std::memcpy(&words, text.data(), sizeof words);
    } else {
      std::array<char, sizeof words> padded{};
      std::ranges::copy(text, padded.begin());
      words = std::bit_cast<TextRef>(padded);
    }
    const TextRef mask = kMasks[text.size()];
    out[code] = {words.low & mask.low, (words.high & mask.high) | uint64_t{text.size()} << 56};
  }
  return are_inline;
}

void gather_texts(const ColumnView& column, std::span<const TextRef> entries,
                  std::span<const uint32_t> rows, Unset<TextRef>& texts) {
  const auto* const codes = static_cast<const uint32_t*>(column.values);
  std::ranges::transform(rows, renew(texts, rows.size()),
                         [=](uint32_t row) { return entries[codes[row]]; });
}

void TextDictionary::build(std::span<const TextRef> texts, bool grouped) {
  renew(codes, texts.size());
  renew(entries, texts.size());
  entries.resize(grouped ? number_groups(texts) : number_any(texts));
  measure_entries();
}

void TextDictionary::measure_entries() {
  uint32_t* __restrict const sizes = renew(lengths, entries.size());
  uint64_t bytes = 0;
  for (size_t i = 0; const TextRef& entry : entries) {
    bytes += sizes[i++] = entry.size();
  }
  text_bytes = bytes;
}

uint32_t TextDictionary::number_groups(std::span<const TextRef> texts) {
  uint32_t* __restrict const own = codes.data();
  TextRef* __restrict const distinct = entries.data();
  uint32_t count = 0;
  for (size_t i = 0; i < texts.size(); ++i) {
    // Inline ones need no branch, which would be mispredicted.
    const TextRef& last = texts[i == 0 ? 0 : i - 1];
    bool differs = ((texts[i].low ^ last.low) | (texts[i].high ^ last.high)) != 0;
    if (!last.is_inline()) differs = texts[i] != last;
    count += differs || i == 0 ? 1 : 0;
    distinct[own[i] = count - 1] = texts[i];
  }
  return count;
}

uint32_t TextDictionary::number_any(std::span<const TextRef> texts) {
  // Few slots are taken, since passing over one is a mispredicted branch.
  const int bits = std::bit_width(texts.size()) + (texts.size() < 1 << 12 ? 2 : 1);
  const size_t mask = (size_t{1} << bits) - 1;
  uint32_t* __restrict const slots = renew(slots_, mask + 1);
  std::memset(slots, 0xff, slots_.size() * sizeof *slots);
  uint32_t* __restrict const own = codes.data();
  TextRef* __restrict const distinct = entries.data();
  for (size_t i = 0; i < texts.size(); ++i) {
    own[i] = texts[i].hash() >> (64 - bits);
  }
  uint32_t count = 0;
  for (size_t i = 0; i < texts.size(); ++i) {
    const TextRef text = distinct[count] = texts[i];
    for (size_t slot = own[i]; true; slot = (slot + 1) & mask) {
      // An empty slot gives the text itself, so a new one takes the branch that an old one does.
      const uint32_t code = std::min(slots[slot], count);
      if (distinct[code] != text) continue;
      own[i] = slots[slot] = code;
      count += code == count ? 1 : 0;
      break;
    }
  }
  return count;
}

void copy_texts(std::span<const TextRef> texts, char* out) {
  for (const TextRef& entry : texts) {
    // A copy of a fixed size needs no call.
    entry.is_inline() ? std::memcpy(out, &entry, sizeof entry)
                      : std::memcpy(out, entry.data(), entry.size());
    out += entry.size();
  }
}

}  // namespace chunkwise::packed
