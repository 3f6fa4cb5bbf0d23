#include "driver/pass/picks.h"

#include <algorithm>

#include "driver/pass/copies.h"
#include "driver/pass/rounds.h"
#include "frontend/interrupt.h"

namespace chunkwise {
namespace {

// A piece with fewer picks than this share of Holding::threshold sends them with its result.
constexpr uint64_t kExpectedPieces = 16;
// More keys than this are worth compiling a program for, which all workers run at once.
constexpr size_t kMostKeysInPages = 1024;
constexpr uint64_t kPageRecords = 65'536;

class RowsInDriver : public RunWriter {
 public:
  explicit RowsInDriver(RecordBatch& rows) : rows_(rows) {}

  RowRun write_run(RunRows run) override {
    for (const PackedRows& packed : run.batches) {
      const RecordBatch rows = packed.unpack(run.schema);
      rows_.append(rows.view(run.schema), 0, rows.size);
    }
    return {};
  }

 private:
  RecordBatch& rows_;
};

Output output_for(const Schema& schema, std::span<const ColumnIndex> columns) {
  Output output{.copies_rows = true};
  for (const ColumnIndex column : columns) {
    output.arguments.emplace_back(Packing{static_cast<ColumnIndex>(output.arguments.size())});
    output.schema.columns.push_back(schema.columns[column]);
  }
  return output;
}

Program copying_program(const Schema& schema, std::span<const ColumnIndex> columns) {
  const auto count = static_cast<uint32_t>(columns.size());
  Function body{.name = "copy", .registers = count};
  std::vector<Register> fields;
  for (const ColumnIndex column : columns) {
    body.body.push_back(
        {.op = Op::kField, .result = fields.emplace_back(fields.size()), .index = column});
  }
  body.body.push_back({.op = Op::kEmit, .arguments = std::move(fields)});
  return {.schema = schema,
          .files = {""},
          .functions = {std::move(body)},
          .sinks = {{.name = "the records", .operands = count}}};
}

Picks collect(const Program& program, const Output& output, Link& link, TableLink& table) {
  Picks picks{.few = RecordBatch::with_all_columns(output.schema), .read = link.records};
  if (link.end == LinkEnd::kStop) picks.stop = link.stop;
  if (link.runs.empty()) {
    RowsInDriver writer(picks.few);
    if (!link.calls.empty()) write_outputs(program, {&output, 1}, link.calls, writer);
    return picks;
  }
  GatherRequest request{.schema = output.schema, .beside = ScratchId()};
  std::ranges::transform(link.runs, std::back_inserter(request.runs), &WrittenRun::run);
  for (WrittenRun& rest : write_outputs(program, {&output, 1}, link.calls, *table.scratch())) {
    rest.run.ends.reset();
    request.runs.push_back(std::move(rest.run));
  }
  picks.many = ScratchLink::gather(table, request);
  return picks;
}

}  // namespace

std::optional<Picks> run_picking(const Plan& plan, std::span<const ColumnIndex> columns,
                                 const KeySet& keys, TableLink& table, Definitions& definitions,
                                 std::vector<py::object> variables, PassReceipt& receipt) {
  Output output = output_for(table.schema(), columns);
  for (const ColumnIndex column : table.schema().key) {
    output.schema.key.push_back(std::ranges::find(columns, column) - columns.begin());
  }
  const bool writes_rows = table.scratch() != nullptr;
  std::optional<Picks> picks;
  try {
    refuse_given_nans(plan);
    for (size_t i = variables.size(); i < plan.program.variables.size(); ++i) {
      variables.push_back(to_python(plan.values.at(i), definitions));
    }
    Interpreter interpreter(plan.program, definitions, variables);
    const Narrowing narrowing = narrow(plan, keys, interpreter);
    Rounds rounds(plan.program, plan.values, Caution::kNone, narrowing, table, interpreter,
                  definitions, receipt);
    if (writes_rows) {
      rounds.arguments().outputs = {output};
      rounds.arguments().outputs[0].least_rows = Holding::threshold / kExpectedPieces;
    }
    Link link = rounds.run_fused({});
    picks = collect(plan.program, output, link, table);
    const bool is_native =
        receipt.statistics.not_native.empty() && link.native_records * 2 >= link.records;
    receipt.engine = is_native ? "native" : "python";
  } catch (const Misfit&) {
    picks.reset();
  } catch (const PassFailed&) {
    picks.reset();
  } catch (const NotPlainData&) {
    picks.reset();
  } catch (const Error& error) {
    // Pieces may run records that CPython never would, so their failure proves nothing.
    if (!is_over_a_limit(error.code())) throw;
  }
  if (writes_rows) table.scratch()->drop_runs();
  return picks;
}

RecordBatch fetch_records(TableLink& table, std::span<const Key> keys,
                          std::span<const ColumnIndex> columns) try {
  std::vector<KeyInterval> intervals;
  for (const Key& key : keys) {
    intervals.push_back({key, key.successor()});
  }
  const Narrowing wanted{KeySet(std::move(intervals))};
  if (keys.size() <= kMostKeysInPages) return read_records(table, wanted.keys, columns, true);
  const Program program = copying_program(table.schema(), columns);
  Definitions definitions;
  std::vector<py::object> variables;
  Interpreter interpreter(program, definitions, variables);
  PassReceipt unused;
  const Output output = output_for(table.schema(), columns);
  RecordBatch rows = RecordBatch::with_all_columns(output.schema);
  RowsInDriver writer(rows);
  // Merging the pieces' rows on the way would only copy them.
  Rounds rounds(program, {}, Caution::kNone, wanted, table, interpreter, definitions, unused);
  for (Link& link : rounds.run_apart()) {
    write_outputs(program, {&output, 1}, link.calls, writer);
  }
  return renumbered(std::move(rows), columns);
} catch (const Error&) {
  // The job was only reading an attribute, and must not go on without it.
  note_interruption(std::current_exception());
  throw;
}

RecordBatch read_records(TableLink& table, KeySet keys, std::span<const ColumnIndex> columns,
                         bool scattered) {
  RecordBatch all = RecordBatch::with_columns(table.schema(), columns);
  while (!keys.empty()) {
    const Page page = table.read_page({.keys = keys,
                                       .columns = {columns.begin(), columns.end()},
                                       .max_records = kPageRecords,
                                       .scattered = scattered});
    all.append(page.records.view(table.schema()), 0, page.records.size);
    keys = page.resume ? keys.intersect(KeyInterval{*page.resume}) : KeySet();
  }
  return all;
}

RecordBatch renumbered(RecordBatch picks, std::span<const ColumnIndex> columns) {
  for (ColumnData& column : picks.columns) {
    column.index = columns[column.index];
  }
  return picks;
}

}  // namespace chunkwise
