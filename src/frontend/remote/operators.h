// The binary operators that may be given a stand-in. The others need the real collection.
#pragma once

#include <Python.h>

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <string_view>

namespace chunkwise {

struct Operator {
  std::string_view name;  // Its class in `ast`.
  binaryfunc apply;
  bool in_place = false;
};

template <int kRelation>
PyObject* compare_by(PyObject* left, PyObject* right) {
  return PyObject_RichCompare(left, right, kRelation);
}

// The statements `a.update(b)` and `a.extend(b)`, as if they were augmented assignments.
inline constexpr std::string_view kUpdate = "update";
inline constexpr std::string_view kExtend = "extend";

template <const std::string_view& kMethod>
PyObject* call_in_place(PyObject* left, PyObject* right) {
  PyObject* const result = PyObject_CallMethod(left, std::string(kMethod).c_str(), "(O)", right);
  Py_XDECREF(result);
  return result != nullptr ? Py_NewRef(left) : nullptr;
}

inline const std::array<Operator, 12>& operators() {
  static const std::array<Operator, 12> all = {{{"Add", PyNumber_Add},
                                                {kUpdate, call_in_place<kUpdate>, true},
                                                {kExtend, call_in_place<kExtend>, true},
                                                {"BitAnd", PyNumber_And},
                                                {"BitOr", PyNumber_Or},
                                                {"BitXor", PyNumber_Xor},
                                                {"Sub", PyNumber_Subtract},
                                                {"Eq", compare_by<Py_EQ>},
                                                {"NotEq", compare_by<Py_NE>},
                                                {"BitAnd", PyNumber_InPlaceAnd, true},
                                                {"BitOr", PyNumber_InPlaceOr, true},
                                                {"Sub", PyNumber_InPlaceSubtract, true}}};
  return all;
}

// The operator that does what this method of sets does.
inline std::optional<std::string_view> set_operator_of(std::string_view method) {
  if (method == "intersection") return "BitAnd";
  if (method == "union") return "BitOr";
  return method == "difference" ? std::optional<std::string_view>("Sub") : std::nullopt;
}

inline std::optional<size_t> operator_named(std::string_view name, bool in_place = false) {
  const auto found = std::ranges::find_if(operators(), [&](const Operator& each) {
    return each.name == name && each.in_place == in_place;
  });
  return found == operators().end() ? std::nullopt : std::optional(found - operators().begin());
}

}  // namespace chunkwise
