// A node and its runners must come from the same sources, as their messages have no version.
#pragma once

namespace chunkwise::worker {

extern const char* const kBuildStamp;  // Such as "0.6.0+8f1d0c2ab47e9351".

// Given only this, a runner prints its stamp.
inline constexpr const char* kStampArgument = "--build-stamp";

}  // namespace chunkwise::worker
