// What a reject keeps of its message's key, or of its value. Pure.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "base/fields.h"

namespace chunkwise {

// Its first MiB. If members are `ignored`, each of those names gets the value null, at any depth.
// Then only a JSON object is kept at all, as nothing tells where they are in anything else.
std::optional<Bytes> rejected_bytes(std::optional<std::string_view> bytes,
                                    std::span<const std::string> ignored);

}  // namespace chunkwise
