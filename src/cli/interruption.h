// While one lives, the first Ctrl-C only makes `check` throw, so that a command can take back what
// it has staged, or finish a commit and say so. The second ends the process at once.
#pragma once

#include <csignal>

namespace chunkwise {

class Interruption {
 public:
  Interruption();
  Interruption(const Interruption&) = delete;
  // Ends the process by the signal, if `check` has thrown for it.
  ~Interruption();

  // Throws kCancelled. For any thread.
  static void check();

 private:
  struct sigaction before_{};
};

}  // namespace chunkwise
