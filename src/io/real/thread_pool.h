// Threads that start when there is work and end when there has been none for a while, so that an
// idle node has one thread. For the reactor's thread only.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "io/real/reactor.h"

namespace chunkwise {

class ThreadPool {
 public:
  ThreadPool(Reactor& reactor, size_t max_threads, int niceness = 0)
      : reactor_(reactor), max_threads_(max_threads), niceness_(niceness) {}
  // Waits for the work that has begun. The rest never runs.
  ~ThreadPool();

  // Calls `work`, which must not throw, on one of the threads, and then `done` on the reactor's.
  // Both are destroyed on the reactor's.
  void submit(std::function<void()> work, std::function<void()> done);

 private:
  struct Job {
    std::function<void()> work;
    std::function<void()> done;
  };

  void serve();

  Reactor& reactor_;
  size_t max_threads_;
  int niceness_;
  std::mutex mutex_;
  std::condition_variable job_added_;
  std::condition_variable thread_ended_;
  std::deque<Job> jobs_;
  size_t threads_ = 0;
  size_t idle_ = 0;
  bool stopping_ = false;
};

}  // namespace chunkwise
