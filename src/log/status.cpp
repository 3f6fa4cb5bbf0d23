#include "log/status.h"

#include <algorithm>
#include <array>

namespace chunkwise {

Standing better_of(Standing one, Standing other) {
  static constexpr std::array kRising{Standing::kBlank, Standing::kDoubtful, Standing::kWitnessed,
                                      Standing::kTrusted, Standing::kSound};
  return std::ranges::find(kRising, one) < std::ranges::find(kRising, other) ? other : one;
}

std::string_view name_of(Standing standing) {
  switch (standing) {
    case Standing::kBlank:
      return "blank";
    case Standing::kDoubtful:
    case Standing::kWitnessed:
      return "doubtful";
    case Standing::kTrusted:
      return "trusted";
    case Standing::kSound:
      return "sound";
  }
  return "unknown";
}

}  // namespace chunkwise
