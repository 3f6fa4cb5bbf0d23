// A job for the simulator that regroups the table, and joins what it made back to the table. Its
// pieces fold, so which rows they write depends on where they were cut.
#pragma once

#include <random>
#include <ranges>

#include "base/key_sketch.h"
#include "exchange/space.h"
#include "jobs/job_cluster.h"
#include "rows/run_dealer.h"
#include "rows/sort.h"

namespace chunkwise {

// As a piece writes them.
inline RunRows dealt_run(const Schema& schema, RecordBatch& rows) {
  RunRows run{schema};
  append_sketches(run.hashes, schema, rows);
  rows::RunDealer dealer(run.schema);
  dealer.add(rows, /*are_last=*/false);
  dealer.finish(run.batches);
  return run;
}

class Regrouping {
 public:
  static constexpr int64_t kAccounts = 1200;
  static constexpr int64_t kRecordsPerAccount = 50;
  static constexpr int64_t kHotGroup = 600;

  int64_t group_of(int64_t account, int64_t n) const {
    return has_hot_group && n % 3 == 0 ? kHotGroup : (account * 7919 + n * 104'729) % 1000;
  }

  // Nodes with much more memory keep so small a table on one of them.
  explicit Regrouping(JobCluster::Options options, uint64_t most_memory = 64 << 20)
      : cluster(sized(options, most_memory)) {
    for (size_t i = 0; i < cluster.size; ++i) {
      install(i);
    }
  }

  // Needed again after a restart.
  void install(size_t i) {
    FakeExecutor& executor = cluster.node(i).executor;
    executor.before_rounds = [this](JobLink& link) { return drive(link); };
    executor.instead = [this, &env = cluster.machine(i).env()](PieceTask task) {
      return run_piece(env, std::move(task));
    };
  }

  void check(const JobCluster::Finished& job) const {
    ASSERT_FALSE(job.report.outcome.failure) << job.report.outcome.failure->message;
    const auto key_of = [schema = records_schema()](int64_t group) {
      return make_key(schema, std::array{Field(group)});
    };
    std::multimap<Key, int64_t> by_group;
    for (int64_t i = 0; i < kAccounts * kRecordsPerAccount; ++i) {
      by_group.emplace(key_of(group_of(i / kRecordsPerAccount, i % kRecordsPerAccount)), i);
    }
    EXPECT_TRUE(std::ranges::equal(regrouped, std::views::values(by_group)));
    int64_t expected = 0;
    for (int64_t account = 0; account < kAccounts; ++account) {
      expected += kRecordsPerAccount * (account + 1) *
                  static_cast<int64_t>(by_group.count(key_of(account)));
    }
    EXPECT_EQ(joined, expected);
  }

  // Of all running nodes, in memory and on disk.
  uint64_t bytes_kept() {
    uint64_t bytes = 0;
    for (size_t i = 0; i < cluster.size; ++i) {
      if (!cluster.machine(i).running()) continue;
      bytes += cluster.node(i).jobs.spill_store().resident_bytes();
      for (const auto& [name, contents] : cluster.machine(i).copy_disk()) {
        if (name.starts_with("scratch/")) bytes += 1 + contents.size();
      }
    }
    return bytes;
  }

  JobCluster cluster;
  bool whole_keys = false;
  bool in_buckets = false;    // As for a keyed stage: the groups are hashed, and are left unsorted.
  bool has_hot_group = true;  // It has a third of the records.
  size_t note_bytes = 21;     // In each row.
  bool copies = false;        // The regrouped records are written and gathered once more.
  bool deals = false;         // Pieces deal their rows to buckets.
  std::function<Task<>(std::string_view stage)> at;  // Called as the job goes.
  uint64_t attempts = 0;
  exchange::Placement placement;  // Of the regrouped records.
  std::vector<Key> piece_starts;  // In them.
  std::vector<int64_t> regrouped;
  int64_t joined = 0;

 private:
  // A piece's result.
  struct Said {
    std::optional<RowRun> run;
    int64_t sum = 0;

    CW_FIELDS(run, sum)
  };

  static JobCluster::Options sized(JobCluster::Options options, uint64_t most_memory) {
    options.accounts = kAccounts;
    options.records_per_account = kRecordsPerAccount;
    options.jobs.job_memory_bytes = std::min<uint64_t>(options.jobs.job_memory_bytes, most_memory);
    return options;
  }

  Schema records_schema() const {
    return {.columns = {{.name = "group", .is_hashed = in_buckets},
                        {"position"},
                        {"record"},
                        {"note", ColumnType::kStr}},
            .key = {0, 1}};
  }
  static Schema counts_schema() {
    return {.columns = {{"group"}, {"position"}, {"count"}}, .key = {0, 1}};
  }
  static Schema totals_schema() { return {.columns = {{"group"}, {"count"}}, .key = {0}}; }

  static void add(RecordBatch& rows, std::vector<Field> fields) {
    for (ColumnData& column : rows.columns) {
      column.append(fields[column.index]);
    }
    ++rows.size;
  }

  static int64_t number(const ColumnBatch& batch, ColumnIndex column, size_t row) {
    const Field field = batch.columns[column].field(ColumnType::kInt, row);
    return field.index() == 0 ? 0 : std::get<int64_t>(field);
  }

  Task<PieceResult> run_piece(Env& env, PieceTask task) {
    const PieceCode& code = task.round->code;
    const Schema schema = code.program == "count" ? counts_schema() : records_schema();
    RecordBatch rows = RecordBatch::with_all_columns(schema);
    std::map<int64_t, int64_t> counts;
    Said said;
    PieceResult result;
    // Short notes that were all alike would be packed into nothing.
    auto next_note = [note = std::string(note_bytes, 'n'),
                      random = std::minstd_rand()]() mutable -> std::string_view {
      std::ranges::generate(note | std::views::take(40), [&] { return random() % 128; });
      return note;
    };
    const auto source = jobs::open_views(task.views, {}, task.sides);
    const auto cursor = source->scan(task.piece.keys, code.columns);
    while (const ColumnBatch* batch = cursor->next()) {
      for (size_t row = 0; row < batch->size; ++row, ++result.partial.records) {
        const int64_t first = number(*batch, 0, row);
        if (code.program == "regroup") {
          const int64_t n = number(*batch, 1, row);
          add(rows, {group_of(first, n), static_cast<int64_t>(rows.size),
                     first * kRecordsPerAccount + n, next_note()});
        } else if (code.program == "copy") {
          add(rows, {first, static_cast<int64_t>(rows.size), number(*batch, 2, row), next_note()});
        } else if (code.program == "count") {
          ++counts[first];
        } else {
          said.sum += (first + 1) * number(*batch, 3, row);
        }
      }
    }
    for (const auto& [group, count] : counts) {
      add(rows, {group, static_cast<int64_t>(rows.size), count});
    }
    if (rows.size > 0) {
      const auto ends = rows::ends_if_sorted(schema, rows.view(schema));
      result.runs.push_back(deals && !ends ? dealt_run(schema, rows)
                                           : RunRows::of(schema, rows, ends.has_value()));
      said.run = result.runs.back().describe(task.first_run);
      said.run->ends = ends;
    }
    if (code.program == "count") piece_starts.push_back(task.piece.interval.begin);
    result.partial.body = encode(said);
    const Duration time = 10us * result.partial.records;
    result.nanoseconds = time.count();
    co_await env.sleep(time);
    co_return result;
  }

  static Task<std::vector<Said>> run(JobLink& link, PieceCode code, Source source) {
    const RoundResult result = co_await link.run_round(
        {.code = std::move(code), .keys = KeySet::all(), .merge = false, .source = source});
    std::vector<Said> all;
    for (const PartialResult& partial : result.partials) {
      all.push_back(decode<Said>(partial.body));
    }
    co_return all;
  }

  Task<ScratchId> gather(JobLink& link, Schema schema, std::vector<Said> all) const {
    GatherRequest request{.schema = std::move(schema), .position = 1, .whole_keys = whole_keys};
    request.is_for_one_pass = in_buckets;
    int64_t position = 0;
    for (Said& said : all) {
      if (!said.run) continue;
      said.run->first_position = std::exchange(position, position + said.run->rows);
      request.runs.push_back(*said.run);
    }
    co_return (co_await link.gather(std::move(request))).id;
  }

  static Task<RecordBatch> read_all(JobLink& link, Schema schema, ScratchId table, bool scattered) {
    const std::vector<ColumnIndex> columns{0, 2};
    RecordBatch all = RecordBatch::with_columns(schema, columns);
    for (std::optional<Key> next = Key{}; next;) {
      Page page =
          co_await link.read_page({KeySet(KeyInterval{*next}), columns, 9000, scattered, {table}});
      all.append(page.records.view(schema), 0, page.records.size);
      next = page.resume;
    }
    co_return all;
  }

  Task<> reach(std::string_view stage) const {
    if (at) co_await at(stage);
  }

  Task<> drive(JobLink& link) {
    ++attempts;
    std::vector<Said> said = co_await run(link, {"regroup", "", {0, 1}}, {});
    co_await reach("written");
    ScratchId records = co_await gather(link, records_schema(), std::move(said));
    if (copies) {
      said = co_await run(link, {"copy", "", {0, 2}}, {records});
      records = co_await gather(link, records_schema(), std::move(said));
    }
    link.drop_runs();  // Not those that are yet to be sorted.
    placement = *link.space().place({records}, link.schema()).table;
    co_await reach("gathered");
    const RecordBatch read = co_await read_all(link, records_schema(), records, attempts % 2 == 0);
    const auto* numbers = static_cast<const int64_t*>(read.columns[1].view().values);
    regrouped.assign(numbers, numbers + read.size);
    co_await reach("read");

    const ScratchId counts =
        co_await gather(link, counts_schema(), co_await run(link, {"count", "", {0}}, {records}));
    link.drop(records);
    link.drop_runs();
    co_await reach("counted");
    const RecordBatch partial = co_await read_all(link, counts_schema(), counts, true);
    std::map<int64_t, int64_t> totals;
    for (size_t row = 0; row < partial.size; ++row) {
      const ColumnBatch view = partial.view(counts_schema());
      totals[number(view, 0, row)] += number(view, 2, row);
    }
    RecordBatch rows = RecordBatch::with_all_columns(totals_schema());
    for (const auto& [group, count] : totals) {
      add(rows, {group, count});
    }
    const RowRun uploaded = co_await link.write(RunRows::of(totals_schema(), rows));
    const ScratchTable side = co_await link.gather({totals_schema(), {uploaded}});
    joined = 0;
    for (const Said& each : co_await run(link, {"join", "", {0, 3}}, {{}, {{side.id, {1}}}})) {
      joined += each.sum;
    }
  }
};

}  // namespace chunkwise
