#include "cpython/step.h"

#include <algorithm>
#include <map>

#include "base/error.h"
#include "cpython/objects.h"
#include "program/forest.h"

namespace chunkwise {
namespace {

PyObject* from_status(int truth, bool negate = false) {
  return truth < 0 ? nullptr : Py_NewRef((truth != 0) != negate ? Py_True : Py_False);
}

PyObject* none_unless_failed(int status) {
  return status < 0 ? nullptr : Py_NewRef(Py_None);
}

template <int kOperator>
PyObject* rich_compare(PyObject* left, PyObject* right) {
  return PyObject_RichCompare(left, right, kOperator);
}

unaryfunc unary_named(const std::string& name) {
  static const std::map<std::string, unaryfunc> kOperators = {
      {"-", PyNumber_Negative},
      {"+", PyNumber_Positive},
      {"~", PyNumber_Invert},
      {"not", [](PyObject* value) { return from_status(PyObject_Not(value)); }},
      {"bool", [](PyObject* value) { return from_status(PyObject_IsTrue(value)); }},
      {"", [](PyObject* value) { return Py_NewRef(value); }},
      {"r", PyObject_Repr},
      {"s", PyObject_Str},
      {"a", PyObject_ASCII}};
  return kOperators.at(name);
}

binaryfunc binary_named(const std::string& name, bool in_place) {
  static const std::map<std::string, std::pair<binaryfunc, binaryfunc>> kOperators = {
      {"+", {PyNumber_Add, PyNumber_InPlaceAdd}},
      {"-", {PyNumber_Subtract, PyNumber_InPlaceSubtract}},
      {"*", {PyNumber_Multiply, PyNumber_InPlaceMultiply}},
      {"/", {PyNumber_TrueDivide, PyNumber_InPlaceTrueDivide}},
      {"//", {PyNumber_FloorDivide, PyNumber_InPlaceFloorDivide}},
      {"%", {PyNumber_Remainder, PyNumber_InPlaceRemainder}},
      {"**",
       {[](PyObject* a, PyObject* b) { return PyNumber_Power(a, b, Py_None); },
        [](PyObject* a, PyObject* b) { return PyNumber_InPlacePower(a, b, Py_None); }}},
      {"<<", {PyNumber_Lshift, PyNumber_InPlaceLshift}},
      {">>", {PyNumber_Rshift, PyNumber_InPlaceRshift}},
      {"&", {PyNumber_And, PyNumber_InPlaceAnd}},
      {"|", {PyNumber_Or, PyNumber_InPlaceOr}},
      {"^", {PyNumber_Xor, PyNumber_InPlaceXor}}};
  return in_place ? kOperators.at(name).second : kOperators.at(name).first;
}

binaryfunc comparison_named(const std::string& name) {
  static const std::map<std::string, binaryfunc> kComparisons = {
      {"==", rich_compare<Py_EQ>},
      {"!=", rich_compare<Py_NE>},
      {"<", rich_compare<Py_LT>},
      {"<=", rich_compare<Py_LE>},
      {">", rich_compare<Py_GT>},
      {">=", rich_compare<Py_GE>},
      {"is", [](PyObject* a, PyObject* b) { return from_status(a == b ? 1 : 0); }},
      {"is not", [](PyObject* a, PyObject* b) { return from_status(a != b ? 1 : 0); }},
      {"in", [](PyObject* a, PyObject* b) { return from_status(PySequence_Contains(b, a)); }},
      {"not in",
       [](PyObject* a, PyObject* b) { return from_status(PySequence_Contains(b, a), true); }}};
  return kComparisons.at(name);
}

Arithmetic arithmetic_named(const std::string& name) {
  constexpr std::array kNames = {"",  "+",  "-", "*",  "/",  "//", "%",
                                 "<", "<=", ">", ">=", "==", "!="};
  const auto* found = std::ranges::find(kNames, name);
  return found == kNames.end() ? Arithmetic::kNone
                               : static_cast<Arithmetic>(found - kNames.begin());
}

// Counter, unless the job has changed how it reads and writes items. It defines some of its item
// methods in Python, so CPython takes a slow path for all of them.
py::object plain_counter_type() {
  static const py::handle kCounter = for_ever(py::module_::import("collections").attr("Counter"));
  static const py::handle kMissing = for_ever(kCounter.attr("__missing__"));
  static const py::handle kCode = for_ever(kMissing.attr("__code__"));
  const py::object members = kCounter.attr("__dict__");
  const bool plain = !members.contains("__getitem__") && !members.contains("__setitem__") &&
                     kMissing.is(members.attr("get")("__missing__")) &&
                     kCode.is(kMissing.attr("__code__"));
  return plain ? py::reinterpret_borrow<py::object>(kCounter) : py::object();
}

bool is_plain_counter(const Step& step, PyObject* container) {
  return reinterpret_cast<PyObject*>(Py_TYPE(container)) == step.object.ptr();
}

PyObject* count_of(PyObject* counter, PyObject* key) {
  if (PyObject* count = PyDict_GetItemWithError(counter, key)) return Py_NewRef(count);
  return PyErr_Occurred() != nullptr ? nullptr : PyLong_FromLong(0);
}

py::tuple tuple_of(PyObject* const* items, size_t count) {
  py::tuple tuple(count);
  for (size_t i = 0; i < count; ++i) {
    PyTuple_SET_ITEM(tuple.ptr(), i, Py_NewRef(items[i]));
  }
  return tuple;
}

py::object unpack(PyObject* iterable, size_t count) {
  if (Py_TYPE(iterable)->tp_iter == nullptr && PySequence_Check(iterable) == 0) {
    PyErr_Format(PyExc_TypeError, "cannot unpack non-iterable %.200s object",
                 Py_TYPE(iterable)->tp_name);
    throw py::error_already_set();
  }
  // CPython takes at most one item too many from an iterator.
  const py::object source =
      PyIter_Check(iterable) != 0
          ? library_object("itertools.islice")(py::handle(iterable), count + 1)
          : py::reinterpret_borrow<py::object>(iterable);
  py::object items = checked(PySequence_Tuple(source.ptr()));
  const size_t size = PyTuple_GET_SIZE(items.ptr());
  if (size == count) return items;
  const std::string message =
      size > count ? fmt::format("too many values to unpack (expected {})", count)
                   : fmt::format("not enough values to unpack (expected {}, got {})", count, size);
  PyErr_SetString(PyExc_ValueError, message.c_str());
  throw py::error_already_set();
}

py::object decide(std::span<PyObject* const> arguments) {
  constexpr double kExact = 0x1p53;
  std::vector<double> numbers;
  bool are_exact = true;
  for (PyObject* const number : arguments.subspan(1)) {
    const bool is_int = PyLong_CheckExact(number) || PyBool_Check(number);
    const bool is_number = is_int || PyFloat_CheckExact(number);
    numbers.push_back(is_number ? PyFloat_AsDouble(number) : std::bit_cast<double>(kNoneFeature));
    if (PyErr_Occurred() != nullptr) throw py::error_already_set();
    const bool is_none = std::bit_cast<uint64_t>(numbers.back()) == kNoneFeature;
    are_exact &= is_none ? number == Py_None : !is_int || std::fabs(numbers.back()) < kExact;
  }
  const std::optional<double> total =
      are_exact ? walk_forest(py::handle(arguments[0]).cast<std::string_view>(), numbers[0],
                              std::span(numbers).subspan(1))
                : std::nullopt;
  if (total) return py::float_(*total);
  PyErr_SetString(PyExc_TypeError, "a tree cannot compare this value");
  throw py::error_already_set();
}

py::object build(const Step& step, PyObject* const* arguments, const Definitions& definitions) {
  const size_t count = step.arguments.size();
  switch (step.op) {
    case Op::kUnpack:
      return unpack(arguments[0], step.index);
    case Op::kMakeTuple:
      return tuple_of(arguments, count);
    case Op::kMakeList:
      return checked(PySequence_List(tuple_of(arguments, count).ptr()));
    case Op::kMakeSet:
      return checked(PySet_New(tuple_of(arguments, count).ptr()));
    case Op::kMakeDict: {
      py::dict dict;
      for (size_t i = 0; i < count; i += 2) {
        checked(PyDict_SetItem(dict.ptr(), arguments[i], arguments[i + 1]));
      }
      return std::move(dict);
    }
    case Op::kMakeObject: {
      std::vector<py::handle> names;
      for (size_t i = 0; i < count; ++i) {
        names.emplace_back(PyTuple_GET_ITEM(step.keywords.ptr(), i));
      }
      const std::vector<py::handle> attributes(arguments, arguments + count);
      return make_instance(definitions.classes.at(step.index), names, attributes);
    }
    case Op::kFormat:
      return checked(PyObject_Format(checked(step.unary(arguments[0])).ptr(), arguments[1]));
    case Op::kDecide:
      return decide({arguments, count});
    case Op::kConcatenate:
      return checked(PyUnicode_Join(py::str().ptr(), tuple_of(arguments, count).ptr()));
    default:
      throw Error(ErrorCode::kInternal, "an instruction cannot run outside its function");
  }
}

}  // namespace

Step resolve(const Instruction& instruction, Definitions& definitions) {
  Step step{instruction.op, instruction.arguments, instruction.index};
  step.growth = growth_of(instruction);
  step.needs_machine = (step.op < Op::kUnary && step.op != Op::kMove) || step.op >= Op::kIf ||
                       step.op == Op::kUnbox || step.op == Op::kMakeRecord ||
                       step.op == Op::kMakeFunction;
  if (!instruction.keywords.empty()) {
    py::list names;
    for (const std::string& keyword : instruction.keywords) {
      names.append(interned(keyword));
    }
    step.keywords = py::tuple(names);
  }
  switch (instruction.op) {
    case Op::kConstant:
      step.object = to_python(instruction.constant, definitions);
      break;
    case Op::kUnary:
    case Op::kFormat:
      step.unary = unary_named(instruction.name);
      break;
    case Op::kBinary:
    case Op::kInPlace:
      step.binary = binary_named(instruction.name, instruction.op == Op::kInPlace);
      step.arithmetic = arithmetic_named(instruction.name);
      break;
    case Op::kCompare:
      step.binary = comparison_named(instruction.name);
      step.arithmetic = arithmetic_named(instruction.name);
      break;
    case Op::kGetAttribute:
    case Op::kSetAttribute:
    case Op::kCallMethod:
      step.object = interned(instruction.name);
      break;
    case Op::kGetItem:
    case Op::kSetItem:
      step.object = plain_counter_type();
      break;
    case Op::kCallLibrary:
      step.object = library_object(instruction.name.text());
      break;
    default:
      break;
  }
  return step;
}

PyObject* apply(const Step& step, PyObject* const* arguments, const Definitions& definitions) {
  const auto positional = [&] {
    return step.arguments.size() - (step.keywords ? PyTuple_GET_SIZE(step.keywords.ptr()) : 0);
  };
  switch (step.op) {
    case Op::kMove:
      return Py_NewRef(arguments[0]);
    case Op::kUnary:
      return step.unary(arguments[0]);
    case Op::kBinary:
    case Op::kInPlace:
    case Op::kCompare:
      return step.binary(arguments[0], arguments[1]);
    case Op::kGetItem:
      if (is_plain_counter(step, arguments[0])) return count_of(arguments[0], arguments[1]);
      return PyObject_GetItem(arguments[0], arguments[1]);
    case Op::kSetItem:
      if (is_plain_counter(step, arguments[0])) {
        return none_unless_failed(PyDict_SetItem(arguments[0], arguments[1], arguments[2]));
      }
      return none_unless_failed(PyObject_SetItem(arguments[0], arguments[1], arguments[2]));
    case Op::kDeleteItem:
      return none_unless_failed(PyObject_DelItem(arguments[0], arguments[1]));
    case Op::kGetAttribute:
      return PyObject_GetAttr(arguments[0], step.object.ptr());
    case Op::kSetAttribute:
      return none_unless_failed(PyObject_SetAttr(arguments[0], step.object.ptr(), arguments[1]));
    case Op::kMakeSlice:
      return PySlice_New(arguments[0], arguments[1], arguments[2]);
    case Op::kCallLibrary:
      return PyObject_Vectorcall(step.object.ptr(), arguments, positional(), step.keywords.ptr());
    case Op::kCallMethod:
      return PyObject_VectorcallMethod(step.object.ptr(), arguments, positional(),
                                       step.keywords.ptr());
    case Op::kCall:
      return PyObject_Vectorcall(arguments[0], arguments + 1, positional() - 1,
                                 step.keywords.ptr());
    default:
      try {
        return build(step, arguments, definitions).release().ptr();
      } catch (py::error_already_set& error) {
        error.restore();
        return nullptr;
      }
  }
}

}  // namespace chunkwise
