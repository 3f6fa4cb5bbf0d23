#include "jobs/gather.h"

#include "base/optimisation.h"
#include "base/probe.h"
#include "catalog/intervals.h"
#include "cluster/state/state.h"
#include "jobs/checkpoint/run_watch.h"
#include "jobs/checkpoint/young_jobs.h"
#include "jobs/stragglers.h"

namespace chunkwise::jobs {
namespace {

constexpr Duration kFirstBackoff = 5ms;
constexpr Duration kLongestBackoff = 200ms;
// A node is slow when it has taken this much longer than half of the others did.
constexpr int kSlowFactor = 3;
constexpr Duration kSlowMargin = 100ms;
// And it is late when it has taken this much longer, which is about what moving its share costs.
constexpr double kLateFactor = 1.35;
constexpr double kLastFactor = 1.05;  // Once all the others have answered.
constexpr Duration kLateMargin = 15ms;
// The last node to answer is spared a recall only by news from this last part of the wait.
constexpr int kWaitPerNewsAge = 4;
constexpr Duration kStuckTime = 150ms;
// An owner is left to finish a shorter share, and its tables are moved afterwards.
constexpr Duration kLeastMovedShare = 400ms;
// Among fewer nodes, the middle one says too little of the others, and the cell's backlogs stand
// in.
constexpr size_t kCrowd = 6;
// With three copies, choosing holders does no more. A small table is not to seem any lighter.
constexpr double kMostConcentration = 3;
// An obstacle has gone if it is not met again within this, and twice the time that meeting it took.
constexpr Duration kObstacleLifetime = 2s;
// Work that gets its worker killed this often is taken to be the cause.
constexpr int kMostLostWorkers = 4;

class Gathering {
 public:
  Gathering(Context& context, Order order, Route route)
      : context_(context),
        order_(std::move(order)),
        route_(std::move(route)),
        ledger_(order_.share.keys) {}

  Task<Answer> run() {
    while (retract_lost_runs() || !ledger_.complete()) {
      if (plan_at_ && *plan_at_ <= env_.now()) send_gaps();
      if (route_.obstacle == nullptr && !is_hopeful()) break;
      const Time check_at = std::min(env_.now() + peers_.check_interval(),
                                     has_late_ ? Time::max() : late_at_.value_or(Time::max()));
      if (auto reply =
              co_await replies_.next_until(std::min(check_at, plan_at_.value_or(check_at)))) {
        receive(requests_[reply->index], std::move(reply->result));
      }
      note_late_requests();
      recall_stragglers();
      check_open_requests();
    }
    co_return finish();
  }

 private:
  struct Request {
    NodeId node;
    std::vector<KeyInterval> runs;
    Time sent;
    uint64_t ticket = 0;
    CriticalPath waited_for;  // In a relay, the work that made its seed.
    double predicted_seconds = 0;
    bool open = true;
    std::optional<Time> recalled;
    std::optional<Time> silent_since;
    bool was_lost = false;  // Its node stayed silent, so the order or its answer may be gone.
    bool overdue = false;   // Its keys are being asked for elsewhere too.
  };

  // Where the tile begins in which the loop ends.
  struct Stop {
    Key key;
    Time patient_until;
  };

  // What a relay's result says of the keys after it, up to the next seed.
  struct Baton {
    KeyInterval keys;
    std::optional<Bytes> seed;
    CriticalPath path;
  };

  // Uncovered keys that no request is expected to bring, each within one run of the share.
  std::vector<KeyInterval> gaps(bool expect_overdue) const {
    std::vector<KeyInterval> expected;
    for (const Request& request : requests_) {
      if (!request.open || (request.overdue && !expect_overdue)) continue;
      expected.insert(expected.end(), request.runs.begin(), request.runs.end());
    }
    return startable(
        catalog::cut_along(ledger_.gaps(expected), order_.share.runs, order_.share.keys));
  }

  // In a relay, the keys before a run's first seed must wait for one.
  std::vector<KeyInterval> startable(std::vector<KeyInterval> runs) const {
    if (!order_.round->relay) return runs;
    std::vector<KeyInterval> seeded;
    for (const KeyInterval& run : runs) {
      const auto seed = order_.share.seeds.lower_bound(run.begin);
      if (seed != order_.share.seeds.end() && run.contains(seed->first)) {
        seeded.push_back({seed->first, run.end});
      }
    }
    return seeded;
  }

  void send_gaps() {
    const Time started = env_.now();
    const bool is_first = requests_.empty();
    plan_at_.reset();
    const std::vector<KeyInterval> missing = gaps(false);
    if (missing.empty()) return;
    if (!is_first) CW_PROBE("jobs.retried");
    // In so long a round, a node has time to come back.
    std::erase_if(unwanted_.failed, [&](NodeId node) {
      return has_instalments_ && route_.has_relief &&
             started - failed_at_[node] > kObstacleLifetime;
    });
    Assignments assignments = route_.plan(missing, unwanted_);
    answer_.plan_seconds += to_seconds(env_.now() - started);
    for (auto& [node, assignment] : assignments) {
      if (is_first)
        even_seconds_ += assignment.predicted_seconds / static_cast<double>(view_.cell_size());
    }
    for (auto& [node, assignment] : assignments) {
      assignment.runs = startable(std::move(assignment.runs));
      if (!assignment.runs.empty()) send(node, std::move(assignment));
    }
    if (is_first) first_requests_ = requests_.size();
    if (is_first && route_.has_relief && requests_.size() < kCrowd)
      note_usual_time(context_.load.usual_backlog());
    if (const auto unrouted = gaps(false); !unrouted.empty()) wait_for_route(unrouted.front());
  }

  void send(NodeId node, Assignment assignment) {
    std::vector<KeyInterval>& runs = assignment.runs;
    Order order{order_.round,    order_.share.narrow(runs),
                order_.deadline, view_.layout().version(),
                peers_.silent(), order_.waited_nanoseconds + (env_.now() - began_).count()};
    if (route_.recall && (!has_late_ || !route_.has_relief))
      order.ticket = env_.random().next() | 1;
    order.predicted_seconds = assignment.predicted_seconds;
    if (even_seconds_ > 0) {
      order.concentration =
          std::clamp(order.predicted_seconds / even_seconds_, 1.0, kMostConcentration);
    }
    context_.load.expect(node, order.predicted_seconds);
    requests_.push_back(
        {node, std::move(runs), env_.now(), order.ticket, last_baton_, order.predicted_seconds});
    replies_.add(route_.ask(node, std::move(order)));
    peers_.earn_hedge();
  }

  void wait_for_route(const KeyInterval& keys) {
    CW_PROBE("jobs.no_route");
    back_off();
    if (route_.obstacle == nullptr) {
      // A head stays for its open requests, and one to a silent node may never end.
      // Those to holders that lag do not count, or two could keep each other going for ever.
      const auto keeps_head = [&](const Request& request) {
        return is_hopeful(request) && !lagged_.contains(request.node);
      };
      if (std::ranges::any_of(requests_, keeps_head))
        std::erase_if(unwanted_.failed, [&](NodeId node) { return lagged_.contains(node); });
      return;
    }
    if (gaps(true).empty()) return;
    note_obstacle(refusal_of(keys), 0s);
    unwanted_.failed.clear();
  }

  void back_off() {
    plan_at_ = env_.now() + backoff_;
    backoff_ = std::min(2 * backoff_, kLongestBackoff);
  }

  bool is_needed(const Request& request) const {
    return std::ranges::any_of(request.runs, [&](const auto& run) { return ledger_.lacks(run); });
  }

  // Whether a request is open that may yet bring something new.
  bool is_hopeful() const {
    return std::ranges::any_of(requests_, [&](const Request& each) { return is_hopeful(each); });
  }

  bool is_hopeful(const Request& request) const {
    if (!request.open || (request.overdue && view_.is_suspect(request.node))) return false;
    return !is_with_lost_owner(request) && is_needed(request);
  }

  // A head knows only the owners that its order names. The job may have given this one's keys to
  // others by now, so they go back to it. That needs another's answer, or no try might ever end.
  bool is_with_lost_owner(const Request& request) const {
    return request.was_lost && order_.round->source.table && !is_job_young() && !durations_.empty();
  }

  void note_silence(Request& request) const {
    if (!peers_.is_silent(request.node)) {
      const NodeInfo* node = request.silent_since ? view_.layout().node(request.node) : nullptr;
      if (node != nullptr) context_.deliveries.note_return(node->address);
      return request.silent_since.reset();
    }
    request.silent_since = request.silent_since.value_or(env_.now());
    request.was_lost |= env_.now() - *request.silent_since > context_.settings.silence_limit;
  }

  void receive(Request& request, Result<Answer> reply) {
    request.open = false;
    if (reply.ok()) {
      accept(request, std::move(*reply));
    } else {
      fail(request, reply.error());
    }
    if (!is_needed(request)) return;
    // A head that refuses has already tried every holder, so asking again at once would spin.
    route_.obstacle != nullptr&& reply.ok() ? back_off() : plan_now();
  }

  void plan_now() { plan_at_ = env_.now(); }

  void accept(const Request& request, Answer answer) {
    const NodeInfo* holder = view_.layout().node(request.node);
    if (answer.receipt != 0 && holder != nullptr) {
      env_.rpc().notify(holder->address, PagesArrived{answer.receipt});
    }
    peers_.heard(request.node);
    durations_.push_back(env_.now() - request.sent);
    has_instalments_ |= answer.is_instalment;
    if (answer.refusals.empty() && !answer.is_instalment) {
      timings_.push_back({request.node, request.predicted_seconds, answer.busy_seconds});
    }
    answer_.dropped += answer.dropped;
    std::ranges::move(answer.small_runs, std::back_inserter(answer_.small_runs));
    note_finish(request, answer);
    slowest_plan_ = std::max(slowest_plan_, answer.plan_seconds);
    std::optional<Key> stop;
    std::vector<Baton> batons;
    for (catalog::Tile& tile : answer.tiles) {
      const auto run = catalog::overlapping(request.runs, tile.partial.interval);
      CW_CHECK(run.size() == 1 && run[0].contains(tile.partial.interval));
      const bool ends = !stop && context_.ends_round(*order_.round, tile.partial);
      const bool voids = !is_void_ && order_.round->page_records == 0 && !order_.round->relay &&
                         context_.executor.voids_round(tile.partial.body);
      const Key begin = tile.partial.interval.begin;
      tile.partial.costs.path.add_after(request.waited_for);
      std::optional<Baton> baton = take_baton(tile.partial);
      if (!ledger_.offer(std::move(tile))) continue;
      is_void_ |= voids;
      if (ends) stop = begin;
      if (baton) batons.push_back(std::move(*baton));
    }
    for (Baton& baton : batons) {
      hand_on(std::move(baton));
    }
    if (stop) note_stop(*stop);
    // The round will be run again, and half of the answers show well enough what its calls hold.
    if (is_void_ && 2 * durations_.size() > requests_.size() && !ledger_.complete()) {
      leave_unread({});
    }
    if (auto* known = route_.obstacle; known && *known && !ledger_.lacks((*known)->refusal.keys)) {
      known->reset();
    }
    if (order_.round->page_records == 0) charge_.resize(ledger_.bytes());
    std::erase_if(answer.refusals, [&](const Refusal& refusal) {
      return request.recalled && refusal.code == ErrorCode::kOverloaded;
    });
    // It was only held up, and may be the last holder that answers for what it has given back.
    if (request.overdue && request.recalled && route_.has_relief)
      unwanted_.failed.erase(request.node);
    if (!answer.refusals.empty()) note(request, std::move(answer.refusals.front()));
    if (!late_at_ && requests_.size() >= kCrowd && 2 * durations_.size() >= requests_.size()) {
      note_usual_time(to_seconds(env_.now() - began_));
    }
    // Most of that allowance is for the spread of queues, which by now has shown itself.
    if (late_at_ && durations_.size() + 1 == requests_.size()) {
      const Duration allowed = from_seconds(kLastFactor * to_seconds(env_.now() - began_));
      late_at_ = std::min(*late_at_, began_ + allowed + kLateMargin + allowance());
    }
  }

  void note_finish(const Request& request, const Answer& answer) {
    Stragglers::Finish finish{request.node, durations_.back() - from_seconds(answer.queued_seconds),
                              answer.busy_seconds, 0,
                              request.recalled && !route_.has_relief &&
                                  (answer.is_instalment || !answer.refusals.empty())};
    for (const catalog::Tile& tile : answer.tiles) {
      finish.records += tile.partial.records;
      longest_lane_ = std::max(longest_lane_, Duration(tile.partial.costs.path.nanoseconds));
      runs_.note(tile);
    }
    // One that was silent for a while need not be slow.
    if (route_.recall && !request.overdue)
      stragglers_.add(finish, /*is_last=*/!answer.is_instalment || request.recalled);
  }

  // Running a shorter one again costs no more than going back to a checkpoint does.
  bool is_long() const { return env_.now() - began_ > context_.settings.checkpoint_interval; }
  bool is_job_young() const { return is_young(context_.settings, order_, env_.now() - began_); }

  bool retract_lost_runs() {
    // Not by the clock, or every round would ping all its holders just when they are busiest.
    if (longest_lane_ < context_.settings.checkpoint_interval || is_job_young()) return false;
    if (order_.round->relay || stop_ || is_void_) return false;
    if (env_.now() < next_run_check_ && is_hopeful()) return false;
    next_run_check_ = env_.now() + context_.settings.silence_limit / 2;
    if (!runs_.check(ledger_)) return false;
    plan_now();
    return true;
  }

  // Where all are slow, moving a share would only add to the messages that make them so.
  Duration allowance() const { return context_.store.health().allowance(); }

  void note_usual_time(double seconds) {
    late_at_ = began_ + from_seconds(kLateFactor * seconds) + kLateMargin + allowance();
  }

  // None if no keys of this share wait for `result`, which then keeps its seed for those of
  // another.
  std::optional<Baton> take_baton(PartialResult& result) const {
    if (!order_.round->relay || !result.interval.end) return std::nullopt;
    const Share& share = order_.share;
    const KeyInterval run = catalog::overlapping(share.runs, result.interval).front();
    KeyInterval rest = catalog::trim({*result.interval.end, run.end}, share.keys);
    const auto next = share.seeds.lower_bound(rest.begin);
    if (next != share.seeds.end()) rest = rest.intersect({{}, next->first});
    if (rest.empty()) return std::nullopt;
    return Baton{std::move(rest), std::exchange(result.next_seed, std::nullopt), result.costs.path};
  }

  void hand_on(Baton baton) {
    const Key& begin = baton.keys.begin;
    if (!ledger_.lacks({begin, begin.successor()})) return;
    if (baton.seed) {
      CW_PROBE("jobs.seed_handed_on");
      order_.share.seeds.emplace(begin, std::move(*baton.seed));
      last_baton_ = baton.path;
      plan_now();
      return;
    }
    for (const KeyInterval& gap :
         catalog::cut_along(ledger_.gaps(), {&baton.keys, 1}, order_.share.keys)) {
      ledger_.offer({{gap}});
    }
  }

  // The loop ends in the tile at `stop`, so no answer for later keys is waited for.
  void note_stop(const Key& stop) {
    if (!stop_ || stop < stop_->key) {
      stop_ = {stop, began_ + kSlowFactor * (env_.now() - began_) + kSlowMargin};
    }
    leave_unread(stop);
  }

  void leave_unread(const Key& from) {
    for (const KeyInterval& gap :
         catalog::cut_along(ledger_.gaps(), order_.share.runs, order_.share.keys)) {
      if (gap.begin < from) continue;
      CW_PROBE("jobs.share_past_a_stop");
      ledger_.offer({{gap, 0, context_.executor.unread_body(gap)}});
    }
  }

  void fail(const Request& request, const Error& error) {
    if (error.code() == ErrorCode::kScratchLost && error.culprit() && route_.recall && is_long()) {
      answer_.losses[error.culprit()] = error.what();
    } else if (!is_transient(error.code())) {
      throw error;
    }
    if (error.code() == ErrorCode::kUnreachable) peers_.lost(request.node);
    note(request, {request.runs.front(), ErrorCode::kUnavailable, error.what()});
  }

  void note(const Request& request, Refusal refusal) {
    const NodeId node = request.node;
    CW_PROBE("jobs.refused");
    unwanted_.failed.insert(node);
    failed_at_[node] = env_.now();
    if (refusal.code == ErrorCode::kTimeout) {
      peers_.shun(node);
      lagged_.insert(node);
    }
    if (refusal.code == ErrorCode::kUnreachable && ++lost_workers_ >= kMostLostWorkers) {
      throw Error(ErrorCode::kLimitExceeded, "{}", refusal.cause);
    }
    if (refusal.code == ErrorCode::kSnapshotExpired) {
      const Epoch snapshot = order_.round->snapshot;
      view_.require_kept(order_.round->table, snapshot);
      view_.layout().require_not_emptied(order_.round->table, refusal.keys, snapshot);
    }
    if (route_.obstacle != nullptr) note_obstacle(refusal, env_.now() - request.sent);
    last_refusal_ = std::move(refusal);
  }

  // The oldest is kept for as long as it lasts.
  void note_obstacle(Refusal refusal, Duration took) {
    std::optional<Obstacle>& known = *route_.obstacle;
    const Time now = env_.now();
    const Time gone = now + kObstacleLifetime + 2 * took;
    if (!known || now >= known->gone) {
      known = {std::move(refusal), now, now, gone};
    } else if (known->refusal.keys.overlaps(refusal.keys)) {
      known = {std::move(refusal), known->since, now, std::max(gone, known->gone)};
    }
  }

  // What is asked again has no ticket, so that a share is not passed around.
  void note_late_requests() {
    if (!late_at_ || env_.now() < *late_at_) return;
    has_late_ = true;
    if (!route_.has_relief || has_instalments_) return;
    const bool is_very_late =
        requests_.size() >= kCrowd && env_.now() - *late_at_ > *late_at_ - began_;
    for (Request& request : requests_) {
      if (!request.open || request.overdue || request.recalled || request.ticket == 0) continue;
      if (!is_very_late && is_keeping_up(request)) continue;
      CW_PROBE("jobs.recalled");
      recall(request);
    }
  }

  void recall(Request& request) {
    request.recalled = env_.now();
    unwanted_.late.insert(request.node);
    recalls_.spawn(route_.recall(request.node, request.ticket));
  }

  void recall_stragglers() {
    if (route_.has_relief || is_job_young() ||
        !stragglers_.are_rest_far_behind(first_requests_, env_.now() - began_, kLeastMovedShare)) {
      return;
    }
    for (Request& request : requests_) {
      if (!request.open || request.recalled || request.ticket == 0) continue;
      CW_PROBE("jobs.straggler_recalled");
      recall(request);
    }
  }

  // Old news says nothing, but among a few nodes neither does being late, unless it is the last.
  bool is_keeping_up(const Request& request) const {
    const CellLoad& load = context_.load;
    // Holders that are all behind would only pass their shares round, and fall further behind.
    if (load.is_behind(request.node, load.usual_backlog()) &&
        route_.has_relief(request.node, request.runs))
      return false;
    const Duration waited = env_.now() - request.sent;
    const bool is_left_alone = !durations_.empty() && durations_.size() + 1 == requests_.size() &&
                               waited > std::ranges::max(durations_) + kLateMargin;
    if (requests_.size() < kCrowd && !is_left_alone) return true;
    return load.has_spoken(request.node, is_left_alone ? waited / kWaitPerNewsAge : waited);
  }

  // Under load all of a crowd wait alike, and pinging them all would only add to the load.
  bool is_worth_a_ping(NodeId node) const {
    const Duration limit = context_.settings.silence_limit;
    if (env_.now() - began_ >= 2 * limit || context_.load.has_fallen_quiet(node, limit / 2)) {
      return true;
    }
    if (requests_.size() < kCrowd) return true;
    return has_late_ && !context_.load.has_spoken(node, limit / 2);
  }

  void check_open_requests() {
    if (env_.now() < next_check_) return;
    next_check_ = env_.now() + peers_.check_interval();
    for (Request& request : requests_) {
      if (!request.open) continue;
      note_silence(request);
      if (request.overdue) continue;
      if (is_held_past_the_stop(request)) {
        CW_PROBE("jobs.asked_up_to_a_stop");
        request.overdue = true;
        plan_now();
        continue;
      }
      if (is_worth_a_ping(request.node)) peers_.check(request.node, request.sent);
      if (peers_.is_silent(request.node)) {
        CW_PROBE("jobs.hedged_silent");
      } else if (is_stuck(request)) {
        CW_PROBE("jobs.hedged_stuck");
      } else if (is_slow(request) && peers_.spend_hedge()) {
        CW_PROBE("jobs.hedged_slow");
        hedged_ = true;
      } else {
        continue;
      }
      request.overdue = true;
      unwanted_.failed.insert(request.node);
      failed_at_[request.node] = env_.now();
      plan_now();
    }
  }

  // A node answers for all its keys at once, and those after another's stop may never end.
  bool is_held_past_the_stop(const Request& request) const {
    return stop_ && env_.now() > stop_->patient_until && is_needed(request) &&
           stop_->key < request.runs.back().begin;
  }

  // It is little work, and its holder has neither done it nor given it back.
  bool is_stuck(const Request& request) const {
    const Duration work = from_seconds(request.predicted_seconds);
    return request.recalled && route_.has_relief && work < kSlowMargin / 2 &&
           env_.now() - *request.recalled > kStuckTime + kSlowFactor * work + allowance() &&
           CW_OPTIMISE("stuck_shares");
  }

  bool is_slow(const Request& request) const {
    const size_t half = (requests_.size() + 1) / 2;
    if (!route_.hedge_slow_nodes || hedged_ || durations_.size() < half) return false;
    // Shares that went to few holders are far from equal.
    const Duration own = from_seconds(request.predicted_seconds * context_.load.pace(request.node));
    return env_.now() - request.sent >
           kSlowFactor * std::max(durations_[half - 1], own) + kSlowMargin + allowance();
  }

  Refusal refusal_of(const KeyInterval& keys) const {
    if (!last_refusal_) return {keys, ErrorCode::kUnavailable, "too few of its holders answer"};
    // Lag is the holder's fault, and should not count against the head that passes it on.
    const bool lags = last_refusal_->code == ErrorCode::kTimeout;
    return {keys, lags ? ErrorCode::kUnavailable : last_refusal_->code, last_refusal_->cause};
  }

  Answer finish() {
    context_.load.compare(std::move(timings_));
    for (const KeyInterval& gap : ledger_.gaps()) {
      answer_.refusals.push_back(refusal_of(gap));
    }
    answer_.dropped += ledger_.dropped();
    answer_.delays = stragglers_.delays();
    answer_.plan_seconds += slowest_plan_;
    const bool must_tile = route_.obstacle != nullptr;
    answer_.tiles = must_tile ? std::move(ledger_).finish() : std::move(ledger_).take_tiles();
    return std::move(answer_);
  }

  Context& context_;
  Env& env_ = context_.env;
  const ClusterView& view_ = context_.view;
  Peers& peers_ = context_.peers;
  Order order_;
  Route route_;
  catalog::Ledger ledger_;
  ResultMemory::Charge charge_{context_.results, order_.round->source.inventory.space};
  Answer answer_;

  std::vector<Request> requests_;  // Numbered as in `replies_`.
  std::vector<Duration> durations_;
  std::vector<CellLoad::Timing> timings_;
  Unwanted unwanted_;
  std::map<NodeId, Time> failed_at_;
  Stragglers stragglers_;
  RunWatch runs_{context_, order_.round, /*is_head=*/route_.recall != nullptr};
  Time next_run_check_;
  Duration longest_lane_{};  // In processor time, behind any one result.
  std::set<NodeId> lagged_;  // Those avoided only until there is nobody else to ask.
  std::optional<Refusal> last_refusal_;
  std::optional<Stop> stop_;
  CriticalPath last_baton_;
  Time began_ = env_.now();
  std::optional<Time> plan_at_ = Time{};
  std::optional<Time> late_at_;
  bool has_late_ = false;
  Time next_check_ = env_.now() + peers_.check_interval();
  Duration backoff_ = kFirstBackoff;
  double even_seconds_ = 0;  // Of the work, for each node of the cell.
  double slowest_plan_ = 0;
  int lost_workers_ = 0;
  bool hedged_ = false;
  bool has_instalments_ = false;  // Each is planned afresh, which evens the holders out.
  size_t first_requests_ = 0;
  bool is_void_ = false;
  Completions<Answer> replies_;
  TaskGroup recalls_;
};

}  // namespace

Task<Answer> gather(Context& context, Order order, Route route) {
  Gathering gathering(context, std::move(order), std::move(route));
  co_return co_await gathering.run();
}

}  // namespace chunkwise::jobs
