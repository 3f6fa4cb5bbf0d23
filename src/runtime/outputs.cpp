#include "runtime/outputs.h"

#include <algorithm>

#include "base/codec.h"
#include "program/compare.h"

namespace chunkwise {
namespace {

template <class T>
std::string_view bytes_of(const std::vector<T>& values) {
  return {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T)};
}

template <class T>
std::vector<T> pick(const std::vector<T>& values, std::span<const uint32_t> rows) {
  std::vector<T> picked;
  picked.reserve(rows.size());
  for (const uint32_t row : rows) {
    picked.push_back(values[row]);
  }
  return picked;
}

ValueColumn pick(const ValueColumn& column, std::span<const uint32_t> rows) {
  if (const auto* integers = column.integers()) return ValueColumn(pick(*integers, rows));
  if (const auto* floats = column.floats()) return ValueColumn(pick(*floats, rows));
  ValueColumn picked;
  for (const uint32_t row : rows) {
    picked.push_back(column.at(row));
  }
  return picked;
}

// A call for each listed addend. Those after a group's first take new ticks from `next_tick`.
CallTable spread_addends(CallTable table, uint64_t& next_tick) {
  if (table.addend_rows.empty()) return table;
  CallTable spread;
  std::vector<bool> begun(table.size());
  for (const uint32_t row : table.addend_rows) {
    spread.ticks.push_back(begun[row] ? next_tick++ : table.ticks[row]);
    begun[row] = true;
  }
  for (const ValueColumn& column : table.keys) {
    spread.keys.push_back(pick(column, table.addend_rows));
  }
  spread.operands.push_back(std::move(table.addends));
  for (const ValueColumn& column : std::span(table.operands).subspan(1)) {
    spread.operands.push_back(pick(column, table.addend_rows));
  }
  return spread;
}

class RowMaker {
 public:
  RowMaker(const Program& program, const Output& output, const CallTable& calls)
      : program_(program), output_(output), calls_(calls) {}

  RecordBatch make() const {
    RecordBatch rows = RecordBatch::with_all_columns(output_.schema);
    rows.size = calls_.size();
    for (ColumnData& column : rows.columns) {
      fill(column, output_.columns.at(column.index));
    }
    return rows;
  }

 private:
  void fill(ColumnData& column, const OutputColumn& from) const {
    switch (from.form) {
      case OutputColumn::Form::kArgument:
        return fill_arguments(column, argument(from.arguments.at(0)));
      case OutputColumn::Form::kIdentity:
        return fill_identities(column, from.arguments);
      case OutputColumn::Form::kPosition:
        return fill_packed(column, bytes_of(calls_.ticks));
      case OutputColumn::Form::kConstant:
        for (size_t row = 0; row < calls_.size(); ++row) {
          append(column, from.constant);
        }
    }
  }

  const ValueColumn& argument(size_t index) const {
    const size_t keys = calls_.keys.size();
    return index < keys ? calls_.keys[index] : calls_.operands.at(index - keys);
  }

  void fill_packed(ColumnData& column, std::string_view values) const {
    column.values = values;
    if (column.nullable) column.nulls.assign(calls_.size(), '\0');
  }

  void fill_arguments(ColumnData& column, const ValueColumn& values) const {
    if (values.integers() != nullptr && column.type == ColumnType::kInt) {
      return fill_packed(column, bytes_of(*values.integers()));
    }
    if (values.floats() != nullptr && column.type == ColumnType::kFloat) {
      return fill_packed(column, bytes_of(*values.floats()));
    }
    for (size_t row = 0; row < calls_.size(); ++row) {
      append(column, values.at(row));
    }
  }

  void append(ColumnData& column, const Value& value) const {
    if (!append_value(column, value)) {
      throw FoldFailed(output_.sink, "its values are not all of one type");
    }
  }

  void fill_identities(ColumnData& column, std::span<const uint32_t> arguments) const {
    Bytes identity;
    for (size_t row = 0; row < calls_.size(); ++row) {
      identity.clear();
      for (const uint32_t index : arguments) {
        if (!append_identity(identity, argument(index).at(row), program_.classes)) {
          throw FoldFailed(output_.sink, "only CPython can tell its keys apart");
        }
      }
      column.append(std::string_view(identity));
    }
  }

  const Program& program_;
  const Output& output_;
  const CallTable& calls_;
};

bool has_type(const Value& value, ColumnType type) {
  switch (type) {
    case ColumnType::kInt:
      return value.kind() == Kind::kInt;
    case ColumnType::kFloat:
      return value.kind() == Kind::kFloat;
    case ColumnType::kStr:
      return value.kind() == Kind::kStr;
    case ColumnType::kBool:
      return value.kind() == Kind::kBool;
    case ColumnType::kBytes:
      return value.kind() == Kind::kBytes;
    case ColumnType::kTimestamp:
      return value.kind() == Kind::kTimestamp;
    case ColumnType::kDecimal:
      return value.kind() == Kind::kDecimal;
    case ColumnType::kValue:
      break;
  }
  return true;
}

}  // namespace

bool append_value(ColumnData& column, const Value& value) {
  if (column.nullable && value.kind() == Kind::kNone) {
    column.append_blank();
  } else if (!has_type(value, column.type)) {
    return false;
  } else if (column.type == ColumnType::kValue) {
    column.append(std::string_view(encode(value)));
  } else {
    column.append(value.as_field());
  }
  return true;
}

std::vector<WrittenRun> write_outputs(const Program& program, std::span<const Output> outputs,
                                      std::span<CallTable> calls, RunWriter& writer) {
  uint64_t next_tick = 0;
  for (const CallTable& table : calls) {
    if (table.size() > 0) next_tick = std::max(next_tick, table.ticks.back() + 1);
  }
  std::vector<WrittenRun> runs;
  for (SinkIndex sink = 0; sink < calls.size(); ++sink) {
    const auto first = std::ranges::find(outputs, sink, &Output::sink);
    const size_t rows = std::max(calls[sink].size(), calls[sink].addend_rows.size());
    if (first == outputs.end() || rows == 0 || rows < first->least_rows) continue;
    const CallTable table = spread_addends(std::exchange(calls[sink], {}), next_tick);
    for (uint32_t index = 0; index < outputs.size(); ++index) {
      const Output& output = outputs[index];
      if (output.sink != sink) continue;
      runs.push_back(
          {index, writer.write(output.schema, RowMaker(program, output, table).make()), next_tick});
    }
  }
  return runs;
}

}  // namespace chunkwise
