// Attributes that a loop may be the first to assign, as `self.hits += 1` does where `hits = 0` is
// the class's. Each is a variable that starts with the class's value, or unbound. The loop also
// notes in a dict which it has assigned, so that instances get just those, in CPython's order.
#pragma once

#include <vector>

#include "frontend/place.h"

namespace chunkwise {

struct Births {
  // For when the variables have been set.
  void settle() const;

  std::vector<Place> attributes;
  py::object assigned;  // Null if there are none. Its keys are places in `attributes`.
};

}  // namespace chunkwise
