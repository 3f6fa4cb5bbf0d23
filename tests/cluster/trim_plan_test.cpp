#include "cluster/trim_plan.h"

#include <gmock/gmock.h>

#include "base/codec.h"

namespace chunkwise {
namespace {

TEST(TrimPlan, AnAbsentHolderIsLeftBehindBeforeExpiriesAreRefused) {
  constexpr TableId kTable{7};
  ClusterState state;
  const auto run = [&](const Command& command) {
    const Bytes bytes = encode_command(command);
    return decode<CommandResult>(state.apply({state.horizon().epoch.next()}, {&bytes, 1}).front());
  };
  const RetentionRule rule{0, 60, 1};
  run(JoinNode{"n1", "", Incarnation{1}, {}, 32});
  run(CreateTable{kTable, "t", Schema::make({{"key"}}, {"key"})});
  run(SetRetention{kTable, rule, {}});
  Census census;
  census.follow(state.layout(), Time());
  const auto is_urgent = [&](Duration silence) {
    return is_trim_urgent(state, census, {}, uint64_t{1} << 30, Time() + silence);
  };
  int64_t count = 0;
  for (; !is_urgent(1min); ++count) {
    const Epoch last = state.layout().table(kTable)->last_expiry();
    ASSERT_FALSE(
        run(ExpireRecords{kTable, rule, count, last, state.horizon().epoch, true}).refusal);
  }
  EXPECT_GT(count, 100);
  EXPECT_FALSE(is_urgent(0s));
}

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Nodes = std::set<NodeId>;

// One range on nodes 1 to 3, and a quota of 100 bytes.
class Laggard : public testing::Test {
 protected:
  static constexpr TableId kTable{7};
  static constexpr NodeId kLast{3};

  void start(std::string_view domains = "abc") {
    settings.max_untrimmed_bytes = 100;
    for (uint32_t node = 1; node <= 3; ++node) {
      run(JoinNode{fmt::format("n{}", node), {domains[node - 1]}, Incarnation{node}, {}, 32});
    }
    run(CreateTable{kTable, "t", Schema::make({{"key"}}, {"key"})});
    old = epoch();
  }

  CommandResult run(const Command& command) {
    const Bytes bytes = encode_command(command);
    return decode<CommandResult>(state.apply({epoch().next()}, {&bytes, 1}).front());
  }
  Epoch epoch() const { return state.horizon().epoch; }
  const Range& range() const { return state.layout().range_at(kTable, {}); }
  bool is_left_behind() const { return bool{state.layout().node(kLast)->left_behind}; }
  bool can_remove(uint32_t node) {
    return !run(MoveRange{range().id, range().version, {NodeId{node}}}).refusal;
  }

  void write(uint64_t bytes) {
    for (; bytes > 0; bytes -= 10) {
      const uint64_t id = epoch().value;
      run(CommitChunk{
          {.id = ChunkId{id}, .bytes = 10, .expiry = kLastEpoch, .bounds = {{kTable, {}}}},
          {},
          {{kTable, {WriterId{1}, id}}},
          10});
    }
  }

  // The last plan, after the nodes have said for so long that they have synced this far.
  Trim plan_after(Duration duration, std::array<Epoch, 3> synced) {
    std::optional<Trim> trim;
    for (const Time end = now + duration; now <= end; now += 500ms) {
      for (uint32_t node = 1; node <= 3; ++node) {
        census.record({.node = NodeId{node},
                       .incarnation = Incarnation{node},
                       .epoch = epoch(),
                       .synced = synced[node - 1],
                       .replicas = {{range().id}}},
                      now);
      }
      trim = plan_trim(state, census, settings, uint64_t{1} << 30, now, pace);
    }
    return trim.value_or(Trim{state.horizon().trim, state.horizon().trim});
  }

  ClusterSettings settings;
  ClusterState state;
  Census census;
  SyncPace pace{settings};
  Time now;
  Epoch old;
};

TEST_F(Laggard, IsWaitedForUntilTheQuotaIsNearlyUsedAndItHasHadTimeToSync) {
  start();
  write(20);
  EXPECT_EQ(plan_after(1min, {epoch(), epoch(), old}).through, Epoch{});
  write(60);
  const Epoch second = epoch().previous();
  EXPECT_EQ(plan_after(1s, {epoch(), second, old}).through, Epoch{});
  const Trim trim = plan_after(2s, {epoch(), second, old});
  EXPECT_EQ(trim.through, second);
  EXPECT_EQ(trim.left_behind, Nodes{kLast});
  EXPECT_THAT(trim.stuck, IsEmpty());
}

TEST_F(Laggard, ASlowMajorityHoldsTheTrimAndIsNamed) {
  start();
  write(70);
  EXPECT_THAT(explain_trim(state, census, settings, now), IsEmpty());
  write(40);
  EXPECT_EQ(plan_after(1min, {epoch(), old, old}).through, Epoch{});
  EXPECT_THAT(explain_trim(state, census, settings, now),
              ElementsAre(HasSubstr("110 bytes, of the 100 that max_untrimmed_bytes allows: n2 is "
                                    "slow, n3 is slow")));
}

TEST_F(Laggard, WritesAreKeptForTheOnlyCopyInAnotherDomain) {
  start("aab");
  write(80);
  const Trim trim = plan_after(1min, {epoch(), epoch(), old});
  EXPECT_EQ(trim.through, old);
  EXPECT_EQ(trim.left_behind, Nodes{kLast});  // So that it is replaced.
}

TEST_F(Laggard, CountsForNothingUntilItHasCaughtUp) {
  start();
  write(80);
  ASSERT_FALSE(run(plan_after(5s, {epoch(), epoch(), old})).refusal);
  ASSERT_TRUE(is_left_behind());
  EXPECT_FALSE(can_remove(1));
  ClusterState restored;
  restored.restore({epoch()}, state.save());
  EXPECT_TRUE(restored.layout().node(kLast)->left_behind);

  // The trim no longer waits for it, but it does for each of the others.
  write(10);
  const Epoch trimmed = state.horizon().trim;
  EXPECT_EQ(plan_after(1min, {epoch(), trimmed, old}).through, trimmed);
  EXPECT_EQ(plan_after(0s, {epoch(), epoch(), old}).through, epoch());

  run(plan_after(0s, {epoch(), epoch(), epoch()}));
  EXPECT_FALSE(is_left_behind());
  EXPECT_TRUE(can_remove(1));
}

TEST_F(Laggard, ATrimIsRefusedIfACopyThatItCountedHasGoneSince) {
  start();
  write(80);
  const Trim trim = plan_after(5s, {epoch(), epoch(), old});
  ASSERT_TRUE(can_remove(1));
  EXPECT_EQ(run(trim).refusal, ErrorCode::kStale);
}

TEST_F(Laggard, LateWordThatItHasCaughtUpDoesNothing) {
  start();
  const Trim late{.layout_version = state.layout().version(), .caught_up = {kLast}};
  run(Trim{.layout_version = state.layout().version(), .left_behind = {kLast}});
  ASSERT_FALSE(run(late).refusal);
  EXPECT_TRUE(is_left_behind());
}

TEST_F(Laggard, OneRefusedChangeOfManyStopsNoOther) {
  start();
  run(SplitRange{range().id, range().version, {Key{"m"}}});
  const Range right = state.layout().range_at(kTable, Key{"m"});
  const SplitRange split{range().id, range().version, {Key{"c"}}};
  ASSERT_FALSE(
      run(ChangeRanges{{split, split, MoveRange{right.id, right.version, {kLast}}}}).refusal);
  EXPECT_EQ(state.layout().ranges().size(), 3U);
  EXPECT_EQ(state.layout().range(right.id)->holders.size(), 2U);
}

}  // namespace
}  // namespace chunkwise
