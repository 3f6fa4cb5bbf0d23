// Remote entries that a recipe would compute (collections/lazy/recipe.h). For the driver's thread
// only.
#pragma once

#include "cpython/convert.h"
#include "frontend/remote/remote.h"
#include "plan/plan.h"

namespace chunkwise {

class StandIn;

class LazyEntries : public Remote {
 public:
  bool is_lazy() const final { return true; }

  // A loop that looks up fewer entries and items than this had better fetch them than be a pass.
  virtual uint64_t least_work_for_pass() const = 0;

  // Whether it is a list of records of the job's table, in their order.
  virtual bool is_in_key_order() const { return false; }

  // Whether `other` is these entries, perhaps built. False if loops cannot read them lazily.
  virtual bool is_or_became(const std::shared_ptr<Remote>& /*other*/) const { return false; }

  // A list of `owner`'s items in sorted order, straight from the table. Null if they are better
  // sorted once they are built.
  virtual std::shared_ptr<Remote> sorted(const StandIn& /*owner*/, bool /*is_paired*/,
                                         bool /*is_reversed*/) {
    return nullptr;
  }

  // Only its types, which is enough to lower a loop that uses it, but not to plan one.
  virtual HeldShape shape(Definitions& definitions) = 0;
};

}  // namespace chunkwise
