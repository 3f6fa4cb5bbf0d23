// What each fuzzer supplies. A decoder may throw Error; anything else is a finding.
#pragma once

#include <string_view>
#include <vector>

#include "base/codec.h"

namespace chunkwise::fuzz {

// Sound inputs, which `decode_input` must accept.
std::vector<Bytes> seeds();
void decode_input(std::string_view input);

}  // namespace chunkwise::fuzz
