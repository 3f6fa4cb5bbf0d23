#include "driver/held/own_program.h"

#include "driver/pass/rounds.h"

namespace chunkwise {

OwnProgram::OwnProgram(const HeldCollection& held)
    : held_(held),
      program_{.schema = held.table->schema(),
               .job_schema = held.job->schema(),
               .files = {""},
               .functions = {{.name = "body"}, {.name = "close"}}} {}

VariableIndex OwnProgram::add_constant(Value value) {
  program_.variables.push_back(
      {.name = "a constant", .role = Role::kConstant, .type = type_of(value)});
  values_.push_back(std::move(value));
  return values_.size() - 1;
}

SinkIndex OwnProgram::add_sink(Fold fold, uint32_t keys, uint32_t operands) {
  program_.sinks.push_back(
      {.name = "the entries", .fold = fold, .keys = keys, .operands = operands});
  return program_.sinks.size() - 1;
}

VariableIndex OwnProgram::add_group_state() {
  const VariableIndex index = add_constant({});
  program_.variables[index].role = Role::kCarried;
  program_.variables[index].is_of_group = true;
  if (!program_.closing) program_.closing = {.function = 1, .label = index, .at_keys = true};
  return index;
}

Link OwnProgram::run(const KeySet& keys, std::vector<Output> outputs, uint64_t most_rows) {
  Definitions definitions{.records = held_.records};
  std::vector<py::object> variables(values_.size());
  Interpreter interpreter(program_, definitions, variables);
  const Narrowing narrowing{keys};
  PassReceipt unused;
  Rounds rounds(program_, values_, Caution::kNone, narrowing, *held_.table, interpreter,
                definitions, unused);
  rounds.arguments().outputs = std::move(outputs);
  for (SinkOptions& options : rounds.arguments().inputs.sinks) {
    options.most_rows = most_rows;
  }
  Link link = rounds.run_fused({});
  link.calls.resize(program_.sinks.size());
  return link;
}

}  // namespace chunkwise
