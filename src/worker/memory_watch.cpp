#include "worker/memory_watch.h"

#include "base/probe.h"
#include "frontend/memory_alarm.h"

namespace chunkwise::worker {
namespace {

// A process fills about ten megabytes of new memory in this time.
constexpr Duration kCheckInterval = 10ms;
// A driver gets this long to say which variable is too large.
constexpr Duration kTimeToExplain = 3s;

}  // namespace

MemoryWatch::Seat::Seat(MemoryWatch& watch, JobMemory job, Role role)
    : watch_(watch), job_(std::move(job)), role_(role) {
  watch_.jobs_[job_.space].seats.push_back(this);
  if (watch_.tasks_.empty()) watch_.tasks_.spawn(watch_.watch());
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
}

void MemoryWatch::Seat::leave() {
  child_ = nullptr;
  if (!std::exchange(has_turn_, false)) return;
  Job& job = watch_.jobs_.at(job_.space);
  --job.pieces;
  job.turn_ended.wake_all();
}

Error MemoryWatch::too_large() const {
  return {ErrorCode::kOutOfMemory,
          "the job needs more than job_memory_bytes ({} MiB) on node {}; keep less, or raise it",
          limit_ >> 20, env_.address()};
}

Task<> MemoryWatch::watch() {
  while (!jobs_.empty()) {
    co_await env_.sleep(kCheckInterval);
    for (auto& [space, job] : jobs_) {
      check(job);
    }
  }
}

void MemoryWatch::check(Job& job) const {
  uint64_t in_node = 0;
  uint64_t in_processes = 0;
  size_t workers = 0;
  Seat* victim = nullptr;
  std::pair<bool, uint64_t> largest;
  for (Seat* seat : job.seats) {
    in_node = std::max(in_node, seat->job_.in_node());
    if (seat->child_ == nullptr) continue;
    if (seat->verdict_ != Verdict::kNone) {
      if (env_.now() - seat->judged_ > kTimeToExplain) seat->child_->kill();
      continue;
    }
    const std::pair size(seat->role_ == Role::kWorker, seat->child_->private_bytes());
    in_processes += size.second;
    workers += size.first ? 1 : 0;
    if (victim == nullptr || size > largest) std::tie(victim, largest) = std::pair(seat, size);
  }
  const uint64_t used = in_node + in_processes;
  if (fit_idle) fit_idle(job.seats.front()->job_.space, limit_ - std::min(limit_, used));
  if (victim == nullptr || used <= limit_) return;
  const bool hopeful = workers > 1 || (workers == 1 && !victim->fresh_);
  if (hopeful) CW_PROBE("worker.evicted");
  job.most_pieces = std::max<size_t>(workers / 2, 1);
  victim->verdict_ = hopeful ? Verdict::kRunAgain : Verdict::kTooLarge;
  victim->judged_ = env_.now();
  victim->child_->kill(victim->role_ == Role::kDriver ? kMemoryAlarmSignal : SIGKILL);
}

}  // namespace chunkwise::worker
