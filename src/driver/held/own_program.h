// A small piece program that the driver writes itself, to look through a held collection's rows.
// For the driver's thread only.
#pragma once

#include "analysis/edit.h"
#include "driver/held/held_collection.h"
#include "runtime/link.h"

namespace chunkwise {

class OwnProgram {
 public:
  explicit OwnProgram(const HeldCollection& held);

  analysis::Builder body() { return builder_of(program_.functions[0]); }
  VariableIndex add_constant(Value value);
  SinkIndex add_sink(Fold fold, uint32_t keys, uint32_t operands);

  // Rows with one value of the leading key are a group. The first variable holds that key while a
  // group is open, and the builder is for the code that closes it.
  VariableIndex add_group_state();
  analysis::Builder closing() { return builder_of(program_.functions[1]); }

  // Throws Misfit if some sink has more than `most_rows` calls for the driver, and PassFailed.
  Link run(const KeySet& keys, std::vector<Output> outputs = {}, uint64_t most_rows = UINT64_MAX);

 private:
  static analysis::Builder builder_of(Function& function) { return {function, function.body}; }

  const HeldCollection& held_;
  Program program_;
  std::vector<Value> values_;
};

}  // namespace chunkwise
