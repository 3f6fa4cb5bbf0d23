// A library or a time zone may be replaced at any moment. The node must look at those files after a
// process has read one, and before it believes that process. For the thread that runs Python.
#pragma once

#include <chrono>
#include <cstdint>
#include <utility>

namespace chunkwise {

class OpenedFiles {
 public:
  // On the clock that all of a machine's processes share.
  static int64_t now() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

  static void note() { has_opened = true; }

  // A time after which this process has opened none. Ask between two pieces or jobs.
  static int64_t until() { return std::exchange(has_opened, false) ? last = now() : last; }

 private:
  static inline bool has_opened = true;
  static inline int64_t last = 0;
};

}  // namespace chunkwise
