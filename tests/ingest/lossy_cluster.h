// A TestCluster whose ranges are placed by hand, and whose nodes lose their disks.
#pragma once

#include "cluster/replicas/replica_calls.h"
#include "ingest/loss_finder.h"
#include "ingest/salvage.h"
#include "ingest/test_cluster.h"

namespace chunkwise {

// The parameter is the seed.
class LossyCluster : public TestCluster, public testing::WithParamInterface<uint64_t> {
 protected:
  LossyCluster() : TestCluster(GetParam()) {}

  Range range_at(int64_t number) { return layout().range_at(table, key(number)); }

  Epoch submit(const Command& command) {
    return on(0, [&](StoreNode& store, Time end) { return store.client().submit(command, end); })
        .epoch;
  }

  template <class Request>
  typename Request::Reply call(size_t index, const Request& request) {
    return on(0, [&](StoreNode&, Time) {
      return machine(0).env().rpc().call(address(index), request, 10s);
    });
  }

  void place(int64_t number, const std::set<size_t>& nodes) {
    const Range range = range_at(number);
    MoveRange move{range.id, range.version, range.nodes()};
    for (const size_t index : nodes) {
      if (std::erase(move.removed, id_of(index)) > 0) continue;
      move.added.push_back(call(index, PrepareReplica{range.id, range.version}));
    }
    submit(move);
  }

  void restart_on(size_t index, const DiskCopy& disk) {
    machine(index).crash();
    machine(index).restore_disk(disk);
    machine(index).start();
  }

  void wipe(std::initializer_list<size_t> nodes) {
    for (const size_t index : nodes) {
      restart_on(index, {});
    }
  }

  std::vector<RangeLoss> find() { return call(0, FindLosses{table}); }

  GiveUpRanges plan(const std::set<NodeId>& gone = {}) {
    return plan_giving_up(node(0).view(), table, find(), gone);
  }

  Salvaged salvage(const GiveUpRanges& command, const LossAccepted& accepted = {}) {
    return on(7, [&](StoreNode& store, Time end) {
      return store.salvage().complete(command, accepted, end);
    });
  }

  void stage(LoadId load, const Pairs& pairs) {
    on(7, [&](StoreNode& store, Time end) {
      return store.stage_load(load, table, 0, records(pairs), end);
    });
  }

  Epoch commit(LoadId load) {
    return on(7, [&](StoreNode& store, Time end) { return store.commit_load(load, 1, end); });
  }
};

}  // namespace chunkwise
