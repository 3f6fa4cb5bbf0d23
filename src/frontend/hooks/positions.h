// Items of a table, or of a *stretch* of it, by their positions. Passes count their way to them,
// so the rest are never built. For the driver's thread only.
#pragma once

#include "base/key.h"
#include "frontend/hooks/table_object.h"

namespace chunkwise {

// What JobTable::Open gives.
class KeyedStream : public RecordStream {
 public:
  virtual void keep_to(const KeyInterval& keys) = 0;  // Before its first record.
};

struct SecondReader {
  JobTable::Open open;
  py::object generator;  // Makes the job's records from an iterator over the stored ones.
  const Schema* schema = nullptr;
};

py::object second_table(SecondReader reader);
// Whether it is a stretch or a second table.
bool is_table_view(py::handle object);
bool is_of_jobs_table(py::handle table);
// For one that is not built. The iterator starts the job again if the view may have been changed.
py::object iterate_view(py::handle view);
// Builds a short second table once it seems to be in an inner loop.
void count_loop_over(py::handle view);
// Stands for a list of the same records as `source`. Null if nothing may.
py::object copy_as_view(py::handle source);

// `table[index]`, for any index or slice. Null if all the items are better built.
py::object subscript_by_position(py::handle table, py::handle index);

// `sequence[slice]`, where the result is only read as a sequence. A long stretch of the table's
// records is then the table between two keys.
PyObject* hook_stretch(PyObject* module, PyObject* const* arguments, Py_ssize_t count);

// Before it is built.
void forget_positions_in(py::handle table);
// At the end of a run.
void forget_positions();

}  // namespace chunkwise
