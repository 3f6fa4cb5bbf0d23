// What pieces may do with the values of an environment's packages (docs/environments.md).
//
// To the analysis each is a kBuilt, which never changes: pieces stop at a step that would change
// one (cpython/package_calls.h). NumPy's numbers are Values like any other. Arrays, frames and
// models are Values only as a loop's constants, so no piece can keep one that it has made.
#pragma once

#include <optional>
#include <string_view>

#include "program/program.h"

namespace chunkwise {

// In this process, which may then meet such values.
inline bool packages_are_loaded = false;

// The names of kBuilt Values, besides NumPy's classes of numbers.
inline constexpr std::string_view kPickledValue = "_packages.unpickle";
inline constexpr std::string_view kAnyPackageValue = "_packages.any";  // In a Shape only.

bool is_package_name(std::string_view name);
bool is_package_value(const Value& value);
bool holds_package_value(const Value& value, bool only_pickled = false);
bool holds_package_value(const Type& type);

// The plain value that one of NumPy's compares and hashes as, if there is one.
std::optional<Value> plain_form_of_number(const Value& value);

// These leave an array, a frame, a distribution or a fitted model as it is.
bool is_package_method(std::string_view name);
bool is_package_attribute(std::string_view name);
// Only those methods give a container, which is a new list that holds none.
bool gives_list(std::string_view method);

// Whether it may do more with such a value than make a float of it. Only CPython can run it then.
bool computes_with_packages(const Program& program);

}  // namespace chunkwise
