// Names a history of the commit log. A plain value.
#pragma once

#include "base/fields.h"
#include "base/ids.h"

namespace chunkwise {

// A committed epoch, with a hash of the log up to it. The default is the start of every log.
struct Stamp {
  Epoch epoch;
  uint64_t hash = 0;

  bool operator==(const Stamp&) const = default;
  CW_FIELDS(epoch, hash)
};

}  // namespace chunkwise
