// What the log does about builds. tests/system/test_upgrades.py has two real ones.
#include <gmock/gmock.h>

#include "base/versioned.h"
#include "cluster/layout_rules.h"
#include "io/task.h"

namespace chunkwise {
namespace {

using testing::HasSubstr;

struct Upgrade : testing::Test {
  // The refusal, if any.
  template <class Command>
  std::string run(const Command& command) {
    Result<LayoutChange> change = capture([&] { return LayoutRules{layout, ids}(command); });
    if (!change.ok()) return change.error().what();
    layout.apply(*change);
    return "";
  }

  std::string start(const Address& address, uint32_t protocol) {
    const NodeInfo* known = layout.node_at(address);
    return run(JoinNode{address, "", Incarnation{++starts},
                        known != nullptr ? known->incarnation : Incarnation{}, 32, protocol});
  }

  Layout layout;
  IdCounters ids;
  uint64_t starts = 0;
};

TEST_F(Upgrade, IsFinishedOnlyOnceEveryNodeHasItAndThenForGood) {
  start("a", 6);
  start("b", 7);
  EXPECT_THAT(run(FinishUpgrade{7}), HasSubstr("a last ran a build that speaks only protocol 6"));
  start("a", 7);
  EXPECT_EQ(start("b", 6), "");
  EXPECT_THAT(run(FinishUpgrade{7}), HasSubstr("b last ran"));
  start("b", 7);
  EXPECT_EQ(layout.protocol(), 6);

  EXPECT_EQ(run(FinishUpgrade{7}), "");
  EXPECT_EQ(run(FinishUpgrade{6}), "");
  EXPECT_THAT(start("b", 6), HasSubstr("finished its upgrade to protocol 7"));
  EXPECT_THAT(start("c", 6), HasSubstr("finished its upgrade to protocol 7"));
  Layout copy;
  copy.apply(decode<LayoutChange>(encode(layout.as_change())));
  EXPECT_EQ(copy.protocol(), 7);
}

TEST_F(Upgrade, IsNotNeededByANewCluster) {
  start("a", 7);
  EXPECT_EQ(layout.protocol(), 7);
}

TEST_F(Upgrade, ANodeDescribesItsSoftwareAnewOnlyWhileItIsTheSameProcess) {
  start("a", 6);
  JoinNode again{"a", "", Incarnation{1}, Incarnation{1}, 32, 6, "", {"build", {3}}};
  EXPECT_EQ(run(again), "");
  EXPECT_EQ(layout.node_at("a")->software, again.software);
  start("a", 6);
  EXPECT_THAT(run(again), HasSubstr("another process"));
  EXPECT_EQ(layout.node_at("a")->software, Software());
}

TEST(Protocols, WhatALaterOneHasWrittenIsRefused) {
  Bytes bytes = encode_versioned(5);
  EXPECT_EQ(decode_versioned<int>(bytes), 5);
  bytes[0] = static_cast<char>(kProtocol + 1);
  EXPECT_THAT([&] { decode_versioned<int>(bytes); },
              testing::ThrowsMessage<Error>(HasSubstr("no way back")));
  EXPECT_EQ(protocol_in_force(), kProtocol);
}

}  // namespace
}  // namespace chunkwise
