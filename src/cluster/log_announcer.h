// Tells lost nodes where the commit log is. A node that has restarted knows only its seeds, and
// once the log has moved off them, seeds that have restarted too know no more. So the leader calls
// out to its own seeds and, a few at a time, to the other nodes that it does not hear. For the
// node's thread only.
#pragma once

#include "cluster/members/census.h"
#include "cluster/settings.h"
#include "cluster/state/state.h"
#include "io/task_group.h"
#include "log/client.h"
#include "log/member.h"

namespace chunkwise {

class LogAnnouncer {
 public:
  LogAnnouncer(Env& env, const LogMember& member, LogClient& log, const ClusterState& state,
               const Census& census, std::vector<Address> seeds, const ClusterSettings& settings);

 private:
  Task<> call_out_forever();
  std::vector<Address> lost_nodes();

  Env& env_;
  const LogMember& member_;
  const ClusterState& state_;
  const Census& census_;
  std::vector<Address> seeds_;
  const ClusterSettings& settings_;
  NodeId last_called_;
  Service service_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
