#include "pass/narrowing.h"

#include <algorithm>
#include <cmath>

#include "base/size_cap.h"
#include "cpython/scalars.h"

namespace chunkwise {
namespace {

// With more members than this, seeking each costs more than scanning between the outermost.
constexpr SizeCap kMaxSeeks{100'000};

// `object` as a value of a column of `type`, if it is exactly one.
std::optional<Value> as_column_value(ColumnType type, py::handle object) {
  constexpr double kExactInBoth = 0x1p53;
  const Value value = scalar_to_value(object);
  const auto only = [&](Kind kind) {
    return value.kind() == kind ? std::optional(value) : std::nullopt;
  };
  switch (type) {
    case ColumnType::kInt:
      return only(Kind::kInt);
    case ColumnType::kFloat:
      if (value.kind() == Kind::kInt &&
          std::abs(static_cast<double>(value.number())) < kExactInBoth) {
        return Value::real(static_cast<double>(value.number()));
      }
      return std::isnan(value.as_float()) ? std::nullopt : only(Kind::kFloat);
    case ColumnType::kStr:
      return only(Kind::kStr);
    case ColumnType::kBool:
      return only(Kind::kBool);
    case ColumnType::kBytes:
      return only(Kind::kBytes);
    case ColumnType::kTimestamp:
      return only(Kind::kTimestamp);
    case ColumnType::kDecimal:
    case ColumnType::kDatetime:
    case ColumnType::kDate:
    case ColumnType::kTimedelta:
      break;
  }
  return std::nullopt;
}

// The values that `condition` compares with, from the least to the greatest. Those between are
// sorted only if each is sought.
std::optional<std::vector<Key>> operands_of(const Condition& condition, const Schema& schema,
                                            Interpreter& interpreter) {
  py::object operands = interpreter.call(condition.value);
  PyObject* raw = operands.ptr();
  if (condition.relation != "in") {
    operands = py::make_tuple(operands);
  } else if (!PyAnySet_CheckExact(raw) && !PyList_CheckExact(raw) && !PyTuple_CheckExact(raw) &&
             !PyDict_CheckExact(raw)) {
    return std::nullopt;
  }
  const ColumnType type = schema.columns[condition.column].type;
  const bool is_hashed = condition.column == schema.key.front() && schema.is_hashed();
  if (is_hashed && condition.relation != "in" && condition.relation != "==") return std::nullopt;
  const Schema alone{.columns = {{.type = type, .is_hashed = is_hashed}}, .key = {0}};
  const bool seeks_each = condition.column == schema.key.front() && py::len(operands) <= kMaxSeeks;
  std::vector<Key> keys;
  for (const py::handle operand : operands) {
    const auto value = as_column_value(type, operand);
    if (!value) return std::nullopt;
    const Field field = value->as_field();
    keys.push_back(make_key(alone, std::span(&field, 1)));
  }
  if (seeks_each || keys.empty()) {
    std::ranges::sort(keys);
  } else {
    std::swap(keys.front(), *std::ranges::min_element(keys));
    std::swap(keys.back(), *std::ranges::max_element(keys));
  }
  return keys;
}

void apply(const Condition& condition, const std::vector<Key>& operands, const Schema& schema,
           Narrowing& narrowing) {
  if (operands.empty()) {
    narrowing.keys = {};
    return;
  }
  ColumnBounds bounds{condition.column};
  if (!condition.relation.starts_with('<')) bounds.low = operands.front();
  if (!condition.relation.starts_with('>')) bounds.high = operands.back();
  if (condition.column != schema.key.front()) {
    narrowing.bounds.push_back(std::move(bounds));
  } else if (condition.relation == "in" && operands.size() <= kMaxSeeks) {
    std::vector<KeyInterval> members;
    std::ranges::transform(operands, std::back_inserter(members), KeyInterval::with_prefix);
    narrowing.keys = narrowing.keys.intersect(KeySet(std::move(members)));
  } else {
    narrowing.keys = narrowing.keys.intersect(
        KeyInterval{bounds.low.value_or(Key{}),
                    bounds.high ? KeyInterval::with_prefix(*bounds.high).end : std::nullopt});
  }
}

}  // namespace

Narrowing narrow(const Plan& plan, const KeySet& keys, Interpreter& interpreter) {
  Narrowing narrowing{keys};
  try {
    for (const Condition& condition : plan.conditions) {
      if (const auto operands = operands_of(condition, plan.program.schema, interpreter)) {
        apply(condition, *operands, plan.program.schema, narrowing);
      }
    }
  } catch (const py::error_already_set&) {
    return {keys};
  } catch (const NotPlainData&) {
    return {keys};
  }
  return narrowing;
}

}  // namespace chunkwise
