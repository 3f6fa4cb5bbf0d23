// Marks an encoded program as one that will read too few records to be worth optimising. It is
// then another program to every cache, and compiles in about half the time.
#pragma once

#include <string_view>

namespace chunkwise {

// No program begins so, as it would have more columns than bytes.
inline constexpr std::string_view kQuickMark = "\xff\xff\xff\xff\xff\xff\xff\xff";

}  // namespace chunkwise
