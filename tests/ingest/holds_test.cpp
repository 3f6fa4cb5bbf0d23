// How long a write waits for a hold whose save is stuck.
#include "ingest/test_cluster.h"

namespace chunkwise {
namespace {

class Holds : public TestCluster {};

TEST_F(Holds, AShortAttemptOfAClientWithMoreTimeLeavesTheHoldStanding) {
  start(3);
  create_table();
  const LoadId load{1};
  on(0, [&](StoreNode& store, Time end) -> Task<> {
    co_await store.stage_load(load, table, 0, records({{1, 1}}), end);
    co_await store.client().submit(HoldKeys{load, table}, end);
  });
  const auto write_with_more_time = [&](Duration timeout) {
    const WriteRequest request{.table = table,
                               .id = {WriterId{1}, ++sequence},
                               .batch = WriteBatch::make(schema, records({{1, 2}})),
                               .has_more_time = true};
    return on(1, [&](StoreNode& store, Time end) { return store.write(request, end); }, timeout);
  };
  const Error error = error_of([&] { write_with_more_time(600ms); });
  EXPECT_EQ(error.code(), ErrorCode::kUnavailable);
  // The Python client goes by these words.
  EXPECT_STREQ(error.what(), "a save is about to commit among the write's keys");

  const Time began = simulator.now();
  const Epoch written = write_with_more_time(10s);
  EXPECT_GE(simulator.now() - began, kPatienceForHolds);
  EXPECT_LT(simulator.now() - began, kPatienceForHolds + 500ms);
  expect_everywhere(written, {{1, 2}});
}

}  // namespace
}  // namespace chunkwise
