// The checksum of every byte on disk and on the wire.
#pragma once

#include <cstdint>
#include <string_view>

namespace chunkwise {

uint64_t checksum(std::string_view bytes, uint64_t seed = 0);

}  // namespace chunkwise
