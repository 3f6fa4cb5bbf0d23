// Members that share a machine fail, and go back, together.
#include <gmock/gmock.h>

#include "log/log_cluster.h"

namespace chunkwise {
namespace {

using testing::Contains;
using testing::HasSubstr;

// The parameter is the seed.
class SharedMachines : public testing::TestWithParam<uint64_t> {
 protected:
  // See LogCluster.
  void start(size_t voters, std::string_view hosts) {
    log = std::make_unique<LogCluster>(GetParam(), voters, hosts.size() - voters, LogSettings{},
                                       hosts);
    log->simulator.run_for(3s);
  }

  void each_on(std::string_view hosts, const std::function<void(SimNode&)>& action) {
    for (const Address& address : log->addresses) {
      if (hosts.find(address.front()) != hosts.npos) action(log->simulator.node(address));
    }
  }

  void take_images(std::string_view hosts) {
    each_on(hosts, [&](SimNode& node) { images[&node] = node.copy_disk(); });
  }

  void cut_power(std::string_view hosts) {
    each_on(hosts, [](SimNode& node) { node.reboot(); });
  }

  // Without an image, the disk is empty.
  void put_back(std::string_view hosts) {
    each_on(hosts, [&](SimNode& node) { node.restore_disk(images[&node]); });
  }

  void power_on(std::string_view hosts) {
    each_on(hosts, [](SimNode& node) { node.start(); });
  }

  // Every leader works towards these voters, for as long as `goes_on` holds.
  void steer(const std::vector<size_t>& voters, const std::function<bool()>& goes_on) {
    std::vector<Address> wanted;
    for (const size_t index : voters) {
      wanted.push_back(log->addresses[index]);
    }
    while (goes_on()) {
      const size_t leader = log->wait_for_leader();
      SimNode& node = log->node(leader);
      auto step = attempt(log->member(leader).set_voters(wanted, node.env().now() + 1ms));
      if (log->simulator.run_on(node, std::move(step))) return;
    }
  }

  void expect_to_wait(const char* reason) {
    EXPECT_THAT(failure_of([&] { log->write("astray", 20s); }).what(), HasSubstr(reason));
    EXPECT_FALSE(log->history.forked());
  }

  // It commits with "a" alone. Then "a" is emptied, and it goes back to its image.
  void expect_to_wait_after_a_rollback_of(const std::string& host) {
    log->write("on two");
    cut_power("a" + host);
    log->client = std::make_unique<LogClient>(log->simulator.env(), log->addresses, LogSettings{});
    const auto older = images;
    take_images("a");
    const auto newer = std::exchange(images, older);
    put_back("a" + host);
    power_on("abc");
    expect_to_wait("Put a newer disk back");

    cut_power("a");
    images = newer;
    put_back("a");
    power_on("a");
    EXPECT_THAT(log->contents(30s), Contains("on two"));
  }

  std::unique_ptr<LogCluster> log;
  std::map<SimNode*, DiskCopy> images;
};

TEST_P(SharedMachines, WaitIfOneIsEmptyAndAnotherHasGoneBack) {
  start(5, "abcab");
  take_images("b");
  log->write("on all");
  log->simulator.run_for(3s);
  cut_power("c");
  expect_to_wait_after_a_rollback_of("b");
}

TEST_P(SharedMachines, WaitThoughTheThirdWasOnlyStopped) {
  start(5, "abcab");
  each_on("c", [](SimNode& node) { node.kill(); });
  log->write("in the image");
  log->simulator.run_for(3s);
  take_images("b");
  expect_to_wait_after_a_rollback_of("b");
}

TEST_P(SharedMachines, WaitThoughNoDiskIsBehindAnother) {
  start(5, "abcab");
  cut_power("c");
  take_images("b");
  expect_to_wait_after_a_rollback_of("b");
}

TEST_P(SharedMachines, WaitIfTheOneWithASingleSeatHasGoneBack) {
  start(5, "abcab");
  each_on("b", [](SimNode& node) { node.kill(); });
  take_images("c");
  expect_to_wait_after_a_rollback_of("c");
}

TEST_P(SharedMachines, GoOnIfTheOneWithASingleSeatIsEmptyAfterAPowerCutUnderLoad) {
  start(5, "abcab");
  for (const char* host : {"b", "ac"}) {
    for (const Time end = log->after(700ms); log->simulator.env().now() < end;) {
      log->write(host);
    }
    cut_power(host);
  }
  put_back("c");
  power_on("ab");
  log->simulator.run_for(5s);
  power_on("c");
  EXPECT_THAT(log->contents(30s), Contains("ac"));
}

TEST_P(SharedMachines, OneWithThreeNamesStartsNoSecondHistory) {
  start(3, "ABCddee");
  take_images("ABC");
  steer({0, 3, 4, 5, 6}, [] { return true; });
  log->write("later");
  cut_power("ABCde");
  log->client = std::make_unique<LogClient>(log->simulator.env(), log->addresses, LogSettings{});
  put_back("ABC");
  power_on("ABC");
  expect_to_wait("until it hears from d:3");
  power_on("de");
  EXPECT_THAT(log->contents(30s), Contains("later"));
}

TEST_P(SharedMachines, AMemberThatLagsItsOwnMachineStillNamesWhomItAwaits) {
  start(3, "aaab");
  log->node(1).kill();
  log->write("without one");
  cut_power("ab");
  power_on("a");
  log->simulator.run_for(10s);
  for (size_t member = 0; member < 3; ++member) {
    EXPECT_THAT(log->member(member).status().waiting, HasSubstr("until it hears from b:3"));
  }
}

TEST_P(SharedMachines, OneWithThreeNamesAndNoOtherSurvivesAPowerCut) {
  start(3, "ABC");
  log->write("before");
  cut_power("ABC");
  power_on("ABC");
  EXPECT_THAT(log->contents(30s), Contains("before"));
}

TEST_P(SharedMachines, AnyOneMayFailAtAnyMomentOfAChange) {
  start(3, "abcabc");
  const std::vector<std::vector<size_t>> choices{
      {0, 1, 2}, {0, 1, 2, 3, 4}, {3, 4, 5}, {1, 2, 3}, {1, 2, 3, 4, 5}};
  Random random(GetParam());
  std::set<Bytes> written{"genesis"};
  for (int round = 0; round < 40; ++round) {
    const Time end = log->after(random.between(0ms, 120ms));
    steer(random.pick(choices), [&] { return log->simulator.env().now() < end; });
    const std::string host(1, "abc"[random.next() % 3]);
    const bool pauses = random.next() % 2 == 0;
    each_on(host, [&](SimNode& node) { pauses ? node.pause() : node.reboot(); });
    ASSERT_NO_THROW(log->write(*written.insert(fmt::to_string(round)).first, 30s));
    each_on(host, [&](SimNode& node) { pauses ? node.resume() : node.start(); });
    log->simulator.run_for(3s);
  }
  EXPECT_EQ(log->contents(), written);
  EXPECT_FALSE(log->history.forked());
}

INSTANTIATE_TEST_SUITE_P(Seeds, SharedMachines, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace chunkwise
