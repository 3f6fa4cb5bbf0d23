// Packages' values and functions in a pass: their Values, and the checks that keep each step with
// one as the analysis takes it to be (program/packages.h). Only for a process that has packages.
#pragma once

#include "cpython/step.h"

namespace chunkwise {

// Makes the module `_packages` of package_support/, once the packages are imported.
void load_listed_calls();

// The name of a function or class that pieces may call, unless the job has changed a setting that
// they would not follow.
std::optional<std::string> listed_name(py::handle object);

// Whether the job has changed such a setting, and a collection outside the driver may hold a
// package's values.
bool collections_may_need_settings();

// While it is set, a loop's variables are being read. The arrays, frames and models in them have
// Values from then on.
inline bool is_reading_variables = false;

// While it is set, a piece is logging a call that no fold combines with others.
inline bool may_keep_arrays = false;
// If set, it hears of each array or frame that a piece has logged and that becomes an object again.
inline void (*on_kept_array)() = nullptr;

// For an object of a package's class. Throws NotPlainData.
Value package_to_value(py::handle object);
bool is_numpy_number(py::handle object);

bool involves_package(const Step& step, std::span<PyObject* const> arguments);

// As `apply`. Null with no error set if the driver must run the record itself.
PyObject* apply_to_package(const Step& step, std::span<PyObject* const> arguments,
                           const Definitions& definitions, bool is_in_piece);

// Those that a worker has heard since the last call, as package_support/listed_calls.py writes
// them.
std::vector<std::string> take_warnings();

// For the guards. True if a piece's step is under way, which is then left to the driver.
bool spoil_package_step();

}  // namespace chunkwise
