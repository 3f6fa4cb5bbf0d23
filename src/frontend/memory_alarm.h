// Ends a job whose driver runs out of memory, and says what took it. The job cannot catch this: on
// a larger machine CPython would not have raised. For the driver's thread only.
#pragma once

#include <pybind11/pybind11.h>

#include <csignal>
#include <string>

#include "base/error.h"
#include "frontend/memory_signal.h"

namespace chunkwise {

// From now on that signal, or an allocation that fails, interrupts the job. Inside a MemoryUse,
// which runs no Python that could be interrupted, the process instead writes the message to its
// standard error and exits with `exit_status`.
void install_memory_alarm(int exit_status);

// Before each job.
void arm_memory_alarm(uint64_t limit_bytes);

// Throws if it has rung, in case the job ended before it could be interrupted.
void check_memory_alarm();

// Whether this process has ever taken more than that share of the limit.
bool has_used_memory(double share);

// Names the largest variable of `frame` and its callers. It may be null.
Error out_of_memory(PyFrameObject* frame);

// Work in C++ whose memory no variable shows yet.
class MemoryUse {
 public:
  // `what` is a clause that says what is going on.
  explicit MemoryUse(const std::string& what);
  MemoryUse(const MemoryUse&) = delete;
  ~MemoryUse();

  Error error() const { return {ErrorCode::kOutOfMemory, "{}", message_}; }

 private:
  const std::string message_;
  const std::string* outer_;
};

}  // namespace chunkwise
