#include "codegen/machine/atoms.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <bit>
#include <cstring>

#include "codegen/machine/text/bytes.h"

namespace chunkwise::codegen {
namespace {

constexpr uint64_t kAddressMask = (uint64_t{1} << 48) - 1;

constexpr size_t kStep = AtomSet::kShortBytes;

size_t size_class(size_t length) {
  return (length + kStep - 1) / kStep;
}

size_t footprint(size_t length) {
  return sizeof(Atom) + size_class(length) * kStep;
}

// XXH3 branches on the length, which words make hard to predict.
uint64_t hash_of(std::string_view bytes) {
  if (bytes.size() > kStep) return XXH3_64bits(bytes.data(), bytes.size());
  const Bytes16 places = _mm_setr_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
  const Bytes16 wanted = _mm_cmplt_epi8(places, _mm_set1_epi8(static_cast<char>(bytes.size())));
  const auto words =
      std::bit_cast<std::array<uint64_t, 2>>(_mm_and_si128(load_bytes(bytes.data()), wanted));
  const uint64_t mixed = XXH3_mul128_fold64(words[0] ^ XXH_PRIME64_1, words[1] ^ XXH_PRIME64_2);
  return XXH3_avalanche(mixed + bytes.size());
}

}  // namespace

char* AtomSet::allocate(size_t length) {
  if (size_class(length) >= kSizeClasses) return new char[footprint(length) + kTextPadding];
  char*& spare = spare_[size_class(length)];
  char* place = spare;
  if (place != nullptr) {
    std::memcpy(static_cast<void*>(&spare), place, sizeof(char*));
  } else if ((place = arena_.take(footprint(length))) == nullptr) {
    arena_.add_chunk(0);
    place = arena_.take(footprint(length));
  }
  return place;
}

void AtomSet::destroy(Atom* atom) {
  const size_t size = size_class(atom->length);
  atom->~Atom();
  char* const place = reinterpret_cast<char*>(atom);
  if (size >= kSizeClasses) return delete[] place;
  std::memcpy(place, static_cast<void*>(&spare_[size]), sizeof(char*));
  spare_[size] = place;
}

AtomSet::~AtomSet() {
  for (Atom* atom : live_)
    destroy(atom);
}

void AtomSet::link(Atom& atom) {
  const size_t mask = slots_.size() - 1;
  size_t slot = atom.hash() & mask;
  while (slots_[slot] != 0)
    slot = (slot + 1) & mask;
  slots_[slot] = (atom.hash() & ~kAddressMask) | reinterpret_cast<uint64_t>(&atom);
}

void AtomSet::rebuild(size_t slots) {
  slots_.assign(slots, 0);
  for (Atom* atom : live_)
    link(*atom);
}

std::pair<Atom&, bool> AtomSet::intern(Tag tag, std::string_view bytes) {
  // Equal bytes with different tags are sure to have different hashes.
  const uint64_t hash = hash_of(bytes) + static_cast<uint64_t>(tag);
  const size_t mask = slots_.size() - 1;
  size_t slot = hash & mask;
  for (; slots_[slot] != 0; slot = (slot + 1) & mask) {
    if ((slots_[slot] ^ hash) > kAddressMask) continue;
    Atom& atom = atom_of({tag, static_cast<int64_t>(slots_[slot] & kAddressMask)});
    if (atom.hash() == hash && atom.length == bytes.size() &&
        same_bytes(atom.bytes().data(), bytes.data(), bytes.size())) {
      return {atom, false};
    }
  }
  return {add(bytes, hash, slot), true};
}

void AtomSet::prefetch(Tag tag, std::span<const std::string_view> texts) const {
  const size_t mask = slots_.size() - 1;
  std::array<const uint64_t*, kMostPrefetched> slots{};
  for (size_t i = 0; i < texts.size(); ++i) {
    slots[i] = &slots_[(hash_of(texts[i]) + static_cast<uint64_t>(tag)) & mask];
    __builtin_prefetch(slots[i]);
  }
  for (const uint64_t* slot : std::span(slots).first(texts.size())) {
    for (const size_t offset : {offsetof(Object, version), sizeof(Atom) + kStep - 1}) {
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      __builtin_prefetch(reinterpret_cast<const char*>((*slot & kAddressMask) + offset));
    }
  }
}

Atom& AtomSet::add(std::string_view bytes, uint64_t hash, size_t slot) {
  if (bytes.size() > UINT32_MAX) give_up();
  Atom& atom = *live_.emplace_back(new (allocate(bytes.size())) Atom);
  char* const text = reinterpret_cast<char*>(&atom + 1);
  if (bytes.size() > kStep) {
    std::ranges::copy(bytes, text);
  } else if (!bytes.empty()) {
    copy_text(bytes, text);
  }
  atom.length = bytes.size();
  atom.text = atom.bytes();
  atom.version = static_cast<int64_t>(hash);
  slots_[slot] = (hash & ~kAddressMask) | reinterpret_cast<uint64_t>(&atom);
  if (2 * live_.size() >= slots_.size()) rebuild(4 * slots_.size());
  return atom;
}

void AtomSet::keep_for_good() {
  for (; permanent_ < live_.size(); ++permanent_)
    live_[permanent_]->marked = true;
}

size_t AtomSet::sweep() {
  size_t live_bytes = permanent_ * footprint(0);
  size_t kept = permanent_;
  for (Atom* atom : std::span(live_).subspan(permanent_)) {
    if (std::exchange(atom->marked, false)) {
      live_bytes += footprint(atom->length);
      live_[kept++] = atom;
    } else {
      destroy(atom);
    }
  }
  if (kept == live_.size()) return live_bytes;
  // About as many will be made before the next sweep.
  const size_t slots = std::bit_ceil(3 * live_.size());
  live_.resize(kept);
  rebuild(slots);
  return live_bytes;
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
