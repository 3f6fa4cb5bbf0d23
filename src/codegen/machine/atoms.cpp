#include "codegen/machine/atoms.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <bit>
#include <cstring>

namespace chunkwise::codegen {
namespace {

constexpr uint64_t kAddressMask = (uint64_t{1} << 48) - 1;

size_t footprint(size_t length) {
  return sizeof(Atom) + length + kTextPadding;
}

void destroy(Atom* atom) {
  atom->~Atom();
  operator delete(atom);
}

}  // namespace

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
  const uint64_t hash = XXH3_64bits(bytes.data(), bytes.size()) + static_cast<uint64_t>(tag);
  const size_t mask = slots_.size() - 1;
  size_t slot = hash & mask;
  for (; slots_[slot] != 0; slot = (slot + 1) & mask) {
    if ((slots_[slot] ^ hash) > kAddressMask) continue;
    Atom& atom = atom_of({tag, static_cast<int64_t>(slots_[slot] & kAddressMask)});
    if (atom.hash() == hash && atom.bytes() == bytes) return {atom, false};
  }
  if (bytes.size() > UINT32_MAX) give_up();
  std::unique_ptr<Atom, void (*)(Atom*)> made(new (operator new(footprint(bytes.size()))) Atom,
                                              destroy);
  live_.push_back(made.get());
  Atom& atom = *made.release();
  std::ranges::copy(bytes, reinterpret_cast<char*>(&atom + 1));
  atom.length = bytes.size();
  atom.text = atom.bytes();
  atom.version = static_cast<int64_t>(hash);
  slots_[slot] = (hash & ~kAddressMask) | reinterpret_cast<uint64_t>(&atom);
  if (2 * live_.size() >= slots_.size()) rebuild(4 * slots_.size());
  return {atom, true};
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
  chunks_.resize(1);
  next_ = chunks_[0].get();
  end_ = next_ + kChunkBytes;
  bytes_ = kChunkBytes;
}

}  // namespace chunkwise::codegen
