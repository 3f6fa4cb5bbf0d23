// Whatever is acknowledged can be delivered, and trouble with one batch or range stops no other.
#include <gmock/gmock.h>

#include "base/versioned.h"
#include "ingest/chunk_calls.h"
#include "ingest/relay.h"
#include "ingest/test_cluster.h"

namespace chunkwise {
namespace {

using testing::HasSubstr;

class LostChunk : public TestCluster {
 protected:
  // Commits a write to the first range whose chunk is only on nodes 7 to 9, which hold no range
  // and then die before any replica has it.
  void lose_a_chunk() {
    settings.cluster.rehome_after = 1s;
    settings.cluster.direct_nodes = 11;  // A relay would have passed the chunk on.
    start(7);
    create_table({100});
    write(0, {{1, 1}, {101, 1}});
    for (size_t index = 7; index < 11; ++index) {
      add(index);
    }
    simulator.run_for(3s);
    for (size_t index = 1; index < 7; ++index) {
      machine(index).pause();
    }
    const TableBatch batch{
        table, std::make_shared<const WriteBatch>(WriteBatch::make(schema, records({{2, 2}})))};
    const StoreChunk chunk = pack_chunk(
        {.id = ChunkId{77}, .expiry = Epoch{node(0).view().epoch().value + 40}}, {batch});
    CommitChunk commit{chunk.info, {}, {{table, {WriterId{9}, 1}}}, 100};
    for (size_t index = 7; index < 10; ++index) {
      commit.chunk.holders.push_back(id_of(index));
      commit.witnesses[id_of(index)] = on(0, [&](StoreNode&, Time) {
        return machine(0).env().rpc().call(address(index), chunk, 1s);
      });
      machine(index).crash();
    }
    lost = on(0, [&](StoreNode& store, Time deadline) {
             return store.client().submit(commit, deadline);
           }).epoch;
    for (size_t index = 1; index < 7; ++index) {
      machine(index).resume();
    }
  }

  void expect_other_range_works(int64_t value) {
    const Epoch epoch = write(0, {{101, value}});
    const Range range = layout().range_at(table, key(101));
    for (const NodeId holder : range.nodes()) {
      EXPECT_EQ(read(index_of(holder), epoch, range.keys), (Pairs{{101, value}}));
    }
  }

  Epoch lost;
};

TEST_F(LostChunk, DelaysOnlyItsOwnRangeAndSaysWhy) {
  lose_a_chunk();
  expect_other_range_works(2);
  const Range range = layout().range_at(table, key(2));
  const size_t holder = index_of(range.nodes().front());
  EXPECT_THAT(error_of([&] { read(holder, lost, range.keys); }).what(),
              HasSubstr("no reachable majority of their copies, which are on n7 and n8 and n9"));
  EXPECT_EQ(read(holder, lost.previous(), range.keys), (Pairs{{1, 1}}));

  machine(8).start();
  expect_everywhere(write(0, {{3, 3}}), {{1, 1}, {2, 2}, {3, 3}, {101, 2}});
}

TEST_F(LostChunk, KeepsNoRestartedReplicaOfAnotherRangeBehind) {
  settings.ingest.delivery_bytes = 1;
  settings.cluster.flush_interval = 1h;
  lose_a_chunk();
  for (int64_t value = 2; value < 10; ++value) {
    expect_other_range_works(value);
  }
  for (size_t index = 1; index < 7; ++index) {
    machine(index).crash();
    machine(index).start();
  }
  simulator.run_for(3s);
  expect_other_range_works(10);
}

TEST_F(LostChunk, StopsNeitherTrimmingNorOtherWritesAndIsKeptUntilItIsDelivered) {
  settings.cluster.max_untrimmed_bytes = 4000;
  settings.ingest.chunk_expiry_epochs = 50;
  lose_a_chunk();
  for (int64_t value = 2; value < 200; ++value) {
    expect_other_range_works(value);
  }
  EXPECT_GT(node(0).view().trim().value, lost.value + 100);

  // Its holder must keep it, though the trim epoch has passed its commit and its expiry.
  const Range range = layout().range_at(table, key(2));
  for (const NodeId holder : range.nodes()) {
    if (holder != id_of(0)) machine(index_of(holder)).pause();
  }
  machine(8).start();
  simulator.run_for(10s);
  for (const NodeId holder : range.nodes()) {
    if (holder != id_of(0)) machine(index_of(holder)).resume();
  }
  simulator.run_for(3s);
  expect_everywhere(write(0, {{3, 3}}), {{1, 1}, {2, 2}, {3, 3}, {101, 199}});
}

// Its holders take it with them, and a restart makes every replica need it again.
class ChunkOnDeadNodes : public TestCluster {
 protected:
  ChunkOnDeadNodes() {
    settings.cluster.flush_interval = 1h;
    start(3);
    create_table({100, 200, 300});
    write(0, {{1, 1}, {101, 1}, {201, 1}, {301, 1}});
    for (size_t index = 3; index < 6; ++index) {
      add(index);
    }
  }

  void lose(const Pairs& pairs) {
    lost = write(3, pairs);
    simulator.run_for(1s);
    for (size_t index = 3; index < 6; ++index) {
      machine(index).crash();
    }
  }
  void restart(size_t index) {
    machine(index).crash();
    machine(index).start();
    simulator.run_on(machine(index), node(index).ready());
  }
  KeyInterval range_of(int64_t number) { return layout().range_at(table, key(number)).keys; }

  Epoch lost;
};

TEST_F(ChunkOnDeadNodes, StopsNoRangeBetweenItsKeys) {
  lose({{2, 2}, {302, 2}});
  std::ranges::for_each(std::array{0, 1, 2}, [&](size_t index) { restart(index); });
  EXPECT_EQ(read(1, lost, range_of(101)), (Pairs{{101, 1}}));
  EXPECT_EQ(read(1, lost, range_of(201)), (Pairs{{201, 1}}));
  for (const int64_t number : {2, 302}) {
    EXPECT_EQ(error_of([&] { read(1, lost, range_of(number)); }).code(), ErrorCode::kTimeout);
  }
}

TEST_F(ChunkOnDeadNodes, StopsOnlyWhatHasComeFromItsRangesSince) {
  lose({{60, 2}, {302, 2}});
  const auto commit = [&](Command command) {
    on(0,
       [&](StoreNode& store, Time deadline) { return store.client().submit(command, deadline); });
  };
  for (const int64_t cut : {50, 150, 120, 250}) {
    const Range range = layout().range_at(table, key(cut));
    commit(SplitRange{range.id, range.version, {key(cut)}});
  }
  for (const int64_t cut : {200, 300}) {
    const Range left = layout().range_at(table, key(cut - 1));
    const Range right = layout().range_at(table, key(cut));
    commit(MergeRanges{left.id, left.version, right.id, right.version});
  }
  std::ranges::for_each(std::array{0, 1, 2}, [&](size_t index) { restart(index); });
  EXPECT_EQ(read(1, lost, range_of(101)), (Pairs{{101, 1}}));
  EXPECT_EQ(read(1, lost, range_of(201)), (Pairs{{201, 1}}));
  for (const int64_t number : {60, 302}) {
    EXPECT_EQ(error_of([&] { read(1, lost, range_of(number)); }).code(), ErrorCode::kTimeout);
  }
}

TEST_F(ChunkOnDeadNodes, IsNotNeededWhileAPeerHasAppliedIt) {
  lose({{2, 2}});
  restart(1);
  EXPECT_EQ(read(1, lost, range_of(2)), (Pairs{{1, 1}, {2, 2}}));
}

TEST_F(ChunkOnDeadNodes, OtherLayoutsThanTheWritersMissNoneOfItsRanges) {
  const auto split = [&](int64_t cut) {
    const Range range = layout().range_at(table, key(cut));
    on(0, [&](StoreNode& store, Time deadline) {
      return store.client().submit(SplitRange{range.id, range.version, {key(cut)}}, deadline);
    });
    return layout();
  };
  const Layout older = layout();
  const Layout writers = split(50);
  const Layout newer = split(350);
  const TouchedRanges touched(
      writers, {writers.range_at(table, key(2)).id, writers.range_at(table, key(360)).id},
      writers.ranges().back().first);
  const KeyInterval bounds{key(2), key(361)};
  for (const Layout* each : {&older, &writers, &newer}) {
    const KeySet keys(touched.within(*each, table, bounds));
    EXPECT_TRUE(keys.contains(key(2)) && keys.contains(key(360)));
    EXPECT_EQ(keys.contains(key(101)), each == &older);
  }
}

using BriefFeed = TestCluster;

TEST_F(BriefFeed, ARelayStillSaysWhichRangesAMissingChunkHas) {
  settings.cluster.direct_nodes = 0;
  start(5);
  create_table({100, 200});
  const std::set<RangeId> ends{layout().range_at(table, key(0)).id,
                               layout().range_at(table, key(200)).id};
  const ChunkInfo never_stored{.id = ChunkId{77},
                               .bytes = 10,
                               .expiry = kLastEpoch,
                               .holders = {id_of(1)},
                               .bounds = {{table, {key(1), key(201)}}},
                               .touched = {layout(), ends, layout().ranges().back().first}};
  const Epoch epoch = on(0, [&](StoreNode& store, Time end) {
                        return store.client().submit(
                            CommitChunk{never_stored, {}, {{table, {WriterId{9}, 1}}}, 100}, end);
                      }).epoch;
  const Pull pull{id_of(0), TableKeys({{table, {KeyInterval()}}}), epoch.previous()};
  const Pull::Reply reply =
      on(0, [&](StoreNode&, Time) { return machine(0).env().rpc().call(address(4), pull, 5s); });
  const auto delivery = decode_versioned<Delivery>(unsqueeze(reply.value()));
  EXPECT_EQ(std::get<CommittedChunk>(delivery.writes.at(0).content).info.touched.listed(), 2U);
}

TEST(TouchedRanges, TellsRangesApartWhateverTheirIds) {
  const TableId table{1};
  const std::array<uint64_t, 6> ids{1, 65'535, 65'536, 65'537, 131'071, 1'000'000};
  const auto cut = [](size_t index) { return Key{Bytes(index, 'k')}; };
  LayoutChange whole{.epoch = {1}, .nodes = {{.id = {1}}}, .tables = {{.id = table}}};
  for (size_t index = 0; index < ids.size(); ++index) {
    const auto end = index + 1 < ids.size() ? std::optional(cut(index + 1)) : std::nullopt;
    whole.ranges.push_back({{ids[index]}, table, {cut(index), end}, {1}, {{NodeId{1}}}});
  }
  Layout layout;
  layout.apply(whole);
  const TouchedRanges touched(layout, {{ids[0]}, {ids[2]}, {ids[5]}}, {ids[5]});
  EXPECT_EQ(touched.within(layout, table, {}),
            (std::vector{whole.ranges[0].keys, whole.ranges[2].keys, whole.ranges[5].keys}));
}

using OversizedChunk = TestCluster;

// The first release stored such chunks.
TEST_F(OversizedChunk, IsDeliveredThoughItUnpacksToMoreThanAMessage) {
  start(1);
  const Schema wide = Schema::make({{"key"}, Column::parse("text", "str")}, {"key"});
  const TableId other = on(0, [&](StoreNode& store, Time deadline) {
                          return store.client().create_table("wide", wide, deadline);
                        }).id;
  create_table();
  RecordBatch record = RecordBatch::with_all_columns(wide);
  record.size = 1;
  record.columns[0].append(int64_t{1});
  record.columns[1].append(Field(std::string(kMaxFieldBytes, 'x')));
  ChunkBatches batches(kMaxMessageBytes / kMaxFieldBytes,
                       {other, std::make_shared<const WriteBatch>(WriteBatch::make(wide, record))});
  batches.push_back(
      {table, std::make_shared<const WriteBatch>(WriteBatch::make(schema, records({{1, 1}})))});
  const StoreChunk chunk = pack_chunk({.id = ChunkId{77}, .expiry = Epoch{5000}}, batches);
  CommitChunk commit{chunk.info, {}, {}, 100};
  for (const TableBatch& each : batches) {
    // The batches of one table count as repeats of its first.
    commit.batches.push_back({each.table, {WriterId{each.table.value}, 1}});
  }
  commit.chunk.holders = {id_of(0)};
  commit.witnesses[id_of(0)] =
      on(0, [&](StoreNode&, Time) { return machine(0).env().rpc().call(address(0), chunk, 9s); });
  const Epoch epoch = on(0, [&](StoreNode& store, Time deadline) {
                        return store.client().submit(commit, deadline);
                      }).epoch;
  EXPECT_EQ(read(0, epoch), (Pairs{{1, 1}}));
}

class LargeBatches : public testing::Test {
 protected:
  // Every record has the same text, which the dictionary holds once.
  TableBatch shared_text(int64_t records, size_t length) const {
    RecordBatch batch = RecordBatch::with_all_columns(schema);
    batch.size = records;
    batch.columns[1].append(Field(std::string(length, 'x')));
    batch.columns[1].values.resize(records * sizeof(uint32_t));
    for (int64_t number = 0; number < records; ++number) {
      batch.columns[0].append(number);
    }
    return {TableId{1}, std::make_shared<const WriteBatch>(WriteBatch::make(schema, batch))};
  }

  const Schema schema = Schema::make({{"key"}, Column::parse("text", "str")}, {"key"});
};

TEST_F(LargeBatches, AChunkCountsWhatItsRecordsCanGrowTo) {
  const TableBatch batch = shared_text(60, 100'000);
  const WriteBatch merged = WriteBatch::merge(std::array{batch.batch.get()});
  EXPECT_GT(merged.byte_size(), 50 * batch.batch->byte_size());
  EXPECT_GE(pack_chunk({}, {batch}).info.bytes, merged.byte_size());
}

TEST_F(LargeBatches, AreDividedIntoChunksThatTravel) {
  const TableBatch batch = shared_text(100, 1 << 20);
  size_t row = 0;
  for (const ChunkBatches& chunk : divide_into_chunks({batch})) {
    uint64_t bytes = 0;
    for (const TableBatch& part : chunk) {
      EXPECT_EQ(part.batch->key(0), batch.batch->key(row));
      row += part.batch->size();
      bytes += part.batch->expanded_size();
    }
    EXPECT_LE(bytes, kLargeChunkBytes);
  }
  EXPECT_EQ(row, 100);
}

}  // namespace
}  // namespace chunkwise
