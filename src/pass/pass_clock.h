// Times passes for their receipts, so that a loop's time leaves out that of the loops inside it.
// For the driver's thread only.
#pragma once

#include <algorithm>
#include <chrono>

namespace chunkwise {

class PassClock {
 public:
  // In seconds, less all that passes have been charged with.
  static double now() {
    const auto time = std::chrono::steady_clock::now().time_since_epoch();
    return std::chrono::duration<double>(time).count() - charged_;
  }

  // Returns the seconds between the two, for the caller to add to a pass.
  static double charge(double start, double end = now()) {
    const double seconds = std::max(end - start, 0.0);
    charged_ += seconds;
    return seconds;
  }

 private:
  static inline double charged_ = 0;
};

}  // namespace chunkwise
