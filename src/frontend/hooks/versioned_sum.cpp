#include "frontend/hooks/versioned_sum.h"

#include <array>
#include <cmath>

#include "cpython/convert.h"
#include "cpython/likeness.h"
#include "frontend/interrupt.h"

namespace chunkwise {
namespace {

// Which addends get compensation.
enum class Care : uint8_t { kNone, kFloats, kFloatsAndInts };

constexpr Care care_in(uint32_t minor) {
  return minor >= 14 ? Care::kFloatsAndInts : minor >= 12 ? Care::kFloats : Care::kNone;
}

py::handle own_sum() {
  static const py::handle sum = library_object("builtins.sum").release();
  return sum;
}

std::optional<int64_t> small_integer(py::handle object) {
  if (!PyLong_Check(object.ptr())) return std::nullopt;
  int overflow = 0;
  const int64_t number = PyLong_AsLongAndOverflow(object.ptr(), &overflow);
  return overflow == 0 ? std::optional(number) : std::nullopt;
}

// CPython adds in three phases, and never goes back to an earlier one: small ints, floats,
// anything.
class Sum {
 public:
  Sum(py::handle iterable, py::object start)
      : items_(py::iter(iterable)), total_(std::move(start)) {}

  py::object run(Care care) {
    while (PyLong_CheckExact(total_.ptr()) && small_integer(total_) && advance()) {
      total_ = total_ + item_;
      if (!small_integer(item_)) break;
    }
    if (care != Care::kNone && PyFloat_CheckExact(total_.ptr())) add_floats(care);
    while (advance()) {
      total_ = total_ + item_;
    }
    return total_;
  }

 private:
  bool advance() {
    if (!items_) return false;
    item_ = py::reinterpret_steal<py::object>(PyIter_Next(items_.ptr()));
    if (PyErr_Occurred() != nullptr) throw py::error_already_set();
    if (!item_) items_ = {};
    return static_cast<bool>(item_);
  }

  void add_floats(Care care) {
    double total = PyFloat_AS_DOUBLE(total_.ptr());
    double lost = 0;
    while (advance()) {
      if (PyFloat_CheckExact(item_.ptr()) ||
          (care == Care::kFloatsAndInts && PyLong_Check(item_.ptr()))) {
        const double addend = PyFloat_AsDouble(item_.ptr());
        if (addend == -1 && PyErr_Occurred() != nullptr) throw py::error_already_set();
        const double next = total + addend;
        lost += std::fabs(total) >= std::fabs(addend) ? (total - next) + addend
                                                      : (addend - next) + total;
        total = next;
      } else if (const auto number = small_integer(item_)) {
        total += static_cast<double>(*number);
      } else {
        break;
      }
    }
    total_ = py::float_(lost != 0 && std::isfinite(lost) ? total + lost : total);
    if (item_) total_ = total_ + item_;
  }

  py::object items_;
  py::object item_;
  py::object total_;
};

py::handle make_sum(Care care) {
  if (care == care_in(PY_MINOR_VERSION)) return own_sum();
  // Only the models ask a newer Python for it, and add no floats. A copy has a library name.
  if (care == Care::kNone) {
    const auto* const own = reinterpret_cast<PyCFunctionObject*>(own_sum().ptr());
    return PyCFunction_NewEx(own->m_ml, own->m_self, own->m_module);
  }
  const auto sum = [care](py::handle iterable, py::handle start) {
    // The real one refuses strings as a start.
    return Sum(iterable, own_sum()(py::tuple(), start)).run(care);
  };
  const py::cpp_function ours(sum, py::name("sum"), py::arg("iterable"), py::pos_only(),
                              py::arg("start") = 0);
  return looking_like(own_sum(), ours).release();
}

py::handle sum_with(Care care) {
  static const std::array sums = {make_sum(Care::kNone), make_sum(Care::kFloats),
                                  make_sum(Care::kFloatsAndInts)};
  return sums.at(static_cast<size_t>(care));
}

}  // namespace

py::object sum_of_python(uint32_t minor) {
  return py::reinterpret_borrow<py::object>(
      sum_with(care_in(minor == 0 ? PY_MINOR_VERSION : minor)));
}

std::optional<std::string> model_of_sum(py::handle function) {
  if (function.is(sum_with(Care::kNone))) return "builtins.sum";
  if (function.is(sum_with(Care::kFloats))) return "<sum of 3.12>";
  if (function.is(sum_with(Care::kFloatsAndInts))) return "<sum of 3.14>";
  return std::nullopt;
}

}  // namespace chunkwise
