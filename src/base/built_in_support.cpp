#include "base/built_in_support.h"

#include <string>

namespace chunkwise {

std::string_view built_in_support_text() {
  static constexpr std::string_view kText =
#include "support_text.inc"
      ;
  return kText;
}

std::string_view built_in_support_name() {
  static const std::string kName = std::string(kSupportNamePrefix) +
#include "support_digest.inc"
      ;
  return kName;
}

}  // namespace chunkwise
