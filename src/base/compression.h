// Whole buffers through zstd, as one frame with its size and a checksum. Thread-safe.
#pragma once

#include <span>
#include <string_view>

#include "base/fields.h"

namespace chunkwise {

Bytes compress(std::string_view plain, int level);

// These two throw kCorrupt, also if the frame holds more than `most` bytes.
size_t decompressed_size(std::string_view frame, size_t most);
Bytes decompress(std::string_view frame, size_t most);
// Throws kCorrupt unless the frame fills `plain` exactly.
void decompress_into(std::string_view frame, std::span<char> plain);

}  // namespace chunkwise
