#include "pass/row_pass.h"

#include "pass/outlets.h"

namespace chunkwise {

RowPass::RowPass(const HeldCollection& held, Sink sink)
    : program{.schema = held.table->schema(),
              .job_schema = held.job->schema(),
              .files = {""},
              .functions = {{.name = sink.name}},
              .sinks = {std::move(sink)}},
      out(program.functions[0], program.functions[0].body),
      held_(held) {}

VariableIndex RowPass::add_variable(Role role, Value value) {
  program.variables.push_back({"a value", role, type_of(value)});
  values_.push_back(std::move(value));
  return values_.size() - 1;
}

void RowPass::emit_row() {
  std::vector<Register> fields;
  for (const ColumnIndex column : program.schema.all_columns()) {
    fields.push_back(field(column));
  }
  out.emit(0, std::move(fields));
}

Link RowPass::run(std::vector<Output> outputs, const KeySet& keys) {
  Definitions definitions{.records = held_.records};
  PassReceipt unused;
  Link link = run_without_replay(program, values_, {keys}, std::move(outputs), *held_.table,
                                 definitions, unused);
  if (link.end == LinkEnd::kStop) throw CannotRegroup{"its entries cannot be copied"};
  return link;
}

Output output_of_copies(const Schema& schema) {
  Output output{.schema = schema, .copies_rows = true};
  for (const ColumnIndex column : schema.all_columns()) {
    output.arguments.emplace_back(Packing{column});
  }
  return output;
}

}  // namespace chunkwise
