// Finding a published table by its name.
#include <gtest/gtest.h>

#include "cluster/layout.h"

namespace chunkwise {
namespace {

TEST(TableNames, FollowPublishingReplacingAndDropping) {
  Layout layout;
  const auto id_after = [&](const LayoutChange& change) {
    layout.apply(change);
    const TableInfo* table = layout.table_named("t");
    return table == nullptr ? 0 : table->id.value;
  };
  const auto table = [](uint64_t id, uint64_t draft = 0) {
    return TableInfo{.id = TableId{id}, .name = "t", .draft = DraftId{draft}};
  };
  EXPECT_EQ(id_after({.tables = {table(1, 7)}}), 0U);
  EXPECT_EQ(id_after({.tables = {table(1), table(2, 8), table(3, 9)}}), 1U);
  EXPECT_EQ(id_after({.removed_tables = {TableId{2}}}), 1U);
  EXPECT_EQ(id_after({.tables = {table(3)}, .removed_tables = {TableId{1}}}), 3U);
  EXPECT_EQ(id_after({.removed_tables = {TableId{3}}}), 0U);
}

// The log's leader does so at each heartbeat. With a search of all tables this takes many minutes.
TEST(TableNames, AreLookedUpForEveryTableOfALargeDraft) {
  constexpr uint64_t kTables = 10'000;
  LayoutChange change;
  for (uint64_t id = 1; id <= kTables; ++id) {
    change.tables.push_back(
        {.id = TableId{id}, .name = fmt::format("report_{:05}", id), .draft = DraftId{id % 2}});
  }
  Layout layout;
  layout.apply(change);
  for (int beat = 0; beat < 1000; ++beat) {
    const auto is_published = [&](const TableInfo& table) {
      return layout.table_named(table.name) != nullptr;
    };
    ASSERT_EQ(std::ranges::count_if(change.tables, is_published), kTables / 2);
  }
}

}  // namespace
}  // namespace chunkwise
