// Runs a program's functions on real Python objects: the Python engine's core in a worker, and the
// replay of handlers in the driver.
#pragma once

#include <pybind11/pybind11.h>

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "cpython/convert.h"
#include "program/program.h"

namespace chunkwise {

struct Step;

// Thrown by kStop.
struct StopRequested {};

class Interpreter {
 public:
  using Emit = std::function<void(SinkIndex, std::span<PyObject* const> arguments)>;

  // `variables` are by index, and null where unbound. All three must outlive the interpreter.
  Interpreter(const Program& program, Definitions& definitions, std::vector<py::object>& variables,
              Emit emit = {});
  ~Interpreter();

  std::span<const py::object> variables() const;

  // From now on, a call that would take too much work stops (effort.h).
  void bound_work();

  // What kField and kRecord read.
  void set_batch(const ColumnBatch& batch);
  // Runs the body on the batch's rows up to `end`. If it throws, as `call` does, it was on `row`.
  void run_rows(size_t& row, size_t end);

  // A null argument is an unset register. Throws py::error_already_set and StopRequested.
  py::object call(FunctionIndex function, std::span<const py::object> arguments = {});

  // Runs one step that has no blocks, on these arguments in place of its registers.
  py::object evaluate(const Step& step, std::span<const py::object> arguments);

  // What kAddAll does. `start` is null in its one-argument form.
  using AddAll = std::function<py::object(py::handle start, py::handle addends)>;
  void set_add_all(AddAll add_all);

  // Whether a function made here is still referred to. It stops working with the interpreter.
  bool has_escaped_closures() const;

  class Machine;

 private:
  std::shared_ptr<Machine> machine_;
};

}  // namespace chunkwise
