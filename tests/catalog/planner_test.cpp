#include "catalog/planner.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <random>

#include "catalog/quotas.h"
#include "catalog/support.h"

namespace chunkwise::catalog {
namespace {

using testing::ElementsAre;

// Overlapping, repeated and missing entries, with costs that contradict each other.
std::vector<Chunk> any_chunks() {
  std::vector<Chunk> chunks;
  for (int count = any_number(0, 40); count > 0; --count) {
    Chunk chunk{static_cast<ChunkSize>(any_number(0, kChunkSizes)), any_interval(),
                any_number(0, 5) * std::pow(10, any_number(0, 7)), Holders(any_number(0, 4))};
    std::ranges::generate(chunk.holders, [] { return any_number(1, 7); });
    chunks.insert(chunks.end(), any_number(1, 3), chunk);
  }
  return chunks;
}

void assert_tiles(const Cover& cover, const KeySet& needed) {
  KeySet missing = needed;
  for (size_t i = 0; i < cover.size(); ++i) {
    RC_ASSERT(needed.contains(cover[i].keys.begin));
    RC_ASSERT(!cover[i].keys.empty());
    if (i > 0) RC_ASSERT(cover[i - 1].keys.end.value() <= cover[i].keys.begin);
    missing = missing.subtract(cover[i].keys);
  }
  RC_ASSERT(missing.empty());
}

RC_GTEST_PROP(Planner, TilesTheNeededKeysWhateverTheCatalogSays, ()) {
  const std::vector<Chunk> chunks = any_chunks();
  const KeySet needed = any_keys();
  const Holder down = any_number(1, 7);
  const CoverPolicy policy{.usable =
                               [&](Holders holders) {
                                 std::erase(holders, down);
                                 return holders;
                               },
                           .least_share = any_number(0, 3) * 1000.0};
  const Cover cover = plan_cover(Catalog(chunks), needed, policy);
  assert_tiles(cover, needed);
  for (const CoverPiece& piece : cover) {
    if (!piece.holder) continue;
    RC_ASSERT(*piece.holder != down);
    KeySet unheld = needed.intersect(piece.keys);
    for (const Chunk& chunk : chunks) {
      if (std::ranges::count(chunk.holders, *piece.holder) > 0)
        unheld = unheld.subtract(chunk.keys);
    }
    RC_ASSERT(unheld.empty());
  }
}

RC_GTEST_PROP(Planner, CutsTileTheNeededKeys, ()) {
  const KeySet needed = any_keys();
  const size_t count = any_number(1, 12);
  const Cover cover = cut_evenly(Catalog(any_chunks()), needed, [&](double) { return count; });
  assert_tiles(cover, needed);
  RC_ASSERT(cover.size() <= count);
}

// Range `index` has keys [1000 index, 1000 (index + 1)), in 50 blocks.
void add_range(std::vector<Chunk>& chunks, int index, double cost, Holders holders) {
  chunks.push_back(
      {ChunkSize::kRange, interval(index * 1000, index * 1000 + 1000), cost, std::move(holders)});
  for (int begin = index * 1000; begin < index * 1000 + 1000; begin += 20) {
    chunks.push_back({ChunkSize::kBlock, interval(begin, begin + 20), cost / 50});
  }
}

std::map<Holder, double> loads(const Cover& cover) {
  std::map<Holder, double> loads;
  for (const CoverPiece& piece : cover) {
    loads[piece.holder.value_or(0)] += piece.cost;
  }
  return loads;
}

RC_GTEST_PROP(Planner, BalancesWhereThePlacementAllows, ()) {
  const Holder nodes = any_number(3, 12);
  std::vector<Chunk> chunks;
  double total = 0;
  for (Holder i = 0; i < nodes * 4; ++i) {
    const double cost = any_number(50'000, 100'000);
    add_range(chunks, static_cast<int>(i), cost,
              {i % nodes + 1, (i + 1) % nodes + 1, (i + 2) % nodes + 1});
    total += cost;
  }
  const Cover cover = plan_cover(Catalog(chunks), KeySet(interval(0, nodes * 4000)), {});
  for (const auto& [holder, load] : loads(cover)) {
    RC_ASSERT(load < 1.08 * total / nodes);
  }
}

TEST(Planner, SharesAHotRangeAmongItsHoldersAndMovesTheirOtherWorkAway) {
  std::vector<Chunk> chunks;
  for (Holder i = 0; i < 100; ++i) {
    add_range(chunks, static_cast<int>(i), i == 40 ? 50e4 : 1e4,
              {i % 8 + 1, (i + 1) % 8 + 1, (i + 3) % 8 + 1});
  }
  const Cover cover = plan_cover(Catalog(chunks), KeySet(interval(0, 100'000)), {});
  const double best = (50e4 + 12 * 1e4) / 3;  // Twelve other ranges have the same three holders.
  for (const auto& [holder, load] : loads(cover)) {
    EXPECT_LT(load, 1.05 * best) << holder;
  }
}

TEST(Planner, GivesEachHolderOneRunOfRangesThatAllHold) {
  std::vector<Chunk> chunks;
  for (int i = 0; i < 200; ++i) {
    add_range(chunks, i, 1e4, {1, 2, 3});
  }
  const Cover cover = plan_cover(Catalog(chunks), KeySet(interval(0, 200'000)), {});
  ASSERT_EQ(cover.size(), 3);
  EXPECT_GT(cover[0].chunks[static_cast<size_t>(ChunkSize::kSpan)], 0);
}

TEST(Quotas, EvenTotalsNeedFewerThanTwoQuotasForEachHolder) {
  constexpr size_t kHolders = 32;
  std::vector<Quotas::Demand> groups;
  for (size_t i = 0; i < kHolders; ++i) {
    groups.push_back(
        {100.0 + static_cast<double>(i % 3), {i, (i + 1) % kHolders, (i + 7) % kHolders}});
  }
  const Quotas quotas(groups, std::vector<Quotas::Load>(kHolders), 0);
  std::vector<double> totals(kHolders);
  size_t used = 0;
  for (size_t group = 0; group < kHolders; ++group) {
    double shared = 0;
    for (const size_t holder : groups[group].holders) {
      const double room = quotas.room(group, holder);
      used += room > 0 ? 1 : 0;
      shared += room;
      totals[holder] += room;
    }
    EXPECT_NEAR(shared, groups[group].cost, 1e-6);
  }
  EXPECT_LT(used, 2 * kHolders);
  EXPECT_LT(std::ranges::max(totals), 102);
}

TEST(Planner, GivesASmallJobToTheNearestHolderInOnePiece) {
  std::vector<Chunk> chunks;
  for (Holder i = 0; i < 20; ++i) {
    add_range(chunks, static_cast<int>(i), 1e6, {i % 2 + 1, 3, 4});
  }
  const KeySet accounts({interval(1005, 1006), interval(4005, 4006), interval(9505, 9506)});
  const Cover cover = plan_cover(Catalog(chunks), accounts, {.least_share = 1e4, .nearest = 4});
  ASSERT_EQ(cover.size(), 1);
  EXPECT_EQ(cover[0].holder, 4);
  EXPECT_EQ(cover[0].keys, interval(1005, 9506));
}

TEST(Planner, ReadsEachKeyFromTheSameCopyWhoeverAsks) {
  std::vector<Chunk> chunks;
  for (int i = 0; i < 30; ++i) {
    add_range(chunks, i, 1e6, {1, 2, 3});
  }
  for (Holder asker = 1; asker <= 3; ++asker) {
    const auto load_of = [&](Holder holder) { return Quotas::Load{holder == asker ? 0 : 1e5}; };
    Holders holders;
    for (const CoverPiece& piece :
         plan_cover(Catalog(chunks), KeySet(interval(0, 30'000)),
                    {.load_of = load_of, .least_share = 1e4, .nearest = asker})) {
      if (piece.cost > 1e6) holders.push_back(piece.holder.value());
    }
    EXPECT_THAT(holders, ElementsAre(1, 2, 3));
  }
}

TEST(Planner, ChoosesAParentOnlyWhileItIsCheaperAndNotTooBig) {
  const auto holders_when = [](double parent_cost, double least_share) {
    const Catalog catalog({{ChunkSize::kRange, interval(0, 20), parent_cost, {1}},
                           {ChunkSize::kRange, interval(0, 10), 100, {2}},
                           {ChunkSize::kRange, interval(10, 20), 100, {3}}});
    Holders holders;
    for (const auto& piece :
         plan_cover(catalog, KeySet(interval(0, 20)), {.least_share = least_share})) {
      holders.push_back(piece.holder.value());
    }
    return holders;
  };
  EXPECT_THAT(holders_when(150, 1000), ElementsAre(1));
  EXPECT_THAT(holders_when(250, 1000), ElementsAre(2, 3));
  EXPECT_THAT(holders_when(150, 0), ElementsAre(2, 3));
}

TEST(Planner, KeepsKeysThatItHasNoRouteFor) {
  const Catalog catalog({{ChunkSize::kRange, interval(0, 10), 100, {1}},
                         {ChunkSize::kRange, interval(20, 30), 100, {1}}});
  const Cover cover = plan_cover(catalog, KeySet(interval(0, 30)), {});
  ASSERT_EQ(cover.size(), 3);
  EXPECT_EQ(cover[1].keys, interval(10, 20));
  EXPECT_EQ(cover[1].holder, std::nullopt);
}

TEST(Planner, SparesAHolderWithABacklog) {
  std::vector<Chunk> chunks;
  add_range(chunks, 0, 9e5, {1, 2, 3});
  const auto load_of = [](Holder holder) { return Quotas::Load{holder == 2 ? 3e5 : 0}; };
  auto load = loads(plan_cover(Catalog(chunks), KeySet(interval(0, 1000)),
                               {.load_of = load_of, .most_for_few = 3e5}));
  EXPECT_NEAR(load[2], 1e5, 4e4);
}

TEST(Planner, GivesAFastHolderMore) {
  std::vector<Chunk> chunks;
  add_range(chunks, 0, 8e5, {1, 2, 3});
  const auto load_of = [](Holder holder) { return Quotas::Load{.speed = holder == 2 ? 2.0 : 1}; };
  auto load = loads(plan_cover(Catalog(chunks), KeySet(interval(0, 1000)), {.load_of = load_of}));
  EXPECT_NEAR(load[2], 4e5, 4e4);
}

TEST(Planner, UsesFewHoldersOnlyForASmallRoundThatWouldWaitAnyway) {
  std::vector<Chunk> chunks;
  for (uint32_t i = 0; i < 30; ++i) {
    add_range(chunks, static_cast<int>(i), 1e5, {i, (i + 7) % 30, (i + 19) % 30});
  }
  const auto plan = [&](double backlog, double most) {
    const auto load_of = [=](Holder holder) {
      return Quotas::Load{backlog * (holder == 0 ? 2 : 1)};
    };
    return loads(plan_cover(Catalog(chunks), KeySet(interval(0, 30'000)),
                            {.load_of = load_of, .most_for_few = most}));
  };
  EXPECT_LE(plan(1e6, 1e6).size(), 14);
  EXPECT_FALSE(plan(1e6, 1e6).contains(0));
  EXPECT_GE(plan(1e4, 1e6).size(), 29);
  EXPECT_GE(plan(1e6, 1e5).size(), 29);
}

TEST(Planner, CutsEvenlyAcrossUnevenRanges) {
  std::vector<Chunk> chunks;
  for (int i = 0; i < 10; ++i) {
    add_range(chunks, i, i == 3 ? 50e4 : 1e4, {1});
  }
  const Cover cover =
      cut_evenly(Catalog(chunks), KeySet(interval(0, 10'000)), [](double) { return 4; });
  ASSERT_EQ(cover.size(), 4);
  for (const CoverPiece& piece : cover) {
    EXPECT_NEAR(piece.cost, 59e4 / 4, 1.5e4);
  }
}

}  // namespace
}  // namespace chunkwise::catalog
