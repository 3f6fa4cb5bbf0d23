#include "frontend/hooks.h"

#include <algorithm>
#include <array>
#include <unordered_set>

#include "base/error.h"
#include "base/probe.h"
#include "frontend/models.h"
#include "frontend/native_type.h"
#include "frontend/place.h"

namespace chunkwise {
namespace {

constexpr int kMaxPipelineDepth = 24;

// What lasts for one run of a job.
struct Run {
  JobTable::Open open;
  bool use_models = true;
  std::unordered_set<std::unique_ptr<RecordStream>*> streams;  // Of the living iterators.
  py::object length;
  py::object records;  // All of them, once the job has used an index.
  py::object offered;  // Between <offer> and <take>.
};

std::unique_ptr<Run>& current_run() {
  static auto& run = *new std::unique_ptr<Run>;
  return run;
}

Run& run() {
  if (!current_run()) throw Error(ErrorCode::kRefused, "the table was used after its job ended");
  return *current_run();
}

struct TableIterator {
  static constexpr const char* kName = "chunkwise.table_iterator";

  TableIterator() = default;
  TableIterator(TableIterator&&) = default;
  ~TableIterator() {
    if (current_run()) current_run()->streams.erase(&stream);
  }

  static PyObject* next(PyObject* self) {
    return for_python([&] {
      const auto& stream = NativeType<TableIterator>::of(self).stream;
      return stream ? stream->next(Asker(self)) : py::object();
    });
  }

  static std::vector<PyType_Slot> slots() {
    return {slot(Py_tp_iter, PyObject_SelfIter), slot(Py_tp_iternext, next)};
  }

  std::unique_ptr<RecordStream> stream;
};

struct Table {
  static constexpr const char* kName = "chunkwise.Table";

  static PyObject* iterate(PyObject* /*self*/) {
    return for_python([] {
      py::object iterator = NativeType<TableIterator>::make({});
      auto& stream = NativeType<TableIterator>::of(iterator.ptr()).stream;
      stream = run().open();
      run().streams.insert(&stream);
      return iterator;
    });
  }

  static py::object computed_once(py::object Run::* cache, const char* model, py::handle table) {
    if (!(run().*cache)) run().*cache = Models::get().helper(model)(table);
    return run().*cache;
  }

  static Py_ssize_t length(PyObject* self) {
    const auto count = py::reinterpret_steal<py::object>(
        for_python([&] { return computed_once(&Run::length, "length", self); }));
    return count ? PyLong_AsSsize_t(count.ptr()) : -1;
  }

  static PyObject* subscript(PyObject* self, PyObject* index) {
    return for_python([&] {
      return owned(PyObject_GetItem(computed_once(&Run::records, "to_list", self).ptr(), index));
    });
  }

  static PyObject* item(PyObject* self, Py_ssize_t index) {
    return subscript(self, py::int_(index).ptr());
  }

  static std::vector<PyType_Slot> slots() {
    return {slot(Py_tp_iter, iterate), slot(Py_sq_length, length), slot(Py_sq_item, item),
            slot(Py_mp_subscript, subscript)};
  }
};

// Stands between one run of a for statement and its iterator, to say who is asking.
struct Link {
  static constexpr const char* kName = "chunkwise.loop";
  static inline Link* innermost = nullptr;  // Of those that are waiting for an item.

  static PyObject* next(PyObject* self) {
    Link& link = NativeType<Link>::of(self);
    link.outer = std::exchange(innermost, &link);
    PyObject* item = Py_TYPE(link.iterator.ptr())->tp_iternext(link.iterator.ptr());
    innermost = link.outer;
    return item;
  }

  // `yield from` looks here for send, throw and close.
  static PyObject* attribute(PyObject* self, PyObject* name) {
    return PyObject_GetAttr(NativeType<Link>::of(self).iterator.ptr(), name);
  }

  static std::vector<PyType_Slot> slots() {
    return {slot(Py_tp_iter, PyObject_SelfIter), slot(Py_tp_iternext, next),
            slot(Py_tp_getattro, attribute)};
  }

  py::object iterator;
  size_t site = 0;
  uint64_t serial = 0;
  Link* outer = nullptr;
};

// A generator turns StopIteration into RuntimeError, where what it stands for would not.
bool is_converted_stop(const py::error_already_set& error) {
  return error.matches(PyExc_RuntimeError) &&
         py::isinstance(error.value().attr("__cause__"), PyExc_StopIteration);
}

[[noreturn]] void give_up_models() {
  CW_PROBE("frontend.model_unfaithful");
  throw ModelUnfaithful{};
}

// A lazy model at work. Unlike the real iterator, it cannot go on after an exception.
struct Stage {
  static constexpr const char* kName = "chunkwise.iterator";

  static PyObject* next(PyObject* self) {
    return for_python([&] {
      Stage& stage = NativeType<Stage>::of(self);
      if (stage.failed) give_up_models();
      auto item = py::reinterpret_steal<py::object>(PyIter_Next(stage.generator.ptr()));
      if (item || PyErr_Occurred() == nullptr) return item;
      stage.failed = true;
      py::error_already_set error;
      if (is_converted_stop(error)) give_up_models();
      throw error;
    });
  }

  static std::vector<PyType_Slot> slots() {
    return {slot(Py_tp_iter, PyObject_SelfIter), slot(Py_tp_iternext, next)};
  }

  py::object generator;
  bool failed = false;
};

bool is_table(PyObject* object) {
  return NativeType<Table>::is(object);
}

// The table may also be an attribute of `self`, or one of `*args`.
bool holds_table(py::handle object) {
  if (PyTuple_CheckExact(object.ptr()) && PyTuple_GET_SIZE(object.ptr()) < 8) {
    return std::any_of(object.begin(), object.end(),
                       [](py::handle item) { return is_table(item.ptr()); });
  }
  if (!PyType_HasFeature(Py_TYPE(object.ptr()), Py_TPFLAGS_MANAGED_DICT)) return false;
  const py::dict attributes = owned(PyObject_GenericGetDict(object.ptr(), nullptr));
  return std::any_of(attributes.begin(), attributes.end(),
                     [](auto entry) { return is_table(entry.second.ptr()); });
}

bool reads_table(PyObject* object, int& budget) {
  if (is_table(object) || NativeType<TableIterator>::is(object) || NativeType<Link>::is(object) ||
      NativeType<Stage>::is(object)) {
    return true;
  }
  if (!PyGen_CheckExact(object) || --budget < 0) return false;
  return any_variable_of(object, [&](py::handle value) {
    return reads_table(value.ptr(), budget) || holds_table(value);
  });
}

PyObject* hook_loop(PyObject* /*module*/, PyObject* const* arguments, Py_ssize_t count) {
  return for_python([&] {
    static uint64_t serial = 0;
    CW_CHECK(count == 2);
    auto iterable = py::reinterpret_borrow<py::object>(arguments[1]);
    if (!draws_on_table(iterable)) return iterable;
    return NativeType<Link>::make({py::iter(iterable), PyLong_AsSize_t(arguments[0]), ++serial});
  });
}

PyObject* hook_offer(PyObject* /*module*/, PyObject* iterable) {
  return for_python([&]() -> py::object {
    run().offered = py::reinterpret_borrow<py::object>(iterable);
    return py::bool_(run().use_models && draws_on_table(iterable));
  });
}

PyObject* hook_take(PyObject* /*module*/, PyObject* /*nothing*/) {
  return for_python([] { return std::move(run().offered); });
}

// One call of a function that may have a model.
struct HookedCall {
  py::handle function;
  py::list arguments;
  py::dict keywords;

  // The real function checks the arguments at once, as a generator would not.
  py::object start_stage(const Model& model) const {
    py::list harmless;
    for (py::handle argument : arguments) {
      harmless.append(draws_on_table(argument) ? py::tuple() : argument);
    }
    function(*harmless, **keywords);
    return NativeType<Stage>::make({model.function(*arguments, **keywords)});
  }

  py::object consume(const Model& model) const {
    try {
      return model.function(*arguments, **keywords);
    } catch (const py::error_already_set& error) {
      if (!job_interrupted() && (model.errors_differ || is_converted_stop(error))) give_up_models();
      throw;
    }
  }

  // Null if there is no model.
  py::object run_model() {
    py::object receiver;
    const std::string name = model_name(function, receiver);
    if (receiver) arguments.insert(0, receiver);
    if (name == "builtins.next" && !PyGen_Check(py::object(arguments[0]).ptr()) &&
        !NativeType<Stage>::is(py::object(arguments[0]).ptr())) {
      return {};
    }
    std::vector<std::string> names;
    for (auto entry : keywords) {
      names.push_back(entry.first.cast<std::string>());
    }
    const Model* model = Models::get().find(name, arguments.size(), names);
    if (model == nullptr) return {};
    if (model->takes_function) arguments.insert(0, function);
    return model->lazy ? start_stage(*model) : consume(*model);
  }
};

PyObject* hook_call(PyObject* /*module*/, PyObject* const* all, Py_ssize_t count, PyObject* names) {
  return for_python([&] {
    const std::span<PyObject* const> arguments(all + 1, count - 1);
    const bool modelled = std::ranges::any_of(arguments, draws_on_table) && run().use_models;
    if (modelled) {
      HookedCall call{all[0], py::list(), py::dict()};
      for (PyObject* argument : arguments) {
        call.arguments.append(argument);
      }
      for (Py_ssize_t i = 0; names != nullptr && i < PyTuple_GET_SIZE(names); ++i) {
        call.keywords[PyTuple_GET_ITEM(names, i)] = all[count + i];
      }
      if (py::object result = call.run_model()) return result;
    }
    // Null with the error set: the job's own exceptions are too common to unwind C++ for.
    return py::reinterpret_steal<py::object>(
        PyObject_Vectorcall(all[0], arguments.data(), arguments.size(), names));
  });
}

template <class Function>
PyMethodDef method(const char* name, Function* function, int flags) {
  return {name, reinterpret_cast<PyCFunction>(reinterpret_cast<void*>(function)), flags, nullptr};
}

}  // namespace

uint64_t Asker::identity() const {
  const Link* link = Link::innermost;
  if (link == nullptr || link->iterator.ptr() != iterator_) return 0;
  uint64_t identity = 0;
  for (; link != nullptr; link = link->outer) {
    identity = identity * 0x9E3779B97F4A7C15 + link->serial;
  }
  return identity;
}

Nest Asker::nest(const JobSource& source) const {
  Nest nest;
  if (identity() == 0) return nest;
  auto frame = py::reinterpret_borrow<py::object>(reinterpret_cast<PyObject*>(PyEval_GetFrame()));
  for (const Link* link = Link::innermost; link != nullptr; link = link->outer) {
    if (!nest.empty()) {
      PyObject* iterator = link->iterator.ptr();
      if (NativeType<Stage>::is(iterator))
        iterator = NativeType<Stage>::of(iterator).generator.ptr();
      if (!is_frame_of(iterator, frame)) break;
      frame = frame.attr("f_back");
    }
    const Node* function = source.definition_of(frame.attr("f_code"));
    if (function == nullptr) break;
    nest.push_back({frame, &function->tree->nodes.at(link->site)});
  }
  return nest;
}

JobTable::JobTable(Open open, bool use_models) : object_(NativeType<Table>::make({})) {
  [[maybe_unused]] static const bool registered =
      py::module_::import("collections.abc")
          .attr("Sequence")
          .attr("register")(py::type::handle_of(object_))
          .is_none();
  CW_CHECK(!current_run());
  current_run() = std::make_unique<Run>(Run{std::move(open), use_models});
}

JobTable::~JobTable() {
  const std::unique_ptr<Run> ended = std::move(current_run());
  for (std::unique_ptr<RecordStream>* stream : ended->streams) {
    stream->reset();
  }
}

bool draws_on_table(py::handle object) {
  int budget = kMaxPipelineDepth;
  return reads_table(object.ptr(), budget);
}

py::dict hooked_builtins() {
  static std::array hooks = {method("<loop>", hook_loop, METH_FASTCALL),
                             method("<call>", hook_call, METH_FASTCALL | METH_KEYWORDS),
                             method("<offer>", hook_offer, METH_O),
                             method("<take>", hook_take, METH_NOARGS)};
  py::dict builtins = py::module_::import("builtins").attr("__dict__").attr("copy")();
  for (PyMethodDef& hook : hooks) {
    builtins[hook.ml_name] = owned(PyCFunction_New(&hook, nullptr));
  }
  for (const char* collector : {"<list>", "<set>", "<dict>"}) {
    builtins[collector] = collector;
  }
  return builtins;
}

}  // namespace chunkwise
