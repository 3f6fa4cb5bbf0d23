// A minority of each range's holders stops no write, however it fails. The real store and balancer
// in the simulator, with their default timings and a quota that three seconds of writes fill.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "balance/balancer.h"
#include "base/probe.h"
#include "ingest/copy_counter.h"
#include "ingest/store_node.h"
#include "ingest/trimmer.h"
#include "io/sim/simulator.h"
#include "storage/scanner.h"

namespace chunkwise {
namespace {

using testing::IsEmpty;

struct ZonedServer {
  ZonedServer(Env& env, const StoreSettings& settings, const BalanceSettings& balance)
      : store(env, {"n0", "n1", "n2"}, settings, env.address() == "n0"),
        balancer(env, store, balance) {}

  StoreNode store;
  Balancer balancer;
};

class Minority : public testing::Test {
 protected:
  static constexpr int64_t kKeys = 600;

  Minority() {
    spdlog::set_level(spdlog::level::off);
    settings.cluster.max_untrimmed_bytes = 100'000;
    balance.merge_after = 24h;
  }

  void start(int nodes, int zones, int64_t ranges) {
    for (int index = 0; index < nodes; ++index) {
      StoreSettings own = settings;
      own.cluster.failure_domain = fmt::format("z{}", index % zones);
      simulator.add_node(fmt::format("n{}", index), [this, own](Env& env) {
        return std::make_shared<ZonedServer>(env, own, balance);
      });
    }
    simulator.run_for(5s);
    table = create("t", ranges);
    write_for(3s);
  }

  TableId create(const std::string& name, int64_t ranges) {
    std::vector<Key> cuts;
    for (int64_t cut = 1; cut < ranges; ++cut) {
      cuts.push_back(key(cut * kKeys / ranges));
    }
    return simulator.run_on(node(0), store().client().create_table(name, schema, soon(), cuts)).id;
  }

  SimNode& node(int index) { return simulator.node(fmt::format("n{}", index)); }
  StoreNode& store(int index = 0) { return node(index).program<ZonedServer>().store; }
  const Layout& layout() { return store().view().layout(); }
  const NodeInfo& info(int index) { return *layout().node_at(node(index).address()); }
  Time soon() { return node(0).env().now() + 2s; }
  Key key(int64_t number) const { return make_key(schema, std::array{Field(number)}); }

  // About 17 KB to all ranges, twice a second. Each gives every key a new value.
  void write_for(Duration duration) {
    for (const Time end = simulator.now() + duration; simulator.now() < end;) {
      RecordBatch records = RecordBatch::with_all_columns(schema);
      for (int64_t number = 0; number < kKeys; ++number, ++records.size) {
        records.columns[0].append(number);
        records.columns[1].append(value_of(number, batches + 1));
      }
      WriteRequest request{table, {WriterId{1}, batches + 1}, WriteBatch::make(schema, records)};
      newest = simulator.run_on(node(writer), store(writer).write(std::move(request), soon()));
      ++batches;
      simulator.run_for(500ms);
    }
  }

  static int64_t value_of(int64_t number, uint64_t batch) {
    return static_cast<int64_t>(Random(batch * kKeys + number).next() >> 16);
  }

  template <class Question>
  typename Question::Reply ask_leader(Question question) {
    return simulator.run_on(node(0),
                            node(0).env().rpc().call(store().log().leader(), question, 5s));
  }

  // Every holder has the last write.
  void expect_whole() {
    EXPECT_EQ(ask_leader(CountShortRanges{}), 0U);
    for (const Range& range : layout().as_change().ranges) {
      if (range.table != table) continue;
      EXPECT_EQ(range.holders.size(), kCopies);
      for (const NodeId id : range.nodes()) {
        EXPECT_FALSE(layout().node(id)->left_behind);
        expect_last_write(simulator.node(layout().node(id)->address), range.keys);
      }
    }
  }

  void expect_last_write(SimNode& holder, const KeyInterval& keys) {
    StoreNode& own = holder.program<ZonedServer>().store;
    Scanner scanner(
        simulator.run_on(holder, own.read(table, keys, newest, holder.env().now() + 5s)).view);
    std::vector<int64_t> values;
    auto cursor = scanner.scan(KeySet(keys), schema.all_columns());
    while (const ColumnBatch* batch = cursor->next()) {
      std::copy_n(static_cast<const int64_t*>(batch->columns[1].values), batch->size,
                  std::back_inserter(values));
    }
    std::vector<int64_t> expected;
    for (int64_t number = 0; number < kKeys; ++number) {
      if (keys.contains(key(number))) expected.push_back(value_of(number, batches));
    }
    EXPECT_EQ(values, expected) << holder.address();
  }

  void set_last_zone(bool is_up) {
    for (int index = 2; index < 24; index += 3) {
      is_up ? node(index).start() : node(index).crash();
    }
  }

  // The one that holds most, of those that neither lead nor take the writes.
  int victim(int nodes) {
    return std::ranges::max(std::views::iota(1, nodes), {}, [&](int index) {
      return store(index).member().is_leader() ? 0 : layout().count_on(info(index).id);
    });
  }

  StoreSettings settings;
  BalanceSettings balance;
  const Schema schema = Schema::make({{"key"}, {"value"}}, {"key"});
  Simulator simulator{1};
  TableId table;
  int writer = 0;
  uint64_t batches = 0;
  Epoch newest;
};

TEST_F(Minority, ALostZoneKeepsItsRangesAndCopiesThemAgainWhenItIsBack) {
  start(24, 3, 100);
  const uint64_t moves = probe_counter("balance.swap");
  set_last_zone(false);
  write_for(90s);
  EXPECT_TRUE(info(2).left_behind);
  EXPECT_THAT(layout().parked(), IsEmpty());
  EXPECT_EQ(ask_leader(CountShortRanges{}), 100U);
  EXPECT_THAT(ask_leader(AskWhyWritesWait{}), IsEmpty());
  set_last_zone(true);
  write_for(10s);
  expect_whole();
  EXPECT_EQ(probe_counter("balance.swap"), moves);
}

TEST_F(Minority, ARangeThatLosesAnotherCopyDoesNotWaitForItsZone) {
  start(24, 3, 100);
  set_last_zone(false);
  write_for(20s);
  ASSERT_GT(layout().count_on(info(7).id), 0U);
  node(7).crash();
  simulator.run_for(25s);
  EXPECT_EQ(layout().count_on(info(7).id), 0U);
  write_for(20s);
}

TEST_F(Minority, AZoneThatStaysAwayIsReplacedInFewCommands) {
  balance.replace_zone_after = 40s;
  start(24, 3, 300);
  const uint64_t joined = probe_counter("balance.changes_joined");
  set_last_zone(false);
  write_for(35s);
  EXPECT_GT(layout().count_on(info(2).id), 0U);
  write_for(15s);
  for (int index = 2; index < 24; index += 3) {
    EXPECT_EQ(layout().count_on(info(index).id), 0U);
  }
  EXPECT_GT(probe_counter("balance.changes_joined"), joined);
}

TEST_F(Minority, ANodeWithASlowDiskIsLeftBehindAndThenRelieved) {
  start(5, 5, 20);
  const int slow = victim(5);
  node(slow).disk_faults().min_delay = node(slow).disk_faults().max_delay = 5s;
  write_for(30s);
  EXPECT_TRUE(info(slow).left_behind);
  EXPECT_THAT(store().view().failing_disks(), IsEmpty());
  write_for(70s);
  EXPECT_EQ(layout().count_on(info(slow).id), 0U);
  node(slow).disk_faults() = {};
  write_for(20s);
  expect_whole();
}

// A copy takes longer than the others take to sync, so the trim must wait for it.
TEST_F(Minority, ANodeThatIsBackHasTimeToCopyItsRanges) {
  settings.cluster.max_untrimmed_bytes = 1'500'000;
  settings.cluster.flush_interval = 1s;
  balance.replace_after = 24h;
  start(3, 3, 8);
  const int slow = victim(3);
  node(slow).crash();
  write_for(60s);
  ASSERT_TRUE(info(slow).left_behind);
  node(slow).disk_faults().min_delay = node(slow).disk_faults().max_delay = 300ms;
  const uint64_t copies = probe_counter("cluster.replica_copied");
  node(slow).start();
  write_for(60s);
  node(slow).disk_faults() = {};
  write_for(5s);
  expect_whole();
  EXPECT_EQ(probe_counter("cluster.replica_copied") - copies, 8U);
}

TEST_F(Minority, ANodeThatReachesOnlyTheLeaderGetsNoMoreRanges) {
  settings.cluster.max_untrimmed_bytes = 1 << 30;
  start(7, 7, 20);
  const int alone = victim(7);
  for (int index = 0; index < 7; ++index) {
    if (index == alone || store(index).member().is_leader()) continue;
    simulator.cut(node(alone).address(), node(index).address());
    simulator.cut(node(index).address(), node(alone).address());
  }
  // So the leader does not have every chunk.
  for (writer = 0; writer == alone || store(writer).member().is_leader();) {
    ++writer;
  }
  write_for(120s);
  EXPECT_FALSE(store().view().is_suspect(info(alone).id));
  EXPECT_TRUE(info(alone).left_behind);
  create("later", 20);
  write_for(20s);
  EXPECT_EQ(layout().count_on(info(alone).id), 0U);
  expect_whole();
  simulator.heal();
  write_for(10s);
  EXPECT_FALSE(info(alone).left_behind);
}

}  // namespace
}  // namespace chunkwise
