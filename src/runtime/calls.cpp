#include "runtime/calls.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/codec.h"
#include "program/compare.h"

namespace chunkwise {
namespace {

bool can_make(const Whole& whole, size_t items) {
  if (whole.kind == Kind::kObject || whole.kind == Kind::kDict) return whole.names.size() == items;
  if (whole.kind != Kind::kRecord) return whole.kind == Kind::kTuple || whole.kind == Kind::kList;
  return whole.columns.size() == items && whole.number >= 0 &&
         std::cmp_less_equal(whole.number, kMaxColumns) &&
         std::ranges::all_of(whole.columns, [&](int64_t column) { return column < whole.number; });
}

template <class T>
void append_picked(std::vector<T>& to, const std::vector<T>& from, std::span<const uint32_t> rows) {
  to.resize(to.size() + rows.size());
  std::ranges::transform(rows, to.end() - std::ssize(rows),
                         [&](uint32_t row) { return from[row]; });
}

}  // namespace

void EncodedValues::push_back(const Value& value) {
  boxes.push_back(Kind::kBytes, boxes.add_entry(encode(value)));
  widen_box(type, value);
  has_nan = has_nan || holds_nan(value);
}

ValueColumn ValueColumn::of_scalars(Scalars scalars) {
  if (scalars.size() == 0) return {};
  const bool is_number = scalars.kind == Kind::kInt || scalars.kind == Kind::kFloat;
  if (!is_number || std::ranges::find(scalars.nones, 1) != scalars.nones.end()) {
    return ValueColumn(std::move(scalars));
  }
  if (scalars.kind == Kind::kInt) return ValueColumn(std::move(scalars.words));
  std::vector<double> floats(scalars.size());
  std::memcpy(floats.data(), scalars.words.data(), floats.size() * sizeof(double));
  return ValueColumn(std::move(floats));
}

ValueColumn ValueColumn::of_items(std::vector<ValueColumn> items, Whole whole) {
  ValueColumn tuples{std::vector<Value>()};
  tuples.items_ = std::move(items);
  tuples.whole_ = std::move(whole);
  return tuples;
}

void ValueColumn::save(Encoder& encoder) const {
  encoder(items_);
  items_.empty() ? encoder(storage_) : encoder(whole_);
}

void ValueColumn::load(Decoder& decoder) {
  const Decoder::Nesting nesting(decoder);
  *this = ValueColumn(std::vector<Value>());
  decoder(items_);
  items_.empty() ? decoder(storage_) : decoder(whole_);
  if (const Scalars* scalars = flat()) scalars->verify();
  const EncodedValues* const boxes = encoded();
  if (boxes != nullptr) boxes->boxes.verify();
  if (boxes != nullptr && boxes->size() > 0 && boxes->boxes.kind != Kind::kBytes) {
    throw Error(ErrorCode::kCorrupt, "a column of containers is malformed");
  }
  const auto is_even = [&](const ValueColumn& item) { return item.size() == size(); };
  if (!can_make(whole_, items_.size()) || !std::ranges::all_of(items_, is_even)) {
    throw Error(ErrorCode::kCorrupt, "a column of tuples is malformed");
  }
}

std::optional<ScalarsView> ValueColumn::scalars() const {
  const std::optional<ScalarsView> view = any_scalars();
  return view && view->kind != Kind::kUnbound ? view : std::nullopt;
}

Type ValueColumn::type() const {
  if (size() == 0) return {};
  if (encoded() != nullptr) return encoded()->type;
  if (!items_.empty()) {
    std::vector<Type> items(items_.size());
    std::ranges::transform(items_, items.begin(), &ValueColumn::type);
    return whole_.type(std::move(items));
  }
  Type type;
  const std::optional<ScalarsView> view = any_scalars();
  std::array<bool, static_cast<size_t>(Kind::kTuple)> is_seen{};
  for (size_t row = 0, rows = size(); row < rows; ++row) {
    if (!view || !std::exchange(is_seen[static_cast<size_t>(view->kind_at(row))], true))
      widen(type, at(row));
  }
  return type;
}

EncodedValues ValueColumn::encode_all() && {
  if (auto* boxes = std::get_if<EncodedValues>(&storage_)) return std::move(*boxes);
  EncodedValues boxes;
  for (size_t row = 0; row < size(); ++row) {
    boxes.push_back(at(row));
  }
  return boxes;
}

std::optional<ScalarsView> ValueColumn::any_scalars() const {
  if (const auto* words = integers()) return ScalarsView{Kind::kInt, words->size(), words->data()};
  if (const auto* words = floats()) return ScalarsView{Kind::kFloat, words->size(), words->data()};
  const auto* const scalars = std::get_if<Scalars>(&storage_);
  return scalars != nullptr ? std::optional(scalars->view()) : std::nullopt;
}

bool ValueColumn::holds_nan() const {
  if (const std::optional<ScalarsView> view = any_scalars()) {
    if (view->kind != Kind::kFloat && view->kinds == nullptr) return false;
    for (size_t row = 0; row < view->size; ++row) {
      if (std::isnan(std::bit_cast<double>(view->word(row))) && view->kind_at(row) == Kind::kFloat)
        return true;
    }
    return false;
  }
  if (const auto* boxed = values()) return std::ranges::any_of(*boxed, chunkwise::holds_nan);
  if (const auto* boxes = encoded()) return boxes->has_nan;
  return whole_.kind != Kind::kRecord && std::ranges::any_of(items_, &ValueColumn::holds_nan);
}

size_t ValueColumn::size() const {
  if (!items_.empty()) return items_.front().size();
  return std::visit([](const auto& values) { return values.size(); }, storage_);
}

Value ValueColumn::at(size_t row) const {
  if (const auto* values = integers()) return Value::integer((*values)[row]);
  if (const auto* values = floats()) return Value::real((*values)[row]);
  if (const auto* values = encoded()) return decode<Value>(values->boxes.view().text_at(row));
  if (const auto* scalars = std::get_if<Scalars>(&storage_)) return scalars->view().at(row);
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
  } else if (flat() == nullptr || !flat()->push_back(value)) {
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
  } else {
    append(other, row_range(0, other.size()));
  }
}

void ValueColumn::append(const ValueColumn& other, std::span<const uint32_t> rows) {
  if (rows.empty()) return;
  if (size() == 0) {
    *this = other.items_.empty()
                ? ValueColumn()
                : of_items(std::vector<ValueColumn>(other.items_.size()), other.whole_);
    if (other.floats() != nullptr) storage_.emplace<std::vector<double>>();
    if (other.encoded() != nullptr) storage_.emplace<EncodedValues>();
  }
  const std::optional<ScalarsView> own = any_scalars();
  const std::optional<ScalarsView> more = other.any_scalars();
  if (!items_.empty() && items_.size() == other.items_.size() && whole_ == other.whole_) {
    for (size_t i = 0; i < items_.size(); ++i) {
      items_[i].append(other.items_[i], rows);
    }
  } else if (integers() != nullptr && other.integers() != nullptr) {
    append_picked(*integers(), *other.integers(), rows);
  } else if (floats() != nullptr && other.floats() != nullptr) {
    append_picked(std::get<std::vector<double>>(storage_), *other.floats(), rows);
  } else if (encoded() != nullptr || other.encoded() != nullptr) {
    EncodedValues all = std::move(*this).encode_all();
    if (const EncodedValues* boxes = other.encoded()) {
      all.boxes.append(boxes->boxes.view(), rows);
      widen(all.type, boxes->type);
      all.has_nan |= boxes->has_nan;
    } else {
      std::ranges::for_each(rows, [&](uint32_t row) { all.push_back(other.at(row)); });
    }
    *this = ValueColumn(std::move(all));
  } else if (own && more) {
    if (flat() == nullptr) {
      Scalars scalars;
      if (own->size > 0) scalars.append(*own, row_range(0, own->size));
      storage_ = std::move(scalars);
    }
    flat()->append(*more, rows);
    if (flat()->size() == rows.size()) *this = of_scalars(std::move(*flat()));
  } else {
    for (const uint32_t row : rows) {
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
  ValueColumn picked;
  picked.append(column, rows);
  return picked;
}

CallTable pick(const CallTable& table, std::span<const uint32_t> rows) {
  CallTable picked{.keys = std::vector<ValueColumn>(table.keys.size()),
                   .operands = std::vector<ValueColumn>(table.operands.size())};
  append_calls(picked, table, rows);
  return picked;
}

void append_calls(CallTable& table, const CallTable& more, std::span<const uint32_t> rows,
                  uint64_t tick_offset) {
  append_picked(table.ticks, more.ticks, rows);
  for (uint64_t& tick : std::span(table.ticks).last(rows.size())) {
    tick += tick_offset;
  }
  for (size_t i = 0; i < more.keys.size(); ++i) {
    table.keys[i].append(more.keys[i], rows);
  }
  for (size_t i = 0; i < more.operands.size(); ++i) {
    table.operands[i].append(more.operands[i], rows);
  }
}

std::vector<uint32_t> row_range(size_t begin, size_t end) {
  std::vector<uint32_t> rows(end - begin);
  std::iota(rows.begin(), rows.end(), begin);
  return rows;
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
