#include "jobs/scheduling/cell_load.h"

#include <gtest/gtest.h>

#include "jobs/job_cluster.h"

namespace chunkwise::jobs {
namespace {

TEST(CellLoad, ASlowNodeStillShowsAfterManyUnevenRounds) {
  JobCluster cluster({.nodes = 3, .records_per_account = 1});
  const ClusterView& view = cluster.node(0).store.view();
  CellLoad load(cluster.machine(0).env(), view, 1);
  LoadReports reports{view.cell()};
  for (uint32_t node = 2; node <= 9; ++node) {
    reports.nodes.push_back({NodeId{node}, 1, 0, 0, 1, 0});
  }
  load.hear(reports);
  Random random(1);
  double ratios = 0;
  for (int round = 0; round < 5000; ++round) {
    std::vector<CellLoad::Timing> timings;
    for (uint32_t node = 1; node <= 9; ++node) {
      const double noise = random.below(4) == 0 ? 3 : 1;
      timings.push_back({NodeId{node}, 0.01, 0.01 * noise * (node == 9 ? 3 : 1)});
    }
    load.compare(timings);
    ratios += load.pace(NodeId{9}) / load.pace(NodeId{2});
  }
  EXPECT_NEAR(ratios / 5000, 3, 0.5);
}

TEST(CellLoad, ABacklogIsByTheClock) {
  JobCluster cluster({.nodes = 3, .records_per_account = 1});
  const ClusterView& view = cluster.node(0).store.view();
  CellLoad load(cluster.machine(0).env(), view, 1);
  for (int piece = 0; piece < 100; ++piece) {
    CellLoad::Running running(load);
    cluster.simulator.run_for(30ms);
    running.note_done(10ms);
  }
  const CellLoad::Booking booking(load, 1);
  EXPECT_NEAR(load.backlog(view.self()), 3, 0.2);
}

}  // namespace
}  // namespace chunkwise::jobs
