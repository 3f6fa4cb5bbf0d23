#include "machine/sinks/contenders.h"

#include <algorithm>
#include <cmath>

#include "base/decimal_word.h"
#include "machine/order.h"
#include "machine/sinks/column_builder.h"

namespace chunkwise::codegen {
namespace {

constexpr size_t kLeastBetweenDrops = 1024;

}  // namespace

Cell lead_of(Cell operand) {
  const bool tuple = is(operand, kTuples) && sequence_of(operand).size > 0;
  const Cell lead = tuple ? sequence_of(operand).items[0] : operand;
  if (!is(lead, kLeads)) return {};
  const Tag tag = lead_tag(lead.tag, tuple);
  if (lead.tag == Tag::kStr) return {tag, atom_of(lead).number};
  if (lead.tag != Tag::kDecimal) return {tag, lead.word};
  const int64_t coefficient = coefficient_of(lead.word);
  const double value = static_cast<double>(coefficient) / kDecimalDivisors[lead.word & UINT8_MAX];
  const bool usable = !std::isnan(value) && std::abs(coefficient) <= kMaxDistinctCoefficient;
  return usable ? Cell{tag, Cell::real(value).word} : Cell();
}

bool is_better_lead(const Sink& sink, Cell lead, Cell other) {
  if (!lead.bound() || lead.tag != other.tag) return false;
  if (!sink.greatest) std::swap(lead, other);
  const bool floats = kFloatLeads.has(static_cast<Tag>(static_cast<uint64_t>(lead.tag) % 64));
  return floats ? lead.as_float() > other.as_float() : lead.word > other.word;
}

bool are_alike(Cell left, Cell right, Likeness likeness) {
  const auto is_plain = [&](Cell number) {
    return number.tag != Tag::kFloat ||
           (!std::isnan(number.as_float()) &&
            (likeness != Likeness::kPlain || number != Cell::real(-0.0)));
  };
  if (is(left, kNumbers) && is(right, kNumbers)) {
    return (left.tag == right.tag || likeness == Likeness::kComparable) && is_plain(left) &&
           is_plain(right);
  }
  if (left.tag != right.tag) return false;
  if (left.tag == Tag::kDecimal)
    return likeness == Likeness::kOrdered && !is_object(left) && !is_object(right);
  if (left.tag != Tag::kTuple) return is(left, kExactWords);
  return std::ranges::equal(sequence_of(left).cells(), sequence_of(right).cells(),
                            [&](Cell a, Cell b) { return are_alike(a, b, likeness); });
}

Cell Contenders::threshold(uint32_t group) const {
  return leads_[group].size() == limit_ ? leads_[group][0] : Cell();
}

void Contenders::note_lead(uint32_t group, Cell lead) {
  auto& best = leads_[group];
  if (!lead.bound() || (!best.empty() && best[0].tag != lead.tag)) return;
  const auto better = [&](Cell a, Cell b) { return is_better_lead(sink_, a, b); };
  best.push_back(lead);
  std::ranges::push_heap(best, better);
  if (best.size() <= limit_) return;
  std::ranges::pop_heap(best, better);
  best.pop_back();
}

Cell Contenders::offer(Collector& collector, uint64_t tick, uint32_t group,
                       std::span<const Cell> arguments) {
  const Cell operand = arguments[sink_.keys];
  const Cell model = waiting_.empty() ? operand : arguments_[sink_.keys];
  if (!direct_ && !are_alike(operand, model, likeness_)) {
    flush(collector);
    direct_ = true;
  }
  if (bar_ && !beats(operand, score_of(*bar_))) return threshold(group);
  // A group's first call gives it its position and its keys.
  const bool first = group >= leads_.size();
  if (first) leads_.resize(group + 1);
  note_lead(group, lead_of(operand));
  if (direct_) {
    values_.clear();
    for (const Cell argument : arguments)
      values_.push_back(machine_.to_value(machine_.snapshot(argument)));
    collector.emit(tick, values_);
    return threshold(group);
  }
  waiting_.push_back({tick, group, first ? Cell() : lead_of(operand)});
  for (const Cell argument : arguments)
    arguments_.push_back(machine_.snapshot(argument));
  if (!sink_.keep_displaced && waiting_.size() > next_drop_) drop_displaced();
  if (sink_.keep_displaced && waiting_.size() > kLeastBetweenDrops) flush(collector);
  return threshold(group);
}

bool Contenders::beats(Cell score, Cell earlier) const {
  const std::partial_ordering ordering = order(machine_, score, earlier);
  return ordering == 0 ? sink_.later_wins : (ordering > 0) == sink_.greatest;
}

std::optional<size_t> Contenders::find_last_of_best() const {
  if (sink_.keys > 0 || direct_ || waiting_.size() <= limit_) return std::nullopt;
  std::vector<uint32_t> calls = row_range(0, waiting_.size());
  const auto last = calls.begin() + static_cast<ptrdiff_t>(limit_ - 1);
  std::ranges::nth_element(calls, last, [&](uint32_t a, uint32_t b) {
    return a > b ? beats(score_of(a), score_of(b)) : a < b && !beats(score_of(b), score_of(a));
  });
  return *last;
}

void Contenders::drop_displaced() {
  const std::optional<size_t> last = find_last_of_best();
  const Cell least = last ? score_of(*last) : Cell();
  bar_.reset();
  const size_t width = sink_.keys + sink_.operands;
  size_t kept = 0;
  for (size_t i = 0; i < waiting_.size(); ++i) {
    const Waiting& call = waiting_[i];
    const Cell bar = threshold(call.group);
    if (is_better_lead(sink_, bar, call.lead)) continue;
    if (i == last) {
      bar_ = kept;
    } else if (last && i > 0 &&
               (i > *last ? !beats(score_of(i), least) : beats(least, score_of(i)))) {
      continue;
    }
    for (size_t j = 0; j < width; ++j)
      arguments_[kept * width + j] = arguments_[i * width + j];
    waiting_[kept++] = call;
  }
  waiting_.resize(kept);
  arguments_.resize(kept * width);
  next_drop_ = 2 * kept + kLeastBetweenDrops;
}

void Contenders::flush(Collector& collector) {
  if (!sink_.keep_displaced) drop_displaced();
  CallTable calls;
  std::ranges::transform(waiting_, std::back_inserter(calls.ticks), &Waiting::tick);
  const size_t width = sink_.keys + sink_.operands;
  for (size_t i = 0; i < width; ++i) {
    ColumnBuilder column;
    for (size_t call = 0; call < waiting_.size(); ++call)
      column.push_back(machine_, arguments_[call * width + i]);
    (i < sink_.keys ? calls.keys : calls.operands).push_back(column.take());
  }
  collector.absorb(calls, 0);
  bar_.reset();
  waiting_.clear();
  arguments_.clear();
}

void Contenders::clear() {
  bar_.reset();
  direct_ = false;
  leads_.clear();
  waiting_.clear();
  arguments_.clear();
}

}  // namespace chunkwise::codegen
