// Which snapshots the log keeps of each table, and what it knows of the changes since.
#include <gtest/gtest.h>

#include "cluster/state/state.h"

namespace chunkwise {
namespace {

class Leases : public testing::Test {
 protected:
  static constexpr TableId kAnns{7};
  static constexpr TableId kBobs{8};

  Leases() {
    run(JoinNode{"n1", "", Incarnation{1}, {}, 32});
    run(ChangeUsers{
        {.users = {
             {.name = "ann"}, {.name = "bob"}, {.name = "eve", .on_all_tables = Right::kRead}}}});
    for (const auto& [id, user] : {std::pair(kAnns, "ann"), std::pair(kBobs, "bob")}) {
      run(CreateTable{
          .id = id, .name = user, .schema = Schema::make({{"key"}}, {"key"}), .creator = user});
    }
  }

  CommandResult run(const Command& command) {
    const std::vector bytes{encode_command(command)};
    const Bytes reply = state.apply({now().next()}, bytes).front();
    state.restore({now()}, state.save());
    return decode<CommandResult>(reply);
  }
  Epoch now() const { return state.horizon().epoch; }
  Epoch write(TableId table) {
    const ChunkInfo chunk{.id = {now().value}, .expiry = kLastEpoch, .bounds = {{table, {}}}};
    return run(CommitChunk{chunk, {}, {{table, {WriterId{now().value}, 1}}}, 100}).epoch;
  }
  // As the leader would, with all that is past now being old enough.
  void advance(const Readers& readers) {
    const Epoch floor = write(kAnns);
    run(RenewLease{.owner = {1}, .snapshot = kLastEpoch, .readers = readers});
    if (state.could_expire(floor)) run(AdvanceRetention{floor});
    EXPECT_FALSE(state.could_expire(floor));
  }
  Epoch oldest(TableId table) const {
    return state.layout().oldest_snapshot(table, state.horizon().retention);
  }

  ClusterState state;
};

TEST_F(Leases, ATablesOldestSnapshotFollowsItsOwnReaders) {
  const Epoch first = write(kBobs);
  const Epoch second = write(kBobs);
  advance({{"bob", first}});
  EXPECT_EQ(oldest(kBobs), first);
  EXPECT_GT(oldest(kAnns), second);
  advance({{"bob", second}});
  EXPECT_EQ(oldest(kBobs), second);
  const Epoch anns = oldest(kAnns);
  advance({{"ann", first}, {"bob", first}});
  EXPECT_EQ(std::pair(oldest(kAnns), oldest(kBobs)), std::pair(anns, second));
  advance({});
  EXPECT_TRUE(state.layout().leased().empty());
}

TEST_F(Leases, AReaderOfAllTablesCanTakeOverWhatAnotherHasKept) {
  const Epoch old = write(kBobs);
  advance({{"bob", old}});
  for (const std::string user : {"", "admin", "eve"}) {
    const auto open = [&](TableId table) {
      return run(RenewLease{{1}, old, 0, {}, table, {{user, old}}}).refusal;
    };
    EXPECT_EQ(open(kAnns), ErrorCode::kSnapshotExpired);
    EXPECT_EQ(open(kBobs), std::nullopt);
    advance({{user, old}});
    EXPECT_EQ(oldest(kBobs), old);
  }
}

TEST_F(Leases, ARemovedUserKeepsNothing) {
  const Epoch old = write(kBobs);
  advance({{"bob", old}});
  run(ChangeUsers{{state.layout().users().version(), {}, {"bob"}}});
  advance({{"bob", old}});
  EXPECT_GT(oldest(kBobs), old);
}

TEST_F(Leases, ADropChangesNothingInWhatAPurgeHasTaken) {
  const Epoch erased = write(kBobs);
  write(kBobs);
  const Epoch tagged = run(AddTag{"q4", "bob"}).epoch;
  const Epoch asked = write(kAnns);
  run(PurgeTable{kBobs, asked});
  run(DropTable{kBobs});
  EXPECT_TRUE(state.layout().is_purged(erased, kBobs));
  EXPECT_FALSE(state.layout().is_purged(tagged, kBobs));
  EXPECT_FALSE(state.layout().is_purged(asked, kBobs));
}

}  // namespace
}  // namespace chunkwise
