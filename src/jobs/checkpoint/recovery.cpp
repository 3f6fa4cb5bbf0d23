#include "jobs/checkpoint/recovery.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "base/probe.h"
#include "jobs/checkpoint/young_jobs.h"

namespace chunkwise::jobs {
namespace {

constexpr Duration kTick = 50ms;
constexpr Duration kLongestBackoff = 8s;
// The work of its driver, and of a round with no share here, is taken to be this part of the time.
constexpr int kTimePerWork = 32;
constexpr int kMostRepairsInCall = 8;
constexpr int kTriesToRestore = 3;
// After so many losses with no progress, the checkpoint itself is in doubt.
constexpr int kMostLossesOfCheckpoint = 7;

}  // namespace

Recovery::Recovery(Context& context, Reader& reader, JobId job, std::string user)
    : context_(context),
      reader_(reader),
      job_(job),
      user_(std::move(user)),
      checkpoints_(std::make_unique<Checkpoints>(context, job, user_)) {
  reader_.set_guardian(this);
  start_upkeep();
}

Recovery::~Recovery() {
  reader_.set_guardian(nullptr);
  context_.checkpoints.needs_node.erase(space().id());
}

void Recovery::begin_attempt() {
  upkeep_.cancel();
  context_.checkpoints.needs_node.erase(space().id());
  reader_.begin_attempt(exclusions_.nodes());
  space().note_losses(losses_);
  is_recording_ = true;
  loose_runs_ = 0;
  repairs_ = 0;
}

void Recovery::exclude_unfit_nodes() {
  for (const NodeId node : context_.checkpoints.leaving_nodes()) {
    exclude(node);
  }
  // Where most disks are bad, the job is better off with all the nodes' memory.
  const std::set<NodeId>& failing = context_.view.failing_disks();
  if (2 * failing.size() > context_.view.layout().nodes().size()) return;
  for (const NodeId node : failing) {
    exclude(node);
  }
}

void Recovery::start_upkeep() {
  exclude_unfit_nodes();
  context_.checkpoints.needs_node[space().id()] = std::bind_front(&Recovery::needs_node, this);
  upkeep_.spawn(keep_up());
}

void Recovery::start_afresh() {
  begin_attempt();
  checkpoints_ = std::make_unique<Checkpoints>(context_, job_, user_);
  ++fresh_starts_;
  start_upkeep();
}

Task<> Recovery::roll_back() {
  if (saved_calls() == 0 || losses_ >= kMostLossesOfCheckpoint) co_return start_afresh();
  begin_attempt();
  checkpoints_->roll_back(space());
  // They are to blame only if the others can do without them.
  std::set<NodeId> suspects = exclusions_.nodes();
  for (int tries = 0; tries < kTriesToRestore; ++tries) {
    space().avoid(suspects);
    const Result<> restored = co_await attempt(repair({.is_between_rounds = true}));
    if (restored) {
      CW_PROBE("jobs.resumed");
      spdlog::info("job {} goes on from its checkpoint after {} calls", job_, saved_calls());
      for (const NodeId node : suspects) {
        if (!exclusions_.nodes().contains(node)) exclusions_.add(node, Exclusions::kAfterLoss);
      }
      co_return start_upkeep();
    }
    spdlog::info("job {} cannot use its checkpoint: {}", job_, restored.error().what());
    if (const NodeId culprit = restored.error().culprit()) suspects.insert(culprit);
  }
  CW_PROBE("checkpoint.lost");
  start_afresh();
}

Task<> Recovery::take_over(JobId job) {
  upkeep_.cancel();
  co_await checkpoints_->fetch(job);
  co_await roll_back();
}

void Recovery::exclude(NodeId node, Duration least) {
  if (!exclusions_.nodes().contains(node)) moved_at_ = env_.now();
  exclusions_.add(node, least);
  space().avoid(exclusions_.nodes());
}

bool Recovery::has_room_for(uint64_t reply_bytes) const {
  constexpr uint64_t kMemoryPerRecordedByte = 16;
  constexpr uint64_t kAlwaysRecordedBytes = 4 << 20;
  const uint64_t bytes = checkpoints_->call_bytes() + reply_bytes;
  if (env_.memory().is_tight() && bytes > kAlwaysRecordedBytes && !is_long()) return false;
  return is_recording_ && context_.view.layout().nodes().size() > 1 &&
         bytes <= context_.settings.job_memory_bytes / kMemoryPerRecordedByte;
}

void Recovery::record(std::optional<RecordedCall> call) {
  last_call_ = env_.now();
  repairs_ = 0;
  is_recording_ &= call.has_value();
  if (call && is_recording_) checkpoints_->record(std::move(*call));
}

Task<RoundResult> Recovery::run_round(RoundRequest request) {
  if (!exclusions_.nodes().empty()) co_await evacuate();
  if (checkpoints_->can_send_shards_home(space()))
    co_await attempt(repair({.is_between_rounds = true}));
  if (interval_ == Duration() && is_due()) co_await attempt(save());
  if (loose_runs_ == 0) runs_since_ = env_.now();
  const uint64_t runs = reader_.runs_written();
  RoundResult result = co_await reader_.run_round(std::move(request));
  loose_runs_ += static_cast<int64_t>(reader_.runs_written() - runs);
  round_work_ += Duration(result.statistics.costs.nanoseconds);
  path_ += Duration(result.statistics.costs.path.nanoseconds);
  co_return result;
}

Task<RowRun> Recovery::write(RunRows rows) {
  ++loose_runs_;
  return space().write(std::move(rows));
}

Task<ScratchTable> Recovery::gather(GatherRequest request) {
  is_gathering_ = true;
  const absl::Cleanup done = [this] { is_gathering_ = false; };
  const int64_t runs = std::ssize(request.runs);
  // Without these its writers are asked for a sample, which gives more even cuts. A long job cuts
  // anew after each fault, and its later tables lie beside that one (journal/young-jobs.md).
  for (RowRun& run : request.runs) {
    if (saved_calls() > 0) run.hashes.clear();
  }
  const ScratchTable table = co_await gather_despite_losses(std::move(request));
  loose_runs_ -= runs;
  co_return table;
}

// Runs that have copies are not used up, so a loss need not cost the long round that made them.
Task<ScratchTable> Recovery::gather_despite_losses(GatherRequest request) {
  while (reader_.replace_lost_runs(request.runs)) {
    Result<ScratchTable> table = co_await attempt(space().gather(request));
    if (table.ok() && is_long()) {
      if (const auto loss = co_await copy_before_runs_go(table->id))
        table = Result<ScratchTable>(std::make_exception_ptr(*loss));
    }
    if (table.ok() || table.error().code() != ErrorCode::kScratchLost) co_return table.take();
    space().drop(space().last_table());
    if (!co_await outlive(table.error())) co_return table.take();
    CW_PROBE("jobs.gathered_again");
  }
  co_return co_await space().gather(std::move(request));
}

// Until the table has a copy, only its runs can make it again. This is no checkpoint yet, and must
// not put off the next.
Task<std::optional<Error>> Recovery::copy_before_runs_go(ScratchId table) {
  const std::pair before(saved_at_, saved_work_);
  const Result<> saved = co_await attempt(save());
  std::tie(saved_at_, saved_work_) = before;
  const std::vector<NodeId>& owners = space().tables().at(table).placement.nodes;
  if (saved || std::ranges::count(owners, saved.error().culprit()) == 0) co_return std::nullopt;
  co_return saved.error();
}

void Recovery::drop(ScratchId table) {
  put_off_drops_ ? put_off_drops_->push_back(table) : space().drop(table);
}

void Recovery::drop_runs() {
  loose_runs_ = 0;
  reader_.drop_runs();
}

Task<bool> Recovery::outlive(Error loss) {
  if (!loss.culprit() || !is_long() || ++repairs_ > kMostRepairsInCall) co_return false;
  const auto is_saved = [&](ScratchId table) { return checkpoints_->has_saved(table); };
  if (!std::ranges::all_of(std::views::keys(space().tables()), is_saved)) co_return false;
  exclude(loss.culprit());
  if (!co_await attempt(repair())) co_return false;
  CW_PROBE("jobs.loss_outlived");
  spdlog::info("job {} goes on with the copies of its tables: {}", job_, loss.what());
  co_return true;
}

Task<> Recovery::spread(ScratchId table, KeySet keys) {
  if (!checkpoints_->has_saved(table)) co_return;
  CW_PROBE("jobs.undone_keys_spread");
  co_await attempt(repair({.table = table, .undone = std::move(keys)}));
}

Task<> Recovery::note_delays(std::map<NodeId, double> delays) {
  // A slow node takes several times as long to hand its shards over.
  constexpr int kDelayPerMove = 8;
  constexpr Duration kLeastDelay = 500ms;
  if (space().tables().empty()) delays.clear();
  // Any busy node stalls for a second or two. Leaving it would cost a short job a checkpoint.
  constexpr int kIntervalsOfStall = 5;
  const Duration least =
      std::max<Duration>({kDelayPerMove * cost_of_saving() / width(), kLeastDelay,
                          (is_long() ? 1 : kIntervalsOfStall) * interval_});
  // Finding out that it is still slow may cost as much again.
  constexpr int kAbsencePerDelay = 8;
  const Duration longest =
      from_seconds(delays.empty() ? 0 : std::ranges::max(std::views::values(delays)));
  const NodeId slow = exclusions_.note_delays(delays, least);
  if (!slow) co_return;
  CW_PROBE("jobs.slow_owner_left");
  spdlog::info("job {} leaves node {}, which is slow", job_, slow);
  exclude(slow, Exclusions::kForSlowness + kAbsencePerDelay * longest);
  co_await evacuate();
}

// The job waits for this. Otherwise its next round would leave new tables there.
Task<> Recovery::evacuate() {
  const auto can_be_left = [&](NodeId node) {
    return has_table_on(node) && !context_.peers.is_down(node);
  };
  if (std::ranges::none_of(exclusions_.nodes(), can_be_left)) co_return;
  CW_PROBE("jobs.tables_moved");
  co_await attempt(save());
  moved_at_ = env_.now();
}

bool Recovery::has_table_on(NodeId node) const {
  return std::ranges::any_of(std::views::values(space().tables()), [&](const auto& table) {
    return std::ranges::count(table.placement.nodes, node) > 0;
  });
}

bool Recovery::needs_node(NodeId node) {
  exclude(node);
  const bool may_have_runs = loose_runs_ != 0 || is_gathering_ || reader_.is_waiting();
  return has_table_on(node) || checkpoints_->has_shards_on(node) ||
         (may_have_runs && runs_since_ < moved_at_);
}

size_t Recovery::width() const {
  size_t most = 1;
  for (const auto& table : std::views::values(space().tables())) {
    most = std::max(most, table.placement.nodes.size());
  }
  return std::clamp<size_t>(context_.view.layout().nodes().size(), 1, most);
}

Duration Recovery::unseen_work() const {
  return space().tables().empty() ? Duration() : (env_.now() - began_) / kTimePerWork;
}

// This node's share of a round that is under way stands for the others'.
Duration Recovery::work() const {
  const Duration own = Duration(reader_.costs_so_far().nanoseconds) - round_work_;
  return round_work_ + (own + unseen_work()) * width();
}

bool Recovery::is_long() const {
  const Duration own = Duration(reader_.costs_so_far().nanoseconds) - round_work_;
  return saved_calls() > 0 ||
         (!is_young(context_.settings, env_.now() - began_) &&
          path_ + own / context_.executor.slots() + unseen_work() >= interval_);
}

Duration Recovery::cost_of_saving() const {
  uint64_t bytes = 0;
  for (const auto& [id, table] : space().tables()) {
    if (!checkpoints_->has_saved(id)) bytes += table.bytes;
  }
  return cost_of_copying(bytes, width());
}

bool Recovery::is_due() const {
  const auto is_saved = [&](ScratchId table) { return checkpoints_->has_saved(table); };
  // Copies without a checkpoint help only while the driver makes no new table.
  const bool gains = is_complete()
                         ? calls().size() > std::max<uint64_t>(saved_calls(), 1)
                         : env_.now() - last_call_ > interval_ &&
                               !std::ranges::all_of(std::views::keys(space().tables()), is_saved);
  if (!gains || context_.view.layout().nodes().size() < 2) return false;
  return interval_ == Duration() || (env_.now() - saved_at_ >= interval_ && is_long() &&
                                     work() - saved_work_ >= kWorkPerCopy * cost_of_saving());
}

Task<> Recovery::save() {
  const Semaphore::Permit turn = co_await turn_.acquire();
  put_off_drops_.emplace();
  const absl::Cleanup drop_now = [this] {
    for (const ScratchId table :
         std::exchange(put_off_drops_, {}).value_or(std::vector<ScratchId>())) {
      drop(table);
    }
  };
  const bool completes = is_complete();
  saved_at_ = env_.now();
  saved_work_ = work();
  co_await checkpoints_->save(space(), completes);
  if (!completes) co_return;
  space().note_losses(losses_ = 0);
  space().date_from(saved_at_);
}

Task<> Recovery::repair(Checkpoints::Moves moves) {
  const Semaphore::Permit turn = co_await turn_.acquire();
  has_used_copies_ = true;
  co_await checkpoints_->repair(space(), std::move(moves));
}

Task<> Recovery::publish() {
  const Semaphore::Permit turn = co_await turn_.acquire();
  co_await checkpoints_->publish(space());
}

Task<> Recovery::keep_up() {
  if (saved_calls() == 0) co_await env_.sleep_until(began_ + interval_);
  const auto step = [this]() -> Task<> {
    exclude_unfit_nodes();
    for (const NodeId node : checkpoints_->nodes()) {
      if (context_.peers.is_down(node) && node != context_.view.self()) exclude(node);
    }
    exclusions_.expire([&](NodeId node) { return losses_ == 0 && !context_.peers.is_down(node); });
    space().avoid(exclusions_.nodes());
    if (is_due()) co_await save();
    if (checkpoints_->needs_repair(space())) co_await repair();
    if (checkpoints_->needs_publishing(space())) co_await publish();
  };
  for (Duration pause = kTick; true; co_await env_.sleep(pause)) {
    const Result<> done = co_await attempt(step);
    pause = done ? kTick : std::min(2 * pause, kLongestBackoff);
    if (done) continue;
    spdlog::debug("job {} has no new checkpoint: {}", job_, done.error().what());
    // Its disk may take no copies, though nothing else has found it bad.
    if (pause == kLongestBackoff && done.error().culprit())
      exclude(done.error().culprit(), Exclusions::kForSlowness);
  }
}

}  // namespace chunkwise::jobs
