// One bad disk stops nobody else. The real store and balancer in the simulator.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "balance/balancer.h"
#include "balance/world.h"
#include "ingest/store_node.h"
#include "io/sim/simulator.h"

namespace chunkwise {
namespace {

struct Server {
  Server(Env& env, const StoreSettings& settings)
      : store(env, {"n0", "n1", "n2"}, settings, env.address() == "n0"), balancer(env, store, {}) {}

  StoreNode store;
  Balancer balancer;
};

enum class Fault : uint8_t { kFull, kHung };

// The number of nodes, the one with the bad disk (0 leads the log), and its fault.
class BadDisk : public testing::TestWithParam<std::tuple<int, int, Fault>> {
 protected:
  BadDisk() {
    spdlog::set_level(spdlog::level::off);
    StoreSettings settings;
    settings.storage.memory_bytes = 16 << 10;
    settings.cluster.max_untrimmed_bytes = 1 << 20;
    for (int index = 0; index < std::get<0>(GetParam()); ++index) {
      simulator.add_node(fmt::format("n{}", index),
                         [=](Env& env) { return std::make_shared<Server>(env, settings); });
    }
    simulator.run_for(5s);
    std::vector<Key> cuts;
    for (int64_t key = 100; key < kKeys; key += 100) {
      cuts.push_back(make_key(schema, std::array{Field(key)}));
    }
    table = simulator.run_on(writer(), store().client().create_table("t", schema, soon(), cuts)).id;
  }

  SimNode& writer() { return simulator.node("n2"); }
  StoreNode& store() { return writer().program<Server>().store; }
  Time soon() { return writer().env().now() + 5s; }

  // About 25 KB to all ranges, twice a second.
  void write_for(Duration duration) {
    for (const Time end = simulator.now() + duration; simulator.now() < end;) {
      RecordBatch records = RecordBatch::with_all_columns(schema);
      for (int64_t key = 0; key < kKeys; ++key, ++records.size) {
        records.columns[0].append(key);
      }
      WriteRequest request{table, {WriterId{1}, ++batches}, WriteBatch::make(schema, records)};
      simulator.run_on(writer(), store().write(std::move(request), soon()));
      simulator.run_for(500ms);
    }
  }

  static constexpr int64_t kKeys = 1000;
  const Schema schema = Schema::make({{"key"}}, {"key"});
  Simulator simulator{1};
  TableId table;
  uint64_t batches = 0;
};

TEST_P(BadDisk, LosesItsRangesAndStopsNoWrite) {
  const auto [nodes, index, fault] = GetParam();
  SimNode& bad = simulator.node(fmt::format("n{}", index));
  const NodeId id = store().view().layout().node_at(bad.address())->id;
  write_for(5s);
  ASSERT_GT(store().view().layout().count_on(id), 0);
  if (fault == Fault::kFull) {
    bad.disk_faults().capacity_bytes = 0;
  } else {
    bad.disk_faults().min_delay = bad.disk_faults().max_delay = 1h;
  }
  write_for(90s);
  EXPECT_EQ(store().view().layout().count_on(id), 0);
  EXPECT_EQ(store().view().failing_disks(), std::set{id});

  bad.disk_faults() = {};
  if (fault == Fault::kHung) {
    bad.crash();
    bad.start();
  }
  write_for(10s);
  EXPECT_TRUE(store().view().failing_disks().empty());
  for (const auto& [range_id, range] : store().view().layout().ranges()) {
    EXPECT_EQ(range.holders.size(), kCopies);
  }
}

INSTANTIATE_TEST_SUITE_P(, BadDisk,
                         testing::Combine(testing::ValuesIn(balance::kSanitized
                                                                ? std::vector{3}
                                                                : std::vector{3, 5, 12}),
                                          testing::Values(0, 1),
                                          testing::Values(Fault::kFull, Fault::kHung)));

}  // namespace
}  // namespace chunkwise
