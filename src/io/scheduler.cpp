#include "io/scheduler.h"

#include <absl/cleanup/cleanup.h>

#include "io/fiber.h"

namespace chunkwise {
namespace {

// After this many, sockets and timers get their turn.
constexpr int kResumptionsPerTurn = 256;

thread_local Scheduler* current_scheduler = nullptr;

}  // namespace

void Waiter::park(std::coroutine_handle<> handle) {
  CW_CHECK(Fiber::running() != nullptr);
  handle_ = handle;
  fiber_ = Fiber::running();
}

void Waiter::wake() {
  move_before(fiber_->scheduler.ready_);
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
  for (int i = 0; i < kResumptionsPerTurn && !ready_.alone(); ++i) {
    auto* waiter = static_cast<Waiter*>(ready_.next());
    waiter->unlink();
    waiter->fiber_->resume(waiter->handle_);
  }
}

std::optional<Time> Scheduler::next_turn() const {
  if (!ready_.alone()) return now();
  if (timers_.empty()) return std::nullopt;
  return timers_.begin()->first;
}

void Scheduler::notify() {
  if (!in_turn_) on_new_work();
}

}  // namespace chunkwise
