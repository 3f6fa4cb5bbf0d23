#include "codegen/machine/sinks/sink.h"

#include <algorithm>

#include "base/probe.h"
#include "codegen/machine/order.h"

namespace chunkwise::codegen {

NativeSink::NativeSink(Machine& machine, SinkIndex index, SinkState& state, Tags addend_tags,
                       SinkOptions options, bool distinct_words, uint64_t& clock)
    : machine_(machine),
      index_(index),
      sink_(machine.program().sinks[index]),
      state_(state),
      clock_(clock),
      options_(options),
      strategy_(strategy_of(sink_)),
      width_(state_width(sink_)),
      columns_(sink_.keys + sink_.operands),
      addends_(machine, state, addend_tags, options.ordered),
      contenders_(machine, sink_, options.limit) {
  if (sink_.keys > 0 && !distinct_words) groups_.emplace(sink_.keys, machine.program().classes);
  state_.limit = options.limit;
  clear();
}

void NativeSink::clear() {
  if (groups_) groups_->take_keys();
  collector_.reset();
  if (strategy_ == Strategy::kCollector || strategy_ == Strategy::kBestFew) {
    collector_.emplace(sink_, index_, options_, machine_.program().classes);
  }
  for (ColumnBuilder& column : columns_)
    column.take();
  ticks_.clear();
  states_.clear();
  contenders_.clear();
  pins_.clear();
  addends_.clear();
  state_.groups = 0;
  state_.threshold = Cell();
}

void NativeSink::mark() const {
  machine_.heap().mark(states_);
  machine_.heap().mark(pins_);
  addends_.mark();
  contenders_.mark();
}

bool NativeSink::pin(Cell key) {
  if (is(key, kAtoms)) pins_.push_back(key);
  if (key.tag == Tag::kObject) return machine_.class_of(key).kind == ClassKind::kEnum;
  if (!is(key, kSequences)) return true;
  return std::ranges::all_of(sequence_of(key).cells(), [&](Cell item) { return pin(item); });
}

uint32_t NativeSink::open_group(std::span<const Cell> arguments) {
  const auto group = static_cast<uint32_t>(state_.groups);
  const auto keys = arguments.first(sink_.keys);
  if (groups_) {
    scratch_.clear();
    for (const Cell key : keys)
      scratch_.push_back(machine_.to_value(key));
    try {
      if (const uint32_t known = groups_->insert(scratch_); known != group) return known;
    } catch (const CannotFold& why) {
      throw FoldFailed(index_, why.what());
    }
  } else if (strategy_ != Strategy::kFirstFew) {
    for (size_t i = 0; i < keys.size(); ++i)
      columns_[i].push_back(machine_, keys[i]);
  }
  ++state_.groups;
  if (width_ > 0) {
    states_.resize(states_.size() + width_);
    state_.states = states_.data();
  }
  if (strategy_ == Strategy::kFirstFew) return group;
  ticks_.push_back(clock_++);
  const size_t skipped = strategy_ == Strategy::kSum ? 1 : 0;
  for (size_t i = keys.size(); i < arguments.size(); ++i) {
    columns_[i + skipped].push_back(machine_, arguments[i]);
  }
  return group;
}

void NativeSink::collect(std::span<const Cell> arguments) {
  scratch_.clear();
  for (const Cell argument : arguments)
    scratch_.push_back(sink_.fold == Fold::kBest ? machine_.to_value(argument)
                                                 : machine_.to_tree(argument));
  collector_->emit(clock_++, scratch_);
}

void NativeSink::keep(std::span<const Cell> arguments) {
  if (sink_.fold == Fold::kBest) {
    offer(state_.groups == 0 ? open_group({}) : 0, arguments);
    state_.threshold = states_[0];
    return;
  }
  if (collector_) return collect(arguments);
  ticks_.push_back(clock_++);
  for (size_t i = 0; i < arguments.size(); ++i)
    columns_[i].push_back(machine_, arguments[i]);
}

// Only the collector knows which displaced calls to keep when operands are not plain.
void NativeSink::hand_over_to_collector() {
  CW_PROBE("codegen.best_needs_collector");
  const std::vector<ValueColumn> keys = groups_ ? groups_->keys() : take_keys();
  collector_.emplace(sink_, index_, options_, machine_.program().classes);
  for (uint32_t group = 0; group < ticks_.size(); ++group) {
    if (!state_of(group)[1].bound()) continue;
    scratch_.clear();
    for (const ValueColumn& column : keys)
      scratch_.push_back(column.at(group));
    for (const Cell operand : state_of(group).subspan(1))
      scratch_.push_back(machine_.to_value(operand));
    collector_->emit(ticks_[group], scratch_);
  }
}

void NativeSink::offer(uint32_t group, std::span<const Cell> arguments) {
  if (strategy_ == Strategy::kBestFew) {
    state_of(group)[0] = contenders_.offer(*collector_, clock_++, group, arguments);
    return;
  }
  const std::span<Cell> state = state_of(group);
  const auto operands = arguments.subspan(sink_.keys);
  const bool first = !state[1].bound();
  const bool plain = plainly_alike(operands[0], first ? operands[0] : state[1], false);
  if (!plain && !collector_) hand_over_to_collector();
  if (collector_) collect(arguments);
  if (!first) {
    if (!plain) {
      // The lead of any earlier call is a safe threshold.
      const Cell lead = lead_of(operands[0]);
      if (is_better_lead(sink_, lead, state[0])) state[0] = lead;
      return;
    }
    const std::partial_ordering ordering = order(machine_, operands[0], state[1]);
    if (ordering == 0 ? !sink_.later_wins : (ordering > 0) != sink_.greatest) return;
  }
  state[0] = lead_of(operands[0]);
  for (size_t i = 0; i < operands.size(); ++i)
    state[1 + i] = machine_.snapshot(operands[i]);
}

std::vector<ValueColumn> NativeSink::take_keys() {
  if (groups_ && strategy_ != Strategy::kList && strategy_ != Strategy::kFirstFew) {
    return groups_->take_keys();
  }
  std::vector<ValueColumn> keys;
  for (size_t i = 0; i < sink_.keys; ++i)
    keys.push_back(columns_[i].take());
  return keys;
}

CallTable NativeSink::take() {
  CallTable table;
  if (collector_) {
    contenders_.flush(*collector_);
    table = collector_->take();
  } else {
    table.ticks = ticks_;
    table.keys = take_keys();
    for (uint32_t i = 0; i < sink_.operands; ++i) {
      ColumnBuilder& column = columns_[sink_.keys + i];
      if (strategy_ == Strategy::kLast || strategy_ == Strategy::kBestOne) {
        for (uint32_t group = 0; group < state_.groups; ++group) {
          column.push_back(machine_, state_of(group).last(sink_.operands)[i]);
        }
      }
      table.operands.push_back(column.take());
    }
    if (strategy_ == Strategy::kSum) addends_.fill(table);
  }
  clear();
  return table;
}

}  // namespace chunkwise::codegen
