// Files that were away while their node carried out a purge, and then come back.
#include "ingest/test_cluster.h"

namespace chunkwise {
namespace {

// The folder, and whether the node is down when they come.
class ReturnedFiles : public TestCluster,
                      public testing::WithParamInterface<std::tuple<std::string, bool>> {
 protected:
  static constexpr size_t kNode = 2;

  DiskCopy hide(const std::string& folder) {
    EXPECT_TRUE(simulator.run_until([&] { return files_in(kNode, folder) > 0; }, 60s));
    simulator.run_for(100ms);
    machine(kNode).crash();
    DiskCopy rest = machine(kNode).copy_disk();
    DiskCopy hidden;
    for (const auto& [name, bytes] : machine(kNode).copy_disk()) {
      if (name.starts_with(folder)) hidden.insert(rest.extract(name));
    }
    machine(kNode).restore_disk(rest);
    machine(kNode).start();
    simulator.run_on(machine(kNode), node(kNode).ready());
    return hidden;
  }

  bool has_any_of(const DiskCopy& files) {
    return std::ranges::any_of(machine(kNode).copy_disk(), [&](const auto& file) {
      return files.contains(file.first) && files.at(file.first) == file.second;
    });
  }
};

TEST_P(ReturnedFiles, TheNodeCountsAsPurgedAtNoMomentUntilTheyHaveGone) {
  const auto [folder, is_down] = GetParam();
  settings.cluster.flush_interval = 2s;
  start(3);
  create_table();
  write(kNode, {{1, 111}, {2, 2}});
  DiskCopy hidden = hide(folder);
  // The node numbers its intake files anew, and may not have got as far.
  if (folder == "intake") hidden["intake/0000000900"] = hidden.begin()->second;
  const Epoch replaced = write(0, {{1, 1}});
  const Epoch purge = on(0, [&](StoreNode& store, Time deadline) {
                        return store.client().submit(PurgeTable{table, replaced}, deadline);
                      }).epoch;
  const auto counts_as_purged = [&] { return node(kNode).replicas().last_purge(table) >= purge; };
  ASSERT_TRUE(simulator.run_until(counts_as_purged, 60s));
  simulator.run_for(3s);

  if (is_down) machine(kNode).crash();
  machine(kNode).add_files(hidden);
  if (is_down) machine(kNode).start();
  ASSERT_TRUE(simulator.run_until(counts_as_purged, 60s));
  EXPECT_FALSE(has_any_of(hidden));
  expect_everywhere(write(kNode, {{3, 3}}), {{1, 1}, {2, 2}, {3, 3}});
}

INSTANTIATE_TEST_SUITE_P(Folders, ReturnedFiles,
                         testing::Combine(testing::Values("segments", "intake"), testing::Bool()));

}  // namespace
}  // namespace chunkwise
