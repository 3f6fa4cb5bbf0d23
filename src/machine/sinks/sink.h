// One sink's calls in a native engine. Compiled code does the frequent steps on the SinkState, and
// comes here for the rest. It keeps what runtime's Collector would.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "machine/dictionaries.h"
#include "machine/sinks/addends.h"
#include "machine/sinks/column_builder.h"
#include "machine/sinks/contenders.h"
#include "machine/sinks/equal_keys.h"
#include "runtime/collector.h"

namespace chunkwise::codegen {

// Arguments come as the cells of the manifest's forms. Each of these may throw FoldFailed or
// Raised, after which only clear() may follow.
class NativeSink {
 public:
  NativeSink(Machine& machine, const Dictionaries& dictionaries, const Manifest& manifest,
             Frame& frame, SinkIndex index, SinkOptions options);

  size_t key_cells() const { return key_cells_; }

  // The group of the keys at the front of `arguments`. A sum's addend is not among them.
  uint32_t open_group(std::span<const Cell> arguments);
  // Keeps a call as it is, or gives it to the collector.
  void keep(std::span<const Cell> arguments);
  // Takes in the staged calls, whose batch must still be the current one.
  void flush();
  // kBest: a call that is not plainly worse than its group's best.
  void offer(uint32_t group, std::span<const Cell> arguments);
  Addends& addends() { return addends_; }
  // Keeps alive the atoms whose addresses a key index holds. False if the keys cannot be indexed.
  bool pin(std::span<const Cell> keys);

  uint64_t least_calls() const { return ticks_.size(); }
  CallTable take();
  void clear();
  void prepare_sweep();

 private:
  void collect(std::span<const Cell> arguments);
  void hand_over_to_collector();
  std::vector<ValueColumn> take_keys();
  size_t push_staged(ColumnBuilder& column, std::span<const Cell> cells);
  // Uses up the front of `columns`.
  ValueColumn take_column(const Form& form, std::span<ColumnBuilder>& columns) const;
  std::span<Cell> state_of(uint32_t group) { return {&states_[size_t{group} * width_], width_}; }

  Machine& machine_;
  const Dictionaries& dictionaries_;
  const Frame& frame_;
  const SinkIndex index_;
  const Sink& sink_;
  SinkState& state_;
  uint64_t& clock_;
  const SinkOptions options_;
  const Strategy strategy_;
  const std::span<const Form> forms_;
  const uint32_t key_cells_;
  const uint32_t width_;

  std::optional<EqualKeys> groups_;  // Unless words tell keys apart.
  std::optional<Collector> collector_;
  std::vector<uint64_t> ticks_;
  std::vector<ColumnBuilder> columns_;  // By cell: keys, then operands.
  std::vector<Cell> staged_;
  std::vector<Cell> states_;
  std::vector<Cell> pins_;
  std::vector<Value> scratch_;
  Addends addends_;
  Contenders contenders_;
};

}  // namespace chunkwise::codegen
