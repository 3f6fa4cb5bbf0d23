#include "jobs/checkpoint/checkpoints.h"

#include <ranges>

#include "base/probe.h"

namespace chunkwise::jobs {
namespace {

template <class Call>
std::vector<exchange::Routed<Call>> routed(std::map<NodeId, Call> calls,
                                           const exchange::Space& space,
                                           const CheckpointId& checkpoint) {
  std::vector<exchange::Routed<Call>> all;
  for (auto& [node, call] : calls) {
    call.inventory = space.dated_inventory();
    // A checkpoint is worth the longest wait, however young the attempt.
    call.inventory.age_nanoseconds = INT64_MAX;
    call.checkpoint = checkpoint;
    all.push_back({node, std::move(call)});
  }
  return all;
}

void want(KeepShards& call, WantedShard shard) {
  if (!call.shards.empty()) {
    WantedShard& last = call.shards.back();
    if (last.table == shard.table && last.keys.end == shard.keys.begin &&
        last.sources == shard.sources && last.is_owner == shard.is_owner) {
      last.keys.end = std::move(shard.keys.end);
      return;
    }
  }
  call.shards.push_back(std::move(shard));
}

uint64_t size_of(const RecordedCall& call) {
  return sizeof call + call.reply.size();
}

}  // namespace

Checkpoints::~Checkpoints() {
  if (latest_.number == 0) return;
  context_.checkpoints.release_before({latest_.series, ReleaseBefore::kAll}, involved_);
}

void Checkpoints::record(RecordedCall call) {
  call_bytes_ += size_of(call);
  calls_.push_back(std::make_shared<const RecordedCall>(std::move(call)));
}

bool Checkpoints::is_usable(const exchange::Space& space, NodeId node) const {
  const NodeInfo* const info = context_.view.layout().node(node);
  return info != nullptr && !info->draining && !router_.seems_down(node) &&
         !space.avoided().contains(node) && context_.view.software_of(node).is_in(space.crew());
}

Incarnation Checkpoints::incarnation_of(NodeId node) const {
  const NodeInfo* const info = context_.view.layout().node(node);
  return info == nullptr ? Incarnation{} : info->incarnation;
}

CheckpointId Checkpoints::next_checkpoint() {
  if (latest_.number++ == 0) latest_.series = context_.checkpoints.begin_series();
  return latest_;
}

Task<> Checkpoints::save(exchange::Space& space, bool is_complete) {
  const uint64_t calls = calls_.size();
  const ScratchId last_table = space.last_table();
  std::set<ScratchId> live;
  std::vector<ScratchId> unsaved;
  for (const ScratchId id : std::views::keys(space.tables())) {
    live.insert(id);
    if (!has_saved(id)) unsaved.push_back(id);
  }
  Tables tables = tables_;
  std::erase_if(tables, [&](const auto& table) {
    return !live.contains(table.first) && (is_complete || !needed_.contains(table.first));
  });
  co_await pin_new_tables(space, std::move(unsaved), tables);
  co_await place(space, std::move(tables), {});
  if (!is_complete) co_return;
  CW_PROBE("checkpoint.taken");
  saved_calls_ = calls;
  last_table_ = last_table;
  needed_ = std::move(live);
}

Task<> Checkpoints::pin_new_tables(exchange::Space& space, std::vector<ScratchId> ids,
                                   Tables& tables) {
  Source all;
  for (const ScratchId id : ids) {
    all.sides.push_back({id});
  }
  co_await space.prepare(std::move(all), /*for_round=*/false);
  std::map<NodeId, PinParts> calls;
  for (const ScratchId id : ids) {
    const auto& table = space.tables().at(id);
    tables[id] = {{space.id(), id}, table.placement, table.bytes};
    for (size_t i = 0; const NodeId node : table.placement.nodes) {
      calls[node].tables[id].push_back(table.placement.interval(i++));
      involved_.insert(node);
    }
  }
  for (auto& reply :
       co_await router_.call_all(routed(std::move(calls), space, next_checkpoint()))) {
    for (auto& [id, shards] : reply) {
      std::ranges::move(shards, std::back_inserter(tables.at(id).shards));
    }
  }
  for (const ScratchId id : ids) {
    SavedTable& table = tables.at(id);
    std::ranges::sort(table.shards, {}, &Shard::begin);
  }
}

Task<> Checkpoints::place(exchange::Space& space, Tables tables, Moves moves) {
  const Layout& layout = context_.view.layout();
  const auto usable = [&](NodeId node) { return is_usable(space, node); };
  if (std::ranges::none_of(std::views::keys(layout.nodes()), usable)) {
    throw Error(ErrorCode::kScratchLost, "no node can keep the job's state");
  }
  std::map<NodeId, KeepShards> calls;
  std::set<std::pair<ScratchId, NodeId>> absent_homes;
  for (auto& [id, table] : tables) {
    const std::vector<Shard> before = table.shards;
    assign_shards(
        table, layout,
        {usable, id == moves.table ? moves.undone : KeySet(), moves.is_between_rounds, failures_});
    for (size_t i = 0; i < before.size(); ++i) {
      std::vector sources{before[i].owner};
      if (before[i].copy) sources.push_back(before[i].copy);
      if (!usable(sources.front()) && !router_.seems_down(sources.back()))
        std::ranges::reverse(sources);
      const Shard& shard = table.shards[i];
      want(calls[shard.owner],
           {table.name, table.keys_of(i), sources, space.tables().contains(id)});
      if (shard.copy) want(calls[shard.copy], {table.name, table.keys_of(i), sources});
      if (shard.owner != shard.home) absent_homes.emplace(id, shard.home);
    }
  }
  std::map<NodeId, Incarnation> nodes;
  for (const NodeId node : std::views::keys(calls)) {
    nodes[node] = incarnation_of(node);
    involved_.insert(node);
  }
  for (const NodeId lacking :
       co_await router_.call_all(routed(std::move(calls), space, next_checkpoint()))) {
    if (!lacking) continue;
    ++failures_;
    throw exchange::lost_on(lacking, "it reaches no copy of some of it");
  }
  for (const auto& [id, table] : tables) {
    if (!space.tables().contains(id)) continue;
    std::set<NodeId> absent;
    for (const Shard& shard : table.shards) {
      if (shard.owner != shard.home) absent.insert(shard.home);
    }
    space.adopt(table.placement, table.bytes, absent);
  }
  tables_ = std::move(tables);
  nodes_ = std::move(nodes);
  absent_homes_ = std::move(absent_homes);
  placed_ = latest_.number;
}

bool Checkpoints::needs_repair(const exchange::Space& space) const {
  return std::ranges::any_of(nodes_, [&](const auto& node) {
    return !is_usable(space, node.first) || incarnation_of(node.first) != node.second;
  });
}

bool Checkpoints::can_send_shards_home(const exchange::Space& space) const {
  return std::ranges::any_of(absent_homes_, [&](const auto& absent) {
    return space.tables().contains(absent.first) && is_usable(space, absent.second);
  });
}

bool Checkpoints::needs_publishing(const exchange::Space& space) const {
  const auto& [node, incarnation] = backup_;
  return published_ < placed_ ||
         (node && (!is_usable(space, node) || incarnation_of(node) != incarnation));
}

Task<> Checkpoints::publish(const exchange::Space& space) {
  const auto usable = [&](NodeId node) { return is_usable(space, node); };
  if (!usable(backup_.first) || incarnation_of(backup_.first) != backup_.second) {
    const NodeId node =
        choose_backup_node(job_, context_.view.self(), context_.view.layout(), usable);
    backup_ = {node, incarnation_of(node)};
    calls_on_backup_ = 0;
  }
  Manifest manifest{saved_calls_, last_table_};
  for (const ScratchId id : needed_) {
    manifest.tables.push_back(tables_.at(id));
  }
  Result<> sent;
  if (backup_.first) sent = co_await attempt(send_calls(backup_.first, std::move(manifest)));
  context_.checkpoints.release_before({latest_.series, placed_}, involved_);
  sent.take();
  published_ = placed_;
}

Task<> Checkpoints::send_calls(NodeId node, Manifest manifest) {
  for (bool is_last = false; !is_last || calls_on_backup_ < manifest.calls;) {
    AppendCalls call{{latest_.series, placed_}, job_, user_, calls_on_backup_};
    call.batch = co_await first_batch(
        context_.env, std::span(calls_).first(manifest.calls).subspan(calls_on_backup_));
    is_last = call.first + call.batch.size() == manifest.calls;
    if (is_last) call.manifest = manifest;
    calls_on_backup_ = co_await router_.call(node, std::move(call));
  }
}

Task<> Checkpoints::fetch(JobId job) {
  std::vector<NodeId> nodes = nodes_near(job, context_.view.layout(), kNodesSearched);
  std::erase_if(nodes, [&](NodeId node) { return router_.seems_down(node); });
  Completions<FindManifest::Reply> answers;
  for (const NodeId node : nodes) {
    // Not through the router, which would wait for the job's old node to come back.
    answers.add(context_.env.rpc().call(context_.view.address_of(node),
                                        exchange::Routed<FindManifest>{node, {job, user_}},
                                        2 * context_.settings.silence_limit));
  }
  NodeId source;
  CheckpointId checkpoint;
  Manifest manifest;
  while (answers.pending() > 0) {
    auto [index, answer] = co_await answers.next();
    if (!answer.ok() || std::pair(answer->second.calls, answer->first.number) <=
                            std::pair(manifest.calls, checkpoint.number)) {
      continue;
    }
    source = nodes[index];
    std::tie(checkpoint, manifest) = answer.take();
  }
  std::vector<RecordedCall> calls;
  while (calls.size() < manifest.calls) {
    auto batch = co_await attempt(router_.call(source, ReadCalls{checkpoint.series, calls.size()}));
    if (!batch.ok() || batch->empty()) co_return;
    std::ranges::move(*batch, std::back_inserter(calls));
  }
  for (RecordedCall& call : calls | std::views::take(manifest.calls)) {
    record(std::move(call));
  }
  saved_calls_ = manifest.calls;
  last_table_ = manifest.last_table;
  for (SavedTable& table : manifest.tables) {
    const ScratchId id = *needed_.insert(table.name.table).first;
    tables_[id] = std::move(table);
  }
}

void Checkpoints::roll_back(exchange::Space& space) {
  for (; calls_.size() > saved_calls_; calls_.pop_back()) {
    call_bytes_ -= size_of(*calls_.back());
  }
  std::erase_if(tables_, [&](const auto& table) { return !needed_.contains(table.first); });
  space.number_tables_after(last_table_);
  for (const SavedTable& table : std::views::values(tables_)) {
    space.adopt(table.placement, table.bytes);
  }
}

}  // namespace chunkwise::jobs
