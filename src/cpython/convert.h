// Python objects to Values and back.
#pragma once

#include <pybind11/pybind11.h>

#include <functional>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "cpython/arrivals.h"
#include "cpython/records.h"
#include "program/program.h"

namespace chunkwise {

// The object, or one inside it, is not plain data. what() says which: "a generator".
struct NotPlainData : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// The name under which the standard library offers `object` ("heapq.heappush",
// "builtins.str.lower", "datetime.timezone.utc"), if it is one of its modules, classes, functions
// or singletons.
std::optional<std::string> library_name(py::handle object);
py::object library_object(const std::string& name);

// The live objects behind a program's classes, functions and records.
struct Definitions {
  const RecordClass* records = nullptr;
  std::vector<py::object> classes;    // By index in the program; or see program/numbered.h.
  std::vector<py::object> functions;  // Likewise; null or missing where there is no live one.

  // Asked about a job's class or function that is not listed yet. Each lists it and returns its
  // index, or throws NotPlainData.
  std::function<uint32_t(py::handle type)> add_class;
  std::function<FunctionIndex(py::handle function)> add_function;
  // The interpreter sets these. One makes a callable of a kFunction that has no live object; the
  // other turns such a callable back, and gives kUnbound for any other object.
  std::function<py::object(const Value& function)> make_function;
  std::function<Value(py::handle object)> read_function;

  Arrivals* arrivals = nullptr;  // If set, a kSet lists its members in the order that they came.
};

// A class as a value (for isinstance, or as a factory) is the kBuilt named this, of its index.
inline constexpr std::string_view kClassValue = "class";

// `mutables`, if given, gains every mutable object met, once for each path to it. A cycle, or a
// subclass of a built-in type that Kind lacks, throws NotPlainData.
Value to_value(py::handle object, Definitions& definitions,
               std::vector<const void*>* mutables = nullptr);

// A bare object() is the kLibrary of its number, which only the driver may give it. Throws
// NotPlainData if it has none and gets none.
std::string sentinel_name(py::handle sentinel, bool may_add);
void free_unused_sentinels();  // Between jobs, when no Value names one.

// Whether it crosses as a kBuilt or as a class's method, of which each arrival makes another.
bool is_rebuilt(py::handle object);

// A bound method, a partial or one of `operator`'s getters. Like a function, it goes by identity.
bool is_adapter(py::handle object);

// Whether something else holds the object's __dict__, and so may read or change its attributes.
bool shares_attributes(py::handle object);

// Fresh objects throughout. Null for kUnbound.
py::object to_python(const Value& value, Definitions& definitions);

// An instance of a job's class with these attributes, made without running any of the job's code.
py::object make_instance(py::handle type, std::span<const py::handle> names,
                         std::span<const py::handle> attributes);

}  // namespace chunkwise
