// What a read finds under a table's name.
#include "jobs/job_cluster.h"

namespace chunkwise {
namespace {

TEST(Opening, ANodeThatLagsStillHasEveryColumnThatWasAdded) {
  // So little patience that the node never has the newest epoch when it runs out.
  JobCluster cluster({.jobs = {.silence_limit = Duration(1)}});
  for (size_t added = 1; added <= 20; ++added) {
    const Column column{fmt::format("c{}", added), ColumnType::kInt, true};
    const size_t reader = 1 + added % 4;
    cluster.simulator.run_on(cluster.machine(reader),
                             cluster.node(reader).store.client().submit(
                                 AddColumn{cluster.table, column}, cluster.soon(reader)));
    const ReadPoint point =
        cluster.simulator.run_on(cluster.machine(reader), cluster.node(reader).jobs.open("t", {}));
    EXPECT_EQ(point.table.schema.columns.size(), cluster.schema.columns.size() + added);
  }
}

}  // namespace
}  // namespace chunkwise
