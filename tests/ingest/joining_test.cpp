// A node without seeds is a cluster of one.
#include <gmock/gmock.h>

#include "ingest/test_cluster.h"

namespace chunkwise {
namespace {

class Joining : public TestCluster {
 protected:
  void SetUp() override {
    simulator.add_node(address(0), [this](Env& env) {
      return std::make_shared<StoreNode>(env, founder_seeds, settings, true);
    });
    simulator.add_node(address(1), [this](Env& env) {
      return std::make_shared<StoreNode>(env, std::vector{address(0)}, settings);
    });
    simulator.run_for(10s);
  }

  void restart_founder(std::vector<Address> seeds) {
    founder_seeds = std::move(seeds);
    machine(0).crash();
    machine(0).start();
    simulator.run_for(10s);
  }

  std::vector<Address> founder_seeds;
};

TEST_F(Joining, AFounderAdmitsOthersOnlyOnceItHasSeeds) {
  EXPECT_EQ(layout().nodes().size(), 1);
  restart_founder({address(1)});
  EXPECT_EQ(layout().nodes().size(), 2);
}

TEST_F(Joining, ANodeOfALargerClusterDoesNotRunWithoutSeeds) {
  restart_founder({address(1)});
  restart_founder({});
  EXPECT_THAT(machine(0).halt_reason(), testing::HasSubstr("has no seeds"));
}

// Or that seed could later vouch for a disk from before the third node came.
TEST_F(Joining, TwoNodesAdmitAThirdOnlyWhileASeedIsThereToSeeIt) {
  restart_founder({address(1)});
  machine(1).crash();
  simulator.run_for(5s);
  simulator.add_node(address(2), [this](Env& env) {
    return std::make_shared<StoreNode>(env, std::vector{address(0)}, settings);
  });
  simulator.run_for(10s);
  EXPECT_THAT(node(2).trouble(), testing::HasSubstr("Start n1, or restart n0 with `--seed n2`"));
  EXPECT_EQ(layout().nodes().size(), 2);
  machine(1).start();
  simulator.run_for(10s);
  EXPECT_EQ(layout().nodes().size(), 3);
}

using Founding = TestCluster;

TEST_F(Founding, TheFounderIsTheFirstNodeThoughAnotherIsReadySooner) {
  for (size_t index = 0; index < 2; ++index) {
    simulator.add_node(address(index), [this, index](Env& env) {
      return std::make_shared<StoreNode>(env, std::vector{address(0)}, settings, index == 0);
    });
  }
  machine(0).disk_faults().min_delay = machine(0).disk_faults().max_delay = 200ms;
  ASSERT_TRUE(simulator.run_until([&] { return layout().nodes().size() == 2; }, 60s));
  EXPECT_EQ(id_of(0), NodeId{1});
}

}  // namespace
}  // namespace chunkwise
