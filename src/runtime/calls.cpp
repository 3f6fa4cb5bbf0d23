#include "runtime/calls.h"

#include <algorithm>

#include "base/codec.h"

namespace chunkwise {

ValueColumn ValueColumn::of_items(std::vector<ValueColumn> items, Whole whole) {
  ValueColumn tuples{std::vector<Value>()};
  tuples.items_ = std::move(items);
  tuples.whole_ = std::move(whole);
  return tuples;
}

void ValueColumn::save(Encoder& encoder) const {
  if (items_.empty()) return void(encoder(storage_));
  ValueColumn whole = *this;
  whole.boxed();
  encoder(whole.storage_);
}

void ValueColumn::load(Decoder& decoder) {
  items_.clear();
  whole_ = {};
  decoder(storage_);
}

size_t ValueColumn::size() const {
  if (!items_.empty()) return items_.front().size();
  return std::visit([](const auto& values) { return values.size(); }, storage_);
}

Value ValueColumn::at(size_t row) const {
  if (const auto* values = integers()) return Value::integer((*values)[row]);
  if (const auto* values = floats()) return Value::real((*values)[row]);
  if (const auto* values = encoded()) return decode<Value>((*values)[row].bytes);
  if (items_.empty()) return std::get<2>(storage_)[row];
  std::vector<Value> tuple(items_.size());
  std::ranges::transform(items_, tuple.begin(),
                         [&](const ValueColumn& item) { return item.at(row); });
  return whole_.make(std::move(tuple));
}

void ValueColumn::push_back(const Value& value) {
  if (value.kind() == Kind::kFloat && integers() != nullptr && size() == 0) storage_.emplace<1>();
  if (value.kind() == Kind::kInt && integers() != nullptr) {
    std::get<0>(storage_).push_back(value.number());
  } else if (value.kind() == Kind::kFloat && floats() != nullptr) {
    std::get<1>(storage_).push_back(value.as_float());
  } else {
    boxed().push_back(value);
  }
}

void ValueColumn::set(size_t row, const Value& value) {
  if (value.kind() == Kind::kInt && integers() != nullptr) {
    std::get<0>(storage_)[row] = value.number();
  } else if (value.kind() == Kind::kFloat && floats() != nullptr) {
    std::get<1>(storage_)[row] = value.as_float();
  } else {
    boxed()[row] = value;
  }
}

void ValueColumn::append(const ValueColumn& other) {
  if (size() == 0) {
    *this = other;
  } else if (!items_.empty() && items_.size() == other.items_.size() && whole_ == other.whole_) {
    for (size_t i = 0; i < items_.size(); ++i) {
      items_[i].append(other.items_[i]);
    }
  } else if (storage_.index() == other.storage_.index() && items_.empty() && other.items_.empty()) {
    std::visit(
        [&]<class Values>(Values& values) {
          const auto& more = std::get<Values>(other.storage_);
          values.insert(values.end(), more.begin(), more.end());
        },
        storage_);
  } else {
    for (size_t row = 0; row < other.size(); ++row) {
      push_back(other.at(row));
    }
  }
}

std::vector<Value>& ValueColumn::boxed() {
  if (values() == nullptr) {
    std::vector<Value> values(size());
    for (size_t row = 0; row < values.size(); ++row) {
      values[row] = at(row);
    }
    storage_ = std::move(values);
    items_.clear();
    whole_ = {};
  }
  return std::get<2>(storage_);
}

ValueColumn pick(const ValueColumn& column, std::span<const uint32_t> rows) {
  if (const auto* integers = column.integers()) return ValueColumn(pick(*integers, rows));
  if (const auto* floats = column.floats()) return ValueColumn(pick(*floats, rows));
  if (const auto* encoded = column.encoded()) return ValueColumn(pick(*encoded, rows));
  if (column.items().empty()) {
    ValueColumn picked;
    for (const uint32_t row : rows) {
      picked.push_back((*column.values())[row]);
    }
    return picked;
  }
  std::vector<ValueColumn> items;
  for (const ValueColumn& item : column.items()) {
    items.push_back(pick(item, rows));
  }
  return ValueColumn::of_items(std::move(items), column.whole());
}

CallTable pick(const CallTable& table, std::span<const uint32_t> rows) {
  CallTable picked{.ticks = pick(table.ticks, rows)};
  for (const ValueColumn& column : table.keys) {
    picked.keys.push_back(pick(column, rows));
  }
  for (const ValueColumn& column : table.operands) {
    picked.operands.push_back(pick(column, rows));
  }
  return picked;
}

void verify(const CallTable& table, const Sink& sink) {
  const size_t rows = table.size();
  const auto fits = [&](const std::vector<ValueColumn>& columns, size_t count) {
    return (rows == 0 || columns.size() == count) &&
           std::ranges::all_of(columns, [&](const auto& column) { return column.size() == rows; });
  };
  const bool sound =
      fits(table.keys, sink.keys) && fits(table.operands, sink.operands) &&
      table.addend_rows.size() == table.addends.size() &&
      std::ranges::all_of(table.addend_rows, [&](uint32_t row) { return row < rows; }) &&
      table.hidden_of.size() == (table.hidden == 0 ? 0 : rows) &&
      (table.rough.empty() || table.rough.size() == rows) &&
      std::ranges::is_sorted(table.runs, {}, &FloatRun::position) &&
      (table.runs.empty() || table.runs.back().position < table.addends.size());
  if (!sound) throw Error(ErrorCode::kCorrupt, "a partial result for `{}` is malformed", sink.name);
}

}  // namespace chunkwise
