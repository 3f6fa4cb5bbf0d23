// Stands in for a word such as 1042 where only the data can show whether a number was meant, as
// beside what `json.loads` returns. It is that number, until the job looks for it among texts. Then
// the job is interrupted. It is no plain data, so a loop that uses it runs in the driver.
#pragma once

#include "base/error.h"
#include "frontend/source/source.h"

namespace chunkwise::words {

// False if the job might tell it from the number.
bool can_watch_numbers(const JobSource& source);

// `number` is an int or a float, and `texts` is a set of what its word may mean otherwise.
py::object watched_number(py::handle number, py::handle texts, const Error& refusal);

// The number if it is such a stand-in, and otherwise itself.
py::object unwatched(py::handle value);

}  // namespace chunkwise::words
