// Gives out credit while the bytes that are undelivered, with the credit that is yet to be spent,
// are under a window. The window is what is delivered in about `Limits::span`. Not thread-safe.
#pragma once

#include <deque>
#include <optional>

#include "base/ids.h"
#include "io/clock.h"

namespace chunkwise {

inline constexpr Duration kCreditLifetime = 1s;

class CreditWindow {
 public:
  struct Limits {
    Duration span{};       // The lag that is tolerated.
    uint64_t opening = 0;  // What may come at once after a lull.
    uint64_t least = 0;
    uint64_t most = 0;
    size_t askers = 1;
  };

  // In the order of their epochs.
  void note_commit(Epoch epoch, uint64_t bytes, Time time);
  void settle(Epoch delivered, const Limits& limits, Time now);
  // Until then, lateness does not narrow it below its opening.
  void excuse_until(Time time) { excused_until_ = time; }
  // Nothing, or at least `least`.
  uint64_t grant(uint64_t least, uint64_t wanted, Time now);
  // Whether it has lately been nearly full. Otherwise nobody need ask.
  bool is_scarce(Time now) const { return now < scarce_until_; }
  uint64_t outstanding() const { return outstanding_; }

 private:
  struct Amount {
    Time time;
    uint64_t bytes = 0;
    Epoch epoch;
  };

  double delivery_rate(Duration over, Time now) const;

  Limits limits_;
  std::deque<Amount> unspent_;
  std::deque<Amount> undelivered_;
  std::deque<Amount> delivered_;  // Lately.
  uint64_t outstanding_ = 0;      // Of the first two.
  uint64_t window_ = 0;
  std::optional<Time> last_late_;
  Time excused_until_;
  Time scarce_until_;
};

}  // namespace chunkwise
