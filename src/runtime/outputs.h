// Turns the calls of chosen sinks into runs of rows (base/scratch.h), so that they stay in the
// cluster and never reach the driver. The engines know nothing of it. Pure.
//
// Each call that the sink's fold keeps is a row. A sum that lists its addends has a row for each,
// in their order, with the addend as its first operand; the first is at the group's position.
#pragma once

#include <optional>
#include <vector>

#include "base/scratch.h"
#include "runtime/calls.h"

namespace chunkwise {

// Where one column of a row comes from.
struct OutputColumn {
  enum class Form : uint8_t {
    // The one argument. It must have exactly the column's type, or the fold fails; a kValue column
    // takes anything.
    kArgument,
    // Bytes: append_identity (program/compare.h) of each argument, or the fold fails.
    kIdentity,
    // The call's tick: an int that rises through the pass, and compares with the ticks of the calls
    // that do reach the driver. Name the column as the gather's `position`.
    kPosition,
    kConstant,
  };

  Form form = Form::kArgument;
  std::vector<uint32_t> arguments;  // Of the call: its keys, then its operands.
  Value constant;

  CW_FIELDS(form, arguments, constant)
};

// A sink may have several outputs, and the runs of outputs with one schema may be gathered
// together.
struct Output {
  SinkIndex sink = 0;
  Schema schema;
  std::vector<OutputColumn> columns;  // One for each of the schema's.
  // A link with fewer calls of the sink than this keeps them, and writes no run. The outputs of one
  // sink agree on it.
  uint64_t least_rows = 0;

  CW_FIELDS(sink, schema, columns, least_rows)
};

// A run as a link names it. Its `first_position` moves with the link's ticks when links are fused.
struct WrittenRun {
  uint32_t output = 0;
  RowRun run;
  uint64_t ticks = 0;  // Above every position in the run, before `first_position` is added.

  CW_FIELDS(output, run, ticks)
};

// Writes the runs of one link, and empties the tables of the sinks that they came from. The driver
// can do the same with calls that reached it. Throws FoldFailed.
std::vector<WrittenRun> write_outputs(const Program& program, std::span<const Output> outputs,
                                      std::span<CallTable> calls, RunWriter& writer);

// Appends `value` to a column. False unless it has exactly the column's type.
bool append_value(ColumnData& column, const Value& value);

}  // namespace chunkwise
