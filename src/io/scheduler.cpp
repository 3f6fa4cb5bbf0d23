#include "io/scheduler.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "io/fiber.h"

namespace chunkwise {
namespace {

// After this many, or this long, sockets and timers get their turn.
constexpr Duration kTurnLength = 500us;
constexpr int kResumptionsPerTurn = 256;

thread_local Scheduler* current_scheduler = nullptr;

}  // namespace

void Waiter::park(std::coroutine_handle<> handle) {
  CW_CHECK(Fiber::running() != nullptr);
  handle_ = handle;
  fiber_ = Fiber::running();
}

void Waiter::wake() {
  move_before(fiber_->scheduler.ready(fiber_->priority));
  fiber_->scheduler.notify();
}

Scheduler::Sleep::~Sleep() {
  if (timer_) scheduler_.timers_.erase(*timer_);
}

void Scheduler::Sleep::await_suspend(std::coroutine_handle<> handle) {
  waiter_.park(handle);
  timer_ = scheduler_.timers_.emplace(deadline_, this);
  scheduler_.notify();
}

void Scheduler::Sleep::interrupt() {
  if (!timer_) return;
  scheduler_.timers_.erase(*timer_);
  timer_.reset();
  waiter_.wake();
}

Scheduler::Scope::Scope(Scheduler& scheduler)
    : outer_(std::exchange(current_scheduler, &scheduler)) {}

Scheduler::Scope::~Scope() {
  current_scheduler = outer_;
}

Scheduler::~Scheduler() {
  for (auto& [deadline, sleep] : timers_) {
    sleep->timer_.reset();
  }
}

Scheduler& Scheduler::current() {
  CW_CHECK(current_scheduler != nullptr);
  return *current_scheduler;
}

void Scheduler::run_turn() {
  const Scope scope(*this);
  in_turn_ = true;
  const absl::Cleanup end_turn = [this] { in_turn_ = false; };

  const Time time = now();
  while (!timers_.empty() && timers_.begin()->first <= time) {
    timers_.begin()->second->interrupt();
  }
  // Every turn runs at least one normal task, so urgent ones cannot starve them.
  int urgent_left = kResumptionsPerTurn;
  for (int normal = 0; normal < kResumptionsPerTurn; ++normal) {
    for (; urgent_left > 0 && !ready(Priority::kUrgent).alone(); --urgent_left) {
      resume_first(Priority::kUrgent);
    }
    if (ready(Priority::kNormal).alone() || (normal > 0 && now() - time > kTurnLength)) break;
    resume_first(Priority::kNormal);
  }
}

void Scheduler::resume_first(Priority priority) {
  auto* waiter = static_cast<Waiter*>(ready(priority).next());
  waiter->unlink();
  waiter->fiber_->resume(waiter->handle_);
}

std::optional<Time> Scheduler::next_turn() const {
  if (!std::ranges::all_of(ready_, &WaitLink::alone)) return now();
  if (timers_.empty()) return std::nullopt;
  return timers_.begin()->first;
}

void Scheduler::notify() {
  if (!in_turn_) on_new_work();
}

}  // namespace chunkwise
