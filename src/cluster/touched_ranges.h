// Which ranges an intake chunk has records for, where its key bounds take in others too. If the
// chunk cannot be had, those others need not wait for it. A plain value.
#pragma once

#include <deque>

#include "cluster/layout.h"

namespace chunkwise {

class TouchedRanges {
 public:
  // It knows of no range that is untouched.
  TouchedRanges() = default;
  // `ids` has every range of `layout` that has a record, but for those newer than `newest`.
  TouchedRanges(const Layout& layout, const std::set<RangeId>& ids, RangeId newest);

  // The parts of `bounds` that may have records. Any layout will do, but a newer one than the
  // writer's cannot tell for the ranges made since, and an older one cannot tell at all.
  std::vector<KeyInterval> within(const Layout& layout, TableId table,
                                  const KeyInterval& bounds) const;

  // The same for a newer layout, so that what is split or merged from untouched ranges is untouched
  // too. `changes` are the last that led to it, in order.
  TouchedRanges renewed(const Layout& layout, const std::map<TableId, KeyInterval>& bounds,
                        const std::deque<LayoutChange>& changes) const;

  // False if it has no records for any of these, which must exist now.
  bool may_include(const std::set<RangeId>& ranges) const;

  // About how many ranges it lists. None if the bounds say as much.
  size_t listed() const { return steps_.size(); }
  size_t described_bytes() const { return steps_.size() * sizeof(Step); }

  CW_FIELDS(layout_version_, newest_, steps_)

 private:
  using Step = uint16_t;
  static constexpr Step kLongStep = UINT16_MAX;  // It ends at no range.

  std::vector<RangeId> ids() const;

  Epoch layout_version_;
  RangeId newest_;  // A range's id names the same keys for ever, and later ranges have higher ones.
  std::vector<Step> steps_;  // From each id to the next.
};

}  // namespace chunkwise
