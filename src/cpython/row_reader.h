// The current row of a batch, as the interpreter's fields and record. One thread.
#pragma once

#include <cmath>
#include <map>
#include <vector>

#include "cpython/convert.h"
#include "cpython/slot.h"
#include "program/program.h"

namespace chunkwise {

class RowReader {
 public:
  RowReader(const Program& program, const Definitions& definitions)
      : program_(program), definitions_(definitions) {}

  void set_batch(const ColumnBatch& batch);
  void set_row(size_t row) {
    row_ = row;
    if (record_) record_ = {};
    if (!nans_.empty()) nans_.clear();
  }

  const py::object& record() {
    if (!record_) record_ = definitions_.records->make(*batch_, row_, nullptr);
    return record_;
  }

  void read_field(ColumnIndex index, Slot& into) {
    const ColumnView& view = batch_->columns[index];
    const ColumnType type = program_.schema.columns[index].type;
    if (view.nulls != nullptr && view.nulls[row_] != 0) return into.share(Py_None);
    if (type == ColumnType::kInt)
      return into.set_integer(static_cast<const int64_t*>(view.values)[row_]);
    if (type == ColumnType::kBool)
      return into.set_truth(static_cast<const uint8_t*>(view.values)[row_] != 0);
    if (type == ColumnType::kFloat) {
      const double value = static_cast<const double*>(view.values)[row_];
      if (!std::isnan(value)) return into.set_real(value);
    }
    read_object(index, into);
  }

 private:
  void read_object(ColumnIndex index, Slot& into);
  py::object field(ColumnIndex index);

  const Program& program_;
  const Definitions& definitions_;
  const ColumnBatch* batch_ = nullptr;
  size_t row_ = 0;
  py::object record_;
  std::vector<std::vector<py::object>> texts_;  // By column and code.
  std::map<ColumnIndex, py::object> nans_;
};

}  // namespace chunkwise
