// Only one place can work out the order of a large set. So a loop whose turns commute
// (plan/lazy/commuting.h) goes through the members as they lie, and the order of what it fills
// is never computed. If the job turns out to need that, it starts again. For the driver's thread
// only.
#pragma once

#include "collections/held/held_loop.h"
#include "plan/lazy/commuting.h"

namespace chunkwise {

class AnyOrder {
 public:
  // Both must outlive this.
  AnyOrder(const StreamContext& context, LiveLoop& loop) : context_(context), loop_(loop) {}

  // Prepares the loop for its plan. False if it must go through its source in order.
  bool prepare(const HeldSource& source);

  // After a pass that did not stop.
  void commit() const;

 private:
  const StreamContext& context_;
  LiveLoop& loop_;
  Commuting commuting_;
};

}  // namespace chunkwise
