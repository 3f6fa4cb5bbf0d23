#include "jobs/replica_reads.h"

#include "catalog/intervals.h"

namespace chunkwise::jobs {
namespace {

// A scan looks at all of a view's layers for each block, as does each piece that is cut from it.
constexpr size_t kMostRangesInView = 24;

struct Wanted {
  KeyInterval keys;
  bool is_whole = false;
  bool begins_run = false;
  std::vector<Key> inner_ends;
};

// The share's keys in `run`, cut wherever they leave out the end of a range.
void add_stretches(std::vector<Wanted>& wanted, const Layout& layout, const Order& order,
                   const KeyInterval& run, size_t most_ranges) {
  bool first = true;
  for (const Range* range : layout.ranges_in(order.round->table, run)) {
    KeyInterval keys = catalog::trim(range->keys.intersect(run), order.share.keys);
    if (keys.empty()) continue;
    if (!first && wanted.back().inner_ends.size() + 1 < most_ranges &&
        wanted.back().keys.end == keys.begin) {
      wanted.back().keys.end = std::move(keys.end);
      wanted.back().inner_ends.push_back(std::move(keys.begin));
    } else {
      const bool is_whole = keys == range->keys;
      wanted.push_back({std::move(keys), is_whole, std::exchange(first, false)});
    }
  }
}

ReadPurpose purpose_of(const Round& round) {
  std::vector<ColumnIndex> columns = round.code.columns;
  for (const ColumnBounds& bounds : round.bounds) {
    columns.push_back(bounds.column);
  }
  return {std::move(columns), /*recurring=*/round.page_records == 0,
          /*only_scans=*/!round.changed_after, round.sample};
}

// All at once, as each may have to wait.
Task<> open_all(Context& context, const Order& order, std::vector<Wanted> all, Time deadline,
                ReplicaReads& reads) {
  const Round& round = *order.round;
  std::vector<Task<Result<LocalRead>>> opening;
  opening.reserve(all.size());
  for (const Wanted& wanted : all) {
    opening.push_back(attempt(
        context.store.read(round.table, wanted.keys, round.snapshot, deadline, purpose_of(round))));
  }
  std::vector<Result<LocalRead>> opened = co_await when_all(std::move(opening));
  for (size_t i = 0; i < all.size(); ++i) {
    Wanted& wanted = all[i];
    Result<LocalRead>& read = opened[i];
    if (read.ok()) {
      CW_CHECK(read->view.keys == wanted.keys);
      // Sides are numbered on from the columns that the job knows, and the table may have gained
      // some.
      if (!round.source.sides.empty()) read->view.schema.columns.resize(round.source.own_columns);
      const bool after_hole =
          !reads.failures.empty() && (reads.parts.empty() || reads.parts.back().view.keys.begin <
                                                                 reads.failures.back().first.begin);
      reads.parts.push_back({std::move(read->view), wanted.is_whole, read->completed_from_intake,
                             wanted.begins_run || after_hole || !context.settings.cut_ranges,
                             std::move(wanted.inner_ends)});
    } else if (!wanted.inner_ends.empty() && context.view.layout().table(round.table) != nullptr) {
      // Only the ranges that fail are refused.
      std::vector<Wanted> each;
      add_stretches(each, context.view.layout(), order, wanted.keys, 1);
      each.front().begins_run = wanted.begins_run;
      co_await open_all(context, order, std::move(each), deadline, reads);
    } else {
      reads.failures.emplace_back(wanted.keys, read.error());
    }
  }
}

}  // namespace

Task<ReplicaReads> open_replicas(Context& context, const Order& order) {
  const Round& round = *order.round;
  const Time deadline = context.env.now() + context.lag_limit();
  co_await context.catch_up(order.layout);
  const TableInfo* table = context.view.layout().table(round.table);
  const auto is_new = [&](ColumnIndex column) {
    return column >= table->schema.columns.size() && column < round.source.own_columns;
  };
  if (table == nullptr || std::ranges::any_of(round.code.columns, is_new)) {
    throw Error(ErrorCode::kStale, "{} does not know the table or its columns",
                context.env.address());
  }
  const bool joins = round.page_records == 0 && context.settings.cut_ranges;
  std::vector<Wanted> wanted;
  for (const KeyInterval& run : order.share.runs) {
    add_stretches(wanted, context.view.layout(), order, run, joins ? kMostRangesInView : 1);
  }
  ReplicaReads reads;
  co_await open_all(context, order, std::move(wanted), deadline, reads);
  co_return reads;
}

}  // namespace chunkwise::jobs
