// What a node's own replicas give a reader.
#pragma once

#include "storage/view.h"

namespace chunkwise {

struct LocalRead {
  View view;
  bool completed_from_intake = false;  // The replica lagged, and read intake chunks itself.
};

}  // namespace chunkwise
