// Bounds the rate of something that is cheaper in batches, and never delays it while it is rare.
// A plain value.
#pragma once

#include <algorithm>

#include "io/clock.h"

namespace chunkwise {

class Pacer {
 public:
  // When the next one may happen.
  Time ready() const { return ready_; }
  // Counts one. In the long run they are `gap` apart, but after a lull a few may come at once.
  void count(Time now, Duration gap) { ready_ = std::max(ready_, now - kBurst * gap) + gap; }

 private:
  static constexpr int kBurst = 3;

  Time ready_;
};

}  // namespace chunkwise
