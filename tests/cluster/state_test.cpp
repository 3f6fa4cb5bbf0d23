// The conditions on commands, one at a time, on the bare state machine.
#include "cluster/state/state.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace chunkwise {
namespace {

class State : public testing::Test {
 protected:
  static constexpr TableId kTable{7};

  State() {
    for (uint64_t node = 1; node <= 4; ++node) {
      run(JoinNode{fmt::format("n{}", node), "", Incarnation{node}, {}, 32});
    }
    run(CreateTable{kTable, "t", Schema::make({{"key"}}, {"key"})});
  }

  CommandResult run(const Command& command) {
    const Bytes bytes = encode_command(command);
    return decode<CommandResult>(state.apply({epoch().next()}, {&bytes, 1}).front());
  }
  Epoch epoch() const { return state.horizon().epoch; }
  Range range() const { return state.layout().range_at(kTable, {}); }

  static CommitChunk chunk(uint64_t sequence, Epoch expiry = kLastEpoch) {
    return {{.id = ChunkId{sequence}, .bytes = 10, .expiry = expiry, .bounds = {{kTable, {}}}},
            {{NodeId{1}, Incarnation{1}}},
            {{kTable, {WriterId{1}, sequence}}},
            10};
  }
  BatchOutcome commit(const CommitChunk& command) { return run(command).batches.front(); }

  ClusterState state;
};

TEST_F(State, AChunkCommitsThroughItsExpiryEpochAndNoLater) {
  const Epoch expiry = epoch().next();
  EXPECT_EQ(commit(chunk(1, expiry)).fate, BatchFate::kCommitted);
  EXPECT_EQ(commit(chunk(2, expiry)).fate, BatchFate::kExpired);
  EXPECT_EQ(commit(chunk(1, expiry)).epoch, expiry);
  EXPECT_EQ(state.chunks().size(), 1);
}

TEST_F(State, AFeedThatStopsShortLetsNoMergeForgetWhatALaterExpiryNeeds) {
  const RetentionRule rule{0, 60, 1};
  run(SetRetention{kTable, rule, {}});
  const Epoch checked = epoch();
  const Epoch spared = commit(chunk(1)).epoch;
  ASSERT_FALSE(run(ExpireRecords{kTable, rule, 5, {}, checked}).refusal);
  run(AdvanceRetention{epoch()});
  const Feed part = state.read_feed({checked, kLastEpoch, /*max_bytes=*/1});
  ASSERT_EQ(part.horizon.epoch, spared);
  EXPECT_LE(part.horizon.retention, checked);
  EXPECT_GT(state.read_feed({spared, kLastEpoch, 1}).horizon.retention, spared);
}

TEST_F(State, AChunkDoesNotCommitOnceItsSyncedHolderHasRestarted) {
  run(JoinNode{"n1", "", Incarnation{11}, Incarnation{1}, 32});
  EXPECT_EQ(commit(chunk(1)).fate, BatchFate::kExpired);
}

TEST_F(State, AChangeIsMadeOnceOrSaidToBeForgotten) {
  const auto make = [&](ChangeAttempt attempt, uint64_t note) {
    return run(MakeChange{{.attempt = attempt, .note = note}});
  };
  const Epoch began = epoch();
  const Epoch made = make({ChangeId{1}, 1, began}, 5).outcome.value().epoch;
  EXPECT_EQ(make({ChangeId{1}, 0, began}, 6).outcome.value().note, 5);
  EXPECT_EQ(run(EndAttempt{{ChangeId{1}, 2, began}}).outcome.value().epoch, made);

  EXPECT_FALSE(run(EndAttempt{{ChangeId{2}, 1, began}}).outcome);
  EXPECT_EQ(make({ChangeId{2}, 1, began}, 0).refusal, ErrorCode::kInvalidInput);
  EXPECT_TRUE(make({ChangeId{2}, 2, began}, 0).outcome);

  for (uint64_t id = 0; id < ChangeOutcomes::kRemembered; ++id) {
    ASSERT_TRUE(make({ChangeId{10 + id}, 0, epoch()}, 0).outcome);
  }
  EXPECT_EQ(make({ChangeId{1}, 0, began}, 0).refusal, ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(make({ChangeId{1}, 0, epoch(), /*may_be_older=*/true}, 0).refusal,
            ErrorCode::kOutcomeUnknown);
}

TEST_F(State, ABatchNeedsItsRightAsItCommitsAndStaysRefused) {
  const auto grant = [&](Right right) {
    run(ChangeUsers{
        {state.layout().users().version(), {{.name = "ann", .rights = {{kTable, right}}}}}});
  };
  CommitChunk command = chunk(1);
  command.batches.front().user = "ann";
  grant(Right::kRead);
  EXPECT_EQ(commit(command).fate, BatchFate::kDenied);
  grant(Right::kWrite);
  EXPECT_EQ(commit(command).fate, BatchFate::kExpired);
  command.chunk.id = ChunkId{2};
  const Epoch written = commit(command).epoch;
  grant(Right::kRead);
  EXPECT_EQ(commit(command).epoch, written);
  EXPECT_EQ(state.chunks().size(), 1);
}

TEST_F(State, AStreamsBatchCommitsWithItsOffsetsOrNotAtAll) {
  constexpr StreamId kStream{3};
  const auto offset = [&] { return state.streams().all().at(kStream).offset_of(0); };
  const auto send = [&](uint64_t sequence, OffsetStep step, Epoch expiry = kLastEpoch) {
    CommitChunk command = chunk(sequence, expiry);
    command.batches.front().advance = AdvanceStream{kStream, {step}};
    return commit(command).fate;
  };
  run(AddStream{{.id = kStream, .table = kTable, .offsets = {{0, 10}}}});
  EXPECT_EQ(send(1, {0, 10, 20}, epoch()), BatchFate::kExpired);
  EXPECT_EQ(offset(), 10);
  EXPECT_EQ(send(2, {0, 10, 20}), BatchFate::kCommitted);
  EXPECT_EQ(send(2, {0, 10, 20}), BatchFate::kCommitted);
  EXPECT_EQ(send(3, {0, 10, 25}), BatchFate::kOvertaken);
  EXPECT_EQ(run(AdvanceStream{kStream, {{0, 20, 10}}}).refusal, ErrorCode::kStale);
  EXPECT_EQ(offset(), 20);
  run(RemoveStream{kStream});
  EXPECT_EQ(send(4, {0, 20, 30}), BatchFate::kOvertaken);
  EXPECT_EQ(state.chunks().size(), 1);
}

TEST_F(State, NothingCommitsUnderAStreamsEarlierSettings) {
  constexpr StreamId kStream{3};
  run(AddStream{{.id = kStream, .table = kTable, .offsets = {{0, 0}}, .caught_up = {{0, {7}}}}});
  const AddStream change{{.id = kStream, .table = kTable, .version = 1}};
  EXPECT_FALSE(run(change).refusal);
  EXPECT_EQ(run(change).refusal, ErrorCode::kStale);
  CommitChunk late = chunk(1, kLastEpoch);
  late.batches.front().advance = AdvanceStream{kStream, {{0, 0, 5}}, 0};
  EXPECT_EQ(commit(late).fate, BatchFate::kOvertaken);
  EXPECT_FALSE(run(AdvanceStream{kStream, {{0, 0, 5}}, 1}).refusal);
  EXPECT_EQ(state.streams().all().at(kStream).caught_up.at(0).time, 7);
}

TEST_F(State, ARejectIsWrittenOnceThoughItsBatchIsReadAgain) {
  constexpr StreamId kStream{3};
  const auto note = [&](RecordFingerprint record) {
    return run(AdvanceStream{kStream, {{.rejected = {record}}}}).refusal;
  };
  run(AddStream{{.id = kStream, .table = kTable, .offsets = {{0, 0}}}});
  EXPECT_FALSE(note({1, 7}));
  EXPECT_EQ(note({1, 7}), ErrorCode::kStale);
  EXPECT_FALSE(note({1, 8}));
  EXPECT_FALSE(note({4, 9}));
  run(AdvanceStream{kStream, {{0, 0, 4}}});
  EXPECT_EQ(state.streams().all().at(kStream).rejected.at(0).size(), 1);
  run(AdvanceStream{kStream, {{0, 4, 5}}});
  EXPECT_TRUE(state.streams().all().at(kStream).rejected.empty());
}

TEST_F(State, ThePropertiesOfARefusedStreamAreSecretsToo) {
  const AddStream add{{.id = StreamId{3}, .table = kTable, .source = {.properties = {{"k", "v"}}}}};
  EXPECT_TRUE(run(MakeChange{{}, encode_command(add)}).refusal);
  EXPECT_EQ(state.streams().last_secret(), epoch());
}

TEST_F(State, AStreamPassesToTheDraftThatFillsItsTableAndEndsWithIt) {
  const AddStream new_settings{{.id = StreamId{3}, .table = kTable, .ignored = {"x"}}};
  EXPECT_EQ(run(new_settings).refusal, ErrorCode::kStale);
  run(AddStream{{.id = StreamId{3}, .table = kTable, .offsets = {{0, 5}}}});
  EXPECT_FALSE(run(new_settings).refusal);
  EXPECT_EQ(state.streams().all().at(StreamId{3}).offset_of(0), 5);
  run(CreateTable{TableId{8}, "t", Schema::make({{"key"}}, {"key"}), {}, {}, "", DraftId{1}});
  run(PublishDraft{DraftId{1}, kTable});
  EXPECT_EQ(state.streams().all().at(StreamId{3}).table, TableId{8});
  run(DropTable{TableId{8}});
  EXPECT_TRUE(state.streams().all().empty());
}

TEST_F(State, AChangeNeedsItsRightAsItCommits) {
  const auto drop = [&](uint64_t id) {
    return run(MakeChange{{{ChangeId{id}, 0, epoch()}, "ann", kTable, Right::kAdmin},
                          encode_command(DropTable{kTable})});
  };
  run(ChangeUsers{{.users = {{.name = "ann", .rights = {{kTable, Right::kWrite}}}}}});
  EXPECT_EQ(drop(1).refusal, ErrorCode::kDenied);
  run(ChangeUsers{{.version = state.layout().users().version(), .removed = {"ann"}}});
  EXPECT_EQ(drop(2).refusal, ErrorCode::kDenied);
  EXPECT_NE(state.layout().table(kTable), nullptr);
}

TEST_F(State, AUserIsEditedOnlyFromTheStateThatTheEditSaw) {
  const UserInfo plain{.name = "ann"};
  const UserInfo admin{.name = "ann", .admin = true};
  EXPECT_FALSE(run(EditUser{"ann", std::nullopt, plain}).refusal);
  EXPECT_FALSE(run(EditUser{"bob", std::nullopt, UserInfo{.name = "bob"}}).refusal);
  EXPECT_EQ(run(EditUser{"ann", std::nullopt, admin}).refusal, ErrorCode::kStale);
  EXPECT_FALSE(run(EditUser{"ann", plain, admin}).refusal);
  EXPECT_EQ(run(EditUser{"ann", plain, std::nullopt}).refusal, ErrorCode::kStale);
  EXPECT_FALSE(run(EditUser{"ann", admin, std::nullopt}).refusal);
  EXPECT_EQ(run(EditUser{"ann", admin, plain}).refusal, ErrorCode::kStale);
  EXPECT_EQ(run(EditUser{"ann", std::nullopt, plain}).refusal, ErrorCode::kStale);
  EXPECT_EQ(state.layout().users().named("ann"), nullptr);
}

TEST_F(State, UsersThatAreAddedAtOnceStayWithinTheLimit) {
  UsersChange crowd{.version = state.layout().users().version()};
  for (size_t count = state.layout().users().all().size() + 1; count < kMaxUsers; ++count) {
    crowd.users.push_back({.name = fmt::format("user{}", count)});
  }
  ASSERT_FALSE(run(ChangeUsers{crowd}).refusal);
  const UserInfo ann{.name = "ann"};
  EXPECT_FALSE(run(EditUser{"ann", std::nullopt, ann}).refusal);
  EXPECT_EQ(run(EditUser{"bob", std::nullopt, UserInfo{.name = "bob"}}).refusal,
            ErrorCode::kLimitExceeded);
  EXPECT_FALSE(run(EditUser{"ann", ann, UserInfo{.name = "ann", .admin = true}}).refusal);
}

TEST_F(State, ADraftsTablesAppearTogetherOrNotAtAll) {
  constexpr DraftId kDraft{3};
  const Schema schema = Schema::make({{"key"}}, {"key"});
  run(CreateTable{.id = TableId{8}, .name = "u", .schema = schema, .draft = kDraft});
  run(CreateTable{.id = TableId{9}, .name = "t", .schema = schema, .draft = kDraft});
  EXPECT_TRUE(run(PublishDraft{kDraft}).refusal);
  commit(chunk(1));
  EXPECT_TRUE(run(PublishDraft{kDraft, kTable}).refusal);
  EXPECT_EQ(state.layout().table_named("u"), nullptr);

  run(DropTable{kTable});
  const Epoch published = run(PublishDraft{kDraft}).epoch;
  run(DiscardDraft{kDraft});
  EXPECT_EQ(state.layout().table_named("t")->created, published);
  EXPECT_EQ(state.layout().table_named("u")->created, published);
}

TEST_F(State, AUsersTablesAreLimitedAndEachAddsLittleToTheHistory) {
  run(ChangeUsers{{.users = {{.name = "ann"}}}});
  const auto create = [&](uint64_t id) {
    return run(CreateTable{.id = TableId{id},
                           .name = fmt::format("t{}", id),
                           .schema = Schema::make({{"key"}}, {"key"}),
                           .creator = "ann",
                           .quota = 100});
  };
  for (uint64_t id = 100; id < 200; ++id) {
    ASSERT_FALSE(create(id).refusal);
  }
  EXPECT_EQ(encode(state.changes().back()).size(), encode(state.changes().end()[-100]).size());
  const Users& users = state.layout().users();
  EXPECT_EQ(users.right_on(*users.named("ann"), TableId{199}), Right::kAdmin);
  EXPECT_EQ(create(200).refusal, ErrorCode::kLimitExceeded);
  run(DropTable{TableId{100}});
  EXPECT_FALSE(create(200).refusal);
}

TEST_F(State, AClusterTakesItsMostTablesAndNoMore) {
  const auto create = [&](uint64_t id) {
    return run(CreateTable{TableId{id}, fmt::format("t{}", id), Schema::make({{"key"}}, {"key"})});
  };
  for (uint64_t id = 100; state.layout().tables().size() < 10'000; ++id) {
    ASSERT_FALSE(create(id).refusal);
  }
  EXPECT_EQ(create(99).refusal, ErrorCode::kLimitExceeded);
}

TEST_F(State, ALateRenewalDoesNotMoveALeaseOn) {
  const Epoch old = epoch();
  const RenewLease first{Incarnation{1}, commit(chunk(1)).epoch, 1};
  const Epoch floor = run(first).epoch;
  run(RenewLease{Incarnation{1}, old, 2});
  run(first);
  run(AdvanceRetention{floor});
  EXPECT_EQ(state.horizon().retention, old);
}

TEST_F(State, AFenceCountsADraftsLoadFromItsPublishing) {
  constexpr TableId kNew{8};
  run(CreateTable{
      .id = kNew, .name = "u", .schema = Schema::make({{"key"}}, {"key"}), .draft = DraftId{3}});
  const CommitChunk part = chunk(1);
  run(StagePage{LoadId{1}, kNew, 0, {part.chunk}, {part.witnesses}});
  const Epoch loaded = run(FinishLoad{{LoadId{1}, 1}, kNew}).epoch;
  const Epoch published = run(PublishDraft{DraftId{3}}).epoch;
  EXPECT_TRUE(run(FinishLoad{{LoadId{2}, 0}, kNew, {.loads = loaded}}).refusal);
  EXPECT_TRUE(run(FinishLoad{{LoadId{2}, 0}, kNew, {.writes = loaded}}).refusal);
  EXPECT_FALSE(run(FinishLoad{{LoadId{2}, 0}, kNew, {published, published}}).refusal);
}

class Holds : public State {
 protected:
  static constexpr LoadId kLoad{1};

  Holds() { stage(kLoad); }

  void stage(LoadId load) {
    const CommitChunk part = chunk(100 + load.value);
    run(StagePage{load, kTable, 0, {part.chunk}, {part.witnesses}});
  }
  Epoch hold() { return run(HoldKeys{kLoad, kTable, {Key{"a"}, Key{"m"}}}).epoch; }
  std::optional<ErrorCode> finish(Epoch checked, Epoch after = {}) {
    return run(FinishCheckedLoad{{{kLoad, 1}, kTable}, {after, checked}}).refusal;
  }
  BatchFate offer(const CommitChunk& command) {
    return run(UnlessHeld{command}).batches.front().fate;
  }
};

TEST_F(Holds, PatientChangesWaitUntilTheLoadHasEnded) {
  const Epoch held = hold();
  state.restore({epoch()}, state.save());
  EXPECT_EQ(offer(chunk(1)), BatchFate::kHeld);
  CommitChunk beside = chunk(2);
  beside.chunk.bounds[kTable].begin = Key{"m"};
  EXPECT_EQ(offer(beside), BatchFate::kCommitted);
  stage(LoadId{2});
  EXPECT_EQ(run(UnlessHeld{FinishLoad{{LoadId{2}, 1}}}).refusal, ErrorCode::kStale);
  EXPECT_EQ(finish(held.previous()), ErrorCode::kStale);
  EXPECT_FALSE(finish(held));
  hold();  // A late repeat, as the next two are.
  EXPECT_FALSE(finish(held));
  EXPECT_EQ(offer(chunk(1)), BatchFate::kExpired);
  EXPECT_EQ(offer(chunk(3)), BatchFate::kCommitted);
}

TEST_F(Holds, EveryOtherChangeEndsOneForGood) {
  const RetentionRule rule{0, 60, 1};
  run(SetRetention{kTable, rule, {}});
  stage(LoadId{2});
  for (const Command& change : std::vector<Command>{chunk(1), FinishLoad{{LoadId{2}, 1}},
                                                    ExpireRecords{kTable, rule, 5, {}, epoch()}}) {
    const Epoch held = hold();
    ASSERT_FALSE(run(change).refusal);
    EXPECT_EQ(finish(held), ErrorCode::kStale);
    hold();
    EXPECT_EQ(finish(held), ErrorCode::kStale);
  }
  run(AbandonLoad{kLoad});
  EXPECT_EQ(offer(chunk(2)), BatchFate::kCommitted);
}

TEST_F(Holds, ACheckDoesNotCountOnceDeletesMayHaveBeenForgotten) {
  const Epoch held = hold();
  run(AdvanceRetention{held});
  EXPECT_EQ(finish(held, held.previous()), ErrorCode::kSnapshotExpired);
  EXPECT_FALSE(finish(held, held));
}

TEST_F(State, SpansChangeOnlyWhenKeysChangeTheirCell) {
  Layout layout = state.layout();
  const Epoch created = layout.spans_version();
  EXPECT_EQ(created, range().version);
  Range left = range();
  Range right = range();
  left.id = RangeId{100};
  right.id = RangeId{101};
  left.keys.end = right.keys.begin = Key{"m"};
  layout.apply({.epoch = Epoch{50}, .removed_ranges = {range().id}, .ranges = {left, right}});
  EXPECT_EQ(layout.spans_version(), created);
  right.holders = {{NodeId{9}}};
  layout.apply({.epoch = Epoch{51},
                .nodes = {{NodeId{9}, "n9", CellId{77}}},
                .removed_ranges = {right.id},
                .ranges = {right}});
  EXPECT_EQ(layout.spans_version(), Epoch{51});
}

TEST_F(State, AFrozenStateIsSavedAsItWas) {
  commit(chunk(1));
  const Bytes before = state.save();
  const std::function<Bytes()> frozen = state.freeze();
  run(SplitRange{range().id, range().version, {Key{"m"}}});
  run(DropTable{kTable});
  EXPECT_EQ(frozen(), before);
}

TEST_F(State, GivingUpDropsNoUnvouchedWrite) {
  const auto unvouched = [](uint64_t sequence) {
    CommitChunk command = chunk(sequence);
    command.is_unvouched = true;
    return command;
  };
  GiveUpRanges give_up{kTable, {{range().id, range().version, KeySet::all()}}};
  give_up.checked = epoch();
  commit(unvouched(1));
  EXPECT_EQ(run(give_up).refusal, ErrorCode::kStale);

  give_up.checked = epoch();
  give_up.kept = {chunk(9).chunk};
  const std::vector together{encode_command(give_up), encode_command(unvouched(2))};
  const std::vector<Bytes> replies = state.apply({epoch().next()}, together);
  EXPECT_FALSE(decode<CommandResult>(replies[0]).refusal);
  EXPECT_EQ(decode<CommandResult>(replies[1]).batches.at(0).fate, BatchFate::kExpired);

  state.restore({epoch()}, state.save());
  ASSERT_TRUE(state.awaits_next_epoch());
  const Epoch next = commit(unvouched(3)).epoch;
  std::vector<ChunkRef> last;
  for (const CommittedChunk& each : state.chunks() | std::views::drop(1)) {
    last.push_back(each.ref());
  }
  EXPECT_EQ(last, (std::vector<ChunkRef>{{ChunkId{9}, next}, {ChunkId{3}, next}}));
  EXPECT_EQ(commit(unvouched(2)).fate, BatchFate::kExpired);
}

TEST_F(State, ALateJoinDoesNotOustANewerOne) {
  run(JoinNode{"n1", "", Incarnation{12}, Incarnation{1}, 32});
  EXPECT_EQ(run(JoinNode{"n1", "", Incarnation{11}, Incarnation{1}, 32}).refusal,
            ErrorCode::kStale);
}

TEST_F(State, ABatchBelowTheWritersWindowIsForgottenRatherThanRepeated) {
  for (uint64_t sequence = 1; sequence <= Writers::kRemembered + 1; ++sequence) {
    commit(chunk(sequence));
  }
  EXPECT_EQ(commit(chunk(1)).fate, BatchFate::kForgotten);
  EXPECT_EQ(commit(chunk(2)).fate, BatchFate::kCommitted);
}

TEST_F(State, ATrimStopsAtWhatAHolderAddedMeanwhileHasSynced) {
  const Epoch first = commit(chunk(1)).epoch;
  const Trim planned{{}, commit(chunk(2)).epoch, state.layout().version()};
  NodeId spare{1};
  while (range().holder(spare) != nullptr) {
    spare = spare.next();
  }
  run(MoveRange{range().id, range().version, {}, {{spare, Incarnation{spare.value}, first}}});
  run(planned);
  EXPECT_EQ(state.horizon().trim, first);
  EXPECT_EQ(state.horizon().untrimmed_bytes, 10);
  EXPECT_THROW(state.read_feed({first.previous(), kLastEpoch}), Error);
}

TEST_F(State, AParkedChunkIsDividedInItsPlaceAndOnce) {
  const Epoch written = commit(chunk(1)).epoch;
  const auto keep = [&](Epoch after, std::initializer_list<uint64_t> ids) {
    Trim trim{after, written, state.layout().version(), {range().id}};
    for (const uint64_t id : ids) {
      trim.kept.push_back({chunk(id).chunk, written});
      trim.kept.back().info.kind = ChunkKind::kParked;
    }
    EXPECT_EQ(run(trim).refusal, std::nullopt);
    std::vector<uint64_t> kept;
    for (const CommittedChunk& each : state.chunks()) {
      kept.push_back(each.info.id.value);
    }
    return kept;
  };
  keep({}, {2, 3, 4});
  const std::vector<uint64_t> divided{2, 5, 6, 4};
  EXPECT_EQ(keep(written, {3, 5, 6}), divided);
  EXPECT_EQ(keep(written, {3, 7, 8}), divided);
  EXPECT_EQ(state.horizon().parked_bytes, 40);
  EXPECT_EQ(keep(written, {2}), (std::vector<uint64_t>{5, 6, 4}));
}

TEST_F(State, AMoveNeedsTheRangesVersionAndLeavesAMajority) {
  const Range before = range();
  const auto remove = [&](size_t holder) {
    return run(MoveRange{before.id, range().version, {before.holders[holder].node}}).refusal;
  };
  EXPECT_EQ(remove(0), std::nullopt);
  EXPECT_EQ(remove(1), ErrorCode::kStale);
  EXPECT_EQ(run(SplitRange{before.id, before.version, {Key{"m"}}}).refusal, ErrorCode::kStale);
}

TEST_F(State, ALateRepeatDoesNotBringADroppedTableBack) {
  run(DropTable{kTable});
  run(CreateTable{kTable, "t", Schema::make({{"key"}}, {"key"})});
  EXPECT_TRUE(state.layout().tables().empty());
  EXPECT_EQ(commit(chunk(1)).fate, BatchFate::kNoTable);
}

TEST_F(State, ALeaseHoldsRetentionUntilItLapses) {
  const Epoch snapshot = commit(chunk(1)).epoch;
  const Epoch later = commit(chunk(2)).epoch;
  const Epoch renewed = run(RenewLease{Incarnation{1}, snapshot}).epoch;
  run(AdvanceRetention{later});
  EXPECT_EQ(state.horizon().retention, snapshot);
  run(AdvanceRetention{renewed});
  EXPECT_EQ(run(RenewLease{Incarnation{1}, snapshot}).refusal, ErrorCode::kSnapshotExpired);
}

TEST_F(State, ASavedStateGoesOnAsTheOriginalDoes) {
  commit(chunk(1));
  ClusterState copy;
  copy.restore({epoch()}, state.save());
  const Bytes command =
      encode_command(Command(SplitRange{range().id, range().version, {Key{"m"}}}));
  const Stamp next{epoch().next()};
  EXPECT_EQ(copy.apply(next, {&command, 1}), state.apply(next, {&command, 1}));
  EXPECT_EQ(copy.save(), state.save());
}

TEST(Cells, EachSpansThreeDomainsEvenWhenNodesJoinRackByRack) {
  ClusterState state;
  for (uint64_t node = 0; node < 18; ++node) {
    const Bytes join = encode_command(Command(JoinNode{
        fmt::format("n{}", node), fmt::format("rack{}", node / 6), Incarnation{1}, {}, 6}));
    state.apply({Epoch{node + 1}}, {&join, 1});
  }
  const Bytes create = encode_command(Command(CreateTable{
      TableId{1}, "t", Schema::make({{"key"}}, {"key"}), {{"a"}, {"b"}, {"c"}, {"d"}}}));
  state.apply({Epoch{19}}, {&create, 1});
  const Layout& layout = state.layout();
  EXPECT_EQ(layout.cells().size(), 3);
  for (const auto& [id, range] : layout.ranges()) {
    std::set<std::string> domains;
    for (const NodeId holder : range.nodes()) {
      domains.insert(layout.node(holder)->domain);
      EXPECT_EQ(layout.node(holder)->cell, layout.cell_of(range));
    }
    EXPECT_EQ(domains.size(), 3);
  }
}

}  // namespace
}  // namespace chunkwise
