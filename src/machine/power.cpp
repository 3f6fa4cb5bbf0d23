// pow(x, 2) is not always x * x. But for a moderate x, glibc's result is right to 0.015 ulp before
// its last rounding, so the two agree unless the true value lies that near a tie.
#include "machine/power.h"

#include <cmath>

namespace chunkwise::codegen {
namespace {

// Exactly what x * x loses in rounding, by Dekker's halves.
double error_of_square(double x) {
  const double scaled = x * (0x1p27 + 1);
  const double high = scaled - (scaled - x);
  const double low = x - high;
  return ((high * high - x * x) + 2 * high * low) + low * low;
}

// Whether `rounded` plus `error` is at least 0.03 ulp from a tie.
bool is_far_from_tie(double rounded, double error) {
  return rounded + error * (0.5 / 0.47) == rounded;
}

}  // namespace

double power_of(double base, double exponent) {
  if (std::fabs(base) > 0x1p-40 && std::fabs(base) < 0x1p40) {
    if (exponent == 2 && is_far_from_tie(base * base, error_of_square(base))) return base * base;
    if (exponent == 0.5 && base > 0) {
      const double root = std::sqrt(base);
      const double rest = (base - root * root) - error_of_square(root);
      if (is_far_from_tie(root, rest / (2 * root))) return root;
    }
  }
  // The compiler would make its own x * x of a call whose exponent it knows.
  double (*const volatile library)(double, double) = ::pow;
  return library(base, exponent);
}

}  // namespace chunkwise::codegen
