#include "cpython/interpreter.h"

#include <absl/container/fixed_array.h>
#include <absl/container/inlined_vector.h>

#include <map>

#include "cpython/objects.h"
#include "cpython/slot.h"
#include "cpython/step.h"

namespace chunkwise {
namespace {

enum class Flow : uint8_t { kNext, kLeave, kContinue, kReturn, kRaise };

class Frame {
 public:
  explicit Frame(size_t count) : slots_(count) { std::memset(slots_.data(), 0, slots_.memsize()); }
  Frame(const Frame&) = delete;
  ~Frame() {
    for (Slot& slot : slots_)
      slot.clear();
  }

  Slot& operator[](Register r) { return slots_[r]; }

  uint32_t label = 0;  // Of a kLeave or kContinue on its way out.
  py::object result;

 private:
  absl::FixedArray<Slot, 48> slots_;
};

using Arguments = std::span<PyObject* const>;
using ArgumentList = absl::InlinedVector<PyObject*, 8>;

// A batch's strs are kept by code if its dictionary is no larger than this.
constexpr size_t kMostKeptTexts = 256;

// Carries a kStop, or a C++ exception, through CPython's own frames, such as sorted()'s.
py::handle interruption() {
  static const py::handle kType =
      for_ever(checked(PyErr_NewException("chunkwise.Stop", PyExc_BaseException, nullptr)));
  return kType;
}

Flow raise(PyObject* type, const char* message) {
  PyErr_SetString(type, message);
  return Flow::kRaise;
}

Flow stop() {
  PyErr_SetNone(interruption().ptr());
  return Flow::kRaise;
}

Flow assign(Frame& frame, const Step& step, PyObject* value) {
  if (value == nullptr) return Flow::kRaise;
  frame[step.result].take(value);
  return Flow::kNext;
}

// So that every step has a register to write.
void send_unwanted_results(std::vector<Step>& steps, Register spare) {
  for_each_instruction(steps, [&](Step& step) {
    if (step.result == kNoRegister) step.result = spare;
  });
}

}  // namespace

class Interpreter::Machine : public std::enable_shared_from_this<Machine> {
 public:
  Machine(const Program& program, Definitions& definitions, std::vector<py::object>& variables,
          Emit emit)
      : program_(program),
        definitions_(definitions),
        variables_(variables),
        emit_(std::move(emit)),
        bodies_(program.functions.size()),
        outer_make_(std::move(definitions.make_function)),
        outer_read_(std::move(definitions.read_function)) {
    definitions.make_function = [this](const Value& function) {
      return make_closure(
          function.number(),
          to_python(Value::tuple({function.items().begin(), function.items().end()}),
                    definitions_));
    };
    definitions.read_function = [this](py::handle object) { return read_closure(object); };
  }

  void detach() {
    definitions_.make_function = std::move(outer_make_);
    definitions_.read_function = std::move(outer_read_);
  }

  py::object call(FunctionIndex function, std::span<PyObject* const> arguments) {
    turns_ = 0;
    if (PyObject* result = invoke(function, arguments)) return checked(result);
    if (PyErr_ExceptionMatches(interruption().ptr()) == 0) throw py::error_already_set();
    PyErr_Clear();
    if (thrown_) std::rethrow_exception(std::exchange(thrown_, nullptr));
    throw StopRequested{};
  }

  py::object evaluate(const Step& step, Arguments arguments) {
    turns_ = 0;
    if (bounded && is_too_much_work(step.growth, arguments)) throw StopRequested{};
    return checked(apply(step, arguments.data(), definitions_));
  }

  Definitions& definitions() { return definitions_; }
  std::span<const py::object> variables() const { return variables_; }

  void set_batch(const ColumnBatch& batch) {
    batch_ = &batch;
    texts_.resize(program_.schema.columns.size());
    for (std::vector<py::object>& texts : texts_)
      texts.clear();
  }

  void set_row(size_t row) {
    row_ = row;
    record_ = {};
    if (!nans_.empty()) nans_.clear();
  }

  bool bounded = false;
  AddAll add_all;
  std::shared_ptr<void> live_closures = std::make_shared<char>();

 private:
  struct Closure {
    std::weak_ptr<Machine> machine;
    FunctionIndex function = 0;
    py::tuple captures;
    std::shared_ptr<void> counted;
  };

  // Counts one turn of a loop, or one call.
  bool is_spent() { return bounded && ++turns_ > kMaxWorkPerRecord; }

  const py::object& record() {
    if (!record_) record_ = definitions_.records->make(*batch_, row_, nullptr);
    return record_;
  }

  void read_field(ColumnIndex index, Slot& into) {
    const ColumnView& view = batch_->columns[index];
    const ColumnType type = program_.schema.columns[index].type;
    if (view.nulls != nullptr && view.nulls[row_] != 0) return into.share(Py_None);
    if (type == ColumnType::kInt)
      return into.set_integer(static_cast<const int64_t*>(view.values)[row_]);
    if (type == ColumnType::kFloat) {
      const double value = static_cast<const double*>(view.values)[row_];
      if (!std::isnan(value)) return into.set_real(value);
    }
    if (type != ColumnType::kStr || view.dictionary_size > kMostKeptTexts) {
      return into.take(field(index).release().ptr());
    }
    if (texts_[index].empty()) texts_[index].resize(view.dictionary_size);
    py::object& text = texts_[index][static_cast<const uint32_t*>(view.values)[row_]];
    if (!text) text = field(index);
    into.share(text.ptr());
  }

  // A dict finds a NaN only by identity, so each read of one field must give the same object.
  py::object field(ColumnIndex index) {
    const Column& column = program_.schema.columns[index];
    py::object value = field_to_python(column.type, batch_->columns[index], row_);
    if (!is_nan(value)) return value;
    const auto& whole = definitions_.records->eager();
    const auto& of_records = definitions_.records->schema().columns;
    const auto is_read = [&](ColumnIndex c) { return batch_->columns[c].values != nullptr; };
    if (std::ranges::find(whole, index) != whole.end() && of_records[index] == column &&
        std::ranges::all_of(whole, is_read)) {
      return record().attr(column.name.c_str());
    }
    return nans_.try_emplace(index, std::move(value)).first->second;
  }

  const std::vector<Step>& body_of(FunctionIndex function) {
    if (!bodies_[function]) {
      std::vector<Step> steps;
      for (const Instruction& instruction : program_.functions[function].body) {
        steps.push_back(resolve(instruction, definitions_));
      }
      send_unwanted_results(steps, program_.functions[function].registers);
      bodies_[function] = std::move(steps);
    }
    return *bodies_[function];
  }

  // Returns a new reference, or null if it raised. Never throws.
  PyObject* invoke(FunctionIndex index, std::span<PyObject* const> arguments) {
    const Function& function = program_.functions[index];
    if (arguments.size() != function.captures + function.parameters) {
      return PyErr_Format(PyExc_TypeError, "%s() takes %u arguments", function.name.c_str(),
                          function.parameters);
    }
    if (Py_EnterRecursiveCall("") != 0) return nullptr;
    Frame frame(function.registers + 1);
    for (size_t i = 0; i < arguments.size(); ++i)
      frame[i].share(arguments[i]);
    Flow flow = Flow::kRaise;
    try {
      flow = is_spent() ? stop() : run(body_of(index), frame);
    } catch (...) {
      thrown_ = std::current_exception();
      PyErr_SetNone(interruption().ptr());
    }
    Py_LeaveRecursiveCall();
    if (flow == Flow::kRaise) return nullptr;
    return frame.result ? frame.result.release().ptr() : Py_NewRef(Py_None);
  }

  // The frequent steps are done here, on their registers.
  Flow run(const std::vector<Step>& block, Frame& frame) {
    for (const Step& step : block) {
      Slot& result = frame[step.result];
      switch (step.op) {
        case Op::kConstant:
          result.share(step.object.ptr());
          continue;
        case Op::kField:
          read_field(step.index, result);
          continue;
        case Op::kLoad:
          if (!variables_[step.index]) break;
          result.share(variables_[step.index].ptr());
          continue;
        case Op::kMove:
          if (PyObject* const value = frame[step.arguments[0]].object()) {
            result.share(value);
            continue;
          }
          return Flow::kRaise;
        case Op::kBinary:
        case Op::kInPlace:
        case Op::kCompare:
          if (step.arithmetic != Arithmetic::kNone &&
              result.compute(step.arithmetic, frame[step.arguments[0]], frame[step.arguments[1]])) {
            continue;
          }
          break;
        case Op::kIf:
          if (const Flow flow = branch(step, frame); flow != Flow::kNext) return flow;
          continue;
        default:
          break;
      }
      if (const Flow flow = run_on_objects(step, frame); flow != Flow::kNext) return flow;
    }
    return Flow::kNext;
  }

  Flow branch(const Step& step, Frame& frame) {
    PyObject* const condition = frame[step.arguments[0]].object();
    if (condition == nullptr) return Flow::kRaise;
    const int truth = condition == Py_True    ? 1
                      : condition == Py_False ? 0
                                              : PyObject_IsTrue(condition);
    if (truth < 0) return Flow::kRaise;
    const std::vector<Step>& side = step.blocks[truth != 0 ? 0 : 1];
    return side.empty() ? Flow::kNext : run(side, frame);
  }

  [[gnu::noinline]] Flow run_on_objects(const Step& step, Frame& frame) {
    absl::FixedArray<PyObject*, 8> arguments(step.arguments.size());
    for (size_t i = 0; i < arguments.size(); ++i) {
      arguments[i] = frame[step.arguments[i]].object();
      if (arguments[i] == nullptr) return Flow::kRaise;
    }
    return execute(step, {arguments.data(), arguments.size()}, frame);
  }

  Flow execute(const Step& step, Arguments arguments, Frame& frame) {
    const auto give = [&](py::object value) { return assign(frame, step, value.release().ptr()); };
    switch (step.op) {
      case Op::kRecord:
        return give(record());
      case Op::kUnbox: {
        const auto bytes = py::handle(arguments[0]).cast<std::string_view>();
        return give(to_python(program_.boxes[step.index].open(bytes), definitions_));
      }
      case Op::kLoad:
        return raise(PyExc_UnboundLocalError, "a variable is read before it has a value");
      case Op::kStore:
        variables_[step.index] =
            py::reinterpret_borrow<py::object>(arguments.empty() ? nullptr : arguments[0]);
        return Flow::kNext;
      case Op::kIsBound:
        return give(py::bool_(static_cast<bool>(variables_[step.index])));
      case Op::kMakeFunction: {
        py::list captures;
        for (PyObject* capture : arguments) {
          captures.append(capture);
        }
        return give(make_closure(step.index, captures));
      }
      case Op::kCallFunction:
        return assign(frame, step, invoke(step.index, arguments));
      case Op::kEmit:
        emit_(step.index, arguments);
        return Flow::kNext;
      case Op::kAddAll:
        return give(add_all(arguments.size() == 2 ? arguments[0] : nullptr, arguments.back()));
      default:
        if (step.op >= Op::kIf) return control(step, arguments, frame);
        if (bounded && step.growth != Growth::kNone && is_too_much_work(step.growth, arguments))
          return stop();
        const bool is_noted = definitions_.arrivals != nullptr && adds_to_set(step, arguments);
        const Py_ssize_t members = is_noted ? PySet_GET_SIZE(arguments[0]) : 0;
        const Flow flow = assign(frame, step, apply(step, arguments.data(), definitions_));
        if (is_noted && flow == Flow::kNext && PySet_GET_SIZE(arguments[0]) > members) {
          definitions_.arrivals->note(arguments[0], arguments[1]);
        }
        return flow;
    }
  }

  static bool adds_to_set(const Step& step, Arguments arguments) {
    return step.op == Op::kCallMethod && arguments.size() == 2 && PySet_CheckExact(arguments[0]) &&
           PyUnicode_CompareWithASCIIString(step.object.ptr(), "add") == 0;
  }

  Flow control(const Step& step, Arguments arguments, Frame& frame) {
    switch (step.op) {
      case Op::kBlock:
      case Op::kLoop:
      case Op::kForEach:
        return repeat(step, arguments, frame);
      case Op::kLeave:
      case Op::kContinue:
        frame.label = step.index;
        return step.op == Op::kLeave ? Flow::kLeave : Flow::kContinue;
      case Op::kReturn:
        if (!arguments.empty()) frame.result = py::reinterpret_borrow<py::object>(arguments[0]);
        return Flow::kReturn;
      case Op::kTry:
        return attempt(step, arguments, frame);
      case Op::kRaise:
        if (PyExceptionClass_Check(arguments[0])) {
          PyErr_SetNone(arguments[0]);
        } else if (PyExceptionInstance_Check(arguments[0])) {
          PyErr_SetObject(PyExceptionInstance_Class(arguments[0]), arguments[0]);
        } else {
          return raise(PyExc_TypeError, "exceptions must derive from BaseException");
        }
        return Flow::kRaise;
      default:
        return stop();
    }
  }

  Flow repeat(const Step& step, Arguments arguments, Frame& frame) {
    py::object iterator;
    if (step.op == Op::kForEach) {
      iterator = py::reinterpret_steal<py::object>(PyObject_GetIter(arguments[0]));
      if (!iterator) return Flow::kRaise;
    }
    do {
      if (step.op != Op::kBlock && is_spent()) return stop();
      if (iterator && assign(frame, step, PyIter_Next(iterator.ptr())) == Flow::kRaise) {
        return PyErr_Occurred() != nullptr ? Flow::kRaise : Flow::kNext;
      }
      const Flow flow = run(step.blocks[0], frame);
      if (flow == Flow::kNext) continue;
      if (flow >= Flow::kReturn || frame.label != step.index) return flow;
      if (flow == Flow::kLeave) break;
    } while (step.op != Op::kBlock);
    return Flow::kNext;
  }

  Flow attempt(const Step& step, Arguments arguments, Frame& frame) {
    py::list types;
    for (PyObject* type : arguments) {
      types.append(type);
    }
    const Flow flow = run(step.blocks[0], frame);
    if (flow != Flow::kRaise) return flow;
    // Only an Exception is the job's own; these two also depend on where the code runs.
    const auto is = [](py::handle type) { return PyErr_ExceptionMatches(type.ptr()) != 0; };
    if (!is(PyExc_Exception) || is(PyExc_MemoryError) || is(PyExc_RecursionError) ||
        std::none_of(types.begin(), types.end(), is)) {
      return flow;
    }
    const py::error_already_set error;
    assign(frame, step, error.value().inc_ref().ptr());
    return run(step.blocks[1], frame);
  }

  static PyObject* call_closure(PyObject* self, PyObject* const* given, Py_ssize_t count) {
    const auto& closure = *static_cast<Closure*>(PyCapsule_GetPointer(self, nullptr));
    const auto machine = closure.machine.lock();
    if (!machine) return PyErr_Format(interruption().ptr(), "a function outlived its pass");
    ArgumentList arguments;
    for (const py::handle capture : closure.captures) {
      arguments.push_back(capture.ptr());
    }
    arguments.insert(arguments.end(), given, given + count);
    return machine->invoke(closure.function, arguments);
  }

  static PyCFunction closure_entry() {
    return reinterpret_cast<PyCFunction>(reinterpret_cast<void*>(call_closure));
  }

  py::object make_closure(uint64_t function, py::tuple captures) {
    static PyMethodDef method{"function", closure_entry(), METH_FASTCALL};
    if (function >= program_.functions.size()) throw NotPlainData("an unknown function");
    if (function < definitions_.functions.size() && definitions_.functions[function]) {
      return definitions_.functions[function];
    }
    const py::capsule closure(new Closure{weak_from_this(), static_cast<FunctionIndex>(function),
                                          std::move(captures), live_closures},
                              [](void* pointer) { delete static_cast<Closure*>(pointer); });
    return checked(PyCFunction_New(&method, closure.ptr()));
  }

  Value read_closure(py::handle object) {
    if (!PyCFunction_Check(object.ptr()) ||
        PyCFunction_GetFunction(object.ptr()) != closure_entry()) {
      return {};
    }
    const auto& closure =
        *static_cast<Closure*>(PyCapsule_GetPointer(PyCFunction_GetSelf(object.ptr()), nullptr));
    const Value captures = to_value(closure.captures, definitions_);
    return Value::of_items(Kind::kFunction, {captures.items().begin(), captures.items().end()},
                           closure.function);
  }

  const Program& program_;
  Definitions& definitions_;
  std::vector<py::object>& variables_;
  Emit emit_;
  std::vector<std::optional<std::vector<Step>>> bodies_;
  decltype(Definitions::make_function) outer_make_;
  decltype(Definitions::read_function) outer_read_;
  std::exception_ptr thrown_;

  const ColumnBatch* batch_ = nullptr;
  size_t row_ = 0;
  int64_t turns_ = 0;
  py::object record_;
  std::vector<std::vector<py::object>> texts_;  // By column and code.
  std::map<ColumnIndex, py::object> nans_;
};

Interpreter::Interpreter(const Program& program, Definitions& definitions,
                         std::vector<py::object>& variables, Emit emit)
    : machine_(std::make_shared<Machine>(program, definitions, variables, std::move(emit))) {}

Interpreter::~Interpreter() {
  machine_->detach();
}

std::span<const py::object> Interpreter::variables() const {
  return machine_->variables();
}

void Interpreter::set_batch(const ColumnBatch& batch) {
  machine_->set_batch(batch);
}

void Interpreter::set_row(size_t row) {
  machine_->set_row(row);
}

void Interpreter::bound_work() {
  machine_->bounded = true;
}

void Interpreter::set_add_all(AddAll add_all) {
  machine_->add_all = std::move(add_all);
}

py::object Interpreter::call(FunctionIndex function, std::span<const py::object> arguments) {
  ArgumentList raw;
  for (const py::object& argument : arguments) {
    raw.push_back(argument.ptr());
  }
  return machine_->call(function, raw);
}

py::object Interpreter::evaluate(const Instruction& instruction,
                                 std::span<const py::object> arguments) {
  Step step = resolve(instruction, machine_->definitions());
  step.arguments.resize(arguments.size());
  ArgumentList raw;
  for (const py::object& argument : arguments) {
    raw.push_back(argument.ptr());
  }
  return machine_->evaluate(step, raw);
}

bool Interpreter::has_escaped_closures() const {
  return machine_->live_closures.use_count() > 1;
}

}  // namespace chunkwise
