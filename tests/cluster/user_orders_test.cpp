#include <gtest/gtest.h>

#include "base/codec.h"
#include "cluster/state/state.h"

namespace chunkwise {
namespace {

constexpr int64_t kNow = 1000;

class UserOrdersTest : public testing::Test {
 protected:
  UserOrdersTest() { layout.apply({.protocol = kProtocolOf07}); }

  Revoked order(std::string user, decltype(UserOrder::what) what) {
    UsersPlan plan = plan_order(layout, {std::move(user), kNow, std::move(what)});
    layout.apply({.epoch = layout.version().next(), .users = std::move(plan.change)});
    return Revoked::from_note(plan.note.value_or(0));
  }

  static GiveToken token(std::string digest, std::string maker = "", std::string made_with = "",
                         int64_t expires = 0) {
    return {std::move(digest), "", {expires, 0, std::move(maker), std::move(made_with)}};
  }

  void sign_on(int64_t issued) {
    order("ann", SignOn{.name = "ann",
                        .is_of_domain = true,
                        .digest = fmt::to_string(issued),
                        .issued = issued,
                        .expires = kNow + issued});
  }

  bool has(const std::string& digest) const { return layout.users().with_token(digest) != nullptr; }

  Layout layout;
};

TEST_F(UserOrdersTest, AChainOutlivesATokenThatHasExpiredAndMadeRoom) {
  order("ops", AddUser{true, token("first")});
  order("heir", AddUser{true, token("brief", "ops", "first", kNow - 1)});
  order("bot", AddUser{false, token("last", "heir", "brief")});
  for (size_t number = 0; number < kMaxTokensPerUser; ++number) {
    order("heir", token(fmt::to_string(number)));
  }
  ASSERT_FALSE(has("brief"));
  EXPECT_EQ(order("ops", RevokeTokens{"first"}).tokens, 2U);
  EXPECT_FALSE(has("last"));
}

TEST_F(UserOrdersTest, AnIssuersTokenThatMadeRoomIsNotRevoked) {
  for (int64_t issued = 1; issued <= 33; ++issued) {
    sign_on(issued);
  }
  const std::string first = name_issued_token("1", 1);
  ASSERT_FALSE(has("1"));
  EXPECT_FALSE(layout.users().is_revoked("ann", first));
  order("ann", RevokeTokens{"all"});
  EXPECT_TRUE(layout.users().is_revoked("ann", first));
}

TEST(UserOrders, ARevocationTakesWhatWasMadeAfterItWasSent) {
  ClusterState state;
  const auto run = [&](const Bytes& bytes) {
    return decode<CommandResult>(state.apply({state.horizon().epoch.next()}, {&bytes, 1}).front());
  };
  run(encode_command(UserOrder{"ops", kNow, AddUser{true, {"first"}}}));
  const Bytes revoke = encode_command(
      MakeChange{{{ChangeId{1}}}, encode_command(UserOrder{"ops", kNow, RevokeTokens{"first"}})});
  const TokenTerms terms{.maker = "ops", .made_with = "first"};
  run(encode_command(UserOrder{"bot", kNow, AddUser{false, {"second", "", terms}}}));
  for (int copy = 0; copy < 2; ++copy) {
    EXPECT_EQ(Revoked::from_note(run(revoke).outcome.value().note).tokens, 2U);
  }
  EXPECT_EQ(state.layout().users().with_token("second"), nullptr);
}

}  // namespace
}  // namespace chunkwise
