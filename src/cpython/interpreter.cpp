#include "cpython/interpreter.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>

#include <map>

#include "cpython/guarded.h"
#include "cpython/objects.h"
#include "cpython/package_calls.h"
#include "cpython/routine.h"
#include "cpython/row_reader.h"
#include "program/packages.h"
#include "runtime/progress.h"

namespace chunkwise {
namespace {

using Arguments = std::span<PyObject* const>;
using ArgumentList = absl::InlinedVector<PyObject*, 8>;

// Carries a kStop, or a C++ exception, through CPython's own frames, such as sorted()'s.
py::handle interruption() {
  static const py::handle kType =
      for_ever(checked(PyErr_NewException("chunkwise.Stop", PyExc_BaseException, nullptr)));
  return kType;
}

PyObject* raise(PyObject* type, const char* message) {
  PyErr_SetString(type, message);
  return nullptr;
}

PyObject* stop() {
  PyErr_SetNone(interruption().ptr());
  return nullptr;
}

// Negative if it raised.
int truth_of(PyObject* object) {
  if (object == Py_True || object == Py_False) return object == Py_True ? 1 : 0;
  return object == nullptr ? -1 : PyObject_IsTrue(object);
}

// Null unless it is there, in a plain tuple or list.
PyObject* item_at(const Slot& container, const Slot& index) {
  PyObject* const items = container.pointer();
  int64_t position = 0;
  if (items == nullptr || !(PyTuple_CheckExact(items) || PyList_CheckExact(items)) ||
      !index.read(position)) {
    return nullptr;
  }
  if (position < 0) position += Py_SIZE(items);
  return position >= 0 && position < Py_SIZE(items) ? PySequence_Fast_GET_ITEM(items, position)
                                                    : nullptr;
}

// A rebuilt class lacks what the front end inlines, so the real one may have the attribute.
bool may_lack_member(py::handle error, std::span<const py::object> rebuilt) {
  if (rebuilt.empty() || !PyErr_GivenExceptionMatches(error.ptr(), PyExc_AttributeError))
    return false;
  const py::object owner = py::getattr(error, "obj", py::none());
  return std::ranges::any_of(rebuilt, [&](py::handle type) { return type.is(owner.get_type()); });
}

// A piece has a built-in function in place of each of the job's, and a message may name its type.
bool may_name_function(py::handle error) {
  if (!py::isinstance(error, PyExc_TypeError) && !py::isinstance(error, PyExc_AttributeError))
    return false;
  const py::tuple arguments = error.attr("args");
  return arguments.size() == 1 && PyUnicode_CheckExact(arguments[0].ptr()) &&
         arguments[0].contains(PyCFunction_Type.tp_name);
}

// Takes the pending exception, unless it is of none of the `types`.
PyObject* catch_exception(std::span<const Register> types, const Slot* frame,
                          std::span<const py::object> rebuilt) {
  // Only an Exception is the job's own; these two also depend on where the code runs.
  const auto is = [](PyObject* type) { return PyErr_ExceptionMatches(type) != 0; };
  if (!is(PyExc_Exception) || is(PyExc_MemoryError) || is(PyExc_RecursionError) ||
      std::ranges::none_of(types, [&](Register type) { return is(frame[type].pointer()); })) {
    return nullptr;
  }
  py::error_already_set error;
  if (may_lack_member(error.value(), rebuilt) || may_name_function(error.value()))
    return error.restore(), nullptr;
  return error.value().inc_ref().ptr();
}

}  // namespace

class Interpreter::Machine : public std::enable_shared_from_this<Machine> {
 public:
  Machine(const Program& program, Definitions& definitions, std::vector<py::object>& variables,
          Emit emit)
      : reader(program, definitions),
        program_(program),
        definitions_(definitions),
        variables_(variables),
        emit_(std::move(emit)),
        routines_(program.functions.size()),
        keeps_identity_(tests_identity(program)),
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
    throw_failure();
  }

  void run_rows(size_t& row, size_t end) {
    const bool finished = enter([&] {
      Routine& body = routine_of(program_.body);
      Slot result;
      const absl::Cleanup drop = [&] { result.clear(); };
      for (; row < end; ++row) {
        turns_ = 0;
        reader.set_row(row);
        if (!run(body, enter_frame(body), result)) return false;
        note_progress();
      }
      return true;
    });
    if (!finished) throw_failure();
  }

  py::object evaluate(const Step& step, Arguments arguments) {
    turns_ = 0;
    if (must_stop(step, arguments)) throw StopRequested{};
    if (packages_are_loaded && involves_package(step, arguments))
      return checked(run_package_step(step, arguments));
    return checked(apply(step, arguments.data(), definitions_));
  }

  bool must_stop(const Step& step, Arguments arguments) const {
    return (bounded && is_too_much_work(step.growth, arguments)) ||
           turns_complex(step.growth, arguments);
  }

  std::span<const py::object> variables() const { return variables_; }

  RowReader reader;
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

  [[noreturn]] void throw_failure() {
    if (PyErr_ExceptionMatches(interruption().ptr()) == 0) throw py::error_already_set();
    PyErr_Clear();
    if (thrown_) std::rethrow_exception(std::exchange(thrown_, nullptr));
    throw StopRequested{};
  }

  // Counts one turn of a loop, or one call.
  bool is_spent() { return bounded && ++turns_ > kMaxWorkPerRecord; }

  Routine& routine_of(FunctionIndex function) {
    std::unique_ptr<Routine>& routine = routines_[function];
    if (!routine) routine = std::make_unique<Routine>(program_.functions[function], definitions_);
    return *routine;
  }

  Slot* enter_frame(Routine& routine) {
    if (!routine.holds_objects()) holding_.push_back(&routine);
    return routine.enter();
  }

  // For a call from outside. `work` returns false if it raised, and so does this. Never throws.
  template <class Work>
  bool enter(Work work) {
    if (Py_EnterRecursiveCall("") != 0) return false;
    ++entries_;
    bool finished = false;
    try {
      finished = work();
    } catch (...) {
      thrown_ = std::current_exception();
      stop();
    }
    for (; entries_ == 1 && !holding_.empty(); holding_.pop_back()) {
      holding_.back()->release();
    }
    --entries_;
    Py_LeaveRecursiveCall();
    return finished;
  }

  // Returns a new reference, or null if it raised. Never throws.
  PyObject* invoke(FunctionIndex index, std::span<PyObject* const> arguments) {
    const Function& function = program_.functions[index];
    // The job's own function may have defaults, so only the driver can tell whether this raises.
    if (arguments.size() != function.captures + function.parameters || is_spent()) return stop();
    Slot result;
    const bool finished = enter([&] {
      Routine& routine = routine_of(index);
      Slot* const frame = enter_frame(routine);
      for (size_t i = 0; i < arguments.size(); ++i)
        frame[i].share(arguments[i]);
      return run(routine, frame, result);
    });
    PyObject* const object = finished ? Py_XNewRef(result.object()) : nullptr;
    result.clear();
    return object;
  }

  // A call within the program, whose numbers need no objects.
  bool call_function(const Step& step, Slot* caller, Slot& result) {
    const Function& function = program_.functions[step.index];
    if (step.arguments.size() != function.captures + function.parameters) {
      return invoke(step.index, ArgumentList(step.arguments.size())) != nullptr;
    }
    if (is_spent()) return stop() != nullptr;
    Routine& routine = routine_of(step.index);
    Slot* const frame = enter_frame(routine);
    Slot* parameter = frame;
    const auto pass = [&](Register source) {
      return parameter++->copy(caller[source], keeps_identity_);
    };
    if (!std::ranges::all_of(step.arguments, pass) || Py_EnterRecursiveCall("") != 0) {
      return routine.leave(), false;
    }
    const absl::Cleanup leave = Py_LeaveRecursiveCall;
    return run(routine, frame, result);
  }

  // Leaves the frame, which has been entered. False if it raised.
  bool run(Routine& routine, Slot* const frame, Slot& returned) {
    const absl::Cleanup leave = [&] { routine.leave(); };
    const Word* const words = routine.words();
    for (const Word* next = words;;) {
      const Word& word = *next++;
      const auto compute = [&](Arithmetic arithmetic) __attribute__((always_inline)) {
        return frame[word.result].compute(arithmetic, frame[word.left], frame[word.right]);
      };
      // What the word gives, as a new reference; null if it raised.
      PyObject* made = nullptr;
      bool holds = false;
      switch (word.code) {
        case Code::kField:
          reader.read_field(word.left, frame[word.result]);
          continue;
        case Code::kLoad:
          made = Py_XNewRef(variables_[word.left].ptr())
                     ?: raise(PyExc_UnboundLocalError, "a variable is read before it has a value");
          break;
        case Code::kMove:
          if (frame[word.result].copy(frame[word.left], keeps_identity_)) continue;
          break;
        case Code::kGetItem:
          made = Py_XNewRef(item_at(frame[word.left], frame[word.right]))
                     ?: run_step(*word.step, frame);
          break;
        case Code::kCallFunction:
          if (call_function(*word.step, frame, frame[word.result])) continue;
          break;
        case Code::kAdd:
          if (compute(Arithmetic::kAdd)) continue;
          made = run_step(*word.step, frame);
          break;
        case Code::kSubtract:
          if (compute(Arithmetic::kSubtract)) continue;
          made = run_step(*word.step, frame);
          break;
        case Code::kMultiply:
          if (compute(Arithmetic::kMultiply)) continue;
          made = run_step(*word.step, frame);
          break;
        case Code::kArithmetic:
          if (compute(word.arithmetic)) continue;
          [[fallthrough]];
        case Code::kStep:
          made = run_step(*word.step, frame);
          break;
        case Code::kCompare:
          made = Slot::compare(word.arithmetic, frame[word.left], frame[word.right], holds)
                     ? Py_NewRef(holds ? Py_True : Py_False)
                     : run_step(*word.step, frame);
          break;
        case Code::kCompareAndJump:
          if (!Slot::compare(word.arithmetic, frame[word.left], frame[word.right], holds)) {
            PyObject* const outcome = run_step(*word.step, frame);
            const int truth = truth_of(outcome);
            Py_XDECREF(outcome);
            if (truth < 0) break;
            holds = truth != 0;
          }
          if (!holds) next = words + word.target;
          continue;
        case Code::kJump:
          next = words + word.target;
          continue;
        case Code::kJumpUnless: {
          const int truth = truth_of(frame[word.left].object());
          if (truth < 0) break;
          if (truth == 0) next = words + word.target;
          continue;
        }
        case Code::kTurn:
          if (!is_spent()) continue;
          stop();
          break;
        case Code::kIterate:
          if (PyObject* const items = frame[word.left].object()) made = PyObject_GetIter(items);
          break;
        case Code::kNext:
          made = PyIter_Next(frame[word.left].pointer());
          if (made != nullptr || PyErr_Occurred() != nullptr) break;
          next = words + word.target;
          continue;
        case Code::kCatch:
          made = catch_exception(word.step->arguments, frame,
                                 bounded ? definitions_.classes : std::span<const py::object>());
          break;
        case Code::kReturn:
          if (returned.copy(frame[word.left], keeps_identity_)) return true;
          break;
        default:
          __builtin_unreachable();
      }
      if (made != nullptr) [[likely]] {
        frame[word.result].take(made);
      } else if (word.handler != Word::kNowhere) {
        next = words + word.handler;
      } else {
        return false;
      }
    }
  }

  // Returns a new reference, or null if it raised.
  [[gnu::noinline]] PyObject* run_step(const Step& step, Slot* frame) {
    std::array<PyObject*, 8> few;  // NOLINT: filled below.
    const size_t count = step.arguments.size();
    const auto many = count > few.size() ? std::make_unique<PyObject*[]>(count) : nullptr;
    PyObject** const arguments = many ? many.get() : few.data();
    for (size_t i = 0; i < count; ++i) {
      arguments[i] = frame[step.arguments[i]].object();
      if (arguments[i] == nullptr) return nullptr;
    }
    if (step.op == Op::kEmit) {
      emit_(step.index, {arguments, count});
      return Py_NewRef(Py_None);
    }
    if (step.needs_machine) return run_own_step(step, {arguments, count}).release().ptr();
    if (step.growth != Growth::kNone && must_stop(step, {arguments, count})) return stop();
    if (step.op == Op::kSetAttribute && bounded && !is_instance(arguments[0])) return stop();
    if (packages_are_loaded && involves_package(step, {arguments, count}) &&
        !adds_to_set(step, {arguments, count})) {
      return run_package_step(step, {arguments, count});
    }
    if (definitions_.arrivals == nullptr || !adds_to_set(step, {arguments, count})) {
      return apply(step, arguments, definitions_);
    }
    const Py_ssize_t members = PySet_GET_SIZE(arguments[0]);
    PyObject* const result = apply(step, arguments, definitions_);
    if (result != nullptr && PySet_GET_SIZE(arguments[0]) > members) {
      definitions_.arrivals->note(arguments[0], arguments[1]);
    }
    return result;
  }

  // Of one of the job's classes. The analysis takes nothing else to keep an attribute.
  bool is_instance(py::handle object) const {
    return std::ranges::any_of(definitions_.classes, [&](py::handle type) {
      return type.is(py::type::handle_of(object));
    });
  }

  PyObject* run_package_step(const Step& step, Arguments arguments) {
    PyObject* const result = apply_to_package(step, arguments, definitions_, bounded);
    return result != nullptr || PyErr_Occurred() != nullptr ? result : stop();
  }

  // Null if it raised.
  [[gnu::noinline]] py::object run_own_step(const Step& step, Arguments arguments) {
    switch (step.op) {
      case Op::kRecord:
        return reader.record();
      case Op::kMakeRecord: {
        const Schema& schema = program_.record_schema();
        std::vector<Value> fields(schema.columns.size());
        size_t next = 0;
        for (const py::handle name : step.keywords) {
          fields[schema.index_of(name.cast<std::string>())] =
              to_value(arguments[next++], definitions_);
        }
        return to_python(Value::of_items(Kind::kRecord, std::move(fields)), definitions_);
      }
      case Op::kUnbox: {
        const auto bytes = py::handle(arguments[0]).cast<std::string_view>();
        const Box& box = program_.boxes[step.index];
        if (!box.is_only_read) return to_python(box.open(bytes), definitions_);
        auto& [last, value] = opened_[step.index];
        if (!last || !last.equal(py::handle(arguments[0]))) {
          value = to_python(box.open(bytes), definitions_);
          last = py::reinterpret_borrow<py::object>(arguments[0]);
        }
        return value;
      }
      case Op::kStore:
        variables_[step.index] =
            py::reinterpret_borrow<py::object>(arguments.empty() ? nullptr : arguments[0]);
        return py::none();
      case Op::kIsBound:
        return py::bool_(static_cast<bool>(variables_[step.index]));
      case Op::kMakeFunction: {
        py::list captures;
        for (PyObject* capture : arguments) {
          captures.append(capture);
        }
        return make_closure(step.index, captures);
      }
      case Op::kAddAll:
        return add_all(arguments.size() == 2 ? arguments[0] : nullptr, arguments.back());
      case Op::kRaise:
        if (PyExceptionClass_Check(arguments[0])) {
          PyErr_SetNone(arguments[0]);
        } else if (PyExceptionInstance_Check(arguments[0])) {
          PyErr_SetObject(PyExceptionInstance_Class(arguments[0]), arguments[0]);
        } else {
          raise(PyExc_TypeError, "exceptions must derive from BaseException");
        }
        return {};
      default:
        stop();
        return {};
    }
  }

  static bool adds_to_set(const Step& step, Arguments arguments) {
    return step.op == Op::kCallMethod && arguments.size() == 2 && PySet_CheckExact(arguments[0]) &&
           PyUnicode_CompareWithASCIIString(step.object.ptr(), "add") == 0;
  }

  static PyObject* call_closure(PyObject* self, PyObject* const* given, Py_ssize_t count) {
    const auto& closure = *static_cast<Closure*>(PyCapsule_GetPointer(self, nullptr));
    const auto machine = closure.machine.lock();
    if (!machine) return PyErr_Format(interruption().ptr(), "a function outlived its pass");
    return guarded([&] {
      ArgumentList arguments;
      for (const py::handle capture : closure.captures) {
        arguments.push_back(capture.ptr());
      }
      arguments.insert(arguments.end(), given, given + count);
      return py::reinterpret_steal<py::object>(machine->invoke(closure.function, arguments));
    });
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
    if (const auto made = live_.find(function); made != live_.end()) return made->second;
    const bool is_live = program_.functions[function].is_live;
    const py::capsule closure(new Closure{weak_from_this(), static_cast<FunctionIndex>(function),
                                          std::move(captures), is_live ? nullptr : live_closures},
                              [](void* pointer) { delete static_cast<Closure*>(pointer); });
    py::object made = checked(PyCFunction_New(&method, closure.ptr()));
    if (is_live) live_[function] = made;
    return made;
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
  std::map<uint32_t, std::pair<py::object, py::object>>
      opened_;  // By box: its last bytes and value.
  std::vector<py::object>& variables_;
  Emit emit_;
  std::vector<std::unique_ptr<Routine>> routines_;
  std::map<uint64_t, py::object> live_;  // The one object of each live function, in a worker.
  const bool keeps_identity_;
  decltype(Definitions::make_function) outer_make_;
  decltype(Definitions::read_function) outer_read_;
  std::exception_ptr thrown_;
  std::vector<Routine*> holding_;  // Those whose frames hold objects.
  int entries_ = 0;                // Calls from outside that are running.
  int64_t turns_ = 0;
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
  machine_->reader.set_batch(batch);
}

void Interpreter::run_rows(size_t& row, size_t end) {
  machine_->run_rows(row, end);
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

py::object Interpreter::evaluate(const Step& step, std::span<const py::object> arguments) {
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
