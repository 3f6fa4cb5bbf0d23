#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>

#include "io/future.h"
#include "io/real/reactor_impl.h"
#include "io/task_group.h"

namespace chunkwise {
namespace {

// The thread's clock takes a system call to read, which would slow a run of short turns.
constexpr Duration kStallResolution = 1ms;

Duration thread_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

Task<> wait_for(std::shared_ptr<asio::signal_set> signals) {
  Promise<> raised;
  const Future<> future = raised.future();
  signals->async_wait(
      [raised = std::move(raised)](boost::system::error_code, int) mutable { raised.set(); });
  co_await future;
}

}  // namespace

// A descriptor that somebody else owns, known to Asio only while a task waits for it.
class Reactor::Impl::Watched {
 public:
  Watched(Impl& reactor, int number) : reactor_(reactor), descriptor_(reactor.context, number) {}
  ~Watched() { reactor_.watched.erase(descriptor_.release()); }

  asio::posix::stream_descriptor& descriptor() { return descriptor_; }

 private:
  Impl& reactor_;
  asio::posix::stream_descriptor descriptor_;
};

// The alarm is only ever moved earlier: ringing for nothing is cheaper than setting it every turn.
void Reactor::Impl::sleep_until(std::optional<Time> deadline) {
  if (deadline && (!alarm_at || *deadline < *alarm_at)) {
    alarm_at = deadline;
    alarm.expires_at(*deadline);
    alarm.async_wait([this](boost::system::error_code cancelled) {
      if (!cancelled) alarm_at.reset();
    });
  }
  context.run_one();
}

Reactor::Reactor() : impl_(std::make_unique<Impl>()) {}

Reactor::~Reactor() = default;

void Reactor::run(Scheduler& scheduler, Task<> main) {
  const Scheduler::Scope scope(scheduler);
  TaskGroup group;
  group.spawn(std::move(main));
  Time measured_at = scheduler.now();
  Duration used = thread_time();
  for (scheduler.run_turn(); !group.empty(); scheduler.run_turn()) {
    if (const Time now = scheduler.now(); now - measured_at >= kStallResolution) {
      measured_at = now;
      const Duration before = std::exchange(used, thread_time());
      longest_stall_ = std::max(longest_stall_, used - before);
    }
    const std::optional<Time> next = scheduler.next_turn();
    if (next && *next <= scheduler.now()) {
      impl_->context.poll();
    } else {
      impl_->sleep_until(next);
    }
  }
}

void Reactor::post(std::function<void()> action) {
  asio::post(impl_->context, std::move(action));
}

Task<> Reactor::wait(int descriptor, Readiness readiness) {
  using Asio = asio::posix::stream_descriptor;
  std::shared_ptr<Impl::Watched> watched = impl_->watched[descriptor].lock();
  if (!watched) {
    watched = std::make_shared<Impl::Watched>(*impl_, descriptor);
    impl_->watched[descriptor] = watched;
  }
  Promise<> ready;
  const Future<> future = ready.future();
  watched->descriptor().async_wait(
      readiness == Readiness::kRead ? Asio::wait_read : Asio::wait_write,
      [ready = std::move(ready)](boost::system::error_code) mutable { ready.set(); });
  co_await future;
}

Task<> Reactor::wait_for_stop_signal() {
  return wait_for(std::make_shared<asio::signal_set>(impl_->context, SIGTERM, SIGINT));
}

Task<> Reactor::on_each_hangup(std::function<void()> action) {
  const auto signals = std::make_shared<asio::signal_set>(impl_->context, SIGHUP);
  while (true) {
    co_await wait_for(signals);
    action();
  }
}

}  // namespace chunkwise
