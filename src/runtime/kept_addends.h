// Spares the second round of a float sum (float_sum.h) its scan. The first round leaves a rough
// link on the shelf with all its addends, and the second summarises those. If they are not there,
// because the piece was cut differently, went to another node or found no room, it scans again.
#pragma once

#include <map>

#include "base/round.h"
#include "runtime/float_sum.h"
#include "runtime/link.h"
#include "runtime/shelf.h"

namespace chunkwise {

// For one piece.
class KeptAddends {
 public:
  KeptAddends(Keeping keeping, const KeySet& keys) : keeping_(keeping), keys_(keys) {}

  // As make_rough_sums(), for the link that starts at `begin`. It must not outlive this.
  std::unique_ptr<AddendStream> record(const Key& begin, SinkIndex sink);
  // Does nothing unless the link is rough, and all that it was made of has been recorded.
  void keep(const Link& link);

  // What a second round's piece would make of `seed` by scanning, or none.
  std::optional<Link> replay(const Program& program, const KeyInterval& interval, const Seed& seed);

 private:
  class Recorder;

  // One sink's addends in one link.
  struct Recording {
    Chunks streamed;
    Chunks listed;  // An encoded CallTable, with only the addends that came after those.
  };

  uint64_t name_of(const KeyInterval& interval) const;

  Keeping keeping_;
  const KeySet& keys_;
  std::map<std::pair<Key, SinkIndex>, Recording> recordings_;
};

}  // namespace chunkwise
