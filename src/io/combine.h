// Running tasks side by side: timeouts, joins, quorums and hedges. "Work" is a Task, a Future or a
// lambda that returns one. Work that is no longer wanted is cancelled. For one node's thread only.
#pragma once

#include <deque>
#include <vector>

#include "io/future.h"
#include "io/task_group.h"

namespace chunkwise {

// Runs work and hands back each result as it finishes. Destroying it cancels the rest.
template <class T = void>
class Completions {
 public:
  struct Completion {
    size_t index;  // Counts calls of add, from 0.
    Result<T> result;
  };

  template <class Work>
  size_t add(Work work) {
    ++pending_;
    group_.spawn(run(added_, as_task(std::move(work))));
    return added_++;
  }

  // Added, and not yet handed back.
  size_t pending() const { return pending_; }

  // With nothing pending, this waits for another task to add something.
  Task<Completion> next() {
    while (finished_.empty()) {
      co_await changed_.wait();
    }
    co_return take();
  }

  // None if `deadline` comes first. No result is lost.
  Task<std::optional<Completion>> next_until(Time deadline) {
    Scheduler& scheduler = Scheduler::current();
    TaskGroup alarm(current_priority());
    if (finished_.empty()) alarm.spawn(wake_at(deadline));
    while (finished_.empty() && scheduler.now() < deadline) {
      co_await changed_.wait();
    }
    if (finished_.empty()) co_return std::nullopt;
    co_return take();
  }
  Task<std::optional<Completion>> next_within(Duration timeout) {
    return next_until(Scheduler::current().now() + timeout);
  }

 private:
  Task<> run(size_t index, Task<T> task) {
    Result<T> result = co_await task.outcome();
    finished_.push_back({index, std::move(result)});
    changed_.wake_all();
  }
  Task<> wake_at(Time deadline) {
    co_await Scheduler::Sleep(Scheduler::current(), deadline);
    changed_.wake_all();
  }
  Completion take() {
    Completion completion = std::move(finished_.front());
    finished_.pop_front();
    --pending_;
    return completion;
  }

  size_t added_ = 0;
  size_t pending_ = 0;
  std::deque<Completion> finished_;
  WaitList changed_;
  TaskGroup group_{current_priority()};
};

// The work's value, or None if `deadline` came first. For void work the value is std::monostate,
// so `if (co_await until(deadline, signal.wait()))` reads well.
template <class Work>
Task<std::optional<typename Result<ValueOf<Work>>::Stored>> until(Time deadline, Work work) {
  Completions<ValueOf<Work>> completions;
  completions.add(std::move(work));
  auto completion = co_await completions.next_until(deadline);
  if (!completion) co_return std::nullopt;
  co_return std::move(completion->result.value());
}

template <class Work>
auto within(Duration timeout, Work work) {
  return until(Scheduler::current().now() + timeout, std::move(work));
}

// Throws kTimeout if the work has not finished in time.
template <class Work>
Task<ValueOf<Work>> with_timeout(Duration timeout, Work work) {
  auto value = co_await within(timeout, std::move(work));
  if (!value) throw Error(ErrorCode::kTimeout, "no answer within {:.3g} s", to_seconds(timeout));
  co_return static_cast<ValueOf<Work>>(std::move(*value));
}

// The values, in the order of `tasks`. The first failure is thrown, and cancels the others.
template <class T>
Task<std::vector<T>> when_all(std::vector<Task<T>> tasks) {
  Completions<T> completions;
  for (Task<T>& task : tasks) {
    completions.add(std::move(task));
  }
  std::vector<std::optional<T>> slots(tasks.size());
  while (completions.pending() > 0) {
    auto completion = co_await completions.next();
    slots[completion.index].emplace(completion.result.take());
  }
  std::vector<T> values;
  values.reserve(slots.size());
  for (std::optional<T>& slot : slots) {
    values.push_back(std::move(*slot));
  }
  co_return values;
}

Task<> when_all(std::vector<Task<>> tasks);

}  // namespace chunkwise
