// The binary operators that may be given a stand-in. The others need the real collection.
#pragma once

#include <Python.h>

#include <algorithm>
#include <array>
#include <optional>
#include <string_view>

namespace chunkwise {

struct Operator {
  std::string_view name;  // Its class in `ast`.
  binaryfunc apply;
};

template <int kRelation>
PyObject* compare_by(PyObject* left, PyObject* right) {
  return PyObject_RichCompare(left, right, kRelation);
}

inline const std::array<Operator, 6>& operators() {
  static const std::array<Operator, 6> all = {{{"BitAnd", PyNumber_And},
                                               {"BitOr", PyNumber_Or},
                                               {"BitXor", PyNumber_Xor},
                                               {"Sub", PyNumber_Subtract},
                                               {"Eq", compare_by<Py_EQ>},
                                               {"NotEq", compare_by<Py_NE>}}};
  return all;
}

// The operator that does what this method of sets does.
inline std::optional<std::string_view> set_operator_of(std::string_view method) {
  if (method == "intersection") return "BitAnd";
  if (method == "union") return "BitOr";
  return method == "difference" ? std::optional<std::string_view>("Sub") : std::nullopt;
}

inline std::optional<size_t> operator_named(std::string_view name) {
  const auto found = std::ranges::find(operators(), name, &Operator::name);
  return found == operators().end() ? std::nullopt : std::optional(found - operators().begin());
}

}  // namespace chunkwise
