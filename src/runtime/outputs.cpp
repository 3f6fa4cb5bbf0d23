#include "runtime/outputs.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

#include "base/error.h"
#include "base/key_sketch.h"
#include "base/optimisation.h"
#include "program/compare.h"
#include "rows/run_dealer.h"
#include "rows/sort.h"
#include "runtime/group_index.h"
#include "runtime/key_sample.h"
#include "runtime/row_maker.h"

namespace chunkwise {
namespace {

// The driver adds this many listed addends in the time that it replays one call.
constexpr uint64_t kAddendsPerRow = 64;
// And makes the objects for this many bytes of a long list or the like.
constexpr uint64_t kBytesPerRow = 256;
constexpr size_t kMostSampledKeys = 4096;

// A call for each listed addend. Those after a group's first take new ticks from `next_tick`.
CallTable spread_addends(CallTable table, uint64_t& next_tick) {
  if (table.addend_rows.empty()) return table;
  CallTable spread = pick(table, table.addend_rows);
  spread.operands[0] = std::move(table.addends);
  std::vector<bool> begun(table.size());
  for (size_t i = 0; i < spread.size(); ++i) {
    if (begun[table.addend_rows[i]]) spread.ticks[i] = next_tick++;
    begun[table.addend_rows[i]] = true;
  }
  return spread;
}

// The number of each row's value, and how many values there are: more than kFewGroups if they are
// too many to number, or no keys.
std::pair<std::vector<uint32_t>, uint32_t> number_values(const ValueColumn& column) {
  GroupIndex index(1, {});
  std::vector<uint32_t> numbers;
  try {
    for (size_t row = 0; row < column.size() && index.size() <= kFewGroups; row = numbers.size()) {
      const size_t end = std::min(column.size(), 2 * row + 2 * kFewGroups);
      const CallTable some{std::vector<uint64_t>(end - row), {pick(column, row_range(row, end))}};
      const std::vector<uint32_t> more = index.insert_all(some);
      numbers.insert(numbers.end(), more.begin(), more.end());
    }
  } catch (const CannotFold&) {
    return {{}, kFewGroups + 1};
  }
  return {std::move(numbers), std::min(index.size(), kFewGroups + 1)};
}

// The rows of each group. Empty if there are more than a few.
std::vector<std::vector<uint32_t>> few_groups(const CallTable& calls,
                                              std::span<const uint32_t> arguments) {
  std::vector<uint32_t> groups(calls.size());
  uint32_t count = 1;
  for (const uint32_t argument : arguments) {
    const auto [numbers, values] = number_values(argument_of(calls, argument));
    if (values > kFewGroups) return {};
    std::vector<uint32_t> pairs(size_t{std::exchange(count, 0)} * values, UINT32_MAX);
    for (size_t row = 0; row < groups.size(); ++row) {
      uint32_t& pair = pairs[groups[row] * values + numbers[row]];
      if (pair == UINT32_MAX) pair = count++;
      groups[row] = pair;
    }
    if (count > kFewGroups) return {};
  }
  std::vector<std::vector<uint32_t>> rows(count);
  for (uint32_t row = 0; row < groups.size(); ++row) {
    rows[groups[row]].push_back(row);
  }
  return rows;
}

CallSighting sighting_of(SinkIndex sink, const CallTable& table) {
  CallSighting sighting{sink};
  for (size_t i = 0; i < table.keys.size() + table.operands.size(); ++i) {
    sighting.arguments.push_back(argument_of(table, i).type());
    sighting.values.push_back(number_values(argument_of(table, i)).second);
  }
  if (!table.addend_rows.empty() || !table.rough.empty()) {
    sighting.arguments[table.keys.size()] =
        table.rough.empty() ? table.addends.type() : type_of(Value::real(0));
  }
  return sighting;
}

uint64_t rough_bytes(const Value& value) {
  const std::span<const Value> items = value.items();
  return sizeof(int64_t) + value.text().size() +
         (items.empty() ? 0 : items.size() * rough_bytes(items.back()));
}

// What its large values count for, in rows.
uint64_t weight_of(const ValueColumn& column, bool is_item = false) {
  uint64_t rows = 0;
  for (const ValueColumn& item : column.items()) {
    rows += weight_of(item, true);
  }
  std::optional<ScalarsView> flat = is_item ? std::nullopt : column.scalars();
  if (column.encoded() != nullptr) flat = column.encoded()->boxes.view();
  for (size_t row = 0; flat && has_entries(flat->kind) && row < flat->size; ++row) {
    rows += (sizeof(int64_t) + flat->text_at(row).size()) / kBytesPerRow;
  }
  for (size_t row = 0; column.values() != nullptr && row < column.size(); ++row) {
    rows += rough_bytes(column.at(row)) / kBytesPerRow;
  }
  return rows;
}

uint64_t weight_of(const CallTable& table) {
  uint64_t rows = 0;
  for (const ValueColumn& column : table.operands) {
    rows += weight_of(column);
  }
  return rows;
}

uint64_t rows_of(const CallTable& table) {
  return table.size() + table.addend_rows.size() / kAddendsPerRow + weight_of(table);
}

using Ends = std::optional<std::pair<Key, Key>>;

// None unless the keys drift upwards, since the run would then overlap all others.
Ends extend_ends(Ends earlier, Ends next) {
  if (!earlier || !next) return next;
  if (next->first < earlier->first || next->second < earlier->second) return std::nullopt;
  return std::pair(std::move(earlier->first), std::move(next->second));
}

// Returns the first call of each group.
template <class Write>
CallTable write_apart(const Output& output, const CallTable& calls, const Write& write) {
  const auto groups = few_groups(calls, output.split_by);
  if (groups.empty()) throw Misfit{{sighting_of(output.sink, calls)}};
  std::vector<uint32_t> firsts;
  for (const std::vector<uint32_t>& rows : groups) {
    std::vector<Value> keys;
    for (const uint32_t argument : output.split_by) {
      keys.push_back(argument_of(calls, argument).at(rows.front()));
    }
    write(pick(calls, rows), Value::tuple(std::move(keys)));
    firsts.push_back(rows.front());
  }
  return pick(calls, firsts);
}

}  // namespace

CallSighting CallSighting::of_varied(SinkIndex sink, size_t arguments) {
  return {sink, std::vector<Type>(arguments), std::vector<uint32_t>(arguments, kFewGroups + 1)};
}

void Misfit::add(const CallSighting& sighting) {
  const auto known = std::ranges::find(sightings, sighting.sink, &CallSighting::sink);
  if (known == sightings.end()) return sightings.push_back(sighting);
  known->calls += sighting.calls;
  known->records += sighting.records;
  if (known->first_keys.size() < kMostSampledKeys)
    std::ranges::copy(sighting.first_keys, std::back_inserter(known->first_keys));
  for (size_t i = 0; i < sighting.arguments.size(); ++i) {
    widen(known->arguments.at(i), sighting.arguments[i]);
    known->values.at(i) = std::max(known->values.at(i), sighting.values.at(i));
  }
}

RunMaker::RunMaker(const Program& program, std::span<const Output> outputs)
    : program_(program), outputs_(outputs) {
  for (const Output& output : outputs) {
    runs_.push_back({{.sink = output.sink}, {output.schema}});
  }
}

uint64_t RunMaker::add(std::span<CallTable> calls) {
  take(calls, false);
  return next_tick_;
}

std::vector<WrittenRun> RunMaker::finish(std::span<CallTable> calls, RunWriter& writer) && {
  take(calls, true);
  std::vector<WrittenRun> all;
  for (Run& run : runs_) {
    if (run.dealer) run.dealer->finish(run.rows.batches);
    if (run.rows.batches.empty()) continue;
    WrittenRun& written = all.emplace_back(std::move(run.written));
    written.ticks = next_tick_;
    written.run = writer.write_run(std::move(run.rows));
    if (run.is_sorted) written.run.ends = std::move(run.ends);
  }
  return all;
}

void RunMaker::take(std::span<CallTable> calls, bool are_last) {
  for (const CallTable& table : calls) {
    if (table.size() > 0) next_tick_ = std::max(next_tick_, table.ticks.back() + 1);
  }
  Misfit misfit;
  for (size_t index = 0; index < outputs_.size(); ++index) {
    const Output& output = outputs_[index];
    if (output.sink >= calls.size()) throw Error(ErrorCode::kCorrupt, "an output has no sink");
    CallTable& table = calls[output.sink];
    if (are_last && table.size() < output.least_rows && !runs_[index].dealer) continue;
    const CallTable taken = take_rows(index, table, are_last);
    if (taken.size() == 0) continue;
    try {
      if (output.split_by.empty()) {
        add_rows(output, taken, are_last, runs_[index]);
        continue;
      }
      table = write_apart(output, taken, [&](const CallTable& rows, Value group) {
        runs_.push_back({{.sink = output.sink, .group = std::move(group)}, {output.schema}});
        add_rows(output, rows, /*are_last=*/true, runs_.back());
      });
      if (program_.sinks[output.sink].fold == Fold::kSum) {
        table.operands[0] = ValueColumn(std::vector<int64_t>(table.size()));
      }
    } catch (const Misfit& found) {
      misfit.add(found.sightings.front());
    }
  }
  if (!misfit.sightings.empty()) throw std::move(misfit);
}

// Takes the calls that become rows out of `table`.
CallTable RunMaker::take_rows(size_t index, CallTable& table, bool are_last) {
  const Output& output = outputs_[index];
  CallTable& first = runs_[index].first_call;
  if (table.size() == 0 && first.size() == 0) return {};
  CallTable all = spread_addends(std::exchange(table, {}), next_tick_);
  if (!output.keeps_ends && !output.condition) return all;
  size_t begin = 0;
  size_t end = all.size();
  if (output.keeps_ends && first.size() == 0) first = pick(all, row_range(0, ++begin));
  if (output.keeps_ends && are_last) {
    table = std::move(first);
    if (begin < end) append_calls(table, all, std::array{static_cast<uint32_t>(--end)});
  }
  std::vector<uint32_t> taken = row_range(begin, end);
  std::erase_if(taken, [&](uint32_t row) {
    return output.condition && argument_of(all, *output.condition).at(row).number() == 0;
  });
  return pick(all, taken);
}

void RunMaker::add_rows(const Output& output, const CallTable& calls, bool are_last,
                        Run& run) const {
  std::optional<RecordBatch> made =
      make_rows(program_, output, calls, run.written.boxes, RowUse::kPacked);
  if (!made) throw Misfit{{sighting_of(output.sink, calls)}};
  if (run.ends || !run.dealer) {
    const ColumnBatch view = made->view(output.schema);
    auto ends = run.is_sorted ? rows::ends_if_sorted(output.schema, view) : std::nullopt;
    run.is_sorted = ends && (!run.ends || run.ends->second < ends->first);
    if (!ends && output.schema.key.size() == 2 && CW_OPTIMISE("clustered_runs_stay")) {
      ends = rows::extreme_keys(output.schema, view);
    }
    run.ends = extend_ends(std::move(run.ends), std::move(ends));
  }
  if (!run.dealer) run.dealer = std::make_shared<rows::RunDealer>(output.schema);
  if (run.is_sorted) return run.rows.add(*made, /*is_sorted=*/true);
  append_sketches(run.rows.hashes, output.schema, *made);
  run.dealer->add(std::move(*made), are_last);
  if (are_last) run.dealer->finish(run.rows.batches);
}

std::vector<WrittenRun> write_outputs(const Program& program, std::span<const Output> outputs,
                                      std::span<CallTable> calls, RunWriter& writer) {
  return RunMaker(program, outputs).finish(calls, writer);
}

RecordBatch rows_in_order(const Program& program, std::span<const Output> outputs,
                          std::span<const CallTable> calls) {
  RecordBatch all = RecordBatch::with_all_columns(outputs.front().schema);
  std::vector<uint64_t> ticks;
  std::vector<uint32_t> order;
  for (const Output& output : outputs) {
    const CallTable& table = calls[output.sink];
    if (table.size() == 0) continue;
    std::map<ColumnIndex, Type> boxes;
    std::optional<RecordBatch> rows = make_rows(program, output, table, boxes, RowUse::kRead);
    if (!rows) throw Misfit{{sighting_of(output.sink, table)}};
    if (outputs.size() == 1) return std::move(*rows);
    all.append(rows->view(output.schema), 0, rows->size);
    ticks.insert(ticks.end(), table.ticks.begin(), table.ticks.end());
    std::vector<uint32_t> merged(all.size);
    const auto is_earlier = [&](uint32_t a, uint32_t b) { return ticks[a] < ticks[b]; };
    std::ranges::merge(order, row_range(order.size(), all.size), merged.begin(), is_earlier);
    order = std::move(merged);
  }
  return all.size == 0 ? all : all.select(order);
}

CallTable sorted_by(const CallTable& table, const ValueColumn& positions) {
  if (positions.integers() == nullptr) throw Error(ErrorCode::kCorrupt, "a position is no int");
  const std::vector<int64_t>& ticks = *positions.integers();
  std::vector<uint32_t> rows(ticks.size());
  std::iota(rows.begin(), rows.end(), 0);
  std::ranges::sort(rows, {}, [&](uint32_t row) { return ticks[row]; });
  CallTable sorted = pick(table, rows);
  std::ranges::transform(rows, sorted.ticks.begin(), [&](uint32_t row) { return ticks[row]; });
  return sorted;
}

Misfit misfit_of(std::span<const SinkOptions> options, std::span<const CallTable> calls,
                 uint64_t records) {
  Misfit misfit;
  for (SinkIndex sink = 0; sink < calls.size(); ++sink) {
    // One that is well on its way would only cost another round.
    if (options[sink].is_too_many(4 * rows_of(calls[sink]), records)) {
      CallSighting sighting = sighting_of(sink, calls[sink]);
      sighting.calls = calls[sink].size();
      sighting.records = records;
      sighting.first_keys = sample_keys(calls[sink]);
      misfit.add(sighting);
    }
  }
  return misfit;
}

void check_sizes(std::span<const SinkOptions> options, std::span<const CallTable> calls,
                 uint64_t records) {
  for (SinkIndex sink = 0; sink < calls.size(); ++sink) {
    if (rows_of(calls[sink]) > options[sink].most_rows) throw misfit_of(options, calls, records);
  }
}

}  // namespace chunkwise
