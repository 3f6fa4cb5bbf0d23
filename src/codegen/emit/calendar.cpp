// It counts in eras of 400 years that start on 1 March, and in 32 bits, where a vector can be
// divided by a constant.
#include "codegen/emit/calendar.h"

namespace chunkwise::codegen {
namespace {

constexpr int kDaysBefore1970 = 719'468;
constexpr int kDaysPerEra = 146'097;

// An unsigned number of 32 bits.
class Small {
 public:
  Small(Code& f, Wire wire) : f_(f), wire_(f.CreateZExtOrTrunc(wire, f.getInt32Ty())) {}

  Wire word() const { return f_.CreateSExt(wire_, f_.getInt64Ty()); }
  Small operator+(Small other) const { return {f_, f_.CreateAdd(wire_, other.wire_)}; }
  Small operator-(Small other) const { return {f_, f_.CreateSub(wire_, other.wire_)}; }
  Small operator+(int other) const { return *this + constant(other); }
  Small operator-(int other) const { return *this - constant(other); }
  Small operator*(int other) const { return {f_, f_.CreateMul(wire_, f_.getInt32(other))}; }
  Small operator/(int other) const { return {f_, f_.CreateUDiv(wire_, f_.getInt32(other))}; }
  Small operator%(int other) const { return {f_, f_.CreateURem(wire_, f_.getInt32(other))}; }
  // One or zero.
  Small below(int limit) const { return {f_, f_.CreateICmpULT(wire_, f_.getInt32(limit))}; }

 private:
  Small constant(int value) const { return {f_, f_.getInt32(value)}; }

  Code& f_;
  Wire wire_;
};

Small days_before_year(Small year) {
  return year * 365 + year / 4 - year / 100 + year / 400;
}

Small days_before_month(Small month) {
  return (month * 153 + 2) / 5;
}

}  // namespace

CivilDate civil_date(Code& f, Wire days) {
  const Small shifted = Small(f, days) + kDaysBefore1970;
  const Small of_era = shifted % kDaysPerEra;
  const Small year = (of_era - of_era / 1460 + of_era / 36'524 - of_era / (kDaysPerEra - 1)) / 365;
  const Small of_year = of_era - (year * 365 + year / 4 - year / 100);
  const Small month = (of_year * 5 + 2) / 153;
  const Small same_year = month.below(10);
  return {(year + shifted / kDaysPerEra * 400 + 1 - same_year).word(),
          (month + same_year * 12 - 9).word(), (of_year - days_before_month(month) + 1).word()};
}

Wire days_of(Code& f, CivilDate date) {
  const Small month(f, date.month);
  const Small early = month.below(3);
  return (days_before_year(Small(f, date.year) - early) +
          days_before_month(month + early * 12 - 3) + Small(f, date.day) - (kDaysBefore1970 + 1))
      .word();
}

Wire is_civil_date(Code& f, CivilDate date) {
  const Wire next_month = days_of(f, {date.year, f.CreateAdd(date.month, f.word(1)), f.word(1)});
  const Wire in_month =
      f.either(f.in_range(date.day, 1, 28),
               f.both(f.in_range(date.day, 1, 31), f.CreateICmpSLT(days_of(f, date), next_month)));
  return f.both(f.both(f.in_range(date.year, 1, 9999), f.in_range(date.month, 1, 12)), in_month);
}

Wire weekday_of(Code& f, Wire days) {
  return ((Small(f, days) - static_cast<int>(kFirstDay)) % 7).word();
}

// A week belongs to the year that holds its Thursday.
IsoWeek iso_week(Code& f, Wire days) {
  const Wire thursday = f.CreateAdd(f.CreateSub(days, weekday_of(f, days)), f.word(3));
  const Wire year = civil_date(f, thursday).year;
  const Small since(f, f.CreateSub(thursday, days_of(f, {year, f.word(1), f.word(1)})));
  return {year, (since / 7 + 1).word()};
}

}  // namespace chunkwise::codegen
