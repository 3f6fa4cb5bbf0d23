// Takes the calls that will be rows out of a running engine, a portion at a time. Its sinks' tables
// then stay in the processor's cache, however many groups the stretch has.
//
// A group that comes again in a later portion makes another row. So where many do, that output's
// portions grow.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "runtime/engine.h"
#include "runtime/outputs.h"

namespace chunkwise {

class RowStream {
 public:
  static bool suits(const Engine& engine, std::span<const Output> outputs);

  // A `portion` has at least that many calls.
  RowStream(const Program& program, std::span<const Output> outputs, uint64_t portion);

  // To be called between batches. False if the engine has lost its calls. Throws as RunMaker does.
  bool drain(Engine& engine);
  // As RunMaker::finish, but it does nothing unless there has been a portion.
  std::vector<WrittenRun> finish(std::span<CallTable> calls, RunWriter& writer);

 private:
  struct Portions {
    uint64_t calls = 0;
    uint64_t settled = 0;           // The portions since that last grew.
    std::vector<uint64_t> sampled;  // Sorted hashes of some of the last portion's groups.
  };

  uint64_t waiting(const Engine& engine, const Output& output) const;
  bool take(Engine& engine, uint64_t most_portion, std::span<CallTable> calls);
  void adapt(Portions& portions, const Output& output, const CallTable& table) const;

  const Program& program_;
  std::span<const Output> outputs_;
  std::optional<RunMaker> maker_;
  std::vector<Portions> portions_;  // By output.
};

}  // namespace chunkwise
