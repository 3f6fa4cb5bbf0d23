#include "cpython/scalars.h"

#include <datetime.h>

#include <chrono>

#include "cpython/convert.h"
#include "cpython/nans.h"
#include "cpython/objects.h"
#include "program/compare.h"

namespace chunkwise {
namespace {

namespace chrono = std::chrono;
using Microseconds = chrono::microseconds;

void need_datetime() {
  if (PyDateTimeAPI == nullptr) PyDateTime_IMPORT;
}

py::handle decimal_type() {
  static const py::handle kType = for_ever(library_object("decimal.Decimal"));
  return kType;
}

chrono::days days_of(PyObject* date) {
  return chrono::sys_days(chrono::year(PyDateTime_GET_YEAR(date)) / PyDateTime_GET_MONTH(date) /
                          PyDateTime_GET_DAY(date))
      .time_since_epoch();
}

Value datetime_to_value(PyObject* moment) {
  PyObject* zone = PyDateTime_DATE_GET_TZINFO(moment);
  if (PyDateTime_DATE_GET_FOLD(moment) != 0 ||
      (zone != Py_None && zone != PyDateTime_TimeZone_UTC)) {
    return {};
  }
  const Microseconds since = days_of(moment) + chrono::hours(PyDateTime_DATE_GET_HOUR(moment)) +
                             chrono::minutes(PyDateTime_DATE_GET_MINUTE(moment)) +
                             chrono::seconds(PyDateTime_DATE_GET_SECOND(moment)) +
                             Microseconds(PyDateTime_DATE_GET_MICROSECOND(moment));
  return Value::of_number(zone == Py_None ? Kind::kDatetime : Kind::kTimestamp, since.count());
}

Value timedelta_to_value(PyObject* delta) {
  constexpr int kMaxDays = 100'000'000;  // More do not fit in 64 bits of microseconds.
  if (std::abs(PyDateTime_DELTA_GET_DAYS(delta)) > kMaxDays) return {};
  const Microseconds length = chrono::days(PyDateTime_DELTA_GET_DAYS(delta)) +
                              chrono::seconds(PyDateTime_DELTA_GET_SECONDS(delta)) +
                              Microseconds(PyDateTime_DELTA_GET_MICROSECONDS(delta));
  return Value::of_number(Kind::kTimedelta, length.count());
}

Value integer_to_value(py::handle object) {
  int overflow = 0;
  const int64_t number = PyLong_AsLongLongAndOverflow(object.ptr(), &overflow);
  if (overflow == 0) return Value::integer(number);
  // Through Decimal, since str() refuses an int of more than 4,300 digits.
  return Value::of_text(Kind::kBigInt, py::str(decimal_type()(object)));
}

Value str_to_value(PyObject* text) {
  Py_ssize_t size = 0;
  const char* utf8 = PyUnicode_AsUTF8AndSize(text, &size);
  if (utf8 != nullptr) return Value::str({utf8, static_cast<size_t>(size)});
  PyErr_Clear();
  throw NotPlainData("a str with a lone surrogate");
}

py::object time_to_python(Kind kind, int64_t number) {
  need_datetime();
  const Microseconds since(kind == Kind::kDate ? 0 : number);
  const chrono::days days =
      kind == Kind::kDate ? chrono::days(number) : chrono::floor<chrono::days>(since);
  const chrono::hh_mm_ss time(kind == Kind::kDate ? since : since - days);
  const auto narrow = [](auto duration) { return static_cast<int>(duration.count()); };
  if (kind == Kind::kTimedelta) {
    return checked(PyDelta_FromDSU(narrow(days),
                                   narrow(chrono::floor<chrono::seconds>(time.to_duration())),
                                   narrow(time.subseconds())));
  }
  const chrono::year_month_day date{chrono::sys_days(days)};
  const int year{date.year()};
  const auto month = static_cast<int>(unsigned{date.month()});
  const auto day = static_cast<int>(unsigned{date.day()});
  if (kind == Kind::kDate) return checked(PyDate_FromDate(year, month, day));
  return checked(PyDateTimeAPI->DateTime_FromDateAndTime(
      year, month, day, narrow(time.hours()), narrow(time.minutes()), narrow(time.seconds()),
      narrow(time.subseconds()), kind == Kind::kTimestamp ? PyDateTime_TimeZone_UTC : Py_None,
      PyDateTimeAPI->DateTimeType));
}

}  // namespace

Value scalar_to_value(py::handle object) {
  PyObject* raw = object.ptr();
  if (PyLong_CheckExact(raw)) return integer_to_value(object);
  if (PyFloat_CheckExact(raw)) return Value::real(PyFloat_AS_DOUBLE(raw));
  if (PyUnicode_CheckExact(raw)) return str_to_value(raw);
  if (raw == Py_None) return Value::none();
  if (PyBool_Check(raw)) return Value::boolean(raw == Py_True);
  if (PyBytes_CheckExact(raw)) return Value::of_text(Kind::kBytes, object.cast<std::string>());
  if (object.get_type().is(decimal_type())) return Value::of_text(Kind::kDecimal, py::str(object));
  need_datetime();
  if (PyDateTime_CheckExact(raw)) return datetime_to_value(raw);
  if (PyDate_CheckExact(raw)) return Value::of_number(Kind::kDate, days_of(raw).count());
  if (PyDelta_CheckExact(raw)) return timedelta_to_value(raw);
  return {};
}

py::object scalar_to_python(const Value& value) {
  const auto text = [&] { return py::str(value.text().data(), value.text().size()); };
  switch (value.kind()) {
    case Kind::kNone:
      return py::none();
    case Kind::kBool:
      return py::bool_(value.number() != 0);
    case Kind::kInt:
      return checked(PyLong_FromLongLong(value.number()));
    case Kind::kBigInt:
      return checked(PyNumber_Long(decimal_type()(text()).ptr()));
    case Kind::kFloat:
      if (std::isnan(value.as_float())) note_copied_nan();
      return checked(PyFloat_FromDouble(value.as_float()));
    case Kind::kStr:
      return text();
    case Kind::kBytes:
      return py::bytes(value.text().data(), value.text().size());
    case Kind::kDecimal:
      if (holds_nan(value)) note_copied_nan();
      return decimal_type()(text());
    case Kind::kTimestamp:
    case Kind::kDatetime:
    case Kind::kDate:
    case Kind::kTimedelta:
      return time_to_python(value.kind(), value.number());
    default:
      return {};
  }
}

}  // namespace chunkwise
