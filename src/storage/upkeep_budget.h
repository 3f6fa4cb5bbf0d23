// The one budget of a node's background work: compactions, and the copies that repairs and moves
// make, at both ends. Copies come first. They wait only for each other, and a compaction that finds
// the budget spent does no more than it must. Flushes are not counted, since writes wait for them.
// For the node's thread only.
#pragma once

#include "io/env.h"

namespace chunkwise {

class UpkeepBudget {
 public:
  // The rate is of records before encoding.
  UpkeepBudget(Env& env, uint64_t bytes_per_second) : env_(env), rate_(bytes_per_second) {}

  // When all the work so far will have been paid for.
  Time paid_at() const { return paid_at_; }

  void charge(uint64_t bytes) {
    const Time now = env_.now();
    paid_at_ = std::min(std::max(paid_at_, now - kBurst) + cost_of(bytes), now + kLongestDebt);
  }

  // Call it after each piece of a segment file that is sent or received.
  Task<> pace_copy(uint64_t stored_bytes) {
    const uint64_t bytes = kUsualCompression * stored_bytes;
    charge(bytes);
    const Time turn = std::max(next_copy_, env_.now() - kCopyBurst);
    next_copy_ = turn + cost_of(bytes);
    co_await env_.sleep_until(turn);
  }

 private:
  static constexpr Duration kLongestDebt = 10s;
  static constexpr Duration kBurst = 1s;
  static constexpr Duration kCopyBurst = 50ms;
  static constexpr uint64_t kUsualCompression = 5;

  Duration cost_of(uint64_t bytes) const {
    return from_seconds(static_cast<double>(bytes) / static_cast<double>(rate_));
  }

  Env& env_;
  uint64_t rate_;
  Time paid_at_;
  Time next_copy_;
};

}  // namespace chunkwise
