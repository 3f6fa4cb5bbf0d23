// Rewrites a regular expression of Python's for PCRE2, if it has only what the two are known to
// agree on. Every character is written out as a number, so no difference in escapes can show.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "machine/text/clues.h"

namespace chunkwise::codegen {

// The flags of `re`.
inline constexpr int64_t kIgnoreCase = 2;
inline constexpr int64_t kMultiline = 8;
inline constexpr int64_t kDotAll = 16;
inline constexpr int64_t kUnicode = 32;
inline constexpr int64_t kVerbose = 64;
inline constexpr int64_t kAsciiClasses = 256;

struct Translation {
  std::string source;
  uint32_t groups = 0;
  std::map<std::string, uint32_t, std::less<>> names;
  std::u32string beyond_ascii;  // The characters that it names, also in ranges if it ignores case.
  bool has_classes = false;     // \w, \d, \b or their opposites.
  bool has_non_boundary = false;
  Clue clue;
};

// `re.compile` has accepted the pattern, and reports these flags for it. Unless `is_wide`, the
// result is for ASCII text alone.
std::optional<Translation> translate_pattern(std::string_view pattern, int64_t flags, bool is_wide);

}  // namespace chunkwise::codegen
