// Applies one sink's fold to calls as they come: the one definition of what each fold keeps. The
// Python engine and the merges use it; native code has faster tables for the simple folds.
#pragma once

#include <memory>
#include <span>

#include "program/leaders.h"
#include "program/program.h"
#include "runtime/calls.h"
#include "runtime/summary.h"

namespace chunkwise {

// What a round decides about a sink.
struct SinkOptions {
  uint64_t limit = 1;    // For kFirst and kBest; at least 1.
  bool ordered = false;  // kSum: list the addends even if they are all ints.
  // More calls than this are too many for the driver (runtime/outputs.h).
  uint64_t most_rows = UINT64_MAX;
  Leaders leaders;
  // A piece gives up on more calls than this, if they come at more than this rate.
  uint64_t trial_rows = UINT64_MAX;
  double most_per_record = 0;
  // If not zero, also if they grow as if that many records would make too many
  // (runtime/group_forecast.h).
  uint64_t all_records = 0;
  SummaryRequest summary;  // For kSummary.
  // kBest: a stable sort follows, so no displaced call can decide between equal scores.
  bool is_stable = false;

  bool is_too_many(uint64_t rows, uint64_t records) const {
    return rows > most_rows ||
           (rows > trial_rows && double(rows) > most_per_record * double(records));
  }

  CW_FIELDS(limit, ordered, most_rows, leaders, trial_rows, most_per_record, all_records, summary,
            is_stable)
};

class SinkFolder;

class Collector {
 public:
  Collector(const Sink& sink, SinkIndex index, SinkOptions options,
            std::span<const Class> classes = {});
  Collector(Collector&&) noexcept;
  ~Collector();

  // `arguments` are the keys, then the operands. Ticks must rise. Throws FoldFailed.
  void emit(uint64_t tick, std::span<const Value> arguments);

  // kSum: the group of the last call, and a further call of such a group.
  uint32_t last_group() const;
  void add_to(uint32_t group, const Value& addend);

  // Adds a later stretch's table, with `tick_offset` added to its ticks. Throws FoldFailed.
  void absorb(const CallTable& table, uint64_t tick_offset);

  uint64_t least_size() const;  // Of what take() would give.
  // Whether take() would surely give more than SinkOptions::most_rows.
  bool is_over() const;

  // Leaves the collector empty.
  CallTable take();

 private:
  SinkIndex index_;
  uint64_t most_rows_;
  std::unique_ptr<SinkFolder> folder_;
};

}  // namespace chunkwise
