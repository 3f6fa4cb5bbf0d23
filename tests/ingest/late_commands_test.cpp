// Commands that reach the log after a purge, or after their user has lost a right.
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
