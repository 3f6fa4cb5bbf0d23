// Waits for the operating system on behalf of one scheduler. For one thread, except `post`.
#pragma once

#include <functional>
#include <memory>

#include "io/scheduler.h"
#include "io/task.h"

namespace chunkwise {

class Reactor {
 public:
  struct Impl;

  Reactor();
  ~Reactor();

  // Runs the scheduler's tasks until `main` ends. Throws what escapes from any of them.
  void run(Scheduler& scheduler, Task<> main);

  // Calls `action` on the reactor's thread. Any thread may post.
  void post(std::function<void()> action);

  enum class Readiness : uint8_t { kRead, kWrite };
  Task<> wait(int descriptor, Readiness readiness);

  // Takes over SIGTERM and SIGINT at once, and until the task is destroyed. It ends at the first.
  Task<> wait_for_stop_signal();
  // Calls `action` at each SIGHUP, for ever.
  Task<> on_each_hangup(std::function<void()> action);

  // The most processor time that the thread has spent between two looks at its sockets and timers.
  // Time in which it waited for a core does not count. It may be a millisecond too high.
  Duration longest_stall() const { return longest_stall_; }

  Impl& impl() { return *impl_; }

 private:
  std::unique_ptr<Impl> impl_;
  Duration longest_stall_{};
};

// For programs that are not nodes.
class SteadyScheduler final : public Scheduler {
 public:
  Time now() const override { return std::chrono::steady_clock::now(); }

 private:
  void on_new_work() override {}
};

}  // namespace chunkwise
