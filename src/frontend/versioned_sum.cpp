#include "frontend/versioned_sum.h"

#include <cmath>

#include "cpython/convert.h"
#include "frontend/interrupt.h"

namespace chunkwise {
namespace {

constexpr uint32_t kFirstCompensatedMinor = 12;
constexpr bool kOwnIsCompensated = PY_MINOR_VERSION >= kFirstCompensatedMinor;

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

  py::object run(bool compensated) {
    while (PyLong_CheckExact(total_.ptr()) && small_integer(total_) && advance()) {
      total_ = total_ + item_;
      if (!small_integer(item_)) break;
    }
    if (compensated && PyFloat_CheckExact(total_.ptr())) add_floats();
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

  void add_floats() {
    double total = PyFloat_AS_DOUBLE(total_.ptr());
    double lost = 0;
    while (advance()) {
      if (PyFloat_CheckExact(item_.ptr())) {
        const double addend = PyFloat_AS_DOUBLE(item_.ptr());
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

py::handle other_sum() {
  static const py::handle sum =
      py::cpp_function(
          [](py::handle iterable, py::handle start) {
            // The real one refuses strings as a start.
            return Sum(iterable, own_sum()(py::tuple(), start)).run(!kOwnIsCompensated);
          },
          py::name("sum"), py::arg("iterable"), py::pos_only(), py::arg("start") = 0)
          .release();
  return sum;
}

}  // namespace

py::object sum_of_python(uint32_t minor) {
  const bool same = minor == 0 || (minor >= kFirstCompensatedMinor) == kOwnIsCompensated;
  return py::reinterpret_borrow<py::object>(same ? own_sum() : other_sum());
}

std::optional<std::string> model_of_sum(py::handle function) {
  if (!function.is(own_sum()) && !function.is(other_sum())) return std::nullopt;
  return function.is(own_sum()) == kOwnIsCompensated ? "<compensated sum>" : "builtins.sum";
}

}  // namespace chunkwise
