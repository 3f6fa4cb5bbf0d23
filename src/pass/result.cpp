#include "pass/result.h"

#include "base/probe.h"
#include "frontend/remote/stand_in.h"

namespace chunkwise {

void LeftHeld::commit(const std::function<StandIn&(const HeldCollection::Ptr&)>& install) const {
  StandIn& stand_in = install(rows_);
  if (!open_item_) return;
  CW_PROBE("driver.held_with_open_item");
  stand_in.append(open_item_);
}

}  // namespace chunkwise
