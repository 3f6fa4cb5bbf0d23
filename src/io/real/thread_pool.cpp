#include "io/real/thread_pool.h"

#include <thread>

#include "io/real/turns.h"

namespace chunkwise {
namespace {

constexpr Duration kIdleLife = 5s;

}  // namespace

void ThreadPool::submit(std::function<void()> work, std::function<void()> done) {
  {
    const std::lock_guard lock(mutex_);
    jobs_.push_back({std::move(work), std::move(done)});
    if (jobs_.size() > idle_ && threads_ < max_threads_) {
      std::thread([this] { serve(); }).detach();
      ++threads_;
    }
  }
  job_added_.notify_one();
}

ThreadPool::~ThreadPool() {
  std::unique_lock lock(mutex_);
  stopping_ = true;
  job_added_.notify_all();
  thread_ended_.wait(lock, [this] { return threads_ == 0; });
}

void ThreadPool::serve() {
  if (niceness_ == 0) {
    take_short_turns();
  } else {
    give_way(niceness_);
  }
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_;
    job_added_.wait_for(lock, kIdleLife, [this] { return stopping_ || !jobs_.empty(); });
    --idle_;
    if (stopping_ || jobs_.empty()) break;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job.work();
    reactor_.post([job = std::move(job)] { job.done(); });
    lock.lock();
  }
  --threads_;
  thread_ended_.notify_all();
}

}  // namespace chunkwise
