// The parts of a job that more nodes would not shorten, in words for its analyst. Pure.
#pragma once

#include "base/job.h"

namespace chunkwise {

struct SerialPart {
  std::string filename;
  uint32_t line = 0;  // Zero for the job as a whole.
  uint64_t nanoseconds = 0;
  std::string text;
};

// Those that took long enough to be noticed, the longest first.
std::vector<SerialPart> find_serial_parts(std::span<const PassReceipt> passes,
                                          uint64_t driver_nanoseconds);

// If the driver took longer than all pieces together, no job is parallel. Its largest pass then
// says so, unless one has already.
void own_up_to_driver(std::span<PassReceipt> passes, uint64_t driver_nanoseconds);

}  // namespace chunkwise
