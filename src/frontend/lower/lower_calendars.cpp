// A time.struct_time is lowered as the datetime that it was made from, while only its fields are
// read or it is given to time.strftime.
#include <map>

#include "frontend/lower/lowerer.h"

namespace chunkwise {
namespace {

bool is_of_time(const py::object& callee, const char* name) {
  return callee.is(library_object("time").attr(name));
}

// Only the zone and the microseconds are written otherwise by a datetime.
bool is_shared_format(const py::object& format) {
  if (!PyUnicode_CheckExact(format.ptr()) || !PyUnicode_IS_ASCII(format.ptr())) return false;
  const auto text = format.cast<std::string>();
  for (size_t at = 0; (at = text.find('%', at)) != std::string::npos; at += 2) {
    if (at + 1 == text.size() ||
        std::string_view("YymdjaAbBwuUWVGFDHIMSTp%").find(text[at + 1]) == std::string::npos)
      return false;
  }
  return text.find('\0') == std::string::npos;
}

}  // namespace

std::optional<Operand> Lowerer::call_of_time(const py::object& callee, const Arguments& arguments) {
  const std::vector<Operand>& given = arguments.positional;
  if (!arguments.names.empty()) return std::nullopt;
  if (given.size() == 1 && is_of_time(callee, "gmtime")) {
    Operand moment;
    stop_on("builtins.Exception", [&] { moment = call_helper("utc_moment", given); });
    return Operand{.form = Form::kStructTime, .items = {moment}};
  }
  if (given.size() != 2 || given[1].form != Form::kStructTime || !is_of_time(callee, "strftime")) {
    return std::nullopt;
  }
  const auto format = settled_value(given[0]);
  if (!format || !is_shared_format(*format)) throw Unsupported{"time.strftime with this format"};
  return emit(Op::kCallMethod, {given[1].items[0], Operand::constant(*format)}, "strftime");
}

Operand Lowerer::time_tuple(const Operand& moment) {
  return {.form = Form::kStructTime, .items = {call_helper("plain_moment", {moment})}};
}

Operand Lowerer::field_of_struct_time(const Operand& parts, const std::string& name) {
  static const std::map<std::string, const char*> kFields = {
      {"tm_year", "year"}, {"tm_mon", "month"},  {"tm_mday", "day"},
      {"tm_hour", "hour"}, {"tm_min", "minute"}, {"tm_sec", "second"}};
  if (name == "tm_wday") return emit(Op::kCallMethod, parts.items, "weekday");
  if (name == "tm_yday") return call_helper("day_of_year", parts.items);
  const auto field = kFields.find(name);
  if (field == kFields.end()) throw Unsupported{name + " of a struct_time"};
  return emit(Op::kGetAttribute, parts.items, field->second);
}

}  // namespace chunkwise
