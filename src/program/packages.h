// What pieces may do with the values of an environment's packages (docs/guide/environments.md).
//
// To the analysis each is a kBuilt, which never changes: pieces stop at a step that would change
// one (cpython/package_calls.h). NumPy's numbers are Values like any other. Arrays, frames and
// models are Values as a loop's constants, and a piece may log an array or a frame of its own once.
#pragma once

#include <optional>
#include <string_view>

#include "program/program.h"

namespace chunkwise {

// In this process, which may then meet such values.
inline bool packages_are_loaded = false;

// The names of kBuilt Values, besides NumPy's classes of numbers.
inline constexpr std::string_view kPickledValue = "_packages.unpickle";
inline constexpr std::string_view kKeptValue = "_packages.unpickle_kept";
inline constexpr std::string_view kFixedValue = "_packages.unpickle_fixed";  // A time or a dtype.
inline constexpr std::string_view kAnyPackageValue = "_packages.any";        // In a Shape only.

// The functions of plan/write/numpy_addends.h. An int64 beyond the limit is logged as it is,
// since a total of such might wrap round.
inline constexpr std::string_view kIsWideAddend = "_packages.is_wide_addend";
inline constexpr std::string_view kPlainAddend = "_packages.plain_addend";
inline constexpr std::string_view kWidenedSum = "_packages.widened_sum";
inline constexpr int64_t kLargestWideAddend = int64_t{1} << 24;

bool is_package_name(std::string_view name);
bool is_package_value(const Value& value);
bool holds_package_value(const Value& value, bool only_pickled = false);
bool holds_package_value(const Type& type);

// The plain value that one of NumPy's compares and hashes as, if there is one.
std::optional<Value> plain_form_of_number(const Value& value);

// These leave an array, a frame, a distribution or a fitted model as it is.
bool is_package_method(std::string_view name);
bool is_package_attribute(std::string_view name);
bool takes_callback(std::string_view method);
// These change it, so pieces call them only on a copy (frontend/lower/array_changes.h).
bool is_changing_method(std::string_view name);
// Whether the function gives a number if it is given only numbers.
bool keeps_to_numbers(std::string_view function);

// Few methods give a container, which is new and holds none. The last two are iterators.
enum class PackageResult : uint8_t { kNone, kList, kDict, kPairs, kRows };
PackageResult container_from(std::string_view method);

// The standard function that gives the same number as this one of NumPy's; else empty.
std::string_view plain_twin_of(std::string_view function);

// Whether its pieces may do more with such a value than make a float of it.
bool computes_with_packages(const Program& program);
// The same, but for the numbers and functions that native code has.
bool needs_real_packages(const Program& program);

}  // namespace chunkwise
