// Loops over the driver's own collections that look into held ones, as a walk's loop over its
// frontier does. Where that is much work, the items are sent to the cluster and the loop is a pass
// over them. Anything that stands in the way leaves the loop to CPython, as if nothing had been
// tried. For the driver's thread only.
//
//   <spread>(site, items)   an iterator that may run such a pass, or else `items`
//   <drain>(site, queue)    the same for the items that `queue.popleft()` gives; see queues.h
//   <walk>(site, items)   whether CPython is to go on with a while loop that takes `items` one
//                           at a time. If not, native code has run the rest of it
#pragma once

#include <functional>

#include "frontend/lower/lower.h"

namespace chunkwise {

// The driver's part.
class Spreader {
 public:
  using IsWorth = std::function<bool(uint64_t items)>;

  // Native code reads this many entries in the time of a turn that CPython runs on fetched ones.
  static constexpr uint64_t kEntriesPerSoloTurn = 64;

  virtual ~Spreader() = default;

  // The least work that is worth a pass, in entries and the items inside them.
  virtual uint64_t least_work() const = 0;

  // Runs the asker's loops on `items`, which are those of `container`, and returns how many of them
  // it has done. None if these loops cannot be split.
  virtual std::optional<uint64_t> run(const Asker& asker, const py::list& items,
                                      py::handle container, const std::string& name) = 0;

  // Runs them on the items of a deque, and then on those that they append, while there are enough.
  // Leaves the rest in the deque. False if these loops cannot be split.
  virtual bool drain(const Asker& asker, py::handle queue, const IsWorth& is_worth,
                     const std::string& name) = 0;

  // As run_solo in the driver.
  virtual bool run_alone(const Nest& nest, const RestOfLoop& rest, uint64_t turns) = 0;
};

void add_spread_hooks(const py::dict& builtins);

}  // namespace chunkwise
