#include "codegen/machine/atoms.h"

#include <bit>

#include "base/checksum.h"

namespace chunkwise::codegen {
namespace {

constexpr size_t kLargestSpareText = 1024;

}  // namespace

void AtomSet::link(Atom& atom) {
  const size_t mask = slots_.size() - 1;
  size_t slot = atom.hash & mask;
  while (slots_[slot].atom != nullptr)
    slot = (slot + 1) & mask;
  slots_[slot] = {atom.hash, &atom};
}

void AtomSet::rebuild(size_t slots) {
  slots_.assign(slots, Slot());
  for (Atom* atom : live_)
    link(*atom);
}

std::pair<Atom&, bool> AtomSet::intern(Tag tag, std::string_view bytes) {
  // Equal bytes with different tags are sure to have different hashes.
  const uint64_t hash = checksum(bytes) + static_cast<uint64_t>(tag);
  const size_t mask = slots_.size() - 1;
  for (size_t slot = hash & mask; slots_[slot].atom != nullptr; slot = (slot + 1) & mask) {
    if (slots_[slot].hash == hash && slots_[slot].atom->bytes == bytes)
      return {*slots_[slot].atom, false};
  }
  if (spare_.empty()) spare_.push_back(&storage_.emplace_back());
  Atom& atom = *spare_.back();
  atom.bytes = bytes;
  atom.text = atom.bytes;
  atom.hash = hash;
  spare_.pop_back();
  if (2 * live_.size() >= slots_.size()) rebuild(2 * slots_.size());
  live_.push_back(&atom);
  link(atom);
  return {atom, true};
}

size_t AtomSet::sweep() {
  size_t live_bytes = 0;
  // About as many will be made before the next sweep.
  const size_t slots = std::bit_ceil(3 * live_.size() + 64);
  std::erase_if(live_, [&](Atom* atom) {
    if (std::exchange(atom->marked, false)) {
      live_bytes += sizeof(Atom) + atom->bytes.size();
      return false;
    }
    atom->value = Value();
    if (atom->bytes.capacity() > kLargestSpareText) std::string().swap(atom->bytes);
    spare_.push_back(atom);
    return true;
  });
  rebuild(slots);
  return live_bytes;
}

}  // namespace chunkwise::codegen
