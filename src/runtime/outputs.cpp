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

// The rows with each value. None if there are more than a few values, or they are no keys.
std::optional<std::vector<std::vector<uint32_t>>> few_groups(const ValueColumn& column) {
  GroupIndex index(1, {});
  std::vector<std::vector<uint32_t>> groups;
  try {
    SeenTexts seen;
    for (uint32_t row = 0; row < column.size(); ++row) {
      const Value key = column.at(row);
      const auto insert = [&] { return index.insert({&key, 1}); };
      const uint32_t group = key.kind() == Kind::kStr ? seen.number_of(key, insert) : insert();
      if (group == kFewGroups) return std::nullopt;
      if (group == groups.size()) groups.emplace_back();
      groups[group].push_back(row);
    }
  } catch (const CannotFold&) {
    return std::nullopt;
  }
  return groups;
}

CallSighting sighting_of(SinkIndex sink, const CallTable& table) {
  CallSighting sighting{sink};
  for (size_t i = 0; i < table.keys.size() + table.operands.size(); ++i) {
    sighting.arguments.push_back(type_of(argument_of(table, i)));
    sighting.is_varied.push_back(!few_groups(argument_of(table, i)));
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
  const ValueColumn& keys = argument_of(calls, *output.split_by);
  const auto groups = few_groups(keys);
  if (!groups) throw Misfit{{sighting_of(output.sink, calls)}};
  std::vector<uint32_t> firsts;
  for (const std::vector<uint32_t>& rows : *groups) {
    write(pick(calls, rows), keys.at(rows.front()));
    firsts.push_back(rows.front());
  }
  return pick(calls, firsts);
}

}  // namespace

void Misfit::add(const CallSighting& sighting) {
  const auto known = std::ranges::find(sightings, sighting.sink, &CallSighting::sink);
  if (known == sightings.end()) return sightings.push_back(sighting);
  for (size_t i = 0; i < sighting.arguments.size(); ++i) {
    widen(known->arguments.at(i), sighting.arguments[i]);
    known->is_varied.at(i) = known->is_varied.at(i) || sighting.is_varied.at(i);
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
      output.split_by ? void(table = write_apart(output, taken, write)) : write(taken, {});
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
