#include "frontend/remote/followed.h"

#include <algorithm>

#include "cpython/convert.h"
#include "frontend/classes.h"
#include "frontend/hooks/table_object.h"
#include "frontend/place.h"
#include "frontend/remote/attributes.h"
#include "frontend/text_of.h"
#include "frontend/uses/known_names.h"

namespace chunkwise {
namespace {

Callee function_of(PyObject* object, bool is_bound) {
  if (object == nullptr || !PyFunction_Check(object)) return {};
  return {current_run().source.definition_of(PyFunction_GET_CODE(object)), is_bound};
}

// Null unless calling it calls the class's own `__new__` and `__init__`.
PyTypeObject* as_class(py::handle callee) {
  const bool is_class =
      PyType_Check(callee.ptr()) && Py_TYPE(callee.ptr())->tp_call == PyType_Type.tp_call;
  auto* const type = reinterpret_cast<PyTypeObject*>(callee.ptr());
  return is_class && PyType_HasFeature(type, Py_TPFLAGS_HEAPTYPE) ? type : nullptr;
}

// The job's function that alone gets the arguments of a call of `callee`; else none.
Callee function_called(py::handle callee) {
  static PyObject* const constructor = PyUnicode_InternFromString("__init__");
  static PyObject* const call = PyUnicode_InternFromString("__call__");
  PyObject* const raw = callee.ptr();
  if (PyFunction_Check(raw)) return function_of(raw, false);
  if (PyMethod_Check(raw)) return function_of(PyMethod_GET_FUNCTION(raw), true);
  if (PyTypeObject* const type = as_class(callee)) {
    if (type->tp_new != PyBaseObject_Type.tp_new) return {};
    return function_of(_PyType_Lookup(type, constructor), true);
  }
  if (!PyType_HasFeature(Py_TYPE(raw), Py_TPFLAGS_HEAPTYPE) || PyType_Check(raw)) return {};
  return function_of(_PyType_Lookup(Py_TYPE(raw), call), true);
}

// Whether no method or property of a named tuple could be given the tuple itself.
bool has_only_fields(py::handle type) {
  for (const py::handle base : type.attr("__mro__")) {
    if (!is_job_class(base)) continue;
    for (const auto [name, member] : py::dict(base.attr("__dict__"))) {
      if (is_behaviour(member) && (!text_of(name).starts_with('_') ||
                                   function_of(member.ptr(), true).definition != nullptr)) {
        return false;
      }
    }
  }
  return true;
}

// Whether a call of the class runs only what `dataclass` or `namedtuple` wrote for these fields.
bool has_generated_constructor(py::handle type, bool is_tuple,
                               std::span<const FieldOfClass> fields) {
  const PyTypeObject* const raw = as_class(type);
  if (is_tuple ? raw->tp_init != PyBaseObject_Type.tp_init
               : raw->tp_new != PyBaseObject_Type.tp_new)
    return false;
  const py::object constructor = type.attr(is_tuple ? "__new__" : "__init__");
  if (!PyFunction_Check(constructor.ptr())) return false;
  const py::handle code = PyFunction_GET_CODE(constructor.ptr());
  const py::tuple names = code.attr("co_varnames");
  size_t next = 1;
  const auto is_parameter = [&](const FieldOfClass& field) {
    if (!field.by_position) return !field.by_name || names.contains(field.name);
    return next < names.size() && text_of(names[next++]) == field.name;
  };
  return text_of(code.attr("co_filename")) == "<string>" &&
         text_of(code.attr("co_qualname")) ==
             (is_tuple ? "<lambda>" : "__create_fn__.<locals>.__init__") &&
         std::ranges::all_of(fields, is_parameter);
}

// Whether its generated constructor only stores each argument where the flow took it to.
bool only_stores_fields(py::handle type, const Node& call) {
  const JobSource& source = current_run().source;
  const Node* const guess = source.flow().class_followed(call, text_of(type.attr("__name__")));
  if (guess == nullptr || !is_job_class(type) || !why_not_plain(type, source).empty()) return false;
  const bool is_tuple = is_named_tuple(*guess);
  if (kind_of_class(type) != (is_tuple ? ClassKind::kNamedTuple : ClassKind::kDataclass))
    return false;
  const auto is_stored = [&](const FieldOfClass& field, const std::string& name) {
    return field.name == name && (field.by_position || call.child("args") == nullptr);
  };
  const std::vector<FieldOfClass> fields = fields_of(type);
  return std::ranges::equal(fields, source.flow().callees().fields_of(*guess), is_stored) &&
         has_generated_constructor(type, is_tuple, fields) &&
         (is_tuple ? has_only_fields(type) : guard_attributes(type));
}

// Among the calls and attributes that the flow followed a result to, the one that is running.
const Node* running_among(Nodes callers, py::handle frame) {
  const Node* const home = current_run().source.home_of(frame);
  const auto end = end_of_running(frame);
  const auto found = std::ranges::find_if(callers, [&](const Node* each) {
    return std::pair(each->end_line, each->end_column) == end &&
           home_of(each->enclosing_scope()) == home;
  });
  return home != nullptr && found != callers.end() ? *found : nullptr;
}

bool runs(py::handle frame, py::handle code) {
  return code.is(checked(
      reinterpret_cast<PyObject*>(PyFrame_GetCode(reinterpret_cast<PyFrameObject*>(frame.ptr())))));
}

bool runs_cached_property(py::handle frame) {
  static const py::handle getter =
      for_ever(library_object("functools.cached_property").attr("__get__").attr("__code__"));
  return frame && runs(frame, getter);
}

// Whether the frame is about to store a property's value under the function's name, where only the
// flow's attribute shows it.
bool is_caching(py::handle frame, const Node& function) {
  if (!runs_cached_property(frame)) return false;
  const auto local = [&](const char* name) { return Place::in_frame(frame, name)->get(); };
  const py::handle type = py::type::handle_of(local("instance"));
  // Its holders are the instance, that frame and this.
  return text_of(local("self").attr("attrname")) == function.word("name") &&
         local("cache").ref_count() == 3 && is_job_class(type) &&
         why_not_plain(type, current_run().source).empty() &&
         running_among(current_run().source.flow().variables().reads_of(
                           SourceVariable::attribute(function.word("name"))),
                       caller_of(frame)) != nullptr &&
         guard_attributes(type);
}

}  // namespace

bool are_arguments_followed(py::handle callee, uint64_t call) {
  static const py::handle length = for_ever(library_object("builtins.len"));
  if (callee.is(length) || callee.ptr() == reinterpret_cast<PyObject*>(&PyBool_Type)) return true;
  const CollectionFlow& flow = current_run().source.flow();
  const Callee function = function_called(callee);
  return function.definition != nullptr && flow.follows(flow.node_numbered(call), function);
}

bool are_fields_followed(py::handle callee, uint64_t call) {
  return as_class(callee) != nullptr &&
         only_stores_fields(callee, current_run().source.flow().node_numbered(call));
}

bool is_read_followed(py::handle name) {
  const py::object frame = running_frame();
  return frame && is_reading_attribute(frame, name) &&
         current_run().source.home_of(frame) != nullptr;
}

bool is_harmless_reader_running(py::handle object) {
  static const py::handle copier = for_ever(library_object("copy.copy").attr("__code__"));
  const py::object frame = running_frame();
  if (!frame) return false;
  if (runs(frame, copier)) {
    const py::handle type = py::type::handle_of(object);
    return !py::hasattr(type, "__setstate__") && !py::hasattr(type, "__copy__");
  }
  const JobSource& source = current_run().source;
  const Node* const call = running_call(frame, source);
  return call != nullptr && call->at("func").is_name("hasattr") && !has_star(call->list("args")) &&
         call->child("keywords") == nullptr && source.flow().callees().is_builtin(call->at("func"));
}

bool is_cached_property_running() {
  return runs_cached_property(running_frame());
}

// C code between the two frames, such as a cache or `map`, could keep the result or look into it.
bool is_result_followed(py::handle frame) {
  const JobSource& source = current_run().source;
  const Callees& callees = source.flow().callees();
  const Node* const function = source.definition_of(frame.attr("f_code"));
  const py::object caller = caller_of(frame);
  if (function != nullptr && is_cached_property(*function)) return is_caching(caller, *function);
  const Node* const site =
      function != nullptr ? running_among(callees.callers_of(*function), caller) : nullptr;
  if (site == nullptr) return false;
  if (site->kind == Syntax::kAttribute) return !callees.is_passed_around(*function);
  if (is_called_directly(frame)) return true;
  const Node& callee = site->at("func");
  if (callee.kind != Syntax::kName)
    return last_name(callee) == function->word("name") && !callees.is_passed_around(*function);
  const py::object value =
      Place::in_frame(caller, callee.word("id"))
          .value_or(Place::in_dict(caller.attr("f_globals"), callee.word("id")))
          .get();
  return value && function_called(value).definition == function;
}

}  // namespace chunkwise
