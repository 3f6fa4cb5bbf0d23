// With one voter, nothing is acknowledged or read that the loss of its disk would take back.
#include "ingest/test_cluster.h"

namespace chunkwise {
namespace {

// Node 1 keeps a copy of the log. Node 2 has joined, and has no seat yet.
class SecondLog : public TestCluster, public testing::WithParamInterface<size_t> {
 protected:
  void SetUp() override {
    start(3);
    create_table();
    on(0, [&](StoreNode& store, Time deadline) {
      return store.member().set_voters({address(0)}, deadline, {address(1)});
    });
    before = write(GetParam(), {{1, 1}});
    machine(1).disk_faults().failed_sync = 1;
  }

  Epoch latest() {
    return on(GetParam(),
              [](StoreNode& store, Time deadline) { return store.snapshots().latest(deadline); })
        .epoch;
  }

  Epoch before;
};

INSTANTIATE_TEST_SUITE_P(, SecondLog, testing::Values(0, 2));

TEST_P(SecondLog, AWriteWaitsForIt) {
  EXPECT_EQ(error_of([&] { write(GetParam(), {{2, 2}}); }).code(), ErrorCode::kOutcomeUnknown);
  machine(1).disk_faults() = {};
  EXPECT_GT(write(GetParam(), {{3, 3}}), before);
}

TEST_P(SecondLog, AReadWaitsForIt) {
  std::ignore = capture([&] { write(0, {{2, 2}}, {}, 1s); });
  EXPECT_EQ(error_of([&] { latest(); }).code(), ErrorCode::kUnavailable);
  on(GetParam(),
     [&](StoreNode& store, Time deadline) { return store.snapshots().at(before, deadline); });
  machine(1).disk_faults() = {};
  EXPECT_GT(latest(), before);
}

}  // namespace
}  // namespace chunkwise
