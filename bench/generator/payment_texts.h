// The free text of the `payments` table.
#pragma once

#include <string>
#include <string_view>

#include "generator/draws.h"

namespace chunkwise {

// `shop` decides the name, which is the same for each of a merchant's payments.
std::string shop_descriptor(Draws shop, std::string_view city, Draws& draws);

std::string make_memo(Draws& draws);

}  // namespace chunkwise
