#include "ingest/cell_keys.h"

#include "ingest/test_cluster.h"

namespace chunkwise {
namespace {

using KeysOfCells = TestCluster;

TEST_F(KeysOfCells, AreNotWorkedOutAgainWhenANodeRestartsJoinsOrDrains) {
  settings.cluster.cell_size = 3;
  start(6);
  create_table({10, 20, 30, 40});
  simulator.run_for(1s);
  ClusterView& view = node(1).view();
  CellKeys keys(view);
  const auto first = keys.of(CellId{1});
  const auto second = keys.of(CellId{2});
  keys.of(CellId{3});

  machine(4).crash();
  machine(4).start();
  add(6);
  on(0, [&](StoreNode& store, Time deadline) {
    return store.client().submit(DrainNode{id_of(5), true}, deadline);
  });
  simulator.run_for(2s);
  ASSERT_TRUE(view.layout().node(id_of(5))->draining);
  EXPECT_EQ(keys.of(CellId{1}), first);
  EXPECT_EQ(keys.of(CellId{2}), second);
  for (const auto& [cell, nodes] : view.layout().cells()) {
    EXPECT_EQ(keys.of(cell)->digest, CellKeys(view).of(cell)->digest);
  }
}

}  // namespace
}  // namespace chunkwise
