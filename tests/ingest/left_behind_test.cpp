// A copy that the trim has passed answers no read and vouches for no write.
#include <gmock/gmock.h>

#include "ingest/replica_check.h"
#include "ingest/test_cluster.h"

namespace chunkwise {
namespace {

// Node 2 hears nothing of the writes, and so takes its copy for a good one.
class LeftBehind : public TestCluster {
 protected:
  LeftBehind() {
    settings.cluster.max_untrimmed_bytes = 4096;
    start(3);
    create_table();
    wait_for_trim(write(0, {{0, 0}}));
    simulator.cut(address(2), address(0));
    for (int64_t value = 1; value <= 100; ++value) {
      last = write(0, {{value % 2, value}}, {}, 5s);
    }
    wait_for_trim(last);
  }

  Epoch last;
};

TEST_F(LeftBehind, ItsCopyAnswersNothingUntilItHasBeenReplaced) {
  ASSERT_TRUE(layout().node(id_of(2))->left_behind);
  EXPECT_EQ(error_of([&] { read(2, last); }).code(), ErrorCode::kTimeout);
  const VouchForRanges question{.ranges = {{RangeId{1}, {table, {}}}},
                                .trim = node(1).view().trim()};
  const auto vouched = [&] {
    return simulator.run_on(machine(1), machine(1).env().rpc().call(address(2), question, 1s));
  };
  EXPECT_THAT(vouched(), testing::IsEmpty());

  simulator.heal();
  ASSERT_TRUE(simulator.run_until([&] { return !layout().node(id_of(2))->left_behind; }, 10s));
  EXPECT_THAT(vouched(), testing::SizeIs(1));
  expect_everywhere(last, {{0, 100}, {1, 99}});
}

TEST_F(LeftBehind, TheWritesThatItMissedSurviveTheLossOfAnotherDisk) {
  machine(1).crash();
  machine(1).restore_disk({});
  machine(1).start();
  simulator.heal();
  simulator.run_for(10s);
  expect_everywhere(last, {{0, 100}, {1, 99}});
}

}  // namespace
}  // namespace chunkwise
