#include "cluster/members/overseer.h"

#include "base/probe.h"
#include "cluster/layout_pool.h"
#include "cluster/trim_plan.h"

namespace chunkwise {
namespace {

constexpr int kSamplesEachRetention = 8;
// An idle load times out so much sooner if a purge, or another load, waits for it.
constexpr int kHaste = 60;
constexpr size_t kFewItems = 256;
// An item is about 100 bytes, so large replies take at most half of a small machine's core.
constexpr Duration kPausePerItem = 3us;

size_t count_items(const LayoutChange& change) {
  return change.nodes.size() + change.ranges.size();
}

// It names no table, since any user may ask.
std::vector<std::string> explain(const Scarcity& scarcity, CellId slowest) {
  std::vector<std::string> reasons;
  if (scarcity.for_all) {
    reasons.push_back(fmt::format("replicas{} are behind in applying them",
                                  slowest ? fmt::format(" in cell {}", slowest) : ""));
  }
  if (!scarcity.paced.empty()) {
    reasons.push_back(fmt::format("those to {} of the tables outrun the holders of a range",
                                  scarcity.paced.size()));
  }
  return reasons;
}

// A draft goes as a whole, so a purge that waits for one of its tables waits for them all.
std::set<DraftId> drafts_awaited_by_purges(const ClusterState& state) {
  std::set<DraftId> awaited;
  for (const auto& [id, table] : state.layout().tables()) {
    if (state.purged_namesake(table) != nullptr) awaited.insert(table.draft);
  }
  return awaited;
}

// Those whose clients were lost before they could publish or discard them. A purge waits for one
// only if it has been in use after `lately`, and is not a stranger's.
std::set<DraftId> idle_drafts(const ClusterState& state, const std::set<DraftId>& awaited,
                              Epoch since, Epoch lately) {
  std::set<DraftId> strangers;
  std::set<DraftId> idle;
  std::set<DraftId> busy;
  for (const auto& [id, table] : state.layout().tables()) {
    if (!table.draft) continue;
    const Epoch touched = std::max({table.created, table.first_write, table.last_load});
    const TableInfo* purged = state.purged_namesake(table);
    (touched > (awaited.contains(table.draft) ? lately : since) ? busy : idle).insert(table.draft);
    if (purged != nullptr &&
        !state.layout().users().allows(table.creator, purged->id, Right::kWrite))
      strangers.insert(table.draft);
  }
  if (idle.empty()) return strangers;
  for (const auto& [id, load] : state.loads().all()) {
    if (!load.closed) busy.insert(state.layout().table(load.table)->draft);
  }
  std::erase_if(idle, [&](DraftId draft) { return busy.contains(draft); });
  idle.merge(strangers);
  return idle;
}

}  // namespace

Overseer::Overseer(Env& env, LogMember& member, const ClusterState& state, ClusterClient& client,
                   const ClusterSettings& settings)
    : env_(env),
      member_(member),
      state_(state),
      client_(client),
      settings_(settings),
      load_room_(state, settings.load_timeout / kHaste, env.memory()),
      service_(env.rpc()),
      reports_(env.rpc(), Priority::kUrgent) {
  service_.serve<ReadFeed>([this](ReadFeed request) { return on_read_feed(request); });
  service_.serve<ReadLayout>([this](ReadLayout request) { return on_read_layout(request); });
  reports_.serve<ReportCell>([this](ReportCell request) { return on_report(std::move(request)); });
  service_.serve<AskCredit>([this](AskCredit ask) { return on_ask_credit(ask); });
  service_.serve<AskWhyCreditIsScarce>([this](AskWhyCreditIsScarce) {
    require_leadership();
    return explain(credit_->scarcity(env_.now()), credit_->slowest_cell());
  });
  service_.serve<AskRoomForPage>([this](const AskRoomForPage& ask) {
    require_leadership();
    load_room_.require(ask, epoch_as_of(settings_.load_timeout / kHaste), env_.now());
    return Empty{};
  });
  service_.serve<AskIfLoadWaits>([this](const AskIfLoadWaits& ask) {
    require_leadership();
    return load_room_.waits(ask.load, env_.now());
  });
  member.give_notices([this] {
    const Scarcity scarcity = follow_leadership() ? credit_->scarcity(env_.now()) : Scarcity();
    return scarcity.for_all || !scarcity.paced.empty() ? encode(scarcity) : Bytes();
  });
  tasks_.spawn(watch_forever());
  tasks_.spawn(clean_up_forever());
}

Task<Feed> Overseer::on_read_feed(ReadFeed request) {
  if (state_.horizon().epoch <= request.after) {
    co_await within(request.wait_ms * 1ms, member_.reach(request.after.next()));
  }
  // Only the leader's silence means that nothing has happened.
  if (state_.horizon().epoch <= request.after &&
      (!member_.is_leader() || state_.horizon().epoch < request.after)) {
    throw Error(ErrorCode::kUnreachable, "{} knows of no epoch after {}", env_.address(),
                request.after);
  }
  if (LayoutPool* pool = settings_.layout_pool;
      pool != nullptr && pool->skips_changes && state_.layout().version() > request.after) {
    pool->put(state_.layout(), env_.now());
    co_return Feed{state_.horizon(), {{state_.layout().version()}}, {}, member_.applied()};
  }
  Feed feed = state_.read_feed(request);
  feed.history = member_.applied();
  size_t items = feed.chunks.size();
  for (const LayoutChange& change : feed.changes) {
    items += count_items(change);
  }
  co_await wait_to_send(items);
  co_return feed;
}

Task<WholeLayout> Overseer::on_read_layout(ReadLayout request) {
  if (!co_await within(settings_.heartbeat_interval, member_.reach(request.at_least))) {
    throw Error(ErrorCode::kUnreachable, "{} has not reached epoch {}", env_.address(),
                request.at_least);
  }
  co_await wait_to_send(state_.layout().nodes().size() + state_.layout().ranges().size());
  co_return co_await pack_layout(env_, state_.horizon(), state_.layout(), member_.applied(),
                                 settings_.layout_pool);
}

// Every cell asks for a large epoch at the same moment, and the log's heartbeats must get through.
Task<> Overseer::wait_to_send(size_t items) {
  if (items <= kFewItems) co_return;
  const Semaphore::Permit turn = co_await large_replies_.acquire();
  co_await env_.sleep_until(next_large_reply_);
  next_large_reply_ = env_.now() + static_cast<int64_t>(items) * kPausePerItem;
}

void Overseer::require_leadership() {
  if (follow_leadership()) return;
  throw Error(ErrorCode::kUnreachable, "{} does not lead the log", env_.address());
}

ReportCell::Reply Overseer::on_report(ReportCell request) {
  require_leadership();
  lags_.note_log(state_.horizon().epoch, env_.now());
  std::vector<uint64_t> versions;
  for (AgedReport& aged : request.reports) {
    const NodeId node = aged.report.node;
    suspects_.erase(node);
    note_progress(node, aged.report.epoch);
    const NodeReport head{.incarnation = aged.report.incarnation, .behind = aged.report.behind};
    versions.push_back(census_.record(std::move(aged.report), env_.now() - aged.age_ms * 1ms));
    note_return(node, head);
  }
  for (const auto& [node, epoch] : request.progress) {
    note_progress(node, epoch);
  }
  credit_->note_trip(request.usual_trip_ms * 1ms, env_.now());
  credit_->settle(suspects_, env_.now());
  reported_.wake_all();
  return {{suspects_, state_.horizon().epoch, failing_, credit_->slowest_cell(), lost_, unchecked_,
           to_flush_, lags_.passed_over()},
          std::move(versions)};
}

void Overseer::note_progress(NodeId node, Epoch epoch) {
  credit_->note_progress(node, epoch, env_.now());
  lags_.note_progress(node, epoch, env_.now());
}

void Overseer::note_return(NodeId id, const NodeReport& sent) {
  const NodeInfo* node = state_.layout().node(id);
  if (node == nullptr || checked_[id] == node->incarnation) return;
  const NodeReport* report = census_.report(*node);
  // A new leader's census cannot take a report of changes, but what it says is lacking is all.
  if (report == nullptr && sent.incarnation == node->incarnation) report = &sent;
  const auto has_it = [](const auto& behind) { return behind.second != Epoch{}; };
  if (report != nullptr && std::ranges::all_of(report->behind, has_it)) {
    checked_[id] = node->incarnation;
    unchecked_.erase(id);
  } else {
    unchecked_.insert(id);
  }
}

Witnesses Overseer::ready_for_check() const {
  Witnesses ready;
  for (const NodeId id : unchecked_) {
    const NodeInfo* node = state_.layout().node(id);
    if (node != nullptr && !suspects_.contains(id) && census_.report(*node) != nullptr)
      ready[id] = node->incarnation;
  }
  return ready;
}

void Overseer::set_lost(LostRanges lost, const Witnesses& checked) {
  lost_ = std::move(lost);
  for (const auto& [id, incarnation] : ready_for_check()) {
    if (!checked.contains(id) || checked.at(id) != incarnation) continue;
    checked_[id] = incarnation;
    unchecked_.erase(id);
  }
}

void Overseer::inherit(const ClusterView& view) {
  lost_ = view.reported_lost();
  unchecked_ = view.unchecked();
  lags_.inherit(view.passed_over());
  checked_.clear();
}

Task<AskCredit::Reply> Overseer::on_ask_credit(AskCredit ask) {
  for (const Time end = env_.now() + AskCredit::kHold; true;) {
    require_leadership();
    credit_->settle(suspects_, env_.now());
    const uint64_t bytes = credit_->grant(ask, env_.now());
    if (bytes > 0 || env_.now() >= end) co_return bytes;
    co_await until(end, [this]() -> Task<> { co_await reported_.wait(); });
  }
}

Task<> Overseer::watch_forever() {
  while (true) {
    const Time before = env_.now();
    const Epoch epoch = state_.horizon().epoch;
    co_await env_.sleep(settings_.heartbeat_interval / 2);
    const Duration slept = env_.now() - before;
    const bool has_jumped = slept > 2 * settings_.heartbeat_interval;  // Or the node was paused.
    if (!has_jumped && (member_.is_leader() || state_.horizon().epoch != epoch))
      working_time_ += slept;
    sample_epoch();
    if (!follow_leadership()) continue;
    census_.follow(state_.layout(), env_.now());
    suspects_.clear();
    failing_.clear();
    for (const auto& [id, node] : state_.layout().nodes()) {
      if (census_.silence(id, env_.now()) > settings_.suspect_after()) suspects_.insert(id);
      if (census_.is_failing(node)) failing_.insert(id);
    }
    lags_.look(state_.layout(), suspects_, member_.round_trips(), env_.now());
    credit_->excuse_until(lags_.catching_up_until());
    unchecked_.insert(suspects_.begin(), suspects_.end());
    std::erase_if(checked_, [&](const auto& node) {
      return suspects_.contains(node.first) || !state_.layout().node(node.first);
    });
    std::erase_if(unchecked_, [&](NodeId node) { return !state_.layout().node(node); });
  }
}

// Silence says nothing about a node while this one was not leading, or not running.
bool Overseer::follow_leadership() {
  if (!member_.is_leader()) {
    last_led_.reset();
    return false;
  }
  if (!last_led_ || env_.now() - *last_led_ > 2 * settings_.heartbeat_interval) {
    census_.restart(env_.now());
    suspects_.clear();
    failing_.clear();
    credit_.emplace(state_, settings_);
    lags_.inherit(lags_.passed_over());
  }
  last_led_ = env_.now();
  return true;
}

Task<> Overseer::clean_up_forever() {
  while (true) {
    co_await env_.sleep(settings_.heartbeat_interval);
    if (!follow_leadership()) continue;
    to_flush_ = epoch_to_flush(state_);
    for (Command& command : clean_up_commands()) {
      co_await attempt(client_.submit(std::move(command), env_.now() + 2s));
    }
  }
}

std::vector<Command> Overseer::clean_up_commands() {
  std::vector<Command> commands;
  if (state_.awaits_next_epoch()) commands.emplace_back(DisownChunks{});  // Any will do.
  if (const Epoch floor = epoch_as_of(settings_.snapshot_retention); state_.could_expire(floor)) {
    commands.emplace_back(AdvanceRetention{floor});
  }
  const std::set<DraftId> awaited = drafts_awaited_by_purges(state_);
  for (const auto& [id, load] : state_.loads().all()) {
    if (load.closed) continue;
    const TableInfo* table = state_.layout().table(load.table);
    const bool is_awaited = (table != nullptr && awaited.contains(table->draft)) ||
                            !state_.purges_held_up_by(load).empty();
    if (load.touched > epoch_as_of(settings_.load_timeout / (is_awaited ? kHaste : 1))) continue;
    CW_PROBE("cluster.load_timed_out");
    commands.emplace_back(AbandonLoad{id});
  }
  for (const LoadId id : load_room_.take_displaced()) {
    commands.emplace_back(AbandonLoad{id});
  }
  for (const DraftId draft : idle_drafts(state_, awaited, epoch_as_of(settings_.load_timeout),
                                         epoch_as_of(settings_.load_timeout / kHaste))) {
    CW_PROBE("cluster.draft_timed_out");
    commands.emplace_back(DiscardDraft{draft});
  }
  return commands;
}

void Overseer::sample_epoch() {
  const Duration now = working_time_;
  const Epoch epoch = state_.horizon().epoch;
  if (!samples_.empty() &&
      (samples_.back().epoch == epoch ||
       now - samples_.back().time < settings_.snapshot_retention / kSamplesEachRetention)) {
    return;
  }
  samples_.push_back({now, epoch});
  const Duration longest = std::max(settings_.snapshot_retention, settings_.load_timeout);
  while (samples_.size() > 1 && now - samples_[1].time > longest) {
    samples_.pop_front();
  }
}

// An epoch that had been reached that long ago.
Epoch Overseer::epoch_as_of(Duration ago) const {
  auto later = std::ranges::upper_bound(samples_, working_time_ - ago, {}, &Sample::time);
  return later == samples_.begin() ? Epoch{} : std::prev(later)->epoch;
}

}  // namespace chunkwise
