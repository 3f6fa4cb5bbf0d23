#include "cluster/state/change_accounts.h"

#include <gtest/gtest.h>

namespace chunkwise {
namespace {

constexpr uint64_t kMemory = 256 << 20;

// A thousand of `change` must fill `account`, and no other.
void expect_filled(LayoutChange change, const ChangeAccount& account) {
  Layout layout;
  layout.apply({.users = {Epoch{1}, {{"ann"}, {"bob"}}}});
  ChangeAccounts accounts;
  for (change.epoch = {2}; change.epoch.value <= 1001; change.epoch = change.epoch.next()) {
    accounts.add(change, layout);
  }
  for (const ChangeAccount& each :
       {ChangeAccount::of_maker("", layout), ChangeAccount::of_maker("ann", layout),
        ChangeAccount::of_maker("bob", layout), ChangeAccount::of_rights("ann")}) {
    EXPECT_EQ(accounts.has_room(each, kMemory), each != account) << each.refusal().what();
  }
  accounts.trim(Epoch{900});
  EXPECT_TRUE(accounts.has_room(account, kMemory));
}

TEST(ChangeAccounts, AGrantCountsAllOfTheUsersRights) {
  UserInfo ann{"ann"};
  for (uint64_t table = 1; table <= 1000; ++table) {
    ann.rights[{table}] = Right::kRead;
  }
  expect_filled({.users = {Epoch{2}, {ann}}}, ChangeAccount::of_rights("ann"));
}

TEST(ChangeAccounts, ATableCountsItsExpiries) {
  TableInfo table{.expiries = Expiries(256), .creator = "bob"};
  expect_filled({.tables = {table}}, {"bob"});
  table.creator = "";
  expect_filled({.tables = {table}}, {});
}

TEST(ChangeAccounts, ATagCountsItsTables) {
  expect_filled({.tags = {{.owner = "bob", .tables = std::vector<TableId>(2000)}}}, {"bob"});
}

}  // namespace
}  // namespace chunkwise
