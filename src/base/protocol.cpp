#include "base/protocol.h"

#include <algorithm>
#include <atomic>

#include "base/error.h"

namespace chunkwise {
namespace {

std::atomic<uint32_t> newest_seen;

}  // namespace

uint32_t protocol_in_force() {
  return std::max(kOldestProtocol, newest_seen.load());
}

void note_protocol_in_force(uint32_t protocol) {
  if (protocol > kProtocol) {
    throw Error(ErrorCode::kInvalidInput,
                "the cluster has finished its upgrade to protocol {}, and this build speaks only "
                "{}; there is no way back, so start the newer release",
                protocol, kProtocol);
  }
  for (uint32_t seen = newest_seen; seen < protocol;) {
    if (newest_seen.compare_exchange_weak(seen, protocol)) break;
  }
}

}  // namespace chunkwise
