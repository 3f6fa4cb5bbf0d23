// Task<T>: a lazy coroutine, which starts when it is awaited or spawned (task_group.h). Destroying
// it cancels it: destructors of its locals run, and nothing else. All tasks of a node share one
// thread, so state changes only across a co_await.
//
// Take parameters by value unless the caller awaits the task in the same statement. A lambda's
// captures are not part of its coroutine: hand the lambda itself to spawn, as_task or serve, and
// never the result of calling it.
#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <type_traits>
#include <utility>
#include <variant>

#include "base/error.h"

namespace chunkwise {

// A value, or the exception that took its place.
template <class T = void>
class Result {
 public:
  using Stored = std::conditional_t<std::is_void_v<T>, std::monostate, T>;

  Result() : value_(std::in_place) {}
  explicit Result(Stored value) : value_(std::move(value)) {}
  explicit Result(std::exception_ptr failure) : failure_(std::move(failure)) {}

  bool ok() const { return value_.has_value(); }
  explicit operator bool() const { return ok(); }

  // These throw the failure, if there is one.
  Stored& value() {
    if (!value_) std::rethrow_exception(failure_);
    return *value_;
  }
  Stored& operator*() { return value(); }
  Stored* operator->() { return &value(); }
  T take() { return static_cast<T>(std::move(value())); }

  const std::exception_ptr& failure() const { return failure_; }
  // Only if !ok(). An exception that is not an Error is a bug, and is thrown again.
  Error error() const {
    CW_CHECK(!ok());
    try {
      std::rethrow_exception(failure_);
    } catch (const Error& error) {
      return error;
    }
  }

 private:
  std::optional<Stored> value_;
  std::exception_ptr failure_;
};

// Calls a plain function, and catches what it throws.
template <class Function, class T = std::invoke_result_t<Function&>>
Result<T> capture(Function&& function) {
  try {
    if constexpr (std::is_void_v<T>) {
      function();
      return {};
    } else {
      return Result<T>(function());
    }
  } catch (...) {
    return Result<T>(std::current_exception());
  }
}

namespace detail {

template <class T>
struct Returns {
  std::optional<Result<T>> result;
  void return_value(T value) { result.emplace(std::move(value)); }
};

template <>
struct Returns<void> {
  std::optional<Result<void>> result;
  void return_void() { result.emplace(); }
};

}  // namespace detail

template <class T = void>
class [[nodiscard]] Task {
 public:
  using Value = T;

  struct promise_type : detail::Returns<T> {
    struct ResumeCaller : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().caller;
      }
    };

    std::coroutine_handle<> caller;

    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    ResumeCaller final_suspend() noexcept { return {}; }
    void unhandled_exception() { this->result.emplace(std::current_exception()); }
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) {
    CW_CHECK(handle_ && !handle_.promise().caller);
    handle_.promise().caller = caller;
    return handle_;
  }
  T await_resume() { return handle_.promise().result->take(); }

  // Like awaiting the task, but a failure is returned. See `attempt`.
  auto outcome() {
    struct Awaiter {
      Task& task;
      bool await_ready() const { return false; }
      auto await_suspend(std::coroutine_handle<> caller) { return task.await_suspend(caller); }
      Result<T> await_resume() { return std::move(*task.handle_.promise().result); }
    };
    return Awaiter{*this};
  }

 private:
  using Handle = std::coroutine_handle<promise_type>;
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// Makes a Task of a Task, of a Future, or of a lambda that returns one; it keeps the lambda alive.
template <class T>
Task<T> as_task(Task<T> task) {
  return task;
}

template <class Work>
  requires requires { typename Work::Value; }
Task<typename Work::Value> as_task(Work future) {
  co_return co_await future;
}

template <std::invocable Work>
Task<typename std::invoke_result_t<Work&>::Value> as_task(Work lambda) {
  co_return co_await lambda();
}

template <class Work>
using ValueOf = typename decltype(as_task(std::declval<Work>()))::Value;

// `Result<T> result = co_await attempt(work);` never throws, so the caller can co_await while
// handling the failure, which a catch block cannot.
template <class Work>
Task<Result<ValueOf<Work>>> attempt(Work work) {
  auto task = as_task(std::move(work));
  co_return co_await task.outcome();
}

}  // namespace chunkwise
