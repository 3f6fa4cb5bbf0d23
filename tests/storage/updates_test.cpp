// What updates and old versions cost, in layers, blocks and memory. No timer flushes here.
#include "base/checksum.h"
#include "base/codec.h"
#include "io/error_code.h"
#include "io/sim/simulator.h"
#include "storage/model.h"
#include "storage/replica_export.h"

namespace chunkwise {
namespace {

constexpr TableId kTable{1};
constexpr uint64_t kMiB = 1 << 20;
constexpr ColumnIndex kBody = 1;
constexpr ColumnIndex kViews = 2;

class Updates : public testing::Test {
 protected:
  Updates() {
    run([&] { return store().open(); });
    store().set_tables_epoch(Epoch{1'000'000});
    replica_ = store().create({kTable, RangeId{1}, schema_, {}}, {});
  }

  ReplicaStore& store() { return node_.program<ReplicaStore>(); }
  template <class Work>
  ValueOf<Work> run(Work work) {
    return simulator_.run_on(node_, work, 1min);
  }

  // Ids from `first` on, all with one value.
  WriteBatch batch(WriteKind kind, ColumnIndex column, const Field& value, int64_t first = 0,
                   uint64_t count = 1) {
    RecordBatch records = RecordBatch::with_columns(schema_, std::array<ColumnIndex, 2>{0, column});
    for (; records.size < count; ++records.size) {
      records.columns[0].append(first++);
      records.columns[1].append(value);
    }
    return WriteBatch::make(schema_, std::move(records), kind);
  }

  Epoch commit(decltype(Change::content) content) {
    const Epoch before = replica_->complete();
    const Change change{before.next(), std::move(content)};
    run([&]() -> Task<> { co_return replica_->apply(before, change.epoch, {&change, 1}); });
    return change.epoch;
  }
  Epoch write(WriteBatch writes) { return commit(std::make_shared<WriteBatch>(std::move(writes))); }
  Epoch load(const WriteBatch& writes) {
    return commit(
        run([&] { return store().stage(++files_, encode_bulk_segment(kTable, schema_, writes)); }));
  }
  Epoch set_views(int64_t views, int64_t id = 0) {
    return write(batch(WriteKind::kUpdate, kViews, views, id));
  }
  void flush() {
    run([&] { return store().sync(); });
  }

  Key key(int64_t id) const { return make_key(schema_, std::vector<Field>{id}); }
  // As a scan of one column gives it.
  std::string get(int64_t id, ColumnIndex column, Epoch snapshot) {
    View view{kTable, schema_, KeyInterval::with_prefix(key(id)), snapshot};
    const ColumnsRead read{.columns = ColumnSet().set(column), .only_scans = true};
    view.layers = run([&] { return store().read(replica_, view.keys, snapshot, read); });
    const Page page = read_page(view, {KeySet(view.keys), {column}, 2});
    if (page.records.size != 1) return "no record";
    return record_at(schema_, page.records.view(schema_), 0)[column];
  }
  std::vector<Layer> read_all() {
    return run([&] { return store().read(replica_, replica_->keys(), replica_->complete(), {}); });
  }

  Schema schema_ = Schema::make(
      {{"id"}, Column::parse("body", "bytes?"), Column::parse("views", "int?")}, {"id"});
  const std::string body_ = std::string(kMiB, 'b');
  Simulator simulator_{1};
  SimNode& node_ = simulator_.add_node("n", [](Env& env) {
    env.memory().set_limit(96 * kMiB);
    return std::make_shared<ReplicaStore>(env, StorageSettings{.block_records = 256});
  });
  ReplicaPtr replica_;
  FileId files_ = 0;
};

TEST_F(Updates, VersionsShareTheTextsThatStayTheSame) {
  write(batch(WriteKind::kPut, kBody, std::string_view(body_)));
  write(batch(WriteKind::kPut, kBody, {}, 1));
  flush();
  std::vector<Epoch> epochs;
  for (int64_t views = 0; views < 300; ++views) {
    set_views(views, 1);
    epochs.push_back(set_views(views));
  }
  flush();
  simulator_.run_for(1min);
  EXPECT_LT(replica_->bytes(), 3 * kMiB);
  for (const size_t views : {0, 150, 299}) {
    EXPECT_EQ(get(0, kViews, epochs[views]), std::to_string(views));
    EXPECT_TRUE(get(0, kBody, epochs[views]) == show(std::string_view(body_)));
    EXPECT_EQ(get(1, kBody, epochs[views]), "None");
  }
}

TEST_F(Updates, EachSnapshotHasItsOwnTextWhereAKeyFillsManyBlocks) {
  Random random(1);
  write(batch(WriteKind::kPut, kViews, int64_t{7}, -5, 10));
  std::map<Epoch, char> letters;
  char letter = 'a';
  for (int n = 0; n < 200; ++n) {
    if (n > 0 && random.chance(0.4)) {
      letters[set_views(n)] = letter;
      continue;
    }
    letter = static_cast<char>('a' + random.below(3));
    const WriteKind kind = random.chance(0.3) ? WriteKind::kPut : WriteKind::kUpdate;
    letters[write(batch(kind, kBody, std::string_view(std::string(kMiB / 4, letter))))] = letter;
  }
  flush();
  simulator_.run_for(1min);
  EXPECT_GT(replica_->summarize().size(), 4);
  for (const auto& [epoch, expected] : letters) {
    ASSERT_TRUE(get(0, kBody, epoch) == show(std::string_view(std::string(kMiB / 4, expected))));
    ASSERT_EQ(get(-1, kViews, epoch) + get(1, kViews, epoch), "77");
  }
}

TEST_F(Updates, AnyNumberAreSealedAsOneLayerWithTheWritesAmongThem) {
  std::vector<Epoch> epochs;
  for (int64_t id = 0; id < 200; ++id) {
    write(batch(WriteKind::kPut, kBody, std::string_view("b"), id));
    epochs.push_back(set_views(id, id));
  }
  node_.disk_faults().failed_write = 1;
  run([&] { return store().seal(replica_); });
  EXPECT_EQ(replica_->export_state().layers.size(), 2);
  EXPECT_EQ(get(100, kViews, epochs[100]), "100");
  EXPECT_EQ(get(100, kViews, epochs[100].previous()), "None");
  EXPECT_EQ(get(100, 0, epochs[100]), "100");
  EXPECT_EQ(get(100, 0, epochs[99]), "no record");
}

TEST_F(Updates, ALoadOfThemIsFlushedUnaskedEvenAfterASplit) {
  load(batch(WriteKind::kPut, kViews, int64_t{1}, 0, 1000));
  load(batch(WriteKind::kUpdate, kBody, std::string_view(body_), 0, 12));
  const auto halves = run([&]() -> Task<std::pair<ReplicaPtr, ReplicaPtr>> {
    co_return store().split(replica_, key(6), RangeId{2}, RangeId{3});
  });
  simulator_.run_for(1min);
  for (const ReplicaPtr& half : {halves.first, halves.second}) {
    EXPECT_FALSE(has_updates(half->export_state().layers, {}));
  }
}

// The small records come first, so that a guess from them is far too low.
class UpdatesOfLargeRecords : public Updates {
 protected:
  UpdatesOfLargeRecords() {
    write(batch(WriteKind::kPut, kViews, int64_t{1}, -1000, 1000));
    for (int64_t id = 0; id < 12; ++id) {
      write(batch(WriteKind::kPut, kBody, std::string_view(std::to_string(id) + body_), id));
    }
    flush();
    write(batch(WriteKind::kUpdate, kViews, int64_t{2}, 0, 12));
  }
};

TEST_F(UpdatesOfLargeRecords, AReaderWaitsForTheFlush) {
  const uint64_t before = store().flushed_bytes();
  read_all();
  EXPECT_GT(store().flushed_bytes(), before);
}

TEST_F(UpdatesOfLargeRecords, ARetiredReplicaLeavesThemToItsHeirs) {
  run([&]() -> Task<> {
    store().split(replica_, key(6), RangeId{2}, RangeId{3});
    co_return;
  });
  EXPECT_EQ(error_code_of([&] { read_all(); }), ErrorCode::kStale);
}

TEST_F(UpdatesOfLargeRecords, WhileTheDiskFailsOnlyWhatFitsIsRead) {
  node_.disk_faults().failed_write = 1;
  EXPECT_EQ(error_code_of([&] { read_all(); }), ErrorCode::kOverloaded);
  EXPECT_EQ(get(3, kViews, replica_->complete()), "2");
  const KeyInterval few{key(2), key(6)};
  EXPECT_NO_THROW(run([&] { return store().read(replica_, few, replica_->complete(), {}); }));
  node_.disk_faults().failed_write = 0;
  simulator_.run_for(1min);
  EXPECT_NO_THROW(read_all());
}

// The same segment, as of format 1 and with a first block that counts as this large.
Bytes as_overgrown(const Segment& segment, uint64_t plain_bytes) {
  SegmentFooter changed{segment.label(), segment.blocks()};
  changed.blocks.front().plain_bytes = plain_bytes;
  const Bytes footer = encode(changed);
  const SegmentTrailer trailer{footer.size(), checksum(footer, 1), 1};
  return Bytes(segment.image()->bytes()) + footer +
         Bytes(reinterpret_cast<const char*>(&trailer), sizeof trailer);
}

TEST_F(Updates, AnOvergrownBlockOfFormat1IsRewritten) {
  const Epoch first = write(batch(WriteKind::kPut, kViews, int64_t{1}));
  const Epoch second = write(batch(WriteKind::kPut, kViews, int64_t{2}));
  run([&] { return store().seal(replica_); });
  const ReplicaState state = replica_->export_state();
  const Bytes file = as_overgrown(*state.layers.at(0).segment, 500 * kMiB);
  store().drop(replica_);
  replica_ = run([&] {
    return store().install(state, [&](size_t, uint64_t offset, uint64_t size) -> Task<Bytes> {
      co_return file.substr(offset, size);
    });
  });
  EXPECT_EQ(error_code_of([&] { read_all(); }), ErrorCode::kOverloaded);
  simulator_.run_for(1min);
  EXPECT_LT(replica_->bytes(), kMiB);
  EXPECT_EQ(get(0, kViews, first) + get(0, kViews, second), "12");
}

TEST_F(Updates, ACopyIsPurgedOnItsWayThoughItsSourceCanWriteNothing) {
  const std::string erased = "to be erased";
  Random random(1);
  write(batch(WriteKind::kPut, kBody, std::string_view(erased), 0, 2));
  for (int64_t id = 10; id < 40'000; id += 100) {
    write(batch(WriteKind::kPut, kViews, static_cast<int64_t>(random.next()), id, 100));
  }
  flush();
  node_.disk_faults().failed_write = 1;
  write(batch(WriteKind::kUpdate, kBody, std::string_view("new"), 0, 2));
  const Epoch purged = set_views(5);
  const Epoch later = set_views(6);
  run([&]() -> Task<> { co_return store().set_tables({{kTable, {.purged = purged}}}); });

  const auto copy = run([&] { return store().export_replica(replica_, later); });
  ASSERT_EQ(copy->state().layers.size(), 1);
  Bytes sent;
  for (Bytes piece; !(piece = run([&] { return copy->read(0, sent.size(), 500); })).empty();) {
    ASSERT_EQ(run([&] { return copy->read(0, sent.size(), 500); }), piece);
    sent += piece;
  }
  EXPECT_EQ(error_code_of([&] { run([&] { return copy->read(0, 0, 500); }); }), ErrorCode::kStale);
  const auto has_erased = [&](const auto& file) { return file.second.find(erased) != Bytes::npos; };
  EXPECT_TRUE(std::ranges::any_of(node_.copy_disk(), has_erased));
  EXPECT_EQ(sent.find(erased), Bytes::npos);

  node_.disk_faults().failed_write = 0;
  store().drop(replica_);
  replica_ = run([&] {
    return store().install(copy->state(), [&](size_t, uint64_t at, uint64_t size) -> Task<Bytes> {
      co_return sent.substr(at, size);
    });
  });
  EXPECT_TRUE(replica_->is_purged({.purged = purged}));
  EXPECT_EQ(get(0, kViews, purged) + get(0, kViews, later), "56");
  EXPECT_EQ(get(1, kBody, later), show(std::string_view("new")));
  EXPECT_NE(get(39'999, kViews, later), "no record");
}

}  // namespace
}  // namespace chunkwise
