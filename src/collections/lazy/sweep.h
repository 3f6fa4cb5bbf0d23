// A *sweep* is a loop over a lazy collection that runs as one pass over the table, fused with the
// recipe (plan/lazy/fusion.h). If anything stands in the way, the collection is built and the
// loop goes through that. For the driver's thread only.
#pragma once

#include "collections/lazy/lazy_remote.h"

namespace chunkwise {

// What such a loop is lowered and run with.
class Sweep {
 public:
  virtual ~Sweep() = default;

  virtual const Recipe::Ptr& recipe() const = 0;
  virtual EntrySource for_lowering() = 0;
  // Makes it a loop over the table, unless it returns false.
  virtual bool fuse_into(LiveLoop& reader) = 0;
  // Whether the fused loop has no reader to set aside, and so can be planned in any way.
  bool is_plain() const {
    return !recipe()->loop().fusion &&
           std::ranges::all_of(recipe()->results().lazy, &LazyResult::is_list);
  }
  // Whether the driver can take over at a record.
  virtual bool may_stop() const = 0;
  // The fused loop has itself become a recipe, and has not run.
  virtual void note_skipped() = 0;
};

std::unique_ptr<RecordStream> open_sweep(LazyRemote::Ptr remote, const StandInView& view);

}  // namespace chunkwise
