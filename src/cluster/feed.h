// The log's history since the trim epoch, as the rest of the cluster reads it. Any member serves
// it, since even one that is behind knows only committed epochs.
#pragma once

#include <string_view>

#include "base/stamp.h"
#include "cluster/chunk.h"
#include "cluster/layout.h"
#include "cluster/table_keys.h"
#include "io/env.h"

namespace chunkwise {

class LayoutPool;

// How far the log had got, and what it had let go of.
struct Horizon {
  Epoch epoch;
  Epoch trim;  // Intake chunks through this epoch are gone.
  // Older snapshots have expired, but see LeasedTables. None in a feed that stops short of the log.
  Epoch retention;
  uint64_t untrimmed_bytes = 0;
  uint64_t parked_bytes = 0;
  uint64_t batches = 0;  // Ever committed.
  // Of a new column or an emptying. A node must know of it before its replicas pass it.
  Epoch last_table_change;

  CW_FIELDS(epoch, trim, retention, untrimmed_bytes, parked_bytes, batches, last_table_change)
};

// All that happened after some epoch, through horizon.epoch, in order.
struct Feed {
  Horizon horizon;
  std::vector<LayoutChange> changes;
  std::vector<CommittedChunk> chunks;
  Stamp history;  // At or after the horizon. See LogClient::follow.

  CW_FIELDS(horizon, changes, chunks, history)
};

// Waits up to `wait_ms` for an epoch after `after`. Throws kStale if `after` has been trimmed, and
// kUnreachable if the member is not that far.
struct ReadFeed {
  static constexpr std::string_view kMethod = "cluster.read_feed";
  static constexpr bool kCancellable = true;
  using Reply = Feed;

  Epoch after;
  Epoch through;           // At most.
  uint64_t max_bytes = 0;  // Of intake chunks; it ends with the epoch that passes this.
  uint32_t wait_ms = 0;
  // If there are any, only their chunks and no changes. If all are parked, `after` may be trimmed.
  TableKeys only;
  // Chunks of up to this size come without their touched ranges, which are most of a feed.
  uint64_t brief_up_to = 0;

  CW_FIELDS(after, through, max_bytes, wait_ms, only, brief_up_to)
};

inline constexpr Epoch kLastEpoch{UINT64_MAX};

struct WholeLayout {
  Horizon horizon;
  Bytes layout;  // A LayoutChange, as in base/versioned.h.
  Stamp history;

  CW_FIELDS(horizon, layout, history)
};

// Both work on another thread, as they can take half a second.
Task<WholeLayout> pack_layout(Env& env, Horizon horizon, const Layout& layout, Stamp history,
                              LayoutPool* pool);
Task<Layout> unpack_layout(Env& env, Bytes packed, LayoutPool* pool);

struct ReadLayout {
  static constexpr std::string_view kMethod = "cluster.read_layout";
  static constexpr bool kCarriesData = true;
  static constexpr bool kCancellable = true;
  using Reply = WholeLayout;

  Epoch at_least;

  CW_FIELDS(at_least)
};

}  // namespace chunkwise
