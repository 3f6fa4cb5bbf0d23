#include "jobs/scheduling/job_order.h"

#include "base/probe.h"
#include "jobs/scheduling/share_group.h"

namespace chunkwise::jobs {
namespace {

constexpr Duration kHeavyWorkPerCore = 100ms;
// More than once, so that the cores have work while one job waits for the network or its driver.
constexpr size_t kWantsPerCore = 2;
// Jobs of one size each do this part of their work out of turn.
constexpr int kFarHeavier = 16;
// This bounds what a job loses against equal turns.
constexpr int kFarHeavierOfOthers = 6;
constexpr Duration kCheckInterval = 10ms;
// A job's work is remembered for this long between its rounds.
constexpr Duration kRememberedTime = 10s;
// Two estimates that differ by more are not from one clock: the driver's node has rebooted.
constexpr Duration kLongestTransit = 1s;
// Two clocks drift apart by less than one part in this many.
constexpr int kTimePerDrift = 10'000;

// Whether a job lets an older one of its group go first.
bool yields(Duration weight, Duration older_weight, bool is_same_user) {
  return older_weight < (is_same_user ? kFarHeavier : kFarHeavierOfOthers) * weight;
}

Duration work_in_hand(const auto& jobs) {
  Duration sum{};
  for (const auto& [space, job] : jobs) {
    if (!job.claims.empty()) sum += job.work;
  }
  return sum;
}

}  // namespace

JobOrder::Claim::Claim(JobOrder& order, Part part, exchange::SpaceId space, const std::string& user,
                       Start began)
    : order_(order),
      part_(part),
      space_(space),
      job_(order.jobs_.try_emplace(space, user, began.at_driver).first->second),
      crowd_count_(order.crowding_.count(user)) {
  order.note_start(space.driver, began);
  if (job_.claims.empty()) ++order.jobs_of_[job_.user];
  job_.claims.push_back(this);
  if (auto rested = order.resting_.extract(space)) {
    job_.work += rested.mapped().work;
    job_.stay += rested.mapped().stay;
    job_.departure = rested.mapped().departure;
  }
  order.departures_.take_back(std::exchange(job_.departure, 0));
  job_.is_answered = false;
}

JobOrder::Claim::~Claim() {
  job_.claims.remove(this);
  job_.last_seen = order_.env_.now();
  if (part_ == Part::kShare) job_.stay += job_.last_seen - made_;
  if (!job_.claims.empty()) return;
  if (--order_.jobs_of_.at(job_.user) == 0) order_.jobs_of_.erase(job_.user);
  if (job_.is_answered)
    job_.departure = order_.departures_.note(began(), job_.stay, is_heavy(),
                                             {job_.work, work_in_hand(order_.jobs_)});
  if (part_ == Part::kDriver || !is_heavy()) {
    if (part_ == Part::kShare) order_.rest(space_, job_);
    order_.jobs_.erase(space_);
  } else if (order_.tasks_.empty()) {
    order_.tasks_.spawn(order_.keep_reconsidering());
  }
}

void JobOrder::Claim::want(size_t cores, Duration work_ahead) {
  const bool has_changed = std::exchange(cores_, cores) != cores;
  work_ahead_ = work_ahead;
  if (!is_heavy()) return;
  if (has_changed) order_.reconsider();
  if (order_.tasks_.empty()) order_.tasks_.spawn(order_.keep_reconsidering());
}

void JobOrder::Claim::add_work(Duration work) {
  job_.work += work;
  if (part_ == Part::kShare) job_.last_piece = order_.env_.now();
}

bool JobOrder::Claim::is_heavy() const {
  return job_.weight() > order_.heavy_work();
}

bool JobOrder::Claim::is_held() const {
  return job_.is_held;
}

Duration JobOrder::Claim::work() const {
  return job_.work;
}

std::optional<Forecast> JobOrder::Claim::forecast(Duration standstill) const {
  if (order_.env_.now() - job_.last_piece < standstill) return std::nullopt;
  const Duration weight = std::max(job_.weight(), order_.heavy_work());
  const auto is_share = [](const Claim* claim) { return claim->part_ == Part::kShare; };
  const size_t group = order_.group_of(job_);
  Departures::Queue queue{began()};
  Departures::Queue of_heavy{began(), /*is_of_heavy_jobs=*/true};
  for (const auto& [space, other] : order_.jobs_) {
    const Time other_began = order_.began(space, other);
    if (std::ranges::none_of(other.claims, is_share) || order_.group_of(other) != group) continue;
    if (other_began >= queue.job_began) {
      queue.behind.push_back(other_began);
      continue;
    }
    if (other.is_held && !job_.is_held) continue;
    if (!yields(weight, other.weight(), other.user == job_.user)) continue;
    queue.ahead.push_back(other_began);
    if (other.is_held) of_heavy.ahead.push_back(other_began);
  }
  of_heavy.behind = queue.behind;
  queue.work_in_hand = of_heavy.work_in_hand = work_in_hand(order_.jobs_);
  const Departures& departures = order_.departures_;
  return std::ranges::max(departures.forecast(queue), departures.forecast(of_heavy), {},
                          [](const auto& each) { return each ? each->wait : Duration{}; });
}

Task<> JobOrder::Claim::wait() {
  CW_PROBE("jobs.held_behind_older");
  co_await job_.released.wait();
}

void JobOrder::rest(exchange::SpaceId space, const Job& job) {
  const Time now = env_.now();
  resting_[space] = {job.work, job.stay, now, job.departure};
  if (now - swept_ < kRememberedTime) return;
  swept_ = now;
  std::erase_if(resting_,
                [&](const auto& entry) { return now - entry.second.since > kRememberedTime; });
}

void JobOrder::stir() {
  for (auto& [space, job] : jobs_) {
    job.released.wake_all();
  }
}

Duration JobOrder::Job::weight() const {
  Duration sum = work;
  for (const Claim* claim : claims) {
    sum += claim->work_ahead_;
  }
  return sum;
}

// The quickest order gives the truest offset. If each job were dated by its own order, each holder
// would favour others among those that came together, and a job ends only with its last holder.
void JobOrder::note_start(NodeId driver, Start began) {
  const Offset seen{began.here - began.at_driver, env_.now()};
  Offset& known = offsets_.try_emplace(driver, seen).first->second;
  const Duration drifted = known.lead + (seen.updated - known.updated) / kTimePerDrift;
  known = {seen.lead - drifted > kLongestTransit ? seen.lead : std::min(seen.lead, drifted),
           seen.updated};
}

Time JobOrder::began(exchange::SpaceId space, const Job& job) const {
  return job.began_at_driver + offsets_.at(space.driver).lead;
}

size_t JobOrder::group_of(const Job& job) const {
  const auto found = jobs_of_.find(job.user);
  return share_group(found == jobs_of_.end() ? 0 : found->second);
}

Duration JobOrder::heavy_work() const {
  return kHeavyWorkPerCore * cores_;
}

void JobOrder::reconsider() {
  struct Heavy {
    Job* job;
    exchange::SpaceId space;
    Duration weight;
    size_t cores;
    size_t group;
    Time began;
  };
  std::vector<Heavy> heavy;
  const auto release = [](Job& job) {
    if (std::exchange(job.is_held, false)) job.released.wake_all();
  };
  for (auto& [space, job] : jobs_) {
    if (job.weight() <= heavy_work()) {
      release(job);
      continue;
    }
    size_t cores = is_exchanging_(space) ? cores_ : 0;
    for (const Claim* claim : job.claims) {
      cores += claim->cores_;
    }
    heavy.push_back(
        {&job, space, job.weight(), std::min(cores, cores_), group_of(job), began(space, job)});
  }
  std::ranges::sort(heavy, {}, [](const Heavy& each) { return std::pair(each.began, each.space); });
  std::vector<Heavy> running;
  for (const Heavy& next : heavy) {
    Job& job = *next.job;
    size_t cores_ahead = 0;
    for (const Heavy& older : running) {
      const bool is_rival = older.group == next.group &&
                            yields(next.weight, older.weight, older.job->user == job.user);
      cores_ahead += is_rival ? older.cores : 0;
    }
    if (cores_ahead >= kWantsPerCore * cores_) {
      job.is_held = true;
    } else {
      release(job);
      if (next.cores > 0) running.push_back(next);
    }
    // Rounds that wait their turn flood nobody, and must not put their user's light jobs in the
    // background.
    for (Claim* claim : job.claims) {
      if (claim->cores_ == 0 || (job.is_held && claim->part_ == Part::kShare)) {
        claim->crowd_count_.reset();
      } else if (!claim->crowd_count_) {
        claim->crowd_count_ = crowding_.count(job.user);
      }
    }
  }
}

Task<> JobOrder::keep_reconsidering() {
  while (!jobs_.empty()) {
    co_await env_.sleep(kCheckInterval);
    std::erase_if(jobs_, [&](const auto& entry) {
      return entry.second.claims.empty() && env_.now() - entry.second.last_seen > kRememberedTime;
    });
    reconsider();
  }
}

}  // namespace chunkwise::jobs
