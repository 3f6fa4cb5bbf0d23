// Text that a loop writes to memory: by print, or to a StringIO or a csv writer on one. The lowered
// loop appends each write to one list, and the driver makes them in order after the pass. The loop
// cannot tell, since it stops wherever it would look at such an object.
#pragma once

#include <pybind11/pybind11.h>

#include <vector>

namespace chunkwise {

namespace py = pybind11;

bool is_output(py::handle object);

// What an output reads when it is written to, and a loop could change: a DictWriter's field names.
// Null if there is none.
const void* setting_of(py::handle output);

struct Writes {
  // Starts the job again without outputs if one raises, or might run the job's code.
  void make() const;

  py::object log;  // Null if there are none. Each is a place in `methods`, and its one argument.
  std::vector<py::object> methods;
};

}  // namespace chunkwise
