#include "driver/held/selection.h"

#include <algorithm>
#include <boost/sort/spreadsort/integer_sort.hpp>
#include <cmath>

#include "base/probe.h"
#include "driver/held/own_program.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

// A sort costs as much as this many rounds.
constexpr size_t kMostBrackets = 8;
// The driver takes a list whole up to this many items for each entry of Holding::threshold.
constexpr uint64_t kWholePerEntry = 4;
// A bracket reaches this many standard deviations of a sampled rank to each side.
constexpr double kDeviations = 4;

// Turns a float's bits into an int of the same rank, and back. -0.0 comes just before 0.0.
int64_t flip(Kind kind, int64_t word) {
  return kind == Kind::kFloat && word < 0 ? word ^ INT64_MAX : word;
}

uint64_t total_of(const CallTable& calls) {
  return calls.size() == 0 ? 0 : calls.operands[0].at(0).number();
}

}  // namespace

bool Selection::suits(const HeldCollection& list) {
  const Packing& item = *list.format.value;
  if (!item.column || item.boxed) return false;
  const Column& column = list.format.schema.columns[*item.column];
  return !column.nullable &&
         (column.type == ColumnType::kInt || column.type == ColumnType::kFloat ||
          column.type == ColumnType::kTimestamp);
}

Selection::Selection(HeldCollection::Ptr list, KeySet keys, uint64_t size)
    : list_(std::move(list)),
      keys_(std::move(keys)),
      size_(size),
      column_(*list_->format.value->column),
      kind_(kind_of(list_->format.schema.columns[column_].type)) {}

Value Selection::value_of(int64_t word) const {
  return Value::of_number(kind_, flip(kind_, word));
}

Selection::Words Selection::sorted_words(const CallTable& calls) const {
  Words words(calls.size());
  for (size_t row = 0; row < words.size(); ++row) {
    words[row] = flip(kind_, calls.operands[0].at(row).number());
  }
  boost::sort::spreadsort::integer_sort(words.begin(), words.end());
  return words;
}

void Selection::take_sample() {
  // Then the sample and a bracket are about as long. A prime keeps clear of a pattern's period.
  constexpr int64_t kPrime = 1'000'003;
  constexpr int64_t kScatter = 618'041;
  const double share =
      size_ <= kWholePerEntry * Holding::threshold ? 1 : 2 / std::cbrt(size_ + 8.0);
  OwnProgram program(*list_);
  analysis::Builder out = program.body();
  const auto number = [&](int64_t value) { return out.constant(Value::integer(value)); };
  const Register position = out.value({.op = Op::kField, .index = list_->format.position});
  const Register lot =
      out.binary(out.binary(out.binary(position, "%", number(kPrime)), "*", number(kScatter)), "%",
                 number(kPrime));
  const VariableIndex limit = program.add_constant(Value::integer(std::llround(share * kPrime)));
  out.branch(out.compare(lot, "<", out.load(limit)), [&] {
    out.emit(program.add_sink(Fold::kAll, 0, 1), {out.value({.op = Op::kField, .index = column_})});
  });
  sample_ = sorted_words(program.run(keys_).calls[0]);
  if (sample_->size() == size_) brackets_.push_back({.between = std::exchange(*sample_, {})});
}

void Selection::add_bracket(uint64_t rank) {
  CW_PROBE("a rank was found between two sampled values");
  const auto count = static_cast<double>(sample_->size());
  const double share = static_cast<double>(rank) / static_cast<double>(size_);
  const double reach = kDeviations * (std::sqrt(count * share * (1 - share)) + 1);
  const double from = share * count - reach;
  const double to = share * count + reach;
  // With no bound on one side, the sample's last value there stands in for it.
  Bracket bracket{.low = from < 0 ? sample_->front() : (*sample_)[static_cast<size_t>(from)],
                  .high = to >= count ? sample_->back() : (*sample_)[static_cast<size_t>(to)]};

  OwnProgram program(*list_);
  analysis::Builder out = program.body();
  const SinkIndex between = program.add_sink(Fold::kAll, 0, 1);
  const Register item = out.value({.op = Op::kField, .index = column_});
  const auto tally = [&] {
    out.emit(program.add_sink(Fold::kSum, 0, 1), {out.constant(Value::integer(1))});
  };
  const auto list = [&] { out.emit(between, {item}); };
  const auto given = [&](Value value) { return out.load(program.add_constant(std::move(value))); };
  const Register low = given(value_of(bracket.low));
  const Register high = given(value_of(bracket.high));
  out.branch(
      out.compare(item, "<", low), [&] { from < 0 ? list() : tally(); },
      [&] {
        out.branch(
            out.compare(item, ">", high), [&] { to >= count ? list() : void(); },
            [&] {
              out.branch(out.compare(item, "==", low), tally,
                         [&] { out.branch(out.compare(item, "==", high), tally, list); });
            });
      });
  const std::vector<CallTable> calls = program.run(keys_).calls;
  bracket.first = from < 0 ? 0 : total_of(calls[1]);
  bracket.lows = total_of(calls[calls.size() - 2]);
  bracket.highs = total_of(calls.back());
  bracket.between = sorted_words(calls[between]);
  brackets_.push_back(std::move(bracket));
}

std::optional<Value> Selection::known(uint64_t rank) const {
  for (const Bracket& bracket : brackets_) {
    const Words& words = bracket.between;
    const uint64_t before_low = std::ranges::lower_bound(words, bracket.low) - words.begin();
    const uint64_t before_high = std::ranges::lower_bound(words, bracket.high) - words.begin();
    const uint64_t place = rank - bracket.first;
    if (rank < bracket.first || place >= words.size() + bracket.lows + bracket.highs) continue;
    const uint64_t rest = place - bracket.lows;
    const Value value =
        value_of(place < before_low                   ? words[place]
                 : place < before_low + bracket.lows  ? bracket.low
                 : rest < before_high                 ? words[rest]
                 : rest < before_high + bracket.highs ? bracket.high
                                                      : words[rest - bracket.highs]);
    // Only a stable sort knows which zero it is.
    return kind_ == Kind::kFloat && value.as_float() == 0 ? std::nullopt : std::optional(value);
  }
  return std::nullopt;
}

std::optional<Value> Selection::find(uint64_t rank) {
  if (!sample_) take_sample();
  if (!known(rank) && !sample_->empty() && brackets_.size() < kMostBrackets) add_bracket(rank);
  return known(rank);
}

}  // namespace chunkwise
