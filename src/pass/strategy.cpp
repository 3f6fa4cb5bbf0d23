#include "pass/strategy.h"

#include "base/probe.h"

namespace chunkwise {

void Strategy::learn(const PassFailed& failure) {
  using enum PassFailed::Remedy;
  // What a trace has found holds only for the plan that it was made with.
  const Strategy afresh{.lasting = lasting,
                        .closes_groups = closes_groups,

                        .carrying = carrying};
  switch (failure.remedy) {
    case kMoreCaution:
      CW_PROBE("driver.pass_failed");
      *this = afresh;
      lasting = {failure.next > lasting.caution ? failure.next : Caution::kSequential,
                 failure.reason};
      break;
    case kFill:
    case kWithdrawn:
      *this = afresh;
      break;
    case kNoRegrouping:
      CW_PROBE("a pass could not be regrouped");
      *this = afresh;
      regroups = false;
      break;
    case kLeaveGroupsOpen:
      CW_PROBE("driver.groups_left_open");
      *this = afresh;
      closes_groups = false;
      break;
    case kCarry:
      *this = afresh;
      carrying = failure.carrying;
      break;
    case kTrace:
      traces = true;
      break;
    case kStopAt:
      traces = false;
      stop = failure.stop;
      break;
  }
}

}  // namespace chunkwise
