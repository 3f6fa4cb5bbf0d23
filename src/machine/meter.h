// Counts the machine's calls of CPython and its allocations, by the job's line. One thread.
#pragma once

#include <bit>
#include <map>

#include "base/costs.h"
#include "program/program.h"

namespace chunkwise::codegen {

class Meter {
 public:
  // Compiled code sets `line` before it calls the machine.
  void watch(const SourceLine& line) { line_ = &line; }

  void note_python_call() { ++current().python_calls; }
  void note_allocation(size_t bytes) { current().allocated_bytes += bytes; }

  // Hands over what it has counted since the last time.
  void add_to(Costs& costs, const Program& program) {
    for (auto& [line, cost] : std::exchange(lines_, {})) {
      if (line.line == 0 || line.file >= program.files.size()) continue;
      costs.add({program.files[line.file], line.line, cost.python_calls, cost.allocated_bytes});
    }
  }

 private:
  LineCost& current() { return lines_[line_ != nullptr ? *line_ : SourceLine()]; }

  const SourceLine* line_ = nullptr;
  std::map<SourceLine, LineCost> lines_;
};

}  // namespace chunkwise::codegen
