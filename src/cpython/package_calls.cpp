#include "cpython/package_calls.h"

#include <absl/container/inlined_vector.h>
#include <pybind11/eval.h>

#include "base/optimisation.h"
#include "base/text.h"
#include "cpython/nans.h"
#include "cpython/objects.h"
#include "cpython/package_watch.h"
#include "cpython/packages.h"
#include "cpython/rows.h"
#include "cpython/scalars.h"
#include "program/packages.h"

namespace chunkwise {
namespace {

constexpr const char* kSource =
#include "package_support.inc"
    ;

struct State {
  py::handle module;
  py::handle names;         // By function.
  py::handle number_types;  // Their names, by class.
  py::handle constants;     // By address.
  py::handle array_type;
  py::handle warnings;
  bool has_values = false;  // Something of a package's has been given a Value.
  bool is_in_step = false;
  bool is_spoiled = false;
};

State state;

// The start of NumPy's PyArrayObject, which is part of its stable interface.
struct ArrayHead {
  static constexpr int kWritable = 0x400;

  PyObject head;
  char* data;
  int dimensions;
  std::array<void*, 4> others;
  int flags;
};

// Many functions take an array to write to, by position too.
class ReadOnlyArrays {
 public:
  explicit ReadOnlyArrays(std::span<PyObject* const> objects) {
    for (PyObject* object : objects) {
      auto* const array = reinterpret_cast<ArrayHead*>(object);
      if (!state.array_type ||
          !PyObject_TypeCheck(object, reinterpret_cast<PyTypeObject*>(state.array_type.ptr())) ||
          (array->flags & ArrayHead::kWritable) == 0) {
        continue;
      }
      arrays_.emplace_back(array)->flags &= ~ArrayHead::kWritable;
    }
  }
  ReadOnlyArrays(const ReadOnlyArrays&) = delete;
  ~ReadOnlyArrays() {
    for (ArrayHead* array : arrays_) {
      array->flags |= ArrayHead::kWritable;
    }
  }

 private:
  absl::InlinedVector<ArrayHead*, 4> arrays_;
};

bool is_of_package(PyObject* object) {
  return is_package_class(Py_TYPE(object));
}

// A bound method is made anew at each lookup, so they go by equality.
py::handle name_of(PyObject* function) {
  const bool may_be_listed = PyType_Check(function) || PyCFunction_Check(function) ||
                             PyFunction_Check(function) || PyMethod_Check(function) ||
                             (is_of_package(function) && PyCallable_Check(function) != 0);
  if (!may_be_listed) return {};
  PyObject* const name = PyDict_GetItemWithError(state.names.ptr(), function);
  if (name == nullptr) PyErr_Clear();
  return name;
}

bool calls_package(const Step& step, std::span<PyObject* const> arguments) {
  return step.op == Op::kCallMethod ? is_of_package(arguments[0])
                                    : step.op == Op::kCallLibrary && name_of(step.object.ptr());
}

bool may_use_packages() {
  return !are_packages_patched() && state.module.attr("has_first_settings")().cast<bool>() &&
         CW_OPTIMISE("package_calls");
}

bool is_container(PyObject* object) {
  return PyList_Check(object) || PyDict_Check(object) || PyAnySet_Check(object) ||
         PyIter_Check(object) != 0;
}

bool holds_container(PyObject* sequence) {
  return std::ranges::any_of(std::span(PySequence_Fast_ITEMS(sequence), Py_SIZE(sequence)),
                             is_container);
}

std::string_view member_of(const Step& step) {
  return PyUnicode_AsUTF8(step.object.ptr());
}

// Of the module `_packages`. They look after their arguments themselves.
bool calls_helper(const Step& step) {
  return step.op == Op::kCallLibrary && PyFunction_Check(step.object.ptr()) &&
         PyFunction_GET_GLOBALS(step.object.ptr()) == PyModule_GetDict(state.module.ptr());
}

bool is_allowed(const Step& step, std::span<PyObject* const> arguments) {
  if (arguments.empty() || !is_of_package(arguments[0]) || is_numpy_number(arguments[0]))
    return true;
  if (step.op == Op::kCallMethod) return is_package_method(member_of(step));
  // An array's other attributes show where it lies, and a model's may be shared with its copy.
  if (step.op == Op::kGetAttribute && !is_package_attribute(member_of(step)))
    return state.module.attr("may_read")(py::handle(arguments[0]), step.object).cast<bool>();
  return step.op != Op::kInPlace && step.op != Op::kSetItem && step.op != Op::kDeleteItem &&
         step.op != Op::kSetAttribute;
}

// A series has no read-only flag, and scikit-learn quietly copies an array that has one.
bool only_reads(const Step& step, std::span<PyObject* const> arguments) {
  if (arguments.size() < 2) return true;
  py::list all;
  for (PyObject* argument : arguments) {
    all.append(py::handle(argument));
  }
  const size_t keywords = step.keywords ? py::len(step.keywords) : 0;
  return state.module.attr("only_reads")(step.object, keywords, *all).cast<bool>();
}

// As `np.array([a_dict])` does.
bool hides_container(std::span<PyObject* const> arguments, py::handle result) {
  const auto may_bring_one = [](PyObject* each) {
    return is_container(each) || PyTuple_Check(each);
  };
  return std::ranges::any_of(arguments, may_bring_one) && is_of_package(result.ptr()) &&
         state.module.attr("any_changeable")(py::make_tuple(result)).cast<bool>();
}

bool is_as_inferred(const Step& step, std::span<PyObject* const> arguments, PyObject* result) {
  if (hides_container(arguments, result)) return false;
  const bool looks_inside = step.op == Op::kGetItem || step.op == Op::kGetAttribute;
  if (!(looks_inside ? is_of_package(arguments[0]) : calls_package(step, arguments))) return true;
  switch (step.op == Op::kCallMethod ? container_from(member_of(step)) : PackageResult::kNone) {
    case PackageResult::kNone:
      // Its second result is a dict of arrays, in which a loop can only look things up.
      if (step.op == Op::kCallLibrary && PyTuple_Check(result) &&
          name_of(step.object.ptr()).equal(py::str("scipy.signal.find_peaks")))
        return true;
      return !(PyTuple_Check(result) ? holds_container(result) : is_container(result));
    case PackageResult::kList:
      return PyList_CheckExact(result) && !holds_container(result);
    case PackageResult::kDict:
      return PyDict_CheckExact(result) && !holds_container(checked(PyDict_Values(result)).ptr());
    default:
      return PyIter_Check(result) != 0;
  }
}

Value plain_of_number(py::handle number) {
  if (PyFloat_Check(number.ptr())) return Value::real(PyFloat_AS_DOUBLE(number.ptr()));
  // A text's `item` drops the NULs at its end.
  if (PyUnicode_Check(number.ptr()))
    return scalar_to_value(checked(PyUnicode_FromObject(number.ptr())));
  return scalar_to_value(number.attr("item")());
}

// An error would be lost in a package's callback.
void leave_to_driver() {
  if (!spoil_package_step() && stop_piece_at_work()) throw py::error_already_set();
}

}  // namespace

void load_listed_calls() {
  load_package_rows();
  state.module = PyImport_AddModule("_packages");
  py::exec(kSource, state.module.attr("__dict__"));
  state.module.attr("leave_to_driver") = py::cpp_function(leave_to_driver);
  state.names = for_ever(state.module.attr("NAMES"));
  state.number_types = for_ever(state.module.attr("NUMBER_TYPES"));
  state.warnings = for_ever(state.module.attr("HEARD"));
  state.constants = for_ever(py::dict());
  if (py::len(state.number_types) > 0) state.array_type = for_ever(library_object("numpy.ndarray"));
  if (state.array_type) watch_nans_of_numpy();
  packages_are_loaded = true;
}

std::optional<std::string> listed_name(py::handle object) {
  const py::handle name = name_of(object.ptr());
  if (!name || !may_use_packages()) return std::nullopt;
  state.has_values = true;
  return name.cast<std::string>();
}

bool collections_may_need_settings() {
  return state.has_values && !may_use_packages();
}

bool is_numpy_number(py::handle object) {
  return PyDict_GetItem(state.number_types.ptr(), py::type::handle_of(object).ptr()) != nullptr;
}

Value package_to_value(py::handle object) {
  const auto refusal = [&](std::string_view more = "") {
    return NotPlainData(fmt::format("a {}{}", Py_TYPE(object.ptr())->tp_name, more));
  };
  if (is_reading_variables && !may_use_packages()) throw refusal(" under changed settings");
  state.has_values = true;
  if (is_numpy_number(object)) {
    const Value plain = plain_of_number(object);
    if (!plain.bound()) throw refusal();
    return Value::of_text(
        Kind::kBuilt, state.number_types[py::type::handle_of(object)].cast<std::string>(), {plain});
  }
  if (const auto name = listed_name(object)) return Value::library(*name);
  const py::int_ address(reinterpret_cast<uintptr_t>(object.ptr()));
  const auto pickled = [&](std::string_view name, const char* how) {
    return Value::of_text(Kind::kBuilt, std::string(name),
                          {scalar_to_value(state.module.attr(how)(object))});
  };
  try {
    if (state.module.attr("is_fixed")(object).cast<bool>()) return pickled(kFixedValue, "pickled");
    if (may_keep_arrays) return pickled(kKeptValue, "pickled_to_keep");
    if (!is_reading_variables && !state.constants.contains(address)) throw refusal();
    const Value constant = pickled(kPickledValue, "pickled");
    state.constants[address] = object;
    return constant;
  } catch (const py::error_already_set& error) {
    if (!error.matches(PyExc_Exception) || error.matches(PyExc_MemoryError)) throw;
    throw refusal(fmt::format(" ({})", py::str(error.value()).cast<std::string>()));
  }
}

bool involves_package(const Step& step, std::span<PyObject* const> arguments) {
  return std::ranges::any_of(arguments, is_of_package) ||
         (step.op == Op::kCallLibrary && name_of(step.object.ptr()));
}

PyObject* apply_to_package(const Step& step, std::span<PyObject* const> arguments,
                           const Definitions& definitions, bool is_in_piece) {
  if (!is_allowed(step, arguments)) return nullptr;
  const bool calls = calls_package(step, arguments);
  const bool is_checked = calls && !calls_helper(step);
  if (is_checked && !only_reads(step, arguments)) return nullptr;
  // A view that is made meanwhile would stay read-only.
  const bool only_views = step.op == Op::kCallMethod &&
                          among(member_of(step), {"ravel", "reshape", "squeeze", "transpose"});
  const ReadOnlyArrays locked(is_checked && is_in_piece && !only_views ? arguments
                                                                       : arguments.first(0));
  const bool was_in_step = std::exchange(state.is_in_step, is_in_piece);
  auto result = py::reinterpret_steal<py::object>(apply(step, arguments.data(), definitions));
  state.is_in_step = was_in_step;
  if (!result && PyErr_ExceptionMatches(PyExc_MemoryError) != 0) return nullptr;
  if (std::exchange(state.is_spoiled, false) ||
      (result ? !is_as_inferred(step, arguments, result.ptr()) : calls)) {
    PyErr_Clear();
    return nullptr;
  }
  return result.release().ptr();
}

std::vector<std::string> take_warnings() {
  std::vector<std::string> warnings;
  if (!state.warnings || py::len(state.warnings) == 0) return warnings;
  for (const py::handle warning : state.module.attr("take_warnings")()) {
    warnings.push_back(warning.cast<std::string>());
  }
  return warnings;
}

bool spoil_package_step() {
  return state.is_spoiled = state.is_in_step;
}

}  // namespace chunkwise
