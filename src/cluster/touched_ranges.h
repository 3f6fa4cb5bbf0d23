// Which ranges an intake chunk has records for, where its key bounds take in others too. If the
// chunk cannot be had, those others need not wait for it. A plain value.
#pragma once

#include "cluster/layout.h"

namespace chunkwise {

class TouchedRanges {
 public:
  // It knows of no range that is untouched.
  TouchedRanges() = default;
  // `ranges` are all those of `layout` that have a record.
  TouchedRanges(const Layout& layout, std::vector<const Range*> ranges);

  // The parts of `bounds` that may have records. Any layout will do, but a newer one than the
  // writer's cannot tell for the ranges made since, and an older one cannot tell at all.
  std::vector<KeyInterval> within(const Layout& layout, TableId table,
                                  const KeyInterval& bounds) const;

  size_t described_bytes() const { return ids_.size() * sizeof(ShortId); }

  CW_FIELDS(layout_version_, newest_, ids_)

 private:
  // Two ranges that share one only seem touched together.
  using ShortId = uint16_t;

  Epoch layout_version_;
  RangeId newest_;  // A range's id names the same keys for ever, and later ranges have higher ones.
  std::vector<ShortId> ids_;  // Rising.
};

}  // namespace chunkwise
