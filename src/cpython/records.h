// Records as Python objects: read-only, with attribute access, equal when their keys are.
#pragma once

#include <pybind11/pybind11.h>

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/column_batch.h"
#include "program/value.h"

namespace chunkwise {

namespace py = pybind11;

py::object field_to_python(ColumnType type, const ColumnView& column, size_t row);

// Where a record finds the columns that it was not made with.
class RecordOrigin {
 public:
  virtual ~RecordOrigin() = default;
  virtual py::object field(size_t row, ColumnIndex column) = 0;
  // The kRecord that the record was made from, if any.
  virtual const Value* value() const { return nullptr; }
};

// The class of one table's records. The `eager` columns are slots, as fast as any in CPython. The
// others are fetched when they are read, so a job pays for the columns that it names.
class RecordClass {
 public:
  // Gives a column that a kRecord value lacks. Without one, reading such a column raises.
  using Fetch = std::function<py::object(const Value& record, ColumnIndex column)>;

  RecordClass(Schema schema, std::vector<ColumnIndex> eager, Fetch fetch = {});

  const Schema& schema() const;
  const std::vector<ColumnIndex>& eager() const;
  py::handle type() const;

  // `batch` has the eager columns, and need not outlive the call.
  py::object make(const ColumnBatch& batch, size_t row,
                  const std::shared_ptr<RecordOrigin>& origin) const;
  py::object make(const Value& record) const;

  // A kRecord with the eager columns and the key.
  Value to_value(py::handle record) const;

  struct State;

 private:
  std::shared_ptr<State> state_;
};

}  // namespace chunkwise
