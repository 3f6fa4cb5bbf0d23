// The differences between the client's Python and the cluster's that only the data brings out. They
// are matched, or refused when they occur. Native code leaves each such case to Python. For a
// client like the cluster, the library is left as it is.
#pragma once

#include "frontend/client.h"

namespace chunkwise {

void follow_client(const ClientPython& client);

}  // namespace chunkwise
