// Owns tasks that run side by side, and cancels them when it is destroyed. Declare it as the last
// member, so that its tasks go before the state that they use. For one node's thread only.
#pragma once

#include "io/scheduler.h"
#include "io/task.h"

namespace chunkwise {

// That of the running task.
Priority current_priority();

class TaskGroup {
 public:
  TaskGroup() = default;
  explicit TaskGroup(Priority priority) : priority_(priority) {}
  ~TaskGroup() { cancel(); }

  // `work` is a Task<> or a lambda that returns one. It starts after the caller next suspends. An
  // exception that escapes from it stops the node: catch those that you expect.
  template <class Work>
  void spawn(Work work) {
    start(as_task(std::move(work)));
  }

  // Destroys every task, newest first; the group can be used again. If the caller is one of them,
  // it runs on to its next suspension and is destroyed there.
  void cancel();

  // Waits until the group is empty.
  Task<> join();

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

 private:
  friend struct Fiber;
  void start(Task<> task);

  Priority priority_ = Priority::kNormal;
  WaitLink fibers_;
  size_t size_ = 0;
  WaitList emptied_;
};

}  // namespace chunkwise
