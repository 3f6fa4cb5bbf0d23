// Virtual time, and everything that is due to happen in it. Private to the simulator.
#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "io/random.h"

namespace chunkwise::sim {

class EventQueue {
 public:
  using Action = std::function<void()>;

  explicit EventQueue(uint64_t seed) : random_(seed) {}

  Time now() const { return now_; }
  Random& random() { return random_; }
  uint64_t fingerprint() const { return fingerprint_; }
  void mix(uint64_t value) { fingerprint_ = (fingerprint_ ^ value) * 0x100000001b3; }

  // Events for one moment happen in the order of these calls.
  void at(Time time, Action action) {
    events_.push_back({std::max(time, now_), next_sequence_++, std::move(action)});
    std::ranges::push_heap(events_, later);
  }
  void after(Duration delay, Action action) { at(now_ + delay, std::move(action)); }

  // Runs the next event if it is due by `limit`. If not, moves to `limit` and returns false.
  bool step(Time limit) {
    if (events_.empty() || events_.front().time > limit) {
      now_ = std::max(now_, limit);
      return false;
    }
    std::ranges::pop_heap(events_, later);
    const Event event = std::move(events_.back());
    events_.pop_back();
    now_ = event.time;
    mix(now_.time_since_epoch().count());
    event.action();
    return true;
  }

  void clear() { std::exchange(events_, {}); }

 private:
  struct Event {
    Time time;
    uint64_t sequence;
    Action action;
  };

  static bool later(const Event& a, const Event& b) {
    return std::tie(a.time, a.sequence) > std::tie(b.time, b.sequence);
  }

  Random random_;
  Time now_{1h};  // Far enough from zero that Time{} is long ago.
  uint64_t next_sequence_ = 0;
  uint64_t fingerprint_ = 0;
  std::vector<Event> events_;
};

}  // namespace chunkwise::sim
