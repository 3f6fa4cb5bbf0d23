// Apart, so that tests/upgrade can link a later release's numbers in their place.
#include "base/protocol.h"

namespace chunkwise {

const uint32_t kProtocol = 7;
const uint32_t kOldestProtocol = 6;

}  // namespace chunkwise
