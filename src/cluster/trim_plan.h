// How far the log may be trimmed, by what the census has heard.
//
// The trim waits for every holder until it is urgent. It then leaves behind the nodes that are
// silent or overdue, and no longer waits for them until they have caught up. One that is cut off
// from its peers goes at once. It never passes what a majority of a range's holders has synced,
// unless it parks the range.
#pragma once

#include "cluster/members/census.h"
#include "cluster/settings.h"
#include "cluster/state/state.h"
#include "cluster/sync_pace.h"

namespace chunkwise {

// Whether the trim can no longer wait for a lost holder: a purge needs it, or what is kept until
// then is nearing a limit. `memory` is that of a member of the log.
bool is_trim_urgent(const ClusterState& state, const Census& census,
                    const ClusterSettings& settings, uint64_t memory, Time now);

// The ranges for which writes from before their table's last purge are kept.
std::vector<const Range*> parked_before_purge(const Layout& layout);

// None if there is nothing to gain. A range counts as stuck only when it has lost its majority and
// the trim cannot wait for it; the caller must then fill in what is kept for it. It also feeds
// `pace`, so call it regularly.
std::optional<Trim> plan_trim(const ClusterState& state, const Census& census,
                              const ClusterSettings& settings, uint64_t memory, Time now,
                              SyncPace& pace);

// For people: why writes wait for the trim, or are about to. Nearly always nothing.
std::vector<std::string> explain_trim(const ClusterState& state, const Census& census,
                                      const ClusterSettings& settings, Time now);

// Changes and pages wait for a trim once the history has too many of them. If it nears that, this
// is the epoch through which all nodes should flush at once.
Epoch epoch_to_flush(const ClusterState& state);

}  // namespace chunkwise
