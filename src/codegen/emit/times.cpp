// Arithmetic on datetimes, dates and timedeltas, and their members.
#include "codegen/emit/times.h"

#include <algorithm>

#include "codegen/emit/built.h"
#include "codegen/emit/calendar.h"
#include "codegen/emit/emitters.h"
#include "codegen/emit/periods.h"
#include "machine/builtins.h"
#include "machine/objects.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

constexpr int64_t kSecondsPerDay = kMicrosPerDay / kMicrosPerSecond;
constexpr int64_t kMicrosPerHour = kMicrosPerDay / 24;

bool is_one_of(Ref value, Tags tags) {
  return value->is(tags) && value->tags().count() == 1;
}
bool is_zoned(Ref value) {
  return has_form(value, BuiltForm::kZoned);
}
bool is_in_memory(Ref value) {
  return value->is(Tag::kBuilt) && !value->spread;
}
Ref as_int(Flow& f, Ref value) {
  return f.integer(value->payload);
}
Ref delta(Flow& f, Wire micros) {
  return f.make({Tag::kTimedelta}, micros);
}

Wire divided(Flow& f, Wire value, int64_t unit) {
  return floor_quotient(f, value, f.word(unit));
}
Wire wrapped(Flow& f, Wire value, int64_t count) {
  return floor_remainder(f, value, f.word(count));
}

Wire hours_of(Flow& f, Wire wall) {
  return note_period(f, divided(f, wall, kMicrosPerHour), wall, Period::kHour);
}

Ref moved(Flow& f, const Name& name, Ref moment, Ref by) {
  if (is_in_memory(moment)) moment = opened(f, moment, BuiltForm::kZoned);
  const bool date = moment->is(Tag::kDate);
  const Ref amount = f.integer(date ? divided(f, by->payload, kMicrosPerDay) : by->payload);
  const Wire start = date ? moment->payload : wall_of(moment);
  const Wire result = emit_binary(f, name, f.integer(start), amount)->payload;
  const int64_t unit = date ? 1 : kMicrosPerDay;
  f.require(f.in_range(result, kFirstDay * unit, (kLastDay + 1) * unit - 1),
            Failure::kOverflowError);
  if (!is_zoned(moment)) return f.make(moment->type, result);
  return spread_built(f, BuiltForm::kZoned,
                      {f.integer(result), f.integer(f.word(0)), moment->items[kZonePart]});
}

Ref seconds_of(Flow& f, Wire micros) {
  return emit_binary(f, "/", f.integer(micros), f.literal(Value::integer(kMicrosPerSecond)));
}

Ref clock_field(Flow& f, const Name& name, Wire micros) {
  const auto part = [&](int64_t seconds, int64_t count) {
    return f.integer(wrapped(f, divided(f, micros, seconds * kMicrosPerSecond), count));
  };
  if (name == Operation::kHour) return f.integer(wrapped(f, hours_of(f, micros), 24));
  if (name == Operation::kMinute) return part(60, 60);
  if (name == Operation::kSecond) return part(1, 60);
  return name == Operation::kMicrosecond ? f.integer(wrapped(f, micros, kMicrosPerSecond))
                                         : nullptr;
}

Ref timedelta_field(Flow& f, const Name& name, Wire micros) {
  if (name == Operation::kDays) return f.integer(divided(f, micros, kMicrosPerDay));
  if (name == Operation::kMicroseconds) return f.integer(wrapped(f, micros, kMicrosPerSecond));
  if (name != Operation::kSeconds) return nullptr;
  return f.integer(wrapped(f, divided(f, micros, kMicrosPerSecond), kSecondsPerDay));
}

Ref iso_field(const Name& name, Ref tuple) {
  static constexpr std::array<std::string_view, 3> kNames = {"year", "week", "weekday"};
  const auto* found = std::ranges::find(kNames, name.text());
  return found == kNames.end() ? nullptr : tuple->items[found - kNames.begin()];
}

Ref day_method(Flow& f, const Name& name, Ref moment) {
  const auto from_monday = [&](Wire day, int64_t first) {
    return f.integer(f.CreateAdd(weekday_of(f, day), f.word(first)));
  };
  if (name == Operation::kWeekday) return from_monday(day_of(f, moment), 0);
  if (name == Operation::kIsoweekday) return from_monday(day_of(f, moment), 1);
  if (name == Operation::kToordinal)
    return f.integer(f.CreateSub(day_of(f, moment), f.word(kFirstDay - 1)));
  if (name != Operation::kIsocalendar) return nullptr;
  const Wire day = day_of(f, moment);
  const IsoWeek iso = iso_week(f, day);
  return f.aggregate({Tag::kTuple, kIsoCalendarDate},
                     {f.integer(iso.year), f.integer(iso.week), from_monday(day, 1)});
}

Ref instant_method(Flow& f, const Name& name, Ref moment) {
  if (name == Operation::kDate) return f.make({Tag::kDate}, day_of(f, moment));
  if (name == Operation::kTime) {
    const Wire micros = wrapped(f, wall_of(moment), kMicrosPerDay);
    return spread_built(f, BuiltForm::kClock, {f.integer(micros), f.integer(fold_of(f, moment))});
  }
  if (moment->is(Tag::kDatetime)) return nullptr;
  if (name == Operation::kTimestamp) return seconds_of(f, utc_of(f, moment));
  return name == Operation::kUtcoffset ? delta(f, f.CreateSub(wall_of(moment), utc_of(f, moment)))
                                       : nullptr;
}

Ref converted(Flow& f, Ref moment, Ref zone) {
  if (!zone->is(Tag::kBuilt | Tag::kLibrary | Tag::kNone) || zone->is(Tag::kNone)) return nullptr;
  if (is_in_memory(moment)) moment = opened(f, moment, BuiltForm::kZoned);
  if (moment->is(Tag::kTimestamp)) return at_instant(f, moment->payload, zone);
  if (!is_zoned(moment)) return nullptr;
  zone = f.boxed(zone);
  const Wire utc = utc_of(f, moment);
  f.guard(f.in_range(utc, kFirstDay * kMicrosPerDay, (kLastDay + 1) * kMicrosPerDay - 1));
  const Ref result = at_instant(f, utc, zone);
  if (!result->spread) return result;
  // Given its own zone object, a datetime stays as it is, even in a gap.
  const auto same = [&](int part) {
    return f.CreateICmpEQ(moment->items[part]->payload, result->items[part]->payload);
  };
  f.guard(f.either(f.CreateICmpNE(moment->items[kZonePart]->payload, f.as_word(zone)),
                   f.both(same(kWallPart), same(kFoldPart))));
  return result;
}

}  // namespace

bool is_moment(Ref value) {
  return is_one_of(value, kInstants | Tag::kDate) || is_zoned(value);
}

Wire day_of(Flow& f, Ref moment) {
  if (moment->is(Tag::kDate)) return note_date(f, moment->payload);
  const Wire wall = wall_of(moment);
  return note_period(f, divided(f, wall, kMicrosPerDay), wall, Period::kDay);
}

Wire wall_of(Ref moment) {
  return moment->spread ? moment->items[kWallPart]->payload : moment->payload;
}

Wire fold_of(Flow& f, Ref moment) {
  return moment->spread ? moment->items[kFoldPart]->payload : f.word(0);
}

Ref zone_of(Flow& f, Ref moment) {
  if (moment->spread) return moment->items[kZonePart];
  return moment->is(Tag::kTimestamp) ? f.literal(Value::library("datetime.timezone.utc"))
                                     : f.none();
}

Ref emit_time_binary(Flow& f, const Name& name, Ref left, Ref right) {
  const bool adds = name.has(kAdditive);
  if (left->is(Tag::kTimedelta) && right->is(Tag::kTimedelta)) {
    if (!adds && !name.has(kDivides)) return nullptr;
    const Ref result = emit_binary(f, name, as_int(f, left), as_int(f, right));
    return adds || name == Operation::kModulo ? delta(f, result->payload) : result;
  }
  if (name == Operation::kPlus && left->is(Tag::kTimedelta)) std::swap(left, right);
  if (adds && right->is(Tag::kTimedelta) && (is_moment(left) || is_in_memory(left)))
    return moved(f, name, left, right);
  if (name == Operation::kMinus && is_one_of(left, kTimes) && left->tags() == right->tags()) {
    const Wire difference = f.CreateSub(left->payload, right->payload);
    return delta(f, f.CreateMul(difference, f.word(left->is(Tag::kDate) ? kMicrosPerDay : 1)));
  }
  if (const Wire difference =
          name == Operation::kMinus ? zoned_difference(f, left, right) : nullptr)
    return delta(f, difference);
  if (name == Operation::kTimes && left->is(Tag::kInt)) std::swap(left, right);
  if (left->is(Tag::kTimedelta) && right->is(Tag::kInt) &&
      (name == Operation::kTimes || name == Operation::kFloorDivide)) {
    // A product with a large literal may be wider than a word.
    return delta(f, f.expect(emit_binary(f, name, as_int(f, left), right), Tag::kInt)->payload);
  }
  return nullptr;
}

Ref emit_time_attribute(Flow& f, const Name& name, Ref value) {
  if (value->is(Tag::kTimedelta)) return timedelta_field(f, name, value->payload);
  if (value->is_spread(Tag::kTuple) && value->spread->number == kIsoCalendarDate)
    return iso_field(name, value);
  if (has_form(value, BuiltForm::kClock)) return clock_field(f, name, wall_of(value));
  if (!is_moment(value)) return nullptr;
  if (among(name, {Operation::kYear, Operation::kMonth, Operation::kDay})) {
    const CivilDate date = civil_date(f, day_of(f, value));
    return f.integer(name == Operation::kYear    ? date.year
                     : name == Operation::kMonth ? date.month
                                                 : date.day);
  }
  if (value->is(Tag::kDate)) return nullptr;
  if (name == Operation::kFold) return f.integer(fold_of(f, value));
  return name == Operation::kTzinfo ? zone_of(f, value) : clock_field(f, name, wall_of(value));
}

Ref emit_time_method(Flow& f, const Instruction& call, const Refs& arguments) {
  const Ref self = arguments[0];
  const Name& name = call.name;
  if (name == Operation::kReplace) return emit_time_replace(f, call, arguments);
  if (name == Operation::kAstimezone && arguments.size() == 2 &&
      (call.keywords.empty() || call.keywords[0] == "tz") &&
      !(self->invariant && arguments[1]->invariant)) {
    return converted(f, self, arguments[1]);
  }
  if (arguments.size() != 1) return nullptr;
  if (self->is(Tag::kTimedelta))
    return name == Operation::kTotalSeconds ? seconds_of(f, self->payload) : nullptr;
  if (!is_moment(self)) return nullptr;
  if (name == Operation::kIsoformat && is_zoned(self)) {
    const Ref offset = instant_method(f, "utcoffset", self);
    return apply(f, operation(Op::kCallLibrary, kZonedIsoFormat),
                 {f.make({Tag::kDatetime}, wall_of(self)), offset}, {Tag::kStr});
  }
  if (const Ref result = day_method(f, name, self)) return result;
  return self->is(Tag::kDate) ? nullptr : instant_method(f, name, self);
}

Ref coarsened_for(Flow& f, Ref moment, Ref pattern) {
  const std::string_view text = pattern->constant.text();
  if (!is_moment(moment) || moment->is(Tag::kDate) || pattern->constant.kind() != Kind::kStr ||
      text.empty()) {
    return moment;
  }
  int64_t unit = kMicrosPerDay;
  for (size_t at = 0; (at = text.find('%', at)) != std::string_view::npos; at += 2) {
    const auto is_any_of = [&](std::string_view letters) {
      return at + 1 < text.size() && letters.find(text[at + 1]) != std::string_view::npos;
    };
    if (is_any_of("MSfTR")) {
      unit = 1;
    } else if (is_any_of("HIp")) {
      unit = std::min(unit, kMicrosPerHour);
    } else if (!is_any_of("YymdejaAbBwuUWVGFD%")) {
      return moment;
    }
  }
  if (unit == 1) return f.make({Tag::kDatetime}, wall_of(moment));
  const Wire count = unit == kMicrosPerDay ? day_of(f, moment) : hours_of(f, wall_of(moment));
  return f.make({Tag::kDatetime}, f.CreateMul(count, f.word(unit)));
}

}  // namespace chunkwise::codegen
