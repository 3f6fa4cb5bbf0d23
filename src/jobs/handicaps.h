// How much less than an even share each holder should get, learnt from who answers last. It covers
// every lasting cause alike: a slower processor, another tenant, or duty as a relay or log member.
// Not thread-safe.
#pragma once

#include <map>

#include "base/ids.h"
#include "io/clock.h"

namespace chunkwise::jobs {

class Handicaps {
 public:
  // How long each holder took over its share of one round.
  void observe(const std::map<NodeId, Duration>& times);

  // As parts of an even share. A fast node's is negative.
  const std::map<NodeId, double>& all() const { return handicaps_; }

 private:
  std::map<NodeId, double> handicaps_;
};

}  // namespace chunkwise::jobs
