#include "base/checksum.h"

#if defined(__x86_64__)
#include <xxh_x86dispatch.h>  // The same function, with this processor's widest vectors.
#else
#include <xxhash.h>
#endif

namespace chunkwise {

uint64_t checksum(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace chunkwise
