// What a node's three roles in a job (driver's node, head and holder) share. For its thread only.
#pragma once

#include "exchange/scratch_store.h"
#include "ingest/store_node.h"
#include "jobs/checkpoint/checkpoint_store.h"
#include "jobs/deliveries.h"
#include "jobs/peers.h"
#include "jobs/programs.h"
#include "jobs/result_memory.h"
#include "jobs/scheduling/cell_load.h"
#include "jobs/scheduling/crowding.h"
#include "jobs/scheduling/job_order.h"
#include "jobs/settings.h"
#include "jobs/traces.h"
#include "jobs/usage.h"

namespace chunkwise::jobs {

struct Context {
  Env& env;
  StoreNode& store;
  Executor& executor;
  JobSettings settings;
  ClusterView& view = store.view();
  Peers peers{env, view, store.health(), settings.silence_limit};
  CellLoad load{env, view, executor.slots()};
  Programs programs{env, executor};
  Deliveries deliveries{env};
  Traces traces;
  Usage usage;
  Crowding crowding{env, executor};
  // Giving up on a node's scratch tables costs a whole job, so it gets longer than a piece does.
  exchange::ScratchStore scratch{
      env,
      view,
      {[this](NodeId node, Time since) {
         peers.check(node, since);
         // To a job, one of another build is as good as down.
         return node != view.self() && (peers.is_down(node) || !view.has_this_build(node));
       },
       [this](NodeId node) { peers.heard(node); }},
      {settings.job_memory_bytes, executor.slots(), 3 * settings.silence_limit}};
  CheckpointStore checkpoints{env, view, scratch};
  ResultMemory results{env, settings.job_memory_bytes};
  JobOrder job_order{env, crowding, executor.slots(),
                     [this](const exchange::SpaceId& job) { return scratch.is_busy_with(job); }};

  // A peer that has just been told of a change, or a replica a little behind, gets this long.
  Duration lag_limit() const { return settings.silence_limit * 3 / 4; }

  // Waits a little for this node's layout to reach `epoch`.
  Task<> catch_up(Epoch epoch) const {
    if (view.epoch() < epoch) co_await within(lag_limit(), view.reach(epoch));
  }

  // What the node's own process holds for a job.
  uint64_t bytes_in_node(const exchange::SpaceId& job) const {
    return results.bytes_of(job) + scratch.resident_bytes(job);
  }
  uint64_t bytes_in_node() const { return results.bytes() + scratch.resident_bytes(); }

  // With less room on its disk, a node makes no page files (worker/page_file.h).
  uint64_t room_for_page_files() const {
    constexpr uint64_t kLeastFileBytes = 128 << 20;
    return 2 * (executor.slots() + 1) * std::max(settings.job_memory_bytes, kLeastFileBytes);
  }

  // Whether the keys after `result` may be left unread. A repair's seeds may be wrong.
  bool ends_round(const Round& round, const PartialResult& result) const {
    return !round.keep_cuts && executor.ends_round(result.body);
  }

  // Sends an order that lasts until its own deadline, as a RunInCell or a RunOnHolder.
  template <class Call>
  Task<Answer> send(NodeId node, Order order);
  // The other end of `send`.
  Task<Answer> receive(SentOrder sent, std::function<Task<Answer>(Order)> run);
};

}  // namespace chunkwise::jobs
