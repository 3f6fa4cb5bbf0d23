// Saves into the table that the job reads, while others change it.
#include <gmock/gmock.h>

#include "cluster/replicas/replica_calls.h"
#include "jobs/job_cluster.h"

namespace chunkwise {
namespace {

using testing::HasSubstr;

// Records with n = 0 of these accounts. Their neighbours are other keys within the same bounds.
using Accounts = std::vector<int64_t>;

constexpr int64_t kSavedValue = 700;

// The accounts whose records hold what a save writes, at a snapshot.
struct Sighting {
  Epoch snapshot;
  Accounts saved;
};

struct Save {
  Epoch snapshot;
  Epoch committed;
  std::optional<JobFailure> failure;
  std::optional<Sighting> sighting;  // Only if the job could not tell its outcome.
};

class Backfill : public JobCluster {
 public:
  explicit Backfill(uint64_t seed = 1)
      : JobCluster({.seed = seed, .records_per_account = 3}, eager_upkeep()) {}

  RecordBatch records(const Accounts& accounts, int64_t n, int64_t value) const {
    RecordBatch batch = RecordBatch::with_all_columns(schema);
    for (const int64_t account : accounts) {
      batch.columns[0].append(account);
      batch.columns[1].append(n);
      batch.columns[2].append(value);
      ++batch.size;
    }
    return batch;
  }

  // Through node 0, until it is acknowledged.
  Task<Epoch> change(Accounts accounts, int64_t n, bool deletes = false) {
    const WriteBatch batch = WriteBatch::make(schema, records(accounts, n, 500),
                                              Bytes(deletes ? accounts.size() : 0, '\1'));
    for (const BatchId id{WriterId{++writers_}, 1}; true;) {
      if (auto epoch = co_await attempt(node(0).store.write({table, id, batch}, soon(0)))) {
        co_return *epoch;
      }
    }
  }

  Task<Epoch> load(Accounts accounts, int64_t n) {
    const LoadId id{++writers_};
    co_await node(0).store.stage_load(id, table, 0, records(accounts, n, 600), soon(0));
    co_return co_await node(0).store.commit_load(id, 1, soon(0));
  }

  // The job does `meanwhile`, and then gives its result.
  Task<Save> save(size_t i, Accounts accounts, std::function<Task<>()> meanwhile,
                  std::optional<Epoch> snapshot = {}, SaveMode mode = SaveMode::kAppend) {
    node(i).executor.before_rounds = [&](JobLink& link) -> Task<> {
      if (meanwhile) co_await meanwhile();
      co_await link.take_result({.first = true,
                                 .entries = accounts.size(),
                                 .total_entries = accounts.size(),
                                 .schema = schema,
                                 .records = records(accounts, 0, kSavedValue)});
    };
    ReadPoint point = co_await node(i).jobs.open("t", {.snapshot = snapshot});
    ChangeAttempt sent = point.attempt = resent.value_or(node(i).store.client().new_attempt());
    JobRequest request = FakeExecutor::job_of({});
    request.save_as = {.table = "t", .mode = mode};
    Save save{point.snapshot.epoch};
    save.failure = (co_await node(i).jobs.run(point, "", request)).outcome.failure;
    if (save.failure && save.failure->code == ErrorCode::kOutcomeUnknown) {
      const auto outcome = co_await node(i).store.client().end_attempt(sent, soon(i));
      if (outcome) save.committed = outcome->epoch;
      save.sighting =
          co_await look(i, accounts, outcome ? std::optional(outcome->epoch) : std::nullopt);
      co_return save;
    }
    ++sent.number;  // A refusal ends its attempt.
    const auto outcome = co_await node(i).store.client().recall(sent, point.deadline);
    if (outcome) save.committed = outcome->epoch;
    EXPECT_NE(save.failure.has_value(), outcome.has_value());
    co_return save;
  }

  Task<Sighting> look(size_t i, Accounts accounts, std::optional<Epoch> snapshot) {
    const ReadPoint point = co_await node(i).jobs.open("t", {.snapshot = snapshot});
    Sighting sighting{point.snapshot.epoch};
    for (const int64_t account : accounts) {
      const KeyInterval keys{key(account, 0), key(account, 1)};
      const Page page = co_await node(i).jobs.read_page(point, {KeySet(keys), {2}, 1});
      if (page.records.size == 0) continue;
      const Field value = page.records.columns[0].view().field(ColumnType::kInt, 0);
      if (std::get<int64_t>(value) == kSavedValue) sighting.saved.push_back(account);
    }
    co_return sighting;
  }

  template <class Work>
  auto run(Work work) {
    return simulator.run_on(machine(0), std::move(work));
  }

  std::string refusal(std::function<Task<>()> meanwhile) {
    return run(save(0, {3, 70, 150}, std::move(meanwhile))).failure.value_or(JobFailure()).message;
  }

  std::optional<ChangeAttempt> resent;  // If set, every save is a copy of this request.

 private:
  static StoreSettings eager_upkeep() {
    StoreSettings settings;
    settings.storage.block_records = 16;
    settings.storage.compaction_percent = 1;
    settings.cluster.flush_interval = 500ms;
    settings.cluster.snapshot_retention = 20s;
    return settings;
  }

  uint64_t writers_ = 100;
};

TEST(Conflicts, EachKindOfChangeRefusesOnlyASaveOfItsKey) {
  for (const bool is_own : {false, true}) {
    Backfill cluster;
    const int64_t n = is_own ? 0 : 1;
    const auto expect = [&](std::function<Task<Epoch>()> change, std::string_view what) {
      const std::string said = cluster.refusal([&]() -> Task<> { co_await change(); });
      EXPECT_THAT(said, HasSubstr(is_own ? fmt::format("(70, 0) of table 't' {}", what) : ""));
      EXPECT_EQ(said.empty(), !is_own) << said;
    };
    expect([&] { return cluster.change({70}, n); }, "was written or deleted");
    expect([&] { return cluster.load({70}, n); }, "was written or deleted");
    expect([&] { return cluster.change({70}, n, /*deletes=*/true); }, "was written or deleted");
    // A record that came and went, and is long flushed and compacted.
    expect(
        [&]() -> Task<Epoch> {
          co_await cluster.change({70}, n);
          co_await cluster.change({70}, n, /*deletes=*/true);
          for (int second = 0; second < 60; ++second) {
            co_await cluster.change({69, 71}, 2);
            co_await cluster.machine(0).env().sleep(1s);
          }
          co_return Epoch{};
        },
        "was written or deleted");
  }
}

TEST(Conflicts, AnExpiryRefusesOnlyASaveOfARecordThatItTook) {
  Backfill cluster;
  ClusterClient& client = cluster.node(0).store.client();
  const RetentionRule rule{2, 60, 1};
  cluster.run(client.set_retention(cluster.table, rule, cluster.soon(0)));
  const auto expire = [&](int64_t before) {
    return [&, before]() -> Task<> {
      const Epoch checked = co_await client.refresh(cluster.soon(0));
      const Epoch last = cluster.layout().table(cluster.table)->last_expiry();
      co_await client.submit(ExpireRecords{cluster.table, rule, before, last, checked},
                             cluster.soon(0));
    };
  };
  // The first takes all else, and older versions of the save's own records would match it.
  cluster.run(cluster.change({3, 70, 150}, 0));
  EXPECT_EQ(cluster.refusal(expire(100)), "");
  cluster.run(cluster.change({70}, 0));
  EXPECT_THAT(cluster.refusal(expire(501)), HasSubstr("(70, 0) of table 't' expired"));
  EXPECT_EQ(cluster.refusal(expire(502)), "");
}

TEST(Conflicts, GivingUpKeysRefusesOnlyASaveThatReachesThem) {
  Backfill cluster;
  const auto give_up = [&](int64_t account) -> Task<> {
    co_await cluster.change({account}, 0, /*deletes=*/true);
    Key key;
    const RecordBatch record = cluster.records({account}, 0, 0);
    append_key(key.bytes, cluster.schema, record.view(cluster.schema), 0);
    const Range& range = cluster.layout().range_at(cluster.table, key);
    GiveUpRanges command{cluster.table,
                         {{range.id, range.version, KeySet(KeyInterval{key, key.successor()})}}};
    command.checked = kLastEpoch;  // It keeps nothing.
    co_await cluster.node(0).store.client().submit(command, cluster.soon(0));
  };
  EXPECT_EQ(cluster.refusal([&] { return give_up(151); }), "");
  // The delete goes with the range, so no replica can tell of it.
  EXPECT_THAT(cluster.refusal([&] { return give_up(70); }), HasSubstr("have been given up"));
  EXPECT_EQ(cluster.refusal({}), "");
}

TEST(Conflicts, TheyCountFromASnapshotThatWasAskedFor) {
  Backfill cluster;
  const Epoch old = cluster.run(cluster.change({9}, 0));
  cluster.run(cluster.change({70}, 0, /*deletes=*/true));
  for (const SaveMode mode : {SaveMode::kAppend, SaveMode::kReplace}) {
    EXPECT_THAT(cluster.run(cluster.save(0, {9, 70}, {}, old, mode)).failure.value().message,
                HasSubstr("(70, 0)"));
  }
  EXPECT_FALSE(cluster.run(cluster.save(0, {9, 71}, {}, old)).failure);
}

TEST(Conflicts, ACopyOfASaveGetsTheOutcomeOfOneThatOvertookIt) {
  Backfill cluster;
  cluster.resent = cluster.node(0).store.client().new_attempt();
  Save first;
  const Save slow = cluster.run(cluster.save(0, {70}, [&]() -> Task<> {
    cluster.simulator.spawn_on(cluster.machine(1),
                               [&]() -> Task<> { first = co_await cluster.save(1, {70}, {}); });
    co_await cluster.machine(0).env().sleep(1s);
  }));
  EXPECT_FALSE(slow.failure);
  EXPECT_EQ(slow.committed, first.committed);
}

TEST(Conflicts, AHoldThatNobodyEndsDelaysAWriteOnceAndRefusesNone) {
  Backfill cluster;
  StoreNode& store = cluster.node(0).store;
  const auto time_of = [&](Task<Epoch> change) {
    const Time began = cluster.simulator.now();
    cluster.run(std::move(change));
    return cluster.simulator.now() - began;
  };
  const auto hold = [&] {
    const HoldKeys keys{LoadId{1}, cluster.table, {cluster.key(5), cluster.key(10)}};
    cluster.run(store.client().submit(keys, cluster.soon(0)));
  };
  cluster.run(
      store.stage_load(LoadId{1}, cluster.table, 0, cluster.records({5}, 0, 0), cluster.soon(0)));
  hold();
  EXPECT_LT(time_of(cluster.change({10}, 0)), 100ms);
  EXPECT_NEAR(to_seconds(time_of(cluster.change({7}, 0))), 2, 0.1);
  EXPECT_LT(time_of(cluster.change({7}, 0)), 100ms);
  hold();
  EXPECT_NEAR(to_seconds(time_of(cluster.load({7}, 0))), 2, 0.1);
  hold();
  const WriteBatch hurried = WriteBatch::make(cluster.schema, cluster.records({7}, 0, 0));
  const Time deadline = cluster.machine(0).env().now() + 200ms;
  EXPECT_LT(time_of(store.write({cluster.table, {WriterId{9}, 1}, hurried}, deadline)), 200ms);
}

Task<> reshape(Backfill& cluster, Random& random) {
  const Key cut = cluster.key(static_cast<int64_t>(random.below(200)), 0);
  const Range range = cluster.layout().range_at(cluster.table, cut);
  Command command = SplitRange{range.id, range.version, {cut}};
  if (random.chance(0.5)) {
    const ReplicaTicket ticket = co_await cluster.machine(0).env().rpc().call(
        cluster.machine(random.below(cluster.size)).address(),
        PrepareReplica{range.id, range.version}, 2s);
    command = MoveRange{range.id, range.version, {random.pick(range.holders).node}, {ticket}};
  }
  co_await cluster.node(0).store.client().submit(command, cluster.soon(0));
}

// Those of `accounts` that no change has touched since the last save, at this snapshot.
Accounts left_as_saved(Accounts accounts, Epoch snapshot, const std::vector<Save>& saves,
                       const std::map<Epoch, int64_t>& changes) {
  Epoch last;
  for (const Save& save : saves) {
    if (save.committed <= snapshot) last = std::max(last, save.committed);
  }
  if (!last) return {};
  for (const auto& [epoch, account] : changes) {
    if (epoch >= last && epoch <= snapshot) std::erase(accounts, account);
  }
  return accounts;
}

// Node 0 saves keys that nobody else changes, and node 1 ones that others do. Both lie among keys
// that are written and loaded without a pause.
void check_history(uint64_t seed) {
  Backfill cluster(seed);
  Simulator& simulator = cluster.simulator;
  Random& random = simulator.random();
  bool is_over = false;
  int running = 0;
  const auto repeat = [&](size_t node, Duration most_pause, std::function<Task<>()> step) {
    ++running;
    simulator.spawn_on(cluster.machine(node), [&, node, most_pause, step]() -> Task<> {
      while (!is_over) {
        co_await step();
        co_await cluster.machine(node).env().sleep(random.between(Duration{}, most_pause));
      }
      --running;
    });
  };
  const Accounts contested{3, 70, 150};
  std::map<Epoch, int64_t> changes;  // With their accounts.
  std::vector<Save> saves;
  int lone_saves = 0;
  int pauses = 0;
  for (int writer = 0; writer < 2; ++writer) {
    repeat(0, 4ms, [&]() -> Task<> { co_await cluster.change({1, 70, 199}, 1); });
  }
  repeat(0, 50ms, [&]() -> Task<> { co_await attempt(cluster.load({2, 70, 198}, 2)); });
  repeat(0, 200ms, [&]() -> Task<> {
    const Accounts one{random.pick(contested)};
    const Epoch epoch = co_await cluster.change(one, 0, random.chance(0.5));
    changes.emplace(epoch, one.front());
  });
  repeat(0, 1s, [&]() -> Task<> { co_await attempt(reshape(cluster, random)); });
  repeat(0, 500ms, [&]() -> Task<> {
    const Save save = co_await cluster.save(0, {4, 71, 151}, {});
    EXPECT_FALSE(save.failure) << save.failure->message;
    ++lone_saves;
  });
  repeat(1, 50ms, [&]() -> Task<> {
    const int pauses_before = pauses;
    saves.push_back(co_await cluster.save(1, contested, {}));
    // A pause may use up the time that a job has to learn its outcome. No other fault here may.
    if (saves.back().sighting) EXPECT_GT(pauses, pauses_before) << saves.back().failure->message;
  });

  simulator.run_for(2s);
  simulator.network_faults() = {.drop = 0.001, .duplicate = 0.02, .straggle = 0.002};
  for (int fault = 0; fault < 3; ++fault) {
    SimNode& victim = cluster.machine(2 + random.below(3));
    victim.crash();
    simulator.run_for(random.between(Duration{}, Duration{1s}));
    victim.start();
    // Long enough that writers go past its hold.
    ASSERT_TRUE(
        simulator.run_until([held = ProbeCount("ingest.write_held")] { return held() > 0; }, 5min));
    ++pauses;
    cluster.machine(1).pause();
    simulator.run_for(4s);
    cluster.machine(1).resume();
    simulator.run_for(2s);
  }
  is_over = true;
  ASSERT_TRUE(simulator.run_until([&] { return running == 0; }, 20min));

  EXPECT_GT(lone_saves, 0);
  for (size_t i = 0; i < saves.size(); ++i) {
    const Save& save = saves[i];
    const auto next = changes.upper_bound(save.snapshot);
    if (save.sighting) {
      EXPECT_EQ(save.sighting->saved,
                left_as_saved(contested, save.sighting->snapshot, saves, changes));
    }
    if (save.committed) {
      EXPECT_TRUE(next == changes.end() || next->first >= save.committed)
          << "undone: " << next->first.value;
      continue;
    }
    if (!save.sighting) {
      EXPECT_THAT(save.failure->message, HasSubstr(", 0) of table 't' was written or deleted"));
    }
    ASSERT_NE(next, changes.end());
    if (i + 1 < saves.size())
      EXPECT_LE(next->first, saves[i + 1].snapshot) << "refused for nothing";
  }
  EXPECT_TRUE(std::ranges::any_of(saves, [](const Save& save) { return !save.failure; }));
}

TEST(Conflicts, NoChangeIsUndoneAndNoSaveStarvesUnderFaults) {
  const ProbeCount refused("jobs.key_conflict");
  const ProbeCount lost("jobs.hold_lost");
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    check_history(seed);
  }
  EXPECT_GT(refused(), 0);
  EXPECT_GT(lost(), 0);
}

}  // namespace
}  // namespace chunkwise
