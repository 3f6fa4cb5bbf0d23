// The results of the operations that are done once for each day or hour (emit/periods.h), in a
// direct-mapped table for each. One thread.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "machine/machine.h"

namespace chunkwise::codegen {

inline constexpr int64_t kDaySlots = 1 << 11;
inline constexpr int64_t kHourSlots = 1 << 13;

struct PeriodEntry {
  int64_t key = 0;  // Twice the period's number, plus one.
  Cell result;
};

class PeriodTables {
 public:
  explicit PeriodTables(Machine& machine) : machine_(machine) {}

  const PeriodEntry* table(uint32_t operation, size_t slots);
  // Keeps the result if it is among `expected`.
  Cell apply(uint32_t operation, int64_t key, Tags expected, std::span<const Cell> arguments);
  void mark() const;

 private:
  Machine& machine_;
  std::map<uint32_t, std::vector<PeriodEntry>> tables_;
  std::vector<const PeriodEntry*> filled_;
};

}  // namespace chunkwise::codegen
