// Random faults of every kind, against writers and readers that check each answer.
// CHUNKWISE_SEED=N replays one run, and CHUNKWISE_SEEDS=N runs that many from there.
#include "base/probe.h"
#include "log/log_cluster.h"

namespace chunkwise {
namespace {

uint64_t from_environment(const char* name, uint64_t otherwise) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : otherwise;
}

// What clients have been told.
struct Promises {
  std::vector<Bytes> acknowledged;
  std::vector<Bytes> refused;
  Epoch newest;
  uint64_t commands = 0;
};

Task<> use_log(Env& env, LogClient& client, Promises& promises) {
  while (true) {
    co_await env.sleep(env.random().between(0ms, env.random().chance(0.5) ? 2ms : 200ms));
    const Time deadline = env.now() + env.random().between(10ms, 3s);
    const Epoch before = promises.newest;
    Stamp stamp;
    if (env.random().chance(0.6)) {
      const Bytes command = std::to_string(++promises.commands);
      auto reply = co_await attempt(client.propose(command, deadline));
      if (!reply && reply.error().code() == ErrorCode::kUnavailable) {
        promises.refused.push_back(command);
      }
      if (!reply) continue;
      EXPECT_EQ(reply->bytes, "did " + command);
      promises.acknowledged.push_back(command);
      stamp = reply->stamp;
    } else if (env.random().chance(0.5) || promises.acknowledged.empty()) {
      auto reply = co_await attempt(client.read_index(deadline));
      if (!reply) continue;
      stamp = *reply;
    } else {
      auto reply = co_await attempt(client.query(promises.acknowledged.back(), deadline));
      if (!reply) continue;
      EXPECT_TRUE(decode<bool>(reply->bytes));
      stamp = reply->stamp;
    }
    EXPECT_GE(stamp.epoch, before);
    promises.newest = std::max(promises.newest, stamp.epoch);
  }
}

// A reckless run damages so many disks that the log may have to wait for an operator. It must still
// lose nothing in silence. Two hidden rollbacks at once are left to the named tests.
class Nemesis {
 public:
  Nemesis(LogCluster& log, size_t voters, bool reckless)
      : log_(log),
        random_(log.simulator.random()),
        voters_(voters),
        reckless_(reckless),
        nodes_(log.addresses.size()) {
    for (size_t i = 0; i < nodes_.size(); ++i) {
      nodes_[i].copies = log.past[i];
    }
  }

  void strike() {
    note_recoveries();
    const std::optional<size_t> leader = log_.leader();
    const size_t index = leader && random_.chance(0.4) ? *leader : random_.below(nodes_.size());
    switch (random_.below(8)) {
      case 0:
        return disturb_process(index);
      case 1:
        return disturb_network(index);
      case 2:
        return damage_disk(index);
      case 3:
        return random_.chance(0.2) ? cut_power() : reboot(index);
      case 4:
        return change_members();
      case 5:
        return copy_disk(index);
      default:
        return random_.chance(0.5) ? relent() : revive(random_.below(nodes_.size()));
    }
  }

  void relent() {
    log_.simulator.heal();
    for (size_t i = 0; i < nodes_.size(); ++i) {
      revive(i);
    }
  }

 private:
  struct Condition {
    bool recovering = false;
    bool damaged = false;  // In a way that the node can see.
    bool rolled_back = false;
    std::vector<DiskCopy> copies;
  };

  size_t others(size_t index, bool Condition::* flag) const {
    return std::ranges::count(nodes_, true, flag) - (nodes_[index].*flag ? 1 : 0);
  }
  bool leaves_sound_majority(size_t index) const {
    return others(index, &Condition::recovering) < voters_ / 2;
  }
  bool has_damage() const { return std::ranges::any_of(nodes_, &Condition::damaged); }

  void note_recoveries() {
    for (size_t i = 0; i < nodes_.size(); ++i) {
      if (log_.is_sound(i)) nodes_[i] = {.copies = std::move(nodes_[i].copies)};
    }
  }

  void revive(size_t index) {
    EXPECT_EQ(log_.node(index).halt_reason(), "");
    log_.node(index).resume();
    log_.node(index).start();
  }

  void disturb_process(size_t index) {
    SimNode& node = log_.node(index);
    const uint64_t kind = random_.below(4);
    if (kind == 0) node.kill();
    if (kind == 1) node.crash();
    if (kind == 2 && node.running()) node.pause();
    if (kind == 3) node.jump_clock(random_.between(0s, 10s));
    if (random_.chance(0.5)) node.start();
  }

  void disturb_network(size_t index) {
    const Address& one = log_.addresses[index];
    const Address& other = random_.pick(log_.addresses);
    const uint64_t kind = random_.below(3);
    if (kind == 0) log_.simulator.partition({one});
    if (kind == 1) log_.simulator.partition({one, other});
    if (kind == 2) log_.simulator.cut(other, one);
  }

  void reboot(size_t index) {
    if (!reckless_ && has_damage() && !leaves_sound_majority(index)) return;
    // A reboot erases the mark, which may be all that reveals an old disk.
    if (nodes_[index].damaged && others(index, &Condition::rolled_back) > 0) return;
    nodes_[index].rolled_back |= nodes_[index].damaged;
    nodes_[index].recovering = true;
    log_.node(index).reboot();
    if (random_.chance(0.7)) log_.node(index).start();
  }

  void cut_power() {
    for (size_t i = 0; i < nodes_.size(); ++i) {
      reboot(i);
    }
  }

  void copy_disk(size_t index) {
    if (log_.is_sound(index)) nodes_[index].copies.push_back(log_.node(index).copy_disk());
  }

  void damage_disk(size_t index) {
    enum Kind { kEmpty, kFlip, kOld };
    Condition& condition = nodes_[index];
    const auto kind = static_cast<Kind>(random_.below(condition.copies.empty() ? 2 : 3));
    const bool keep_mark = !condition.recovering && random_.chance(0.5);
    const bool hidden = !keep_mark && kind != kEmpty;
    const bool visible = keep_mark || kind != kOld || condition.recovering;
    if (hidden && others(index, &Condition::rolled_back) > 0) return;
    if (!reckless_ && (visible || has_damage()) && !leaves_sound_majority(index)) return;
    condition.recovering = true;
    condition.damaged |= visible;
    condition.rolled_back |= hidden;
    SimNode& node = log_.node(index);
    keep_mark ? node.crash() : node.reboot();
    if (kind == kEmpty) node.restore_disk({});
    if (kind == kFlip) node.corrupt_file();
    if (kind == kOld) node.restore_disk(random_.pick(condition.copies));
    node.start();
  }

  void change_members() {
    const std::optional<size_t> leader = log_.leader();
    if (!leader) return;
    std::vector<Address> voters = log_.addresses;
    random_.shuffle(voters);
    voters.resize(voters_);
    SimNode& node = log_.node(*leader);
    LogMember& member = log_.member(*leader);
    if (random_.chance(0.3)) return log_.simulator.spawn_on(node, member.hand_over());
    log_.simulator.spawn_on(node, [&node, &member, voters]() -> Task<> {
      co_await attempt(member.set_voters(voters, node.env().now() + 1s));
    });
  }

  LogCluster& log_;
  Random& random_;
  size_t voters_;
  bool reckless_;
  std::vector<Condition> nodes_;
};

void make_everything_flaky(LogCluster& log, Random& random) {
  auto sometimes = [&](double most) { return random.chance(0.5) ? random.fraction() * most : 0; };
  log.simulator.network_faults() = {.max_delay = random.between(200us, 20ms),
                                    .drop = sometimes(0.1),
                                    .duplicate = sometimes(0.1),
                                    .straggle = sometimes(0.1)};
  for (size_t i = 0; i < log.addresses.size(); ++i) {
    log.node(i).disk_faults() = {.max_delay = random.between(100us, 30ms),
                                 .failed_write = sometimes(0.02),
                                 .failed_sync = sometimes(0.02)};
  }
}

void check_contents(const std::set<Bytes>& contents, const Promises& promises) {
  for (const Bytes& command : promises.acknowledged) {
    ASSERT_TRUE(contents.contains(command)) << "lost " << command;
  }
  for (const Bytes& command : promises.refused) {
    ASSERT_FALSE(contents.contains(command)) << "applied the refused " << command;
  }
}

uint64_t run_seed(uint64_t seed, std::string_view hosts = {}) {
  Random random(~seed);
  const size_t voters = random.chance(0.5) ? 3 : 5;
  const bool reckless = random.chance(0.3);
  const LogSettings settings{.snapshot_epochs = 1 + random.below(200),
                             .message_bytes = 256 + random.below(4096)};
  LogCluster log(seed, voters, hosts.empty() ? random.below(3) : hosts.size() - voters, settings,
                 hosts);
  make_everything_flaky(log, random);

  Promises promises;
  LogClient second_client(log.simulator.env(), log.addresses);
  TaskGroup users;
  for (LogClient* client : {log.client.get(), log.client.get(), &second_client}) {
    users.spawn(use_log(log.simulator.env(), *client, promises));
  }
  Nemesis nemesis(log, voters, reckless);
  for (int i = 0; i < 60; ++i) {
    nemesis.strike();
    log.simulator.run_for(random.between(0ms, random.chance(0.4) ? 20ms : 1s));
    EXPECT_EQ(log.simulator.node("test").halt_reason(), "");
  }
  nemesis.relent();
  users.cancel();

  Result<std::set<Bytes>> contents = capture([&] { return log.contents(30s); });
  if (contents) {
    check_contents(*contents, promises);
  } else {
    EXPECT_TRUE(reckless) << contents.error().what();
  }
  EXPECT_FALSE(log.history.forked());
  for (size_t i = 0; i < log.addresses.size(); ++i) {
    EXPECT_EQ(log.node(i).halt_reason(), "");
  }
  return log.simulator.fingerprint();
}

TEST(Faults, NothingAcknowledgedIsLostAndNoReadIsStale) {
  const uint64_t first = from_environment("CHUNKWISE_SEED", 0);
  const bool chosen = std::getenv("CHUNKWISE_SEED") != nullptr;
  const uint64_t count = from_environment("CHUNKWISE_SEEDS", chosen ? 1 : 300);
  for (uint64_t seed = first; seed < first + count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("CHUNKWISE_SEED={}", seed));
    const Result<uint64_t> result = capture([&] { return run_seed(seed); });
    EXPECT_TRUE(result.ok()) << result.error().what();
  }
  if (count < 300 || HasFailure()) return;
  for (const char* probe :
       {"log.call_abandoned", "log.damaged_disk_without_mark", "log.disk_behind_mark",
        "log.disk_without_mark", "log.entries_replaced", "log.leader_lost_quorum",
        "log.outcome_unknown", "log.progress_forgotten", "log.recovering_member_elected",
        "log.snapshot_installed", "log.took_over", "log.torn_tail", "log.vote_refused_by_mark",
        "log.voters_changed", "log.write_failed"}) {
    EXPECT_GT(probe_counter(probe), 0U) << probe;
    RecordProperty(probe, std::to_string(probe_counter(probe)));
  }
}

TEST(Faults, NorWhereVotersShareHostsAndChangeJointly) {
  for (uint64_t seed = 0; seed < from_environment("CHUNKWISE_SEEDS", 60); ++seed) {
    SCOPED_TRACE(seed);
    run_seed(seed, "abcdeab");
  }
  EXPECT_GT(probe_counter("log.joint_change_ended"), 0U);
}

TEST(Faults, ASeedReplays) {
  EXPECT_EQ(run_seed(7), run_seed(7));
}

// It first showed what OldVoters.EmptiedSeedsDoNotVouchForAFounder spells out.
TEST(Faults, TheSeedThatOnceFoundedAgain) {
  run_seed(1207);
}

}  // namespace
}  // namespace chunkwise
