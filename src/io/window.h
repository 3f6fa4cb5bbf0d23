// Bounds the bytes that are under way to a peer that many nodes share. The bound grows while
// answers are prompt and halves when one is not, so under overload requests wait where they are
// made, and the peer's queue stays short. One request may always go. For the node's thread only.
#pragma once

#include <memory>

#include "io/env.h"

namespace chunkwise {

class Window {
 public:
  Window(uint64_t largest, Duration prompt) : largest_(largest), prompt_(prompt), size_(largest) {}

  // In order of arrival. The bytes are under way for as long as the result is kept.
  Task<std::shared_ptr<void>> enter(uint64_t bytes) {
    const Semaphore::Permit turn = co_await door_.acquire();
    while (used_ > 0 && used_ + bytes > size_) {
      co_await left_.wait();
    }
    used_ += bytes;
    co_return std::shared_ptr<void>(this, [bytes](Window* window) {
      window->used_ -= bytes;
      window->left_.wake_all();
    });
  }

  // Call it before the request leaves the window.
  void note_answer(uint64_t bytes, Duration wait) {
    size_ = wait <= prompt_ ? std::min(size_ + bytes, largest_) : std::min(size_, used_) / 2;
  }

 private:
  uint64_t largest_;
  Duration prompt_;
  uint64_t size_;
  uint64_t used_ = 0;
  Semaphore door_{1};
  WaitList left_;
};

}  // namespace chunkwise
