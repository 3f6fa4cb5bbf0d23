#include "frontend/hooks/table_object.h"

#include <algorithm>
#include <array>

#include "base/error.h"
#include "base/optimisation.h"
#include "base/probe.h"
#include "base/text.h"
#include "cpython/convert.h"
#include "cpython/nans.h"
#include "cpython/record_dicts.h"
#include "frontend/hooks/endings.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/positions.h"
#include "frontend/hooks/shell.h"
#include "frontend/hooks/texts.h"
#include "frontend/hooks/wrappers.h"
#include "frontend/place.h"
#include "frontend/remote/attributes.h"
#include "frontend/remote/held_entries.h"
#include "frontend/remote/lazy_entries.h"
#include "frontend/remote/stand_in.h"
#include "frontend/scoped.h"
#include "frontend/text_of.h"

namespace chunkwise {
namespace {

constexpr int kMaxPipelineDepth = 24;

std::unique_ptr<TableRun>& the_run() {
  static auto& run = *new std::unique_ptr<TableRun>;
  return run;
}

PyObject* next_record(PyObject* self) {
  return for_python([&] {
    const Scoped looking(splitter_is_looking, true);
    const UnguardedReads own;
    const auto& [stream, check] = NativeType<TableIterator>::of(self);
    if (check) check();
    py::object record = stream ? stream->next(Asker(self)) : py::object();
    if (!record) return record;
    const std::optional<RareFeature>& feature = current_run().rare_feature;
    if (!feature || !feature->sees_identity) return record;
    return checked(
        Py_XNewRef(PyDict_SetDefault(the_run()->identified.ptr(), record.ptr(), record.ptr())));
  });
}

PyObject* iterate_table(PyObject* self) {
  return for_python([&]() -> py::object {
    Table& table = NativeType<Table>::of(self);
    if (!table.iterate) return iterator_over(current_run().open());
    count_loop_over(self);
    return table.items ? py::iter(table.items) : iterate_view(self);
  });
}

Py_ssize_t table_length(PyObject* self) {
  Table& table = NativeType<Table>::of(self);
  if (table.items) return PyList_GET_SIZE(table.items.ptr());
  if (!table.length) {
    table.length = py::reinterpret_steal<py::object>(
        for_python([&] { return Models::get().helper("length")(py::handle(self)); }));
  }
  return table.length ? PyLong_AsSsize_t(table.length.ptr()) : -1;
}

// Whether an index or a slice takes only from the first `size` items.
bool is_within(py::handle index, Py_ssize_t size) {
  const auto fits = [&](py::handle bound) {
    return PyLong_CheckExact(bound.ptr()) && bound >= py::int_(0) && bound < py::int_(size);
  };
  if (!PySlice_Check(index.ptr())) return fits(index);
  const py::object start = index.attr("start");
  return (start.is_none() || fits(start)) && fits(index.attr("stop")) &&
         index.attr("step").is_none();
}

PyObject* table_subscript(PyObject* self, PyObject* index) {
  return for_python([&] {
    Table& table = NativeType<Table>::of(self);
    if (!table.head && !table.items && is_within(index, kGlimpseRecords)) {
      table.head = py::list(library_object("itertools.islice")(py::handle(self), kGlimpseRecords));
    }
    const bool early =
        table.head && !table.items && is_within(index, PyList_GET_SIZE(table.head.ptr()));
    if (!early && !table.items && draws_on_table(self)) {
      if (py::object found = subscript_by_position(self, index)) return found;
    }
    return checked(PyObject_GetItem((early ? table.head : Table::as_list(self)).ptr(), index));
  });
}

PyObject* table_item(PyObject* self, Py_ssize_t index) {
  return table_subscript(self, py::int_(index).ptr());
}

Py_hash_t hash_table(PyObject* self) {
  return PyBaseObject_Type.tp_hash(self);
}

// As a list of its items would. Lengths often decide, so that `txns == []` builds nothing.
PyObject* compare_table(PyObject* self, PyObject* other, int relation) {
  const bool are_tables = NativeType<Table>::is(other);
  if (!are_tables && !PyList_Check(other)) Py_RETURN_NOTIMPLEMENTED;
  return for_python([&]() -> py::object {
    const bool has_own_rule = !are_tables && !PyList_CheckExact(other);
    if ((relation == Py_EQ || relation == Py_NE) && !has_own_rule &&
        (self == other || py::len(self) != py::len(other))) {
      return py::bool_((self == other) == (relation == Py_EQ));
    }
    const py::object items = Table::as_list(self);
    return checked(PyObject_RichCompare(
        items.ptr(), are_tables ? Table::as_list(other).ptr() : other, relation));
  });
}

py::object list_if_table(py::handle value) {
  return NativeType<Table>::is(value.ptr()) ? Table::as_list(value)
                                            : py::reinterpret_borrow<py::object>(value);
}

PyObject* concatenate(PyObject* left, PyObject* right) {
  return for_python([&] {
    const py::object first = list_if_table(left);
    return checked(PyNumber_Add(first.ptr(), list_if_table(right).ptr()));
  });
}

PyObject* add_to_list(PyObject* left, PyObject* right) {
  return PyList_Check(left) ? concatenate(left, right) : Py_NewRef(Py_NotImplemented);
}

PyObject* add_to_list_in_place(PyObject* list, PyObject* other) {
  if (!NativeType<Table>::is(other)) Py_RETURN_NOTIMPLEMENTED;
  return PyList_Type.tp_as_sequence->sq_inplace_concat(list, other);
}

PyObject* repeat_table(PyObject* self, Py_ssize_t times) {
  return for_python([&] { return checked(PySequence_Repeat(Table::as_list(self).ptr(), times)); });
}

PyObject* copy_table(PyObject* self, PyObject* memo) {
  return for_python([&] {
    const py::object items = Table::as_list(self);
    return memo == nullptr ? items.attr("copy")()
                           : library_object("copy.deepcopy")(items, py::handle(memo));
  });
}

// json, pprint and their like write a list otherwise than any other object, so the list's text
// would not do. All the records are needed anyway.
PyObject* represent_table(PyObject* self) {
  if (!the_run()) return PyBaseObject_Type.tp_repr(self);
  return for_python([&] {
    if (!current_run().banned.contains(kTableObjects)) give_up_model(kTableObjects);
    return py::repr(Table::as_list(self));
  });
}

PyObject* format_table(PyObject* self, PyObject* spec) {
  return PyObject_Length(spec) == 0 ? PyObject_Str(self) : PyObject_Format(py::list().ptr(), spec);
}

// No handler of the job's may take this for an error that a list would raise too.
PyObject* refuse(std::string_view change) {
  return for_python([&]() -> py::object {
    throw Error(ErrorCode::kRefused,
                "the job {} a table, which it can only read; use sorted() or list() "
                "to get a list of its records",
                change);
  });
}

PyObject* refuse_change(PyObject* name, PyObject* /*arguments*/, PyObject* /*keywords*/) {
  return refuse(fmt::format("calls `.{}()` on", text_of(name)));
}

int refuse_assignment(PyObject* /*self*/, PyObject* /*index*/, PyObject* /*value*/) {
  refuse("replaces or deletes items of");
  return -1;
}

template <typename Operand>
PyObject* refuse_growth(PyObject* /*self*/, Operand /*operand*/) {
  return refuse("uses += or *= on");
}

PyObject* attribute_of_table(PyObject* self, PyObject* name) {
  const auto is = [&](const char* method) {
    return PyUnicode_CompareWithASCIIString(name, method) == 0;
  };
  const std::array changes = {"sort",   "reverse", "append", "extend",
                              "insert", "pop",     "remove", "clear"};
  if (std::ranges::any_of(changes, is)) {
    static PyMethodDef refusal = method<refuse_change>("change", METH_VARARGS | METH_KEYWORDS);
    return PyCFunction_New(&refusal, name);
  }
  if (!is("index") && !is("count") && !is("copy")) return PyObject_GenericGetAttr(self, name);
  return for_python([&] { return py::getattr(Table::as_list(self), name); });
}

uint64_t ended_loops = 0;

PyObject* next_of_link(PyObject* self) {
  LoopLink& link = NativeType<LoopLink>::of(self);
  const LoopLink* const reader = LoopLink::innermost;
  if (link.sole_reader != 0 && (reader == nullptr || reader->serial != link.sole_reader))
    return for_python([]() -> py::object { give_up_model(kSoleReaders); });
  link.outer = std::exchange(LoopLink::innermost, &link);
  PyObject* item = Py_TYPE(link.iterator.ptr())->tp_iternext(link.iterator.ptr());
  LoopLink::innermost = link.outer;
  if (item == nullptr) ++ended_loops;
  if (item == nullptr || link.review == nullptr || link.is_excused) return item;
  return for_python([&] {
    auto given = py::reinterpret_steal<py::object>(item);
    link.review(given);
    return given;
  });
}

// `yield from` looks here for send, throw and close.
PyObject* attribute_of_link(PyObject* self, PyObject* name) {
  return PyObject_GetAttr(NativeType<LoopLink>::of(self).iterator.ptr(), name);
}

// Most iterators hold their sources for life.
bool lets_go_when_spent(const Stage& stage) {
  return among(stage.model, {"itertools.islice", "itertools.chain", "itertools.chain.from_iterable",
                             "itertools.pairwise", "itertools.batched"});
}

PyObject* next_of_stage(PyObject* self) {
  return for_python([&] {
    Stage& stage = NativeType<Stage>::of(self);
    if (stage.failed) give_up_model(stage.model);
    if (stage.check) stage.check();
    // Between two loops the job may change what has been read ahead.
    if (stage.out_of_step) {
      const uint64_t asker = Asker(self).identity();
      const uint64_t before = std::exchange(stage.asker, asker);
      if (before != 0 && before != asker) give_up_model(stage.model);
    }
    AssumptionLedger& assumptions = current_run().assumptions;
    assumptions.remove(stage.is_ahead);
    const uint64_t ended = ended_loops;
    auto item = py::reinterpret_steal<py::object>(PyIter_Next(stage.generator.ptr()));
    stage.hides_resumption |= ended != ended_loops;
    // If the loop leaves now, CPython's iterator still has the rest of the group.
    if (item && stage.out_of_step && stage.reads_iterator && stage.hides_resumption)
      stage.is_ahead = assumptions.add(stage.model);
    const bool for_loop =
        LoopLink::innermost != nullptr && LoopLink::innermost->iterator.ptr() == self;
    if (stage.out_of_step && PyErr_Occurred() == nullptr && !(for_loop && stage.approved))
      give_up_model(stage.model);
    if (stage.check && PyErr_Occurred() == nullptr) stage.check();
    if (item) return item;
    if (PyErr_Occurred() == nullptr) {
      if (lets_go_when_spent(stage)) stage.sources = {};
      return item;
    }
    stage.failed = true;
    py::error_already_set error;
    if (stage.out_of_step || betrays_model(error)) give_up_model(stage.model);
    throw error;
  });
}

bool is_table(py::handle object) {
  if (!NativeType<Table>::is(object.ptr())) return false;
  const Table& table = NativeType<Table>::of(object.ptr());
  return !table.iterate || !table.items;
}

// The table or a held collection may also be an attribute of `self`, and the table one of `*args`.
bool reads_table(PyObject* object, int& budget);

bool holds_table(py::handle object, int& budget) {
  if (PyTuple_CheckExact(object.ptr()) && PyTuple_GET_SIZE(object.ptr()) < 8) {
    return std::any_of(object.begin(), object.end(), is_table);
  }
  if (!PyType_HasFeature(Py_TYPE(object.ptr()), Py_TPFLAGS_MANAGED_DICT)) return false;
  const py::dict attributes = checked(PyObject_GenericGetDict(object.ptr(), nullptr));
  return std::any_of(attributes.begin(), attributes.end(), [&](auto entry) {
    PyObject* const part = entry.second.ptr();
    const bool may_wrap = Py_TYPE(part)->tp_iter != nullptr && budget > 0 &&
                          PyType_HasFeature(Py_TYPE(part), Py_TPFLAGS_MANAGED_DICT);
    return reads_table(part, budget) || streams_entries(part) ||
           (may_wrap && holds_table(part, --budget));
  });
}

bool reads_table(PyObject* object, int& budget) {
  if (is_table(object) || NativeType<TableIterator>::is(object) ||
      NativeType<LoopLink>::is(object) || NativeType<Stage>::is(without_shell(object))) {
    return true;
  }
  if (!PyGen_CheckExact(object) || --budget < 0) return false;
  return any_variable_of(object, [&](py::handle value) {
    // A generator expression has an iterator for what it loops over, and looks into the rest.
    const auto loops_over = [&] {
      return !py::str("<genexpr>").equal(py::handle(object).attr("__name__"));
    };
    return reads_table(value.ptr(), budget) || holds_table(value, budget) ||
           (streams_entries(value) && loops_over());
  });
}

}  // namespace

TableRun& current_run() {
  if (!the_run()) throw Error(ErrorCode::kRefused, "the table was used after its job ended");
  return *the_run();
}

HoldingCall HoldingCall::of(py::handle model, py::handle name) {
  if (name.is_none()) return {};
  const py::object caller = running_frame();
  return {model.attr("__code__"), caller ? caller : py::none(), name.cast<std::string>()};
}

SoleArguments SoleArguments::of(py::handle function, const py::dict& parameters,
                                const JobSource& source) {
  if (!PyFunction_Check(function.ptr())) return {};
  SoleArguments arguments{source.definition_of(PyFunction_GET_CODE(function.ptr()))};
  for (const auto [name, value] : parameters) {
    if (Py_REFCNT(value.ptr()) == 1) arguments.by_name[name.cast<std::string>()] = value.ptr();
  }
  return arguments;
}

bool SoleArguments::has(const Node& owner, const std::string& name, py::handle value) const {
  const auto given = by_name.find(name);
  return &owner == function && given != by_name.end() && given->second == value.ptr();
}

TableRun* running() {
  return the_run().get();
}

py::object iterator_over(std::unique_ptr<RecordStream> stream) {
  py::object iterator = NativeType<TableIterator>::make({});
  auto& own = NativeType<TableIterator>::of(iterator.ptr()).stream;
  own = std::move(stream);
  current_run().streams.insert(&own);
  return iterator;
}

std::vector<PyType_Slot> Table::slots() {
  // Python asks both operands' number methods before a list's own `+=`, and tells `add_to_list`
  // nothing of which operator it is called for.
  static PyNumberMethods of_lists{.nb_inplace_add = add_to_list_in_place};
  PyList_Type.tp_as_number = &of_lists;
  replace_for_json(
      [](py::handle value) { return checked(for_python([&] { return list_if_table(value); })); });
  static std::array methods = {method<copy_table>("__copy__", METH_NOARGS),
                               method<copy_table>("__deepcopy__", METH_O),
                               method<format_table>("__format__", METH_O), PyMethodDef{}};
  return {{Py_tp_methods, methods.data()},
          slot<iterate_table>(Py_tp_iter),
          slot<table_length>(Py_sq_length),
          slot<table_item>(Py_sq_item),
          slot<table_subscript>(Py_mp_subscript),
          slot<concatenate>(Py_sq_concat),
          slot<add_to_list>(Py_nb_add),
          slot<repeat_table>(Py_sq_repeat),
          slot<refuse_assignment>(Py_mp_ass_subscript),
          slot<refuse_growth<PyObject*>>(Py_sq_inplace_concat),
          slot<refuse_growth<Py_ssize_t>>(Py_sq_inplace_repeat),
          slot<attribute_of_table>(Py_tp_getattro),
          slot<represent_table>(Py_tp_repr),
          slot<compare_table>(Py_tp_richcompare),
          slot<hash_table>(Py_tp_hash)};  // A cached function may be given it.
}

py::object Table::as_list(py::handle table) {
  py::object& items = NativeType<Table>::of(table.ptr()).items;
  if (items) return items;
  forget_positions_in(table);
  items = Models::get().helper("to_list")(table);
  return items;
}

py::object Table::as_argument(py::handle table) {
  return current_run().banned.contains(kTableObjects) ? as_list(table)
                                                      : py::reinterpret_borrow<py::object>(table);
}

void refuse_if_table_is_blamed(const py::error_already_set& error) {
  if (!error.type().is(py::handle(PyExc_TypeError))) return;
  const py::tuple arguments = error.value().attr("args");
  if (arguments.size() != 1 || !py::isinstance<py::str>(arguments[0]) ||
      !arguments[0].contains(Table::kName))
    return;
  throw Error(ErrorCode::kRefused,
              "a table is no list, so the job got: {}. Use list() to get a list of its records",
              text_of(arguments[0].ptr()));
}

std::vector<PyType_Slot> TableIterator::slots() {
  return {slot<PyObject_SelfIter>(Py_tp_iter), slot<next_record>(Py_tp_iternext)};
}

TableIterator::~TableIterator() {
  if (the_run()) the_run()->streams.erase(&stream);
}

std::vector<PyType_Slot> LoopLink::slots() {
  return {slot<PyObject_SelfIter>(Py_tp_iter), slot<next_of_link>(Py_tp_iternext),
          slot<attribute_of_link>(Py_tp_getattro)};
}

std::vector<PyType_Slot> Stage::slots() {
  return {slot<PyObject_SelfIter>(Py_tp_iter), slot<next_of_stage>(Py_tp_iternext)};
}

std::function<void()> check_of_source(py::handle source, std::string model) {
  const auto object = py::reinterpret_borrow<py::object>(source);
  if (NativeType<Table>::is(source.ptr())) {
    return [object, model = std::move(model)] {
      if (NativeType<Table>::of(object.ptr()).is_handed_over) give_up_model(model);
    };
  }
  const StandIn& owner = *stand_in_behind(source);
  auto lazy = std::dynamic_pointer_cast<LazyEntries>(owner.remote());
  if (lazy && (owner.is_written() || !lazy->is_or_became(lazy))) lazy.reset();
  if (!lazy) HeldEntries::of(source);  // So that earlier writes do not count.
  return [object, model = std::move(model), lazy,
          entries = std::weak_ptr(stand_in_behind(source)->remote())] {
    const StandIn* const now = stand_in_behind(object);
    if (now == nullptr || now->is_written() ||
        !(lazy ? lazy->is_or_became(now->remote()) : now->remote() == entries.lock())) {
      give_up_model(model);
    }
  };
}

void give_up_model(std::string name) {
  CW_PROBE("frontend.model_unfaithful");
  throw ModelUnfaithful{std::move(name)};
}

bool betrays_model(const py::error_already_set& error) {
  return current_run().may_see_closing ||
         (error.matches(PyExc_RuntimeError) &&
          py::isinstance(error.value().attr("__cause__"), PyExc_StopIteration));
}

uint64_t Asker::identity() const {
  const LoopLink* link = LoopLink::innermost;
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
  auto frame = running_frame();
  for (const LoopLink* link = LoopLink::innermost; link != nullptr; link = link->outer) {
    if (!nest.empty()) {
      PyObject* iterator = link->iterator.ptr();
      Stage* stage = NativeType<Stage>::is(iterator) ? &NativeType<Stage>::of(iterator) : nullptr;
      if (!is_frame_of(stage != nullptr ? stage->generator.ptr() : iterator, frame)) break;
      if (stage != nullptr && stage->out_of_step) nest.back().out_of_step = stage;
      frame = frame.attr("f_back");
    }
    const Node* function = source.definition_of(frame.attr("f_code"));
    if (function == nullptr) break;
    nest.push_back({frame, &function->tree->nodes.at(link->site)});
  }
  return nest;
}

JobTable::JobTable(Open open, const Schema& schema, const JobSource& source, const Names& banned)
    : object_(NativeType<Table>::make({})) {
  [[maybe_unused]] static const py::handle registered = py::module_::import("collections.abc")
                                                            .attr("Sequence")
                                                            .attr("register")(py::type::of(object_))
                                                            .release();
  // What `match` asks for. Registering sets it only on mutable classes.
  NativeType<Table>::type()->tp_flags |= Py_TPFLAGS_SEQUENCE;
  CW_CHECK(!the_run());
  the_run() = std::make_unique<TableRun>(
      TableRun{std::move(open), schema, source, banned, find_rare_feature(source, banned)});
  the_run()->may_see_closing = may_see_closing(source);
  on_doubt_about_nan([] {
    if (!current_run().may_hold_copies) return true;
    interrupt_job(std::make_exception_ptr(ModelUnfaithful{kCopies}));
    return false;
  });
}

JobTable::~JobTable() {
  on_doubt_about_nan(nullptr);
  forget_positions();
  forget_texts();
  // Ending one may free others, which then take themselves off these lists.
  while (!the_run()->streams.empty()) {
    the_run()->streams.extract(the_run()->streams.begin()).value()->reset();
  }
  while (!the_run()->stand_ins.empty()) {
    the_run()->stand_ins.extract(the_run()->stand_ins.begin()).value()->replace(nullptr);
  }
  const std::unique_ptr<TableRun> ended = std::move(the_run());
  NativeType<Table>::of(object_.ptr()) = {};
}

bool wraps_table(py::handle object) {
  int budget = kMaxPipelineDepth;
  return PyType_HasFeature(Py_TYPE(object.ptr()), Py_TPFLAGS_MANAGED_DICT) &&
         Py_TYPE(object.ptr())->tp_iter != nullptr && holds_table(object, budget) &&
         !(the_run() && the_run()->rare_feature);
}

bool draws_on_table(py::handle object) {
  int budget = kMaxPipelineDepth;
  return (reads_table(object.ptr(), budget) || streams_entries(object)) &&
         !(the_run() && the_run()->rare_feature);
}

}  // namespace chunkwise
