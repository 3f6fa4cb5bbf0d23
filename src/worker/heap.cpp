#include "worker/heap.h"

#include <mimalloc.h>

namespace chunkwise::worker {

void keep_freed_memory() {
#if !__has_feature(address_sanitizer)
  constexpr long kMilliseconds = 2000;
  mi_option_set(mi_option_decommit_delay, kMilliseconds);
  mi_option_set(mi_option_segment_decommit_delay, kMilliseconds);
#endif
}

}  // namespace chunkwise::worker
