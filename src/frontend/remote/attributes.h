// Stand-ins in the attributes of the job's objects. The flow follows an attribute by its name, and
// knows nothing of where its object goes. So the object's class gets a guard, through which every
// read passes: only a dot in the job's own code gets the stand-in, and any other reader gets the
// real collection. For the driver's thread only.
#pragma once

#include <pybind11/pybind11.h>

#include <optional>
#include <string>

#include "frontend/scoped.h"

namespace chunkwise {

// Whether the attribute is only stored and read, so that the guard would see every read.
bool may_have_stand_in(pybind11::handle owner, const std::string& attribute);

// Before an instance of this class is given a stand-in. False if it must not be.
[[nodiscard]] bool guard_attributes(pybind11::handle type);

// While it lives, the splitter may itself read past the guards. Code that it calls may not.
class UnguardedReads {
 public:
  static bool apply() { return frame == PyEval_GetFrame(); }

 private:
  static inline std::optional<PyFrameObject*> frame;  // Null once the job's function has returned.

  Scoped<std::optional<PyFrameObject*>> scope_{frame, PyEval_GetFrame()};
};

}  // namespace chunkwise
