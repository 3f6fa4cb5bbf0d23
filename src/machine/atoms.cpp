#include "machine/atoms.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "machine/text/bytes.h"

namespace chunkwise::codegen {
namespace {

constexpr uint64_t kAddressMask = (uint64_t{1} << 48) - 1;

constexpr size_t kStep = AtomSet::kShortBytes;

// Up to this many bytes follow their atom. A longer one is followed by the address of its bytes.
constexpr size_t kMostInline = Blocks::kMostBytes - sizeof(Atom);
static_assert(kTextPadding <= Blocks::kPadding);

char* bytes_of(Atom& atom) {
  return atom.length <= kMostInline ? reinterpret_cast<char*>(&atom + 1)
                                    : *reinterpret_cast<char**>(&atom + 1);
}

// As a number that is lower only if the text is.
int64_t first_bytes(std::string_view text) {
  uint64_t bytes = 0;
  std::memcpy(&bytes, text.data(), sizeof bytes);
  bytes &= (uint64_t{1} << 8 * std::min<size_t>(text.size(), 7)) - 1;
  return static_cast<int64_t>(__builtin_bswap64(bytes) >> 8);
}

// Touches no more than kStep bytes or the text's own. Returns whether it surely is ASCII.
bool copy_bytes(std::string_view text, char* out) {
  const auto copy_step = [&](size_t at) -> unsigned {
    const Bytes16 bytes = load_bytes(text.data() + at);
    _mm_storeu_si128(reinterpret_cast<Bytes16*>(out + at), bytes);
    return _mm_movemask_epi8(bytes);
  };
  if (text.size() <= kStep) return (copy_step(0) & ((1U << text.size()) - 1)) == 0;
  unsigned high_bits = copy_step(text.size() - kStep);
  for (size_t at = 0; at + kStep < text.size(); at += kStep) {
    high_bits |= copy_step(at);
  }
  return high_bits == 0;
}

// XXH3 branches on the length, which words make hard to predict.
[[gnu::always_inline]] inline uint64_t hash_of(std::string_view bytes) {
  if (bytes.size() > kStep) return XXH3_64bits(bytes.data(), bytes.size());
  const Bytes16 places = _mm_setr_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
  const Bytes16 wanted = _mm_cmplt_epi8(places, _mm_set1_epi8(static_cast<char>(bytes.size())));
  const auto words =
      std::bit_cast<std::array<uint64_t, 2>>(_mm_and_si128(load_bytes(bytes.data()), wanted));
  const uint64_t mixed = XXH3_mul128_fold64(words[0] ^ XXH_PRIME64_1, words[1] ^ XXH_PRIME64_2);
  return XXH3_avalanche(mixed + bytes.size());
}

}  // namespace

void AtomSet::rebuild(size_t slots) {
  constexpr size_t kAhead = 16;
  slots_.clear();
  slots_.resize(slots);
  for (size_t i = 0; i < live_.size(); ++i) {
    if (i + kAhead < live_.size())
      __builtin_prefetch(&slots_[live_[i + kAhead].hash & (slots - 1)]);
    const auto [atom, hash] = live_[i];
    size_t slot = hash & (slots - 1);
    while (slots_[slot] != 0) {
      slot = (slot + 1) & (slots - 1);
    }
    slots_[slot] = (hash & ~kAddressMask) | reinterpret_cast<uint64_t>(atom);
  }
}

[[gnu::always_inline]] inline Atom& AtomSet::find_or_add(Tag tag, std::string_view bytes,
                                                         uint64_t hash) {
  const size_t mask = slots_.size() - 1;
  size_t slot = hash & mask;
  for (; slots_[slot] != 0; slot = (slot + 1) & mask) {
    if ((slots_[slot] ^ hash) > kAddressMask) continue;
    Atom& atom = atom_of({tag, static_cast<int64_t>(slots_[slot] & kAddressMask)});
    if (atom.length == bytes.size() && static_cast<Tag>(atom.tag) == tag &&
        same_bytes(bytes_of(atom), bytes.data(), bytes.size())) {
      return atom;
    }
  }
  return add(tag, bytes, hash, slot);
}

Atom& AtomSet::intern(Tag tag, std::string_view bytes) {
  return find_or_add(tag, bytes, hash_of(bytes));
}

void AtomSet::prefetch(std::string_view bytes) const {
  std::array<char, kShortBytes> padded{};
  if (bytes.size() <= kShortBytes) bytes = {padded.data(), bytes.copy(padded.data(), kShortBytes)};
  __builtin_prefetch(&slots_[hash_of(bytes) & (slots_.size() - 1)]);
}

void AtomSet::intern_all(Tag tag, const char* text, const uint32_t* offsets,
                         std::span<const uint32_t> codes, int64_t* words) {
  std::array<uint64_t, 64> hashes{};
  for (size_t first = 0; first < codes.size(); first += hashes.size()) {
    const size_t count = std::min(hashes.size(), codes.size() - first);
    const auto entry = [&](size_t i) {
      const uint32_t code = codes[first + i];
      return std::string_view(text + offsets[code], text + offsets[code + 1]);
    };
    const size_t mask = slots_.size() - 1;
    for (size_t i = 0; i < count; ++i) {
      hashes[i] = hash_of(entry(i));
      __builtin_prefetch(&slots_[hashes[i] & mask]);
    }
    for (size_t i = 0; i < count; ++i) {
      const uint64_t nearest = slots_[hashes[i] & mask];
      const uint64_t next = slots_[(hashes[i] + 1) & mask];
      const uint64_t likely = (nearest ^ hashes[i]) > kAddressMask ? next : nearest;
      const uint64_t after = (likely & kAddressMask) + sizeof(Atom);
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      const auto* const bytes = reinterpret_cast<const char*>(after);
      // Its length and its bytes may lie in two lines.
      __builtin_prefetch(bytes - sizeof(uint64_t));
      __builtin_prefetch(bytes + kStep - 1);
    }
    for (size_t i = 0; i < count; ++i) {
      words[codes[first + i]] = cell_of(tag, find_or_add(tag, entry(i), hashes[i])).word;
    }
  }
}

Atom& AtomSet::add(Tag tag, std::string_view bytes, uint64_t hash, size_t slot) {
  if (bytes.size() > UINT32_MAX) give_up();
  const bool is_long = bytes.size() > kMostInline;
  Atom& atom = *new (blocks_.take(sizeof(Atom) + std::max(kStep, is_long ? 0 : bytes.size()))) Atom;
  atom.tag = static_cast<uint8_t>(tag);
  atom.length = bytes.size();
  if (is_long) {
    *reinterpret_cast<char**>(&atom + 1) = blocks_.take_buffer(bytes.size());
    long_.push_back(&atom);
  }
  atom.text = {bytes_of(atom), bytes.size()};
  const bool is_ascii = copy_bytes(bytes, bytes_of(atom));
  atom.size = is_ascii || tag != Tag::kStr ? std::ssize(bytes) : count_characters(atom.text);
  atom.number = first_bytes(bytes);
  added_bytes_ += sizeof(Atom) + bytes.size();
  live_.emplace_back(&atom, hash);
  slots_[slot] = (hash & ~kAddressMask) | reinterpret_cast<uint64_t>(&atom);
  if (2 * live_.size() >= slots_.size()) rebuild(4 * slots_.size());
  return atom;
}

void AtomSet::remember(Atom& atom, Value value) const {
  atom.value = values_.emplace_back(&atom, std::make_unique<Value>(std::move(value))).second.get();
}

size_t AtomSet::sweep() {
  std::erase_if(values_, [](const auto& each) { return !Blocks::is_marked(each.first); });
  std::erase_if(long_, [](const Atom* atom) { return !Blocks::is_marked(atom); });
  for (Atom* atom : long_) {
    Blocks::mark_buffer(bytes_of(*atom), atom->length);
  }
  size_t kept = permanent_;
  for (const Live each : std::span(live_).subspan(permanent_)) {
    live_[kept] = each;
    kept += Blocks::is_marked(each.atom) ? 1 : 0;
  }
  if (kept < live_.size()) {
    // About as many will be made before the next sweep.
    const size_t slots = std::bit_ceil(3 * live_.size());
    live_.resize(kept);
    rebuild(slots);
  }
  return permanent_ * sizeof(Atom) + kept * sizeof(Live);
}

void Arena::add_chunk(size_t least_bytes) {
  const size_t bytes = std::max(kChunkBytes, least_bytes + alignof(Atom));
  // NOLINTNEXTLINE(modernize-avoid-c-arrays)
  next_ = chunks_.emplace_back(std::make_unique_for_overwrite<char[]>(bytes + kTextPadding)).get();
  end_ = next_ + bytes;
  bytes_ += bytes;
}

void Arena::clear() {
  if (chunks_.empty()) return;
  if (bytes_ > kChunkBytes * chunks_.size()) {  // The first may be a large one.
    *this = {};
    return;
  }
  chunks_.resize(1);
  next_ = chunks_[0].get();
  end_ = next_ + kChunkBytes;
  bytes_ = kChunkBytes;
}

}  // namespace chunkwise::codegen
