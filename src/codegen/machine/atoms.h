// The interned atoms of one heap. Swept atoms keep their buffers for the next text.
#pragma once

#include <deque>
#include <string_view>
#include <vector>

#include "codegen/machine/objects.h"

namespace chunkwise::codegen {

class AtomSet {
 public:
  // The one atom with this tag and these bytes, and whether it is new.
  std::pair<Atom&, bool> intern(Tag tag, std::string_view bytes);
  // Drops the atoms that are not marked, and returns the size of the others.
  size_t sweep();
  const std::vector<Atom*>& live() const { return live_; }

 private:
  struct Slot {
    uint64_t hash = 0;
    Atom* atom = nullptr;
  };

  void link(Atom& atom);
  void rebuild(size_t slots);

  std::deque<Atom> storage_;
  std::vector<Atom*> live_;
  std::vector<Atom*> spare_;
  std::vector<Slot> slots_ = std::vector<Slot>(64);  // Open addressing, at most half full.
};

}  // namespace chunkwise::codegen
