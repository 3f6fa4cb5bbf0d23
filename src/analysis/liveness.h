// Which registers and variables may still be read, at each point of a loop's body. It holds the
// instructions' addresses, so the body must not change while it is in use.
#pragma once

#include <unordered_map>

#include "analysis/index_set.h"
#include "program/ir.h"

namespace chunkwise::analysis {

struct Live {
  IndexSet registers;
  IndexSet variables;

  bool merge(const Live& other) {
    const bool grew = registers.merge(other.registers);
    return variables.merge(other.variables) || grew;
  }
};

class Liveness {
 public:
  // `at_end` are the variables that are read after the body.
  Liveness(const Block& body, IndexSet at_end);

  const Live& at_start() const { return at_start_; }
  const IndexSet& before(const Instruction& statement) const {
    return points_.at(&statement).before;
  }
  // Counting what the handler of an enclosing kTry reads.
  const Live& after(const Instruction& statement) const { return points_.at(&statement).after; }
  // The registers that are read after a jump back to the loop's top, or into the kTry's handler.
  const IndexSet& on_reentry(const Instruction& statement) const {
    return points_.at(&statement).reentry;
  }

 private:
  struct Point {
    Live after;
    IndexSet before;
    IndexSet reentry;
  };
  struct Target {
    Live leave;
    Live next_turn;
  };

  Live before(const Block& block, Live live);
  Live before(const Instruction& instruction, Live live);
  Live before_loop(const Instruction& loop, const Live& after);
  Live before_try(const Instruction& attempt, const Live& after);

  std::unordered_map<const Instruction*, Point> points_;
  std::unordered_map<uint32_t, Target> targets_;
  Live at_end_;
  Live on_exception_;
  Live at_start_;
};

}  // namespace chunkwise::analysis
