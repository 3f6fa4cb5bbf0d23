// The bytes are the number of words in the longest text, or 0 if the texts follow as they are. Each
// word has a head: whether its hex digits have been moved together, the first text's word, and how
// many low bits of each byte may differ from it. Then come narrow rows, with each text's length and
// those bits of its words.
#include "base/packed_texts.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/vector_clones.h"

namespace chunkwise::packed {
namespace {

constexpr size_t kWord = sizeof(uint64_t);
constexpr size_t kShortTextBytes = 40;
constexpr size_t kShortTextWords = kShortTextBytes / kWord;
constexpr size_t kLeastShortTexts = 16;

uint64_t low_bytes(size_t count) {
  return count >= kWord ? UINT64_MAX : (uint64_t{1} << 8 * count) - 1;
}

// Each byte's bits up to its highest one.
uint64_t fill_bytes_down(uint64_t bits) {
  bits |= bits >> 1 & 0x7f7f7f7f7f7f7f7f;
  bits |= bits >> 2 & 0x3f3f3f3f3f3f3f3f;
  return bits | (bits >> 4 & 0x0f0f0f0f0f0f0f0f);
}

// Moves the bits under `mask`, which fill_bytes_down() gave, together or back to their bytes.
CW_VECTOR_CLONES void move_bits(uint64_t* words, size_t count, uint64_t mask, bool together) {
  std::array<uint64_t, kWord> fields{};
  std::array<uint64_t, kWord> shifts{};
  for (size_t byte = 0; byte < kWord; ++byte) {
    fields[byte] = mask & uint64_t{0xff} << 8 * byte;
    shifts[byte] = 8 * byte - std::popcount(mask & low_bytes(byte));
  }
  for (size_t i = 0; i < count; ++i) {
    uint64_t moved = 0;
    for (size_t byte = 0; byte < kWord; ++byte) {
      moved |= together ? (words[i] & fields[byte]) >> shifts[byte]
                        : words[i] << shifts[byte] & fields[byte];
    }
    words[i] = moved;
  }
}

// Swaps the letters a to f with the six bytes after 9, so that hex digits differ in only four bits.
CW_VECTOR_CLONES void swap_hex_letters(uint64_t* words, size_t count) {
  constexpr uint8_t kAfterNine = '9' + 1;
  constexpr uint8_t kDistance = 'a' - kAfterNine;
  auto* const bytes = reinterpret_cast<uint8_t*>(words);
  for (size_t i = 0; i < count * kWord; ++i) {
    const uint8_t byte = bytes[i];
    bytes[i] = byte + (uint8_t(byte - kAfterNine) < 6 ? kDistance : 0) -
               (uint8_t(byte - 'a') < 6 ? kDistance : 0);
  }
}

// The word of a text that starts `skipped` bytes in. Past the text's end it may have anything.
uint64_t word_of(const TextRef& text, size_t skipped) {
  if (text.is_inline()) return skipped == 0 ? text.low : text.high;
  const size_t begin = std::min<size_t>(skipped, text.size() - kWord);
  uint64_t word = 0;
  std::memcpy(&word, text.data() + begin, kWord);
  return word >> 8 * ((skipped - begin) % kWord);
}

// Leaves such words with the bits in which they differ from the first, and returns all of those.
// Past a text's end, it is taken to agree.
CW_VECTOR_CLONES uint64_t keep_differences(uint64_t* words, const uint32_t* lengths, size_t count,
                                           uint64_t skipped) {
  const uint64_t first = words[0];
  uint64_t all = 0;
  for (size_t i = 0; i < count; ++i) {
    const uint64_t rest = std::max<uint64_t>(lengths[i], skipped) - skipped;
    const uint64_t beyond = rest < kWord ? UINT64_MAX << 8 * (rest % kWord) : 0;
    all |= words[i] = (words[i] ^ first) & ~beyond;
  }
  return all;
}

// By the first few.
bool seem_hex(const uint64_t* words, const uint32_t* lengths, size_t skipped) {
  const auto bits = [&](bool swapped) {
    std::array<uint64_t, kLeastShortTexts> some{};
    std::copy_n(words, some.size(), some.begin());
    if (swapped) swap_hex_letters(some.data(), some.size());
    return std::popcount(
        fill_bytes_down(keep_differences(some.data(), lengths, some.size(), skipped)));
  };
  return bits(true) < bits(false);
}

struct [[gnu::packed]] WordHead {
  uint64_t mask() const {
    uint64_t bits = 0;
    for (size_t byte = 0; byte < kWord; ++byte) {
      bits |= ((uint64_t{1} << (widths >> 4 * byte & 0xf)) - 1) % 256 << 8 * byte;
    }
    return bits;
  }

  uint8_t is_hex;
  uint64_t model;
  uint32_t widths;  // Four bits for each byte.
};

}  // namespace

uint64_t TextWriter::append(std::span<const TextRef> texts, bool is_for_sending, Bytes& out) {
  uint32_t* __restrict const lengths = renew(lengths_, texts.size());
  uint64_t bytes = 0;
  uint32_t longest = 0;
  for (size_t i = 0; i < texts.size(); ++i) {
    bytes += lengths[i] = texts[i].size();
    longest = std::max(longest, lengths[i]);
  }
  rows_.begin(texts.size());
  uint64_t* const wide = renew(words_, texts.size());
  std::copy_n(lengths, texts.size(), wide);
  rows_.add(wide);
  if (is_for_sending && append_short(texts, longest, bytes, out)) return bytes;
  out += '\0';
  rows_.append(out);
  const size_t size = out.size();
  out.resize(size + bytes + sizeof(TextRef));
  copy_texts(texts, out.data() + size);
  out.resize(size + bytes);
  return bytes;
}

bool TextWriter::append_short(std::span<const TextRef> texts, size_t longest, uint64_t bytes,
                              Bytes& out) {
  const size_t count = texts.size();
  const size_t lanes = (longest + kWord - 1) / kWord;
  if (count < kLeastShortTexts || lanes == 0 || lanes > kShortTextWords) return false;
  renew(words_, count * lanes);
  std::array<WordHead, kShortTextWords> heads{};
  for (size_t lane = 0, bits = 0; lane < lanes; ++lane) {
    uint64_t* __restrict const words = words_.data() + lane * count;
    const size_t skipped = lane * kWord;
    for (size_t i = 0; i < count; ++i) {
      words[i] = word_of(texts[i], skipped);
    }
    WordHead& head = heads[lane];
    head.is_hex = seem_hex(words, lengths_.data(), skipped) ? 1 : 0;
    if (head.is_hex != 0) swap_hex_letters(words, count);
    head.model = words[0];
    const uint64_t mask = fill_bytes_down(keep_differences(words, lengths_.data(), count, skipped));
    for (size_t byte = 0; byte < kWord; ++byte) {
      head.widths |= std::bit_width(static_cast<uint8_t>(mask >> 8 * byte)) << 4 * byte;
    }
    bits += std::popcount(mask);
    // It must save a quarter.
    if (bits * count > bytes * 6) return false;
    move_bits(words, count, mask, /*together=*/true);
  }
  out += static_cast<char>(lanes);
  out.append(reinterpret_cast<const char*>(heads.data()), lanes * sizeof(WordHead));
  for (size_t lane = 0; lane < lanes; ++lane) {
    rows_.add(words_.data() + lane * count);
  }
  rows_.append(out);
  return true;
}

void TextReader::append(std::string_view bytes, size_t count, ColumnData& column) {
  Reader in(bytes);
  const uint64_t words = in.read_varint();
  require(words <= kShortTextWords);
  const std::string_view heads = in.take(words * sizeof(WordHead));
  std::array<Lane, 1 + kShortTextWords> lanes;
  const NarrowRows rows = in.read_rows(std::span(lanes).first(1 + words), count);
  require(rows.size == count);
  uint64_t* const all = renew(words_, count * std::max<size_t>(words, 1));
  rows.read(lanes[0], all);
  const uint64_t begin = column.offsets.back();
  column.offsets.resize(column.offsets.size() + count);
  uint32_t* const offsets = column.offsets.data() + column.offsets.size() - count - 1;
  uint64_t end = begin;
  uint64_t longest = 0;
  for (size_t i = 0; i < count; ++i) {
    offsets[i + 1] = end += all[i];
    longest = std::max(longest, all[i]);
  }
  require(longest <= (words == 0 ? UINT32_MAX : words * kWord) && end <= UINT32_MAX);
  if (words == 0) column.text += in.take(end - begin);
  require(in.is_at_end());
  if (words == 0) return;
  for (size_t word = 0; word < words; ++word) {
    WordHead head{};
    std::memcpy(&head, heads.data() + word * sizeof head, sizeof head);
    uint64_t* const own = all + word * count;
    rows.read(lanes[1 + word], own);
    move_bits(own, count, head.mask(), /*together=*/false);
    std::for_each_n(own, count, [model = head.model](uint64_t& each) { each ^= model; });
    if (head.is_hex != 0) swap_hex_letters(own, count);
  }
  column.text.resize(end + kShortTextBytes);
  char* const out = column.text.data();
  for (size_t i = 0; i < count; ++i) {
    char* const to = out + offsets[i];
    for (size_t word = 0; word < words; ++word) {
      std::memcpy(to + word * kWord, all + word * count + i, kWord);
    }
  }
  column.text.resize(end);
}

}  // namespace chunkwise::packed
