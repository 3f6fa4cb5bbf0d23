// Hands on what a job prints while it runs. For the driver's thread only.
#pragma once

#include <functional>

#include "base/printed_lines.h"

namespace chunkwise {

// From now on `send` also gets a job's new lines a few times in each second that it computes. Call
// it once, before the process is confined.
void watch_printed_lines(std::function<void(PrintedLines)> send);

// Before the driver waits for its node.
void send_printed_lines();

}  // namespace chunkwise
