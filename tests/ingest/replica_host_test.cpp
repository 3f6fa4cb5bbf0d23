// Replicas that nothing is written to share one epoch, which must move none that a delivery omits.
#include "cluster/replicas/replica_host.h"

#include "ingest/test_cluster.h"

namespace chunkwise {
namespace {

// A host of eight ranges on the test's own node, which gets only the deliveries that it is given.
class IdleReplicas : public TestCluster {
 protected:
  void SetUp() override {
    start(1);
    create_table({1, 2, 3, 4, 5, 6, 7});
    LayoutChange whole = layout().as_change();
    whole.nodes.front().address = simulator.env().address();
    whole.nodes.front().incarnation = view.incarnation();
    Layout own;
    own.apply(whole);
    view.reset(own, {.epoch = node(0).view().epoch()});
    simulator.run(store.open());
    host.emplace(simulator.env(), view, store, settings.cluster);
    replicas = host->replicas_in(table, {});
    ASSERT_EQ(replicas.size(), 8);
  }

  ClusterView view{simulator.env(), settings.cluster};
  ReplicaStore store{simulator.env(), settings.storage};
  std::optional<ReplicaHost> host;
  std::vector<ReplicaPtr> replicas;
};

TEST_F(IdleReplicas, KeepStepWithoutBeingVisited) {
  const Epoch after = view.epoch();
  host->apply(TableKeys({{table, {KeyInterval{}}}}), after, after.next(), {}, {});
  for (const ReplicaPtr& replica : replicas) {
    EXPECT_TRUE(replica->is_in_step());
    EXPECT_EQ(replica->complete(), after.next());
  }
}

TEST_F(IdleReplicas, GoOnlyAsFarAsTheirOwnDeliveries) {
  Random random(1);
  std::vector<Epoch> expected(replicas.size(), view.epoch());
  for (int round = 0; round < 5000; ++round) {
    const Epoch after = random.chance(0.5) ? std::ranges::min(expected) : random.pick(expected);
    const Epoch through{(random.chance(0.5) ? std::ranges::max(expected) : after).value + 1};
    const double share = random.chance(0.5) ? 1 : 0.8;
    std::vector<KeyInterval> given;
    std::vector<ReplicaHost::Gap> gaps;
    for (size_t index = 0; index < replicas.size(); ++index) {
      if (!random.chance(share)) continue;
      given.push_back(replicas[index]->keys());
      const bool stops = random.chance(0.05);
      if (stops) gaps.push_back({through, table, given.back()});
      if (expected[index] < after) continue;
      expected[index] = std::max(expected[index], stops ? through.previous() : through);
    }
    host->apply(TableKeys({{table, given}}), after, through, {}, gaps);
    for (size_t index = 0; index < replicas.size(); ++index) {
      ASSERT_EQ(replicas[index]->complete(), expected[index]) << "in round " << round;
    }
  }
}

}  // namespace
}  // namespace chunkwise
