#include "runtime/outputs.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/error.h"
#include "program/compare.h"
#include "rows/sort.h"
#include "runtime/group_index.h"
#include "runtime/row_maker.h"

namespace chunkwise {
namespace {

// The driver adds this many listed addends in the time that it replays one call.
constexpr uint64_t kAddendsPerRow = 64;
// And makes the objects for this many bytes of a long list or the like.
constexpr uint64_t kBytesPerRow = 256;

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

// Takes the calls that become rows out of `table`.
CallTable take_rows(const Output& output, CallTable& table, uint64_t& next_tick) {
  CallTable all = spread_addends(std::exchange(table, {}), next_tick);
  if (!output.keeps_ends && !output.condition) return all;
  std::vector<uint32_t> taken;
  std::vector<uint32_t> kept;
  for (uint32_t row = 0; row < all.size(); ++row) {
    if (output.keeps_ends && (row == 0 || row + 1 == all.size())) {
      kept.push_back(row);
    } else if (!output.condition || argument_of(all, *output.condition).at(row).number() != 0) {
      taken.push_back(row);
    }
  }
  if (!kept.empty()) table = pick(all, kept);
  return pick(all, taken);
}

Type type_of(const ValueColumn& column) {
  const bool is_packed = column.integers() != nullptr || column.floats() != nullptr;
  Type type;
  for (size_t row = 0; row < (is_packed ? std::min<size_t>(column.size(), 1) : column.size());
       ++row) {
    widen(type, column.specimen(row));
  }
  return type;
}

// The number of each row's value, and how many values there are: more than kFewGroups if they are
// too many to number, or no keys.
std::pair<std::vector<uint32_t>, uint32_t> number_values(const ValueColumn& column) {
  GroupIndex index(1, {});
  std::vector<uint32_t> numbers;
  try {
    SeenTexts seen;
    for (uint32_t row = 0; row < column.size() && index.size() <= kFewGroups; ++row) {
      const Value key = column.at(row);
      const auto insert = [&] { return index.insert({&key, 1}); };
      numbers.push_back(key.kind() == Kind::kStr ? seen.number_of(key, insert) : insert());
    }
  } catch (const CannotFold&) {
    return {{}, kFewGroups + 1};
  }
  return {std::move(numbers), index.size()};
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
    sighting.arguments.push_back(type_of(argument_of(table, i)));
    sighting.values.push_back(number_values(argument_of(table, i)).second);
  }
  if (!table.addend_rows.empty() || !table.rough.empty()) {
    sighting.arguments[table.keys.size()] =
        table.rough.empty() ? type_of(table.addends) : type_of(Value::real(0));
  }
  return sighting;
}

uint64_t rough_bytes(const Value& value) {
  const std::span<const Value> items = value.items();
  return sizeof(int64_t) + value.text().size() +
         (items.empty() ? 0 : items.size() * rough_bytes(items.back()));
}

// What its large operands count for, in rows.
uint64_t weight_of(const CallTable& table) {
  uint64_t rows = 0;
  for (const ValueColumn& column : table.operands) {
    const auto* const encoded = column.encoded();
    if (encoded == nullptr && column.values() == nullptr) continue;
    for (size_t row = 0; row < column.size(); ++row) {
      rows += (encoded != nullptr ? (*encoded)[row].bytes.size() : rough_bytes(column.at(row))) /
              kBytesPerRow;
    }
  }
  return rows;
}

uint64_t rows_of(const CallTable& table) {
  return table.size() + table.addend_rows.size() / kAddendsPerRow + weight_of(table);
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
  for (size_t i = 0; i < sighting.arguments.size(); ++i) {
    widen(known->arguments.at(i), sighting.arguments[i]);
    known->values.at(i) = std::max(known->values.at(i), sighting.values.at(i));
  }
}

std::vector<WrittenRun> write_outputs(const Program& program, std::span<const Output> outputs,
                                      std::span<CallTable> calls, RunWriter& writer) {
  uint64_t next_tick = 0;
  for (const CallTable& table : calls) {
    if (table.size() > 0) next_tick = std::max(next_tick, table.ticks.back() + 1);
  }
  std::vector<WrittenRun> runs;
  Misfit misfit;
  for (const Output& output : outputs) {
    if (output.sink >= calls.size()) throw Error(ErrorCode::kCorrupt, "an output has no sink");
    CallTable& table = calls[output.sink];
    if (table.size() == 0 || table.size() < output.least_rows) continue;
    const CallTable taken = take_rows(output, table, next_tick);
    if (taken.size() == 0) continue;
    const auto write = [&](const CallTable& rows, Value group) {
      WrittenRun written{.sink = output.sink, .ticks = next_tick, .group = std::move(group)};
      std::optional<RecordBatch> made = make_rows(program, output, rows, written.boxes);
      if (!made) throw Misfit{{sighting_of(output.sink, rows)}};
      auto ends = rows::ends_if_sorted(output.schema, made->view(output.schema));
      written.run = writer.write(output.schema, std::move(*made));
      written.run.ends = std::move(ends);
      runs.push_back(std::move(written));
    };
    try {
      if (output.split_by.empty()) {
        write(taken, {});
        continue;
      }
      table = write_apart(output, taken, write);
      if (program.sinks[output.sink].fold == Fold::kSum) {
        table.operands[0] = ValueColumn(std::vector<int64_t>(table.size()));
      }
    } catch (const Misfit& found) {
      misfit.add(found.sightings.front());
    }
  }
  if (!misfit.sightings.empty()) throw std::move(misfit);
  return runs;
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
      misfit.add(sighting_of(sink, calls[sink]));
    }
  }
  return misfit;
}

void check_sizes(std::span<const SinkOptions> options, std::span<const CallTable> calls) {
  for (SinkIndex sink = 0; sink < calls.size(); ++sink) {
    if (rows_of(calls[sink]) > options[sink].most_rows) throw misfit_of(options, calls, UINT64_MAX);
  }
}

}  // namespace chunkwise
