// A user's tables leave room on a small disk for the merge of their largest range.
#include "ingest/test_cluster.h"
#include "io/error_code.h"

namespace chunkwise {
namespace {

class DiskShare : public TestCluster {
 protected:
  void SetUp() override {
    settings.cluster.flush_interval = 1s;
    start(1);
    on(0, [&](StoreNode& store, Time deadline) {
      return store.client().submit(ChangeUsers{{.users = {{.name = "ann"}}}}, deadline);
    });
    table = on(0, [&](StoreNode& store, Time deadline) {
              return store.client().create_table("pairs", schema, deadline, {}, "ann");
            }).id;
    Pairs pairs;
    for (int64_t number = 0; number < 50'000; ++number) {
      pairs[number] = static_cast<int64_t>(simulator.random().next());
    }
    wait_for_trim(write(0, pairs));
    simulator.run_for(5s);
  }

  void leave_free(uint64_t percent_of_table) {
    const DiskSpace space = on(0, [&](StoreNode&, Time) { return disk_space(); });
    const uint64_t taken = node(0).replicas().replicas().front()->bytes();
    machine(0).disk_faults().capacity_bytes =
        space.total_bytes - space.free_bytes + taken * percent_of_table / 100;
  }
  Task<DiskSpace> disk_space() { return as_task(machine(0).env().disk().space()); }

  std::optional<ErrorCode> refusal_of(WriteBatch batch, std::string user) {
    const WriteRequest request{table, {WriterId{1}, ++sequence}, std::move(batch), std::move(user)};
    return error_code_of([&] {
      on(0, [&](StoreNode& store, Time deadline) { return store.write(request, deadline); });
    });
  }
  WriteBatch a_write() const { return WriteBatch::make(schema, records({{1, 1}})); }
  WriteBatch a_delete() const { return WriteBatch::make_deletes(schema, records({{1, 1}})); }
};

TEST_F(DiskShare, WritesStopFirstAndDeletesBeforeAMergeWouldNotFit) {
  leave_free(150);
  EXPECT_EQ(refusal_of(a_write(), "ann"), std::nullopt);
  leave_free(106);
  EXPECT_EQ(refusal_of(a_write(), "ann"), ErrorCode::kLimitExceeded);
  EXPECT_EQ(refusal_of(a_delete(), "ann"), std::nullopt);
  leave_free(60);
  EXPECT_EQ(refusal_of(a_delete(), "ann"), ErrorCode::kLimitExceeded);
  EXPECT_EQ(refusal_of(a_write(), ""), std::nullopt);
}

}  // namespace
}  // namespace chunkwise
