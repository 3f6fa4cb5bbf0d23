// Lets the nodes of one simulation share their layouts, since 8,000 of the largest would take a
// terabyte. Each version is worked out once, and a whole layout travels as just its version. A real
// node has no pool.
#pragma once

#include "cluster/layout.h"
#include "io/clock.h"

namespace chunkwise {

class LayoutPool {
 public:
  void put(const Layout& layout, Time now);
  // Null once nobody has asked for it for some seconds.
  const Layout* find(Epoch version, Time now);
  // Throws kStale in place of that.
  const Layout& require(Epoch version, Time now);

  // While it is set, changes do not travel either: a feed has one empty change for them all, which
  // stands for the layout of its epoch. Nothing may be written meanwhile.
  bool skips_changes = false;

 private:
  struct Entry {
    Layout layout;
    Time used;
  };

  std::map<Epoch, Entry> versions_;
};

}  // namespace chunkwise
