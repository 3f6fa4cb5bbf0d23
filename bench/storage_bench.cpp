// Times one replica by itself: encoding, and scans while live traffic piles up on a loaded table.
//
//   storage_bench [RECORDS]
//
// The replica runs in the simulator, so files are in memory; scans are timed on the real clock.

#include <chrono>

#include "generator/txns.h"
#include "io/sim/simulator.h"
#include "storage/replica_store.h"
#include "storage/scanner.h"

namespace chunkwise {
namespace {

constexpr TableId kTable{1};
constexpr uint64_t kPageRecords = 100'000;
constexpr uint64_t kBatchesPerFlush = 50;
constexpr int kRepeats = 15;

template <class Work>
double seconds_of(Work work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

double per_record(double seconds, uint64_t records) {
  return seconds * 1e9 / static_cast<double>(records);
}

std::vector<ColumnIndex> columns_named(std::initializer_list<std::string_view> names) {
  std::vector<ColumnIndex> columns;
  for (const std::string_view name : names) {
    columns.push_back(Txns::schema().index_of(name));
  }
  return columns;
}

// Reads a byte of every cache line of every column, as any job would. Returns the records read.
uint64_t consume(const View& view, const KeySet& keys, std::span<const ColumnIndex> columns) {
  static volatile char sink = 0;
  Scanner scanner(view);
  uint64_t records = 0;
  const auto cursor = scanner.scan(keys, columns);
  while (const ColumnBatch* batch = cursor->next()) {
    char bits = 0;
    for (const ColumnIndex index : columns) {
      const size_t bytes = batch->size * value_width(view.schema.columns[index].type);
      for (size_t i = 0; i < bytes; i += 64) {
        bits = static_cast<char>(bits ^ static_cast<const char*>(batch->columns[index].values)[i]);
      }
    }
    sink = static_cast<char>(sink ^ bits);
    records += batch->size;
  }
  return records;
}

// As a worker that has just started would see it: no footer read and no splices.
View reopened(View view) {
  for (Layer& layer : view.layers) {
    layer.segment = open_segment(layer.segment->image());
  }
  return view;
}

class Bench {
 public:
  explicit Bench(uint64_t records) : records_(records), txns_(records, 1), simulator_(1) {
    node_ = &simulator_.add_node(
        "n", [](Env& env) { return std::make_shared<ReplicaStore>(env, StorageSettings{}); });
  }

  void run() {
    simulator_.run_on(*node_, [&] { return load(); });
    fmt::print("\nnanoseconds a record; a batch arrives before each warm scan\n");
    fmt::print("{:>8} {:>7} {:>10} {:>10} {:>10} {:>10} {:>11} {:>9}\n", "written", "layers",
               "2 columns", "5 columns", "5, cold", "raw", "us/account", "us/write");
    for (const double share : {0.0, 0.001, 0.01, 0.05, 0.1, 0.5}) {
      simulator_.run_on(*node_, [&] { return grow(share); });
      measure(share);
    }
    fmt::print("\nbytes written for each byte flushed: {:.1f}\n",
               1 + static_cast<double>(store().compacted_bytes()) /
                       static_cast<double>(store().flushed_bytes()));
  }

 private:
  ReplicaStore& store() { return node_->program<ReplicaStore>(); }

  Task<> load() {
    co_await store().open();
    replica_ = store().create({kTable, RangeId{1}, Txns::schema(), {}}, {});
    std::vector<Change> pages;
    double checking = 0;
    double encoding = 0;
    uint64_t stored = 0;
    for (uint64_t begin = 0; begin < records_; begin += kPageRecords) {
      RecordBatch page = txns_.page(begin, std::min(begin + kPageRecords, records_), all_);
      WriteBatch batch;
      Bytes segment;
      checking += seconds_of([&] { batch = WriteBatch::make(Txns::schema(), std::move(page)); });
      encoding += seconds_of([&] { segment = encode_bulk_segment(kTable, Txns::schema(), batch); });
      stored += segment.size();
      pages.push_back({Epoch{1}, co_await store().stage(begin + 1, std::move(segment))});
    }
    replica_->apply({}, Epoch{1}, pages);
    fmt::print("{} records: {} bytes each, {} stored; {:.0f} ns to check, {:.0f} ns to encode\n",
               records_, replica_->bytes() / records_, stored / records_,
               per_record(checking, records_), per_record(encoding, records_));
  }

  void write(uint64_t records) {
    if (records == 0) return;
    const Epoch after = replica_->complete();
    const uint64_t number = (written_ + records - 1) / records;  // The first with no old keys.
    const auto batch = std::make_shared<const WriteBatch>(
        WriteBatch::make(Txns::schema(), txns_.batch({.batch_records = records}, 0, number, all_)));
    replica_->apply(after, after.next(), std::array{Change{after.next(), batch}});
    store().set_retention(after);
    written_ = (number + 1) * records;
  }

  View latest(std::span<const ColumnIndex> columns) {
    ColumnsRead read{.columns = {}, .recurring = true};
    for (const ColumnIndex index : columns) {
      read.columns.set(index);
    }
    const Epoch snapshot = replica_->complete();
    return {kTable, Txns::schema(), {}, snapshot, simulator_.run_on(*node_, [&] {
              return store().read(replica_, {}, snapshot, read);
            })};
  }

  // The median time of a scan, in nanoseconds a record.
  double time_scans(bool live, const KeySet& keys, std::span<const ColumnIndex> columns) {
    std::vector<double> times;
    for (int i = 0; i < kRepeats; ++i) {
      View view;
      view_seconds_ = seconds_of([&] {
        simulator_.run_on(*node_, [&]() -> Task<> { co_return write(live ? 10 : 0); });
        view = latest(columns);
      });
      uint64_t records = 0;
      const double seconds = seconds_of([&] { records = consume(view, keys, columns); });
      times.push_back(
          per_record(seconds, keys == KeySet::all() ? records : keys.intervals().size()));
    }
    std::ranges::sort(times);
    return times[times.size() / 2];
  }

  KeySet some_accounts() {
    std::vector<KeyInterval> intervals;
    for (int i = 0; i < 1000; ++i) {
      const Field account = static_cast<int64_t>(simulator_.random().below(txns_.accounts()));
      intervals.push_back(KeyInterval::with_prefix(make_key(Txns::schema(), {&account, 1})));
    }
    return KeySet(std::move(intervals));
  }

  Task<> grow(double share) {
    while (static_cast<double>(written_) < share * static_cast<double>(records_)) {
      write(100);
      if (replica_->complete().value % kBatchesPerFlush == 0) co_await store().sync();
      co_await node_->env().sleep(10ms);
    }
  }

  void measure(double share) {
    const auto two = columns_named({"ts", "amount_usd"});
    const auto five = columns_named({"ts", "amount_usd", "channel", "declined", "mcc"});
    const bool live = share > 0;
    const double two_warm = time_scans(live, KeySet::all(), two);
    const double five_warm = time_scans(live, KeySet::all(), five);
    const double account = time_scans(live, some_accounts(), two) / 1000;
    const auto time_once = [&](std::span<const ColumnIndex> columns) {
      const View view = latest(columns);
      return per_record(seconds_of([&] { consume(reopened(view), KeySet::all(), columns); }),
                        replica_->records());
    };
    const auto newer =
        std::ranges::count_if(latest(all_).layers, [](const Layer& l) { return !l.bulk; });
    fmt::print("{:>7}% {:>7} {:>10.2f} {:>10.2f} {:>10.2f} {:>10.0f} {:>11.2f} {:>9.0f}\n",
               share * 100, newer, two_warm, five_warm, time_once(five),
               time_once(columns_named({"raw"})), account, view_seconds_ * 1e6);
  }

  uint64_t records_;
  Txns txns_;
  std::vector<ColumnIndex> all_ = Txns::schema().all_columns();
  Simulator simulator_;
  SimNode* node_ = nullptr;
  ReplicaPtr replica_;
  uint64_t written_ = 0;
  double view_seconds_ = 0;
};

}  // namespace
}  // namespace chunkwise

int main(int argc, char** argv) {
  chunkwise::Bench(argc > 1 ? std::stoull(argv[1]) : 2'000'000).run();
}
