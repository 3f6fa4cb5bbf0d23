// Pure functions that the standard library lacks. The front end calls them as it does that
// library's, where a job uses an object that pieces cannot have.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "program/ir.h"

namespace chunkwise {

inline constexpr std::string_view kOwnPrefix = "chunkwise.";

// (state, n): what a seeded generator gives for its `getrandbits(32)` after n others. The state is
// the 625 words of its getstate(), as bytes.
inline constexpr std::string_view kRandomWord = "chunkwise.random_word";

// (seed, method, *arguments): what the method of a new `random.Random(seed)` gives.
inline constexpr std::string_view kSeededDraw = "chunkwise.seeded_draw";

// (set): a list of its members, in any order.
inline constexpr std::string_view kMembers = "chunkwise.members";

// (line, **format): the one row that a csv reader gives for the line.
inline constexpr std::string_view kCsvRow = "chunkwise.csv_row";

// (context, name, *arguments): an operator, `round`, `abs` or a Decimal's method, under the context
// that the text describes: its precision, rounding, Emin, Emax, capitals, clamp and traps.
inline constexpr std::string_view kInContext = "chunkwise.in_context";

// What it does for that name and so many arguments.
Instruction operation_in_context(const Name& name, size_t arguments);

// (year, week, weekday), as isocalendar() gives them. Also the name of such a kBuilt.
inline constexpr std::string_view kIsoDate = "chunkwise.iso_date";

// The library's own named tuples. Each is a kBuilt that has its maker's name.
struct LibraryTuple {
  std::string_view maker;
  std::string_view type;  // As `tp_name` has it.
  std::array<std::string_view, 3> fields;
};

inline constexpr std::array<LibraryTuple, 3> kLibraryTuples = {
    {{kIsoDate, "datetime.IsoCalendarDate", {"year", "week", "weekday"}},
     {"decimal.DecimalTuple", "DecimalTuple", {"sign", "digits", "exponent"}},
     {"statistics.LinearRegression", "LinearRegression", {"slope", "intercept"}}}};

// Its place among those, counted from 1, or else 0.
int64_t library_tuple_number(std::string_view maker);

// `hash` tells one state from the next that lies at the same address. It is quick if `n` is near
// the last that this thread asked for.
uint32_t random_word(std::string_view state, uint64_t hash, uint64_t n);

// The state after that many words.
std::string advanced_generator(std::string_view state, uint64_t words);

}  // namespace chunkwise
