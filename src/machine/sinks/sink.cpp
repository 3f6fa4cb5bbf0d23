#include "machine/sinks/sink.h"

#include <algorithm>

#include "base/probe.h"
#include "machine/order.h"
#include "machine/sinks/staging.h"

namespace chunkwise::codegen {
namespace {

// Whether keys that miss the sink's key index are sure to be new.
bool has_distinct_words(const Manifest& manifest, SinkIndex sink) {
  const auto first = std::ranges::find(manifest.indexes, sink, &KeyIndexPlan::sink);
  return std::ranges::count(manifest.indexes, sink, &KeyIndexPlan::sink) == 1 && first->exact;
}

// Compiled code does not look for groups that it knows to be new.
Strategy strategy_in(const Manifest& manifest, const Sink& sink, SinkIndex index) {
  const bool lists = sink.fold == Fold::kLast && sink.keys > 0 &&
                     std::ranges::count(manifest.indexes, index, &KeyIndexPlan::sink) == 0;
  return lists ? Strategy::kList : strategy_of(sink);
}

}  // namespace

NativeSink::NativeSink(Machine& machine, const Dictionaries& dictionaries, const Manifest& manifest,
                       Frame& frame, SinkIndex index, SinkOptions options)
    : machine_(machine),
      dictionaries_(dictionaries),
      frame_(frame),
      index_(index),
      sink_(machine.program().sinks[index]),
      state_(frame.sinks[index]),
      clock_(frame.clock),
      options_(options),
      strategy_(strategy_in(manifest, sink_, index)),
      forms_(manifest.forms[index]),
      key_cells_(count_cells(forms_.first(sink_.keys))),
      width_(strategy_ == Strategy::kList ? 0 : state_width(sink_, forms_)),
      columns_(count_cells(forms_)),
      addends_(machine, state_, Tags::of_bits(manifest.addend_tags[index]),
               options.ordered || sink_.fold == Fold::kSummary),
      contenders_(machine, sink_, options) {
  if (sink_.keys > 0 && !has_distinct_words(manifest, index)) {
    groups_.emplace(machine, forms_.first(sink_.keys));
  }
  if (strategy_ == Strategy::kList || strategy_ == Strategy::kFirstFew) {
    const size_t calls = staged_calls(columns_.size());
    staged_.resize((1 + columns_.size()) * calls);
    state_.staged_end = staged_.data() + calls;
  }
  state_.limit = options.limit;
  clear();
}

void NativeSink::clear() {
  if (groups_) groups_->clear();
  collector_.reset();
  if (strategy_ == Strategy::kBestFew) {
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
  state_.staged = staged_.data();
  state_.threshold = Cell();
}

void NativeSink::prepare_sweep() {
  flush();
  std::ranges::for_each(columns_, &ColumnBuilder::forget_texts);
  machine_.heap().mark(states_);
  machine_.heap().mark(pins_);
  if (groups_) groups_->mark();
  addends_.mark();
  contenders_.mark();
}

bool NativeSink::pin(std::span<const Cell> keys) {
  bool can_index = true;
  for (const Cell key : keys) {
    if (key.tag == Tag::kInt) continue;
    if (is(key, kAtoms)) {
      pins_.push_back(key);
    } else if (is(key, kSequences)) {
      can_index &= pin(sequence_of(key).cells());
    } else if (key.tag == Tag::kObject) {
      can_index &= machine_.class_of(key).kind == ClassKind::kEnum;
    }
  }
  return can_index;
}

ValueColumn NativeSink::take_column(const Form& form, std::span<ColumnBuilder>& columns) const {
  if (form.items.empty()) return std::exchange(columns, columns.subspan(1)).front().take();
  std::vector<ValueColumn> items;
  for (const Form& item : form.items)
    items.push_back(take_column(item, columns));
  if (items.front().size() == 0) return {};
  return ValueColumn::of_items(std::move(items),
                               whole_of(machine_.program(), form.tag, form.number));
}

void NativeSink::flush() {
  const size_t count = std::exchange(state_.staged, staged_.data()) - staged_.data();
  if (count == 0) return;
  append_words({staged_.data(), count}, ticks_);
  const Cell* first = staged_.data();
  for (ColumnBuilder& column : columns_) {
    first += state_.staged_end - staged_.data();
    for (std::span cells(first, count); !cells.empty();) {
      cells = cells.subspan(push_staged(column, cells));
    }
  }
}

// Pushes the first cell and those like it that follow, and returns how many that was.
inline size_t NativeSink::push_staged(ColumnBuilder& column, std::span<const Cell> cells) {
  if (cells[0].tag != kFieldTag) {
    column.push_back(machine_, cells[0]);
    return 1 + column.push_words(cells.subspan(1));
  }
  const auto field = static_cast<ColumnIndex>(cells[0].word >> kFieldCodeBits);
  const bool is_str = machine_.program().schema.columns[field].type == ColumnType::kStr;
  return column.push_fields(is_str ? Kind::kStr : Kind::kBytes, frame_.columns[field],
                            dictionaries_.changes(field), cells);
}

uint32_t NativeSink::open_group(std::span<const Cell> arguments) {
  const auto group = static_cast<uint32_t>(state_.groups);
  const auto keys = arguments.first(key_cells_);
  try {
    if (const uint32_t known = groups_ ? groups_->insert(keys) : group; known != group)
      return known;
  } catch (const CannotFold& why) {
    throw FoldFailed(index_, why.what());
  }
  if (strategy_ != Strategy::kFirstFew) {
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
    scratch_.push_back(machine_.to_value(argument));
  collector_->emit(clock_++, scratch_);
}

void NativeSink::keep(std::span<const Cell> arguments) {
  if (sink_.fold == Fold::kBest) {
    offer(state_.groups == 0 ? open_group({}) : 0, arguments);
    state_.threshold = states_[0];
    return;
  }
  flush();
  ticks_.push_back(clock_++);
  for (size_t i = 0; i < arguments.size(); ++i)
    columns_[i].push_back(machine_, arguments[i]);
}

// Only the collector knows which displaced calls to keep when operands are not plain.
void NativeSink::hand_over_to_collector() {
  CW_PROBE("codegen.best_needs_collector");
  const std::vector<ValueColumn> keys = take_keys();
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
  // The latest time of each key gets a better call from nearly every record.
  if (!collector_ && operands.size() == 1 && operands[0].tag == state[1].tag &&
      is(state[1], kTimes | Tag::kInt)) {
    const auto [least, greatest] = std::minmax({operands[0].word, state[1].word});
    state[0].word = state[1].word = sink_.greatest ? greatest : least;
    return;
  }
  const bool first = !state[1].bound();
  // The driver trusts that no displaced tuple with a Decimal is dropped.
  const Likeness likeness =
      operands[0].tag == Tag::kDecimal ? Likeness::kOrdered : Likeness::kComparable;
  const bool plain = are_alike(operands[0], first ? operands[0] : state[1], likeness);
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
  std::vector<ValueColumn> keys;
  for (std::span rest(columns_); const Form& form : forms_.first(sink_.keys))
    keys.push_back(take_column(form, rest));
  return keys;
}

CallTable NativeSink::take() {
  CallTable table;
  if (collector_) {
    contenders_.flush(*collector_);
    table = collector_->take();
  } else {
    flush();
    table.ticks = std::move(ticks_);
    ticks_ = {};
    if (table.size() < kMostReservedCalls) ticks_.reserve(table.size() + table.size() / 2);
    table.keys = take_keys();
    std::span operands = std::span(columns_).subspan(key_cells_);
    const bool are_states = strategy_ == Strategy::kLast || strategy_ == Strategy::kBestOne;
    for (size_t i = 0; are_states && i < operands.size(); ++i) {
      for (uint32_t group = 0; group < state_.groups; ++group)
        operands[i].push_back(machine_, state_of(group).last(operands.size())[i]);
    }
    for (const Form& form : forms_.subspan(sink_.keys))
      table.operands.push_back(take_column(form, operands));
    if (strategy_ == Strategy::kSum) addends_.fill(table);
  }
  clear();
  if (sink_.fold != Fold::kSummary) return table;
  Collector summaries(sink_, index_, options_, machine_.program().classes);
  summaries.absorb(table, 0);
  return summaries.take();
}

}  // namespace chunkwise::codegen
