// A write to many ranges asks no holder, so it may be acknowledged after a range has been lost.
// Giving that range up must keep it, and must bring back nothing that was replaced or deleted.
#include <gmock/gmock.h>

#include "base/probe.h"
#include "ingest/lossy_cluster.h"

namespace chunkwise {
namespace {

using testing::HasSubstr;

constexpr size_t kNodes = 16;
constexpr int64_t kRanges = 5;

// Range r has the keys from 100 r, and is on nodes 3 r + 1 to 3 r + 3. The first is the one to go.
class KeptWrites : public LossyCluster {
 protected:
  void SetUp() override {
    settings.cluster.flush_interval = 2s;
    if (GetParam() % 2 == 0) settings.cluster.max_untrimmed_bytes = 64 << 10;
    start(kNodes);
    create_table({100, 200, 300, 400});
    for (size_t range = 0; range < kRanges; ++range) {
      place(static_cast<int64_t>(100 * range), {3 * range + 1, 3 * range + 2, 3 * range + 3});
    }
    wait_for_trim(write(0, wide(0, 0)));
  }

  static Pairs wide(int64_t offset, int64_t value) {
    Pairs pairs;
    for (int64_t range = 0; range < kRanges; ++range) {
      pairs[100 * range + offset] = value;
    }
    return pairs;
  }

  Epoch write_as(WriteKind kind, const Pairs& pairs) {
    WriteRequest request{
        table, {WriterId{1}, ++sequence}, WriteBatch::make(schema, records(pairs), kind)};
    return on(0, [&](StoreNode& store, Time end) { return store.write(request, end); });
  }

  void await_loss() {
    ASSERT_TRUE(simulator.run_until([&] { return !node(0).view().lost_ranges().empty(); }, 20s));
  }

  GiveUpRanges plan_with_writes(const std::set<NodeId>& gone = {}) {
    const Salvaged salvaged = salvage(plan(gone), {gone, discard_older});
    counts = salvaged.counts;
    return salvaged.command;
  }

  // As the route does.
  Epoch give_up(const std::set<NodeId>& gone = {}) {
    for (int tries = 1; true; ++tries) {
      auto epoch = capture([&] { return submit(plan_with_writes(gone)); });
      if (epoch || epoch.error().code() != ErrorCode::kStale || tries == 100) return epoch.take();
      simulator.run_for(50ms);
    }
  }

  // All its holders must agree.
  Pairs first_range() {
    simulator.run_for(5s);
    const Range range = range_at(0);
    const Epoch snapshot = node(0).view().epoch();
    const Pairs pairs = read(index_of(range.holders[0].node), snapshot, range.keys);
    for (const NodeId holder : range.nodes()) {
      EXPECT_EQ(read(index_of(holder), snapshot, range.keys), pairs);
    }
    return pairs;
  }

  // The holders of the newest chunk.
  std::vector<NodeId> last_holders() {
    const GiveUpRanges::Loss all{range_at(0).id, range_at(0).version, KeySet::all()};
    const LogReply reply = on(0, [&](StoreNode& store, Time end) {
      return store.log().query(encode(Question(AskWritesToLosses{table, {all}})), end);
    });
    return decode<AskWritesToLosses::Answer>(reply.bytes).chunks.back().info.holders;
  }

  // Empties the files that the first range's holders have now, while they go on running.
  void destroy_segments() {
    for (const size_t index : {1, 2, 3}) {
      for (const auto& [name, bytes] : machine(index).copy_disk()) {
        if (name.starts_with("segments/")) machine(index).add_files({{name, ""}});
      }
    }
  }

  bool discard_older = false;
  SalvageCounts counts;
};

TEST_P(KeptWrites, AWideWriteAsksNoHolderButAnUpdateDoes) {
  const auto questions = [&] {
    return machine(0).env().rpc().statistics().methods.at("ingest.vouch_for_ranges").messages_sent;
  };
  write(0, {{1, 1}});
  const uint64_t before = questions();
  write(0, wide(1, 1));
  write_as(WriteKind::kDelete, wide(1, 1));
  EXPECT_EQ(questions(), before);
  wipe({1, 2, 3});
  EXPECT_EQ(error_of([&] { write_as(WriteKind::kUpdate, wide(0, 2)); }).code(),
            ErrorCode::kUnavailable);
}

TEST_P(KeptWrites, AWriteJustAfterTheLossOutlivesGivingUp) {
  wipe({1, 2, 3});
  write(0, wide(1, 1));
  write(0, wide(2, 1));
  write(0, wide(1, 2));
  write_as(WriteKind::kDelete, wide(2, 0));
  await_loss();
  EXPECT_THAT(error_of([&] { write(0, wide(3, 1)); }).what(), HasSubstr("is lost"));
  EXPECT_EQ(error_of([&] { submit(plan()); }).code(), ErrorCode::kStale);
  const Epoch emptied = give_up();
  EXPECT_EQ(first_range(), (Pairs{{1, 2}}));
  EXPECT_EQ(read(1, emptied.next(), range_at(0).keys), (Pairs{{1, 2}}));
  EXPECT_EQ(error_of([&] { read(1, emptied, range_at(0).keys); }).code(),
            ErrorCode::kSnapshotExpired);
  wait_for_trim(emptied.next());
  EXPECT_EQ(read(4, emptied, range_at(100).keys), (Pairs{{100, 0}, {101, 2}}));
}

TEST_P(KeptWrites, ItIsKeptFromAParkedRangeAndThroughASecondLoss) {
  wipe({1, 2, 3});
  write(0, wide(1, 1));
  submit(PurgeTable{table, node(0).view().epoch()});  // That hurries the trim.
  ASSERT_TRUE(simulator.run_until([&] { return layout().parked().size() == 1; }, 30s));
  give_up();
  for (const size_t index : {1, 2, 3}) {
    machine(index).crash();
  }
  simulator.run_for(5s);
  give_up({id_of(1), id_of(2), id_of(3)});
  EXPECT_EQ(first_range(), (Pairs{{1, 1}}));
}

TEST_P(KeptWrites, WhatALostLoadReplacedStaysGone) {
  machine(6).pause();  // That holds the trim epoch.
  write(0, wide(1, 1));
  write(0, wide(2, 1));
  stage(LoadId{1}, {{1, 2}});
  commit(LoadId{1});
  wipe({1, 2, 3});
  await_loss();
  machine(6).resume();
  give_up();
  EXPECT_EQ(first_range(), (Pairs{{2, 1}}));
}

TEST_P(KeptWrites, ADeleteThatALostLoadMayHaveUndoneIsNotKept) {
  machine(6).pause();  // That holds the trim epoch.
  write_as(WriteKind::kDelete, wide(1, 0));
  write_as(WriteKind::kDelete, wide(2, 0));
  stage(LoadId{1}, {{1, 2}});
  commit(LoadId{1});
  wipe({1, 2, 3});
  await_loss();
  machine(6).resume();
  give_up();
  EXPECT_EQ(std::pair(counts.deletes, counts.outdated), std::pair(1UL, 1UL));
}

TEST_P(KeptWrites, WhatALostBatchDeletedStaysGone) {
  machine(6).pause();  // That holds the trim epoch.
  write(0, wide(1, 1));
  const std::vector<NodeId> spared = last_holders();
  const WriteRequest request{
      table, {WriterId{2}, 1}, WriteBatch::make(schema, records(wide(1, 0)), WriteKind::kDelete)};
  on(11, [&](StoreNode& store, Time end) { return store.write(request, end); });
  std::set<size_t> lost{1, 2, 3};
  for (const NodeId holder : last_holders()) {
    lost.insert(index_of(holder));
  }
  ASSERT_FALSE(std::ranges::all_of(spared, [&](NodeId id) { return lost.contains(index_of(id)); }));
  for (const size_t index : lost) {
    wipe({index});
  }
  machine(6).resume();
  await_loss();
  simulator.run_for(5s);
  give_up();
  EXPECT_EQ(first_range(), Pairs{});
  EXPECT_GT(counts.outdated, 0U);
}

TEST_P(KeptWrites, AWriteBesideALostLoadGoesOnlyOnTheOperatorsWord) {
  machine(6).pause();
  stage(LoadId{1}, {{1, 2}});
  write(0, wide(1, 1));
  commit(LoadId{1});
  wipe({1, 2, 3});
  await_loss();
  machine(6).resume();
  EXPECT_THAT(error_of([&] { give_up(); }).what(), HasSubstr("add --discard-older"));
  discard_older = true;
  give_up();
  EXPECT_EQ(first_range(), Pairs{});
}

TEST_P(KeptWrites, WhatHoldersTookBeforeTheyNoticedTheirDamageIsKept) {
  Pairs old;
  for (int64_t number = 10; number < 100; ++number) {
    old[number] = 0;
  }
  wait_for_trim(write(0, old));
  simulator.run_for(5s);
  destroy_segments();
  write(0, {{1, 1}});
  write(0, {{2, 1}});
  stage(LoadId{1}, {{3, 1}});
  commit(LoadId{1});
  const Epoch last = write_as(WriteKind::kDelete, {{2, 0}});
  if (GetParam() > 2) wait_for_trim(last);
  write(0, {{4, 1}});
  for (const size_t index : {1, 2, 3}) {
    machine(index).crash();
    machine(index).start();
  }
  await_loss();
  give_up();
  EXPECT_EQ(first_range(), (Pairs{{1, 1}, {3, 1}, {4, 1}}));
  EXPECT_EQ(counts.deletes, 1U);
}

TEST_P(KeptWrites, GivingUpWaitsForSilentHoldersOfAWrite) {
  for (const size_t index : {1, 2, 3}) {
    machine(index).crash();
  }
  write(8, wide(1, 1));
  const std::vector<NodeId> holders = last_holders();
  for (const NodeId holder : holders) {
    machine(index_of(holder)).pause();
  }
  GiveUpRanges command{table, {{range_at(0).id, range_at(0).version, KeySet(range_at(0).keys)}}};
  const auto complete = [&](const std::set<NodeId>& gone) {
    return on(
               0,
               [&](StoreNode& store, Time end) {
                 return store.salvage().complete(command, {gone}, end);
               },
               30s)
        .command;
  };
  EXPECT_THAT(error_of([&] { complete({}); }).what(), HasSubstr("add --gone"));
  EXPECT_TRUE(complete({holders.begin(), holders.end()}).kept.empty());
  machine(index_of(holders[0])).resume();
  EXPECT_EQ(complete({}).kept.size(), 1U);
}

// Each writer has its own keys, and sends a batch again until it is acknowledged.
TEST_P(KeptWrites, NothingSentAfterTheLossIsLostUnderLoad) {
  using Value = std::optional<int64_t>;
  Random random(GetParam());
  std::map<int64_t, std::set<Value>> possible{{0, {0, std::nullopt}}};
  bool is_lost = false;
  bool stopping = false;
  int64_t values = 0;
  size_t busy = 0;
  const auto write_forever = [&](size_t index, int64_t first_key) -> Task<> {
    Env& env = machine(index).env();
    BatchId id{WriterId{index + 2}};
    while (!stopping) {
      ++id.sequence;
      const int64_t number = first_key + static_cast<int64_t>(random.below(6));
      const WriteKind kind = random.chance(0.75) ? WriteKind::kPut : WriteKind::kDelete;
      const bool may_ask = !is_lost || index == 0;  // The others are not to wait for the give-up.
      const WriteKind sent = may_ask && random.chance(0.2) ? WriteKind::kUpdate : kind;
      const int64_t value = ++values;
      const Pairs pairs =
          may_ask && random.chance(0.2) ? Pairs{{number, value}} : wide(number, value);
      std::set<Value>& states = possible.try_emplace(number, std::set{Value()}).first->second;
      const bool may_go = !is_lost || (sent == WriteKind::kUpdate && states.contains({}));
      const bool has_record = states != std::set{Value()};
      states = {sent == WriteKind::kPut || (sent == WriteKind::kUpdate && has_record) ? value
                                                                                      : Value()};
      if (may_go) states.emplace();
      const WriteRequest request{table, id, WriteBatch::make(schema, records(pairs), sent)};
      while (!co_await attempt(node(index).write(request, env.now() + 1s))) {
      }
      co_await env.sleep(random.between(0ms, 200ms));
    }
    --busy;
  };
  for (const size_t index : {0, 7, 10}) {
    ++busy;
    simulator.spawn_on(machine(index), [&, index] {
      return write_forever(index, static_cast<int64_t>(1 + 6 * index));
    });
  }
  simulator.run_for(random.between(1s, 4s));
  const DiskCopy old = machine(3).copy_disk();
  const bool are_gone = random.chance(0.5);
  wipe({1, 2, 3});
  std::set<NodeId> gone;
  for (size_t index = 1; index <= 3 && are_gone; ++index) {
    machine(index).crash();
    gone.insert(id_of(index));
  }
  is_lost = true;
  const uint64_t unvouched = probe_counter("ingest.write_unvouched");
  simulator.run_for(random.between(0s, random.chance(0.5) ? 2s : 20s));
  if (!are_gone) await_loss();
  give_up(gone);
  if (random.chance(0.5)) restart_on(3, old);
  simulator.run_for(random.between(0ms, 300ms));
  stopping = true;
  ASSERT_TRUE(simulator.run_until([&] { return busy == 0; }, 60s));
  EXPECT_GT(probe_counter("ingest.write_unvouched"), unvouched);
  const Pairs found = first_range();
  for (const auto& [number, states] : possible) {
    EXPECT_THAT(states, testing::Contains(found.contains(number) ? found.at(number) : Value()))
        << "key " << number;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, KeptWrites, testing::Range<uint64_t>(1, 5));

TEST(SurvivingRecords, AreWhatPutsUpdatesDeletesAndExpiriesLeave) {
  TableInfo table{
      .id = TableId{1},
      .schema = Schema::make({{"key"}, {"time"}, {"note", ColumnType::kStr, true}}, {"key"})};
  table.expiries.push_back({Epoch{5}, 1, 100, Epoch{4}});
  std::vector<DeliveredWrite> writes;
  const auto add = [&](uint64_t epoch, WriteKind kind, int64_t key, Field time, Field note) {
    std::vector<ColumnIndex> columns{0};
    if (time != Field()) columns.push_back(1);
    if (note != Field()) columns.push_back(2);
    RecordBatch records = RecordBatch::with_columns(table.schema, columns);
    records.size = 1;
    for (ColumnData& column : records.columns) {
      column.append(std::array{Field(key), time, note}[column.index]);
    }
    writes.push_back(
        {Epoch{epoch}, TableBatch{table.id, std::make_shared<const WriteBatch>(WriteBatch::make(
                                                table.schema, std::move(records), kind))}});
  };
  using enum WriteKind;
  for (int64_t key = 1; key <= 6; ++key) {
    add(1, kPut, key, key < 4 ? 200 : int64_t{50}, std::string_view("secret"));
  }
  add(2, kPut, 1, int64_t{201}, {});
  add(2, kUpdate, 2, {}, std::string_view("new"));
  add(2, kDelete, 3, {}, {});
  add(3, kUpdate, 3, {}, std::string_view("secret"));
  add(3, kUpdate, 7, {}, std::string_view("secret"));
  add(3, kUpdate, 4, int64_t{204}, std::string_view("saved"));
  add(6, kUpdate, 5, int64_t{205}, {});
  add(6, kPut, 8, int64_t{50}, std::string_view("late"));

  const auto [batches, counts] = surviving_records(table, writes);
  ASSERT_EQ(batches.size(), 2U);
  EXPECT_EQ(std::tuple(counts.records, counts.deletes, counts.updates), std::tuple(4U, 3U, 1U));
  EXPECT_TRUE(batches[1].batch->is_delete(0));
  table.last_purge = {Epoch{3}, Epoch{2}};
  EXPECT_EQ(surviving_records(table, writes).batches.size(), 1U);
  const ColumnBatch view = batches[0].batch->records().view(table.schema);
  std::vector<std::tuple<int64_t, int64_t, Field>> rows;
  for (size_t row = 0; row < view.size; ++row) {
    rows.emplace_back(std::get<int64_t>(view.columns[0].field(ColumnType::kInt, row)),
                      std::get<int64_t>(view.columns[1].field(ColumnType::kInt, row)),
                      view.columns[2].field(ColumnType::kStr, row));
  }
  EXPECT_EQ(rows,
            (decltype(rows){{1, 201, {}}, {2, 200, "new"}, {4, 204, "saved"}, {8, 50, "late"}}));
  EXPECT_THAT(encode(batches), testing::Not(HasSubstr("secret")));
}

}  // namespace
}  // namespace chunkwise
