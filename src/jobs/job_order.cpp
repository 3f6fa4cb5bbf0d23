#include "jobs/job_order.h"

#include "base/probe.h"

namespace chunkwise::jobs {
namespace {

constexpr Duration kHeavyWorkPerCore = 100ms;
// More than once, so that the cores have work while one job waits for the network or its driver.
constexpr size_t kWantsPerCore = 2;
// Jobs of one size each do this part of their work out of turn.
constexpr int kFarHeavier = 16;
constexpr Duration kCheckInterval = 10ms;
// A job's work is remembered for this long between its rounds.
constexpr Duration kRememberedTime = 10s;
// Two estimates that differ by more are not from one clock: the driver's node has rebooted.
constexpr Duration kLongestTransit = 1s;

}  // namespace

JobOrder::Claim::Claim(JobOrder& order, Part part, exchange::SpaceId space, const std::string& user,
                       Start began)
    : order_(order),
      part_(part),
      space_(space),
      job_(order.jobs_.try_emplace(space, user, order.in_step(space.driver, began)).first->second),
      crowd_count_(order.crowding_.count(user)) {
  job_.claims.push_back(this);
  if (auto rested = order.resting_.extract(space)) job_.work += rested.mapped().work;
}

JobOrder::Claim::~Claim() {
  job_.claims.remove(this);
  job_.last_seen = order_.env_.now();
  if (!job_.claims.empty()) return;
  if (part_ == Part::kDriver || !is_heavy()) {
    if (part_ == Part::kShare) order_.rest(space_, job_.work);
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

Task<> JobOrder::Claim::wait() {
  CW_PROBE("jobs.held_behind_older");
  co_await job_.released.wait();
}

void JobOrder::rest(exchange::SpaceId space, Duration work) {
  const Time now = env_.now();
  resting_[space] = {work, now};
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

// The jobs of one driver's node keep their order. Otherwise each holder would favour others among
// those that came together, and a job ends only with its last holder.
JobOrder::Start JobOrder::in_step(NodeId driver, Start began) const {
  const auto fellow = jobs_.lower_bound({driver});
  if (fellow == jobs_.end() || fellow->first.driver != driver) return began;
  const Start& known = fellow->second.began;
  const Time here = known.here + (began.at_driver - known.at_driver);
  if (std::chrono::abs(here - began.here) < kLongestTransit) began.here = here;
  return began;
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
    heavy.push_back({&job, space, job.weight(), std::min(cores, cores_)});
  }
  std::ranges::sort(heavy, {},
                    [](const Heavy& each) { return std::pair(each.job->began.here, each.space); });
  std::vector<Heavy> running;
  for (const Heavy& next : heavy) {
    Job& job = *next.job;
    size_t cores_ahead = 0;
    for (const Heavy& older : running) {
      const bool is_rival = older.job->user == job.user && older.weight < kFarHeavier * next.weight;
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
