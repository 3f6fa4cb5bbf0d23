// A table that a load or a save makes is pending until PublishTable gives it its records and its
// name together. Meanwhile it is called NAME~ID, which no other table can be, and is not listed.
#pragma once

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <optional>
#include <string>

#include "base/ids.h"

namespace chunkwise {

inline constexpr char kPendingMark = '~';

inline std::string pending_name(std::string_view name, TableId id) {
  return fmt::format("{}{}{:016x}", name, kPendingMark, id.value);
}

// The name that it has or will have, once it is published.
inline std::string_view published_name(std::string_view name) {
  return name.substr(0, name.find(kPendingMark));
}

// None unless `name` is that of a pending table.
inline std::optional<TableId> pending_id(std::string_view name) {
  const size_t mark = name.find(kPendingMark);
  if (mark == std::string_view::npos) return std::nullopt;
  TableId id;
  if (!absl::SimpleHexAtoi(std::string(name.substr(mark + 1)), &id.value)) return std::nullopt;
  return id;
}

}  // namespace chunkwise
