#include <absl/cleanup/cleanup.h>

#include <numeric>

#include "base/leading_hash.h"
#include "base/size_cap.h"
#include "jobs/regrouping.h"

namespace chunkwise {
namespace {

constexpr uint64_t kLittleMemory = 1 << 20;

void run_and_check(Regrouping& job) {
  job.check(job.cluster.wait(job.cluster.start(0, {}, {.timeout = 5min})));
}

void expect_all_freed(Regrouping& job) {
  job.cluster.simulator.run_for(15s);
  EXPECT_EQ(job.bytes_kept(), 0);
}

TEST(Exchange, RegroupsInRecordOrderAndFreesEverything) {
  Regrouping job({});
  const ProbeCount spills("exchange.spilled");
  job.at = [&](std::string_view) -> Task<> {
    EXPECT_GT(job.bytes_kept(), 0);
    co_return;
  };
  run_and_check(job);
  EXPECT_EQ(job.attempts, 1);
  EXPECT_EQ(job.placement.nodes.size(), job.cluster.size);
  EXPECT_EQ(spills(), 0);
  job.cluster.simulator.run_for(20ms);
  EXPECT_EQ(job.bytes_kept(), 0);
}

TEST(Exchange, CutsAHotKeyUnlessToldNotTo) {
  for (const bool whole_keys : {false, true}) {
    Regrouping job({.nodes = 8});
    job.whole_keys = whole_keys;
    run_and_check(job);
    const auto straddles = [&](const Key& cut) { return may_straddle(job.placement.schema, cut); };
    EXPECT_EQ(std::ranges::any_of(job.placement.cuts, straddles), !whole_keys);
    EXPECT_EQ(std::ranges::any_of(job.piece_starts, straddles), !whole_keys);
  }
}

TEST(Exchange, PlacesHashedKeysWithoutASampleAndLeavesThemUnsorted) {
  for (const bool has_hot_group : {false, true}) {
    Regrouping job({.nodes = 3});
    job.in_buckets = true;
    job.has_hot_group = job.whole_keys = has_hot_group;
    const ProbeCount samples("exchange.runs_sampled");
    const ProbeCount buckets("exchange.bucket_left_unsorted");
    const ProbeCount sorts("exchange.pile_sorted");
    job.at = [&](std::string_view stage) -> Task<> {
      if (stage != "read") co_return;
      EXPECT_EQ(samples(), 0);
      EXPECT_EQ(sorts(), 0);
      EXPECT_GT(buckets(), 2 * job.cluster.size);
    };
    run_and_check(job);
    EXPECT_EQ(job.placement.nodes.size(), job.cluster.size);
    const auto straddles = [&](const Key& cut) { return may_straddle(job.placement.schema, cut); };
    EXPECT_TRUE(std::ranges::none_of(job.piece_starts, straddles));
  }
}

TEST(Exchange, SpreadsAHotKeyThatIsHashed) {
  for (const bool copies : {false, true}) {
    Regrouping job({.nodes = 8});
    job.in_buckets = true;
    job.copies = copies;
    const ProbeCount left("exchange.left_in_place");
    run_and_check(job);
    const auto straddles = [&](const Key& cut) { return may_straddle(job.placement.schema, cut); };
    EXPECT_GE(std::ranges::count_if(job.placement.cuts, straddles), 2);
    EXPECT_EQ(left(), copies ? 1 : 0);
  }
}

TEST(Exchange, LeavesSortedRunsWhereTheyAre) {
  for (const uint32_t cell_size : {4U, 32U}) {
    for (const bool whole_keys : {false, true}) {
      Regrouping job({.nodes = 8, .cell_size = cell_size});
      job.whole_keys = whole_keys;
      job.copies = true;
      const ProbeCount left("exchange.left_in_place");
      run_and_check(job);
      EXPECT_EQ(left(), 1);
      const auto straddles = [&](const Key& cut) {
        return may_straddle(job.placement.schema, cut);
      };
      EXPECT_EQ(std::ranges::any_of(job.placement.cuts, straddles), !whole_keys);
    }
  }
}

TEST(Exchange, PassesMostBucketsOnWithoutReadingThem) {
  for (const bool in_buckets : {false, true}) {
    Regrouping job({.nodes = 3, .jobs = {.least_piece_time = 1s}});
    job.deals = true;
    job.in_buckets = in_buckets;
    job.has_hot_group = false;
    const ProbeCount passed("exchange.batch_passed_unread");
    const ProbeCount read("exchange.batch_read_on_its_way");
    job.at = [&](std::string_view stage) -> Task<> {
      if (stage == "read") EXPECT_GT(passed(), 2 * read());
      co_return;
    };
    run_and_check(job);
    EXPECT_EQ(job.placement.nodes.size(), job.cluster.size);
  }
}

TEST(Exchange, KeepsTheOrderOfDealtRowsThroughHopsSpillsAndLosses) {
  const absl::Cleanup restore = [] { SizeCap::ceiling = UINT64_MAX; };
  for (uint64_t seed = 0; seed < 16; ++seed) {
    SCOPED_TRACE(seed);
    SizeCap::ceiling = seed % 3 == 0 ? 20 : 200;
    Regrouping job({.seed = seed,
                    .nodes = seed < 8 ? 5U : 18U,
                    .cell_size = seed < 8 ? 32U : 3U,
                    .ranges = 36,
                    .jobs = {.job_memory_bytes = kLittleMemory << seed % 3 * 2}});
    job.deals = true;
    job.in_buckets = seed % 2 == 0;
    job.has_hot_group = seed % 4 < 2;
    job.whole_keys = seed % 8 < 4;
    job.copies = seed % 5 == 0;
    Simulator& simulator = job.cluster.simulator;
    simulator.network_faults().duplicate = 0.05;
    const ProbeCount dealt("rows were dealt by their writer");
    bool is_written = false;
    job.at = [&](std::string_view) -> Task<> {
      is_written = true;
      co_return;
    };
    const auto running = job.cluster.start(0, {}, {.timeout = 5min});
    ASSERT_TRUE(simulator.run_until([&] { return is_written; }, 1min));
    simulator.run_for(1us * simulator.random().below(15'000));
    job.cluster.machine(1 + simulator.random().below(job.cluster.size - 1)).kill();
    job.check(job.cluster.wait(running));
    EXPECT_GT(dealt(), 0);
    expect_all_freed(job);
  }
}

TEST(Exchange, SpillsPastItsAllowance) {
  Regrouping job({.nodes = 3, .jobs = {.job_memory_bytes = kLittleMemory}});
  const ProbeCount spills("exchange.spilled");
  job.at = [&](std::string_view) -> Task<> {
    for (size_t i = 0; i < job.cluster.size; ++i) {
      EXPECT_LE(job.cluster.node(i).jobs.spill_store().resident_bytes(), kLittleMemory / 4);
    }
    co_return;
  };
  run_and_check(job);
  EXPECT_GT(spills(), 0);
  expect_all_freed(job);
}

TEST(Exchange, AFullDiskFailsOnlyTheJob) {
  Regrouping job({.nodes = 3, .jobs = {.job_memory_bytes = kLittleMemory}});
  for (size_t i = 0; i < job.cluster.size; ++i) {
    uint64_t used = 0;
    for (const auto& [name, contents] : job.cluster.machine(i).copy_disk()) {
      used += contents.size();
    }
    job.cluster.machine(i).disk_faults().capacity_bytes = used + used / 10 + 100'000;
  }
  const auto finished = job.cluster.wait(job.cluster.start(0, {}));
  ASSERT_TRUE(finished.report.outcome.failure);
  EXPECT_EQ(finished.report.outcome.failure->code, ErrorCode::kLimitExceeded)
      << finished.report.outcome.failure->message;
  expect_all_freed(job);
  job.cluster.write(0, 1, 1);
}

// Leaves a node only its own cell, and its counterpart in each other one.
void cut_other_links(JobCluster& cluster) {
  const Layout& layout = cluster.layout();
  for (const auto& [from_cell, senders] : layout.cells()) {
    for (const auto& [to_cell, receivers] : layout.cells()) {
      for (size_t i = 0; from_cell != to_cell && i < senders.size(); ++i) {
        for (size_t j = 0; j < receivers.size(); ++j) {
          if (j == i % receivers.size() || i == j % senders.size()) continue;
          cluster.simulator.cut(layout.node(senders[i])->address,
                                layout.node(receivers[j])->address);
        }
      }
    }
  }
}

MethodStatistics deliveries_of(JobCluster& cluster, size_t node) {
  const auto& methods = cluster.machine(node).env().rpc().statistics().methods;
  const auto found = methods.find("exchange.deliver");
  return found == methods.end() ? MethodStatistics() : found->second;
}

size_t cells_of(JobCluster& cluster, const exchange::Placement& table) {
  std::set<CellId> cells;
  for (const NodeId node : table.nodes) {
    cells.insert(cluster.layout().node(node)->cell);
  }
  return cells.size();
}

TEST(Exchange, GoesThroughCellsInTwoHops) {
  Regrouping job(
      {.nodes = 28, .cell_size = 4, .ranges = 56, .jobs = {.job_memory_bytes = 16 << 20}});
  ASSERT_GT(job.cluster.layout().cells().size(), 5);
  const ProbeCount two_hops("exchange.two_hops");
  job.at = [&](std::string_view stage) -> Task<> {
    job.cluster.simulator.heal();
    if (stage == "written") cut_other_links(job.cluster);
    co_return;
  };
  run_and_check(job);
  EXPECT_EQ(job.attempts, 1);
  EXPECT_GT(two_hops(), 0);
  EXPECT_GT(job.placement.nodes.size(), 8);
  expect_all_freed(job);
}

// Whether the rows are in hash buckets.
class EitherOrder : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Exchange, EitherOrder, testing::Bool());

TEST_P(EitherOrder, SpillsAndKeepsToItsCounterpartsInThirtyTwoCells) {
  Regrouping job({.nodes = 96,
                  .cell_size = 3,
                  .ranges = 192,
                  .jobs = {.least_piece_time = 40us, .job_memory_bytes = kLittleMemory}});
  ASSERT_EQ(job.cluster.layout().cells().size(), 32);
  job.note_bytes = 400;
  job.in_buckets = GetParam();
  job.has_hot_group = !job.in_buckets;
  const ProbeCount spills("exchange.spilled");
  job.at = [&](std::string_view stage) -> Task<> {
    job.cluster.simulator.heal();
    if (stage == "written") cut_other_links(job.cluster);
    for (size_t i = 0; i < job.cluster.size; ++i) {
      EXPECT_LE(job.cluster.node(i).jobs.spill_store().resident_bytes(), kLittleMemory / 4);
    }
    co_return;
  };
  run_and_check(job);
  EXPECT_EQ(job.attempts, 1);
  EXPECT_EQ(cells_of(job.cluster, job.placement), 32);
  EXPECT_GT(spills(), 0);
  expect_all_freed(job);
}

TEST(Exchange, SendsLargeMessagesThroughThirtyTwoCells) {
  JobCluster cluster({.nodes = 96, .cell_size = 3, .jobs = {.job_memory_bytes = 512 << 20}});
  const Schema schema{.columns = {{"key"}, {"text", ColumnType::kBytes}}, .key = {0}};
  cluster.node(0).executor.before_rounds = [&](JobLink& link) -> Task<> {
    GatherRequest request{schema};
    for (int64_t row = 0; row < 200'000;) {
      RecordBatch rows = RecordBatch::with_all_columns(schema);
      for (; rows.size < 1000; ++rows.size, ++row) {
        rows.columns[0].append(row * 7919 % 200'003);
        rows.columns[1].append(std::string_view(fmt::format("{:1000}", row)));
      }
      request.runs.push_back(co_await link.space().write(RunRows::of(schema, rows)));
    }
    cut_other_links(cluster);
    const ScratchTable table = co_await link.space().gather(request);
    cluster.simulator.heal();
    EXPECT_GE(cells_of(cluster, *link.space().place({table.id}, link.schema()).table), 30);
  };
  EXPECT_FALSE(cluster.wait(cluster.start(0, {}, {.timeout = 5min})).report.outcome.failure);
  MethodStatistics all;
  for (size_t i = 0; i < cluster.size; ++i) {
    all.bytes_sent += deliveries_of(cluster, i).bytes_sent;
    all.messages_sent += deliveries_of(cluster, i).messages_sent;
  }
  // Half of the messages are replies.
  const uint64_t mean = all.bytes_sent / (all.messages_sent / 2);
  EXPECT_GT(mean, 200'000);
  EXPECT_LT(mean, 400'000);
}

Schema counts_schema(bool is_hashed) {
  return {.columns = {{.name = "key", .is_hashed = is_hashed}, {"position"}, {"count"}},
          .key = {0, 1}};
}

// Each of `keys` has a count of 1 in four runs.
Task<GatherRequest> upload_counts(JobLink& link, int64_t keys, bool is_hashed) {
  GatherRequest request{.schema = counts_schema(is_hashed), .position = 1, .whole_keys = true};
  RecordBatch rows = RecordBatch::with_all_columns(request.schema);
  for (int64_t row = 0; row < keys; ++row, ++rows.size) {
    rows.columns[0].append(leading_hash(row));
    rows.columns[1].append(row);
    rows.columns[2].append(int64_t{1});
  }
  for (int64_t run = 0; run < 4; ++run) {
    request.runs.push_back(co_await link.space().write(RunRows::of(request.schema, rows)));
    request.runs.back().first_position = run * keys;
  }
  co_return request;
}

Task<RecordBatch> read_counts(JobLink& link, const Schema& schema, ScratchId table) {
  RecordBatch all = RecordBatch::with_all_columns(schema);
  for (std::optional<Key> next = Key{}; next;) {
    const Page page = co_await link.read_page(
        {KeySet(KeyInterval{*next}), schema.all_columns(), 50'000, false, {table}});
    all.append(page.records.view(schema), 0, page.records.size);
    next = page.resume;
  }
  co_return all;
}

void run_in_driver(JobCluster& cluster, std::function<Task<>(JobLink&)> job) {
  cluster.node(0).executor.before_rounds = std::move(job);
  const auto failure = cluster.wait(cluster.start(0, {}, {.timeout = 5min})).report.outcome.failure;
  EXPECT_FALSE(failure) << failure->message;
}

TEST(Exchange, FoldsRowsOnTheirWay) {
  for (const uint32_t cell_size : {32U, 3U}) {
    JobCluster cluster(
        {.nodes = 21, .cell_size = cell_size, .jobs = {.job_memory_bytes = 64 << 20}});
    run_in_driver(cluster, [&](JobLink& link) -> Task<> {
      GatherRequest request = co_await upload_counts(link, 40'000, /*is_hashed=*/true);
      request.folds.by_tag = {{RowFold::Keep::kSum, {0}, 2}};
      const ScratchTable table = co_await link.space().gather(request);
      const RecordBatch rows = co_await read_counts(link, request.schema, table.id);
      EXPECT_EQ(rows.size, table.rows);
      // A wave has two of the runs. A forwarder gets all four.
      EXPECT_EQ(rows.size, cell_size == 3 ? 40'000 : 80'000);
      const auto* const counts = static_cast<const int64_t*>(rows.columns[2].view().values);
      EXPECT_EQ(std::reduce(counts, counts + rows.size), 160'000);
    });
  }
}

TEST(Exchange, UsesUpRunsAndPlacesLikeOnesAsBefore) {
  // As texts in their own order do, they name no keys.
  const auto upload = [](JobLink& link, int64_t keys) -> Task<GatherRequest> {
    GatherRequest request = co_await upload_counts(link, keys, /*is_hashed=*/false);
    std::ranges::for_each(request.runs, [](RowRun& run) { run.hashes.clear(); });
    co_return request;
  };
  JobCluster cluster({.jobs = {.job_memory_bytes = 64 << 20}});
  for (const int64_t keys : {100, 20'000}) {
    const ProbeCount samples("exchange.runs_sampled");
    run_in_driver(cluster, [&](JobLink& link) -> Task<> {
      const GatherRequest request = co_await upload(link, keys);
      const ScratchTable first = co_await link.space().gather(request);
      const Bytes rows = encode(co_await read_counts(link, request.schema, first.id));
      link.space().drop(first.id);
      const ScratchTable second = co_await link.space().gather(co_await upload(link, keys));
      EXPECT_TRUE(encode(co_await read_counts(link, request.schema, second.id)) == rows);
      EXPECT_FALSE(co_await attempt(link.space().gather(request)));
    });
    EXPECT_EQ(samples(), keys == 100 ? 0 : 1);
  }
}

// Without a bound for all jobs together, a ping would wait behind seconds of their rows.
TEST(Exchange, JobsShareTheRoomOnAConnection) {
  JobCluster cluster({.nodes = 3, .jobs = {.job_memory_bytes = 256 << 20}});
  const ProbeCount waits("exchange.waited_for_a_connection");
  uint64_t most_under_way = 0;
  cluster.node(0).executor.before_rounds = [&](JobLink& link) -> Task<> {
    co_await link.space().gather(co_await upload_counts(link, 30'000, /*is_hashed=*/true));
  };
  std::vector<decltype(cluster.start(0, {}))> jobs;
  while (jobs.size() < 8) {
    jobs.push_back(cluster.start(0, {}, {.timeout = 5min}));
  }
  const auto note = [&] {
    most_under_way = std::max(most_under_way, deliveries_of(cluster, 0).calling);
    return false;
  };
  cluster.simulator.run_until(note, 2s);
  for (const auto& job : jobs) {
    EXPECT_FALSE(cluster.wait(job).report.outcome.failure);
  }
  EXPECT_GT(waits(), 0);
  EXPECT_LT(most_under_way, 2 * jobs.size());
}

TEST(Exchange, AFewNodesForwardSmallRuns) {
  // The round is so little work that it would otherwise leave runs on only a few nodes.
  Regrouping job(
      {.nodes = 16, .ranges = 32, .jobs = {.least_piece_time = 40us, .job_memory_bytes = 8 << 20}});
  const ProbeCount two_hops("exchange.two_hops");
  job.at = [&](std::string_view stage) -> Task<> {
    if (stage != "gathered") co_return;
    const size_t all_pairs = job.cluster.size * job.placement.nodes.size();
    uint64_t messages = 0;  // With their replies.
    for (size_t i = 0; i < job.cluster.size; ++i) {
      messages += deliveries_of(job.cluster, i).messages_sent;
    }
    EXPECT_LT(messages / 2, all_pairs / 2);
  };
  run_and_check(job);
  EXPECT_EQ(job.attempts, 1);
  EXPECT_GT(two_hops(), 0);
  expect_all_freed(job);
}

// The hedge is cut differently and writes other rows, and the paused node's runs arrive as well.
TEST(Exchange, CountsOnlyTheRunsOfAcceptedPieces) {
  Regrouping job({});
  const ProbeCount hedges("jobs.hedged_silent");
  const auto running = job.cluster.start(0, {});
  job.cluster.simulator.run_until([&] { return job.cluster.node(3).executor.pieces_started > 0; },
                                  1min);
  job.cluster.machine(3).pause();
  job.cluster.simulator.run_until([&] { return hedges() > 0; }, 1min);
  job.cluster.machine(3).resume();
  job.check(job.cluster.wait(running));
  EXPECT_EQ(job.attempts, 1);
  expect_all_freed(job);
}

// Both ends answer the driver's node, so only the job's own losses can tell it to do without one.
TEST(Exchange, SurvivesAnyOneBrokenLink) {
  uint64_t started_again = 0;
  for (const auto& [nodes, cell_size] : {std::pair(3U, 32U), {5U, 32U}, {8U, 4U}}) {
    for (size_t from = 1; from < nodes; ++from) {
      for (size_t to = from + 1; to < nodes; ++to) {
        SCOPED_TRACE(fmt::format("{} nodes, between {} and {}", nodes, from, to));
        Regrouping job({.nodes = nodes, .cell_size = cell_size});
        job.cluster.simulator.cut(job.cluster.machine(from).address(),
                                  job.cluster.machine(to).address());
        run_and_check(job);
        EXPECT_LE(job.attempts, 3);
        started_again += job.attempts > 1 ? 1 : 0;
      }
    }
  }
  EXPECT_GT(started_again, 10);
}

TEST(Exchange, SurvivesABrokenLinkOfADriverThatIsAloneInItsCell) {
  constexpr size_t kDriver = 6;
  uint64_t started_again = 0;
  for (uint64_t seed = 0; seed < 15; ++seed) {
    SCOPED_TRACE(seed);
    const size_t other = 1 + (seed % (kDriver - 1));
    Regrouping job({.seed = seed, .nodes = kDriver + 1, .cell_size = 3}, UINT64_MAX);
    const Address driver = job.cluster.machine(kDriver).address();
    const Layout& layout = job.cluster.layout();
    ASSERT_EQ(layout.cells().at(layout.node_at(driver)->cell).size(), 1);
    job.cluster.simulator.cut(job.cluster.machine(other).address(), driver);
    job.cluster.simulator.cut(driver, job.cluster.machine(other).address());
    job.check(job.cluster.wait(job.cluster.start(kDriver, {}, {.timeout = 5min})));
    EXPECT_EQ(job.placement.nodes, std::vector{job.cluster.layout().node_at(driver)->id});
    EXPECT_LE(job.attempts, 2);
    started_again += job.attempts > 1 ? 1 : 0;
  }
  EXPECT_GT(started_again, 0);
}

TEST_P(EitherOrder, SurvivesANodeLostAtAnyMoment) {
  uint64_t started_again = 0;
  for (uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    const bool cells = seed % 2 == 1;
    Regrouping job({.seed = seed,
                    .nodes = cells ? 9U : 5U,
                    .cell_size = cells ? 4U : 32U,
                    .jobs = {.job_memory_bytes = kLittleMemory << seed % 3 * 2}});
    job.in_buckets = GetParam();
    Simulator& simulator = job.cluster.simulator;
    simulator.network_faults().duplicate = 0.05;
    const std::string_view fatal = std::array{"written", "gathered", "counted"}[seed / 2 % 3];
    bool reached = false;
    job.at = [&](std::string_view stage) -> Task<> {
      reached = reached || stage == fatal;
      co_return;
    };
    const auto running = job.cluster.start(0, {}, {.timeout = 5min});
    ASSERT_TRUE(simulator.run_until([&] { return reached; }, 1min));
    simulator.run_for(1us * simulator.random().below(15'000));
    const size_t victim = 1 + simulator.random().below(job.cluster.size - 1);
    job.cluster.machine(victim).kill();
    if (seed % 4 < 2) {
      job.cluster.machine(victim).start();
      job.install(victim);
    }
    job.check(job.cluster.wait(running));
    started_again += job.attempts > 1 ? 1 : 0;
    expect_all_freed(job);
  }
  EXPECT_GT(started_again, 8);
}

// With more than five cells, every row and side passes through a counterpart.
TEST_P(EitherOrder, SurvivesALostCounterpartOrItsLink) {
  uint64_t started_again = 0;
  for (uint64_t seed = 0; seed < 16; ++seed) {
    SCOPED_TRACE(seed);
    Regrouping job({.seed = seed,
                    .nodes = 18,
                    .cell_size = 3,
                    .ranges = 36,
                    .jobs = {.job_memory_bytes = kLittleMemory << seed % 3 * 2}});
    job.in_buckets = GetParam();
    Simulator& simulator = job.cluster.simulator;
    simulator.network_faults().duplicate = 0.05;
    bool reached = false;
    job.at = [&](std::string_view) -> Task<> {
      reached = true;
      co_return;
    };
    const auto running = job.cluster.start(0, {}, {.timeout = 5min});
    ASSERT_TRUE(simulator.run_until([&] { return reached; }, 1min));
    simulator.run_for(1us * simulator.random().below(8'000));
    const size_t victim = 4 + simulator.random().below(job.cluster.size - 4);
    if (seed % 4 == 0) {
      simulator.cut(job.cluster.machine(victim).address(),
                    job.cluster.machine(victim - 3).address());
    } else if (seed % 4 == 1) {
      job.cluster.machine(victim).pause();
    } else {
      job.cluster.machine(victim).kill();
    }
    if (seed % 4 == 3) {
      job.cluster.machine(victim).start();
      job.install(victim);
    }
    job.check(job.cluster.wait(running));
    EXPECT_LE(job.attempts, 3);
    started_again += job.attempts > 1 ? 1 : 0;
    if (seed % 4 == 1) job.cluster.machine(victim).resume();
    expect_all_freed(job);
  }
  EXPECT_GT(started_again, 5);
}

TEST(Exchange, AsksAgainWhenMessagesAreLost) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    Regrouping job({.seed = seed, .nodes = 9, .cell_size = 4});
    const ProbeCount repeats("exchange.step_asked_again");
    job.at = [&](std::string_view stage) -> Task<> {
      job.cluster.simulator.network_faults().drop = stage == "written" ? 0.03 : 0;
      co_return;
    };
    // A step is taken twice only if its reply is among the few messages that are lost.
    for (int jobs = 0; jobs < 20 && repeats() == 0; ++jobs) {
      run_and_check(job);
    }
    EXPECT_GT(repeats(), 0);
  }
}

TEST(Exchange, StartsAgainIfASpilledPartCannotBeOpened) {
  Regrouping job({});
  auto& instead = job.cluster.node(1).executor.instead;
  instead = [&, usual = instead](PieceTask task) {
    if (job.attempts == 1 && task.round->code.program == "count")
      throw Error(ErrorCode::kDiskFailure, "cannot open it");
    return usual(std::move(task));
  };
  run_and_check(job);
  EXPECT_EQ(job.attempts, 2);
}

TEST(Exchange, ATimeoutNamesTheMemoryThatHadRunOut) {
  Regrouping job({});
  job.at = [&](std::string_view) -> Task<> {
    if (job.attempts == 1) throw Error(ErrorCode::kOutOfMemory, "at line 5, `notes` is large");
    co_await job.cluster.machine(0).env().sleep(1h);
  };
  const auto failure = job.cluster.wait(job.cluster.start(0, {})).report.outcome.failure;
  ASSERT_TRUE(failure);
  EXPECT_EQ(job.attempts, 2);
  EXPECT_NE(failure->message.find("timeout"), std::string::npos) << failure->message;
  EXPECT_NE(failure->message.find("`notes`"), std::string::npos) << failure->message;
}

TEST(Exchange, FreesTheStateOfAJobThatLostItsDriver) {
  Regrouping job({.jobs = {.job_memory_bytes = kLittleMemory}});
  bool gathered = false;
  job.at = [&](std::string_view stage) -> Task<> {
    gathered = stage == "gathered";
    if (gathered) co_await Scheduler::Sleep(Scheduler::current(), Scheduler::current().now() + 1h);
  };
  job.cluster.start(2, {}, {.timeout = 5min});
  ASSERT_TRUE(job.cluster.simulator.run_until([&] { return gathered; }, 1min));
  job.cluster.simulator.run_for(30s);
  EXPECT_GT(job.bytes_kept(), 0);
  job.cluster.machine(2).kill();
  job.cluster.machine(2).start();
  expect_all_freed(job);
}

constexpr size_t kBroadcastBytes = 300'000;

RoundRequest round_with(Bytes arguments) {
  return {.code = {"", std::move(arguments)}, .keys = KeySet::all(), .merge = false};
}

TEST(Exchange, LargeArgumentsReachEachNodeOnce) {
  JobCluster cluster({.nodes = 12, .cell_size = 4, .ranges = 24});
  Bytes arguments(2'500'000, 'a');
  arguments.back() = 'z';
  std::set<size_t> given;
  for (size_t i = 0; i < cluster.size; ++i) {
    cluster.node(i).executor.instead = [&, i](PieceTask task) -> Task<PieceResult> {
      EXPECT_LT(task.round->code.arguments.size(), 100'000);
      EXPECT_TRUE(task.round->broadcast && task.round->broadcast->bytes() == arguments);
      given.insert(i);
      co_return {};
    };
  }
  const ProbeCount fetches("exchange.broadcast_fetched");
  cluster.node(0).executor.before_rounds = [&](JobLink& link) -> Task<> {
    for (int round = 0; round < 3; ++round) {
      co_await link.run_round(round_with(arguments));
    }
  };
  EXPECT_FALSE(cluster.wait(cluster.start(0, {})).report.outcome.failure);
  EXPECT_GT(given.size(), 2);
  EXPECT_LT(fetches(), cluster.size);
}

Bytes noise(Random& random, size_t size) {
  Bytes bytes(size, '\0');
  std::ranges::generate(bytes, [&] { return static_cast<char>(random.next()); });
  return bytes;
}

TEST(Exchange, NoNodeSendsManyCopiesOfABroadcast) {
  for (const uint32_t cell_size : {4U, 12U, 32U}) {
    JobCluster cluster({.nodes = 24, .cell_size = cell_size, .ranges = 48});
    cluster.set_time_per_record(1ms);
    const Bytes arguments = noise(cluster.simulator.random(), 3'000'000);
    for (size_t i = 0; i < cluster.size; ++i) {
      cluster.node(i).executor.instead = [&](PieceTask task) -> Task<PieceResult> {
        EXPECT_TRUE(task.round->broadcast->bytes() == arguments);
        co_return {};
      };
    }
    EXPECT_FALSE(cluster.wait(cluster.start(0, {round_with(arguments)})).report.outcome.failure);
    for (size_t i = 0; i < cluster.size; ++i) {
      const auto& methods = cluster.machine(i).env().rpc().statistics().methods;
      if (!methods.contains("exchange.fetch_slice")) continue;
      EXPECT_LT(methods.at("exchange.fetch_slice").bytes_sent, 5 * arguments.size()) << i;
    }
  }
}

TEST(Exchange, ABroadcastPassesOverASilentMirror) {
  JobCluster cluster({.nodes = 12, .cell_size = 6, .ranges = 24});
  const Bytes arguments = noise(cluster.simulator.random(), 3'000'000);
  for (size_t i = 0; i < cluster.size; ++i) {
    cluster.node(i).executor.instead = [&](PieceTask task) -> Task<PieceResult> {
      EXPECT_TRUE(task.round->broadcast->bytes() == arguments);
      co_return {};
    };
  }
  const ProbeCount passed_over("exchange.mirror_passed_over");
  cluster.machine(4).pause();
  const auto job = cluster.wait(cluster.start(0, {round_with(arguments)}));
  EXPECT_FALSE(job.report.outcome.failure);
  EXPECT_GT(passed_over(), 0);
  EXPECT_LT(job.time, 1500ms);
}

TEST(Exchange, AJobIsGivenOnlyItsOwnLargeArguments) {
  JobCluster cluster({.nodes = 12, .cell_size = 4, .ranges = 24});
  std::map<std::string, std::set<ImagePtr>> given;  // By user.
  Bytes stand_in;
  for (size_t i = 0; i < cluster.size; ++i) {
    cluster.node(i).executor.instead = [&](PieceTask task) -> Task<PieceResult> {
      given[task.round->user].insert(task.round->broadcast);
      if (task.round->user == "owner") {
        stand_in = task.round->code.arguments;
        co_await cluster.machine(0).env().sleep(10s);
      }
      co_return {};
    };
  }
  const Bytes arguments(kBroadcastBytes, 'a');
  const auto owners = cluster.start(0, {round_with(arguments)}, {.timeout = 5min}, "owner");
  cluster.simulator.run_for(1s);
  for (const auto& [user, own] : {std::pair("names it", stand_in), {"has the same", arguments}}) {
    const auto job = cluster.wait(cluster.start(0, {round_with(own)}, {.timeout = 5min}, user));
    EXPECT_FALSE(job.report.outcome.failure);
  }
  ASSERT_FALSE(owners->has_value());
  EXPECT_EQ(given["names it"], std::set<ImagePtr>{nullptr});
  ASSERT_FALSE(given["has the same"].empty());
  for (const ImagePtr& image : given["has the same"]) {
    EXPECT_TRUE(image && !given["owner"].contains(image));
  }
}

TEST(Exchange, LargeArgumentsThatGoBadOnDiskReachNoPiece) {
  JobCluster cluster({.jobs = {.job_memory_bytes = kLittleMemory}});
  const Bytes arguments(kBroadcastBytes, 'a');
  for (size_t i = 0; i < cluster.size; ++i) {
    cluster.node(i).executor.instead = [&](PieceTask task) -> Task<PieceResult> {
      EXPECT_TRUE(task.round->broadcast->bytes() == arguments);
      co_return {};
    };
  }
  const ProbeCount started_again("jobs.started_again");
  const auto job = cluster.start(0, {round_with(arguments)});
  const auto spoil = [&] { return cluster.machine(0).corrupt_file("scratch/"); };
  ASSERT_TRUE(cluster.simulator.run_until(spoil, 1min));
  EXPECT_FALSE(cluster.wait(job).report.outcome.failure);
  EXPECT_EQ(started_again(), 1);
}

TEST(Exchange, LateCallsForEarlierArgumentsLeaveThePresentOnes) {
  JobCluster cluster({});
  Env& env = cluster.machine(0).env();
  const auto ask = [&]() -> Task<> {
    exchange::SpillStore spill_store(env, kLittleMemory, kLittleMemory);
    exchange::Router router(env, cluster.node(0).store.view(), {}, 1s);
    exchange::Broadcasts broadcasts(env, spill_store, router,
                                    std::make_shared<std::atomic<uint64_t>>());
    const exchange::Inventory job{{router.view().self()}};
    const exchange::Broadcast first = co_await broadcasts.add("first");
    const exchange::Broadcast second = co_await broadcasts.add("second");
    const exchange::Broadcast present = co_await broadcasts.add("present");
    EXPECT_TRUE(co_await attempt(broadcasts.serve({job, second})));
    EXPECT_FALSE(co_await attempt(broadcasts.serve({job, first})));
    EXPECT_TRUE(co_await attempt(broadcasts.serve({job, present})));
  };
  cluster.simulator.run_on(cluster.machine(0), ask());
}

TEST(Exchange, AJobCannotNameAnothersTablesOrRuns) {
  JobCluster cluster({});
  const Schema schema{.columns = {{"n"}}, .key = {0}};
  RecordBatch rows = RecordBatch::with_all_columns(schema);
  rows.columns[0].append(int64_t{1});
  rows.size = 1;
  std::optional<RowRun> run;
  ScratchId table;
  cluster.node(0).executor.before_rounds = [&](JobLink& link) -> Task<> {
    if (!run) {
      const RowRun first = co_await link.space().write(RunRows::of(schema, rows));
      table = (co_await link.space().gather({schema, {first}})).id;
      run = co_await link.space().write(RunRows::of(schema, rows));
      co_await cluster.machine(0).env().sleep(1min);
    }
    EXPECT_FALSE(co_await attempt(link.read_page({KeySet::all(), {0}, 1, false, {table}})));
    EXPECT_FALSE(co_await attempt(link.space().gather({schema, {*run}})));
  };
  const auto first = cluster.start(0, {});
  ASSERT_TRUE(cluster.simulator.run_until([&] { return run.has_value(); }, 1min));
  EXPECT_FALSE(cluster.wait(cluster.start(0, {})).report.outcome.failure);
}

}  // namespace
}  // namespace chunkwise
