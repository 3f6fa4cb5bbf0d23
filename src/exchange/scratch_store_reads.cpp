// How a ScratchStore's tables are read: its own parts, and copies of the rows that it joins.
#include <ranges>

#include "base/optimisation.h"
#include "base/probe.h"
#include "catalog/intervals.h"
#include "exchange/part.h"
#include "exchange/scratch_store.h"

namespace chunkwise::exchange {
namespace {

// Less than this is sent sooner than it is cut.
constexpr size_t kLeastCutBytes = 32 << 10;

// A part with only those of its keys.
Bytes cut_out(const SegmentPtr& part, const KeyInterval& keys) {
  const Schema& schema = part->label().schema;
  const auto source = read_parts({view_of(part)});
  const auto cursor = source->scan(KeySet(keys), schema.all_columns());
  PartWriter writer(schema, keys);
  while (const ColumnBatch* batch = cursor->next()) {
    RecordBatch rows = RecordBatch::with_all_columns(schema);
    rows.append(*batch, 0, batch->size);
    writer.add_sorted(cursor->key_at(0), std::array{PackedRows::of(schema, rows).view()});
  }
  return std::move(writer).finish();
}

// The keys of `side` that records in `keys` may join.
KeyInterval joined_by(const Placement& side, const KeyInterval& keys) {
  return {{Bytes(key_prefix(side.schema, keys.begin.bytes))}, keys.end};
}

RunRows rows_of(const JobScratch::Run& run) {
  RunRows rows{run.schema};
  for (const StoredRows& batch : run.batches) {
    rows.batches.emplace_back(batch.rows()).bytes = batch.view().bytes;
  }
  return rows;
}

}  // namespace

std::vector<View> ScratchStore::open(const Inventory& inventory, ScratchId table,
                                     const KeyInterval& keys) {
  const JobScratch::Table& kept = *scratch_of(inventory)->table(table);
  std::vector<View> views;
  for (std::optional<Key> next = keys.begin; next != keys.end; next = views.back().keys.end) {
    const SegmentPtr part = kept.parts.at(*next);
    if (!part) throw lost_on(view_.self(), "it does not have its part of a table");
    views.push_back(view_of(part).narrow(part->label().keys.intersect(keys)));
  }
  return views;
}

void ScratchStore::add_part(const Inventory& inventory, ScratchId table, const SegmentPtr& part) {
  std::ignore = capture([&] { scratch_of(inventory)->table(table)->parts.add(part); });
}

Task<RunRows> ScratchStore::copy_run(const Inventory& inventory, RunId run) {
  JobScratch::Run& original = scratch_of(inventory)->run(run);
  original.has_copy = true;
  co_return co_await env_.offload([kept = original] { return rows_of(kept); });
}

std::vector<RunRows> ScratchStore::read_small_runs(const SpaceId& job, std::span<const RunId> runs,
                                                   uint64_t most_bytes) const {
  const auto kept = jobs_.find(job);
  if (kept == jobs_.end()) return {};
  Result<std::vector<RunRows>> all = capture([&] {
    uint64_t bytes = 0;
    std::vector<RunRows> rows;
    for (const RunId id : runs) {
      const JobScratch::Run& run = kept->second->run(id);
      for (const StoredRows& batch : run.batches) {
        bytes += batch.packed_bytes();
      }
      if (bytes > most_bytes) return std::vector<RunRows>();
      rows.push_back(rows_of(run));
    }
    return rows;
  });
  return all.ok() ? all.take() : std::vector<RunRows>();
}

std::vector<SpaceId> ScratchStore::spaces() const {
  const auto all = std::views::keys(jobs_);
  return {all.begin(), all.end()};
}

Task<std::vector<View>> ScratchStore::open_side(const Inventory& inventory, const PlacedSide& side,
                                                const KeySet& keys, const KeyInterval& around) {
  const Placement& table = side.placement;
  std::vector<KeyInterval> joined;
  for (const KeyInterval& interval : keys.intervals()) {
    joined.push_back(joined_by(table, interval));
  }
  const KeySet wanted(std::move(joined));
  std::map<size_t, std::vector<KeyInterval>> by_interval;
  for (auto& [owner, interval] : table.divide(wanted.intervals(), wanted)) {
    const size_t index = table.index_at(interval.begin);
    by_interval[index].push_back(std::move(interval));
  }
  FetchPart call{inventory, table.table, {}, joined_by(table, around)};
  if (const auto runs = catalog::overlapping(side.cell_runs, around); !runs.empty()) {
    call.mirrored = joined_by(table, runs.front().hull(runs.back()));
  }
  std::vector<Task<std::vector<View>>> opening;
  for (auto& [index, intervals] : by_interval) {
    call.owner = table.nodes[index];
    call.sort = Sort::on(call.owner, inventory, table);
    opening.push_back(open_at(call, std::move(intervals)));
  }
  std::vector<View> views;
  for (std::vector<View>& some : co_await when_all(std::move(opening))) {
    for (View& view : some) {
      // Copies may overlap.
      if (!views.empty() && !views.back().keys.end) break;
      const KeyInterval rest =
          view.keys.intersect({views.empty() ? Key{} : *views.back().keys.end});
      if (!rest.empty()) views.push_back(rest == view.keys ? std::move(view) : view.narrow(rest));
    }
  }
  co_return views;
}

Task<std::vector<View>> ScratchStore::open_at(FetchPart call, std::vector<KeyInterval> wanted) {
  std::vector<View> views;
  for (const KeyInterval& interval : wanted) {
    call.within = call.within.hull(interval);
    call.key = std::max(call.key, interval.begin);
    while (interval.contains(call.key)) {
      views.push_back(view_of(co_await fetch_part(call)));
      if (!views.back().keys.end) co_return views;
      call.key = *views.back().keys.end;
    }
  }
  co_return views;
}

Task<SegmentPtr> ScratchStore::fetch_part(FetchPart call) {
  if (call.owner == view_.self()) co_return co_await own_part(call);
  const Account account = scratch_of(call.inventory)->account();
  const std::shared_ptr<JobScratch::Table> table = scratch_of(call.inventory)->table(call.table);
  if (SegmentPtr part = table->copies.at(call.key)) co_return part;
  NodeId from = call.mirrored ? router_.counterpart(call.owner, router_.cell_of(view_.self()),
                                                    call.inventory.avoided)
                              : NodeId();
  if (from == view_.self()) call.within = call.within.hull(*call.mirrored);
  if (!from || from == view_.self()) from = call.owner;
  Semaphore::Permit turn = co_await table->fetching.try_emplace(from, 1).first->second.acquire();
  if (SegmentPtr part = table->copies.at(call.key)) co_return part;
  CW_PROBE("exchange.part_fetched");
  Result<Bytes> bytes = co_await attempt(router_.call(from, call));
  if (!bytes.ok() && from != call.owner && bytes.error().culprit() != call.owner) {
    CW_PROBE("exchange.side_mirror_passed_over");
    turn = {};
    call.mirrored.reset();
    co_return co_await fetch_part(std::move(call));
  }
  const SegmentPtr part = open_part(co_await spill_store_.keep(account, bytes.take()));
  table->copies.add(part);
  co_return part;
}

Task<SegmentPtr> ScratchStore::own_part(const FetchPart& call) {
  const std::shared_ptr<JobScratch::Table> table = scratch_of(call.inventory)->table(call.table);
  if (SegmentPtr part = table->parts.at(call.key)) co_return part;
  if (call.sort) co_await sort(*call.sort);
  if (SegmentPtr part = table->parts.at(call.key)) co_return part;
  throw lost_on(view_.self(), "it does not have its part of a table");
}

Task<Bytes> ScratchStore::serve_part(FetchPart call) {
  FetchPart for_cell = call;
  if (call.mirrored) for_cell.within = call.within.hull(*std::exchange(for_cell.mirrored, {}));
  const SegmentPtr part = co_await fetch_part(std::move(for_cell));
  const KeyInterval keys = part->label().keys.intersect(call.within);
  const bool is_cut = keys != part->label().keys &&
                      part->image()->bytes().size() >= kLeastCutBytes && CW_OPTIMISE("cut_sides");
  Result<Bytes> bytes = co_await attempt(env_.offload([=] {
    return is_cut ? cut_out(part, keys)
                  : Bytes(part->image()->read(0, part->image()->bytes().size()));
  }));
  if (!bytes.ok()) throw lost_on(view_.self(), bytes.error().what());
  co_return bytes.take();
}

}  // namespace chunkwise::exchange
