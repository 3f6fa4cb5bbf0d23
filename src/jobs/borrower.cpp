#include "jobs/borrower.h"

#include "base/probe.h"
#include "catalog/intervals.h"
#include "ingest/offload.h"
#include "jobs/pages.h"
#include "storage/segment_writer.h"

namespace chunkwise::jobs {
namespace {

constexpr uint64_t kMostBytes = 16 << 20;
// All loans together take up to about this part of a node's memory.
constexpr uint64_t kMemoryPerBorrowedByte = 16;
constexpr uint64_t kPagesPerLoan = 4;

// Those that the round reads, apart from its sides', and the key's.
std::vector<ColumnIndex> columns_for(const Round& round, const Schema& schema) {
  std::set<ColumnIndex> columns(schema.key.begin(), schema.key.end());
  columns.insert(round.code.columns.begin(), round.code.columns.end());
  for (const ColumnBounds& bounds : round.bounds) {
    columns.insert(bounds.column);
  }
  return {columns.begin(), columns.lower_bound(static_cast<ColumnIndex>(schema.columns.size()))};
}

SegmentPtr make_segment(const View& view, const std::vector<RecordBatch>& pages) {
  SegmentOptions options{.compress = false, .columns = {}};
  for (const ColumnIndex column : *view.only) {
    options.columns.set(column);
  }
  SegmentWriter writer({.table = view.table, .schema = view.schema, .keys = view.keys}, options);
  Bytes key;
  for (const RecordBatch& page : pages) {
    const ColumnBatch records = page.view(view.schema);
    const bool is_large = has_large_fields(records);
    for (size_t row = 0; row < page.size; ++row) {
      key.clear();
      append_key(key, view.schema, records, row);
      writer.add(records, row, key, Epoch{}, /*is_delete=*/false, is_large);
    }
    writer.release();
  }
  return open_segment(make_image(writer.finish()));
}

}  // namespace

uint64_t Borrower::most_bytes() const {
  const uint64_t turns = 2 * context_.executor.slots() + 2;
  return std::min(kMostBytes, context_.env.memory().limit() / kMemoryPerBorrowedByte / turns);
}

// It stops between ranges if it can, so that a job's rounds are mostly cut at the same keys.
bool Borrower::is_full(const Order& order, const Loan& loan) const {
  const uint64_t wanted = order.round->page_records;
  return 2 * loan.bytes >= most_bytes() || (wanted > 0 && loan.records >= wanted);
}

Task<View> Borrower::borrow(const Order& order, Schema schema, KeyInterval keys, Loan& loan) {
  CW_PROBE("jobs.borrowed");
  if (!loan.turn) {
    loan.turn = co_await turns_.acquire();
    loan.memory = context_.env.memory().charge(0);
  }
  const Round& round = *order.round;
  View view{.table = round.table, .schema = std::move(schema), .snapshot = round.snapshot};
  view.only = columns_for(round, view.schema);
  const auto plain = std::make_shared<const Round>(
      Round{.user = round.user,
            .table = round.table,
            .snapshot = round.snapshot,
            .code = {.columns = *view.only},
            .bounds = round.bounds,
            .keep_cuts = true,
            .page_records = round.page_records > 0 ? round.page_records : UINT32_MAX,
            .page_bytes = most_bytes() / kPagesPerLoan,
            .sample = round.sample,
            .source = {.own_columns = static_cast<uint32_t>(view.schema.columns.size())}});
  std::vector<RecordBatch> pages;
  uint64_t bytes = 0;
  for (std::optional<Key> next = keys.begin; next;) {
    if (bytes >= most_bytes() || (round.page_records > 0 && !pages.empty())) {
      keys.end = std::move(next);
      break;
    }
    Page page = co_await read_page(order, plain, view.schema, {*next, keys.end});
    next = std::move(page.resume);
    bytes += page.records.byte_size();
    loan.records += page.records.size;
    loan.memory.resize(loan.bytes + bytes);
    pages.push_back(std::move(page.records));
  }
  loan.bytes += bytes;
  view.keys = std::move(keys);
  auto make = [view, pages = std::move(pages)] { return make_segment(view, pages); };
  SegmentPtr segment = co_await offload_if_large(context_.env, bytes, std::move(make), Haste::kJob);
  // Its records have been sampled already, but a worker names what it keeps by the view.
  view.sample = round.sample;
  view.layers = {{std::move(segment), view.keys, Epoch{}, view.snapshot, /*bulk=*/true}};
  co_return view;
}

Task<Page> Borrower::read_page(const Order& order, RoundPtr round, const Schema& schema,
                               KeyInterval run) {
  KeySet keys = order.share.keys.intersect(run);
  Answer answer = co_await scan({round, {.runs = {std::move(run)}, .keys = keys}, order.deadline});
  if (!answer.refusals.empty()) {
    const Refusal& refusal = answer.refusals.front();
    const bool has_expired = refusal.code == ErrorCode::kSnapshotExpired;
    throw Error(has_expired ? refusal.code : ErrorCode::kUnavailable, "{}", refusal.cause);
  }
  uint64_t bytes = 0;
  for (const catalog::Tile& tile : answer.tiles) {
    bytes += tile.partial.body.size();
  }
  auto join = [round, schema, keys = std::move(keys), tiles = std::move(answer.tiles)] {
    return join_pages(*round, schema, keys, tiles);
  };
  co_return co_await offload_if_large(context_.env, bytes, std::move(join), Haste::kJob);
}

}  // namespace chunkwise::jobs
