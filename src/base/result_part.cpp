#include "base/result_part.h"

#include <fmt/ranges.h>

#include "base/error.h"

namespace chunkwise {

Error cannot_save(const SaveAs& save_as, std::string_view why) {
  return {ErrorCode::kInvalidInput, "the result cannot be saved as table {}: {}", save_as.table,
          why};
}

std::string keys_repeat(uint64_t repeats, uint64_t entries, const Schema& schema,
                        std::string_view how) {
  std::vector<std::string_view> names;
  for (const ColumnIndex column : schema.key) {
    names.push_back(schema.columns[column].name);
  }
  return fmt::format(
      "{} of its {} entries have the key ({}) of another{}; give a key that tells them apart",
      repeats, entries, fmt::join(names, ", "), how);
}

}  // namespace chunkwise
