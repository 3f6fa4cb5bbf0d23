#include "jobs/row_staging.h"

#include <algorithm>

#include "base/probe.h"
#include "jobs/saved_digest.h"
#include "jobs/scratch_reads.h"
#include "jobs/view_source.h"
#include "storage/scanner.h"

namespace chunkwise::jobs {
namespace {

constexpr uint64_t kLeastPageBytes = 1 << 20;
constexpr uint64_t kMostPageBytes = 16 << 20;
constexpr uint64_t kMostPageRows = 500'000;
// A page is in memory a few times over while it is sorted, encoded and sent.
constexpr uint64_t kMemoryPerPageByte = 32;
constexpr size_t kPagesInFlight = 4;  // On one node.
constexpr uint64_t kLeastRangeBytes = 16 << 20;
constexpr uint64_t kMostRangeBytes = 128 << 20;
constexpr uint64_t kRangesPerNode = 4;
constexpr Duration kRememberedFor = 30s;  // For an answer that was lost.

uint64_t page_bytes_for(const JobSettings& settings) {
  return std::clamp(settings.job_memory_bytes / kMemoryPerPageByte, kLeastPageBytes,
                    kMostPageBytes);
}

// The scratch table's last column only tells equal keys apart.
RecordBatch as_records(RecordBatch rows, const StageRows& call) {
  const Schema& schema = call.target.schema;
  for (ColumnData& column : rows.columns) {
    column.index = call.saved.places[column.index];
    if (column.nullable || !schema.columns[column.index].nullable) continue;
    column.nullable = true;
    column.nulls.assign(rows.size, '\0');
  }
  if (!call.saved.numbered) return rows;
  RecordBatch numbers = RecordBatch::with_columns(schema, std::array{*call.saved.numbered});
  for (uint64_t row = 0; row < rows.size; ++row) {
    numbers.columns[0].append(static_cast<int64_t>(call.first_number + row));
  }
  rows.columns.push_back(std::move(numbers.columns[0]));
  return rows;
}

}  // namespace

RowStager::RowStager(Context& context) : context_(context) {
  exchange::Router& router = context.scratch.router();
  router.serve<ListStretches>([this](ListStretches call) { return list(std::move(call)); });
  router.serve<StageRows>([this](StageRows call) { return stage_once(std::move(call)); });
}

Task<std::vector<RowStretch>> RowStager::list(ListStretches call) {
  std::vector<RowStretch> stretches;
  for (const KeyInterval& keys : call.keys) {
    RowStretch next{context_.view.self(), keys};
    for (const View& view : context_.scratch.open(call.inventory, call.table, keys)) {
      for (const Block& block : view.layers.front().segment->blocks()) {
        if (next.bytes >= call.page_bytes || next.rows + block.records > kMostPageRows) {
          next.keys.end = block.first_key;
          stretches.push_back(std::exchange(next, {next.node, {block.first_key, keys.end}}));
        }
        next.rows += block.records;
        next.bytes += row_bytes_of(block);
      }
    }
    if (next.rows > 0) stretches.push_back(std::move(next));
  }
  co_return stretches;
}

Task<StagedRows> RowStager::stage_once(StageRows call) {
  const std::pair id(call.target.load, call.page);
  const auto [page, is_new] = pages_.try_emplace(id);
  Future<StagedRows> staged = page->second.future();
  if (is_new) {
    tasks_.spawn([this, id, call = std::move(call)]() mutable -> Task<> {
      Result<StagedRows> result = co_await attempt(stage(std::move(call)));
      const bool is_staged = result.ok();
      pages_.at(id).resolve(std::move(result));
      if (is_staged) co_await context_.env.sleep(kRememberedFor);
      pages_.erase(id);
    });
  }
  co_return co_await staged;
}

Task<StagedRows> RowStager::stage(StageRows call) {
  const Time deadline = context_.env.now() + Duration(call.nanoseconds_left);
  auto read = [call, most_bytes = 2 * page_bytes_for(context_.settings),
               views = context_.scratch.open(call.inventory, call.saved.table, call.keys)] {
    const Schema& own = views.front().schema;
    std::vector<ColumnIndex> columns = own.all_columns();
    columns.pop_back();
    Page page = read_page(*open_views(views, {}, {}), own,
                          {KeySet(call.keys), std::move(columns), kMostPageRows + 1}, most_bytes);
    RecordBatch records = as_records(std::move(page.records), call);
    const Schema& schema = call.target.schema;
    StagedRows staged{records.size, std::move(page.resume)};
    staged.digest = digest_records(schema, records);
    staged.keys = PageKeys::of(schema, records, call.target.keeps_hashes);
    return std::pair(std::move(records), std::move(staged));
  };
  auto [records, staged] = co_await context_.env.offload(std::move(read));
  const LoadTarget& target = call.target;
  co_await context_.catch_up(target.layout);
  co_await context_.store.stage_load(target.load, target.table, call.page, std::move(records),
                                     deadline, target.kind, target.user, {}, target.origin);
  CW_PROBE("jobs.rows_staged_in_place");
  co_return std::move(staged);
}

Task<> RowSaver::survey(const Schema& schema) {
  co_await space_.prepare({saved_.table}, /*for_round=*/false);
  const exchange::Placement table =
      space_.place({saved_.table}, schema).table.value_or(exchange::Placement());
  scratch_schema_ = table.schema;
  const std::vector<Column>& columns = scratch_schema_.columns;
  bool fits = columns.size() == saved_.places.size() + 1 && !table.blocking.has_buckets &&
              (!saved_.numbered || schema.key == std::vector{*saved_.numbered});
  for (size_t i = 0; fits && i < saved_.places.size(); ++i) {
    fits = saved_.places[i] < schema.columns.size() &&
           schema.columns[saved_.places[i]].type == columns[i].type;
  }
  if (!fits || (saved_.numbered && schema.columns[*saved_.numbered].type != ColumnType::kInt))
    throw Error(ErrorCode::kInvalidInput, "the rows to be saved do not fit their table");

  std::map<NodeId, std::vector<KeyInterval>> shares;
  for (size_t i = 0; i < table.nodes.size(); ++i) {
    shares[table.nodes[i]].push_back(table.interval(i));
  }
  std::vector<exchange::Routed<ListStretches>> calls;
  for (auto& [node, keys] : shares) {
    calls.push_back({node,
                     {space_.dated_inventory(), saved_.table, std::move(keys),
                      page_bytes_for(context_.settings)}});
  }
  for (auto& some : co_await context_.scratch.router().call_all(std::move(calls))) {
    std::ranges::move(some, std::back_inserter(stretches_));
  }
  std::ranges::sort(stretches_, {}, [](const RowStretch& each) { return each.keys.begin; });
  uint64_t rows = 0;
  for (const RowStretch& stretch : stretches_) {
    first_numbers_.push_back(std::exchange(rows, rows + stretch.rows));
  }
}

std::vector<Key> RowSaver::cuts(const Schema& schema) const {
  uint64_t all_bytes = 0;
  for (const RowStretch& stretch : stretches_) {
    all_bytes += stretch.bytes;
  }
  const uint64_t ranges = kRangesPerNode * context_.view.layout().nodes().size();
  const uint64_t range_bytes = std::max(
      std::clamp(all_bytes / ranges, kLeastRangeBytes, kMostRangeBytes), all_bytes / kMaxCuts + 1);
  std::vector<Key> cuts;
  uint64_t bytes = 0;
  for (size_t i = 0; i < stretches_.size(); bytes += stretches_[i++].bytes) {
    if (bytes < range_bytes) continue;
    Key cut;
    if (saved_.numbered) {
      append_key_field(cut.bytes, schema.columns[*saved_.numbered],
                       static_cast<int64_t>(first_numbers_[i]));
    } else {
      cut.bytes = leading_prefix(scratch_schema_, stretches_[i].keys.begin.bytes);
    }
    if (cut == (cuts.empty() ? Key() : cuts.back())) continue;
    cuts.push_back(std::move(cut));
    bytes = 0;
  }
  return cuts;
}

Task<> RowSaver::stage(const LoadTarget& target, uint64_t& pages,
                       std::function<void(PageKeys)> take) {
  std::map<NodeId, Semaphore> slots;
  std::vector<Task<>> tasks;
  for (size_t i = 0; i < stretches_.size(); ++i) {
    Semaphore& own = slots.try_emplace(stretches_[i].node, kPagesInFlight).first->second;
    tasks.push_back(stage_stretch(i, own, target, pages, take));
  }
  co_await when_all(std::move(tasks));
}

Task<> RowSaver::stage_stretch(size_t index, Semaphore& slots, const LoadTarget& target,
                               uint64_t& pages, const std::function<void(PageKeys)>& take) {
  const Semaphore::Permit slot = co_await slots.acquire();
  CW_PROBE("jobs.result_part");
  const RowStretch& stretch = stretches_[index];
  KeyInterval keys = stretch.keys;
  for (uint64_t done = 0; done < stretch.rows;) {
    StageRows call{space_.dated_inventory(),
                   saved_,
                   keys,
                   first_numbers_[index] + done,
                   target,
                   pages++,
                   (deadline_ - context_.env.now()).count()};
    StagedRows staged = co_await context_.scratch.router().call(stretch.node, std::move(call));
    done += staged.rows;
    rows_ += staged.rows;
    CW_CHECK(staged.keys.ends && (staged.resume || done == stretch.rows));
    if (staged.resume) keys.begin = *staged.resume;
    add_to(digest_, staged.digest);
    repeats_in_pages_ += staged.keys.repeats;
    page_ends_.push_back(*staged.keys.ends);
    take(std::move(staged.keys));
  }
}

uint64_t RowSaver::repeats() const {
  std::vector<std::pair<Key, Key>> ends = page_ends_;
  std::ranges::sort(ends);
  uint64_t repeats = repeats_in_pages_;
  for (size_t i = 1; i < ends.size(); ++i) {
    repeats += ends[i - 1].second == ends[i].first;
  }
  return repeats;
}

}  // namespace chunkwise::jobs
