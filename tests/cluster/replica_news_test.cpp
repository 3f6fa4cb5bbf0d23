#include "cluster/replicas/replica_news.h"

#include <gtest/gtest.h>

#include "io/random.h"

namespace chunkwise {
namespace {

class Reports : public testing::Test {
 protected:
  Reports() {
    for (uint64_t range = 1; range <= 600; ++range) {
      replicas[RangeId{range}] = 1000;
    }
  }

  NodeReport next_report() {
    NodeReport report{node.id, node.incarnation};
    for (const auto& [range, bytes] : replicas) {
      report.replicas.push_back({range, bytes});
    }
    news.shorten(report);
    return report;
  }

  void deliver(NodeReport report) { news.note_known(census.record(std::move(report), now += 1s)); }

  const NodeInfo node{.id = NodeId{1}, .incarnation = Incarnation{1}};
  std::map<RangeId, uint64_t> replicas;
  ReplicaNews news;
  Census census;
  Time now;
};

TEST_F(Reports, CarryOnlyWhatHasChanged) {
  deliver(next_report());
  EXPECT_TRUE(next_report().replicas.empty());
  for (auto& [range, bytes] : replicas) {
    ++bytes;
  }
  replicas[RangeId{7}] = 5000;
  const NodeReport report = next_report();
  EXPECT_LE(report.replicas.size(), 9);
  deliver(report);
  EXPECT_EQ(census.find(node, RangeId{7})->bytes, 5000);
}

TEST_F(Reports, NeverShowAReplicaThatHasGoneWhateverIsLostOrLate) {
  Random random(1);
  std::vector<std::pair<NodeReport, std::map<RangeId, uint64_t>>> sent;
  for (int turn = 0; turn < 1000; ++turn) {
    const RangeId range{1 + random.below(620)};
    if (replicas.erase(range) == 0) replicas[range] = 1000;
    sent.emplace_back(next_report(), replicas);
    if (random.chance(0.02)) census.restart(now);
    if (random.chance(0.3)) continue;
    deliver(sent[sent.size() - 1 - random.below(std::min<size_t>(sent.size(), 3))].first);
    const NodeReport* known = census.report(node);
    if (known == nullptr) continue;
    ASSERT_TRUE(std::ranges::equal(known->replicas, sent[known->version - 1].second, {},
                                   &ReplicaReport::range,
                                   [](const auto& entry) { return entry.first; }));
  }
  deliver(next_report());
  deliver(next_report());
  EXPECT_EQ(census.report(node)->replicas.size(), replicas.size());
}

}  // namespace
}  // namespace chunkwise
