// A *pilot* runs a piece program in the driver, on a sample of the table, to see what a round would
// make. It runs only native code, so the job can see no trace of it. For the driver's thread only.
#pragma once

#include "pass/rounds.h"

namespace chunkwise {

class Pilot {
 public:
  struct Flight {
    std::vector<CallTable> calls;  // By sink.
    uint64_t records = 0;
  };

  // `rounds` must outlive this.
  Pilot(const Rounds& rounds, Knowledge& knowledge);
  ~Pilot();

  // None if there is no sample, or native code cannot run it.
  std::optional<Flight> fly_over_all();

  // The sinks with a SinkOptions::all_records that seem sure to get too many calls.
  Misfit foresee();

 private:
  struct Engines;

  // It ends before the first record that native code cannot run, or when it has used its memory.
  std::optional<Flight> fly(std::span<const ColumnBatch> parts);

  const Rounds& rounds_;
  std::span<const ColumnBatch> parts_;
  std::unique_ptr<Engines> engines_;
};

}  // namespace chunkwise
