// What the names of one call of a job's function are sure to stand for from now on; internal to
// proof.h.
#pragma once

#include <map>
#include <optional>

#include "frontend/source/source.h"

namespace chunkwise {

class KnownNames {
 public:
  // For a frame that is running `node`.
  KnownNames(py::handle frame, const Node& node, const JobSource& source);

  // For the job's own function that `call` will run. None unless that is sure, and its arguments
  // are plain.
  std::optional<KnownNames> callee_of(const Node& call) const;
  // For the frame that called this one's. None if library code is between them.
  std::optional<KnownNames> caller() const;

  const Node& function() const { return *function_; }
  const Node& running() const { return *running_; }  // Only of a frame.
  // Of a callee: the parameter that gets this argument of its call, or nothing.
  std::string parameter_for(const Node& argument) const;

  // Of a constant, a name or a module's attribute. Null if it is not known.
  py::object value_of(const Node& expression) const;
  // The library's name for that, or nothing.
  std::string library_name_of(const Node& expression) const;

 private:
  KnownNames(const Node& function, py::handle callee, const JobSource& source);

  bool keeps_its_value(const std::string& local) const;

  const JobSource* source_;
  const Node* function_;
  py::object globals_;
  py::object builtins_;
  py::object frame_;
  const Node* running_ = nullptr;
  std::map<const Node*, std::string> parameters_;
  std::map<std::string, py::object> arguments_;
};

// The line and column at which the expression ends that a frame is evaluating.
std::pair<uint32_t, uint32_t> end_of_running(py::handle frame);

// The call that a frame of the job's is making. Null unless it is one of a function's own.
const Node* running_call(py::handle frame, const JobSource& source);

}  // namespace chunkwise
