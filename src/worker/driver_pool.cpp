#include "worker/driver_pool.h"

#include "base/probe.h"

namespace chunkwise::worker {
namespace {

// Two are kept even for one client, whose next job may come before the newest is ready.
constexpr size_t kLeastFresh = 2;
constexpr size_t kMostFresh = 4;
constexpr size_t kMostIdle = 48;
constexpr size_t kRecentJobs = 16;
constexpr Duration kTidyingTime = 500ms;

}  // namespace

DriverPool::DriverPool(Env& env, Nursery& nursery, Duration idle_time)
    : env_(env), nursery_(nursery), idle_time_(idle_time) {}

bool DriverPool::note_job(const std::string& user) {
  nursery_.note_user(user);
  const bool is_recent = std::ranges::count(recent_users_, user) > 0;
  recent_users_.push_back(user);
  if (recent_users_.size() > kRecentJobs) recent_users_.pop_front();
  return is_recent;
}

DriverPool::Driver DriverPool::take_idle(const Interpreter& interpreter,
                                         const std::function<bool(const Idle&)>& suits) {
  const auto idle = std::ranges::find_if(idle_, [&](const Idle& each) {
    return each.driver->interpreter() == interpreter && suits(each);
  });
  if (idle == idle_.end()) return nullptr;
  Driver driver = std::move(idle->driver);
  idle_.erase(idle);
  return driver;
}

Task<DriverPool::Driver> DriverPool::take(std::string user, Interpreter interpreter) {
  idle_.remove_if(
      [](const Idle& idle) { return idle.driver->ended() || idle.driver->stuck_in_background(); });
  Driver driver = take_idle(
      interpreter, [&](const Idle& idle) { return !idle.is_reset && idle.driver->user() == user; });
  if (driver) {
    CW_PROBE("worker.driver_reused");
    co_return driver;
  }
  driver = take_idle(
      interpreter, [&](const Idle& idle) { return idle.is_reset && idle.driver->may_serve(user); });
  if (!driver && count_fresh(interpreter) == 0) {
    driver = take_idle(interpreter, [&](const Idle& idle) { return idle.driver->may_serve(user); });
    if (driver && !co_await attempt(driver->reset())) driver.reset();
  }
  if (!driver) driver = take_fresh(interpreter);
  driver->work_for(std::move(user));
  co_return driver;
}

size_t DriverPool::count_fresh(const Interpreter& interpreter) const {
  return std::ranges::count(fresh_, interpreter, &Nursery::Child::interpreter);
}

DriverPool::Driver DriverPool::take_fresh(const Interpreter& interpreter) {
  std::erase_if(fresh_, [](const Driver& driver) { return driver->ended(); });
  if (count_fresh(interpreter) == 0) {
    fresh_wanted_ = std::clamp(fresh_wanted_ + 1, kLeastFresh, kMostFresh);
    fresh_.push_back(nursery_.fork(Role::kDriver, interpreter));
  }
  const auto oldest = std::ranges::find(fresh_, interpreter, &Nursery::Child::interpreter);
  Driver driver = std::move(*oldest);
  fresh_.erase(oldest);
  return driver;
}

void DriverPool::give_back(Driver driver, bool stays) {
  tasks_.spawn(keep_if_ready(std::move(driver), stays));
}

void DriverPool::drop_spares() {
  idle_.clear();
  fresh_.clear();
}

void DriverPool::shed(uint64_t bytes) {
  // The last is kept, so that short jobs do not each need a fork.
  for (; bytes > 0 && idle_.size() > 1; idle_.pop_back()) {
    bytes -= std::min(bytes, idle_.back().driver->resident_bytes());
  }
  if (bytes == 0) return;
  fresh_.clear();
  fresh_wanted_ = 0;
}

void DriverPool::restock(const Interpreter& interpreter) {
  while (count_fresh(interpreter) < fresh_wanted_ && !env_.memory().is_tight()) {
    auto driver = capture([&] { return nursery_.fork(Role::kDriver, interpreter); });
    if (!driver.ok()) return;
    fresh_.push_back(driver.take());
  }
}

Task<> DriverPool::keep_if_ready(Driver driver, bool stays) {
  if (stays) {
    Result<Bytes> word = co_await attempt(with_timeout(kTidyingTime, driver->receive()));
    if (!word.ok()) co_return;
    stays = *word == kDriverReady;
  }
  if (!stays && !(driver->is_shared() && co_await attempt(driver->reset()))) co_return;
  idle_.push_front({std::move(driver), !stays, env_.now()});
  if (idle_.size() > kMostIdle) idle_.pop_back();
  if (!std::exchange(expiring_, true)) tasks_.spawn(expire());
}

Task<> DriverPool::expire() {
  while (!idle_.empty()) {
    co_await env_.sleep(idle_.back().since + idle_time_ - env_.now());
    idle_.remove_if([&](const Idle& idle) { return env_.now() - idle.since >= idle_time_; });
  }
  expiring_ = false;
}

}  // namespace chunkwise::worker
