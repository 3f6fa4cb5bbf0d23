#include "cpython/versioned_dataclass.h"

#include <fmt/ranges.h>
#include <pybind11/pybind11.h>

#include <string>
#include <vector>

#include "cpython/convert.h"

namespace chunkwise {
namespace {

using namespace py::literals;

// `fields` is the text of a tuple: "(self.x,self.y,)".
py::object equality_by_field(const py::str& fields, py::handle globals) {
  std::vector<std::string> terms;
  for (py::handle name : library_object("re.findall")(R"(self\.([^,]+),)", fields)) {
    terms.push_back(fmt::format("self.{0} == other.{0}", name.cast<std::string>()));
  }
  if (terms.empty()) terms.emplace_back("True");
  const py::tuple body = py::make_tuple(
      "if self is other: return True",
      fmt::format("if other.__class__ is self.__class__: return {}", fmt::join(terms, " and ")),
      "return NotImplemented");
  return library_object("dataclasses._create_fn")("__eq__", py::make_tuple("self", "other"), body,
                                                  "globals"_a = globals);
}

}  // namespace

void compare_dataclasses_by_field(bool by_field) {
  if (PY_MINOR_VERSION >= kFirstPythonToCompareFields) return;
  static const py::handle names = PyModule_GetDict(py::module_::import("dataclasses").ptr());
  static const py::handle by_tuple = py::object(names["_cmp_fn"]).release();
  static const py::handle replacement =
      py::cpp_function(
          [](const std::string& name, py::handle comparison, const py::str& ours, py::handle theirs,
             py::handle globals) {
            return name == "__eq__" ? equality_by_field(ours, globals)
                                    : by_tuple(name, comparison, ours, theirs, globals);
          },
          "name"_a, "op"_a, "self_tuple"_a, "other_tuple"_a, "globals"_a)
          .release();
  names["_cmp_fn"] = by_field ? replacement : by_tuple;
}

}  // namespace chunkwise
