// One sink's calls in a native engine. Compiled code does the frequent steps on the SinkState, and
// comes here for the rest. It keeps what runtime's Collector would.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "codegen/machine/sinks/addends.h"
#include "codegen/machine/sinks/column_builder.h"
#include "codegen/machine/sinks/contenders.h"
#include "runtime/collector.h"
#include "runtime/group_index.h"

namespace chunkwise::codegen {

// Each of these may throw FoldFailed or Raised, after which only clear() may follow.
class NativeSink {
 public:
  // With `distinct_words`, keys that miss the sink's key index are sure to be new.
  NativeSink(Machine& machine, SinkIndex index, SinkState& state, Tags addend_tags,
             SinkOptions options, bool distinct_words, uint64_t& clock);

  // The group of the keys at the front of `arguments`. A sum's addend is not among them.
  uint32_t open_group(std::span<const Cell> arguments);
  // Keeps a call as it is, or gives it to the collector.
  void keep(std::span<const Cell> arguments);
  // kBest: a call that is not plainly worse than its group's best.
  void offer(uint32_t group, std::span<const Cell> arguments);
  Addends& addends() { return addends_; }
  // Keeps alive the atoms whose addresses a key index holds. False if the key cannot be indexed.
  bool pin(Cell key);

  uint64_t least_calls() const { return collector_ ? collector_->least_size() : ticks_.size(); }
  CallTable take();
  void clear();
  void mark() const;

 private:
  void collect(std::span<const Cell> arguments);
  void hand_over_to_collector();
  std::vector<ValueColumn> take_keys();
  std::span<Cell> state_of(uint32_t group) { return {&states_[size_t{group} * width_], width_}; }

  Machine& machine_;
  const SinkIndex index_;
  const Sink& sink_;
  SinkState& state_;
  uint64_t& clock_;
  const SinkOptions options_;
  const Strategy strategy_;
  const uint32_t width_;

  std::optional<GroupIndex> groups_;  // Unless words tell keys apart.
  std::optional<Collector> collector_;
  std::vector<uint64_t> ticks_;
  std::vector<ColumnBuilder> columns_;  // Keys, then operands.
  std::vector<Cell> states_;
  std::vector<Cell> pins_;
  std::vector<Value> scratch_;
  Addends addends_;
  Contenders contenders_;
};

}  // namespace chunkwise::codegen
