#include "machine/sinks/addends.h"

#include <algorithm>
#include <cmath>

#include "base/probe.h"
#include "base/vector_clones.h"
#include "machine/decimals.h"
#include "machine/sinks/column_builder.h"
#include "runtime/group_index.h"
#include "runtime/totals.h"

namespace chunkwise::codegen {
namespace {

// A magnitude is a bound, so its own rounding must not lower it.
constexpr double kRoundingAllowance = 1 + 1e-6;

CW_VECTOR_CLONES double bound_on_sizes(const int64_t* words, size_t count) {
  uint64_t size_bits = 0;
  uint64_t sizes = 0;
  for (size_t i = 0; i < count; ++i) {
    const uint64_t size = words[i] < 0 ? -static_cast<uint64_t>(words[i]) : words[i];
    size_bits |= size;
    sizes += size;
  }
  const double bound = static_cast<double>(size_bits) * static_cast<double>(count);
  return bound < 0x1p63 ? static_cast<double>(sizes) : bound;
}

// An addition to a total must wait for the one before, so while groups are few each has several.
constexpr size_t kLanes = 4;
constexpr size_t kMostGroupsInLanes = 1024;
constexpr size_t kLaneStride = kMostGroupsInLanes + 136;  // Lanes must not share cache sets.

template <size_t kCount, class WordAt>
void add_by_group(int64_t* totals, const uint32_t* groups, size_t count, WordAt word_at) {
  size_t i = 0;
  for (; i + kLanes <= count; i += kLanes) {
    // The addresses of several totals are found before the first is stored to.
    std::array<size_t, kLanes> targets{};
    for (size_t j = 0; j < kLanes; ++j)
      targets[j] = groups[i + j];
    for (size_t j = 0; j < kLanes; ++j)
      totals[j % kCount * kLaneStride + targets[j]] += word_at(i + j);
  }
  for (; i < count; ++i)
    totals[groups[i]] += word_at(i);
}

// One group's exact sum of numbers or timedeltas. It stays in a word for as long as that fits.
class ExactTotal {
 public:
  void add(SmallDecimal addend, bool is_decimal) {
    const std::optional<SmallDecimal> sum = small_ ? add_decimals(*small_, addend) : addend;
    if (!sum) flush();
    small_ = sum.value_or(addend);
    has_decimal_ |= is_decimal;
  }

  void add(const Value& addend) { large_ = large_.bound() ? add_exactly(large_, addend) : addend; }

  const Value& flush() {
    if (const std::optional<SmallDecimal> sum = std::exchange(small_, std::nullopt)) {
      add(has_decimal_ ? Value::of_text(Kind::kDecimal, to_string(*sum))
                       : Value::integer(sum->coefficient));
    }
    return large_;
  }

 private:
  std::optional<SmallDecimal> small_;
  bool has_decimal_ = false;
  Value large_;
};

}  // namespace

void Addends::grow() {
  rows_.resize(std::max<size_t>(kBlockRows, 2 * rows_.size()));
  if (lists_words(tags_)) words_.resize(rows_.size());
  state_.addends = words_.data();
  state_.addend_rows = rows_.data();
  state_.addend_capacity = rows_.size();
}

int64_t Addends::make_room() {
  state_.addend_count = state_.addend_capacity;
  // An inner loop may list thousands for each record.
  settle();
  if (state_.addend_count == state_.addend_capacity) {
    grow();
  } else {
    CW_PROBE("addends were totalled inside a block");
  }
  return static_cast<int64_t>(state_.addend_count);
}

void Addends::list(uint32_t group, Cell addend) {
  if (state_.addend_count == state_.addend_capacity) grow();
  rows_[state_.addend_count++] = group;
  cells_.push_back(is(addend, kCompounds) ? machine_.snapshot(addend) : addend);
}

void Addends::mark() const {
  machine_.heap().mark(cells_);
  if (tags_ == Tag::kDecimal)
    machine_.heap().mark(Tag::kDecimal, {words_.data(), state_.addend_count});
}

void Addends::clear() {
  state_.addend_count = 0;
  cells_.clear();
  totals_.clear();
  lanes_.clear();
  wide_totals_.clear();
  magnitude_ = 0;
}

// Lists `count` addends, and returns where their words go.
int64_t* Addends::extend(const uint32_t* groups, size_t count) {
  while (state_.addend_count + count > state_.addend_capacity)
    grow();
  if (groups != nullptr) std::copy_n(groups, count, &rows_[state_.addend_count]);
  return &words_[std::exchange(state_.addend_count, state_.addend_count + count)];
}

template <class WordAt>
void Addends::add_to_totals(const uint32_t* groups, size_t count, double magnitude,
                            WordAt word_at) {
  magnitude_ += magnitude;
  totals_.resize(state_.groups);
  if (magnitude_ >= 0x1p62) {
    wide_totals_.resize(state_.groups);
    for (size_t i = 0; i < count; ++i)
      wide_totals_[groups == nullptr ? 0 : groups[i]] += word_at(i);
  } else if (state_.groups == 1) {
    int64_t sum = 0;
    for (size_t i = 0; i < count; ++i)
      sum += word_at(i);
    totals_[0] += sum;
  } else if (state_.groups <= kMostGroupsInLanes &&
             (count > kMostGroupsInLanes / 4 || !lanes_.empty())) {
    lanes_.resize(kLanes * kLaneStride);
    add_by_group<kLanes>(lanes_.data(), groups, count, word_at);
  } else {
    add_by_group<1>(totals_.data(), groups, count, word_at);
  }
}

void Addends::add_all(const uint32_t* groups, std::span<const int64_t> words) {
  if (totals_words()) {
    add_to_totals(groups, words.size(), bound_on_sizes(words.data(), words.size()),
                  [&](size_t i) { return words[i]; });
  } else {
    std::ranges::copy(words, extend(groups, words.size()));
  }
}

void Addends::add_each(const uint32_t* groups, size_t count, int64_t word) {
  if (totals_words()) {
    const double size = std::abs(static_cast<double>(word));
    add_to_totals(groups, count, size * static_cast<double>(count), [=](size_t) { return word; });
  } else {
    std::fill_n(extend(groups, count), count, word);
  }
}

void Addends::add_lanes_to(std::span<int64_t> totals) const {
  for (size_t lane = 0; lane < lanes_.size(); lane += kLaneStride) {
    for (size_t group = 0; group < std::min(totals.size(), kMostGroupsInLanes); ++group)
      totals[group] += lanes_[lane + group];
  }
}

std::vector<int64_t> Addends::rough_totals() const {
  std::vector<int64_t> totals = totals_;
  add_lanes_to(totals);
  return totals;
}

void Addends::fill_totals(CallTable& table) {
  totals_.resize(table.size());
  add_lanes_to(totals_);
  ValueColumn& totals = table.operands[0] = ValueColumn(totals_);
  for (size_t group = 0; group < wide_totals_.size(); ++group) {
    totals.set(group, Value::wide_integer(wide_totals_[group] + totals_[group]));
  }
  table.magnitude = magnitude_ * kRoundingAllowance;
  table.has_bools = totals_words() && tags_ == Tag::kBool && table.size() > 0;
}

// The usual sum of money: short Decimals with one exponent, whose coefficients cannot overflow.
bool Addends::total_like_decimals(CallTable& table) {
  if (tags_ != Tag::kDecimal || ordered_ || state_.addend_count == 0) return false;
  const int64_t model = words_[0];
  int64_t differences = ~model & 1;
  uint64_t sizes = 0;
  std::vector<uint64_t> totals(table.size());
  for (size_t i = 0; i < state_.addend_count && sizes < INT64_MAX; ++i) {
    differences |= words_[i] ^ model;
    sizes += std::abs(coefficient_of(words_[i]));
    totals[rows_[i]] += coefficient_of(words_[i]);
  }
  if (static_cast<uint8_t>(differences) != 0 || sizes >= INT64_MAX) return false;
  ColumnBuilder column;
  for (const uint64_t total : totals) {
    const SmallDecimal sum{static_cast<int64_t>(total), exponent_of(model)};
    const Cell word = pack_decimal(sum);
    column.push_back(machine_,
                     word.bound() ? word : machine_.heap().text(Tag::kDecimal, to_string(sum)));
  }
  table.operands[0] = column.take();
  table.magnitude =
      static_cast<double>(sizes) * std::pow(10.0, exponent_of(model)) * kRoundingAllowance;
  return true;
}

// For addends that were listed because of their static type, but whose order does not matter.
bool Addends::total_cells(CallTable& table) {
  Tags tags;
  for (size_t i = 0; i < state_.addend_count && tags_ != Tag::kFloat; ++i)
    tags = tags | listed_at(i).tag;
  constexpr Tags kExact = kIntegers | Tag::kDecimal | Tag::kBigInt | Tag::kTimedelta;
  if (ordered_ || tags.empty() || !tags.within(kExact)) return false;
  std::vector<ExactTotal> totals(table.size());
  double magnitude = 0;
  int exponent = 0;
  double scale = 1;
  ValueColumn column;
  try {
    for (size_t i = 0; i < state_.addend_count; ++i) {
      if (const std::optional<SmallDecimal> small = small_decimal(listed_at(i))) {
        if (std::exchange(exponent, small->exponent) != small->exponent)
          scale = std::pow(10.0, exponent);
        magnitude += std::fabs(static_cast<double>(small->coefficient)) * scale;
        totals[rows_[i]].add(*small, listed_at(i).tag == Tag::kDecimal);
        continue;
      }
      const Value addend = machine_.to_value(listed_at(i));
      // After an addend as long as the context allows, such as a quotient, the sum is rounded.
      if (addend.kind() == Kind::kDecimal &&
          std::ssize(addend.text()) > machine_.decimal_context().precision) {
        return false;
      }
      const std::optional<double> size = magnitude_of(addend);
      if (!size) return false;
      magnitude += *size;
      totals[rows_[i]].add(addend);
    }
    for (ExactTotal& total : totals)
      column.push_back(total.flush());
  } catch (const CannotFold&) {
    return false;
  }
  table.operands[0] = std::move(column);
  table.magnitude = magnitude * kRoundingAllowance;
  table.has_bools = tags.has(Tag::kBool);
  return true;
}

FloatAddends Addends::floats() const {
  const size_t count = tags_ == Tag::kFloat ? state_.addend_count : 0;
  return {{rows_.data(), count},
          {reinterpret_cast<const double*>(words_.data()), count},
          static_cast<size_t>(state_.groups)};
}

ValueColumn Addends::listed() const {
  if (tags_ == Tag::kFloat) {
    const std::span<const double> values = floats().values;
    return ValueColumn(std::vector(values.begin(), values.end()));
  }
  ColumnBuilder column;
  for (size_t i = 0; i < state_.addend_count; ++i) {
    column.push_back(machine_, listed_at(i));
  }
  return column.take();
}

void Addends::fill(CallTable& table) {
  if (total_like_decimals(table) || total_cells(table)) return;
  fill_totals(table);
  table.addend_rows.assign(rows_.data(), rows_.data() + state_.addend_count);
  table.addends = listed();
}

}  // namespace chunkwise::codegen
