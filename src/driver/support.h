// The module that a client sends along with a job (python/chunkwise/packing/support/). It helps
// to rebuild the job's objects, and then says whether they are as the client has them. It is no
// part of the job: it has no hooks, and is not analysed. This release's is built in
// (resident_support.h).
#pragma once

#include <pybind11/pybind11.h>

#include "base/job.h"

namespace chunkwise {

namespace py = pybind11;

inline constexpr const char* kSupportModule = "_chunkwise";
inline constexpr const char* kStandInsEvent = "chunkwise.stand_ins";

// The pickles of packages' values that came with the running job.
inline std::string_view job_attachment;

// Plain values no longer do for the client's NumPy numbers or pandas times. Throws ModelUnfaithful,
// unless this run has the module's stand-ins for them.
void require_stand_ins();
// Does so if the job ended in a comparison that NumPy might have taken otherwise.
void doubt_failed_comparison(const py::error_already_set& error);

// The plain value of such a stand-in, or of the real thing. Anything else is left as it is.
py::object without_stand_in(py::handle value);

// A member of the running job's. Null if its client has sent none of that name.
py::object from_support(const char* name);

// Compiling the module takes longer than all the rest of a short job, and all clients of one
// version send the same text. So one process may compile it for others. Empty if it is no Python.
Bytes compile_support(const std::string& text);
void adopt_support(const std::string& text, std::string_view code);

class Support {
 public:
  // Fills `module`, and takes on the client's settings.
  Support(const JobRequest& request, py::object module);

  // Call it once the sources have run. Throws kRefused, naming the first difference.
  void check(const py::dict& parameters) const;

 private:
  py::object module_;
  py::object expected_;
};

// For an error from the statements that rebuild a job.
Error not_rebuilt(const py::error_already_set& error);

}  // namespace chunkwise
