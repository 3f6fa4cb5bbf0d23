// Deltas at the sizes at which their leaves split, and under expiries, checked against the model.
#include "base/decimal_word.h"
#include "base/probe.h"
#include "io/sim/simulator.h"
#include "storage/model.h"
#include "storage/replica_store.h"

namespace chunkwise {
namespace {

constexpr TableId kTable{1};

class DeltaTest : public testing::TestWithParam<uint64_t> {
 protected:
  DeltaTest() {
    model_.schema = Schema::make({Column::parse("a", "int"), Column::parse("n", "int"),
                                  Column::parse("time", "int?"), Column::parse("kind", "str"),
                                  Column::parse("note", "str?"), Column::parse("sum", "decimal?")},
                                 {"a", "n"});
    simulator_.run_on(node_, [&] { return store().open(); });
    replica_ = store().create({kTable, RangeId{1}, model_.schema, {}}, {});
  }

  ReplicaStore& store() { return node_.program<ReplicaStore>(); }

  // Most go to the end of one account, or to a few others.
  std::shared_ptr<const WriteBatch> draw(size_t size, double delete_share) {
    RecordBatch records = RecordBatch::with_all_columns(model_.schema);
    records.size = size;
    Bytes deletes;
    for (size_t row = 0; row < size; ++row) {
      const bool is_hot = random_.chance(hot_share_);
      const auto number = [&](uint64_t bound) {
        return static_cast<int64_t>(random_.below(bound));
      };
      const auto maybe = [&](Field field) { return random_.chance(0.2) ? Field() : field; };
      deletes += static_cast<char>(random_.chance(delete_share));
      records.columns[0].append(is_hot ? 7 : number(20));
      records.columns[1].append(is_hot ? ++hot_ : number(spread_));
      records.columns[2].append(maybe(number(100)));
      records.columns[3].append(fmt::to_string(number(3 + replica_->complete().value / 8)));
      records.columns[4].append(maybe(fmt::to_string(number(100'000))));
      records.columns[5].append(
          maybe(random_.chance(0.0005) ? "1E+3" : fmt::format("{}.50", number(900))));
    }
    return std::make_shared<WriteBatch>(
        WriteBatch::make(model_.schema, std::move(records), deletes));
  }

  void write(size_t size, double delete_share) {
    const Change change{replica_->complete().next(), draw(size, delete_share)};
    model_.commit(change.epoch, *std::get<0>(change.content));
    apply(change.epoch, {&change, 1});
  }

  void apply(Epoch epoch, std::span<const Change> changes) {
    simulator_.run_on(
        node_, [&]() -> Task<> { co_return replica_->apply(epoch.previous(), epoch, changes); });
  }

  void expire(int64_t before) {
    const Epoch epoch = replica_->complete().next();
    RecordBatch keys = RecordBatch::with_columns(model_.schema, model_.schema.key);
    for (const auto& [key, record] : model_.records(KeySet::all(), epoch)) {
      if (record[2] == "None" || std::stol(record[2]) >= before) continue;
      keys.columns[0].append(std::stol(record[0]));
      keys.columns[1].append(std::stol(record[1]));
      ++keys.size;
    }
    model_.commit(epoch, WriteBatch::make_deletes(model_.schema, std::move(keys)));
    expiries_.push_back({epoch, 2, before});
    store().set_tables({{kTable, {expiries_}}});
    apply(epoch, {});
  }

  View read(Epoch snapshot) {
    const ColumnsRead read{.recurring = true, .expiries = expiries_at(expiries_, snapshot)};
    return simulator_.run_on(node_, [&] { return read_view(store(), replica_, snapshot, read); });
  }

  void check(const View& view) {
    const ModelRecords expected = model_.records(KeySet::all(), view.snapshot);
    ASSERT_EQ(scan_records(view), expected);
    Scanner scanner(view);
    const KeySet some(KeyInterval{key(3, 100), key(7, hot_ - 50)});
    ASSERT_EQ(scan_records(scanner, view.schema, some), model_.records(some, view.snapshot));

    const auto cursor = scanner.scan(KeySet::all(), std::array{ColumnIndex{5}});
    cursor->allow_decimal_words();
    auto next = expected.begin();
    while (const ColumnBatch* batch = cursor->next()) {
      const ColumnView& column = batch->columns[5];
      for (size_t row = 0; row < batch->size; ++row, ++next) {
        if (!column.decimal_words || column.nulls[row] != 0) {
          ASSERT_EQ(show(column.field(ColumnType::kDecimal, row)), next->second[5]);
        } else {
          ASSERT_EQ(static_cast<const int64_t*>(column.values)[row],
                    parse_plain_decimal(next->second[5].substr(1)));
        }
      }
    }
  }

  static void flip(const View& view, size_t at, char bit) {
    const_cast<char&>(view.layers.back().segment->image()->bytes()[at]) ^= bit;
  }

  Key key(int64_t account, int64_t number) const {
    return make_key(model_.schema, std::array<Field, 2>{account, number});
  }

  TableModel model_{GetParam()};
  Random& random_ = model_.random;
  Simulator simulator_{GetParam()};
  SimNode& node_ = simulator_.add_node("n", [](Env& env) {
    return std::make_shared<ReplicaStore>(env, StorageSettings{.compaction_percent = 100});
  });
  ReplicaPtr replica_;
  Expiries expiries_;
  int64_t hot_ = 0;
  uint64_t spread_ = 400;
  double hot_share_ = 0.4;
};

TEST_P(DeltaTest, EverySnapshotMatchesAsLeavesSplitAndRecordsExpire) {
  if (GetParam() % 2 == 0) {
    write(7000, 0);
    simulator_.run_on(node_, [&] { return store().sync(); });
  }
  const uint64_t splits = probe_counts()["storage.delta_leaf_split"];
  size_t from_deltas = 0;
  std::optional<View> running;
  for (int step = 0; step < 24; ++step) {
    write(1 + random_.below(random_.chance(0.3) ? 2500 : 30), 0.15);
    if (step % 10 == 9) expire(static_cast<int64_t>(random_.below(30)));
    if (random_.chance(0.1)) simulator_.run_on(node_, [&] { return store().sync(); });
    const View view = read({replica_->complete().value - (step > 0 ? random_.below(2) : 0)});
    from_deltas += has_delta(view) ? 1 : 0;
    // The last one is scanned after more has been appended.
    if (running) ASSERT_NO_FATAL_FAILURE(check(*running));
    running = view;
    simulator_.run_for(50ms);
  }
  EXPECT_GT(from_deltas, 12);
  EXPECT_GT(probe_counts()["storage.delta_leaf_split"], splits);
}

TEST_P(DeltaTest, ABusyAccountsFilesAreReadInPlaceAmongOverwritesAndExpiries) {
  write(40'000, 0);
  simulator_.run_on(node_, [&] { return store().sync(); });
  const uint64_t mixed = probe_counts()["storage.delta_leaf_of_several_layers"];
  const uint64_t cuts = probe_counts()["storage.delta_leaf_cut_where_it_grows"];
  hot_share_ = 0.9;
  spread_ = 60'000;
  uint32_t deepest = 0;
  for (int step = 0; step < 3; ++step) {
    write(14'000, 0.02);
    simulator_.run_on(node_, [&] { return store().sync(); });
    if (step == 1) expire(static_cast<int64_t>(random_.below(30)));
    write(10, 0);
    read(replica_->complete());
    simulator_.run_for(50ms);
    write(3000, 0.1);
    const View view = read(replica_->complete());
    ASSERT_TRUE(has_delta(view));
    deepest = std::max(deepest, view.layers.back().segment->delta_shape().base_layers);
    ASSERT_NO_FATAL_FAILURE(check(view));
  }
  EXPECT_GT(deepest, 1);
  EXPECT_GT(probe_counts()["storage.delta_leaf_cut_where_it_grows"], cuts);
  EXPECT_GT(probe_counts()["storage.delta_leaf_of_several_layers"], mixed);
}

TEST_P(DeltaTest, RisingKeysAreSeldomRewritten) {
  hot_share_ = 1;
  write(100'000, 0);
  for (int step = 0; step < 6; ++step) {
    simulator_.run_on(node_, [&] { return store().sync(); });
    simulator_.run_for(10s);
    write(13'000, 0);
  }
  EXPECT_EQ(store().compacted_bytes(), 0);
}

TEST_P(DeltaTest, WritesLeaveAViewsImagesAsTheyAreAndAnUnreadDeltaIsFreed) {
  write(500, 0);
  read(replica_->complete());
  simulator_.run_for(50ms);
  const std::weak_ptr<const Segment> delta = read(replica_->complete()).layers.back().segment;
  for (int step = 0; step < 20; ++step) {
    write(5, 0.2);
    ASSERT_EQ(read(replica_->complete()).layers.back().segment, delta.lock());
  }
  simulator_.run_for(2min);
  EXPECT_TRUE(delta.expired());
}

TEST_P(DeltaTest, JobsThatComeTogetherShareOneDeltaAtAllTheirSnapshots) {
  for (int step = 0; step < 100; ++step) {
    write(20, 0.1);
  }
  const uint64_t own_layers = probe_counts()["storage.layer_for_one_read"];
  const std::vector<View> views = simulator_.run_on(node_, [&] {
    std::vector<Task<View>> reads;
    for (uint64_t job = 0; job < 40; ++job) {
      const ColumnSet columns = job < 6 ? ColumnSet().set(job) : ColumnSet().set();
      reads.push_back(
          read_view(store(), replica_, Epoch{100 - job}, {columns, /*recurring=*/true}));
    }
    return when_all(std::move(reads));
  });
  EXPECT_EQ(probe_counts()["storage.layer_for_one_read"], own_layers);
  check(views.back());
}

TEST_P(DeltaTest, OnceManyColumnsAreReadAnotherNeedsNoNewDelta) {
  write(100, 0);
  const auto delta_for = [&](ColumnSet columns) {
    const View view = simulator_.run_on(node_, [&] {
      return read_view(store(), replica_, replica_->complete(), {columns, /*recurring=*/true});
    });
    return view.layers.back().segment;
  };
  const SegmentPtr first = delta_for(0b001111);
  EXPECT_EQ(delta_for(0b110000), first);
}

TEST_P(DeltaTest, ASuccessorGivesWayToJobsAndNoneWaitsForIt) {
  const auto made = [] { return probe_counts()["optimisation.deltas"]; };
  const auto gave_way = [] { return probe_counts()["optimisation.deltas_give_way"]; };
  const auto start = [&](ColumnSet columns) {
    return read_view(store(), replica_, replica_->complete(), {columns, /*recurring=*/true});
  };
  write(100, 0);
  const View first = simulator_.run_on(node_, [&] { return start(0b100); });
  simulator_.run_for(15s);
  write(9000, 0);
  simulator_.run_for(100ms);
  const std::pair before(made(), gave_way());
  const View wider = simulator_.run_on(node_, [&]() -> Task<View> {
    const View same = co_await start(0b100);
    EXPECT_EQ(same.layers.back().segment, first.layers.back().segment);
    co_return co_await start(ColumnSet().set());
  });
  EXPECT_EQ(std::pair(made(), gave_way()), std::pair(before.first + 2, before.second + 1));
  ASSERT_TRUE(has_delta(wider));
  check(wider);
  simulator_.run_for(1s);
  write(50, 0.1);
  check(read(replica_->complete()));
}

TEST_P(DeltaTest, NoDamagedByteChangesAnAnswer) {
  write(150, 0);
  simulator_.run_on(node_, [&] { return store().sync(); });
  for (int step = 0; step < 3; ++step) {
    write(8, 0.2);
  }
  View view = read(replica_->complete().previous());
  ASSERT_TRUE(has_delta(view));
  const ModelRecords expected = model_.records(KeySet::all(), view.snapshot);
  const std::string_view bytes = view.layers.back().segment->image()->bytes();
  const size_t used = bytes.substr(0, bytes.size() / 2).find_last_not_of('\0') + 1;
  size_t noticed = 0;
  for (size_t at = GetParam(); at < used; at += 4) {
    const auto bit = static_cast<char>(1 << random_.below(8));
    flip(view, at, bit);
    auto found = capture([&] { return scan_records(view); });
    ASSERT_TRUE(found ? *found == expected : found.error().code() == ErrorCode::kCorrupt) << at;
    noticed += found ? 0 : 1;
    flip(view, at, bit);
  }
  EXPECT_GT(noticed, 100);
}

TEST_P(DeltaTest, WritesDoNotHideDamageAndAScrubEndsIt) {
  for (int trial = 0; trial < 30; ++trial) {
    write(30, 0.1);
    const View view = read(replica_->complete());
    const std::string_view bytes = view.layers.back().segment->image()->bytes();
    flip(view, random_.below(bytes.substr(0, bytes.size() / 2).find_last_not_of('\0')), 4);
    write(1 + random_.below(100), 0.1);
    const ModelRecords expected = model_.records(KeySet::all(), replica_->complete());
    auto found = capture([&] { return scan_records(read(replica_->complete())); });
    ASSERT_TRUE(found ? *found == expected : found.error().code() == ErrorCode::kCorrupt);
    ASSERT_TRUE(simulator_.run_on(node_, [&] { return store().scrub(replica_); }));
    ASSERT_EQ(scan_records(read(replica_->complete())), expected);
  }
}

TEST_P(DeltaTest, ReadingOneRecordCopiesLittleThoughTextsHaveGrownWide) {
  const auto append = [&](size_t count, size_t width) {
    RecordBatch records = RecordBatch::with_all_columns(model_.schema);
    for (; records.size < count; ++records.size) {
      const std::string note = fmt::format("{:{}}", ++hot_, width);
      const std::array<Field, 6> fields{int64_t{7}, hot_, Field(), "", note, Field()};
      for (size_t i = 0; i < fields.size(); ++i) {
        records.columns[i].append(fields[i]);
      }
    }
    const Change change{replica_->complete().next(),
                        std::make_shared<WriteBatch>(
                            WriteBatch::make(model_.schema, std::move(records), Bytes(count, 0)))};
    apply(change.epoch, {&change, 1});
  };
  append(150'000, 1);  // So that its delta has room for all that follows.
  simulator_.run_on(node_, [&] { return store().sync(); });
  append(1, 1);
  ASSERT_TRUE(has_delta(read(replica_->complete())));
  for (int step = 0; step < 12; ++step) {
    append(10, 60'000);
    const View view = read(replica_->complete());
    Scanner scanner(view);
    const auto cursor = scanner.scan(KeySet(KeyInterval{key(7, hot_)}), std::array{ColumnIndex{4}});
    const ColumnView& note = cursor->next()->columns[4];
    ASSERT_EQ(note.field(ColumnType::kStr, 0), Field(fmt::format("{:60000}", hot_)));
    // A layer's footer tells its reader how much there is, and a delta's does not.
    if (has_delta(view)) ASSERT_LT(note.offsets[note.dictionary_size], 5 << 20);
  }
}

TEST_P(DeltaTest, OnlyAReadThatJustScansGetsOne) {
  write(100, 0);
  ASSERT_TRUE(has_delta(read(replica_->complete())));
  for (const bool only_scans : {false, true}) {
    const View view = simulator_.run_on(node_, [&] {
      return read_view(store(), replica_, replica_->complete(), {.only_scans = only_scans});
    });
    EXPECT_EQ(has_delta(view), only_scans);
  }
}

TEST_P(DeltaTest, ItServesTheEpochsOverWhichItsReplicaKeptStep) {
  write(100, 0);
  read(replica_->complete());
  const auto pace = std::make_shared<Epoch>(replica_->complete());
  replica_->keep_step_with(pace);
  *pace = Epoch{50};
  expiries_.push_back({Epoch{40}, 2, 0});
  for (const Epoch snapshot : {Epoch{50}, Epoch{30}}) {
    const View view = read(snapshot);
    EXPECT_TRUE(has_delta(view));
    check(view);
  }
  write(100, 0.1);
  check(read(Epoch{51}));
}

INSTANTIATE_TEST_SUITE_P(Seeds, DeltaTest, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace chunkwise
