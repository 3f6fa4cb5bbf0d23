// Loops over the driver's own collections that look into held ones, as a walk's loop over its
// frontier does. Where that is much work, the items are sent to the cluster and the loop is a pass
// over them. Anything that stands in the way leaves the loop to CPython, as if nothing had been
// tried. For the driver's thread only.
//
//   <spread>(site, items)   an iterator that may run such a pass, or else `items`
//   <drain>(site, queue)    the same for the items that `queue.popleft()` gives; see queues.h
#pragma once

#include <functional>

#include "frontend/hooks/hooks.h"

namespace chunkwise {

// The driver's part.
class Spreader {
 public:
  using IsWorth = std::function<bool(uint64_t items)>;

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
};

void add_spread_hooks(const py::dict& builtins);

}  // namespace chunkwise
