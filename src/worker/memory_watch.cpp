#include "worker/memory_watch.h"

#include <unistd.h>

#include "base/probe.h"
#include "frontend/memory_signal.h"
#include "worker/heap.h"

namespace chunkwise::worker {
namespace {

// A process fills about ten megabytes of new memory in this time.
constexpr Duration kCheckInterval = 10ms;
// A driver gets this long to say which variable is too large.
constexpr Duration kTimeToExplain = 3s;
// For idle processes, and for a node that runs no job.
constexpr Duration kIdleInterval = 200ms;
// A job is large if it has this part of node_memory_bytes.
constexpr uint64_t kLargeDivisor = 32;
// The memory of a job that has ended takes a moment to come back.
constexpr Duration kRivalLingers = 1s;
// If the node itself keeps too much for this long, it is not merely flushing or freeing.
constexpr Duration kLongestWaitAlone = 4s;
// Each round tells a holder its job's age anew.
constexpr Duration kErrorOfAge = 500ms;
constexpr size_t kSmallJobsSpared = 2;

}  // namespace

MemoryWatch::Seat::Seat(MemoryWatch& watch, JobMemory job, Role role)
    : watch_(watch), job_(std::move(job)), role_(role) {
  Job& known = watch_.jobs_[job_.space];
  if (known.seats.empty()) known.rival_seen = watch_.large_job_seen_;
  known.seats.push_back(this);
  watch_.job_came_.notify();
}

MemoryWatch::Seat::~Seat() {
  leave();
  Job& job = watch_.jobs_.at(job_.space);
  job.seats.remove(this);
  if (job.seats.empty()) watch_.jobs_.erase(job_.space);
}

Task<> MemoryWatch::Seat::wait_for_turn() {
  Job& job = watch_.jobs_.at(job_.space);
  while (job.pieces >= job.most_pieces) {
    co_await job.turn_ended.wait();
  }
  ++job.pieces;
  has_turn_ = true;
}

void MemoryWatch::Seat::take(Nursery::Child& child, bool fresh) {
  child_ = &child;
  fresh_ = fresh;
  verdict_ = Verdict::kNone;
  lacked_room_ = false;
}

std::string MemoryWatch::Seat::remark() const {
  if (!lacked_room_) return "";
  return fmt::format("; also, node {} had no more of its node_memory_bytes ({} MiB) to give it",
                     watch_.env_.address(), watch_.env_.memory().limit() >> 20);
}

void MemoryWatch::Seat::leave() {
  child_ = nullptr;
  if (!std::exchange(has_turn_, false)) return;
  Job& job = watch_.jobs_.at(job_.space);
  --job.pieces;
  job.turn_ended.wake_all();
}

MemoryWatch::MemoryWatch(Env& env, Nursery& nursery, uint64_t job_limit, Spares spares)
    : env_(env),
      nursery_(nursery),
      job_limit_(job_limit),
      spares_(std::move(spares)),
      own_sizes_(open_sizes(getpid())) {
  tasks_.spawn(watch());
  tasks_.spawn(release_when_tight());
}

Error MemoryWatch::too_large(std::string_view remark) const {
  return {ErrorCode::kOutOfMemory,
          "the job needs more than job_memory_bytes ({} MiB) on node {}; keep less, or raise it{}",
          job_limit_ >> 20, env_.address(), remark};
}

Error MemoryWatch::crowded_out() const {
  return {ErrorCode::kCrowdedOut, "node {} had too little of its node_memory_bytes ({} MiB) left",
          env_.address(), env_.memory().limit() >> 20};
}

Task<> MemoryWatch::watch() {
  while (true) {
    if (is_quiet()) co_await within(kIdleInterval, job_came_.wait());
    co_await env_.sleep(env_.memory().is_tight() ? kCheckInterval / 2 : kCheckInterval);
    if (env_.now() - looked_around_ >= kIdleInterval) {
      looked_around_ = env_.now();
      nursery_.measure_all();
    }
    check_jobs();
    check_node();
    allow_growth();
    keep_freed_memory(time_to_keep_freed());
  }
}

// Large writes free memory as fast as they take it. Keeping none makes every free a system call.
std::chrono::milliseconds MemoryWatch::time_to_keep_freed() const {
  const MemoryBudget& budget = env_.memory();
  if (own_bytes_ > budget.limit() / 2) return 0ms;
  return own_bytes_ > budget.limit() / 4 || budget.is_tight() ? 50ms : kUsualKeeping;
}

bool MemoryWatch::is_quiet() const {
  return jobs_.empty() && env_.memory().reserved() == 0 && time_to_keep_freed() == kUsualKeeping;
}

// On another thread, as giving a gigabyte back to the system takes a good part of a second.
Task<> MemoryWatch::release_when_tight() {
  while (true) {
    co_await env_.sleep(kIdleInterval);
    if (env_.memory().is_tight()) co_await env_.offload(release_freed_memory, Haste::kWrite);
  }
}

void MemoryWatch::measure(Job& job) const {
  job.bytes = job.memory().in_node();
  job.workers = 0;
  job.largest = nullptr;
  std::pair<bool, uint64_t> largest;
  for (Seat* seat : job.seats) {
    if (seat->child_ == nullptr) continue;
    seat->child_->measure();
    if (seat->verdict_ != Verdict::kNone) continue;
    const std::pair size(seat->role_ == Role::kWorker, seat->child_->private_bytes());
    job.bytes += size.second;
    job.workers += size.first ? 1 : 0;
    if (job.largest == nullptr || size > largest) {
      std::tie(job.largest, largest) = std::pair(seat, size);
    }
  }
}

uint64_t MemoryWatch::measure_node() {
  own_bytes_ = private_bytes_in(own_sizes_);
  const uint64_t bytes =
      own_bytes_ + shared_image_bytes() + spares_.shared_bytes() + nursery_.resident_bytes();
  env_.memory().note_use(bytes);
  return bytes;
}

bool MemoryWatch::is_large(const Job& job) const {
  return job.bytes > env_.memory().limit() / kLargeDivisor;
}

void MemoryWatch::check_jobs() {
  size_t large = 0;
  for (auto& [space, job] : jobs_) {
    measure(job);
    spares_.fit_job(space, job_limit_ - std::min(job_limit_, job.bytes));
    if (job.largest != nullptr && job.bytes > job_limit_) {
      condemn_largest(job, /*is_crowded_out=*/false);
    }
    large += is_large(job) ? 1 : 0;
  }
  if (large > 0) large_job_seen_ = env_.now();
  for (auto& [space, job] : jobs_) {
    if (large > (is_large(job) ? 1 : 0)) job.rival_seen = env_.now();
  }
}

void MemoryWatch::check_node() {
  const MemoryBudget& budget = env_.memory();
  const uint64_t before = budget.used();
  uint64_t used = measure_node();
  const uint64_t growth = std::min(used - std::min(used, before), budget.limit() / 8);
  if (budget.is_tight()) {
    nursery_.measure_all();
    const uint64_t living = measure_node() - nursery_.dying_bytes();
    if (living > budget.tight_bytes()) spares_.shed(living - budget.tight_bytes());
    used = measure_node();
  }
  // It must not be full at the next check either.
  uint64_t staying = used - nursery_.dying_bytes() + growth;
  for (const auto& [space, job] : jobs_) {
    for (const Seat* seat : job.seats) {
      if (seat->child_ == nullptr || seat->verdict_ == Verdict::kNone) continue;
      const bool is_overdue = env_.now() - seat->judged_ > kTimeToExplain ||
                              used > (budget.full_bytes() + budget.limit()) / 2;
      if (is_overdue) seat->child_->kill();
      staying -= std::min(staying, seat->child_->resident_bytes());
    }
  }
  while (staying > budget.full_bytes()) {
    Job* const victim = choose_victim();
    if (victim == nullptr) break;
    const bool fails = is_alone(*victim);
    // It fails for what it has, and not for what it may take.
    if (fails && staying - std::min(staying, growth) <= budget.full_bytes()) break;
    staying -= std::min(staying, victim->largest->child_->resident_bytes());
    victim->largest->lacked_room_ = fails;
    condemn_largest(*victim, /*is_crowded_out=*/!fails);
  }
}

bool MemoryWatch::is_alone(const Job& job) {
  const MemoryBudget& budget = env_.memory();
  const uint64_t little = budget.limit() / kLargeDivisor;
  const Time now = env_.now();
  if (budget.reserved() + budget.yielding() >= little || now - job.rival_seen <= kRivalLingers)
    return false;
  if (job.bytes > budget.limit() / 3) return true;
  // Other jobs may have rows or results here, and no process.
  const JobMemory& memory = job.memory();
  if (!is_large(job) || memory.of_all_in_node() >= memory.in_node() + little) return false;
  if (abs(std::exchange(lone_job_, memory.began) - memory.began) > kErrorOfAge) lone_since_ = now;
  return now - lone_since_ > kLongestWaitAlone;
}

// Half of the room, as the last allowances still hold between a measurement and this.
void MemoryWatch::allow_growth() {
  const MemoryBudget& budget = env_.memory();
  const uint64_t room = budget.full_bytes() - std::min(budget.full_bytes(), budget.used());
  // Each allowance lets a process run for a tick, however small it is.
  if (room > 0 || !nursery_.is_killing()) nursery_.allow_growth(room / 2);
}

MemoryWatch::Job* MemoryWatch::choose_victim() {
  std::vector<Job*> large;
  std::vector<Job*> small;
  for (auto& [space, job] : jobs_) {
    if (job.largest == nullptr) continue;
    (is_large(job) ? large : small).push_back(&job);
  }
  const auto began = [](const Job* job) { return job->memory().began; };
  if (large.size() > 1) return std::ranges::max(large, {}, began);
  if (small.size() > kSmallJobsSpared) {
    // The very youngest may be a short job that is about to end.
    std::ranges::sort(small, std::greater(), began);
    return small[kSmallJobsSpared];
  }
  return large.empty() ? nullptr : large.front();
}

void MemoryWatch::condemn_largest(Job& job, bool is_crowded_out) const {
  Seat& victim = *job.largest;
  const bool hopeful = job.workers > 1 || (job.workers == 1 && !victim.fresh_);
  if (is_crowded_out) CW_PROBE("worker.crowded_out");
  if (!is_crowded_out && hopeful) CW_PROBE("worker.evicted");
  job.most_pieces = std::max<size_t>(job.workers / 2, 1);
  victim.verdict_ = is_crowded_out ? Verdict::kCrowdedOut
                    : hopeful      ? Verdict::kRunAgain
                                   : Verdict::kTooLarge;
  victim.judged_ = env_.now();
  const bool may_explain = victim.role_ == Role::kDriver && !is_crowded_out;
  victim.child_->kill(may_explain ? kMemoryAlarmSignal : SIGKILL);
  measure(job);
}

}  // namespace chunkwise::worker
