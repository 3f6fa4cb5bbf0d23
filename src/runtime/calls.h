// The part of an effect log that belongs to one sink, by column, after its fold.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <stdexcept>
#include <variant>
#include <vector>

#include "base/fields.h"
#include "program/packing.h"
#include "program/value.h"
#include "runtime/scalars.h"

namespace chunkwise {

// Values as their encodings, which is how a scratch table boxes them.
struct EncodedValues {
  Scalars boxes;  // Of bytes.
  // These may also be true of values that are no longer among them.
  Type type;
  bool has_nan = false;

  size_t size() const { return boxes.size(); }
  void push_back(const Value& value);
  CW_FIELDS(boxes, type, has_nan)
};

// Values, packed while they are all ints or all floats. Other scalars may be kept flat, what has a
// fixed few items as columns of those, and other containers encoded.
class ValueColumn {
 public:
  using Storage = std::variant<std::vector<int64_t>, std::vector<double>, std::vector<Value>,
                               EncodedValues, Scalars>;

  ValueColumn() = default;
  explicit ValueColumn(Storage storage) : storage_(std::move(storage)) {}
  static ValueColumn of_scalars(Scalars scalars);
  // There is at least one, and they have the same size.
  static ValueColumn of_items(std::vector<ValueColumn> items, Whole whole = {});

  size_t size() const;
  Value at(size_t row) const;
  void push_back(const Value& value);
  void set(size_t row, const Value& value);
  void append(const ValueColumn& other);
  void append(const ValueColumn& other, std::span<const uint32_t> rows);

  const std::vector<int64_t>* integers() const { return std::get_if<0>(&storage_); }
  std::vector<int64_t>* integers() { return std::get_if<0>(&storage_); }
  const std::vector<double>* floats() const { return std::get_if<1>(&storage_); }
  // Of ints and floats too, but not of mixed ones.
  std::optional<ScalarsView> scalars() const;
  std::optional<ScalarsView> any_scalars() const;
  // These are null or empty unless it is kept so.
  Scalars* flat() { return std::get_if<Scalars>(&storage_); }
  const std::vector<Value>* values() const {
    return items_.empty() ? std::get_if<2>(&storage_) : nullptr;
  }
  const std::vector<ValueColumn>& items() const { return items_; }
  const Whole& whole() const { return whole_; }

  const EncodedValues* encoded() const { return std::get_if<EncodedValues>(&storage_); }
  // Covers every row.
  Type type() const;
  EncodedValues encode_all() &&;

  // Those in a record's fields do not count.
  bool holds_nan() const;

  void save(Encoder& encoder) const;
  void load(Decoder& decoder);

 private:
  std::vector<Value>& boxed();

  Storage storage_;  // No Values, if there are items.
  std::vector<ValueColumn> items_;
  Whole whole_;
};

// Stands for a run of one group's addends over which its sum stays inside one power of two.
// runtime/float_sum.h has the method.
struct FloatRun {
  uint64_t position = 0;  // Of its placeholder in the addends: 0.0, or 0 if the run is all ints.
  uint64_t binade = 0;    // The sign and exponent bits of the sum.
  std::array<int64_t, 2> delta{};  // In ulps, by the last bit of the sum before the run.
  int64_t low = 0;                 // The least and greatest distance on the way, in ulps.
  int64_t high = 0;

  CW_FIELDS(position, binade, delta, low, high)
};

// One row for each call that the fold keeps; for kSum and kSummary, one for each group.
struct CallTable {
  // Positions, rising, from one counter that all sinks of a stretch share. Only their order counts.
  std::vector<uint64_t> ticks;
  std::vector<ValueColumn> keys;
  std::vector<ValueColumn> operands;

  // A kSum comes in one of two forms. If every addend is an int or bool and the sink need not keep
  // their order, operands[0] holds each group's total, and `magnitude` is at least the sum of the
  // addends' absolute values. Otherwise operands[0] holds zeros, and all the addends are listed in
  // order with the rows of their groups.
  double magnitude = 0;
  bool has_bools = false;  // A total may stand for a lone bool.
  std::vector<uint32_t> addend_rows;
  ValueColumn addends;

  // The runtime's own compressions of listed addends; an engine leaves them empty.
  std::vector<double> rough;   // By row, in place of the addends, until the sum's start is known.
  std::vector<FloatRun> runs;  // By position.

  // Of a kSum that has dropped groups (runtime/leaders.h): the most that one which is not listed
  // may total and, by row, the most that a total may be too small by. Zero if it is exact.
  uint64_t hidden = 0;
  std::vector<uint64_t> hidden_of;

  size_t size() const { return ticks.size(); }

  CW_FIELDS(ticks, keys, operands, magnitude, has_bools, addend_rows, addends, rough, runs, hidden,
            hidden_of)
};

// Some of a kSum's addends, all floats, with the rows that their groups will have in its table.
struct FloatAddends {
  std::span<const uint32_t> rows;
  std::span<const double> values;
  size_t groups = 0;  // So far.
};

template <class T>
std::vector<T> pick(const std::vector<T>& values, std::span<const uint32_t> rows) {
  std::vector<T> picked(rows.size());
  std::ranges::transform(rows, picked.begin(), [&](uint32_t row) { return values[row]; });
  return picked;
}

ValueColumn pick(const ValueColumn& column, std::span<const uint32_t> rows);
// Only their ticks, keys and operands.
CallTable pick(const CallTable& table, std::span<const uint32_t> rows);

// Likewise, onto the end of `table`, which has as many columns.
void append_calls(CallTable& table, const CallTable& more, std::span<const uint32_t> rows,
                  uint64_t tick_offset = 0);
// The rows [begin, end).
std::vector<uint32_t> row_range(size_t begin, size_t end);

// Throws kCorrupt unless `table` has the shape that `sink` gives it.
void verify(const CallTable& table, const Sink& sink);

// A fold met values that it cannot compress, such as a NaN key. The pass is run again without it.
struct FoldFailed : std::runtime_error {
  FoldFailed(uint32_t failed_sink, const char* why) : std::runtime_error(why), sink(failed_sink) {}
  uint32_t sink;
};

}  // namespace chunkwise
