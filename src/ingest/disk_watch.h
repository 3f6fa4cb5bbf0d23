// Whether this node's disk is fit for data. One that has failed stays unfit until it has taken a
// trial write, or it would seem sound whenever others had stopped sending it anything. For the
// node's thread only.
#pragma once

#include "io/env.h"

namespace chunkwise {

class DiskWatch {
 public:
  // `is_in_trouble` says whether some work on the disk hangs, or has just failed.
  DiskWatch(Env& env, std::function<bool()> is_in_trouble, uint64_t trial_bytes, Duration interval);

  bool failing() const { return has_failed_ || is_in_trouble_(); }
  // The trial must then be as large.
  void note_failed_write(uint64_t bytes);

 private:
  void fail();
  Task<> watch_forever();
  Task<> try_to_write();

  Env& env_;
  std::function<bool()> is_in_trouble_;
  uint64_t trial_bytes_;
  uint64_t failed_bytes_ = 0;
  Duration interval_;
  bool has_failed_ = false;
  TaskGroup tasks_;
};

}  // namespace chunkwise
