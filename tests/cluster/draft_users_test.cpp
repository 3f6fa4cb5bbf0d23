#include <gtest/gtest.h>

#include "base/codec.h"
#include "cluster/state/state.h"

namespace chunkwise {
namespace {

constexpr TableId kTable{7};
constexpr DraftId kDraft{4};

class DraftUsersTest : public testing::Test {
 protected:
  DraftUsersTest() {
    EXPECT_TRUE(run(JoinNode{"n1", "", Incarnation{1}, {}, 32, kProtocol}));
    EXPECT_TRUE(create(kTable, kDraft));
    const UserInfo ann{.name = "ann", .rights = {{kTable, Right::kWrite}}};
    EXPECT_TRUE(run(StageUsers{kDraft, {{"ann", ann}}, {{kTable, "ann"}}}));
    EXPECT_TRUE(run(StageUsers{kDraft, {{"bob", {"bob"}}}}));
  }

  // The state is saved and read back after each command.
  bool run(const Command& command) {
    const Bytes bytes = encode_command(command);
    const Stamp stamp{state.horizon().epoch.next()};
    const auto result = decode<CommandResult>(state.apply(stamp, {&bytes, 1}).front());
    state.restore(stamp, state.save());
    return !result.refusal;
  }

  bool create(TableId id, DraftId draft) {
    const Schema schema = Schema::make({{"n", ColumnType::kInt}}, {"n"});
    return run(CreateTable{.id = id, .name = "t", .schema = schema, .draft = draft});
  }

  const Users& users() const { return state.layout().users(); }

  ClusterState state;
};

TEST_F(DraftUsersTest, TheyAppearOnlyWithTheTables) {
  ASSERT_TRUE(create(TableId{8}, {}));
  EXPECT_FALSE(run(PublishDraft{kDraft}));
  EXPECT_TRUE(users().all().empty());
  ASSERT_TRUE(run(DropTable{TableId{8}}));
  ASSERT_TRUE(run(PublishDraft{kDraft}));
  ASSERT_EQ(users().all().size(), 2U);
  EXPECT_EQ(users().right_on(*users().named("ann"), kTable), Right::kWrite);
  EXPECT_EQ(state.layout().table(kTable)->creator, "ann");
}

TEST_F(DraftUsersTest, TheyGoWithADiscardedDraft) {
  ASSERT_TRUE(run(DiscardDraft{kDraft}));
  EXPECT_FALSE(run(StageUsers{kDraft, {{"bob", {"bob"}}}}));
  ASSERT_TRUE(create(TableId{8}, kDraft));
  ASSERT_TRUE(run(PublishDraft{kDraft}));
  EXPECT_TRUE(users().all().empty());
}

TEST_F(DraftUsersTest, ThoseWhoWereAddedOrRemovedMeanwhileAreLeftAlone) {
  const UserInfo ann{.name = "ann", .tokens = {{"digest", ""}}};
  ASSERT_TRUE(run(EditUser{"ann", {}, ann}));
  ASSERT_TRUE(run(EditUser{"bob", {}, UserInfo{"bob"}}));
  ASSERT_TRUE(run(EditUser{"bob", UserInfo{"bob"}, {}}));
  ASSERT_TRUE(run(PublishDraft{kDraft}));
  EXPECT_EQ(users().all(), (UsersByName{{"ann", ann}}));
}

}  // namespace
}  // namespace chunkwise
