#include "io/task_group.h"

#include <memory>

#include "io/fiber.h"

namespace chunkwise {

Fiber::Fiber(TaskGroup& owner, Task<> work)
    : group(&owner),
      scheduler(Scheduler::current()),
      priority(owner.priority_),
      task(std::move(work)),
      root(task.await_suspend(std::noop_coroutine())) {}

Fiber*& Fiber::running() {
  thread_local Fiber* fiber = nullptr;
  return fiber;
}

void Fiber::resume(std::coroutine_handle<> handle) {
  CW_CHECK(running() == nullptr);
  running() = this;
  handle.resume();
  running() = nullptr;
  if (group != nullptr && !root.done()) return;

  const std::unique_ptr<Fiber> self(this);
  if (group != nullptr) leave_group();
  if (root.done()) task.await_resume();
}

void Fiber::leave_group() {
  unlink();
  if (--group->size_ == 0) group->emptied_.wake_all();
  group = nullptr;
}

Priority current_priority() {
  return Fiber::running() != nullptr ? Fiber::running()->priority : Priority::kNormal;
}

void TaskGroup::start(Task<> task) {
  auto* fiber = new Fiber(*this, std::move(task));
  fiber->move_before(*fibers_.next());
  ++size_;
  fiber->start.handle_ = fiber->root;
  fiber->start.fiber_ = fiber;
  fiber->start.wake();
}

void TaskGroup::cancel() {
  while (!fibers_.alone()) {
    auto* fiber = static_cast<Fiber*>(fibers_.next());
    fiber->leave_group();
    if (fiber != Fiber::running()) delete fiber;
  }
}

Task<> TaskGroup::join() {
  while (!empty()) {
    co_await emptied_.wait();
  }
}

}  // namespace chunkwise
