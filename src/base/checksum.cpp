#include "base/checksum.h"

#if defined(__x86_64__)
#include <immintrin.h>
#include <xxh_x86dispatch.h>  // The same function, with this processor's widest vectors.
#else
#include <xxhash.h>
#endif

namespace chunkwise {
namespace {

// Debian's xxHash returns with the upper halves of the vector registers in use. Until they are
// cleared, Intel's processors run SSE code, such as libm's, up to 14 times slower.
#if defined(__x86_64__)
[[gnu::target("avx")]] void clear_upper_halves() {
  _mm256_zeroupper();
}
void end_wide_vectors() {
  if (__builtin_cpu_supports("avx")) clear_upper_halves();
}
#else
void end_wide_vectors() {}
#endif

}  // namespace

uint64_t checksum(std::string_view bytes, uint64_t seed) {
  const uint64_t sum = XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
  end_wide_vectors();
  return sum;
}

}  // namespace chunkwise
