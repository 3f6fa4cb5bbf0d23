// A node that starts gets the whole layout in one message, so whatever adds ranges must stop before
// it outgrows that. Plain functions.
#pragma once

#include "cluster/layout.h"

namespace chunkwise {

// What is left above each is for changes that are under way.
inline constexpr uint64_t kLayoutBytesForPresplits = kMaxMessageBytes / 2;
inline constexpr uint64_t kLayoutBytesForSplits = kMaxMessageBytes / 8 * 7;

// About what that many ranges take in it, if the keys at which they begin have `cut_bytes` in all.
constexpr uint64_t encoded_bytes_of_ranges(uint64_t ranges, uint64_t cut_bytes) {
  constexpr uint64_t kBytesBesideKeys = 112;
  return ranges * kBytesBesideKeys + 2 * cut_bytes;
}

}  // namespace chunkwise
