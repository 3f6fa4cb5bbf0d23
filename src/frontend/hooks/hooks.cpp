// The functions that rewrite.h calls.
#include "frontend/hooks/hooks.h"

#include <algorithm>
#include <array>

#include "base/error.h"
#include "cpython/convert.h"
#include "cpython/internals.h"
#include "cpython/nans.h"
#include "cpython/scalars.h"
#include "frontend/classes.h"
#include "frontend/demands/algebra.h"
#include "frontend/demands/by_position.h"
#include "frontend/demands/ranks.h"
#include "frontend/demands/spread.h"
#include "frontend/hooks/as_method.h"
#include "frontend/hooks/key_order.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/positions.h"
#include "frontend/hooks/questions.h"
#include "frontend/hooks/scoring.h"
#include "frontend/hooks/shell.h"
#include "frontend/hooks/table_object.h"
#include "frontend/hooks/texts.h"
#include "frontend/hooks/wrappers.h"
#include "frontend/place.h"
#include "frontend/remote/arrays.h"
#include "frontend/remote/hooks.h"
#include "frontend/scoped.h"
#include "frontend/source/rare_features.h"
#include "frontend/text_of.h"
#include "frontend/uses/sequence_uses.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

using Stack = std::span<PyObject* const>;

PyObject* hook_loop(PyObject* /*module*/, PyObject* const* arguments, Py_ssize_t count) {
  return for_python([&] {
    static uint64_t serial = 0;
    CW_CHECK(count == 2);
    const py::object given = opened_if_own(arguments[1]);
    auto iterable = py::reinterpret_borrow<py::object>(without_shell(given.ptr()));
    if (given.ptr() == arguments[1] && !draws_on_table(iterable)) return iterable;
    // The pass that comes next may last until the job's timeout.
    if (running() != nullptr) current_run().assumptions.check_for_waiting_lines();
    return NativeType<LoopLink>::make(
        {py::iter(iterable), PyLong_AsSize_t(arguments[0]), ++serial, review_of_items()});
  });
}

PyObject* hook_offer(PyObject* /*module*/, PyObject* iterable) {
  return for_python([&]() -> py::object {
    TableRun& run = current_run();
    run.offered = opened_if_own(iterable);
    return py::bool_(draws_on_table(run.offered) && !run.banned.contains(kComprehensions));
  });
}

PyObject* hook_take(PyObject* /*module*/, PyObject* /*nothing*/) {
  return for_python([] { return std::move(current_run().offered); });
}

// Whether a pass hands back an equal object in place of this one.
bool is_copied(py::handle object) {
  if (PyTuple_Check(object.ptr()) || PyFrozenSet_Check(object.ptr())) return true;
  const py::handle type = py::type::handle_of(object);
  if (!is_job_class(type)) return scalar_to_value(object).bound() || is_rebuilt(object);
  const py::object options = py::getattr(type, "__dataclass_params__", py::none());
  return !options.is_none() && bool(py::bool_(options.attr("frozen")));
}

// A record is made anew each time that it is read, and is known by its key.
bool is_record(py::handle object) {
  return std::string_view(Py_TYPE(object.ptr())->tp_name) == "chunkwise.Record";
}

// Each read of a record makes its fields anew, with or without passes, unless the job runs as plain
// Python.
bool is_made_anew(py::handle object) {
  return PyUnicode_CheckExact(object.ptr()) || scalar_to_value(object).kind() > Kind::kBool;
}

void doubt_identity(py::handle object, std::string_view question) {
  if (is_made_anew(object)) {
    note_rare_feature(question, PyFrame_GetLineNumber(PyEval_GetFrame()), true);
  }
  if (current_run().may_hold_copies) give_up_model(kCopies);
}

PyObject* hook_id(PyObject* /*module*/, PyObject* object) {
  return for_python([&] {
    if (!is_record(object)) doubt_identity(object, "id");
    // Two tables may have equal records.
    const py::tuple key = py::make_tuple(py::type::handle_of(object), py::handle(object));
    PyObject* first = is_record(object)
                          ? PyDict_SetDefault(current_run().identified.ptr(), key.ptr(), object)
                          : object;
    return checked(first != nullptr ? PyLong_FromVoidPtr(first) : nullptr);
  });
}

// A view that has been made real is the same object as what was made, which a call may give back.
py::handle unless_made_real(PyObject* object) {
  if (!NativeType<StandInView>::is(object)) return object;
  const py::handle real = NativeType<StandInView>::of(object).real;
  return real ? real : object;
}

PyObject* hook_is(PyObject* /*module*/, PyObject* const* arguments, Py_ssize_t count) {
  return for_python([&]() -> py::object {
    CW_CHECK(count == 2);
    const py::handle left = unless_made_real(arguments[0]);
    const py::handle right = unless_made_real(arguments[1]);
    if (left.is(right) && current_run().has_shared_texts && PyUnicode_CheckExact(left.ptr()))
      give_up_model(kCopies);
    if (left.is(right) || Py_TYPE(left.ptr()) != Py_TYPE(right.ptr())) {
      return py::bool_(left.is(right));
    }
    if (is_record(left)) return py::bool_(left.equal(right));
    const bool may_be_copy = current_run().may_hold_copies ? is_copied(left) : is_made_anew(left);
    if (may_be_copy && ((is_nan(left) && is_nan(right)) ||
                        PyObject_RichCompareBool(left.ptr(), right.ptr(), Py_EQ) != 0)) {
      PyErr_Clear();
      doubt_identity(left, "`is` on equal values");
    }
    return py::bool_(false);
  });
}

// The model of zip reads a count's state by advancing it, so nothing else may hold it.
bool zips_with_own_count(Stack arguments) {
  return std::ranges::any_of(arguments, [](PyObject* argument) {
    return Py_REFCNT(argument) == 1 && Place::is_counter(argument);
  });
}

// A few records at the table's start are read faster than a pass could find them.
bool takes_a_glimpse(Stack arguments) {
  return arguments.size() == 2 && NativeType<Table>::is(arguments[0]) &&
         !is_table_view(arguments[0]) && PyLong_CheckExact(arguments[1]) &&
         py::handle(arguments[1]) <= py::int_(kGlimpseRecords);
}

// Whether its StopIteration may hold what a generator returns. A model's loop swallows that.
bool ends_with_value(py::handle iterator) {
  PyObject* const object = without_shell(iterator.ptr());
  if (NativeType<Stage>::is(object)) return NativeType<Stage>::of(object).drops_result;
  if (!PyGen_Check(object)) return false;
  const Node* const function =
      current_run().source.definition_of(py::handle(object).attr("gi_code"));
  if (function == nullptr || function->kind != Syntax::kFunctionDef) return false;
  bool returns = false;
  walk(*function, [&](const Node& node) {
    const Node* const value = node.kind == Syntax::kReturn ? node.child("value") : nullptr;
    returns |=
        value != nullptr && value->constant.ptr() != Py_None && &node.enclosing_scope() == function;
    return !returns;
  });
  return returns;
}

// One call of a function that may have a model, with an argument that draws on the table.
class HookedCall {
 public:
  HookedCall(py::handle function, Stack arguments, PyObject* names, py::handle held_as)
      : function_(function), held_as_(held_as) {
    name_ = model_name(function, receiver_);
    const bool takes_iterator =
        PyGen_Check(arguments[0]) || NativeType<Stage>::is(without_shell(arguments[0]));
    if ((name_ == Operation::kNext && !takes_iterator) ||
        (name_ == Operation::kItertoolsIslice && takes_a_glimpse(arguments)) ||
        (name_ == Operation::kFunctoolsReduce && arguments.size() > 1 &&
         Py_TYPE(arguments[1])->tp_iter == nullptr) ||
        (name_ == Operation::kZip && !zips_with_own_count(arguments)) ||
        (name_ == Operation::kNext && arguments.size() == 1 && ends_with_value(arguments[0]))) {
      name_.clear();
    }
    std::tie(arguments_, keywords_) = unpack_call(arguments, names);
  }

  // `use` is what the source does with the result; see rewrite.h.
  py::object run(py::handle use) {
    if (py::object result = run_in_cluster(use)) return result;
    if (use.ptr() != Py_True) fill_what_no_model_reads();
    if (py::object result = run_for_use(use)) return result;
    if (const Model* model = find(name_, receiver_ ? 1 : 0)) {
      // Any other argument, such as a default, may come back to the job.
      const size_t iterables = reads_second_argument(name_.substr(name_.rfind('.') + 1)) ? 2 : 1;
      for (size_t i = 0; i < arguments_.size() && (i < iterables || model->lazy); ++i) {
        arguments_[i] = py::handle(without_shell(py::object(arguments_[i]).ptr()));
      }
      if (receiver_) arguments_.insert(0, receiver_);
      if (model->takes_function) arguments_.insert(0, function_);
      return model->lazy ? start_stage(*model) : consume(*model);
    }
    for (size_t i = 0; i < arguments_.size(); ++i) {
      const py::object argument = arguments_[i];
      if (!is_table_view(argument)) continue;
      arguments_[i] = Table::as_list(argument);
      // It may be the job's own function, under the name of one that only reads.
      if (model_name(function_, receiver_).empty())
        NativeType<Table>::of(argument.ptr()).is_handed_over = true;
    }
    return call_as_method(function_, arguments_, keywords_);
  }

 private:
  // A function that is written in Python may have been given other defaults or code.
  bool may_be_patched() const { return PyFunction_Check(function_.ptr()) && library_is_patched(); }

  const Model* find(const std::string& name, size_t extra) const {
    if (current_run().banned.contains(name)) return nullptr;
    std::vector<std::string> names;
    for (auto entry : keywords_) {
      names.push_back(entry.first.cast<std::string>());
    }
    const Model* model = Models::get().find(name, arguments_.size() + extra, names, Where::kDriver);
    return model != nullptr && may_be_patched() ? nullptr : model;
  }

  // Null unless it is one of the functions that work on collections in the cluster, and knowing the
  // use of its result does not help more.
  py::object run_in_cluster(py::handle use) {
    if (may_be_patched()) return {};
    const py::object source = arguments_[0];
    const bool is_head = PyLong_CheckExact(use.ptr()) &&
                         !current_run().banned.contains(kSortedHead) && !has_summary(source);
    if (const StandIn* const dict = StandIn::of(source);
        dict != nullptr && dict->has_groups() && name_ == Operation::kDict &&
        arguments_.size() == 1 && keywords_.empty() && !held_as_.is_none()) {
      return StandIn::of_groups(function_(dict->original()), dict->name());
    }
    if (is_head || (use.ptr() == Py_Ellipsis && run_for_use(use)) || !draws_on_table(source) ||
        current_run().banned.contains(kStandIns)) {
      return {};
    }
    const std::string result = held_as_.is_none() ? "a list" : held_as_.cast<std::string>();
    py::list arguments = arguments_.attr("copy")();
    arguments[0] = py::handle(without_shell(source.ptr()));
    return faithfully(name_ != Operation::kSorted, [&] {
      return call_in_cluster(find(name_, receiver_ ? 1 : 0) != nullptr ? name_ : "", function_,
                             arguments, keywords_, result);
    });
  }

  void fill_what_no_model_reads() {
    if (const py::object population = arguments_[0]; name_.starts_with("random.") &&
                                                     !NativeType<Table>::is(population.ptr()) &&
                                                     !is_held_list(population)) {
      name_.clear();
    }
    const bool modelled = find(name_, receiver_ ? 1 : 0) != nullptr;
    bool draws = false;
    for (size_t i = 0; i < arguments_.size(); ++i) {
      const py::object argument = arguments_[i];
      if (is_stand_in(argument)) {
        const bool has_key = keywords_.contains("key") || arguments_.size() > 2;
        arguments_[i] = argument_for_model(modelled ? name_ : "", i, argument, has_key);
      }
      draws |= draws_on_table(py::object(arguments_[i])) || NativeType<Table>::is(argument.ptr());
    }
    if (!draws) name_.clear();
  }

  // Null unless knowing the use helps.
  py::object run_for_use(py::handle use) {
    if (arguments_.size() != 1) return {};
    const py::object source = arguments_[0];
    if (use.ptr() == Py_Ellipsis && NativeType<Table>::is(source.ptr())) {
      const bool copies = name_ == Operation::kList && keywords_.empty();
      const bool same = copies || (name_ == Operation::kSorted && is_of_jobs_table(source) &&
                                   keywords_.size() == 1 && keywords_.contains("key") &&
                                   begins_table_key(keywords_["key"]));
      return same ? copy_as_view(source) : py::object();
    }
    const bool cut_short = PyLong_CheckExact(use.ptr()) && use > py::int_(0);
    const Model* model = cut_short && name_ == Operation::kSorted ? find(kSortedHead, 1) : nullptr;
    if (model == nullptr) return {};
    name_ = kSortedHead;
    arguments_.insert(0, use);
    const uint64_t approved = current_run().early_keys_approved;
    py::object head = consume(*model);
    // No nest was reviewed, so nothing is known of how the source treats its items.
    if (current_run().early_keys_approved == approved && !NativeType<Table>::is(source.ptr())) {
      give_up_model(name_);
    }
    return head;
  }

  // The real function checks the arguments at once, as a generator would not.
  py::object start_stage(const Model& model) const {
    const py::list empty;
    py::list harmless;
    for (py::handle argument : arguments_) {
      // Of the same type, in case a message names it.
      const bool is_safe = PyGen_Check(argument.ptr()) || !draws_on_table(argument);
      harmless.append(is_safe ? argument : py::handle(empty));
    }
    const py::object real = function_(*harmless, **keywords_);
    // In the lazy models it is reading ahead that makes errors differ.
    Stage stage{.model = name_, .out_of_step = model.errors_differ};
    stage.drops_result = std::any_of(arguments_.begin(), arguments_.end(), ends_with_value);
    py::list given;
    py::list iterators;
    for (const py::handle argument : arguments_) {
      const bool is_held = streams_entries(argument);
      if (is_held && stage.out_of_step) stage.check = check_of_source(argument, name_);
      // All but chain make their iterators at once, which then notice a change of size.
      const bool starts = is_held && !is_held_list(argument) && name_ != Operation::kItertoolsChain;
      given.append(starts ? py::object(py::iter(argument)) : argument);
      if (PyIter_Check(argument.ptr()) != 0) iterators.append(argument);
    }
    for (const auto [name, value] : keywords_) {
      if (PyIter_Check(value.ptr()) != 0) iterators.append(value);
    }
    stage.reads_iterator = !iterators.empty();
    if (current_run().may_see_closing) stage.sources = iterators;
    stage.generator = model.function(*given, **keywords_);
    return make_shell(py::type::handle_of(real), NativeType<Stage>::make(std::move(stage)));
  }

  py::object consume(const Model& model) const {
    const Scoped held(
        current_run().holding,
        HoldingCall::of(model.function, returns_what_it_gathers(model) ? held_as_ : py::none()));
    return faithfully(model.errors_differ,
                      [&] { return model.function(*arguments_, **keywords_); });
  }

  py::object faithfully(bool errors_differ, const std::function<py::object()>& run_model) const {
    try {
      return run_model();
    } catch (const py::error_already_set& error) {
      const bool gave_up = error.matches(Models::get().helper("Unfaithful"));
      if (job_interrupted() || !(gave_up || errors_differ || betrays_model(error))) throw;
      give_up_model(PyUnicode_Check(function_.ptr()) ? kComprehensions : name_);
    }
  }

  static bool returns_what_it_gathers(const Model& model) {
    static const Names gatherers = {"to_list", "to_set", "to_dict", "to_counter", "from_keys"};
    return gatherers.contains(model.function.attr("__name__").cast<std::string>());
  }

  py::handle function_;
  py::handle held_as_;
  py::object receiver_;
  std::string name_;
  py::list arguments_;
  py::dict keywords_;
};

// Null if the call is to be made as it stands.
py::object zip_neighbours(py::handle zip, Stack arguments) {
  constexpr const char* kName = "<neighbours>";
  const py::handle items = arguments[0];
  PyObject* const rest = without_shell(arguments.back());
  const bool skips_one =
      arguments.size() == 1 ||
      (NativeType<Stage>::is(rest) && NativeType<Stage>::of(rest).model == "itertools.islice");
  if (skips_one && (NativeType<Table>::is(items.ptr()) || is_held_list(items)) &&
      draws_on_table(items) && library_name(zip) == "builtins.zip" &&
      !current_run().banned.contains(kName)) {
    return make_shell(zip,
                      NativeType<Stage>::make({.generator = Models::get().helper("pairwise")(items),
                                               .model = kName,
                                               .check = check_of_source(items, kName)}));
  }
  if (arguments.size() > 1) return {};
  const py::object all = is_table_view(items) ? Table::as_list(items) : real_object(items, "zip()");
  return zip(all, all[checked(PySlice_New(py::int_(1).ptr(), nullptr, nullptr))]);
}

// CPython's own calls of a built-in function do not count towards the recursion limit. Null with
// the error set: the job's own exceptions are too common to unwind C++ for.
py::object call_as_it_stands(PyObject* function, Stack arguments, PyObject* names) {
  const auto call = [&] {
    return PyObject_Vectorcall(function, arguments.data(), arguments.size(), names);
  };
  return py::reinterpret_steal<py::object>(PyCFunction_Check(function) ? call_for_wrapper(call)
                                                                       : call());
}

// list(items), which may be left in the cluster as `name`.
py::object list_of(PyObject* items, py::handle name) {
  return HookedCall(py::type::of(py::list()), {&items, 1}, nullptr, name).run(py::none());
}

PyObject* call_hooked(PyObject* held_as, PyObject* const* all, Py_ssize_t count, PyObject* names) {
  const Stack arguments(all + 2, count - 2);
  const auto involves_table = [](PyObject* argument) {
    return draws_on_table(argument) || NativeType<Table>::is(argument) || is_stand_in(argument);
  };
  const auto again_with = [&](const py::object& argument, Py_ssize_t place) {
    std::vector<PyObject*> with(all,
                                all + count + (names != nullptr ? PyTuple_GET_SIZE(names) : 0));
    with[place] = argument.ptr();
    return py::reinterpret_steal<py::object>(call_hooked(held_as, with.data(), count, names));
  };
  return for_python([&] {
    PyObject* const last = arguments.back();
    if (count <= 4 && wraps_table(last) && only_iterates(all[1], last, count - 3)) {
      if (const py::object iterator = opened_if_own(last); iterator.ptr() != last)
        return again_with(iterator, count - 1);
    }
    if (py::object pairs = PyBytes_Check(all[0]) ? zip_neighbours(all[1], arguments) : py::object())
      return pairs;
    if (py::object result = call_by_position(all[1], arguments, names, PyUnicode_Check(all[0])))
      return result;
    if (const py::object array = array_for(all[1], arguments, names)) return again_with(array, 2);
    if (std::ranges::none_of(arguments, involves_table) || current_run().rare_feature) {
      if (names != nullptr && PyCFunction_Check(all[1]) &&
          PyAnySet_Check(py::getattr(all[1], "__self__", py::none()).ptr())) {
        const auto [positional, keywords] = unpack_call(arguments, names);
        return call_as_method(all[1], positional, keywords);
      }
      return call_as_it_stands(all[1], arguments, names);
    }
    current_run().assumptions.check_for_waiting_lines();
    if (all[1] == reinterpret_cast<PyObject*>(&PyTuple_Type) && count == 3 && names == nullptr) {
      if (NativeType<StandInView>::is(all[2]) && NativeType<StandInView>::of(all[2]).is_tuple)
        return py::reinterpret_borrow<py::object>(all[2]);
      if (held_as != Py_None && draws_on_table(all[2])) return as_tuple(list_of(all[2], held_as));
    }
    try {
      return HookedCall(all[1], arguments, names, held_as).run(all[0]);
    } catch (const py::error_already_set& error) {
      // A model's frames count towards the limit too.
      if (error.matches(PyExc_RecursionError) && !job_interrupted()) {
        note_rare_feature("deep recursion", PyFrame_GetLineNumber(PyEval_GetFrame()), false);
      }
      throw;
    }
  });
}

// The flow has not followed its result, which is therefore real.
PyObject* hook_call(PyObject* /*module*/, PyObject* const* all, Py_ssize_t count, PyObject* names) {
  const auto result = py::reinterpret_steal<py::object>(call_hooked(Py_None, all, count, names));
  return result ? real_object(result, "a use that needs all of it").release().ptr() : nullptr;
}

// `function(*items)`. If `width` is not zero, the result is unpacked to that many targets.
PyObject* hook_starred(PyObject* /*module*/, PyObject* const* all, Py_ssize_t count) {
  return for_python([&] {
    CW_CHECK(count == 3);
    const py::handle function = all[0];
    auto items = py::reinterpret_borrow<py::object>(all[1]);
    const size_t width = PyLong_AsSize_t(all[2]);
    if (width > 0 && function.ptr() == reinterpret_cast<PyObject*>(&PyZip_Type) &&
        draws_on_table(items)) {
      items = list_of(items.ptr(), py::str("the rows for zip()"));
      if (py::object columns = columns_in_cluster(items, width)) return columns;
    }
    if (py::object united = width == 0 ? union_of_all(function, items) : py::object())
      return united;
    return Models::get().helper("call_starred")(function, real_object(items, "a call"));
  });
}

PyObject* hook_hold(PyObject* /*module*/, PyObject* const* all, Py_ssize_t count, PyObject* names) {
  return call_hooked(all[0], all + 1, count - 1, names);
}

}  // namespace

py::object call_with_models(py::handle function, std::span<PyObject* const> arguments) {
  std::vector<PyObject*> all = {Py_None, function.ptr()};
  all.insert(all.end(), arguments.begin(), arguments.end());
  return checked(hook_call(nullptr, all.data(), std::ssize(all), nullptr));
}

py::dict hooked_builtins() {
  static std::array hooks = {method<hook_loop>("<loop>", METH_FASTCALL),
                             method<hook_call>("<call>", METH_FASTCALL | METH_KEYWORDS),
                             method<hook_hold>("<hold>", METH_FASTCALL | METH_KEYWORDS),
                             method<hook_starred>("<starred>", METH_FASTCALL),
                             method<hook_is>("<is>", METH_FASTCALL),
                             method<hook_score>(kScoreHook, METH_FASTCALL),
                             method<hook_id>("id", METH_O),
                             method<hook_offer>("<offer>", METH_O),
                             method<hook_take>("<take>", METH_NOARGS),
                             method<hook_stretch>("<stretch>", METH_FASTCALL)};
  py::dict builtins = py::module_::import("builtins").attr("__dict__").attr("copy")();
  for (PyMethodDef& hook : hooks) {
    builtins[hook.ml_name] = checked(PyCFunction_New(&hook, nullptr));
  }
  add_stand_in_hooks(builtins);
  add_spread_hooks(builtins);
  add_text_hooks(builtins);
  for (const char* collector : {"<list>", "<set>", "<dict>"}) {
    builtins[collector] = collector;
  }
  return builtins;
}

}  // namespace chunkwise
