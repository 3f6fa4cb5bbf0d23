// What a job returns or raises, in the forms that go back to its client.
#pragma once

#include <pybind11/pybind11.h>

#include <string>
#include <vector>

#include "base/job.h"
#include "driver/result/identities.h"
#include "driver/result/returner.h"
#include "frontend/text_of.h"

namespace chunkwise {

namespace py = pybind11;

// The analyst's lines of one file, from all the units that are part of it. Line 1 is first.
std::vector<std::string> lines_of(const JobRequest& request, const std::string& filename);

// Throws kInvalidInput for a value that the format cannot hold.
Bytes encode_result(py::handle value, ResultFormat format);

// Makes pickles that can be joined into one: each names the places in the memo that it uses.
// Throws what encode_result does.
class PartPickler {
 public:
  PartPickler();

  // Leaves a new object on the stack, even if the client has `value`, and does not stop.
  Bytes dump(py::handle value);

 private:
  Returner returner_;
  PersistentIds ids_;
  py::object buffer_;
  py::object pickler_;
};

JobException describe_exception(const py::error_already_set& error, const JobRequest& request,
                                const Schema& schema);

// Without class variables and init-only ones.
py::dict fields_of_dataclass(py::handle value);

}  // namespace chunkwise
