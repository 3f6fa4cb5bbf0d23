#include "exchange/in_place.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace chunkwise::exchange {
namespace {

// Stretches of rising keys on random nodes, whose ends may share a group, and a few strays.
GatherRequest random_request(std::mt19937_64& random) {
  GatherRequest request{.schema = {.columns = {{"group"}, {"position"}}, .key = {0, 1}},
                        .position = 1,
                        .whole_keys = random() % 2 == 0};
  const auto key = [&](int64_t group, int64_t position) {
    return make_key(request.schema, std::vector<Field>{group, position});
  };
  int64_t group = 0;
  for (int64_t i = 0; i < 40; ++i) {
    const bool strays = random() % 16 == 0;
    const int64_t first = strays ? 0 : group += random() % 16 == 0 ? 0 : 1;
    group += static_cast<int64_t>(random() % 3);
    request.runs.push_back({.id = {NodeId{1 + static_cast<uint32_t>(random() % 4)}},
                            .bytes = strays ? 10U : 1000U,
                            .first_position = 100 * i,
                            .ends = std::pair(key(first, 0), key(group, 99))});
  }
  return request;
}

TEST(InPlace, RunsThatStayBelongToTheirOwnNodes) {
  std::mt19937_64 random(1);
  int placed = 0;
  for (int turn = 0; turn < 500; ++turn) {
    const GatherRequest request = random_request(random);
    const std::optional<InPlace> found = find_in_place(request, 4);
    if (!found) continue;
    ++placed;
    const Placement placement{.schema = request.schema, .nodes = found->nodes, .cuts = found->cuts};
    ASSERT_EQ(std::ranges::adjacent_find(found->cuts, std::greater_equal()), found->cuts.end());
    for (const Key& cut : found->cuts) {
      ASSERT_FALSE(request.whole_keys && may_straddle(request.schema, cut));
    }
    for (size_t i = 0; i < request.runs.size(); ++i) {
      const RowRun& run = request.runs[i];
      const auto index_of = [&](const Key& end, int64_t position) {
        const std::vector<Field> fields{read_key_int(end.bytes), run.first_position + position};
        return placement.index_at(make_key(request.schema, fields));
      };
      if (!found->stays[i]) continue;
      ASSERT_EQ(index_of(run.ends->first, 0), index_of(run.ends->second, 99));
      ASSERT_EQ(placement.nodes[index_of(run.ends->first, 0)], run.id.node);
    }
  }
  EXPECT_GT(placed, 400);
}

// Each of 1,000 nodes has ten groups, and the first of its neighbour's.
TEST(InPlace, SharedEndsDoNotMoveALargeTableAndItCutsWhereOthersDo) {
  GatherRequest request{.schema = {.columns = {{"group"}, {"position"}}, .key = {0, 1}},
                        .whole_keys = true};
  const auto key = [&](std::vector<Field> fields) { return make_key(request.schema, fields); };
  Placement other{.schema = request.schema};
  for (int64_t i = 0; i < 1000; ++i) {
    const int64_t last = i % 2 == 0 ? 100 * i + 100 : 100 * i + 10;
    request.runs.push_back({.id = {NodeId{static_cast<uint32_t>(i + 1)}},
                            .bytes = 1000,
                            .ends = std::pair(key({100 * i, i}), key({last, i}))});
    if (i % 2 == 1) other.cuts.push_back(key({100 * i + 50}));
  }
  const std::optional<InPlace> found = find_in_place(request, 1000, {{&other}});
  ASSERT_TRUE(found);
  EXPECT_EQ(found->nodes.size(), 1000);
  EXPECT_EQ(std::ranges::count(found->stays, true), 500);
  other.cuts.pop_back();
  EXPECT_TRUE(std::ranges::includes(found->cuts, other.cuts));
}

TEST(InPlace, ACutOfATableWithOtherKeysDoesNotDivideAGroup) {
  GatherRequest request{.schema = {.columns = {{"group"}, {"position"}}, .key = {0, 1}},
                        .whole_keys = true};
  const auto key = [&](int64_t group) {
    return make_key(request.schema, std::vector<Field>{group, int64_t{7}});
  };
  for (const uint32_t i : {1, 2}) {
    request.runs.push_back(
        {.id = {NodeId{i}}, .bytes = 1000, .ends = std::pair(key(100 * i), key(100 * i + 10))});
  }
  const Placement other{.schema = {.columns = {{"text", ColumnType::kStr}}, .key = {0}},
                        .cuts = {key(150)}};
  const std::optional<InPlace> found = find_in_place(request, 2, {{&other}});
  ASSERT_TRUE(found);
  EXPECT_FALSE(may_straddle(request.schema, found->cuts.at(0)));
}

TEST(InPlace, ATableOnTooFewNodesIsSpread) {
  std::mt19937_64 random(1);
  EXPECT_FALSE(find_in_place(random_request(random), 100));
}

TEST(Placement, ANarrowedOneAgreesWhereItIsNeeded) {
  const Schema schema{.columns = {{"group"}}, .key = {0}};
  const Schema source{.columns = {{"group"}, {"time"}}, .key = {0, 1}};
  const auto key = [&](std::vector<Field> fields) { return make_key(source, fields); };
  Placement whole{.schema = schema, .nodes = {NodeId{1}}};
  for (int64_t i = 1; i < 20; ++i) {
    whole.cuts.push_back(key({10 * i}));
    whole.nodes.push_back(NodeId{static_cast<uint32_t>(i + 1)});
  }
  const std::vector<KeyInterval> runs{{key({int64_t{29}, int64_t{5}}), key({int64_t{45}})},
                                      {key({int64_t{120}}), key({int64_t{130}, int64_t{1}})}};
  const Placement narrowed = whole.narrow(runs);
  EXPECT_EQ(narrowed.nodes.size(), 5);
  for (const int64_t group : {29, 30, 44, 120, 129, 130}) {
    EXPECT_EQ(narrowed.nodes[narrowed.index_at(key({group}))],
              whole.nodes[whole.index_at(key({group}))]);
  }
}

}  // namespace
}  // namespace chunkwise::exchange
