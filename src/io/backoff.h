// The pause before another try, which doubles with each failure. A plain value.
#pragma once

#include <algorithm>
#include <utility>

#include "io/clock.h"
#include "io/random.h"

namespace chunkwise {

class Backoff {
 public:
  Backoff(Duration first, Duration longest) : first_(first), longest_(longest) {}

  // From half of the present pause to all of it, so that those who failed together part ways.
  Duration next(Random& random) {
    const Duration pause = std::exchange(pause_, std::min(2 * pause_, longest_));
    return random.between(pause / 2, pause);
  }
  void reset() { pause_ = first_; }

 private:
  Duration first_;
  Duration longest_;
  Duration pause_ = first_;
};

}  // namespace chunkwise
