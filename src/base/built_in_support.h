// The module that this release's client sends along with each job (driver/support.h). Sending,
// compiling and running it take longer than all the rest of a short job, so the program has a copy,
// and a request may give that copy's name in place of the text.
#pragma once

#include <string_view>

namespace chunkwise {

inline constexpr std::string_view kSupportNamePrefix = "# sha256:";

std::string_view built_in_support_text();

// The prefix, and the text's digest. As Python it is a comment, which adds nothing to the copy.
std::string_view built_in_support_name();

}  // namespace chunkwise
