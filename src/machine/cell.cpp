#include "machine/cell.h"

#include <algorithm>
#include <array>

namespace chunkwise::codegen {

Failure failure_named(std::string_view name) {
  static constexpr std::array<std::string_view, 9> kNames = {"",
                                                             "KeyError",
                                                             "IndexError",
                                                             "ValueError",
                                                             "TypeError",
                                                             "ZeroDivisionError",
                                                             "OverflowError",
                                                             "AttributeError",
                                                             "StopIteration"};
  const auto* found = std::ranges::find(kNames, name);
  return found == kNames.end() ? Failure::kGiveUp : static_cast<Failure>(found - kNames.begin());
}

}  // namespace chunkwise::codegen
