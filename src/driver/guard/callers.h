// Who is behind a call that reaches outside the interpreter, told from the Python stack.
#pragma once

#include <pybind11/pybind11.h>

#include <string>
#include <vector>

namespace chunkwise {

namespace py = pybind11;

// The library's own business, if it is at that between the job's code and the call.
enum class Errand : uint8_t {
  kNone,
  kImport,
  kTimeZone,         // Loading one.
  kSourceLine,       // For a traceback or a warning.
  kLogRecord,        // Making one.
  kPrintedLog,       // Writing one to the job's printed output.
  kCopiedGenerator,  // Making one of NumPy's, whose state is then set.
  kUnusedDate,       // Parsing a text for its format or its time of day, with today as the default.
};

struct Caller {
  std::string
      line;  // "file, line n" of the job's code, or "the result"; empty if no job is at work.
  Errand errand = Errand::kNone;
  std::vector<std::string> libraries;  // The packages of the frames between, innermost first.
  std::string package;                 // The first of those that is not of the standard library.

  bool is_direct() const { return libraries.empty(); }
};

Caller find_caller();

// `code` is about to be run, or to become a function's. If that is a job's doing, it is on no
// errand, whatever names and built-ins it is given, and even inside an import. Any other object is
// ignored.
void note_new_code(py::handle code);

// From now on no caller is a job, so no guard acts. For tests of the sandbox.
void stop_seeing_jobs();

}  // namespace chunkwise
