// A spawned task with the tasks that it awaits: the unit that a scheduler runs. Private to src/io.
#pragma once

#include "io/task_group.h"

namespace chunkwise {

struct Fiber : WaitLink {
  Fiber(TaskGroup& owner, Task<> work);

  // The fiber that this thread is running, if any.
  static Fiber*& running();

  // Runs until the next suspension, and deletes the fiber if that was its end. Throws what escaped.
  void resume(std::coroutine_handle<> handle);
  void leave_group();

  TaskGroup* group;  // Null once cancelled.
  Scheduler& scheduler;
  Priority priority;
  Task<> task;
  std::coroutine_handle<> root;
  Waiter start;
};

}  // namespace chunkwise
