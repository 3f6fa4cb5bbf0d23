// After an election, every node's read names a stamp of the old leader. A node that passes those on
// shares one read among them, and still finds each stamp that the log has lost.
#include "base/probe.h"
#include "log/detour.h"
#include "log/log_cluster.h"

namespace chunkwise {
namespace {

class PassedReads : public testing::Test {
 protected:
  static constexpr size_t kVoters = 3;
  static constexpr size_t kRelay = kVoters;

  std::vector<Stamp> write(int count) {
    std::vector<Stamp> stamps;
    while (std::ssize(stamps) < count) {
      stamps.push_back(log.write(fmt::to_string(++commands)).stamp);
    }
    return stamps;
  }

  bool is_missing(Stamp seen) {
    SimNode& relay = log.node(kRelay);
    auto call = relay.program<LogNode>().client.pass_on({raft::Read{seen}}, /*may_detour=*/true,
                                                        relay.env().now() + 10s);
    return log.simulator.run_on(relay, std::move(call)).answer.missing.has_value();
  }

  LogCluster log{1, kVoters, 1};
  int commands = 0;
};

TEST_F(PassedReads, OneAnswerOfTheNewLeaderServesAllEarlierStampsOfTheOld) {
  const std::vector<Stamp> old = write(20);
  log.node(log.wait_for_leader()).crash();
  write(1);
  EXPECT_FALSE(is_missing(old.back()));
  const uint64_t shared_before = probe_counter("log.read_shared");
  for (const Stamp seen : old) {
    EXPECT_FALSE(is_missing(seen));
  }
  EXPECT_EQ(probe_counter("log.read_shared") - shared_before, old.size());
}

TEST_F(PassedReads, StampsOfTheSameLeaderThatWereLostAreStillMissed) {
  const std::vector<Stamp> kept = write(5);
  log.simulator.run_for(1s);
  std::vector<DiskCopy> images;
  for (size_t voter = 0; voter < kVoters; ++voter) {
    images.push_back(log.node(voter).copy_disk());
  }
  const std::vector<Stamp> lost = write(5);
  ASSERT_EQ(raft::tag_of(kept.front()), raft::tag_of(lost.back()));
  for (size_t voter = 0; voter < kVoters; ++voter) {
    log.replace_disk(voter, images[voter], /*keep_mark=*/false);
  }
  log.client = std::make_unique<LogClient>(log.simulator.env(), log.addresses);
  ASSERT_GT(write(20).back().epoch, lost.back().epoch);

  // What it remembers of one answer must not spoil the next.
  for (int round = 0; round < 2; ++round) {
    for (size_t i = 0; i < kept.size(); ++i) {
      EXPECT_FALSE(is_missing(kept[kept.size() - 1 - i]));
      EXPECT_TRUE(is_missing(lost[lost.size() - 1 - i]));
    }
  }
}

}  // namespace
}  // namespace chunkwise
