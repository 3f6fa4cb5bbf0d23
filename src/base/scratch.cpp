#include "base/scratch.h"

#include "base/error.h"

namespace chunkwise {

Schema joined_schema(Schema source, const Schema& side, std::span<const ColumnIndex> columns) {
  bool fits =
      side.key.size() <= source.key.size() && source.columns.size() + columns.size() < kMaxColumns;
  for (size_t i = 0; fits && i < side.key.size(); ++i) {
    fits = side.columns[side.key[i]].type == source.columns[source.key[i]].type;
  }
  for (const ColumnIndex column : columns) {
    fits = fits && column < side.columns.size();
  }
  if (!fits) throw Error(ErrorCode::kInvalidInput, "a side does not fit the table that it joins");
  const auto add = [&](ColumnType type, bool nullable) {
    source.columns.push_back({fmt::format("side·{}", source.columns.size()), type, nullable});
  };
  for (const ColumnIndex column : columns) {
    add(side.columns[column].type, true);
  }
  add(ColumnType::kBool, false);
  return source;
}

}  // namespace chunkwise
