#include "pass/addends.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/error.h"
#include "base/probe.h"
#include "base/text.h"
#include "cpython/nans.h"
#include "cpython/objects.h"
#include "cpython/package_calls.h"
#include "cpython/scalars.h"
#include "pass/pass.h"
#include "program/compare.h"
#include "program/decimal.h"
#include "program/packages.h"
#include "runtime/float_sum.h"
#include "runtime/totals.h"

namespace chunkwise {
namespace {

constexpr double kExactIntegers = 0x1p53;

bool is_integer(const Value& value) {
  return value.kind() >= Kind::kBool && value.kind() <= Kind::kBigInt;
}

// Whether the context leaves every partial sum unrounded.
bool decimals_add_exactly(const Value& start, const Value& total, double magnitude) {
  const auto size = magnitude_of(start);
  const py::object context = library_object("decimal.getcontext")();
  if (!size || context.attr("rounding").cast<std::string>() == "ROUND_FLOOR") return false;
  int exponent = 0;
  for (const Value* value : {&start, &total}) {
    if (value->kind() != Kind::kDecimal) continue;
    exponent = std::min(exponent, split_decimal(value->text()).value().exponent);
  }
  const auto setting = [&](const char* name) { return context.attr(name).cast<double>(); };
  const double digits = std::log10(*size + magnitude + 1) + 0.1;
  return digits - exponent < setting("prec") && digits < setting("Emax") &&
         exponent >= setting("Emin") && setting("clamp") == 0;
}

// Whether `start` plus the total is what adding one by one gives.
bool total_is_exact(const Value& start, const Value& total, double magnitude) {
  if (is_integer(start) && is_integer(total)) return true;
  if (start.kind() == Kind::kTimedelta) return total.kind() == Kind::kTimedelta;
  if (start.kind() == Kind::kFloat) {
    const double sum = start.as_float();
    return is_integer(total) && sum == std::trunc(sum) &&
           std::abs(sum) + magnitude < kExactIntegers;
  }
  return (start.kind() == Kind::kDecimal || is_integer(start)) &&
         total.kind() != Kind::kTimedelta && decimals_add_exactly(start, total, magnitude);
}

bool is_wide_number(py::handle of_numpy) {
  return among(package_to_value(of_numpy).text(), {"numpy.float64", "numpy.int64"});
}

bool is_negative_zero(const Value& number) {
  if (number.kind() != Kind::kDecimal) return number == Value::real(-0.0);
  return number.text().starts_with('-') && compare(number, Value::integer(0)) == 0;
}

}  // namespace

Addends::Addends(const Sink& sink, const CallTable& table, Definitions& definitions)
    : sink_(sink), table_(table), definitions_(definitions) {
  if (table.addend_rows.empty()) return;
  offsets_.assign(table.size() + 1, 0);
  for (const uint32_t row : table.addend_rows) {
    ++offsets_[row + 1];
  }
  std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
  std::vector<uint32_t> next = offsets_;
  positions_.resize(table.addend_rows.size());
  for (uint32_t position = 0; position < positions_.size(); ++position) {
    positions_[next[table.addend_rows[position]]++] = position;
  }
  is_run_.resize(positions_.size());
  for (const FloatRun& run : table.runs) {
    is_run_[run.position] = true;
  }
}

py::object Addends::add(py::handle start, size_t row) const {
  if (start && packages_are_loaded && is_numpy_number(start)) return add_to_numpy(start, row);
  // -0.0 - 0 is -0.0, but -0.0 + -0 is 0.0, and likewise for a Decimal.
  if (sink_.subtracts && table_.addends.floats() == nullptr && start &&
      is_negative_zero(scalar_to_value(start))) {
    throw PassFailed{.reason = fmt::format("`{}` subtracts ints from -0.0", sink_.name)};
  }
  py::object sum = positions_.empty() ? add_total(start, row) : add_listed(start, row);
  if (sum && is_nan(sum)) note_copied_nan();
  return sum;
}

// Totals and runs are of plain numbers, which a float64 or an int64 takes as Python's own do.
py::object Addends::add_to_numpy(py::handle start, size_t row) const {
  if (!is_wide_number(start) || (!positions_.empty() && table_.runs.empty()))
    return positions_.empty() ? add_total(start, row) : add_listed(start, row);
  const py::object plain = start.attr("item")();
  return library_object(std::string(kWidenedSum))(add(plain, row), plain);
}

py::object Addends::add_total(py::handle start, size_t row) const {
  if (const auto* totals = table_.operands[0].integers();
      totals != nullptr && start && PyLong_CheckExact(start.ptr())) {
    return checked(PyNumber_Add(start.ptr(), py::int_((*totals)[row]).ptr()));
  }
  const Value total = table_.operands[0].at(row);
  const Value from = start ? scalar_to_value(start) : Value::integer(0);
  const bool exact = start ? total_is_exact(from, total, table_.magnitude)
                           : !table_.has_bools && (total.kind() == Kind::kTimedelta ||
                                                   total_is_exact(from, total, table_.magnitude));
  if (!exact) {
    throw PassFailed{.next = Caution::kOrderAddends,
                     .reason = fmt::format("the order of `{}`'s addends matters", sink_.name)};
  }
  const py::object addend = scalar_to_python(total);
  return start ? checked(PyNumber_Add(start.ptr(), addend.ptr())) : addend;
}

py::object Addends::add_listed(py::handle start, size_t row) const {
  auto positions = std::span(positions_).subspan(offsets_[row], offsets_[row + 1] - offsets_[row]);
  auto sum = py::reinterpret_borrow<py::object>(start);
  for (; !positions.empty(); positions = positions.subspan(1)) {
    if (table_.addends.floats() != nullptr && sum && PyFloat_CheckExact(sum.ptr())) {
      return py::float_(add_floats(PyFloat_AS_DOUBLE(sum.ptr()), positions));
    }
    if (is_run_[positions.front()]) {
      sum = add_run(sum, positions.front());
      continue;
    }
    const py::object addend = to_python(table_.addends.at(positions.front()), definitions_);
    if (PyList_Check(addend.ptr()) || (sum && PyList_Check(sum.ptr()))) {
      throw PassFailed{.reason = fmt::format("`{}` adds lists", sink_.name)};
    }
    const py::object before =
        std::exchange(sum, sum ? checked(PyNumber_Add(sum.ptr(), addend.ptr())) : addend);
    // It may have been given a wider number as a plain one (plan/write/numpy_addends.h).
    if (before && packages_are_loaded && Py_TYPE(before.ptr()) != Py_TYPE(sum.ptr()) &&
        is_numpy_number(before) && !is_wide_number(before)) {
      throw PassFailed{.reason =
                           fmt::format("`{}` adds NumPy's numbers of several sizes", sink_.name)};
    }
  }
  return sum;
}

double Addends::add_floats(double sum, std::span<const uint32_t> positions) const {
  const std::vector<double>& addends = *table_.addends.floats();
  for (const uint32_t position : positions) {
    sum = is_run_[position] ? through_run(sum, position) : sum + addends[position];
  }
  return sum;
}

py::object Addends::add_run(const py::object& sum, uint32_t position) const {
  const Value from = sum ? scalar_to_value(sum) : Value();
  if (sum && !from.bound()) {
    throw PassFailed{.next = Caution::kListAddends,
                     .reason = fmt::format("the sum `{}` is no plain number", sink_.name)};
  }
  if (from.kind() == Kind::kFloat) return py::float_(through_run(from.as_float(), position));
  // A small int takes the path of the float that equals it, and stays an int if the run is ints.
  const auto near = static_cast<double>(from.number());
  const bool small = from.kind() == Kind::kInt && std::abs(near) < kExactIntegers / 2;
  const double after = through_run(small ? near : 0, position);
  if (table_.addends.at(position).kind() == Kind::kFloat) return py::float_(after);
  return checked(PyLong_FromDouble(after));
}

double Addends::through_run(double sum, uint32_t position) const {
  const FloatRun& run = *std::ranges::lower_bound(table_.runs, position, {}, &FloatRun::position);
  if (const auto after = advance(sum, run)) return *after;
  CW_PROBE("a float sum strayed from its guess");
  throw PassFailed{.next = Caution::kListAddends,
                   .reason = fmt::format("the sum `{}` strays too far from its guess", sink_.name)};
}

}  // namespace chunkwise
