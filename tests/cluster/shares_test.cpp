// What users share of the log's state: each bound falls on the user who fills it.
#include <gtest/gtest.h>

#include "base/codec.h"
#include "cluster/state/state.h"
#include "cluster/trim_plan.h"

namespace chunkwise {
namespace {

class Shares : public testing::Test {
 protected:
  static constexpr TableId kAnns{7};
  static constexpr TableId kBobs{8};
  static constexpr uint64_t kFlood = 25'000;

  explicit Shares(uint32_t protocol = kProtocol) {
    run(JoinNode{"n1", "", Incarnation{1}, {}, 32, protocol});
    run(ChangeUsers{{.users = {{.name = "ann"}, {.name = "bob"}}}});
    create(kAnns, "ann");
    create(kBobs, "bob");
  }

  CommandResult run(const Command& command) {
    const std::vector bytes{encode_command(command)};
    return decode<CommandResult>(state.apply({now().next()}, bytes).front());
  }
  Epoch now() const { return state.horizon().epoch; }
  void restart() { state.restore({now()}, state.save()); }

  bool create(TableId id, const std::string& user) {
    const Schema schema = Schema::make({{"key"}}, {"key"});
    return !run(CreateTable{.id = id,
                            .name = fmt::format("t{}", id.value),
                            .schema = schema,
                            .creator = user,
                            .quota = 2})
                .refusal;
  }
  void grant(const std::string& name, TableId table, Right right) {
    UserInfo user = *state.layout().users().named(name);
    user.rights[table] = right;
    run(ChangeUsers{{state.layout().users().version(), {user}}});
  }
  BatchOutcome write(const std::string& user, uint64_t writer) {
    const TableId table = user == "ann" ? kAnns : kBobs;
    const ChunkInfo chunk{
        .id = ChunkId{now().value}, .expiry = kLastEpoch, .bounds = {{table, {}}}};
    return run(CommitChunk{chunk, {}, {{table, {WriterId{writer}, 1}, user}}, 10}).batches.front();
  }
  ChangeAttempt attempt(const std::string& user) const {
    return {.id = ChangeId{now().value}, .first_tried_after = now(), .user = user};
  }

  ClusterState state;
};

class Room : public Shares {
 protected:
  // How many of the commands for 0, 1, ... a node of 16 MiB has room for.
  uint64_t fill(const std::function<Command(uint64_t)>& command) {
    for (uint64_t count = 0; count < 1000; ++count) {
      const CommandResult result = run(WithinRoom{16 << 20, encode_command(command(count))});
      if (!result.refusal) continue;
      EXPECT_EQ(result.refusal, ErrorCode::kLimitExceeded) << result.reason;
      return count;
    }
    ADD_FAILURE() << "nothing was refused";
    return 0;
  }
  static Key long_key(uint64_t number) { return {fmt::format("{:04000}", number)}; }
  static Column long_column(uint64_t number) {
    return {fmt::format("c{:0127}", number), ColumnType::kInt, true};
  }
};

TEST_F(Room, ColumnsCountWhetherATableIsMadeWithThemOrGivenThem) {
  Schema schema = Schema::make({{"key"}}, {"key"});
  while (schema.columns.size() < 500) {
    schema.columns.push_back(long_column(schema.columns.size()));
  }
  const auto tables_of = [&](const std::string& user) {
    return fill([&](uint64_t /*number*/) {
      return CreateTable{.id = {100 + now().value},
                         .name = fmt::format("w{}", now()),
                         .schema = schema,
                         .creator = user};
    });
  };
  EXPECT_EQ(tables_of("bob"), 15U);
  EXPECT_LT(fill([&](uint64_t number) { return AddColumn{kBobs, long_column(number)}; }), 500U);
  restart();
  EXPECT_EQ(tables_of("bob"), 0U);
  EXPECT_EQ(tables_of("ann"), 3U);
  EXPECT_EQ(tables_of(""), 2U);
}

TEST_F(Room, TheLogRefusesCutsThatTheirSendersThoughtWouldFit) {
  PresplitTable presplit;
  while (presplit.cuts.size() < 50) {
    presplit.cuts.push_back(long_key(presplit.cuts.size()));
  }
  const auto cut_another = [&](uint64_t number) {
    create(presplit.table = {100 + number}, "");
    return presplit;
  };
  EXPECT_EQ(fill(cut_another), 3U);
  const auto split = [&](uint64_t number) {
    const Range& range = state.layout().range_at(presplit.table, long_key(number));
    return SplitRange{range.id, range.version, {long_key(number)}};
  };
  EXPECT_LT(fill(split), 50U);
  const CreateTable create{TableId{99}, "plain", Schema::make({{"key"}}, {"key"})};
  EXPECT_FALSE(run(WithinRoom{16 << 20, encode_command(create)}).refusal);
}

TEST_F(Room, AUsersOpenLoadsShareThreeQuartersOfTheRoomForPages) {
  const auto pages_of = [&](const std::string& user, LoadId load) {
    return fill([&](uint64_t page) {
      const ChunkInfo part{.id = {now().value},
                           .expiry = kLastEpoch,
                           .bounds = {{kBobs, {long_key(0), long_key(1)}}}};
      return StagePage{load, kBobs, page, {part}, {{}}, user};
    });
  };
  const uint64_t share = pages_of("bob", LoadId{1});
  EXPECT_EQ(share, 186U);
  restart();
  EXPECT_EQ(pages_of("bob", LoadId{1}), share);  // Repeats.
  EXPECT_EQ(pages_of("bob", LoadId{2}), 0U);
  EXPECT_EQ(pages_of("ann", LoadId{3}), 47U);
  run(AbandonLoad{LoadId{3}});
  EXPECT_FALSE(run(FinishLoad{{LoadId{1}, share}}).refusal);
  EXPECT_EQ(pages_of("bob", LoadId{2}), share);
}

TEST_F(Room, LoadsIntoAWideTableAndAFewLargeChangesMakeNoTrimUrgent) {
  for (uint64_t number = 0; number < 300; ++number) {
    run(AddColumn{kBobs, long_column(number)});
  }
  for (LoadId load{1}; load.value <= 1000; load = load.next()) {
    const ChunkInfo part{.id = {load.value}, .expiry = kLastEpoch, .bounds = {{kBobs, {}}}};
    run(StagePage{load, kBobs, 0, {part}, {{}}});
    ASSERT_FALSE(run(FinishLoad{{load, 1}}).refusal);
  }
  restart();
  EXPECT_EQ(state.layout().table(kBobs)->last_load, now());
  Census census;
  census.follow(state.layout(), Time());
  EXPECT_FALSE(is_trim_urgent(state, census, {}, 256 << 20, Time() + 1min));
  EXPECT_TRUE(is_trim_urgent(state, census, {}, 64 << 20, Time() + 1min));
}

TEST_F(Shares, RefusalsPushOutOnlyTheirUsersOutcomes) {
  const ChangeAttempt made = attempt("ann");
  const Epoch epoch = run(MakeChange{{made}}).epoch;
  const ChangeAttempt slow = attempt("ann");
  run(EndAttempt{made});
  const ChangeAttempt bobs = attempt("bob");
  for (uint64_t i = 0; i < kFlood; ++i) {
    run(EndAttempt{attempt("bob")});
  }
  restart();
  EXPECT_EQ(run(MakeChange{{made}}).outcome.value().epoch, epoch);
  EXPECT_FALSE(run(MakeChange{{slow}}).refusal);
  EXPECT_EQ(run(MakeChange{{bobs}}).refusal, ErrorCode::kOutcomeUnknown);
}

TEST_F(Shares, ASettingThatIsForgottenStillStopsWhatItOvertook) {
  const auto set = [&](const std::string& user, TableId table) {
    run(AdvanceRetention{});
    return MakeChange{{.attempt = attempt(user),
                       .table = table,
                       .setting = ChangeId{table.value << 32},
                       .must_be_latest = true}};
  };
  const MakeChange overtaken = set("ann", kBobs);
  const MakeChange elsewhere = set("ann", kAnns);
  ASSERT_FALSE(run(set("bob", kBobs)).refusal);
  for (uint64_t i = 0; i < kFlood; ++i) {
    run(EndAttempt{attempt("bob")});
  }
  restart();
  EXPECT_EQ(run(overtaken).refusal, ErrorCode::kCancelled);
  EXPECT_FALSE(run(elsewhere).refusal);
}

TEST_F(Shares, NewWritersPushOutOnlyTheirUsers) {
  const Epoch written = write("ann", 1).epoch;
  for (uint64_t writer = 100; writer < 130; ++writer) {
    write("bob", writer);
  }
  restart();
  EXPECT_EQ(write("ann", 1).epoch, written);
  EXPECT_EQ(write("ann", 2).fate, BatchFate::kCommitted);
  EXPECT_EQ(write("bob", 100).fate, BatchFate::kForgotten);
}

TEST_F(Shares, ClosedLoadsAreBoundedAndAForgottenOneTakesNoOldPart) {
  const StagePage page{LoadId{2}, kBobs, 0, {{.id = ChunkId{1}, .expiry = Epoch{2 * kFlood}}},
                       {},        "bob"};
  run(AbandonLoad{LoadId{1}, kAnns, "ann"});
  for (StagePage next = page; next.load.value < kFlood; next.load = next.load.next()) {
    const std::vector both{
        encode_command(next), encode_command(AbandonLoad{next.load}),
        encode_command(AbandonLoad{LoadId{next.load.value + kFlood}, kBobs, "bob"})};
    state.apply({now().next()}, both);
    ++next.parts.front().expiry.value;
  }
  restart();
  EXPECT_EQ(state.loads().all().size(), Loads::kMostClosed);
  EXPECT_TRUE(state.loads().all().contains(LoadId{1}));
  EXPECT_EQ(run(page).refusal, ErrorCode::kStale);
}

TEST_F(Shares, AUsersLimitCountsTheTablesThatTheyMade) {
  ASSERT_TRUE(create(TableId{9}, "bob"));
  grant("ann", kBobs, Right::kAdmin);
  grant("bob", kBobs, Right::kWrite);
  EXPECT_TRUE(create(TableId{10}, "ann"));
  EXPECT_FALSE(create(TableId{11}, "bob"));
}

TEST_F(Shares, ATagKeepsOnlyWhatItsOwnerMayRead) {
  write("ann", 1);
  write("bob", 2);
  const Epoch strangers = run(AddTag{"stranger", "bob"}).epoch;
  grant("bob", kAnns, Right::kRead);
  const Epoch readers = run(AddTag{"reader", "bob"}).epoch;
  write("ann", 3);
  EXPECT_FALSE(state.layout().is_tagged(strangers, kAnns));
  EXPECT_EQ(run(PurgeTable{kAnns, now()}).refusal, ErrorCode::kInvalidInput);
  grant("bob", kAnns, Right::kNone);
  EXPECT_TRUE(state.layout().is_tagged(readers, kAnns));
  EXPECT_FALSE(run(PurgeTable{kAnns, now()}).refusal);
  restart();
  EXPECT_FALSE(state.layout().is_tagged(readers, kAnns));
  EXPECT_TRUE(state.layout().is_tagged(readers, kBobs));
  EXPECT_TRUE(state.layout().is_tagged(strangers, kBobs));
}

class SharesOfRelease4 : public Shares {
 protected:
  SharesOfRelease4() : Shares(4) {}
};

TEST_F(SharesOfRelease4, CommandsReplayToTheOutcomesThatTheyHad) {
  write("ann", 1);
  run(AddTag{"stranger", "bob"});
  write("ann", 2);
  EXPECT_TRUE(run(PurgeTable{kAnns, now()}).refusal);
  grant("ann", kBobs, Right::kAdmin);
  EXPECT_FALSE(create(TableId{10}, "ann"));

  run(JoinNode{"n1", "", Incarnation{2}, Incarnation{1}, 32});
  EXPECT_FALSE(run(PurgeTable{kAnns, now()}).refusal);
  EXPECT_TRUE(create(TableId{10}, "ann"));
}

TEST_F(Shares, APurgeWaitsOnlyForSavesOfWhatItErases) {
  const auto stage = [&](LoadId load, Epoch snapshot) {
    run(StagePage{.load = load, .table = kBobs, .origin = {snapshot, {kAnns}}});
  };
  const auto waiting = [&] {
    return decode<AskUnpurgedLoads::Answer>(state.query(encode(Question(AskUnpurgedLoads{}))));
  };
  stage(LoadId{1}, now());
  const Epoch purged = now();
  stage(LoadId{2}, purged);
  EXPECT_TRUE(waiting().empty());
  run(PurgeTable{kAnns, purged});
  restart();
  EXPECT_EQ(waiting(), (AskUnpurgedLoads::Answer{{kAnns, purged.previous()}}));
  run(AbandonLoad{LoadId{1}});
  EXPECT_TRUE(waiting().empty());
}

TEST_F(Shares, RemovedTagsAreBoundedAndStayForTheirReaders) {
  const auto add_and_remove = [&] {
    const CommandResult added = run(AddTag{"t", "ann"});
    EXPECT_FALSE(added.refusal);
    run(RemoveTag{"t", added.epoch});
    return added.epoch;
  };
  const Epoch read = add_and_remove();
  for (size_t i = 0; i < 2 * kMaxTags; ++i) {
    run(RenewLease{Incarnation{1}, kLastEpoch, i, {read}});
    add_and_remove();
  }
  EXPECT_EQ(state.layout().tags().size(), kMaxTags + 1);
  EXPECT_TRUE(state.layout().is_tagged(read, kAnns));
  run(AdvanceRetention{now()});
  EXPECT_TRUE(state.layout().tags().empty());
}

}  // namespace
}  // namespace chunkwise
