// How a worker's watchdog tells a long piece from a record that never ends.
#pragma once

#include <csignal>

namespace chunkwise {

// The watchdog's ticks since an engine last finished a record, or native code a block of them.
inline volatile std::sig_atomic_t ticks_without_progress = 0;

inline void note_progress() {
  ticks_without_progress = 0;
}

}  // namespace chunkwise
