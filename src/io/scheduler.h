// Runs one node's coroutines, on one thread. Protocol code does not use this file directly.
//
// A suspended coroutine is known to the world only through a Waiter inside its own frame, which
// unlinks itself when destroyed. So destroying a frame cancels it, wherever it was waiting. Waking
// never runs a coroutine on the spot: it moves the Waiter to its scheduler's queue.
#pragma once

#include <array>
#include <coroutine>
#include <map>
#include <optional>

#include "io/clock.h"

namespace chunkwise {

class Scheduler;
struct Fiber;  // A spawned task, with the tasks that it awaits.

// Urgent tasks run ahead of others that are ready. It is for short work whose delay would pass for
// a failure, such as heartbeats.
enum class Priority : uint8_t { kNormal, kUrgent };

// A node of a circular list.
class WaitLink {
 public:
  WaitLink() = default;
  WaitLink(const WaitLink&) = delete;
  WaitLink& operator=(const WaitLink&) = delete;
  ~WaitLink() { unlink(); }

  bool alone() const { return next_ == this; }
  WaitLink* next() const { return next_; }
  void unlink() {
    previous_->next_ = next_;
    next_->previous_ = previous_;
    previous_ = next_ = this;
  }
  void move_before(WaitLink& other) {
    unlink();
    previous_ = other.previous_;
    next_ = &other;
    previous_->next_ = other.previous_ = this;
  }

 private:
  WaitLink* previous_ = this;
  WaitLink* next_ = this;
};

class Waiter : public WaitLink {
 public:
  // Remembers `handle` as the place where the running fiber goes on.
  void park(std::coroutine_handle<> handle);
  void wake();

 private:
  friend class Scheduler;
  friend class TaskGroup;
  std::coroutine_handle<> handle_;
  Fiber* fiber_ = nullptr;
};

// A condition variable: `while (!condition) co_await list.wait();`. Waiters wake in order of
// arrival. If the list is destroyed first, they never wake.
class WaitList {
 public:
  struct Awaiter {
    WaitList& list;
    Waiter waiter;

    bool await_ready() const { return false; }
    void await_suspend(std::coroutine_handle<> handle) { list.add(waiter, handle); }
    void await_resume() const {}
  };

  [[nodiscard]] Awaiter wait() { return {*this, {}}; }
  void add(Waiter& waiter, std::coroutine_handle<> handle) {
    waiter.park(handle);
    waiter.move_before(head_);
  }
  void wake_all() {
    while (!head_.alone()) {
      static_cast<Waiter*>(head_.next())->wake();
    }
  }

 private:
  WaitLink head_;
};

class Scheduler {
 public:
  class Sleep {
   public:
    Sleep(Scheduler& scheduler, Time deadline) : scheduler_(scheduler), deadline_(deadline) {}
    ~Sleep();

    bool await_ready() const { return false; }
    void await_suspend(std::coroutine_handle<> handle);
    void await_resume() const {}

    // Ends the sleep now, if a task is in it.
    void interrupt();

   private:
    friend class Scheduler;
    Scheduler& scheduler_;
    Time deadline_;
    Waiter waiter_;
    std::optional<std::multimap<Time, Sleep*>::iterator> timer_;
  };

  // Makes a scheduler the thread's current one, for as long as it lives.
  class Scope {
   public:
    explicit Scope(Scheduler& scheduler);
    Scope(const Scope&) = delete;
    ~Scope();

   private:
    Scheduler* outer_;
  };

  virtual ~Scheduler();

  static Scheduler& current();
  virtual Time now() const = 0;

 protected:
  // Wakes the sleepers that are due, and runs ready coroutines for a short while. Throws what
  // escapes from a spawned task.
  void run_turn();
  // When run_turn next has something to do.
  std::optional<Time> next_turn() const;
  // Called when next_turn may have moved earlier, except from inside run_turn.
  virtual void on_new_work() = 0;

 private:
  friend class Reactor;
  friend class Waiter;
  void notify();

  WaitLink& ready(Priority priority) { return ready_[static_cast<size_t>(priority)]; }
  void resume_first(Priority priority);

  std::array<WaitLink, 2> ready_;
  std::multimap<Time, Sleep*> timers_;
  bool in_turn_ = false;
};

}  // namespace chunkwise
