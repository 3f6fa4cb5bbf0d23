// Finds the items at a few ranks of some lists, from histograms alone. Each round counts the keys
// inside the buckets that hold a wanted rank, until those buckets have one key each. The lists
// share their rounds. Pure.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "runtime/summary.h"

namespace chunkwise {

class Selection {
 public:
  // A list's summaries: one from each sink that appends to it.
  using Parts = std::vector<Summary>;
  // One round. It gives the same lists every time, in the same order.
  using Scan = std::function<std::vector<Parts>(const SummaryRequest&)>;

  // `lists` are what a scan gave for `request`, which has no windows.
  Selection(std::vector<Parts> lists, const SummaryRequest& request);

  // Without its histograms.
  const Summary& summary(size_t list) const { return lists_[list].whole; }

  // What sorted(list) has at these indexes, which are in its range. None if that takes a sort. The
  // other lists are expected to be asked for the same quantiles, and those are found too. So are
  // the usual ones, if the job `may_ask_more`.
  std::optional<std::vector<Value>> select(size_t list, std::span<const uint64_t> ranks,
                                           const Scan& scan, bool may_ask_more = false);

 private:
  struct Bucket {
    KeyWindow keys;
    uint64_t end = 0;  // The rank after its last.
  };

  struct List {
    KeyWindow keys_at(uint64_t rank) const;
    // Those of the ranks that are not known yet.
    std::vector<KeyWindow> windows_for(std::span<const uint64_t> ranks) const;
    // False if the histograms do not fit what is known.
    bool refine(std::span<const KeyWindow> windows, std::span<const Histogram> histograms);

    Summary whole;
    std::vector<Bytes> names;
    std::vector<Bucket> buckets;
  };

  bool run_round(std::span<const std::vector<uint64_t>> wanted, const Scan& scan);

  std::vector<List> lists_;
  int misses_ = 0;  // The calls that have needed rounds.
};

}  // namespace chunkwise
