#include "machine/period_tables.h"

namespace chunkwise::codegen {

const PeriodEntry* PeriodTables::table(uint32_t operation, size_t slots) {
  return tables_.try_emplace(operation, slots).first->second.data();
}

Cell PeriodTables::apply(uint32_t operation, int64_t key, Tags expected,
                         std::span<const Cell> arguments) {
  const Cell result = machine_.apply(operation, arguments);
  if (!is(result, expected)) return result;
  std::vector<PeriodEntry>& table = tables_.at(operation);
  PeriodEntry& entry = table[(key >> 1) & (table.size() - 1)];
  if (entry.key == 0) filled_.push_back(&entry);
  entry = {key, result};
  return result;
}

void PeriodTables::mark() const {
  for (const PeriodEntry* entry : filled_)
    machine_.heap().mark({&entry->result, 1});
}

}  // namespace chunkwise::codegen
