// What one run of a job sees of the interpreter: its own modules, built-ins and standard output.
// All is put back afterwards, so that a process can run one job after another.
#pragma once

#include <map>
#include <string>

#include "base/job.h"
#include "base/printed_lines.h"
#include "driver/guard/source_lines.h"
#include "frontend/source/source.h"

namespace chunkwise {

class JobWorld {
 public:
  explicit JobWorld(const JobRequest& request);
  JobWorld(const JobWorld&) = delete;
  JobWorld& operator=(const JobWorld&) = delete;
  ~JobWorld();

  struct Call {
    py::object function;
    py::dict parameters;
  };

  // Runs the units' top-level code. Throws kInvalidInput unless the function exists and the
  // parameters can be read, and kRefused unless all is as the client has it.
  Call rebuild(const JobSource& source);

  // Throws kRefused if the real builtins have been changed, however that was done.
  void check_builtins() const;

  std::string printed() const;
  // The whole lines that the running job has printed since the last call. Nothing while it has an
  // assumption open, as CPython might not have got to them.
  static PrintedLines take_new_lines();
  static bool is_running();  // Safe in a signal handler.

 private:
  bool has_resident_support() const;
  py::object module_named(const std::string& name);
  py::dict run_unit(const JobSource& source, size_t index);  // Returns its namespace.
  py::object function(const py::dict& globals) const;
  py::dict parameters(const py::dict& globals) const;
  py::list sent_values(const py::dict& parameters) const;

  const JobRequest& request_;
  SourceLines lines_{request_};
  py::module_ sys_ = py::module_::import("sys");
  py::dict builtins_;
  uint64_t builtins_version_;
  py::dict modules_;
  py::dict hidden_modules_;  // What sys.modules had under those names.
  py::object output_;
  py::object stdout_;
  py::object stderr_;
  Py_ssize_t looked_at_ = 0;  // Characters of the output.
  Py_ssize_t taken_ = 0;
  uint64_t lines_taken_ = 0;
  int recursion_limit_ = Py_GetRecursionLimit();
};

// Throws kInvalidInput unless `function` takes a table and these parameters.
void check_parameters(py::handle function, const py::dict& parameters, const JobSource& source);

}  // namespace chunkwise
