// Makes datetimes, dates and timedeltas from their fields, or from seconds since 1970.
#include <algorithm>

#include "codegen/emit/built.h"
#include "codegen/emit/calendar.h"
#include "codegen/emit/emitters.h"
#include "codegen/emit/times.h"

namespace chunkwise::codegen {
namespace {

using Names = std::span<const std::string_view>;

constexpr int64_t kSecondsPerDay = kMicrosPerDay / kMicrosPerSecond;

// The parameters of datetime(). The first three are those of date().
constexpr std::string_view kFields[] = {"year",   "month",       "day",    "hour", "minute",
                                        "second", "microsecond", "tzinfo", "fold"};
constexpr size_t kDateFields = 3;
constexpr size_t kZoneField = 7;
constexpr size_t kFoldField = 8;
// Each of the clock's fields has this many values.
constexpr int64_t kClockCounts[] = {24, 60, 60, kMicrosPerSecond};

// The arguments by parameter, with null for those left out. Empty if they do not fit.
Refs by_parameter(const Instruction& call, std::span<const Ref> arguments, Names names,
                  size_t by_position) {
  const size_t positional = arguments.size() - call.keywords.size();
  if (positional > by_position) return {};
  Refs bound(names.size());
  std::ranges::copy(arguments.first(positional), bound.begin());
  for (size_t i = 0; i < call.keywords.size(); ++i) {
    const size_t place = std::ranges::find(names, call.keywords[i]) - names.begin();
    if (place == names.size() || bound[place] != nullptr) return {};
    bound[place] = arguments[positional + i];
  }
  return bound;
}

bool is_zone_or_none(Ref zone) {
  return zone == nullptr || zone->is(Tag::kBuilt | Tag::kLibrary | Tag::kNone);
}

bool are_fields(const Refs& given) {
  for (size_t i = 0; i < given.size(); ++i) {
    if (given[i] != nullptr &&
        !(i == kZoneField ? is_zone_or_none(given[i]) : given[i]->is(Tag::kInt)))
      return false;
  }
  return !given.empty();
}

Wire day_with(Flow& f, Ref base, const Refs& given) {
  if (base != nullptr &&
      std::all_of(given.begin(), given.begin() + kDateFields, std::logical_not()))
    return day_of(f, base);
  CivilDate date = base != nullptr ? civil_date(f, day_of(f, base)) : CivilDate{};
  const auto set = [](Wire& field, Ref value) {
    field = value != nullptr ? value->payload : field;
  };
  set(date.year, given[0]);
  set(date.month, given[1]);
  set(date.day, given[2]);
  f.require(is_civil_date(f, date), Failure::kValueError);
  return days_of(f, date);
}

Wire clock_with(Flow& f, Ref base, const Refs& given) {
  Wire micros = f.word(0);
  for (size_t i = 0; i < std::size(kClockCounts); ++i) {
    Ref field = given[kDateFields + i];
    if (field != nullptr) {
      f.require(f.in_range(field->payload, 0, kClockCounts[i] - 1), Failure::kValueError);
    } else if (base != nullptr) {
      field = emit_time_attribute(f, kFields[kDateFields + i], base);
    }
    micros = f.CreateMul(micros, f.word(kClockCounts[i]));
    if (field != nullptr) micros = f.CreateAdd(micros, field->payload);
  }
  return micros;
}

// `base`, if any, has the fields that are not given.
Ref assemble(Flow& f, Ref base, const Refs& given) {
  for (size_t i = 0; i < given.size(); ++i) {
    if (given[i] != nullptr && i != kZoneField)
      f.guard(f.in_range(given[i]->payload, INT32_MIN, INT32_MAX));
  }
  const Wire day = day_with(f, base, given);
  if (given.size() == kDateFields) return f.make({Tag::kDate}, day);
  const Wire wall =
      f.CreateAdd(f.CreateMul(day, f.word(kMicrosPerDay)), clock_with(f, base, given));
  Wire fold = base != nullptr ? fold_of(f, base) : f.word(0);
  if (given[kFoldField] != nullptr) {
    fold = given[kFoldField]->payload;
    f.require(f.in_range(fold, 0, 1), Failure::kValueError);
  }
  Ref zone = given[kZoneField];
  if (zone == nullptr) zone = base != nullptr ? zone_of(f, base) : f.none();
  return f.split(zone, {Tag::kNone}, [&](Ref one) {
    if (!one->is(Tag::kNone)) return at_wall_time(f, wall, fold, one);
    f.guard(f.CreateIsNull(fold));
    return f.make({Tag::kDatetime}, wall);
  });
}

template <size_t Fields>
Ref from_fields(Flow& f, const Instruction& call, const Refs& arguments) {
  const Refs given =
      by_parameter(call, arguments, Names(kFields, Fields), std::min(Fields, kFoldField));
  if (!are_fields(given) ||
      std::any_of(given.begin(), given.begin() + kDateFields, std::logical_not()))
    return nullptr;
  return assemble(f, nullptr, given);
}

Ref make_timedelta(Flow& f, const Instruction& call, const Refs& arguments) {
  static constexpr std::string_view kNames[] = {
      "days", "seconds", "microseconds", "milliseconds", "minutes", "hours", "weeks"};
  static constexpr int64_t kUnits[] = {
      kMicrosPerDay,      kMicrosPerSecond, 1, 1000, 60 * kMicrosPerSecond,
      kMicrosPerDay / 24, 7 * kMicrosPerDay};
  const Refs given = by_parameter(call, arguments, kNames, std::size(kNames));
  if (given.empty() || !std::ranges::all_of(arguments, [](Ref one) { return one->is(Tag::kInt); }))
    return nullptr;
  Wire micros = f.word(0);
  for (size_t i = 0; i < given.size(); ++i) {
    if (given[i] == nullptr) continue;
    const int64_t most = INT64_MAX / 8 / kUnits[i];
    f.guard(f.in_range(given[i]->payload, -most, most));
    micros = f.CreateAdd(micros, f.CreateMul(given[i]->payload, f.word(kUnits[i])));
  }
  return f.make({Tag::kTimedelta}, micros);
}

// It stays two days clear of the calendar's ends, near which CPython may raise.
Wire micros_since_1970(Flow& f, Ref seconds) {
  constexpr int64_t kLeast = (kFirstDay + 2) * kSecondsPerDay;
  constexpr int64_t kMost = (kLastDay - 2) * kSecondsPerDay;
  const Wire given = seconds->payload;
  if (seconds->is(Tag::kInt)) {
    f.guard(f.in_range(given, kLeast, kMost));
    return f.CreateMul(given, f.word(kMicrosPerSecond));
  }
  f.guard(
      f.both(f.CreateFCmpOGE(given, f.number(kLeast)), f.CreateFCmpOLE(given, f.number(kMost))));
  const Wire whole = f.CreateFPToSI(given, f.getInt64Ty());
  const Wire fraction = f.CreateFSub(given, f.CreateSIToFP(whole, f.getDoubleTy()));
  const Wire micros = f.CreateUnaryIntrinsic(llvm::Intrinsic::rint,
                                             f.CreateFMul(fraction, f.number(kMicrosPerSecond)));
  return f.CreateAdd(f.CreateMul(whole, f.word(kMicrosPerSecond)),
                     f.CreateFPToSI(micros, f.getInt64Ty()));
}

Ref naive_from_timestamp(Flow& f, const Instruction& call, const Refs& arguments) {
  if (arguments.size() != 1 || !call.keywords.empty() ||
      !(arguments[0]->is(Tag::kInt) || arguments[0]->is(Tag::kFloat))) {
    return nullptr;
  }
  return f.make({Tag::kDatetime}, micros_since_1970(f, arguments[0]));
}

// The local zone of every job is UTC.
Ref from_timestamp(Flow& f, const Instruction& call, const Refs& arguments) {
  static constexpr std::string_view kNames[] = {"timestamp", "tz"};
  const Refs given = by_parameter(call, arguments, kNames, 2);
  if (given.empty() || given[0] == nullptr || !is_zone_or_none(given[1])) return nullptr;
  const Ref naive = naive_from_timestamp(f, {}, {given[0]});
  if (naive == nullptr || given[1] == nullptr) return naive;
  return f.split(given[1], {Tag::kNone}, [&](Ref zone) {
    return zone->is(Tag::kNone) ? naive : at_instant(f, naive->payload, zone);
  });
}

Ref date_from_timestamp(Flow& f, const Instruction& call, const Refs& arguments) {
  // A float is rounded down, and not to the nearest microsecond.
  if (arguments.empty() || !arguments[0]->is(Tag::kInt)) return nullptr;
  const Ref moment = naive_from_timestamp(f, call, arguments);
  return moment != nullptr ? f.make({Tag::kDate}, day_of(f, moment)) : nullptr;
}

Ref date_from_ordinal(Flow& f, const Instruction& call, const Refs& arguments) {
  if (arguments.size() != 1 || !call.keywords.empty() || !arguments[0]->is(Tag::kInt))
    return nullptr;
  f.guard(f.in_range(arguments[0]->payload, 1, kLastDay - kFirstDay + 1));
  return f.make({Tag::kDate}, f.CreateAdd(arguments[0]->payload, f.word(kFirstDay - 1)));
}

Ref length_of(Flow& f, const Instruction& call, const Refs& arguments) {
  if (arguments.size() != 1 || !call.keywords.empty() || !arguments[0]->is(Tag::kTimedelta))
    return nullptr;
  const Ref micros = emit_library_call(f, call, {f.integer(arguments[0]->payload)});
  return f.make({Tag::kTimedelta}, micros->payload);
}

}  // namespace

Ref emit_time_call(Flow& f, const Instruction& call, const Refs& arguments) {
  using Maker = Ref (*)(Flow&, const Instruction&, const Refs&);
  static const std::map<std::string_view, Maker> kMakers = {
      {"builtins.abs", length_of},
      {"datetime.date", from_fields<kDateFields>},
      {"datetime.date.fromordinal", date_from_ordinal},
      {"datetime.date.fromtimestamp", date_from_timestamp},
      {"datetime.datetime", from_fields<std::size(kFields)>},
      {"datetime.datetime.fromtimestamp", from_timestamp},
      {"datetime.datetime.utcfromtimestamp", naive_from_timestamp},
      {"datetime.timedelta", make_timedelta}};
  const auto maker = kMakers.find(call.name);
  // The machine makes a constant once, and it is then known for one.
  if (maker == kMakers.end() || std::ranges::all_of(arguments, &Operand::invariant)) return nullptr;
  return maker->second(f, call, arguments);
}

Ref emit_time_replace(Flow& f, const Instruction& call, const Refs& arguments) {
  const Ref base = arguments[0];
  if (!is_moment(base) || std::ranges::all_of(arguments, &Operand::invariant)) return nullptr;
  const size_t fields = base->is(Tag::kDate) ? kDateFields : std::size(kFields);
  const Refs given = by_parameter(call, std::span(arguments).subspan(1), Names(kFields, fields),
                                  std::min(fields, kFoldField));
  return are_fields(given) ? assemble(f, base, given) : nullptr;
}

}  // namespace chunkwise::codegen
