#include "runtime/row_stream.h"

#include <algorithm>

#include "base/optimisation.h"
#include "base/probe.h"
#include "runtime/group_index.h"

namespace chunkwise {
namespace {

constexpr uint64_t kMostPortion = 1 << 18;
constexpr uint64_t kGroupsPerSampled = 32;
constexpr uint64_t kSettlingPortions = 3;
constexpr uint64_t kPortionsPerTrial = 16;
// A row costs about as much as this many lookups in a table that has outgrown the cache.
constexpr size_t kLookupsPerRow = 8;

}  // namespace

bool RowStream::suits(const Engine& engine, std::span<const Output> outputs) {
  const auto is_whole = [](const Output& output) { return output.split_by.empty(); };
  return !outputs.empty() && engine.hands_over_calls() && std::ranges::all_of(outputs, is_whole) &&
         CW_OPTIMISE("rows_in_portions");
}

RowStream::RowStream(const Program& program, std::span<const Output> outputs, uint64_t portion)
    : program_(program), outputs_(outputs), portions_(outputs.size(), {portion}) {}

uint64_t RowStream::waiting(const Engine& engine, const Output& output) const {
  const uint64_t count = output.sink < program_.sinks.size() ? engine.least_calls(output.sink) : 0;
  return count < output.least_rows ? 0 : count;
}

bool RowStream::drain(Engine& engine) {
  // Outputs share a portion with all others whose portions are no larger.
  uint64_t full = 0;
  for (const Portions& portions : portions_) {
    uint64_t together = 0;
    for (size_t i = 0; i < outputs_.size(); ++i) {
      if (portions_[i].calls <= portions.calls) together += waiting(engine, outputs_[i]);
    }
    if (together >= portions.calls) full = std::max(full, portions.calls);
  }
  if (full == 0) return true;
  std::vector<CallTable> calls(program_.sinks.size());
  if (!take(engine, full, calls)) return false;
  // Listed addends get the ticks after all that have been taken, so no call may be left with one.
  const auto lists_addends = [](const CallTable& table) { return !table.addend_rows.empty(); };
  if (std::ranges::any_of(calls, lists_addends) && !take(engine, UINT64_MAX, calls)) return false;
  CW_PROBE("rows were made of a portion of calls");
  if (!maker_) maker_.emplace(program_, outputs_);
  engine.skip_to_tick(maker_->add(calls));
  return true;
}

bool RowStream::take(Engine& engine, uint64_t most_portion, std::span<CallTable> calls) {
  for (size_t i = 0; i < outputs_.size(); ++i) {
    const Output& output = outputs_[i];
    if (waiting(engine, output) == 0) continue;
    if (portions_[i].calls > most_portion) {
      CW_PROBE("an output's groups outlasted another's portion");
      continue;
    }
    std::optional<CallTable> table = engine.take_calls(output.sink);
    if (!table) return false;
    adapt(portions_[i], output, calls[output.sink] = std::move(*table));
  }
  return true;
}

void RowStream::adapt(Portions& portions, const Output& output, const CallTable& table) const {
  const bool shrinks = program_.sinks[output.sink].fold != Fold::kAll && !table.keys.empty() &&
                       table.addend_rows.empty() && !output.keeps_ends;
  // Once portions have settled, it compares two of them only now and then.
  if (!shrinks || portions.calls >= kMostPortion ||
      (++portions.settled > kSettlingPortions && portions.settled % kPortionsPerTrial > 1)) {
    return portions.sampled.clear();
  }
  std::vector<uint64_t> sampled;
  try {
    std::ranges::copy_if(hash_keys(table, program_.classes), std::back_inserter(sampled),
                         [&](uint64_t hash) { return hash % kGroupsPerSampled == 0; });
  } catch (const CannotFold& why) {
    throw FoldFailed(output.sink, why.what());
  }
  std::ranges::sort(sampled);
  const size_t again = std::ranges::count_if(
      sampled, [&](uint64_t hash) { return std::ranges::binary_search(portions.sampled, hash); });
  if (again * kLookupsPerRow > sampled.size()) {
    CW_PROBE("groups came again in the next portion");
    portions.calls *= 4;
    portions.settled = 0;
  }
  portions.sampled = std::move(sampled);
}

std::vector<WrittenRun> RowStream::finish(std::span<CallTable> calls, RunWriter& writer) {
  return maker_ ? std::move(*maker_).finish(calls, writer) : std::vector<WrittenRun>();
}

}  // namespace chunkwise
