#include "io/disposal.h"

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

namespace chunkwise {
namespace {

constexpr std::chrono::seconds kIdleLife{5};

thread_local bool disposes_aside = false;

class Disposer {
 public:
  void add(void* block, void (*release)(void*)) {
    const std::lock_guard lock(mutex_);
    blocks_.emplace_back(block, release);
    added_.notify_one();
    if (running_) return;
    std::thread([this] { drain(); }).detach();
    running_ = true;
  }

 private:
  void drain() {
    std::unique_lock lock(mutex_);
    while (added_.wait_for(lock, kIdleLife, [this] { return !blocks_.empty(); })) {
      const auto [block, release] = blocks_.front();
      blocks_.pop_front();
      lock.unlock();
      release(block);
      lock.lock();
    }
    running_ = false;
  }

  std::mutex mutex_;
  std::condition_variable added_;
  std::deque<std::pair<void*, void (*)(void*)>> blocks_;
  bool running_ = false;
};

}  // namespace

void dispose_aside() {
  disposes_aside = true;
}

void dispose(const void* block, void (*release)(void*)) {
  void* const owned = const_cast<void*>(block);
  if (!disposes_aside) return release(owned);
  // Never destroyed, as its thread may outlive main.
  static Disposer& disposer = *new Disposer;
  disposer.add(owned, release);
}

}  // namespace chunkwise
