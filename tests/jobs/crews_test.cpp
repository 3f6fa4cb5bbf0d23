// Jobs while nodes differ in their build or their libraries.
#include "jobs/regrouping.h"

namespace chunkwise {
namespace {

void set_libraries(JobCluster& cluster, size_t node, const std::string& names) {
  cluster.node(node).executor.library_names = names;
  cluster.node(node).executor.on_new_libraries();
}

std::vector<uint64_t> pieces_of_each(JobCluster& cluster) {
  std::vector<uint64_t> pieces(cluster.size);
  for (size_t i = 0; i < cluster.size; ++i) {
    pieces[i] = std::exchange(cluster.node(i).executor.pieces_started, 0);
  }
  return pieces;
}

TEST(Crews, AJobRunsOnItsOwnBuildWhicheverNodesHaveIt) {
  for (const uint64_t others : {0b1U, 0b111000U, 0b010010U, 0b110101U, 0b011111U}) {
    JobCluster cluster(
        {.seed = others, .nodes = 6, .cell_size = 3, .ranges = 20, .other_build = others});
    const ProbeCount refused("rpc.other_build");
    for (size_t driver = 0; driver < cluster.size; ++driver) {
      cluster.scan(driver);
      for (size_t i = 0; const uint64_t pieces : pieces_of_each(cluster)) {
        const bool is_alike = (others >> i++ & 1) == (others >> driver & 1);
        EXPECT_TRUE(is_alike || pieces == 0) << others << " through " << driver;
      }
    }
    EXPECT_EQ(refused(), 0);
  }
}

TEST(Crews, NothingIsBorrowedWhileEachRangeHasAHolderInTheCrew) {
  JobCluster cluster({.ranges = 20, .other_build = 0b00011});
  const ProbeCount loans("jobs.borrowed");
  cluster.scan(4);
  EXPECT_EQ(loans(), 0);
  cluster.scan(0);
  EXPECT_GT(loans(), 0);
}

TEST(Crews, ALoanIsBoundedAndLeavesNoKeyOut) {
  JobCluster cluster({.ranges = 5, .accounts = 1000, .other_build = 0b1});
  cluster.machine(0).env().memory().set_limit(8 << 20);
  const ProbeCount loans("jobs.borrowed");
  cluster.scan(0);
  EXPECT_GT(loans(), 5);
  cluster.scan(
      0, KeySet({{cluster.key(3, 7), cluster.key(410)}, {cluster.key(420), cluster.key(999, 3)}}));
  EXPECT_EQ(cluster.machine(0).env().memory().reserved(), 0);
}

TEST(Crews, BorrowedRecordsAreThoseOfTheSnapshot) {
  JobCluster cluster({.other_build = 0b10});
  const Epoch snapshot = cluster.write(0, 100, 60);
  const std::string then = cluster.expected();
  cluster.write(50, 200, 70);
  const auto job = cluster.wait(cluster.start(1, {JobCluster::round()}, {.snapshot = snapshot}));
  EXPECT_TRUE(FakeExecutor::text_of(job.rounds.at(0)) == then);
  cluster.scan(1);
}

TEST(Crews, AJobOutlivesTheOnlyHolderOfItsBuildAndALender) {
  for (size_t victim = 1; victim < 6; ++victim) {
    JobCluster cluster({.seed = victim, .nodes = 6, .ranges = 20, .other_build = 0b000011});
    cluster.set_time_per_record(100us);
    const auto job = cluster.start(0, {JobCluster::round(), JobCluster::round()});
    cluster.simulator.run_for(5ms);
    cluster.machine(victim).crash();
    cluster.check(cluster.wait(job));
  }
}

TEST(Crews, AnOrderOfAnotherBuildIsRefusedUnread) {
  JobCluster cluster({.other_build = 0b10});
  const auto ask = [&](size_t node) {
    auto call =
        cluster.machine(0).env().rpc().call(fmt::format("n{}", node), jobs::HasOrder{1}, 1s);
    return cluster.simulator.run_on(cluster.machine(0), attempt(std::move(call)));
  };
  EXPECT_EQ(ask(1).error().code(), ErrorCode::kStale);
  EXPECT_TRUE(ask(2).ok());
}

TEST(Crews, RowsStayOnOneBuild) {
  for (const uint32_t cell_size : {32U, 4U, 1U}) {
    for (const uint64_t others : {0b11111110U, 0b01010110U, 0b11110000U}) {
      Regrouping job({.nodes = 8, .cell_size = cell_size, .other_build = others});
      const ProbeCount refused("rpc.other_build");
      job.check(job.cluster.wait(job.cluster.start(0, {})));
      EXPECT_EQ(job.attempts, 1);
      EXPECT_EQ(refused(), 0);
    }
  }
}

TEST(Crews, AJobOutlivesTheNewLibrariesOfANodeThatKeepsItsRows) {
  Regrouping job({.nodes = 8});
  job.at = [&](std::string_view stage) -> Task<> {
    if (stage != "read" || job.attempts > 1) co_return;
    for (size_t node = 1; node < 6; ++node) {
      set_libraries(job.cluster, node, "patched");
    }
  };
  job.check(job.cluster.wait(job.cluster.start(0, {})));
  for (const NodeId owner : job.placement.nodes) {
    EXPECT_EQ(job.cluster.node(job.cluster.index_of(owner)).executor.library_names, "fake");
  }
}

TEST(Crews, PatchingNodeAfterNodeFailsNoJob) {
  JobCluster cluster({.nodes = 7, .ranges = 30});
  for (size_t patched = 0; patched < cluster.size; ++patched) {
    set_libraries(cluster, patched, "patched");
    for (size_t driver = 0; driver < cluster.size; ++driver) {
      cluster.scan(driver);
      for (size_t i = 0; const uint64_t pieces : pieces_of_each(cluster)) {
        EXPECT_TRUE((i++ <= patched) == (driver <= patched) || pieces == 0);
      }
    }
  }
}

TEST(Crews, OnlyAJobThatWouldBorrowMuchIsBetterElsewhere) {
  JobCluster cluster({.nodes = 7, .ranges = 30, .other_build = 0b1});
  const auto is_better_elsewhere = [&](size_t i) {
    JobService& jobs = cluster.node(i).jobs;
    return jobs.is_better_elsewhere(
        cluster.simulator.run_on(cluster.machine(i), jobs.open("t", {})), {}, {});
  };
  EXPECT_TRUE(is_better_elsewhere(0));
  EXPECT_FALSE(is_better_elsewhere(1));
}

}  // namespace
}  // namespace chunkwise
