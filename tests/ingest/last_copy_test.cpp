// No file goes while a range lacks what it holds. Each test keeps every copy of some records out of
// reach for long enough that all clean-up has run, and then gives them back.
#include "ingest/chunk_calls.h"
#include "ingest/test_cluster.h"
#include "storage/manifest.h"

namespace chunkwise {
namespace {

enum class Away : uint8_t { kUnreadable, kAbsent, kCutShort };

class LastCopy : public TestCluster {
 protected:
  static constexpr size_t kNodes = 3;

  LastCopy() {
    settings.cluster.flush_interval = 1h;
    settings.cluster.snapshot_retention = 2s;
    settings.storage.flush_bytes = 4096;
  }

  static Pairs many(int64_t first, int64_t value) {
    Pairs pairs;
    for (int64_t number = first; number < first + 1000; ++number) {
      pairs[number] = value;
    }
    return pairs;
  }

  Epoch load(const std::vector<Pairs>& pages) {
    for (uint64_t page = 0; page < pages.size(); ++page) {
      on(0, [&](StoreNode& store, Time deadline) {
        return store.stage_load(LoadId{7}, table, page, records(pages[page]), deadline);
      });
      simulator.run_for(1s);
    }
    return on(0, [&](StoreNode& store, Time deadline) {
      return store.commit_load(LoadId{7}, pages.size(), deadline);
    });
  }

  void split(int64_t cut) {
    const Range range = layout().range_at(table, key(cut));
    on(0, [&](StoreNode& store, Time deadline) {
      return store.client().submit(SplitRange{range.id, range.version, {key(cut)}}, deadline);
    });
    simulator.run_for(1s);
  }

  // The flush of another table does it.
  void save_manifests() {
    const TableId own = table;
    table = on(0, [&](StoreNode& store, Time deadline) {
              return store.client().create_table(fmt::format("t{}", sequence), schema, deadline);
            }).id;
    write(0, many(0, 0));
    simulator.run_for(2s);
    table = own;
  }

  void crash_all() {
    for (size_t index = 0; index < kNodes; ++index) {
      machine(index).crash();
    }
  }

  void start_all() {
    settings.cluster.flush_interval = 1s;
    for (size_t index = 0; index < kNodes; ++index) {
      machine(index).start();
    }
    simulator.run_for(30s);
  }

  void let_clean_up_run() {
    save_manifests();
    simulator.run_for(3 * settings.ingest.orphan_after);
    save_manifests();
  }

  // These are for stopped nodes.
  void change_disk(size_t index, const std::function<void(DiskCopy&)>& change) {
    DiskCopy disk = machine(index).copy_disk();
    change(disk);
    machine(index).restore_disk(disk);
  }

  void change_manifest(size_t index, const std::function<void(Manifest&)>& change) {
    change_disk(index, [&](DiskCopy& disk) {
      Manifest manifest = Manifest::from_file(disk.at("manifest"));
      change(manifest);
      disk["manifest"] = disk["manifest-copy"] = std::move(manifest).to_file();
    });
  }

  void take_away(std::string_view prefix, Away how) {
    for (size_t index = 0; index < kNodes; ++index) {
      change_disk(index, [&](DiskCopy& disk) {
        for (const auto& [name, bytes] : DiskCopy(disk)) {
          if (!name.starts_with(prefix)) continue;
          if (how == Away::kUnreadable) machine(index).disk_faults().unreadable.insert(name);
          if (how == Away::kAbsent) absent_[index].insert(disk.extract(name));
          if (how != Away::kCutShort) continue;
          spoilt_[index][name] = bytes;
          disk[name].resize(bytes.size() / 2);
        }
      });
    }
  }

  // Under running nodes. A file that a node has removed stays lost.
  void give_back() {
    for (size_t index = 0; index < kNodes; ++index) {
      machine(index).disk_faults().unreadable.clear();
      const DiskCopy disk = machine(index).copy_disk();
      std::erase_if(spoilt_[index], [&](const auto& file) { return !disk.contains(file.first); });
      machine(index).add_files(std::exchange(spoilt_[index], {}));
      machine(index).add_files(std::exchange(absent_[index], {}));
    }
  }

  // Leaves each node with its segments in the state of a replica that was found damaged.
  void damage_replica(size_t index) {
    change_manifest(index, [](Manifest& manifest) { manifest.strays = manifest.files(); });
    change_disk(index, [&](DiskCopy& disk) {
      for (auto& [name, bytes] : disk) {
        if (!name.starts_with("segments/")) continue;
        spoilt_[index][name] = bytes;
        bytes[20] ^= 1;
      }
    });
  }

  // The upper range has the load's part as a saved layer. The lower has an earlier write in memory,
  // so it must take the part again after a crash.
  void load_and_split() {
    start(kNodes);
    create_table();
    write(0, {{-1, 0}});
    load({{{1, 1}, {9, 9}}});
    split(5);
    save_manifests();
    crash_all();
  }

  void expect_whole(const Pairs& expected) {
    simulator.run_for(1min);
    EXPECT_EQ(read(0, node(0).view().epoch()), expected);
  }

  const Pairs loaded{{-1, 0}, {1, 1}, {9, 9}};

 private:
  std::array<DiskCopy, kNodes> absent_;
  std::array<DiskCopy, kNodes> spoilt_;
};

// As when a part of the range was copied from a leftover while the whole could not be read.
TEST_F(LastCopy, AReplicaServesTheKeysThatANewerOneLacks) {
  start(kNodes);
  create_table();
  const Pairs pairs{{1, 1}, {4, 4}, {9, 9}};
  load({pairs});
  save_manifests();
  const Epoch last = write(0, {{9, 9}});
  crash_all();
  for (size_t index = 0; index < kNodes; ++index) {
    change_manifest(index, [&](Manifest& manifest) {
      SavedReplica part = *std::ranges::find(
          manifest.replicas, table, [](const SavedReplica& each) { return each.label.table; });
      EXPECT_LT(part.complete, last);
      part.label.keys = part.layers.at(0).layer.keys = {key(3), key(5)};
      part.complete = last;
      manifest.replicas.push_back(std::move(part));
    });
  }
  start_all();
  expect_whole(pairs);
}

class LastCopyAway : public LastCopy, public testing::WithParamInterface<Away> {};

TEST_P(LastCopyAway, APartThatOneRangeHasAsALayerStaysForTheOther) {
  load_and_split();
  take_away("segments/", GetParam());
  start_all();
  let_clean_up_run();
  give_back();
  crash_all();
  start_all();
  expect_whole(loaded);
}

TEST_P(LastCopyAway, APartThatNoManifestNamesIsReadWhenItIsBack) {
  start(kNodes);
  create_table();
  load({{{1, 1}}, {{2, 2}}, {{3, 3}}});
  crash_all();
  take_away("segments/", GetParam());
  start_all();
  let_clean_up_run();
  give_back();
  expect_whole({{1, 1}, {2, 2}, {3, 3}});
}

TEST_P(LastCopyAway, AnIntakeFileIsReadWhenItIsBack) {
  start(kNodes);
  create_table();
  write(0, {{1, 1}});
  crash_all();
  take_away("intake/", GetParam());
  start_all();
  simulator.run_for(3 * settings.ingest.orphan_after);
  give_back();
  expect_whole({{1, 1}});
}

TEST_P(LastCopyAway, AParkedChunkThatIsBackGoesIfNothingNeedsIt) {
  start(kNodes);
  create_table();
  const auto batch =
      std::make_shared<const WriteBatch>(WriteBatch::make(schema, records({{1, 1}})));
  const StoreChunk parked = pack_chunk({ChunkId{9}, ChunkKind::kParked}, {{table, batch}});
  simulator.run_on(machine(0), machine(0).env().rpc().call(address(1), parked, 1s));
  crash_all();
  ASSERT_EQ(files_in(1, "intake/"), 1);
  take_away("intake/", GetParam());
  start_all();
  give_back();
  simulator.run_for(3 * settings.ingest.orphan_after);
  EXPECT_EQ(files_in(1, "intake/"), 0);
}

INSTANTIATE_TEST_SUITE_P(, LastCopyAway,
                         testing::Values(Away::kUnreadable, Away::kAbsent, Away::kCutShort));

// Release 0.3 wrote such manifests.
TEST_F(LastCopy, ALayerIsAPartThoughTheManifestDoesNotSaySo) {
  load_and_split();
  for (size_t index = 0; index < kNodes; ++index) {
    change_manifest(index, [](Manifest& manifest) { manifest.staged.clear(); });
  }
  start_all();
  expect_whole(loaded);
  for (size_t index = 0; index < kNodes; ++index) {
    EXPECT_TRUE(node(index).replicas().staged().empty());
  }
}

TEST_F(LastCopy, SegmentsOutliveAStartOnAnOlderManifest) {
  settings.cluster.flush_interval = 1s;
  start(kNodes);
  create_table();
  wait_for_trim(write(0, {{1, 1}}));
  std::array<Bytes, kNodes> other;
  for (size_t index = 0; index < kNodes; ++index) {
    other[index] = machine(index).copy_disk().at("manifest");
  }
  wait_for_trim(write(0, {{2, 2}}));
  for (int swaps = 0; swaps < 2; ++swaps) {
    crash_all();
    for (size_t index = 0; index < kNodes; ++index) {
      change_disk(index, [&](DiskCopy& disk) {
        std::swap(disk.at("manifest"), other[index]);
        disk["manifest-copy"] = disk["manifest"];
      });
    }
    start_all();
    let_clean_up_run();
  }
  expect_whole({{1, 1}, {2, 2}});
}

TEST_F(LastCopy, AnUnreadableManifestStaysThoughItsSegmentsAreAbsent) {
  settings.cluster.flush_interval = 1s;
  start(kNodes);
  create_table();
  wait_for_trim(write(0, {{1, 1}}));
  crash_all();
  take_away("segments/", Away::kAbsent);
  take_away("manifest", Away::kUnreadable);
  start_all();
  let_clean_up_run();
  give_back();
  expect_whole({{1, 1}});
  EXPECT_EQ(files_in(0, "manifest"), 2);
}

TEST_F(LastCopy, ADamagedReplicaOfTwoRangesStaysUntilBothAreCopied) {
  const auto is_upper = [&](const SavedReplica& each) { return each.label.keys.begin == key(500); };
  settings.cluster.flush_interval = 1s;
  start(kNodes);
  create_table();
  wait_for_trim(write(0, many(0, 1)));
  split(500);
  save_manifests();
  crash_all();
  // As if node 0 had found the damage before the split.
  change_manifest(0, [&](Manifest& manifest) {
    ASSERT_EQ(std::erase_if(manifest.replicas, is_upper), 1);
    SavedReplica& whole = manifest.replicas.front();
    ASSERT_EQ(whole.label.table, table);
    whole.label.keys = whole.layers.at(0).layer.keys = {};
  });
  damage_replica(0);
  for (size_t index = 1; index < kNodes; ++index) {
    change_manifest(index, [&](Manifest& manifest) { std::erase_if(manifest.replicas, is_upper); });
  }
  start_all();
  let_clean_up_run();
  give_back();
  crash_all();  // A simulated mapping keeps the damaged bytes.
  start_all();
  expect_whole(many(0, 1));
}

TEST_F(LastCopy, ADamagedReplicaStaysUntilItsReplacementHasCaughtUp) {
  start(kNodes);
  create_table();
  machine(2).crash();  // So nothing is trimmed.
  write(0, many(0, 1));
  simulator.run_for(2s);
  crash_all();
  damage_replica(0);
  for (size_t index = 0; index < 2; ++index) {
    change_disk(index, [&](DiskCopy& disk) {
      std::erase_if(disk, [&](const auto& file) {
        return file.first.starts_with("intake/") ||
               (index == 1 && file.first.starts_with("segments/"));
      });
    });
  }
  start_all();
  let_clean_up_run();
  give_back();
  crash_all();  // A simulated mapping keeps the damaged bytes.
  start_all();
  expect_whole(many(0, 1));
}

}  // namespace
}  // namespace chunkwise
