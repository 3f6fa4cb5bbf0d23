// Tells a job's mistakes from its use of a Python that is newer than the cluster's.
#pragma once

#include <pybind11/pybind11.h>

#include <optional>

#include "base/job.h"

namespace chunkwise {

namespace py = pybind11;

// Such as "3.11.2".
std::string python_version();

// For an error from compiling `unit`: kRefused if it is newer syntax, else kInvalidInput.
Error explain_syntax_error(const py::error_already_set& error, const SourceUnit& unit,
                           uint32_t client_minor);

// A refusal, if the job's exception comes from a library feature that only later Pythons have.
std::optional<Error> as_newer_feature(const py::error_already_set& error);

}  // namespace chunkwise
