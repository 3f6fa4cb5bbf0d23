// A *pilot* runs a piece program in the driver, on a sample of the table, to see what a round would
// make. It runs only native code, so the job can see no trace of it. For the driver's thread only.
#pragma once

#include "pass/rounds.h"

namespace chunkwise {

class Pilot {
 public:
  struct Flight {
    std::vector<CallTable> calls;  // By sink.
    std::vector<Value> carry;
    uint64_t records = 0;
  };

  // Both must outlive this.
  Pilot(const Rounds& rounds, Sample& sample);
  ~Pilot();

  // None if there is no sample, or native code cannot run it.
  std::optional<Flight> fly_over_all();

  // The sinks with a SinkOptions::all_records that seem sure to get too many calls.
  Misfit foresee();

  // Whether a guess of the carry is useless, as it neither forgets nor follows a rule. Throws
  // CarryGrew if it comes to more than so many `values`.
  bool never_forgets(uint64_t values);

 private:
  struct Engines;

  // It ends before the first record that native code cannot run, or when it has used its memory.
  std::optional<Flight> fly(std::span<const ColumnBatch> parts, std::span<const Value> carry);

  const Rounds& rounds_;
  std::span<const ColumnBatch> parts_;
  std::unique_ptr<Engines> engines_;
};

}  // namespace chunkwise
