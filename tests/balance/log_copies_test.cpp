// How many disks have the commit log as nodes come and go, and what `status` says of that.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "balance/balancer.h"
#include "ingest/copy_counter.h"
#include "ingest/store_node.h"
#include "io/sim/simulator.h"

namespace chunkwise {
namespace {

using testing::UnorderedElementsAre;

struct SeatedNode {
  SeatedNode(Env& env, std::vector<Address> seeds, bool found)
      : store(env, std::move(seeds), {}, found), balancer(env, store, {.forget_after = 2min}) {}

  StoreNode store;
  Balancer balancer;
};

class LogCopies : public testing::Test {
 protected:
  LogCopies() { spdlog::set_level(spdlog::level::off); }

  static Address address(size_t index) { return fmt::format("n{}", index); }
  SimNode& node(size_t index) { return simulator.node(address(index)); }
  StoreNode& store(size_t index) { return node(index).program<SeatedNode>().store; }
  Time soon(size_t index = 0) { return node(index).env().now() + 5s; }

  void grow_to(size_t count) {
    for (; size < count; ++size) {
      simulator.add_node(address(size), [found = size == 0](Env& env) {
        return std::make_shared<SeatedNode>(env, std::vector<Address>{"n0", "n1"}, found);
      });
      simulator.run_on(node(size), store(size).ready());
    }
  }

  void drain(size_t index) {
    const NodeId id = store(0).view().layout().node_at(address(index))->id;
    simulator.run_on(node(0), store(0).client().submit(DrainNode{id}, soon()));
  }

  // What a client would then be told has been done.
  Epoch acknowledge() {
    const Epoch epoch = store(0).member().applied().epoch;
    simulator.run_on(node(0), store(0).wait_for_second_log(epoch, soon()));
    return epoch;
  }

  size_t logs_with(Epoch epoch) {
    return std::ranges::count_if(store(0).member().status().seats, [&](const LogSeatStatus& seat) {
      return seat.address == "n0" || seat.synced >= epoch;
    });
  }

  uint64_t short_ranges() {
    return simulator.run(simulator.env().rpc().call(address(0), CountShortRanges{}, 5s));
  }

  Simulator simulator{1};
  size_t size = 0;
};

TEST_F(LogCopies, ANewPairAcknowledgesNothingThatIsInOneLog) {
  grow_to(1);
  simulator.run_for(1s);
  EXPECT_EQ(short_ranges(), 0);
  simulator.add_node("n1", [](Env& env) {
    return std::make_shared<SeatedNode>(env, std::vector<Address>{"n0"}, false);
  });
  node(1).disk_faults().min_delay = node(1).disk_faults().max_delay = 200ms;
  ASSERT_TRUE(simulator.run_until([&] { return store(0).leader_layout().copies() == 2; }, 30s));
  EXPECT_EQ(logs_with(acknowledge()), 2);
}

TEST_F(LogCopies, APairIsShortWhileItsSecondLogIsAway) {
  grow_to(2);
  simulator.run_for(5s);
  EXPECT_EQ(short_ranges(), 0);
  node(1).kill();
  EXPECT_EQ(short_ranges(), 1);
}

TEST_F(LogCopies, TheLogKeepsItsCopiesWhileBothOfAPairAreReplaced) {
  grow_to(2);
  for (const size_t index : {0, 1}) {
    store(index).stay_for([] { return true; });
  }
  simulator.run_for(5s);
  drain(0);
  drain(1);
  grow_to(4);
  simulator.run_for(10s);
  const LogStatus log = store(2).member().status();
  EXPECT_EQ(store(2).member().voters().size(), 1);
  EXPECT_EQ(log.seats.size(), 4);
}

TEST_F(LogCopies, ADeadMemberThatHoldsNoRangeCountsAsShort) {
  grow_to(4);
  simulator.run_for(5s);
  ASSERT_EQ(short_ranges(), 0);
  simulator.node(store(0).member().voters().back()).kill();
  for (int look = 0; look < 5; ++look, simulator.run_for(2s)) {
    EXPECT_EQ(short_ranges(), 1);
  }
  simulator.run_for(15s);
  EXPECT_EQ(short_ranges(), 0);
}

TEST_F(LogCopies, TwoDeadMembersOfFiveLoseTheirSeats) {
  grow_to(5);
  simulator.run_for(5s);
  node(4).kill();
  simulator.run_for(20s);
  EXPECT_EQ(short_ranges(), 0);
  node(3).kill();
  simulator.run_for(5s);
  EXPECT_EQ(short_ranges(), 1);
  simulator.run_for(15s);
  EXPECT_THAT(store(0).member().voters(), UnorderedElementsAre("n0", "n1", "n2"));
  EXPECT_EQ(short_ranges(), 0);
  node(3).start();
  node(4).start();
  simulator.run_for(10s);
  EXPECT_EQ(store(0).member().voters().size(), 5);
}

TEST_F(LogCopies, ADeadMemberOfFiveIsForgottenInTheEnd) {
  grow_to(5);
  simulator.run_for(5s);
  node(3).kill();
  simulator.run_for(150s);
  EXPECT_EQ(store(0).view().layout().node_at("n3"), nullptr);
  EXPECT_EQ(store(0).member().voters().size(), 3);
}

TEST_F(LogCopies, AForgottenNodeJoinsAgainThoughItsSeedsHaveLeft) {
  grow_to(8);
  simulator.run_for(5s);
  drain(1);
  drain(0);
  simulator.run_for(30s);
  node(0).kill();
  node(1).kill();
  const std::vector<Address> voters = store(2).log().members();
  size_t away = 7;
  while (std::ranges::count(voters, address(away)) > 0) {
    --away;
  }
  node(away).crash();
  simulator.run_for(150s);
  const Layout& layout = simulator.node(voters.front()).program<SeatedNode>().store.view().layout();
  ASSERT_EQ(layout.node_at(address(away)), nullptr);
  node(away).start();
  EXPECT_TRUE(simulator.run_until([&] { return layout.node_at(address(away)) != nullptr; }, 30s));
}

}  // namespace
}  // namespace chunkwise
