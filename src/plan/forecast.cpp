#include "plan/forecast.h"

#include <algorithm>
#include <cmath>

namespace chunkwise {
namespace {

// Each doubling of the records multiplies the groups by 2 ** (1 - shortfall). The shortfall itself
// doubles each time if keys are drawn evenly, and hardly grows if they are as skewed as merchants.
constexpr double kEvenGrowth = 2;
constexpr double kSkewedGrowth = 1.15;
constexpr double kRepeatsThatShowSkew = 8;
// It keeps a few groups with no repeat from standing for endlessly many.
constexpr double kUnseenRepeats = 0.25;

}  // namespace

double foresee_groups(const Captures& captures, double scale) {
  const auto in = [&](size_t parts) { return double(captures[parts - 1]); };
  // What one of the parts has on average, two of them, and all.
  const double of_one = (in(1) + 2 * in(2) + 3 * in(3) + 4 * in(4)) / 4;
  const double of_two = in(1) / 2 + in(2) * 5 / 6 + in(3) + in(4);
  double groups = in(1) + in(2) + in(3) + in(4);
  if (groups == 0) return 0;
  const double earlier = 1 - std::log2(of_two / of_one) + kUnseenRepeats / 2 / groups;
  double shortfall = 1 - std::log2(groups / of_two) + kUnseenRepeats / groups;
  const double growth = groups - in(1) < kRepeatsThatShowSkew
                            ? kEvenGrowth
                            : std::clamp(shortfall / earlier, kSkewedGrowth, kEvenGrowth);
  for (double doublings = std::log2(scale); doublings > 0 && shortfall < 1; doublings -= 1) {
    shortfall = std::min(1.0, shortfall * growth);
    groups *= std::exp2(std::min(1.0, doublings) * (1 - shortfall));
  }
  return groups;
}

}  // namespace chunkwise
