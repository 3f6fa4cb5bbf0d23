// Commands that reach the log after a purge, or after their user has lost a right.
#include "ingest/chunk_calls.h"
#include "ingest/test_cluster.h"

namespace chunkwise {
namespace {

class LateCommands : public TestCluster {
 protected:
  LateCommands() {
    start(3);
    create_table();
  }

  Epoch submit(const Command& command) {
    return on(1, [&](StoreNode& store,
                     Time deadline) { return store.client().submit(command, deadline); })
        .epoch;
  }

  void grant(Right right) {
    submit(
        ChangeUsers{{layout().users().version(), {{.name = "ann", .rights = {{table, right}}}}}});
  }

  bool member_has(std::string_view text) {
    return std::ranges::any_of(machine(0).copy_disk(), [&](const auto& file) {
      return file.second.find(text) != Bytes::npos;
    });
  }

  // One that was sent before a purge which is now done.
  ChunkInfo erased_chunk(ChunkKind kind) {
    const Epoch sent = write(1, {{1, 1}});
    const Epoch purge = submit(PurgeTable{table, sent});
    EXPECT_TRUE(simulator.run_until(
        [&] { return node(0).view().epoch() >= purge && node(0).purge_awaits(purge).empty(); },
        60s));
    return {.id = ChunkId{77},
            .kind = kind,
            .expiry = Epoch{sent.value + settings.ingest.chunk_expiry_epochs},
            .bounds = {{table, {Key{"zoe_gone"}}}}};
  }

  // On holders that take it although it was sent before the purge.
  CommitChunk store_with_a_new_write(const BatchInfo& skipped) {
    add(3);
    const ChunkInfo erased = erased_chunk(ChunkKind::kBatches);
    const auto batch =
        std::make_shared<const WriteBatch>(WriteBatch::make(schema, records({{2, 2}})));
    const StoreChunk chunk =
        pack_chunk({.id = erased.id, .expiry = erased.expiry}, {{table, batch}, {table, batch}});
    CommitChunk commit{chunk.info, {}, {skipped, {table, {WriterId{2}, 1}}}, 10};
    commit.chunk.bounds[table].end = Key{key(2).bytes + "zoe_gone"};
    for (const size_t holder : {1, 2, 3}) {
      commit.chunk.holders.push_back(id_of(holder));
      on(1,
         [&](StoreNode&, Time) { return machine(1).env().rpc().call(address(holder), chunk, 9s); });
    }
    return commit;
  }

  void expect_erased_again() {
    simulator.run_for(60s);
    EXPECT_FALSE(member_has("zoe_gone"));
  }
};

TEST_F(LateCommands, TheKeysOfARepeatedWriteLeaveTheLog) {
  submit(CommitChunk{erased_chunk(ChunkKind::kBatches), {}, {{table, {WriterId{1}, 1}}}, 10});
  expect_erased_again();
}

TEST_F(LateCommands, TheKeysOfAnAbandonedLoadsPageLeaveTheLog) {
  submit(AbandonLoad{LoadId{5}, table});
  const StagePage page{LoadId{5}, table, 0, {erased_chunk(ChunkKind::kLoadPart)}, {{}}};
  EXPECT_THROW(submit(page), Error);
  expect_erased_again();
}

TEST_F(LateCommands, KeysThatComeWithoutRecordsNeverReachTheLog) {
  submit(AbandonLoad{LoadId{5}, table});
  const ChunkInfo chunk = erased_chunk(ChunkKind::kBatches);
  submit(UnlessHeld{CommitChunk{chunk, {}, {{table, {WriterId{1}, 1}}}, 10}});
  const StagePage page{LoadId{5}, table, 0, {chunk}, {{}}};
  const WithinRoom bounded{uint64_t{1} << 30, encode_command(page)};
  EXPECT_THROW(submit(MakeChange{{}, encode_command(bounded)}), Error);
  EXPECT_FALSE(member_has("zoe_gone"));
}

TEST_F(LateCommands, TheKeysOfARepeatAmongNewWritesNeverReachTheLog) {
  const Epoch epoch = submit(store_with_a_new_write({table, {WriterId{1}, 1}}));
  EXPECT_FALSE(member_has("zoe_gone"));
  expect_everywhere(epoch, {{1, 1}, {2, 2}});
}

TEST_F(LateCommands, TheKeysOfAChunkWithNewWritesLeaveTheLogOfAMemberThatDoesNotHoldIt) {
  grant(Right::kRead);
  submit(store_with_a_new_write({.table = table, .id = {WriterId{3}, 1}, .user = "ann"}));
  EXPECT_TRUE(member_has("zoe_gone"));
  expect_erased_again();
}

TEST_F(LateCommands, APageNeedsItsRight) {
  const auto stage = [&](StoreNode& store, Time deadline) {
    return store.stage_load(LoadId{5}, table, 0, records({{1, 1}}), deadline, WriteKind::kPut,
                            "ann");
  };
  grant(Right::kRead);
  EXPECT_EQ(error_of([&] { on(1, stage); }).code(), ErrorCode::kDenied);
  grant(Right::kWrite);
  on(1, stage);
}

TEST_F(LateCommands, EachStepOfAPresplitNeedsItsRight) {
  const auto presplit = [&](int64_t count,
                            const std::function<Task<>(StoreNode&, Time)>& meanwhile = {}) {
    std::vector<Key> cuts;
    cuts.reserve(count);
    for (int64_t cut = 0; cut < count; ++cut) {
      cuts.push_back(key(cut));
    }
    return on(1, [&](StoreNode& store, Time deadline) -> Task<Epoch> {
      TaskGroup others;
      if (meanwhile) others.spawn(meanwhile(store, deadline));
      const ClientChange permit{.user = "ann", .table = table, .right = Right::kWrite};
      co_return co_await store.client().presplit(table, cuts, deadline, permit);
    });
  };
  grant(Right::kRead);
  EXPECT_EQ(error_of([&] { presplit(3); }).code(), ErrorCode::kDenied);
  EXPECT_EQ(layout().count_in(table), 1U);

  grant(Right::kWrite);
  const auto remove_user = [&](StoreNode& store, Time deadline) -> Task<> {
    while (store.view().layout().count_in(table) == 1) {
      co_await store.view().reach(store.view().epoch().next());
    }
    const ChangeUsers removal{{store.view().layout().users().version(), {}, {"ann"}}};
    co_await store.client().submit(removal, deadline);
  };
  EXPECT_EQ(error_of([&] { presplit(20'000, remove_user); }).code(), ErrorCode::kDenied);
  EXPECT_GT(layout().count_in(table), 1U);
}

}  // namespace
}  // namespace chunkwise
