// The subfolders of a node's Disk that have records.
#pragma once

#include <string_view>

namespace chunkwise {

inline constexpr std::string_view kSegmentsFolder = "segments";
inline constexpr std::string_view kIntakeFolder = "intake";

}  // namespace chunkwise
