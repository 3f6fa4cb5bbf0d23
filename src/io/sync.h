// Ways for one node's tasks to wait for each other. For that node's thread only. Each of these
// must outlive the tasks that wait on it. A plain condition variable is WaitList (scheduler.h).
#pragma once

#include <algorithm>
#include <deque>
#include <list>

#include "io/scheduler.h"
#include "io/task.h"

namespace chunkwise {

// "There is work": wakes a background loop. A notice given while nobody waits is remembered.
class Signal {
 public:
  void notify() {
    raised_ = true;
    waiters_.wake_all();
  }
  // Waits for a notice, and uses it up.
  Task<> wait() {
    while (!raised_) {
      co_await waiters_.wait();
    }
    raised_ = false;
  }

 private:
  bool raised_ = false;
  WaitList waiters_;
};

// A value that only grows, such as an epoch.
template <class T>
class Watch {
 public:
  explicit Watch(T value = {}) : value_(value) {}

  const T& get() const { return value_; }
  // Does nothing if `value` is not greater.
  void advance(T value) {
    if (value <= value_) return;
    value_ = value;
    waiters_.wake_all();
  }
  Task<> reach(T target) {
    while (value_ < target) {
      co_await waiters_.wait();
    }
  }

 private:
  T value_;
  WaitList waiters_;
};

// A bounded queue.
template <class T>
class Channel {
 public:
  explicit Channel(size_t capacity) : capacity_(capacity) {}

  bool empty() const { return items_.empty(); }
  bool full() const { return items_.size() >= capacity_; }

  [[nodiscard]] bool try_push(T item) {
    if (full()) return false;
    items_.push_back(std::move(item));
    readers_.wake_all();
    return true;
  }
  Task<> push(T item) {
    while (full()) {
      co_await writers_.wait();
    }
    CW_CHECK(try_push(std::move(item)));
  }

  std::optional<T> try_pop() {
    if (empty()) return std::nullopt;
    std::optional<T> item = std::move(items_.front());
    items_.pop_front();
    writers_.wake_all();
    return item;
  }
  // Waits for an item without taking it. Put a timeout around this rather than around pop, which
  // can be cancelled just after it took one.
  Task<> readable() {
    while (empty()) {
      co_await readers_.wait();
    }
  }
  Task<T> pop() {
    co_await readable();
    co_return *try_pop();
  }

 private:
  size_t capacity_;
  std::deque<T> items_;
  WaitList readers_;
  WaitList writers_;
};

// Hands out units (slots, bytes) in order of arrival. Semaphore(1) is a mutex.
class Semaphore {
 public:
  // Gives its units back when destroyed.
  class [[nodiscard]] Permit {
   public:
    Permit() = default;
    Permit(Permit&& other) noexcept
        : owner_(std::exchange(other.owner_, nullptr)), units_(other.units_) {}
    Permit& operator=(Permit other) noexcept;
    ~Permit();

   private:
    friend class Semaphore;
    Permit(Semaphore& owner, size_t units);
    Semaphore* owner_ = nullptr;
    size_t units_ = 0;
  };

  explicit Semaphore(size_t capacity) : capacity_(capacity), available_(capacity) {}

  // A request for more than the capacity gets all of it.
  Task<Permit> acquire(size_t units = 1);
  std::optional<Permit> try_acquire(size_t units = 1);

  size_t available() const { return available_; }
  size_t waiting() const { return queue_.size(); }

 private:
  class Place;
  void wake_first();

  size_t capacity_;
  size_t available_;
  std::list<WaitList> queue_;
};

}  // namespace chunkwise
