// Copies replicas between nodes. It fetches those of this node's ranges that are missing, damaged,
// behind the trim epoch or stopped at a lost chunk, prepares copies for the balancer, and serves
// this node's replicas to peers. For the node's thread only.
#pragma once

#include "cluster/replicas/replica_calls.h"
#include "cluster/replicas/replica_host.h"
#include "log/client.h"

namespace chunkwise {

class ReplicaCopier {
 public:
  ReplicaCopier(Env& env, ClusterView& view, LogClient& log, ReplicaStore& store, ReplicaHost& host,
                const ClusterSettings& settings);

 private:
  struct OpenedCopy;
  struct OpenCopy;
  struct ReadCopy;
  struct CloseCopy;
  struct Export {
    std::shared_ptr<ReplicaExport> replica;
    Time last_read;
  };

  Task<ReplicaTicket> prepare(PrepareReplica request);
  Task<> seal(TableId table, KeyInterval keys);
  std::vector<Key> suggest_cuts(const SuggestCuts& request) const;

  Task<> repair_forever();
  Future<> fill(const Range& range);
  Task<> fill_gaps(Range range);
  Task<> rescue_forever();
  Task<> rescue(ReplicaPtr blocked);
  Task<> copy_from(NodeId source, OpenCopy request);

  Task<OpenedCopy> on_open(OpenCopy request);
  Task<Bytes> on_read(ReadCopy request);
  void on_close(const CloseCopy& request);
  Task<> expire_export(uint64_t id);

  Env& env_;
  ClusterView& view_;
  LogClient& log_;
  ReplicaStore& store_;
  ReplicaHost& host_;
  const ClusterSettings& settings_;

  Semaphore copy_slots_;
  std::map<RangeId, Future<>> filling_;
  std::map<uint64_t, Export> exports_;

  Service service_;
  TaskGroup tasks_;
};

}  // namespace chunkwise
