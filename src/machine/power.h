// libm's pow, bit for bit, but several times quicker for most squares and square roots. Pure.
#pragma once

namespace chunkwise::codegen {

double power_of(double base, double exponent);

}  // namespace chunkwise::codegen
