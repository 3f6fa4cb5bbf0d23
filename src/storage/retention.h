// Which of a table's old versions must be kept, and which have been dropped. Plain values.
#pragma once

#include <algorithm>

#include "base/key.h"
#include "storage/expiry.h"

namespace chunkwise {

inline constexpr Epoch kNotLeased{UINT64_MAX};
// Among a sweep's tags, it stands for the deletes of unfilled keys.
inline constexpr Epoch kDeletesKept{0};

// What the log says of one table.
struct TableRetention {
  Expiries expiries;
  Epoch expiries_since;  // Some that only earlier epochs need may be missing.
  TaggedEpochs tags;
  Epoch purged;               // No file may go on holding what only earlier snapshots see.
  Epoch leased = kNotLeased;  // It stays readable from there, whatever the retention epoch.
  KeySet unfilled;            // Their deletes are kept, though they hide nothing.

  bool keeps(Epoch tag) const {
    return tag == kDeletesKept ? !unfilled.empty() : tags.contains(tag);
  }
};

// A replica's files hold no version that only snapshots below `horizon` see, but for these tags.
struct VersionSweep {
  Epoch horizon;
  TaggedEpochs tags;

  bool keeps_only(const TableRetention& table) const {
    return std::ranges::all_of(tags, [&](Epoch tag) { return table.keeps(tag); });
  }
  // The latest snapshot whose purge would find nothing to remove.
  Epoch clean_through(const TableRetention& table) const {
    const auto gone = std::ranges::find_if(tags, [&](Epoch tag) { return !table.keeps(tag); });
    return gone == tags.end() ? horizon : std::min(horizon, *gone);
  }
  bool covers_purge(const TableRetention& table) const {
    return clean_through(table) >= table.purged;
  }
  // Makes it true of another replica's files too.
  void widen_to(const VersionSweep& other) {
    horizon = std::min(horizon, other.horizon);
    tags.insert(other.tags.begin(), other.tags.end());
  }

  CW_FIELDS(horizon, tags)
};

}  // namespace chunkwise
