// Seeds that do not come from the driver: handed on in a relay, or divided by a head.
#include "jobs/job_cluster.h"

namespace chunkwise {
namespace {

const JobCluster::Options kCells = {.nodes = 12, .cell_size = 3, .ranges = 40};
const uint64_t kPerAccount = kCells.records_per_account;

// A seed is how many records its lane has read. The piece's body is that too.
void count_in_lanes(JobCluster& cluster, uint64_t enough) {
  for (size_t i = 0; i < cluster.size; ++i) {
    cluster.node(i).executor.amend = [=](const Piece& piece, PartialResult& result) {
      result.body = piece.seed.value_or("no seed");
      const uint64_t read = piece.seed ? std::stoul(*piece.seed) + result.records : enough;
      if (read < enough) result.next_seed = std::to_string(read);
    };
  }
}

RoundRequest lanes_from(const JobCluster& cluster, std::initializer_list<int64_t> accounts) {
  RoundRequest round = JobCluster::round(KeySet(KeyInterval{cluster.key(*accounts.begin())}));
  round.keep_cuts = round.relay = true;
  for (const int64_t account : accounts) {
    round.seeds[cluster.key(account)] = "0";
  }
  return round;
}

// The records that each lane read, having checked that each piece went on from the one before.
std::vector<uint64_t> lengths_of_lanes(const JobCluster::Finished& job) {
  std::vector<uint64_t> lengths;
  for (const PartialResult& partial : job.rounds.at(0).partials) {
    if (partial.body.empty()) continue;
    if (partial.body == "0") lengths.push_back(0);
    EXPECT_EQ(partial.body, std::to_string(lengths.at(lengths.size() - 1)));
    lengths.back() += partial.records;
  }
  return lengths;
}

TEST(Relay, LanesCrossHoldersAndCellsInOneRound) {
  JobCluster cluster(kCells);
  count_in_lanes(cluster, UINT64_MAX);
  const ProbeCount handed_on("jobs.seed_handed_on");
  const auto job = cluster.wait(cluster.start(0, {lanes_from(cluster, {3, 7, 118})}));
  const std::vector<uint64_t> whole = {4 * kPerAccount, 111 * kPerAccount, 82 * kPerAccount};
  EXPECT_EQ(lengths_of_lanes(job), whole);
  EXPECT_GE(handed_on(), 3);
}

TEST(Relay, ALaneThatEndsLeavesTheRestOfItsKeysUnread) {
  JobCluster cluster(kCells);
  count_in_lanes(cluster, 1);
  const auto job = cluster.wait(cluster.start(5, {lanes_from(cluster, {0, 101})}));
  const std::vector<uint64_t> lengths = lengths_of_lanes(job);
  ASSERT_EQ(lengths.size(), 2);
  EXPECT_LT(lengths[0] + lengths[1], 150 * kPerAccount);
  EXPECT_EQ(job.rounds[0].statistics.pieces, 2);
}

TEST(Relay, AReusedResultStillHandsOnItsSeed) {
  JobCluster::Options options = kCells;
  options.jobs.reused_result_bytes = 1 << 20;
  JobCluster cluster(options);
  count_in_lanes(cluster, UINT64_MAX);
  uint64_t reused = 0;
  for (int run = 0; run < 4; ++run) {
    auto job = cluster.wait(cluster.start(0, {lanes_from(cluster, {0})}));
    EXPECT_EQ(lengths_of_lanes(job), std::vector<uint64_t>{200 * kPerAccount});
    reused += job.rounds[0].statistics.chunks["reused"];
  }
  EXPECT_GT(reused, 0);
}

TEST(Relay, OutlivesAnyOneNode) {
  for (size_t victim = 1; victim < kCells.nodes; ++victim) {
    JobCluster::Options options = kCells;
    options.seed = victim;
    JobCluster cluster(options);
    count_in_lanes(cluster, UINT64_MAX);
    const auto running = cluster.start(0, {lanes_from(cluster, {0, 90})});
    cluster.simulator.run_for(victim * 4ms);
    victim % 2 == 0 ? cluster.machine(victim).kill() : cluster.machine(victim).pause();
    const std::vector<uint64_t> whole = {90 * kPerAccount, 110 * kPerAccount};
    EXPECT_EQ(lengths_of_lanes(cluster.wait(running)), whole) << "victim " << victim;
  }
}

TEST(Withheld, OnlyTheNextRoundOfTheSameCodeHasItsSeedsDivided) {
  JobCluster cluster(kCells);
  const Key inside = cluster.key(1, 7);
  size_t driver = 0;
  while (cluster.node(driver).store.view().cell() ==
         cluster.layout().cell_of(cluster.layout().range_at(cluster.table, inside))) {
    ++driver;
  }
  for (size_t i = 0; i < cluster.size; ++i) {
    cluster.scan(i);
    cluster.node(i).executor.to_withhold = {{{}, encode(KeyInterval{inside})}};
  }
  RoundRequest second = JobCluster::round();
  second.keep_cuts = true;
  second.seeds[Key()] = "seed\n";
  const auto seeds_in = [](const RoundResult& round) {
    return std::ranges::count(FakeExecutor::text_of(round), 's');
  };
  const auto both = cluster.wait(cluster.start(driver, {JobCluster::round(), second, second}));
  EXPECT_NE(FakeExecutor::text_of(both.rounds.at(1)).find("\nseed\n1 7 "), std::string::npos);
  EXPECT_EQ(seeds_in(both.rounds.at(1)), 2);
  EXPECT_EQ(seeds_in(both.rounds.at(2)), 1);

  cluster.scan(driver);
  second.code.arguments = "other";
  EXPECT_EQ(seeds_in(cluster.wait(cluster.start(driver, {second})).rounds.at(0)), 1);
}

}  // namespace
}  // namespace chunkwise
