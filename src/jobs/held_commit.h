// Commits a load that depends on the changes to some keys, with no gap after the last look at them.
// The log sees no keys, so `check` asks the replicas what has changed, again and again until little
// is left to ask about. Then the log holds the keys (cluster/state/key_holds.h), the last few
// epochs are checked, and the load commits if the hold still stands. If it does not, all goes on
// from there.
#pragma once

#include "cluster/cluster_client.h"

namespace chunkwise::jobs {

// Deals with the changes through the newest snapshot, and gives all the epochs checked so far.
using CheckChanges = std::function<Task<CheckedEpochs>()>;
// Throws kStale if the hold has ended.
using CheckedCommit = std::function<Task<>(CheckedEpochs)>;

Task<> commit_under_hold(Env& env, ClusterClient& client, HoldKeys hold, CheckChanges check,
                         CheckedCommit commit, Time deadline);

// Of a change that has been made. Another attempt may have got there first, with another note.
Task<ChangeOutcome> recall_outcome(ClusterClient& client, ChangeAttempt made, Time deadline);

// Has a task of `janitor` drop what is still staged.
void abandon_later(Env& env, ClusterClient& client, TaskGroup& janitor, AbandonLoad load);

}  // namespace chunkwise::jobs
