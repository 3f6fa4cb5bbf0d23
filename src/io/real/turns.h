// How the kernel schedules a node's own threads among the workers that run jobs. Thread-safe.
#pragma once

namespace chunkwise {

// Gives the calling thread short turns on its core, and no more time in all. From Linux 6.12 such a
// thread, when woken, runs ahead of those with longer turns. A write wakes a dozen threads one
// after another, and each would otherwise wait for a worker's turn to end. Children do not inherit
// it.
void take_short_turns();

// For the event loop, on which every request waits, after take_short_turns so that its children do
// not inherit it. It does nothing without the right to, or if the operator has chosen a niceness.
void take_precedence();

// Raises the calling thread's niceness by that much, for good.
void give_way(int niceness);

}  // namespace chunkwise
