#include "jobs/replica_reads.h"

#include "catalog/intervals.h"
#include "jobs/crew.h"

namespace chunkwise::jobs {
namespace {

// A scan looks at all of a view's layers for each block, as does each piece that is cut from it.
constexpr size_t kMostRangesInView = 24;

struct Wanted {
  KeyInterval keys;
  bool is_whole = false;
  bool begins_run = false;
  bool is_borrowed = false;
  std::vector<Key> inner_ends;
  std::optional<Result<View>> borrowed;
};

// The share's keys in `run`, cut wherever they leave out the end of a range.
void add_stretches(std::vector<Wanted>& wanted, const ClusterView& view, const Order& order,
                   const KeyInterval& run, size_t most_ranges) {
  bool first = true;
  for (const Range* range : view.layout().ranges_in(order.round->table, run)) {
    KeyInterval keys = catalog::trim(range->keys.intersect(run), order.share.keys);
    if (keys.empty()) continue;
    const bool is_borrowed = range->holder(view.self()) == nullptr &&
                             has_holder_outside_crew(view, *range, *order.round);
    if (!first && !is_borrowed && !wanted.back().is_borrowed &&
        wanted.back().inner_ends.size() + 1 < most_ranges && wanted.back().keys.end == keys.begin) {
      wanted.back().keys.end = std::move(keys.end);
      wanted.back().inner_ends.push_back(std::move(keys.begin));
    } else {
      const bool is_whole = keys == range->keys;
      wanted.push_back({std::move(keys), is_whole, std::exchange(first, false), is_borrowed});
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

// One after another, until the loan is full. All that comes later is put off, so no run has a hole.
Task<> borrow_all(Borrower& borrower, const Order& order, Schema schema, std::vector<Wanted>& all,
                  ReplicaReads& reads) {
  if (!order.round->source.sides.empty()) schema.columns.resize(order.round->source.own_columns);
  auto next = all.begin();
  while (next != all.end() && reads.put_off.empty()) {
    if (next->is_borrowed && borrower.is_full(order, reads.loan)) break;
    Wanted& wanted = *next++;
    if (!wanted.is_borrowed) continue;
    Result<View>& view = wanted.borrowed.emplace(
        co_await attempt(borrower.borrow(order, schema, wanted.keys, reads.loan)));
    if (!view.ok() || view->keys == wanted.keys) continue;
    reads.put_off.push_back({*view->keys.end, wanted.keys.end});
    wanted.keys = view->keys;
    wanted.is_whole = false;
  }
  std::transform(next, all.end(), std::back_inserter(reads.put_off), std::mem_fn(&Wanted::keys));
  all.erase(next, all.end());
}

Task<LocalRead> as_read(Result<View> borrowed) {
  co_return LocalRead{borrowed.take()};
}

// All at once, as each may have to wait.
Task<> open_all(Context& context, const Order& order, std::vector<Wanted> all, Time deadline,
                ReplicaReads& reads) {
  const Round& round = *order.round;
  std::vector<Task<Result<LocalRead>>> opening;
  opening.reserve(all.size());
  for (Wanted& wanted : all) {
    opening.push_back(attempt(wanted.borrowed
                                  ? as_read(std::move(*wanted.borrowed))
                                  : context.store.read(round.table, wanted.keys, round.snapshot,
                                                       deadline, purpose_of(round))));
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
      add_stretches(each, context.view, order, wanted.keys, 1);
      each.front().begins_run = wanted.begins_run;
      co_await open_all(context, order, std::move(each), deadline, reads);
    } else {
      reads.failures.emplace_back(wanted.keys, read.error());
    }
  }
}

}  // namespace

Task<ReplicaReads> open_replicas(Context& context, Borrower& borrower, const Order& order) {
  const Round& round = *order.round;
  Time deadline = context.env.now() + context.lag_limit();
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
    add_stretches(wanted, context.view, order, run, joins ? kMostRangesInView : 1);
  }
  ReplicaReads reads;
  if (std::ranges::any_of(wanted, &Wanted::is_borrowed)) {
    co_await borrow_all(borrower, order, table->schema, wanted, reads);
    deadline = context.env.now() + context.lag_limit();
  }
  co_await open_all(context, order, std::move(wanted), deadline, reads);
  co_return reads;
}

}  // namespace chunkwise::jobs
