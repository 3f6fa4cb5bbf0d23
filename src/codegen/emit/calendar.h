// The civil calendar, without a branch or a table, so that the vector loops can do it too.
#pragma once

#include "codegen/emit/code.h"

namespace chunkwise::codegen {

struct CivilDate {
  Wire year;
  Wire month;
  Wire day;
};

// Days count from 1970, and lie in the years 1 to 9999. All are words.
CivilDate civil_date(Code& f, Wire days);
// The date must be one of which is_civil_date() holds.
Wire days_of(Code& f, CivilDate date);
Wire is_civil_date(Code& f, CivilDate date);

Wire weekday_of(Code& f, Wire days);  // Monday is 0.

struct IsoWeek {
  Wire year;
  Wire week;
};
IsoWeek iso_week(Code& f, Wire days);

}  // namespace chunkwise::codegen
