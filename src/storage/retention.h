// Which of a table's old versions must be kept, and which have been dropped. Plain values.
#pragma once

#include <algorithm>

#include "storage/expiry.h"

namespace chunkwise {

inline constexpr Epoch kNotLeased{UINT64_MAX};

// What the log says of one table.
struct TableRetention {
  Expiries expiries;
  Epoch expiries_since;  // Some that only earlier epochs need may be missing.
  TaggedEpochs tags;
  Epoch purged;               // No file may go on holding what only earlier snapshots see.
  Epoch leased = kNotLeased;  // It stays readable from there, whatever the retention epoch.
};

// A replica's files hold no version that only snapshots below `horizon` see, but for these tags.
struct VersionSweep {
  Epoch horizon;
  TaggedEpochs tags;

  bool keeps_only(const TaggedEpochs& present) const {
    return std::ranges::includes(present, tags);
  }
  // The latest snapshot whose purge would find nothing to remove.
  Epoch clean_through(const TableRetention& table) const {
    const auto gone =
        std::ranges::find_if(tags, [&](Epoch tag) { return !table.tags.contains(tag); });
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
