// A second table's records are named tuples, while a local run has the dicts of `scan`. So they act
// as those wherever a tuple would not: `a["home"]`, `a.get`, `"home" in a`, `isinstance`, `match`,
// `==` with a dict, and their text. All of that is in the class's slots, so that the splitter finds
// the members of a plain named tuple.
#pragma once

#include <pybind11/pybind11.h>

namespace chunkwise {

namespace py = pybind11;

inline constexpr const char* kSecondRecordChangeEvent = "chunkwise.second_record_change";

// In a piece, reading one as a dict leaves the record to the driver.
void make_second_record_class(py::handle named_tuple, bool in_driver);

bool is_second_record_class(py::handle type);
bool has_second_record_classes();  // In this process, so far.

// With a dict for each such record that its lists, tuples and dicts hold.
py::object with_second_records_as_dicts(py::handle value);

}  // namespace chunkwise
