#include "exchange/scratch_store.h"

#include <ranges>

#include "base/probe.h"

namespace chunkwise::exchange {
namespace {

constexpr Duration kInventoryInterval = 1s;
// The nodes of a larger cluster ask less often, so as not to keep a driver's node busy.
constexpr size_t kAskersPerInterval = 128;
// One that keeps no rows for the job asks only after this many.
constexpr int kIntervalsWhenEmpty = 8;
// A driver's node that is out of reach this often in a row has been given up on by its client too.
constexpr int kMostMissedInventories = 3;

// Of job_memory_bytes, and the first also of node_memory_bytes. The rest is for the driver, the
// workers and the rounds' results.
constexpr uint64_t kResidentDivisor = 4;
constexpr uint64_t kWorkingDivisor = 8;
constexpr uint64_t kLooseDivisor = 64;
constexpr uint64_t kMostLooseBytes = 16 << 20;
constexpr uint64_t kMostLooseBytesWhenTight = 1 << 20;
constexpr uint64_t kMostWaitingBytes = 32 << 20;
// A row cannot be cut, and is copied about eight times as it is dealt, sorted and read.
constexpr uint64_t kMemoryPerRowByte = 20;
constexpr Duration kStallTime = 1s;

// A step uses up its rows and keeps its outcome, so a caller that tried again would get the same.
Task<RowCounts> without_retries(Task<RowCounts> step, NodeId self) {
  Result<RowCounts> counts = co_await step.outcome();
  if (counts.ok() || counts.error().code() < ErrorCode::kTimeout) co_return counts.take();
  throw lost_on(self, counts.error().what());
}

// A forwarder that will get under two waves waits for all, since a small last one has small hands.
uint64_t evened(uint64_t wave_bytes, uint64_t expected_bytes) {
  return expected_bytes < 2 * wave_bytes ? 2 * wave_bytes : wave_bytes;
}

}  // namespace

ScratchStore::ScratchStore(Env& env, const ClusterView& view, Liveness peers,
                           const ScratchOptions& options)
    : env_(env),
      view_(view),
      options_(options),
      router_(env, view, std::move(peers), options.patience),
      spill_store_(env, options.job_memory_bytes / kResidentDivisor,
                   env.memory().limit() / kResidentDivisor, &disk_),
      shuffler_(env, spill_store_, options.threads, options.job_memory_bytes / kWorkingDivisor),
      // So that a run from before a restart is never taken for a new one.
      last_piece_(env.random().next() >> 1) {
  router_.serve<SampleRuns>([this](SampleRuns call) {
    return disk_.unless_hung(shuffler_.sample(
        call.step.schema, scratch_of(call.step.inventory)->look(call.step, call.input), call.keys));
  });
  router_.serve<Shuffle>(
      [this](Shuffle call) { return disk_.unless_hung(shuffle(std::move(call))); });
  router_.serve<Deliver>([this](Deliver call) { return deliver(std::move(call)); });
  router_.serve<HasSent>([this](HasSent call) -> Task<bool> {
    co_return scratch_of(call.inventory)->table(call.table)->has_sent;
  });
  router_.serve<Sort>([this](Sort call) { return sort(std::move(call)); });
  router_.serve<FetchPart>(
      [this](FetchPart call) { return disk_.unless_hung(serve_part(std::move(call))); });
  router_.serve<FetchSlice>([this](FetchSlice call) -> Task<Bytes> {
    const std::shared_ptr<JobScratch> job = scratch_of(call.inventory);
    co_return co_await job->broadcasts().serve(std::move(call));
  });
  router_.serve<TakeInventory>([this](TakeInventory call) -> Task<std::optional<Inventory>> {
    const auto found = driven_.find(call.space);
    co_return found == driven_.end() ? std::nullopt : std::optional(*found->second);
  });
  router_.serve<FreeSpace>([this](FreeSpace call) -> Task<bool> {
    const bool had_any = jobs_.erase(call.space) > 0;
    spill_store_.sweep();
    co_return had_any;
  });
}

const std::shared_ptr<JobScratch>& ScratchStore::scratch_of(const Inventory& inventory) {
  // Until it knows its name, a node that has restarted cannot say who has lost the job's rows.
  if (!view_.self() && !jobs_.contains(inventory.space)) {
    throw Error(ErrorCode::kStale, "{} is not in the cluster yet", env_.address());
  }
  std::shared_ptr<JobScratch>& job = jobs_[inventory.space];
  if (!job) {
    job = std::make_shared<JobScratch>(env_, spill_store_, router_, inventory);
    tasks_.spawn(keep_while_needed(inventory.space));
  }
  job->follow(inventory);
  return job;
}

Task<> ScratchStore::keep_while_needed(SpaceId space) {
  for (int missed = 0, unasked = 0; missed < kMostMissedInventories;) {
    if (jobs_.contains(space)) jobs_.at(space)->take_news();
    co_await env_.sleep(kInventoryInterval *
                        (1 + view_.layout().nodes().size() / kAskersPerInterval));
    spill_store_.sweep();
    if (!jobs_.contains(space)) break;
    if (jobs_.at(space)->take_news()) continue;
    if (missed == 0 && jobs_.at(space)->is_empty() && ++unasked % kIntervalsWhenEmpty != 0)
      continue;
    auto reply = co_await attempt(router_.call(space.driver, TakeInventory{space}));
    missed = reply.ok() ? 0 : missed + 1;
    if (!reply.ok()) continue;
    if (!*reply) break;
    follow(**reply);
  }
  if (jobs_.erase(space) > 0) CW_PROBE("exchange.abandoned_state_freed");
  // Steps that were cancelled run on for a moment, and hold their files.
  co_await env_.sleep(kInventoryInterval);
  spill_store_.sweep();
}

Task<bool> ScratchStore::has_abandoned_files() {
  spill_store_.sweep();
  std::set<Account> doubtful = spill_store_.owners();
  std::vector<std::pair<SpaceId, Account>> asked;
  for (const auto& [space, job] : jobs_) {
    if (doubtful.contains(job->account())) asked.emplace_back(space, job->account());
  }
  for (const auto& [space, account] : asked) {
    auto reply = co_await attempt(router_.call(space.driver, TakeInventory{space}));
    if (reply.ok() && *reply) doubtful.erase(account);
  }
  co_return !doubtful.empty();
}

void ScratchStore::follow(const Inventory& inventory) {
  if (jobs_.contains(inventory.space)) scratch_of(inventory);
}

void ScratchStore::note_ended(std::span<const SpaceId> jobs) {
  for (const SpaceId& job : jobs) {
    ended_.note(job, env_.now());
    if (jobs_.erase(job) == 0) continue;
    CW_PROBE("exchange.freed_on_news");
    spill_store_.sweep();
  }
}

uint64_t ScratchStore::resident_bytes(const SpaceId& space) const {
  const auto found = jobs_.find(space);
  return found == jobs_.end() ? 0 : found->second->account()->load();
}

uint64_t ScratchStore::resident_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [space, job] : jobs_) {
    bytes += job->account()->load();
  }
  return bytes;
}

bool ScratchStore::is_busy_with(const SpaceId& space) const {
  const auto found = jobs_.find(space);
  return found != jobs_.end() && found->second->is_busy();
}

RunId ScratchStore::name_piece() {
  return {view_.self(), ++last_piece_};
}

Task<> ScratchStore::keep_rows(Inventory inventory, RunId run, RunRows rows, bool is_first) {
  GatherRequest{rows.schema}.validate();
  // A batch is only this large if one of its rows is.
  const uint64_t most = env_.memory().limit() / kMemoryPerRowByte;
  for (const PackedRows& batch : rows.batches) {
    if (batch.plain_bytes <= most) continue;
    CW_PROBE("exchange.row_too_large");
    throw Error(ErrorCode::kOutOfMemory,
                "one entry of the job's state takes {} MiB, and node_memory_bytes allows {} MiB on "
                "node {}; keep less under one key, or raise it",
                batch.plain_bytes >> 20, most >> 20, env_.address());
  }
  Batches batches =
      co_await spill_store_.keep(scratch_of(inventory)->account(), std::move(rows.batches));
  JobScratch& job = *scratch_of(inventory);
  if (is_first) job.begin_run(run, inventory.run_generation, rows.schema);
  job.add_to_run(run, rows.schema, std::move(batches));
}

Task<> ScratchStore::prepare(const PlacedSource& source) {
  std::vector<Task<RowCounts>> sorts;
  const auto add = [&](const Placement& table) {
    if (auto call = Sort::on(view_.self(), source.inventory, table)) {
      sorts.push_back(sort(std::move(*call)));
    }
  };
  if (source.table) add(*source.table);
  for (const PlacedSide& side : source.sides) {
    add(side.placement);
  }
  if (!sorts.empty()) co_await when_all(std::move(sorts));
}

Task<ImagePtr> ScratchStore::open_broadcast(Inventory inventory, Broadcast broadcast) {
  const std::shared_ptr<JobScratch> job = scratch_of(inventory);
  co_return co_await job->broadcasts().open(std::move(inventory), broadcast);
}

template <class Begin>
Task<RowCounts> ScratchStore::once(Step step, Begin begin) {
  JobScratch& job = *scratch_of(step.inventory);
  JobScratch::Table& table = *job.table(step.table);
  const auto [entry, is_new] = table.steps.try_emplace(step.id);
  Promise<RowCounts>& done = entry->second;
  if (is_new) {
    // The step belongs to the table, and goes on if the caller is cut off and asks again.
    table.tasks.spawn([this, &done, &job, &table, begin = std::move(begin)]() mutable -> Task<> {
      done.resolve(co_await attempt(without_retries(begin(job, table), view_.self())));
    });
  } else if (step.id != kSortStep) {
    CW_PROBE("exchange.step_asked_again");
  }
  co_return co_await done.future();
}

Task<RowCounts> ScratchStore::shuffle(Shuffle call) {
  const Step step = call.step;
  auto both = [this, call = std::move(call)](JobScratch& job,
                                             JobScratch::Table&) -> Task<RowCounts> {
    std::vector<Task<RowCounts>> work;
    if (!call.route.targets.empty()) work.push_back(send_input(job, call));
    if (!call.upstream.empty()) work.push_back(forward(job, call));
    RowCounts all;
    for (const RowCounts& counts : co_await when_all(std::move(work))) {
      for (const auto& [owner, rows] : counts) {
        all[owner] += rows;
      }
    }
    co_return all;
  };
  return once(step, std::move(both));
}

// The route's cuts, and those that spare its owners from reading the rows. It is for about so many
// `bytes` of rows in `keys`.
std::vector<Key> ScratchStore::finer_cuts(const Shuffle& call, const Route& route,
                                          std::span<const KeyInterval> keys, uint64_t bytes) const {
  if (call.hash_parts <= 1 || !route.targets.front().is_owner) return route.cuts;
  std::vector<Key> finer;
  std::ranges::set_union(route.cuts, rows::hash_cuts(call.hash_parts, keys),
                         std::back_inserter(finer));
  if (!shuffler_.fills_hands(bytes, finer.size() + 1)) return route.cuts;
  CW_PROBE("exchange.dealt_by_sender");
  return finer;
}

Task<RowCounts> ScratchStore::send_input(JobScratch& job, const Shuffle& call) {
  // Each run's stay together, since a block with the rows of two outputs packs badly.
  Batches batches = job.take(call.step, call.input);
  const std::vector<Key> finer =
      finer_cuts(call, call.route, std::array{KeyInterval()}, bytes_of(batches));
  Outbox outbox = outbox_for(call, call.route);
  co_await deal(call, std::move(batches), call.route, finer, outbox);
  RowCounts counts = co_await outbox.finish();
  job.table(call.step.table)->has_sent = true;
  co_return counts;
}

Task<RowCounts> ScratchStore::forward(JobScratch& job, const Shuffle& call) {
  JobScratch::Inbox& inbox = job.table(call.step.table)->passing;
  const std::vector<Key> finer = finer_cuts(call, call.onward, call.onward_keys, call.onward_bytes);
  Outbox outbox = outbox_for(call, call.onward);
  const uint64_t wave_bytes =
      evened(shuffler_.bytes_of_wave(finer.size() + 1, call.folds), call.onward_bytes);
  for (bool is_last = false; !is_last;) {
    is_last = inbox.finished_senders == call.upstream.size();
    if (!is_last && inbox.loose_bytes + bytes_of(inbox.stored) < wave_bytes) {
      if (!co_await within(kStallTime, inbox.changed.wait())) co_await check_senders(call, inbox);
      continue;
    }
    co_await store_loose(job.account(), inbox);
    order_by_last_key(call.step.schema, inbox.stored);
    co_await deal(call, std::exchange(inbox.stored, {}), call.onward, finer, outbox);
  }
  co_return co_await outbox.finish();
}

// A forwarder that has restarted would otherwise wait for rows that it was sent before.
Task<> ScratchStore::check_senders(const Shuffle& call, const JobScratch::Inbox& inbox) {
  for (const NodeId sender : call.upstream) {
    if (!co_await router_.call(sender, HasSent{call.step.inventory, call.step.table})) co_return;
  }
  if (inbox.finished_senders == call.upstream.size()) co_return;
  CW_PROBE("exchange.forwarder_forgot");
  throw lost_on(view_.self(), "it does not have the rows that it was to pass on");
}

Outbox ScratchStore::outbox_for(const Shuffle& shuffle, const Route& route) {
  const uint64_t room = std::min(kMostWaitingBytes, options_.job_memory_bytes / kLooseDivisor);
  return {env_,          shuffle.step,
          route.targets, shuffle.senders,
          room,          std::bind_front(&ScratchStore::send, this)};
}

Task<Empty> ScratchStore::send(NodeId node, Deliver call) {
  if (node == view_.self()) co_return co_await deliver(std::move(call));
  uint64_t bytes = 1;
  for (const PackedRows& rows : call.rows) {
    bytes += rows.bytes.size();
  }
  const Semaphore::Permit room = co_await router_.wait_for_room(node, call.step.inventory, bytes);
  co_return co_await router_.call(node, std::move(call));
}

Task<> ScratchStore::deal(const Shuffle& call, Batches batches, const Route& route,
                          const std::vector<Key>& finer, Outbox& outbox) {
  uint64_t undealt = 0;
  for (const StoredRows& batch : batches) {
    undealt += batch.rows().size;
  }
  const auto take = [&](std::vector<std::vector<PackedRows>> hands) {
    for (const PackedRows& rows : std::views::join(hands)) {
      undealt -= rows.size;
    }
    return outbox.add(std::move(hands));
  };
  co_await shuffler_.deal(call.step.schema, std::move(batches), route.cuts, finer, call.folds,
                          take);
  if (undealt == 0 || call.folds.by_tag.empty()) co_return;
  CW_PROBE("exchange.rows_folded");
  outbox.count_folded(undealt);
}

Task<Empty> ScratchStore::deliver(Deliver call) {
  const Step step = call.step;
  auto take_in = [this, call = std::move(call)](
                     JobScratch& job, JobScratch::Table& table) mutable -> Task<RowCounts> {
    JobScratch::Inbox& inbox = call.is_for_owner ? table.own : table.passing;
    for (PackedRows& rows : call.rows) {
      inbox.loose_bytes += inbox.loose.emplace_back(std::move(rows)).bytes.size();
    }
    const uint64_t most = env_.memory().is_tight() ? kMostLooseBytesWhenTight : kMostLooseBytes;
    if (inbox.loose_bytes >= std::min(most, options_.job_memory_bytes / kLooseDivisor) ||
        spill_store_.has_room(job.account(), inbox.loose_bytes)) {
      co_await store_loose(job.account(), inbox);
    }
    if (call.is_last) ++inbox.finished_senders;
    inbox.changed.notify();
    co_return {};
  };
  co_await once(step, std::move(take_in));
  co_return {};
}

Task<> ScratchStore::store_loose(Account job, JobScratch::Inbox& inbox) {
  inbox.loose_bytes = 0;
  Batches batches = co_await spill_store_.keep(std::move(job), std::exchange(inbox.loose, {}));
  std::ranges::move(batches, std::back_inserter(inbox.stored));
}

Task<RowCounts> ScratchStore::sort(Sort call) {
  const Step step = call.step;
  auto make_parts = [this, call = std::move(call)](JobScratch& job,
                                                   JobScratch::Table& table) -> Task<RowCounts> {
    JobScratch::Inbox& inbox = table.own;
    co_await store_loose(job.account(), inbox);
    Batches batches = std::exchange(inbox.stored, {});
    std::ranges::move(job.take(call.step, {call.unsorted.runs, call.position}),
                      std::back_inserter(batches));
    // Before they are sorted, since a forwarder that has restarted may have sent some twice.
    uint64_t rows = 0;
    for (const StoredRows& batch : batches) {
      rows += batch.rows().size;
    }
    if (rows != call.unsorted.rows) {
      CW_PROBE("exchange.rows_missing");
      throw lost_on(view_.self(), "it does not have the rows that it was sent");
    }
    const std::vector<SegmentPtr> parts = co_await shuffler_.make_parts(
        job.account(), call.step.schema, std::move(batches), call.unsorted.keys, call.blocking);
    for (const SegmentPtr& part : parts) {
      table.parts.add(part);
    }
    co_return RowCounts{{view_.self(), rows}};
  };
  return disk_.unless_hung(once(step, std::move(make_parts)));
}

}  // namespace chunkwise::exchange
