// The table as a Python object, and the hooks that rewrite.h puts into a job.
//
// CPython itself runs every loop, generator and model. When one of them asks the table for a
// record, each frame between the asker and the table is waiting at the head of a for statement,
// with all of its state in variables. That *nest* of loops is what gets lowered. A pass then
// changes those variables as if the loops had run, and CPython goes on from the same heads.
#pragma once

#include <memory>
#include <vector>

#include "frontend/source/source.h"

namespace chunkwise {

struct Stage;

struct NestedLoop {
  py::object frame;
  const Node* loop = nullptr;
  Stage* out_of_step = nullptr;  // Set if the frame is the generator of such a stage.
};

// The first loop takes records from the table; each other takes what the one before yields.
using Nest = std::vector<NestedLoop>;

// Whoever is asking a table's iterator for its next record. Valid during that call.
class Asker {
 public:
  explicit Asker(PyObject* iterator) : iterator_(iterator) {}

  // The same number for as long as the same run of the same loops is asking. 0: it is no loop.
  uint64_t identity() const;

  // Empty if it is no loop.
  Nest nest(const JobSource& source) const;

 private:
  PyObject* iterator_;
};

// One reading of the table. What it throws, Python's errors aside, interrupts the job.
class RecordStream {
 public:
  virtual ~RecordStream() = default;
  virtual py::object next(const Asker& asker) = 0;  // Null at the end.
};

// The table object of one run of a job. There is one at a time; afterwards the object is dead.
class JobTable {
 public:
  using Open = std::function<std::unique_ptr<RecordStream>()>;

  // A longer slice is not built in the driver (positions.h). Tests on small tables lower it.
  static inline size_t longest_built_list = 20'000;

  // `banned` names the models that are not to be used.
  JobTable(Open open, const Schema& schema, const JobSource& source, const Names& banned);
  JobTable(const JobTable&) = delete;
  JobTable& operator=(const JobTable&) = delete;
  ~JobTable();

  py::handle object() const { return object_; }

 private:
  py::object object_;
};

// Whether `object` is the table or an iterator that seems to read it. A wrong guess costs speed.
bool draws_on_table(py::handle object);

// As <call> would make it. Any stand-in that no model takes is filled, and the result is real.
py::object call_with_models(py::handle function, std::span<PyObject* const> arguments);

// A copy of Python's built-ins, with the hooks.
py::dict hooked_builtins();

}  // namespace chunkwise
