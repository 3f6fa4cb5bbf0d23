#include "analysis/index_set.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace chunkwise::analysis {
namespace {

using Model = std::set<uint32_t>;

void expect_same(const IndexSet& set, const Model& model) {
  const std::vector<uint32_t> members(model.begin(), model.end());
  EXPECT_EQ(std::vector<uint32_t>(set.begin(), set.end()), members);
  EXPECT_EQ(set.size(), model.size());
  EXPECT_EQ(set.empty(), model.empty());
  EXPECT_TRUE(set == IndexSet(members));
}

TEST(IndexSet, ActsAsASetOnBothSidesOfItsInlineWords) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto draw = [&] {
    Model drawn;
    for (uint32_t left = random() % 5; left > 0; --left) {
      drawn.insert(random() % 6 * 64 + random() % 2 * 63);
    }
    return std::pair(IndexSet(std::vector(drawn.begin(), drawn.end())), drawn);
  };
  for (int turn = 0; turn < 5000; ++turn) {
    const auto [left, left_model] = draw();
    const auto [right, right_model] = draw();
    Model either = left_model;
    either.insert(right_model.begin(), right_model.end());
    Model both;
    Model only_left;
    for (const uint32_t index : left_model) {
      (right_model.contains(index) ? both : only_left).insert(index);
    }
    expect_same(left | right, either);
    expect_same(left & right, both);
    expect_same(left - right, only_left);
    EXPECT_EQ(left.intersects(right), !both.empty());
    EXPECT_EQ(left == right, left_model == right_model);

    IndexSet changed = right;
    changed = left;
    EXPECT_EQ(changed.merge(right), either != left_model);
    for (const uint32_t index : right) {
      changed.erase(index);
    }
    expect_same(changed, only_left);
    expect_same(left, left_model);
  }
}

}  // namespace
}  // namespace chunkwise::analysis
