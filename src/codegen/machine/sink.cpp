#include "codegen/machine/sink.h"

#include <algorithm>
#include <cmath>

#include "base/probe.h"
#include "codegen/machine/decimals.h"
#include "codegen/machine/order.h"
#include "runtime/totals.h"

namespace chunkwise::codegen {
namespace {

// A magnitude is a bound, so its own rounding must not lower it.
constexpr double kRoundingAllowance = 1 + 1e-6;

Cell lead_of(Cell operand) {
  if (is(operand, kTuples) && sequence_of(operand).size > 0)
    operand = sequence_of(operand).items[0];
  return is(operand, kLeads) ? operand : Cell();
}

// The lead of a tuple must not be mistaken for a bare number's, so it carries a mark.
Cell marked_lead(Cell operand) {
  Cell lead = lead_of(operand);
  if (lead.bound() && is(operand, kTuples)) lead.tag = tuple_lead_tag(lead.tag);
  return lead;
}

Cell marked_lead(const Value& operand) {
  const bool tuple = operand.kind() == Kind::kTuple && !operand.items().empty();
  const Value& lead = tuple ? operand.items()[0] : operand;
  const auto tag = static_cast<Tag>(lead.kind());
  return kLeads.has(tag) ? Cell{tuple ? tuple_lead_tag(tag) : tag, lead.number()} : Cell();
}

// Whether the two are totally ordered, and whatever one compares with, so does the other.
bool plainly_alike(Cell left, Cell right) {
  const auto is_nan = [](Cell cell) {
    return cell.tag == Tag::kFloat && std::isnan(cell.as_float());
  };
  if (is(left, kNumbers) && is(right, kNumbers)) return !is_nan(left) && !is_nan(right);
  if (left.tag != right.tag) return false;
  if (left.tag != Tag::kTuple) return is(left, kExactWords);
  return std::ranges::equal(sequence_of(left).cells(), sequence_of(right).cells(), plainly_alike);
}

}  // namespace

NativeSink::NativeSink(Machine& machine, SinkIndex index, SinkState& state, const SinkPlan& plan,
                       SinkOptions options, bool distinct_words, uint64_t& clock)
    : machine_(machine),
      index_(index),
      sink_(machine.program().sinks[index]),
      state_(state),
      clock_(clock),
      plan_(plan),
      options_(options),
      strategy_(strategy_of(sink_)),
      width_(state_width(sink_)),
      columns_(sink_.keys + sink_.operands) {
  if (sink_.keys > 0 && !distinct_words) groups_.emplace(sink_.keys, machine.program().classes);
  state_.limit = options.limit;
  state_.ordered = options.ordered ? 1 : 0;
  clear();
}

void NativeSink::clear() {
  if (groups_) groups_->take_keys();
  collector_.reset();
  if (strategy_ == Strategy::kCollector) {
    collector_.emplace(sink_, index_, options_, machine_.program().classes);
  }
  for (ColumnBuilder& column : columns_)
    column.take();
  ticks_.clear();
  states_.clear();
  pins_.clear();
  totals_.clear();
  wide_totals_.clear();
  wide_magnitude_ = 0;
  mixed_addends_.clear();
  state_.groups = 0;
  state_.threshold = Cell();
  state_.magnitude = 0;
  state_.addend_count = 0;
}

void NativeSink::mark() const {
  for (const auto* cells : {&states_, &pins_, &mixed_addends_})
    machine_.heap().mark(*cells);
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
  if (strategy_ == Strategy::kSum) {
    totals_.push_back(0);
    state_.totals = totals_.data();
  }
  return group;
}

void NativeSink::collect(std::span<const Cell> arguments) {
  scratch_.clear();
  for (const Cell argument : arguments)
    scratch_.push_back(machine_.to_value(argument));
  collector_->emit(clock_++, scratch_);
}

void NativeSink::keep(std::span<const Cell> arguments) {
  if (strategy_ == Strategy::kBestOne) {
    offer(state_.groups == 0 ? open_group({}) : 0, arguments);
    state_.threshold = states_[0];
    return;
  }
  if (collector_) {
    collect(arguments);
    const Value* threshold = collector_->threshold();
    state_.threshold = threshold != nullptr ? marked_lead(*threshold) : Cell();
    return;
  }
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
  const std::span<Cell> state = state_of(group);
  const auto operands = arguments.subspan(sink_.keys);
  const bool first = !state[1].bound();
  const bool plain = plainly_alike(operands[0], first ? operands[0] : state[1]);
  if (!plain && !collector_) hand_over_to_collector();
  if (collector_) collect(arguments);
  if (!first) {
    // The lead that is kept stays a safe threshold: the best can only have improved.
    if (!plain) return;
    const std::partial_ordering ordering = order(machine_, operands[0], state[1]);
    if (ordering == 0 ? !sink_.later_wins : (ordering > 0) != sink_.greatest) return;
  }
  state[0] = marked_lead(operands[0]);
  for (size_t i = 0; i < operands.size(); ++i)
    state[1 + i] = machine_.snapshot(operands[i]);
}

void NativeSink::grow_addends() {
  addend_rows_.resize(std::max<size_t>(1024, 2 * addend_rows_.size()));
  if (lists_inline(Tags::of_bits(plan_.addend_tags))) float_addends_.resize(addend_rows_.size());
  state_.addends = float_addends_.data();
  state_.addend_rows = addend_rows_.data();
  state_.addend_capacity = addend_rows_.size();
}

void NativeSink::list_addend(uint32_t group, Cell addend) {
  if (state_.addend_count == state_.addend_capacity) grow_addends();
  addend_rows_[state_.addend_count++] = group;
  mixed_addends_.push_back(machine_.snapshot(addend));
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

void NativeSink::add_wide(uint32_t group, int64_t addend) {
  wide_totals_.resize(totals_.size());
  wide_totals_[group] += static_cast<__int128>(std::exchange(totals_[group], 0)) + addend;
  wide_magnitude_ += static_cast<double>(std::exchange(state_.magnitude, 0)) +
                     std::fabs(static_cast<double>(addend));
}

void NativeSink::take_totals(CallTable& table) {
  ValueColumn& totals = table.operands[0] = ValueColumn(totals_);
  double sizes = 0;
  for (size_t group = 0; group < totals_.size(); ++group) {
    const __int128 wide = group < wide_totals_.size() ? wide_totals_[group] : 0;
    if (wide != 0) totals.set(group, Value::wide_integer(wide + totals_[group]));
    sizes += std::fabs(static_cast<double>(wide)) + std::fabs(static_cast<double>(totals_[group]));
  }
  // The counts are what the totals hold beyond the other addends.
  const double others = wide_magnitude_ + static_cast<double>(state_.magnitude);
  table.magnitude = (plan_.counts ? sizes + 2 * others : others) * kRoundingAllowance;
  table.has_bools = Tags::of_bits(plan_.addend_tags).has(Tag::kBool) && table.size() > 0 &&
                    state_.addend_count == 0;
}

void NativeSink::take_addends(CallTable& table) {
  const Tags tags = Tags::of_bits(plan_.addend_tags);
  const auto count = static_cast<ptrdiff_t>(state_.addend_count);
  table.addend_rows.assign(addend_rows_.begin(), addend_rows_.begin() + count);
  if (lists_inline(tags)) {
    table.addends =
        ValueColumn(std::vector(float_addends_.begin(), float_addends_.begin() + count));
    return;
  }
  ColumnBuilder addends;
  for (const Cell addend : mixed_addends_)
    addends.push_back(machine_, addend);
  table.addends = addends.take();
}

// Addends that were listed for their static type, where their order turns out not to matter.
bool NativeSink::total_listed(CallTable& table) {
  Tags tags;
  for (const Cell addend : mixed_addends_)
    tags = tags | addend.tag;
  if (options_.ordered || tags.empty() ||
      !tags.within(kIntegers | Tag::kDecimal | Tag::kBigInt | Tag::kTimedelta))
    return false;
  // Words are added here while they fit, and then moved to a Value.
  std::vector<std::optional<SmallDecimal>> running(table.size());
  std::vector<bool> has_decimal(table.size());
  std::vector<Value> totals(table.size());
  double magnitude = 0;
  const auto add = [&](uint32_t group, const Value& amount) {
    totals[group] = totals[group].bound() ? add_exactly(totals[group], amount) : amount;
  };
  const auto flush = [&](uint32_t group) {
    if (const std::optional<SmallDecimal> sum = std::exchange(running[group], std::nullopt)) {
      add(group, has_decimal[group] ? Value::of_text(Kind::kDecimal, to_string(*sum))
                                    : Value::integer(sum->coefficient));
    }
  };
  try {
    for (size_t i = 0; i < mixed_addends_.size(); ++i) {
      const uint32_t group = addend_rows_[i];
      const std::optional<SmallDecimal> small = small_decimal(mixed_addends_[i]);
      if (!small) {
        const Value addend = machine_.to_value(mixed_addends_[i]);
        const std::optional<double> size = magnitude_of(addend);
        if (!size) return false;
        magnitude += *size;
        add(group, addend);
        continue;
      }
      magnitude += std::fabs(static_cast<double>(small->coefficient)) *
                   std::exp2(std::log2(10.0) * small->exponent);
      const auto sum = running[group] ? add_decimals(*running[group], *small) : small;
      if (!sum) flush(group);
      running[group] = sum.value_or(*small);
      has_decimal[group] = has_decimal[group] || mixed_addends_[i].tag == Tag::kDecimal;
    }
    for (uint32_t group = 0; group < totals.size(); ++group)
      flush(group);
  } catch (const CannotFold&) {
    return false;
  }
  table.operands[0] = {};
  for (const Value& total : totals)
    table.operands[0].push_back(total);
  table.magnitude = magnitude * kRoundingAllowance;
  table.has_bools = tags.has(Tag::kBool);
  return true;
}

CallTable NativeSink::take() {
  CallTable table;
  if (collector_) {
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
    if (strategy_ == Strategy::kSum) take_totals(table);
    if (state_.addend_count > 0 && !total_listed(table)) take_addends(table);
  }
  clear();
  return table;
}

}  // namespace chunkwise::codegen
