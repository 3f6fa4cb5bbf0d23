// `trust-disks` on a log whose voters have changed.
#include <gmock/gmock.h>

#include "base/protocol.h"
#include "log/log_cluster.h"

namespace chunkwise {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

// Eight nodes with the first three as seeds. n1 and n2 lost their votes while they were down.
class Past : public LogCluster {
 public:
  explicit Past(uint64_t seed) : LogCluster(seed, 5, 3) {
    note_protocol_in_force(kProtocol);
    seeds.assign(8, {"n0", "n1", "n2"});
    write("early");
    simulator.run_for(2s);
    node(1).reboot();
    node(2).reboot();
    set_voters({"n0", "n3", "n4", "n5", "n6"});
    write("late");
    simulator.run_for(2s);
  }

  void start(std::initializer_list<size_t> nodes) {
    for (const size_t index : nodes) {
      SimNode& machine = node(index);
      machine.start();
      simulator.spawn_on(machine, [&machine]() -> Task<> {
        while (true) {
          co_await attempt(machine.program<LogNode>().client.read_index(machine.env().now() + 1s));
          co_await machine.env().sleep(100ms);
        }
      });
    }
  }

  void cut_power_and_empty(std::initializer_list<size_t> emptied) {
    for (size_t i = 0; i < addresses.size(); ++i) {
      node(i).reboot();
    }
    for (const size_t index : emptied) {
      node(index).restore_disk({});
    }
  }

  // As an operator asks a seed.
  LogSurvey survey() { return simulator.run_on(node(1), seed().survey()); }
  TrustedLog trust() {
    return simulator.run_on(node(1), seed().trust_disks({}, node(1).env().now() + 30s));
  }

  void expect_nothing_lost() {
    EXPECT_THAT(contents(), ElementsAre("early", "genesis", "late"));
    simulator.run_for(5s);
    EXPECT_FALSE(history.forked());
    for (size_t i = 0; i < addresses.size(); ++i) {
      EXPECT_EQ(node(i).halt_reason(), "");
    }
  }

 private:
  LogClient& seed() { return node(1).program<LogNode>().client; }
};

std::vector<Address> members_of(const LogSurvey& survey) {
  std::vector<Address> members;
  std::ranges::transform(survey.members, std::back_inserter(members), &LogStatus::address);
  return members;
}

TEST(Trust, GoesOnFromThePresentVotersWhateverTheFormerOnesHaveHeard) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    Past log(seed);
    // They never came back, heard only who votes now, or got a newer log.
    if (seed % 3 > 0) log.start({1, 2});
    log.simulator.run_for(seed % 3 == 1 ? 1500ms : 10s);
    // The empty ones are a majority of the former voters too.
    log.cut_power_and_empty({0, 3, 4});
    log.start({0, 1, 2, 3, 4, 5, 6, 7});
    log.simulator.run_for(5s);
    EXPECT_THAT(members_of(log.survey()), ElementsAre("n0", "n3", "n4", "n5", "n6"));
    const TrustedLog trusted = log.trust();
    EXPECT_TRUE(log.leader().has_value());
    EXPECT_LE(trusted.committed, trusted.kept);
    log.expect_nothing_lost();
  }
}

TEST(Trust, NamesAVoterThatNoSeedHasInItsLog) {
  Past log(1);
  log.start({1, 2});
  log.simulator.run_for(1500ms);
  log.cut_power_and_empty({0, 3});
  log.start({0, 1, 2, 3, 4, 6, 7});
  log.simulator.run_for(5s);
  EXPECT_THAT(log.survey().silent, ElementsAre("n5"));
  EXPECT_THAT(failure_of([&] { log.trust(); }).what(), HasSubstr("no answer came from n5"));
  log.simulator.run_for(5s);
  EXPECT_EQ(log.leader(), std::nullopt);
  log.start({5});
  log.simulator.run_for(1s);
  EXPECT_THAT(log.survey().silent, IsEmpty());
  log.trust();
  log.expect_nothing_lost();
}

TEST(Trust, TrustedMembersWaitForTheBestLogIfItPauses) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(seed);
    Past log(seed);
    log.cut_power_and_empty({0, 3, 4});
    log.start({0, 1, 2, 3, 4, 5, 6, 7});
    log.simulator.run_for(5s);
    log.simulator.spawn_on(log.node(7), [&]() -> Task<> {
      co_await attempt(
          log.node(7).program<LogNode>().client.trust_disks({}, log.node(7).env().now() + 30s));
    });
    const auto is_trusted = [&] { return log.member(4).status().standing == Standing::kTrusted; };
    ASSERT_TRUE(log.simulator.run_until(is_trusted, 10s));
    log.simulator.partition({"n5", "n6"});
    log.simulator.run_for(10s);
    log.simulator.heal();
    log.expect_nothing_lost();
  }
}

TEST(Trust, NeverGoesOnFromAVoterThatKnowsOfItsRemoval) {
  Past log(1);
  log.start({1, 2});
  log.simulator.run_for(1500ms);
  log.cut_power_and_empty({0, 3, 4, 5, 6});
  log.start({0, 1, 2, 3, 4, 5, 6, 7});
  log.simulator.run_for(5s);
  EXPECT_THAT(failure_of([&] { log.trust(); }).what(), HasSubstr("restore a backup"));
  log.simulator.run_for(5s);
  EXPECT_EQ(log.leader(), std::nullopt);
}

TEST(Trust, AFormerVoterGivesUpTheLogInWhichItVotes) {
  Past log(1);
  log.start({1});
  log.simulator.run_for(10s);
  log.node(1).reboot();
  log.node(1).start();
  log.simulator.run_for(100ms);
  EXPECT_THAT(log.member(1).voters(), testing::UnorderedElementsAre("n0", "n3", "n4", "n5", "n6"));
  EXPECT_THAT(members_of(log.survey()), ElementsAre("n0", "n3", "n4", "n5", "n6"));
}

}  // namespace
}  // namespace chunkwise
