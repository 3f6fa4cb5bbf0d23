// Arithmetic on datetimes, dates and timedeltas, and the members that are plain divisions.
#include "codegen/emit/emitters.h"

namespace chunkwise::codegen {
namespace {

constexpr int64_t kSecondsPerDay = kMicrosPerDay / kMicrosPerSecond;
constexpr int64_t kThursday = 3;  // The weekday of 1 January 1970.

bool is_one_of(Ref value, Tags tags) {
  return value->is(tags) && value->tags().count() == 1;
}
Ref as_int(Flow& f, Ref value) {
  return f.integer(value->payload);
}
Ref delta(Flow& f, Ref micros) {
  return f.make({Tag::kTimedelta}, micros->payload);
}

Wire divided(Flow& f, Wire value, int64_t unit) {
  return floor_quotient(f, value, f.word(unit));
}
Wire wrapped(Flow& f, Wire value, int64_t count) {
  return floor_remainder(f, value, f.word(count));
}

Ref moved(Flow& f, std::string_view name, Ref moment, Ref by) {
  const bool date = moment->is(Tag::kDate);
  const Ref amount = f.integer(date ? divided(f, by->payload, kMicrosPerDay) : by->payload);
  const Wire result = emit_binary(f, name, as_int(f, moment), amount)->payload;
  const int64_t unit = date ? 1 : kMicrosPerDay;
  f.require(f.in_range(result, kFirstDay * unit, (kLastDay + 1) * unit - 1),
            Failure::kOverflowError);
  return f.make(moment->type, result);
}

bool is_utc(Flow& f, Ref zone) {
  if (!zone->is(Tag::kLibrary)) return false;
  const std::set<std::string> names = f.types.node(zone->type.node).libraries;
  if (names.size() != 1 || !among(*names.begin(), {"datetime.timezone.utc", "datetime.UTC"}))
    return false;
  if (!zone->constant.bound()) {
    f.guard(f.CreateICmpEQ(zone->payload, f.literal(Value::library(*names.begin()))->payload));
  }
  return true;
}

Ref seconds_of(Flow& f, Ref value) {
  return emit_binary(f, "/", as_int(f, value), f.literal(Value::integer(kMicrosPerSecond)));
}

// The civil calendar, counted in eras of 400 years that start on 1 March.
Ref calendar_field(Flow& f, std::string_view name, Wire day) {
  const auto narrow = [&](int64_t value) { return f.getInt32(value); };
  const auto over = [&](Wire value, int64_t divisor) {
    return f.CreateUDiv(value, narrow(divisor));
  };
  const auto times = [&](Wire value, int64_t factor) { return f.CreateMul(value, narrow(factor)); };
  const Wire shifted = f.CreateAdd(f.CreateTrunc(day, f.getInt32Ty()), narrow(719'468));
  const Wire of_era = f.CreateURem(shifted, narrow(146'097));
  const Wire leap_days =
      f.CreateAdd(f.CreateSub(over(of_era, 1460), over(of_era, 36'524)), over(of_era, 146'096));
  const Wire year = over(f.CreateSub(of_era, leap_days), 365);
  const Wire of_year = f.CreateSub(
      of_era, f.CreateSub(f.CreateAdd(times(year, 365), over(year, 4)), over(year, 100)));
  const Wire month = over(f.CreateAdd(times(of_year, 5), narrow(2)), 153);
  const Wire next_year = f.CreateICmpUGE(month, narrow(10));
  Wire field = f.CreateAdd(month, f.CreateSelect(next_year, narrow(-9), narrow(3)));
  if (name == "day") {
    field = f.CreateSub(f.CreateAdd(of_year, narrow(1)),
                        over(f.CreateAdd(times(month, 153), narrow(2)), 5));
  } else if (name == "year") {
    field = f.CreateAdd(f.CreateAdd(year, times(over(shifted, 146'097), 400)),
                        f.CreateZExt(next_year, f.getInt32Ty()));
  }
  return f.integer(f.CreateZExt(field, f.getInt64Ty()));
}

Ref attribute(Flow& f, std::string_view name, Ref value) {
  const Wire micros = value->payload;
  const auto part = [&](int64_t seconds, int64_t count) {
    return f.integer(wrapped(f, divided(f, micros, seconds * kMicrosPerSecond), count));
  };
  if (value->is(Tag::kTimedelta)) {
    if (name == "days") return f.integer(divided(f, micros, kMicrosPerDay));
    return name == "seconds" ? part(1, kSecondsPerDay) : nullptr;
  }
  if (among(name, {"year", "month", "day"})) {
    return calendar_field(f, name,
                          value->is(Tag::kDate) ? micros : divided(f, micros, kMicrosPerDay));
  }
  if (value->is(Tag::kDate)) return nullptr;
  if (name == "hour") return part(3600, 24);
  if (name == "minute") return part(60, 60);
  if (name == "microsecond") return f.integer(wrapped(f, micros, kMicrosPerSecond));
  return name == "second" ? part(1, 60) : nullptr;
}

Ref method(Flow& f, std::string_view name, Ref value) {
  if (value->is(Tag::kTimedelta)) return name == "total_seconds" ? seconds_of(f, value) : nullptr;
  if (name == "timestamp" && value->is(Tag::kTimestamp)) return seconds_of(f, value);
  const Wire day =
      value->is(Tag::kDate) ? value->payload : divided(f, value->payload, kMicrosPerDay);
  if (name == "date" && value->is(kInstants)) return f.make({Tag::kDate}, day);
  if (name == "toordinal") return f.integer(f.CreateSub(day, f.word(kFirstDay - 1)));
  if (name != "weekday" && name != "isoweekday") return nullptr;
  const Wire weekday = wrapped(f, f.CreateAdd(day, f.word(kThursday)), 7);
  return f.integer(f.CreateAdd(weekday, f.word(name == "weekday" ? 0 : 1)));
}

}  // namespace

Ref emit_time_binary(Flow& f, std::string_view name, Ref left, Ref right) {
  const bool adds = name == "+" || name == "-";
  if (left->is(Tag::kTimedelta) && right->is(Tag::kTimedelta)) {
    if (!adds && !among(name, {"/", "//", "%"})) return nullptr;
    const Ref result = emit_binary(f, name, as_int(f, left), as_int(f, right));
    return adds || name == "%" ? delta(f, result) : result;
  }
  if (is_one_of(left, kTimes) && right->is(Tag::kTimedelta) && adds)
    return moved(f, name, left, right);
  if (left->is(Tag::kTimedelta) && is_one_of(right, kTimes) && name == "+")
    return moved(f, name, right, left);
  if (is_one_of(left, kTimes) && left->tags() == right->tags() && name == "-") {
    const Wire difference = f.CreateSub(left->payload, right->payload);
    return f.make({Tag::kTimedelta},
                  f.CreateMul(difference, f.word(left->is(Tag::kDate) ? kMicrosPerDay : 1)));
  }
  if (name == "*" && left->is(Tag::kInt)) std::swap(left, right);
  if (left->is(Tag::kTimedelta) && right->is(Tag::kInt) && (name == "*" || name == "//")) {
    return delta(f, emit_binary(f, name, as_int(f, left), right));
  }
  return nullptr;
}

Ref emit_from_timestamp(Flow& f, const Instruction& call, const Refs& arguments) {
  const bool naive = call.name == "datetime.datetime.utcfromtimestamp";
  if (!naive && call.name != "datetime.datetime.fromtimestamp") return nullptr;
  if (arguments.size() != (naive ? 1 : 2) || !arguments[0]->is(Tag::kInt)) return nullptr;
  if (!call.keywords.empty() && (naive || call.keywords != std::vector<std::string>{"tz"}))
    return nullptr;
  if (!naive && !is_utc(f, arguments[1])) return nullptr;
  const Wire seconds = arguments[0]->payload;
  f.guard(f.in_range(seconds, kFirstDay * kSecondsPerDay, (kLastDay + 1) * kSecondsPerDay - 1));
  return f.make({naive ? Tag::kDatetime : Tag::kTimestamp},
                f.CreateNSWMul(seconds, f.word(kMicrosPerSecond)));
}

Ref coarsened_for(Flow& f, Ref moment, Ref pattern) {
  const std::string_view text = pattern->constant.text();
  if (!is_one_of(moment, kInstants) || pattern->constant.kind() != Kind::kStr || text.empty())
    return moment;
  int64_t period = kMicrosPerDay;
  for (size_t at = 0; (at = text.find('%', at)) != std::string_view::npos; at += 2) {
    const auto is_any_of = [&](std::string_view letters) {
      return at + 1 < text.size() && letters.find(text[at + 1]) != std::string_view::npos;
    };
    if (is_any_of("HIp")) {
      period = kMicrosPerDay / 24;
    } else if (!is_any_of("YymdjaAbBwuUWVGF%")) {
      return moment;
    }
  }
  return f.make(moment->type, f.CreateSub(moment->payload, wrapped(f, moment->payload, period)));
}

Ref emit_time_member(Flow& f, const Instruction& instruction, Ref value) {
  if (!is_one_of(value, kTimes)) return nullptr;
  return (instruction.op == Op::kGetAttribute ? attribute : method)(f, instruction.name, value);
}

}  // namespace chunkwise::codegen
