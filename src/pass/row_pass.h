// A pass over a held collection's rows, whose program the driver writes itself. It has one sink,
// which is never replayed. For the driver's thread only.
#pragma once

#include "analysis/edit.h"
#include "pass/held_collection.h"
#include "runtime/link.h"

namespace chunkwise {

class RowPass {
 public:
  // `held` must outlive this.
  RowPass(const HeldCollection& held, Sink sink);
  RowPass(const RowPass&) = delete;

  VariableIndex add_variable(Role role, Value value);
  Register field(ColumnIndex column) { return out.value({.op = Op::kField, .index = column}); }
  // A constant that is not compiled in.
  Register argument(Value value) {
    return out.load(add_variable(Role::kConstant, std::move(value)));
  }

  void emit_row();  // All its columns.

  Link run(std::vector<Output> outputs = {}, const KeySet& keys = KeySet::all());

  Program program;
  analysis::Builder out;  // Writes the body, which must not raise.

 private:
  const HeldCollection& held_;
  std::vector<Value> values_;
};

// Makes a row of each call, whose arguments are the columns of `schema` as they are stored.
Output output_of_copies(const Schema& schema);

}  // namespace chunkwise
