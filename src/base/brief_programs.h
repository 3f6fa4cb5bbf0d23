// Part of the seam (round.h). The store marks a program as *brief* for a round that reads so few
// records that compiling it well would take longer than running it badly. The mark is part of the
// bytes, so the two forms have their own machine code and names in every cache.
#pragma once

#include <string_view>

#include "base/fields.h"

namespace chunkwise {

// Hurried code takes a nanosecond or two more for each (journal/hurried-code.md).
inline constexpr uint64_t kFewRecords = 12'000'000;

// No program's own encoding begins so.
inline constexpr std::string_view kBriefMark = "\xff\xff\xff\xff\xff\xff\xff\xff brief ";

inline bool is_brief(std::string_view program) {
  return program.starts_with(kBriefMark);
}

inline Bytes as_brief(std::string_view program) {
  return Bytes(kBriefMark).append(program);
}

inline std::string_view without_brief_mark(std::string_view program) {
  return program.substr(is_brief(program) ? kBriefMark.size() : 0);
}

}  // namespace chunkwise
