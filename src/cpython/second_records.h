// A second table's records are named tuples, while a local run has the dicts of `scan`. A use that
// only a dict allows, such as `a["home"]`, `a.get` or `"home" in a`, shows that the job is written
// for those: it starts again with real ones. For `isinstance`, `match` and their text, which show
// nothing of the kind, they pose as dicts. All of that is in the class's slots, so that the
// splitter finds the members of a plain named tuple.
#pragma once

#include <pybind11/pybind11.h>

#include "cpython/records.h"

namespace chunkwise {

namespace py = pybind11;

inline constexpr const char* kSecondRecordAsDictEvent = "chunkwise.second_record_as_dict";

// In a piece, using one as a dict leaves the record to the driver.
void make_second_record_class(py::handle named_tuple, bool in_driver);

// If the job's table has the same columns, its records may equal these, which hash otherwise. So
// hashing both kinds is a use as a dict too.
void watch_hashes(const RecordClass& first, py::handle named_tuple, bool in_driver);

// Two second tables may have the same columns in another order. Comparing their records, or hashing
// both kinds, is then a use as a dict. Machine code and held collections go by position, and would
// not notice, so they leave that to the driver (Class::has_reordered_twin).
void watch_if_reordered(py::handle named_tuple, py::handle other);
bool has_reordered_twin(py::handle type);

py::dict fields_of_second_record(py::handle record);

bool is_second_record_class(py::handle type);
bool has_second_record_classes();  // In this process, so far.

// With a dict for each such record that its lists, tuples and dicts hold.
py::object with_second_records_as_dicts(py::handle value);

}  // namespace chunkwise
