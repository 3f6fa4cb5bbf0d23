// What one run of a job has learnt about a table, by which its later passes are planned. For the
// driver's thread only.
#pragma once

#include <array>
#include <map>
#include <set>

#include "base/round.h"
#include "plan/planner.h"

namespace chunkwise {

// Some records that the driver's own node has. Reading them waits for no worker and no other node.
class Sample {
 public:
  static constexpr size_t kParts = 4;

  Sample() = default;
  // Of the first records that a narrowed loop reads, which are a step.
  Sample(KeySet keys, std::vector<ColumnBounds> bounds)
      : insists_(true), keys_(std::move(keys)), bounds_(std::move(bounds)) {}

  // Either kParts, of about one size and with at least these columns, or none. Each is mostly a
  // stretch of neighbouring records. They are valid until the next call.
  std::span<const ColumnBatch> parts(TableLink& table, std::span<const ColumnIndex> columns);
  // If the node has none, the table's first records are to be read instead, which is a step.
  void insist();

 private:
  bool insists_ = false;
  std::optional<KeySet> keys_;
  std::vector<ColumnBounds> bounds_;
  std::set<ColumnIndex> columns_;
  std::array<RecordBatch, kParts> records_;
  std::vector<ColumnBatch> parts_;
};

struct Knowledge {
  // These are guesses. A wrong one costs only time.
  Sample sample;
  std::map<Bytes, Misfit> large_logs;  // By program.
  std::set<Bytes> outgrown_folds;      // The programs that needed their fallbacks.
  SinksSeen sinks;

  // A pass has proved that no other keys are shared (key_check.h). By all that it depended on.
  std::map<Bytes, std::vector<Value>> shared_keys;
};

}  // namespace chunkwise
