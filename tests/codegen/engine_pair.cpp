#include "engine_pair.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>

#include "base/brief_programs.h"
#include "base/codec.h"
#include "codegen/compile.h"
#include "cpython/embed.h"
#include "frontend/lower/lower_source.h"
#include "plan/plan.h"
#include "program/decimal.h"

namespace chunkwise {
namespace {

constexpr const char* kPreamble = R"(
import bisect, hashlib, heapq, ipaddress, math, operator, re, statistics, unicodedata, zlib
from collections import Counter, OrderedDict, defaultdict, deque, namedtuple
from dataclasses import dataclass, field
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from enum import Enum; from zoneinfo import ZoneInfo
def job(txns):
)";

Bytes compiled(const Program& program, const std::string& cpu_level) {
  const std::string level = cpu_level.substr(0, cpu_level.find(kBrief));
  const CompiledProgram result =
      compile(level == cpu_level ? encode(program) : as_brief(encode(program)),
              level.empty() ? host_cpu_level() : level);
  if (result.object.empty()) throw std::runtime_error(result.reason + "\n" + to_string(program));
  return result.object;
}

// A NaN's bits and a set's order are not part of an answer.
bool same_answer(const Value& left, const Value& right) {
  if (left.kind() != right.kind() || left.text() != right.text()) return false;
  if (left.kind() == Kind::kFloat && std::isnan(left.as_float()))
    return std::isnan(right.as_float());
  if (left.kind() == Kind::kSet || left.kind() == Kind::kFrozenSet) {
    return std::ranges::is_permutation(left.items(), right.items(), same_answer);
  }
  return left.number() == right.number() &&
         std::ranges::equal(left.items(), right.items(), same_answer);
}

bool holds_big_int(const Value& value) {
  return value.kind() == Kind::kBigInt || std::ranges::any_of(value.items(), holds_big_int);
}

void expect_same_carry(const Stretch& native, const Stretch& python, const std::string& where) {
  const Value got = Value::tuple(native.carry);
  const Value wanted = Value::tuple(python.carry);
  EXPECT_TRUE(same_answer(got, wanted)) << where << "\n got " << to_string(got).substr(0, 600)
                                        << "\nwant " << to_string(wanted).substr(0, 600);
}

std::string to_string(const ValueColumn& column) {
  std::string text;
  for (size_t row = 0; row < column.size(); ++row) {
    const Value value = column.at(row);
    // One Decimal can be written in several ways.
    const auto parts = value.kind() == Kind::kDecimal ? split_decimal(value.text()) : std::nullopt;
    text +=
        parts ? fmt::format("{}{}e{} ", parts->negative ? "-" : "", parts->digits, parts->exponent)
              : to_string(value) + " ";
  }
  return text;
}

void expect_same_calls(const CallTable& native, const CallTable& python) {
  ASSERT_EQ(native.size(), python.size());
  for (size_t i = 0; i < python.keys.size(); ++i) {
    EXPECT_EQ(to_string(native.keys[i]), to_string(python.keys[i]));
  }
  for (size_t i = 0; i < python.operands.size(); ++i) {
    EXPECT_EQ(to_string(native.operands[i]), to_string(python.operands[i]));
  }
  EXPECT_EQ(native.addend_rows, python.addend_rows);
  EXPECT_EQ(to_string(native.addends), to_string(python.addends));
  EXPECT_GE(native.magnitude, python.magnitude);
  EXPECT_GE(native.has_bools, python.has_bools);
}

// The sink of each call, in the order of the replay.
std::vector<size_t> order_of_sinks(const Stretch& stretch) {
  std::map<uint64_t, size_t> by_tick;
  for (size_t sink = 0; sink < stretch.calls.size(); ++sink) {
    for (const uint64_t tick : stretch.calls[sink].ticks)
      by_tick[tick] = sink;
  }
  const auto sinks = std::views::values(by_tick);
  return {sinks.begin(), sinks.end()};
}

// Some rows of a table. Where a late column was not asked for, it has the table's first field.
class LateBatch final : public LateColumns {
 public:
  LateBatch(const Schema& schema, const ColumnBatch& whole, size_t first, size_t size,
            std::vector<ColumnIndex> late)
      : batch{.size = size, .late = this},
        schema_(schema),
        whole_(whole),
        first_(first),
        late_(std::move(late)) {
    for (const ColumnIndex column : schema.all_columns())
      batch.columns.push_back(std::ranges::count(late_, column) > 0 ? ColumnView()
                                                                    : read_late(column, {}));
  }

  std::span<const ColumnIndex> late_columns() const override { return late_; }

  ColumnView read_late(ColumnIndex column, std::span<const uint16_t> rows) override {
    ColumnView view = whole_.columns[column];
    const auto copy = [&](const void* array, size_t width) {
      std::vector<uint64_t>& out = arrays_.emplace_back(batch.size);
      for (size_t row = 0; row < batch.size; ++row) {
        const size_t from =
            rows.empty() || std::ranges::binary_search(rows, row) ? first_ + row : 0;
        std::memcpy(reinterpret_cast<char*>(out.data()) + row * width,
                    static_cast<const char*>(array) + from * width, width);
      }
      return reinterpret_cast<const uint8_t*>(out.data());
    };
    view.values = copy(view.values, value_width(schema_.columns[column].type));
    if (view.nulls != nullptr) view.nulls = copy(view.nulls, 1);
    return view;
  }

  ColumnBatch batch;

 private:
  const Schema& schema_;
  const ColumnBatch& whole_;
  size_t first_;
  std::vector<ColumnIndex> late_;
  std::vector<std::vector<uint64_t>> arrays_;
};

}  // namespace

TestTable::TestTable(const std::vector<std::string>& columns) {
  std::vector<Column> all = {Column::parse("row", "int")};
  for (const std::string& column : columns) {
    const size_t space = column.find(' ');
    all.push_back(Column::parse(column.substr(0, space), column.substr(space + 1)));
  }
  schema = Schema::make(all, {"row"});
  records = RecordBatch::with_all_columns(schema);
}

void TestTable::add(const std::vector<Field>& fields) {
  records.columns[0].append(static_cast<int64_t>(records.size++));
  for (size_t i = 0; i < fields.size(); ++i)
    records.columns[1 + i].append(fields[i]);
}

void TestTable::merge_repeated_texts() {
  for (ColumnData& column : records.columns) {
    if (!is_text(column.type)) continue;
    const ColumnData old = column;
    const ColumnView view = old.view();
    std::map<std::string_view, uint32_t> codes;
    column.offsets = {0};
    column.text.clear();
    for (size_t row = 0; row < records.size; ++row) {
      const std::string_view text = view.entry(static_cast<const uint32_t*>(view.values)[row]);
      const auto [entry, added] = codes.try_emplace(text, codes.size());
      if (added) column.offsets.push_back(column.text.append(text).size());
      std::memcpy(&column.values[row * sizeof(uint32_t)], &entry->second, sizeof(uint32_t));
    }
  }
}

TestLoop::TestLoop(const std::string& body, const Schema& schema) {
  start_python();
  LoweredLoop lowered = lower_source(kPreamble + body + "\n", "job", "{}", schema).at(0);
  program = std::move(lowered.program);
  for (size_t i = 0; i < program.variables.size(); ++i) {
    Variable& variable = program.variables[i];
    variable.role = std::isupper(variable.name[0]) != 0 ? Role::kConstant : Role::kCarried;
    variable.type = type_of(lowered.facts[i].value);
    inputs.values.push_back(lowered.facts[i].value);
  }
}

TestLoop TestLoop::planned(const std::string& body, const Schema& schema) {
  TestLoop loop(body, schema);
  Plan plan = plan_loop(lower_source(kPreamble + body + "\n", "job", "{}", schema).at(0));
  if (plan.mode == Mode::kSequential) throw std::runtime_error(plan.reason);
  loop.inputs = {std::move(plan.values), std::vector<SinkOptions>(plan.program.sinks.size())};
  loop.program = std::move(plan.program);
  return loop;
}

void TestLoop::add_sink(Sink sink, SinkOptions options, std::string_view function) {
  bool called = false;
  for_each_instruction(program.functions[program.body].body, [&](Instruction& instruction) {
    if (instruction.name != function) return;
    called = true;
    sink.operands = instruction.arguments.size() - sink.keys;
    instruction = {.op = Op::kEmit, .arguments = instruction.arguments};
    instruction.index = program.sinks.size();
  });
  if (!called) return;
  if (options.limit > 1) sink.limit = program.body;
  program.sinks.push_back(sink);
  inputs.sinks.push_back(options);
}

EnginePair::EnginePair(TestLoop loop, const TestTable& table, const std::string& cpu_level)
    : loop_(std::move(loop)),
      batch_(table.records.view(table.schema)),
      python_(loop_.program),
      code_(loop_.program, compiled(loop_.program, cpu_level)),
      native_(code_.make_engine(loop_.inputs, python_)) {
  python_.set_inputs(loop_.inputs);
  if (native_ == nullptr) throw std::runtime_error("the inputs do not fit their own types");
}

bool EnginePair::start(Engine& engine) const {
  std::vector<Value> carry;
  for (const VariableIndex index : loop_.program.carry())
    carry.push_back(loop_.inputs.values[index]);
  return engine.start(carry);
}

std::optional<Stretch> EnginePair::run(Engine& engine, size_t begin, size_t end,
                                       const TestTable* more) {
  if (!start(engine) || engine.run(batch_, begin, end) != end) return std::nullopt;
  const ColumnBatch next = more == nullptr ? ColumnBatch() : more->records.view(more->schema);
  if (next.size > 0 && engine.run(next, 0, next.size) != next.size) return std::nullopt;
  return engine.take();
}

std::string EnginePair::describe(size_t row) const {
  std::string text;
  for (const ColumnIndex column : loop_.program.columns()) {
    const Column& declared = loop_.program.schema.columns[column];
    const Field field = batch_.columns[column].field(declared.type, row);
    text += declared.name + "=" + to_string(Value::of_field(declared.type, field)) + " ";
  }
  return text;
}

size_t EnginePair::compare_rows() {
  size_t declined = 0;
  const auto* results = testing::UnitTest::GetInstance()->current_test_info()->result();
  const int failures = results->total_part_count();
  for (size_t row = 0; row < batch_.size && results->total_part_count() == failures; ++row) {
    const std::optional<Stretch> python = run(python_, row, row + 1);
    const std::optional<Stretch> native = run(*native_, row, row + 1);
    if (native && python) {
      expect_same_carry(*native, *python, describe(row));
    } else if (python && std::ranges::none_of(python->carry, holds_big_int)) {
      ++declined;
    } else {
      EXPECT_FALSE(native) << "CPython does not finish " << describe(row);
    }
  }
  return declined;
}

size_t EnginePair::compare_prefix() {
  EXPECT_TRUE(start(*native_));
  const size_t rows = native_->run(batch_, 0, batch_.size);
  const std::optional<Stretch> native = run(*native_, 0, rows);
  EXPECT_TRUE(start(python_));
  EXPECT_EQ(python_.run(batch_, 0, rows), rows);
  const std::optional<Stretch> python = python_.take();
  EXPECT_TRUE(python || !native);
  if (!native || !python) return 0;
  expect_same_carry(*native, *python, "after " + std::to_string(rows) + " rows");
  return rows;
}

void EnginePair::compare_stretch(const TestTable* more) {
  const std::optional<Stretch> python = run(python_, 0, batch_.size, more);
  const std::optional<Stretch> native = run(*native_, 0, batch_.size, more);
  expect_same(native, python);
}

void EnginePair::compare_batches() {
  constexpr size_t kRows = 2045;
  ASSERT_TRUE(start(*native_));
  for (size_t first = 0; first < batch_.size; first += kRows) {
    const size_t size = std::min(kRows, batch_.size - first);
    LateBatch part(loop_.program.schema, batch_, first, size, native_->late_columns());
    ASSERT_EQ(native_->run(part.batch, 0, size), size);
  }
  expect_same(native_->take(), run(python_, 0, batch_.size));
}

void EnginePair::expect_same(const std::optional<Stretch>& native,
                             const std::optional<Stretch>& python) const {
  ASSERT_TRUE(python) << to_string(loop_.program);
  ASSERT_TRUE(native) << to_string(loop_.program);
  expect_same_carry(*native, *python, "after all rows");
  for (size_t sink = 0; sink < python->calls.size(); ++sink) {
    verify(native->calls[sink], loop_.program.sinks[sink]);
    expect_same_calls(native->calls[sink], python->calls[sink]);
  }
  EXPECT_EQ(order_of_sinks(*native), order_of_sinks(*python));
}

}  // namespace chunkwise
