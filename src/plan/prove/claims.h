// Whether the updates of all regions can be folded side by side. Folding moves and drops calls, so
// two updates that may meet in one slot must commute, or share a sink.
#pragma once

#include "plan/prove/regions.h"

namespace chunkwise::analysis {

// An update where it stands in the body.
struct Site {
  const Region* region = nullptr;
  const Update* update = nullptr;

  // Sites of one family must share a sink. It is the index of the family's first site.
  size_t family = 0;
  bool has_family = false;
  bool is_only_use = true;  // No other site may meet it.
  bool only_grows = true;   // Those that may meet it only make its slot, or append to it.
  bool commutes = false;    // A sum of ints, whose order does not matter.
  // Another update may have created the slots that this one sets beside its first.
  bool checks_absence = false;
  // Pairs of keys that must differ, or else the record is left to the driver.
  std::vector<std::pair<const Term*, const Term*>> distinct;
};

// The sites in the body's order. Adds to `conflicted` the variables whose updates do not agree.
std::vector<Site> reconcile(Terms& terms, const std::vector<Region>& regions, IndexSet& conflicted);

}  // namespace chunkwise::analysis
