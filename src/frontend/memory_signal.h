// What a node sends to set off memory_alarm.h, which needs Python's headers.
#pragma once

#include <csignal>

namespace chunkwise {

// A node sends this to a driver whose job is over its limit.
inline constexpr int kMemoryAlarmSignal = SIGUSR1;

}  // namespace chunkwise
