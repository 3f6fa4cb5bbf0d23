// A value that comes later. A Promise sets it once; any number of Futures await it. Dropping a
// Future does not stop the work behind it. For one node's thread only.
#pragma once

#include <memory>

#include "io/scheduler.h"
#include "io/task.h"

namespace chunkwise {

namespace detail {

template <class T>
struct FutureState {
  std::optional<Result<T>> result;
  WaitList waiters;
};

// What the futures of a dropped promise throw: kUnreachable, as the work may have been done.
std::exception_ptr broken_promise();

}  // namespace detail

template <class T = void>
class [[nodiscard]] Future {
 public:
  using Value = T;

  template <bool kMove>
  struct Awaiter {
    std::shared_ptr<detail::FutureState<T>> state;
    Waiter waiter;

    bool await_ready() const { return state->result.has_value(); }
    void await_suspend(std::coroutine_handle<> handle) { state->waiters.add(waiter, handle); }
    T await_resume() {
      if constexpr (kMove) {
        return state->result->take();
      } else {
        return state->result->value();
      }
    }
  };

  explicit Future(std::shared_ptr<detail::FutureState<T>> state) : state_(std::move(state)) {}

  // Gives a copy of the value, or moves it out if it cannot be copied.
  Awaiter<!std::is_copy_constructible_v<T>> operator co_await() const { return {state_, {}}; }
  // `co_await future.take()` moves the value out, for its only reader.
  [[nodiscard]] Awaiter<true> take() const { return {state_, {}}; }

 private:
  std::shared_ptr<detail::FutureState<T>> state_;
};

template <class T = void>
class Promise {
 public:
  Promise() = default;
  Promise(Promise&&) noexcept = default;
  Promise& operator=(Promise other) noexcept {
    std::swap(state_, other.state_);
    return *this;
  }
  ~Promise() {
    if (state_ && !done()) fail(detail::broken_promise());
  }

  Future<T> future() const { return Future<T>(state_); }
  bool done() const { return state_->result.has_value(); }

  // The first of these calls decides; later ones do nothing.
  void set(typename Result<T>::Stored value = {}) { resolve(Result<T>(std::move(value))); }
  void fail(const Error& error) { fail(std::make_exception_ptr(error)); }
  void fail(std::exception_ptr failure) { resolve(Result<T>(std::move(failure))); }
  void resolve(Result<T> result) {
    if (done()) return;
    state_->result.emplace(std::move(result));
    state_->waiters.wake_all();
  }

 private:
  std::shared_ptr<detail::FutureState<T>> state_ = std::make_shared<detail::FutureState<T>>();
};

}  // namespace chunkwise
