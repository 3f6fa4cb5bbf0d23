// The balancer's decisions. Pure functions.
#pragma once

#include <span>

#include "balance/action.h"
#include "balance/settings.h"
#include "balance/survey.h"
#include "cluster/layout.h"
#include "log/status.h"

namespace chunkwise::balance {

// What to start now, beside the actions that are `running`: repairs first, then splits and merges,
// then moves. No two actions share a range. Repeating it reaches a placement that it leaves alone.
std::vector<Action> plan(const Layout& layout, const Survey& survey,
                         std::span<const Action> running, const BalanceSettings& settings);

// The wanted number of voters, across as many machines and domains as can be. It
// keeps those of `current` that it can, and drops none without a replacement. Where there are to be
// fewer, those that the log finds `out_of_touch` go before sound ones.
std::vector<Address> choose_voters(const Layout& layout, const Survey& survey,
                                   std::vector<Address> current,
                                   const std::set<Address>& out_of_touch = {});
// A lone voter's disk must not be the only one with the log, so the other nodes keep copies. Those
// that have `seats` keep them until they have left the cluster, or others have got their votes.
std::vector<Address> choose_learners(const Layout& layout, std::span<const Address> voters,
                                     std::span<const LogSeatStatus> seats);
// Whether it is the only learner that has the log, and another is on its way to having it.
bool has_second_log_alone(const Address& node, std::span<const LogSeatStatus> seats);

// The voters, if the cluster has so many other nodes that it can keep them for the log alone.
std::set<NodeId> choose_dedicated(const Layout& layout, const Survey& survey,
                                  std::span<const Address> voters, const BalanceSettings& settings);

// Nodes that are drained or long gone, and hold no range, vote or job.
std::vector<NodeId> nodes_to_remove(const Layout& layout, const Survey& survey,
                                    std::span<const Address> voters);

}  // namespace chunkwise::balance
