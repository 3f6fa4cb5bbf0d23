// A record only poses as a dict. This makes real ones of it, and lets the library code that asks
// for a real one take a record.
#pragma once

#include <pybind11/pybind11.h>

#include "base/schema.h"

namespace chunkwise {

inline constexpr const char* kRealDictEvent = "chunkwise.real_dict";  // For the guards.

namespace py = pybind11;

// A dict whose entries are attributes too, as a scanned record's are. It is the class of a record
// that is rebuilt, unpickled or really copied.
py::handle record_dict_type();
// One that hashes by the key of `schema`.
py::object make_record_dict(py::handle fields, const Schema& schema);

// `watch` is shown one in some thousands of the records whose dict methods are looked up, as `dict`
// does. It returns false if it has set a Python error.
void watch_records_used_as_dicts(bool (*watch)(py::handle record));

// pprint goes by the true type of each object that it meets. This gives it another to lay out.
void replace_for_pprint(py::object (*replace)(py::handle));

// What json's encoder does not know is offered to `replace`, and only then to its `default`.
void replace_for_json(py::object (*replace)(py::handle));

// For json's encoder, pprint, and dict's own methods, as in `dict.get(t, name)`. Call it once.
void let_library_take_records();

}  // namespace chunkwise
