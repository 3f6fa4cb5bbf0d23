// Where each program has lately run much slower than elsewhere on this node, as it may over a hot
// key. Pieces there should start first. A bounded cache, for the node's thread only.
#pragma once

#include <map>

#include "jobs/pieces.h"

namespace chunkwise::jobs {

class SlowSpots {
 public:
  struct Timing {
    KeyInterval keys;
    double seconds_per_record = 0;
  };

  // `timings` are of one round's pieces.
  void observe(const Round& round, std::vector<Timing> timings);

  // Moves the pieces at slow spots to the back, from where they are taken.
  void put_first(const Round& round, std::vector<PlannedPiece>& pieces) const;

 private:
  std::map<std::pair<TableId, uint64_t>, KeySet> spots_;
};

}  // namespace chunkwise::jobs
