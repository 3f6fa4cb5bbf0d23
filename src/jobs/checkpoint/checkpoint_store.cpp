#include "jobs/checkpoint/checkpoint_store.h"

#include <ranges>

#include "base/probe.h"
#include "exchange/part.h"
#include "ingest/offload.h"

namespace chunkwise::jobs {
namespace {

constexpr uint64_t kBatchBytes = 1 << 20;
constexpr uint64_t kLeastShardBytes = 16 << 10;
constexpr Duration kQuestionInterval = 2s;
constexpr size_t kAskersPerInterval = 256;
// Another node takes a job over within a few seconds, or not at all.
constexpr Duration kOrphanLife = 10s;
constexpr Duration kLeavingInterval = 25ms;
constexpr Duration kLeavingPatience = 500ms;

// Adds the shards of one interval. No value of the leading key is cut.
void add_shards(std::vector<Shard>& shards, std::span<const View> views, uint64_t shard_bytes,
                NodeId self) {
  shards.push_back({views.front().keys.begin, 0, self, self});
  for (const View& view : views) {
    for (const Block& block : view.layers.front().segment->blocks()) {
      Key cut{Bytes(leading_prefix(view.schema, block.first_key.bytes))};
      if (shards.back().bytes + block.plain_bytes / 2 >= shard_bytes && shards.back().bytes > 0 &&
          shards.back().begin < cut && view.keys.contains(cut)) {
        shards.push_back({std::move(cut), 0, self, self});
      }
      shards.back().bytes += block.plain_bytes;
    }
  }
}

}  // namespace

Task<std::vector<RecordedCall>> first_batch(Env& env,
                                            std::span<const RecordedCalls::value_type> calls) {
  RecordedCalls chosen;
  uint64_t bytes = 0;
  while (chosen.size() < calls.size() && bytes < kBatchBytes) {
    bytes += chosen.emplace_back(calls[chosen.size()])->reply.size();
  }
  const auto copy = [chosen = std::move(chosen)] {
    std::vector<RecordedCall> batch;
    std::ranges::transform(chosen, std::back_inserter(batch), [](auto& call) { return *call; });
    return batch;
  };
  return offload_if_large(env, bytes, copy, Haste::kJob);
}

CheckpointStore::CheckpointStore(Env& env, const ClusterView& view, exchange::ScratchStore& scratch)
    : env_(env), view_(view), scratch_(scratch) {
  router_.serve<PinParts>(std::bind_front(&CheckpointStore::pin, this));
  router_.serve<KeepShards>(std::bind_front(&CheckpointStore::keep, this));
  router_.serve<KeepRuns>(std::bind_front(&CheckpointStore::keep_runs, this));
  router_.serve<CopyRuns>(std::bind_front(&CheckpointStore::copy_runs, this));
  router_.serve<CopyPart>(std::bind_front(&CheckpointStore::copy_part, this));
  router_.serve<AppendCalls>(std::bind_front(&CheckpointStore::append, this));
  router_.serve<FindManifest>(std::bind_front(&CheckpointStore::find_manifest, this));
  router_.serve<Leaving>(std::bind_front(&CheckpointStore::note_leaving, this));
  router_.serve<ReleaseBefore>(
      [this](ReleaseBefore call) -> Task<bool> { co_return release(call.checkpoint); });
  router_.serve<OldestNeeded>([this](OldestNeeded call) -> Task<std::optional<uint64_t>> {
    if (call.series.incarnation != view_.incarnation()) co_return std::nullopt;
    const auto found = driven_.find(call.series);
    co_return found == driven_.end() ? ReleaseBefore::kAll : found->second;
  });
  router_.serve<ReadCalls>([this](const ReadCalls& call) {
    const std::span calls(series_of(call.series)->calls);
    return first_batch(env_, calls.subspan(std::min<size_t>(call.first, calls.size())));
  });
}

SeriesId CheckpointStore::begin_series() {
  const SeriesId series{view_.self(), view_.incarnation(), env_.random().nonzero()};
  driven_[series] = 0;
  return series;
}

void CheckpointStore::release_before(const CheckpointId& checkpoint,
                                     const std::set<NodeId>& nodes) {
  driven_[checkpoint.series] = checkpoint.number;
  if (checkpoint.number == ReleaseBefore::kAll) driven_.erase(checkpoint.series);
  std::vector<exchange::Routed<ReleaseBefore>> calls;
  for (const NodeId node : nodes) {
    if (!router_.seems_down(node)) calls.push_back({node, {checkpoint}});
  }
  tasks_.spawn(
      [this, calls = std::move(calls)]() -> Task<> { co_await attempt(router_.call_all(calls)); });
}

void CheckpointStore::Series::pin(const TableName& name, uint64_t checkpoint,
                                  const SegmentPtr& part) {
  Table& table = tables[name];
  table.checkpoint = std::max(table.checkpoint, checkpoint);
  table.parts.add(part);
}

std::shared_ptr<CheckpointStore::Series> CheckpointStore::series_of(const SeriesId& id) {
  std::shared_ptr<Series>& series = kept_[id];
  if (!series) {
    series = std::make_shared<Series>();
    tasks_.spawn(keep_while_needed(id));
  }
  return series;
}

Task<> CheckpointStore::keep_while_needed(SeriesId id) {
  for (Time end = Time::max(); env_.now() < end;) {
    co_await env_.sleep(kQuestionInterval *
                        (1 + view_.layout().nodes().size() / kAskersPerInterval));
    if (!kept_.contains(id)) co_return;
    const Time asked = env_.now();
    if (asked >= end) break;
    auto oldest = co_await attempt(router_.call(id.driver, OldestNeeded{id}));
    const std::optional<uint64_t> number = oldest.ok() ? *oldest : std::nullopt;
    end = number ? Time::max() : std::min(end, asked + kOrphanLife);
    if (number) release({id, *number});
  }
  CW_PROBE("checkpoint.orphan_freed");
  release({id, ReleaseBefore::kAll});
}

bool CheckpointStore::release(const CheckpointId& checkpoint) {
  const auto found = kept_.find(checkpoint.series);
  if (found == kept_.end()) return false;
  std::erase_if(found->second->tables,
                [&](const auto& table) { return table.second.checkpoint < checkpoint.number; });
  if (checkpoint.number == ReleaseBefore::kAll) kept_.erase(found);
  scratch_.spill_store().sweep();
  return true;
}

// In any series, since a job that another node has taken over begins a new one.
SegmentPtr CheckpointStore::find_part(const TableName& table, const Key& key) const {
  for (const auto& series : std::views::values(kept_)) {
    const auto found = series->tables.find(table);
    if (found == series->tables.end()) continue;
    if (SegmentPtr part = found->second.parts.at(key)) return part;
  }
  return nullptr;
}

Task<PinParts::Reply> CheckpointStore::pin(PinParts call) {
  const std::shared_ptr<Series> series = series_of(call.checkpoint.series);
  PinParts::Reply shards;
  for (const auto& [table, intervals] : call.tables) {
    const KeySet own(intervals);
    std::vector<std::vector<View>> opened;
    uint64_t bytes = 0;
    for (const KeyInterval& keys : intervals) {
      for (const View& view : opened.emplace_back(scratch_.open(call.inventory, table, keys))) {
        const SegmentPtr& part = view.layers.front().segment;
        // Wherever it is copied to, it is taken to have all the rows of its keys.
        if (own.intersect(part->label().keys) != KeySet(part->label().keys))
          throw Error(ErrorCode::kInternal, "a part reaches past its owner's keys");
        series->pin({call.inventory.space, table}, call.checkpoint.number, part);
        for (const Block& block : part->blocks()) {
          bytes += block.plain_bytes;
        }
      }
    }
    for (const std::vector<View>& views : opened) {
      if (views.empty()) continue;
      add_shards(shards[table], views, std::max(bytes / kShardsPerOwner, kLeastShardBytes),
                 view_.self());
    }
  }
  co_return shards;
}

Task<NodeId> CheckpointStore::keep(KeepShards call) {
  const std::shared_ptr<Series> series = series_of(call.checkpoint.series);
  for (const WantedShard& shard : call.shards) {
    for (std::optional<Key> next = shard.keys.begin; next && shard.keys.contains(*next);) {
      SegmentPtr part = find_part(shard.table, *next);
      if (!part) part = co_await fetch_part(series->account, shard, *next);
      if (!part) co_return view_.self();
      series->pin(shard.table, call.checkpoint.number, part);
      if (shard.is_owner) scratch_.add_part(call.inventory, shard.table.table, part);
      next = part->label().keys.end;
    }
  }
  co_return NodeId{};
}

Task<SegmentPtr> CheckpointStore::fetch_part(exchange::Account account, const WantedShard& shard,
                                             Key key) {
  for (const NodeId source : shard.sources) {
    if (source == view_.self()) continue;
    Result<Bytes> bytes = co_await attempt(router_.call(source, CopyPart{shard.table, key}));
    if (!bytes.ok()) continue;
    CW_PROBE("checkpoint.part_copied");
    ImagePtr image = co_await scratch_.spill_store().keep(account, bytes.take());
    Result<SegmentPtr> part = capture([&] { return exchange::open_part(std::move(image)); });
    if (part.ok()) co_return part.take();
  }
  co_return nullptr;
}

Task<CopyRuns::Reply> CheckpointStore::copy_runs(CopyRuns call) {
  constexpr size_t kMostFailures = 2;
  CopyRuns::Reply copies;
  std::set<NodeId> failed;
  for (const auto [piece, count] : call.pieces) {
    KeepRuns keep{call.inventory, piece};
    for (uint32_t index = 0; index < count; ++index) {
      keep.runs.push_back(co_await scratch_.copy_run(call.inventory, {view_.self(), piece, index}));
    }
    while (!copies.contains(piece)) {
      const NodeId keeper = choose_keeper_of_runs(view_.self(), view_.layout(), [&](NodeId node) {
        return !failed.contains(node) && router_.may_keep_rows(node, call.inventory);
      });
      if (!keeper || failed.size() == kMostFailures) co_return copies;
      Result<Incarnation> kept = co_await attempt(router_.call(keeper, keep));
      if (kept.ok()) copies[piece] = {keeper, *kept};
      if (!kept.ok()) failed.insert(keeper);
    }
    CW_PROBE("checkpoint.runs_copied");
  }
  co_return copies;
}

Task<Incarnation> CheckpointStore::keep_runs(KeepRuns call) {
  for (uint32_t index = 0; RunRows & rows : call.runs) {
    co_await scratch_.keep_rows(call.inventory, {view_.self(), call.piece, index++},
                                std::move(rows));
  }
  co_return view_.incarnation();
}

Task<Bytes> CheckpointStore::copy_part(CopyPart call) {
  const SegmentPtr part = find_part(call.table, call.key);
  if (!part) throw exchange::lost_on(view_.self(), "it does not have its part of a checkpoint");
  const size_t size = part->image()->size();
  Result<Bytes> bytes = co_await attempt(offload_if_large(
      env_, size, [=] { return Bytes(part->image()->read(0, size)); }, Haste::kJob));
  if (!bytes.ok()) throw exchange::lost_on(view_.self(), bytes.error().what());
  co_return bytes.take();
}

Task<uint64_t> CheckpointStore::append(AppendCalls call) {
  Series& series = *series_of(call.checkpoint.series);
  series.job = call.job;
  series.user = std::move(call.user);
  for (uint64_t index = call.first; RecordedCall & each : call.batch) {
    if (index++ != series.calls.size()) continue;
    series.calls.push_back(std::make_shared<const RecordedCall>(std::move(each)));
  }
  if (call.manifest && call.manifest->calls <= series.calls.size() &&
      call.checkpoint.number > series.manifest_number) {
    series.manifest = std::move(*call.manifest);
    series.manifest_number = call.checkpoint.number;
  }
  co_return series.calls.size();
}

Task<FindManifest::Reply> CheckpointStore::find_manifest(FindManifest call) {
  FindManifest::Reply best;
  for (const auto& [id, series] : kept_) {
    if (series->job == call.job && series->user == call.user &&
        series->manifest.calls > best.second.calls) {
      best = {{id, series->manifest_number}, series->manifest};
    }
  }
  co_return best;
}

std::vector<NodeId> CheckpointStore::leaving_nodes() {
  std::erase_if(leaving_, [&](const auto& entry) {
    const NodeInfo* const info = view_.layout().node(entry.first);
    return info == nullptr || info->incarnation != entry.second;
  });
  std::vector<NodeId> nodes;
  std::ranges::set_union(std::views::keys(leaving_), view_.layout().in_maintenance(),
                         std::back_inserter(nodes));
  return nodes;
}

Task<bool> CheckpointStore::note_leaving(Leaving call) {
  leaving_[call.node] = call.incarnation;
  co_return !is_leaving_ && std::ranges::any_of(call.jobs, [&](const exchange::SpaceId& job) {
    const auto found = needs_node.find(job);
    return found != needs_node.end() && found->second(call.node);
  });
}

Task<> CheckpointStore::leave() {
  is_leaving_ = true;
  const NodeId self = view_.self();
  if (!self) co_return;
  // Most of the jobs that would put a table here are driven in this cell.
  for (const NodeId node : view_.layout().cells().at(view_.cell())) {
    if (node == self) continue;
    env_.rpc().notify(view_.address_of(node),
                      exchange::Routed<Leaving>{node, {self, view_.incarnation()}});
  }
  for (bool is_needed = true; std::exchange(is_needed, false);) {
    std::map<NodeId, std::vector<exchange::SpaceId>> drivers;
    for (const exchange::SpaceId& job : scratch_.spaces()) {
      if (job.driver != self && !router_.seems_down(job.driver)) drivers[job.driver].push_back(job);
    }
    Completions<bool> answers;
    for (auto& [driver, jobs] : drivers) {
      answers.add(
          with_timeout(kLeavingPatience,
                       router_.call(driver, Leaving{self, view_.incarnation(), std::move(jobs)})));
    }
    while (answers.pending() > 0) {
      Result<bool> answer = (co_await answers.next()).result;
      is_needed |= answer.ok() && *answer;
    }
    if (is_needed) co_await env_.sleep(kLeavingInterval);
  }
}

}  // namespace chunkwise::jobs
