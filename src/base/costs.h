// What pieces spent on their records, and which of the job's lines made them slow. Plain values.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/fields.h"

namespace chunkwise {

struct LineCost {
  std::string filename;
  uint32_t line = 0;
  uint64_t python_calls = 0;     // That native code made, not counting those that it remembered.
  uint64_t allocated_bytes = 0;  // Estimated from samples.

  CW_FIELDS(filename, line, python_calls, allocated_bytes)
};

// The longest chain of work in which each step waited for the one before. More nodes do not help
// it.
struct CriticalPath {
  uint64_t steps = 0;
  uint64_t nanoseconds = 0;  // Of the workers' processors.
  // The most of any one piece, on the path or off it.
  uint64_t piece_nanoseconds = 0;
  uint64_t piece_records = 0;

  void add_after(const CriticalPath& next);
  void add_beside(const CriticalPath& other);

  CW_FIELDS(steps, nanoseconds, piece_nanoseconds, piece_records)
};

struct Costs {
  uint64_t records = 0;         // A record that several rounds read counts in each.
  uint64_t python_records = 0;  // Those that the Python engine ran.
  uint64_t nanoseconds = 0;     // Of the workers' processors.
  std::vector<LineCost> lines;
  CriticalPath path;  // Within one round.

  // It keeps a few dozen lines at most, since a worker's word is not trusted.
  void add(const Costs& other);
  void add(const LineCost& line);

  // For people, such as "calls CPython 2 times a record". Empty if it is not worth their attention.
  std::string describe(const LineCost& line) const;
  // The time for each record, and the lines that are. Empty if no record was read.
  std::string describe() const;

  CW_FIELDS(records, python_records, nanoseconds, lines, path)
};

}  // namespace chunkwise
