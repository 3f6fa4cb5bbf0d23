#include "driver/job_world.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <atomic>

#include "base/built_in_support.h"
#include "cpython/convert.h"
#include "cpython/dict_digest.h"
#include "cpython/likeness.h"
#include "cpython/nans.h"
#include "cpython/packages.h"
#include "cpython/set_twins.h"
#include "driver/guard/callers.h"
#include "driver/guard/client_python.h"
#include "driver/guard/dict_iterators.h"
#include "driver/guard/guards.h"
#include "driver/guard/library_looks.h"
#include "driver/guard/new_characters.h"
#include "driver/guard/traces.h"
#include "driver/resident_support.h"
#include "driver/result/results.h"
#include "driver/support.h"
#include "driver/words/parameters.h"
#include "frontend/classes.h"
#include "frontend/client.h"
#include "frontend/hooks/hooks.h"
#include "frontend/hooks/table_object.h"
#include "frontend/hooks/versioned_sum.h"
#include "frontend/interrupt.h"
#include "frontend/memory_alarm.h"
#include "frontend/source/scopes.h"

namespace chunkwise {
namespace {

constexpr Py_ssize_t kMaxPrintedCharacters = 1 << 20;

std::atomic<JobWorld*> running_world = nullptr;

py::object make_import(const py::dict& modules) {
  const py::object real = library_object("builtins.__import__");
  // The real one says what is wrong with its arguments.
  return py::cpp_function([modules, real](const py::args& arguments, const py::kwargs& keywords) {
    const auto given = [&](size_t position, const char* keyword, py::object otherwise) {
      return position < arguments.size() ? py::object(arguments[position])
                                         : keywords.attr("get")(keyword, otherwise);
    };
    const py::object name = given(0, "name", py::none());
    const py::object level = given(4, "level", py::int_(0));
    if (PyUnicode_Check(name.ptr()) && PyIndex_Check(level.ptr()) != 0 &&
        PyNumber_AsSsize_t(level.ptr(), nullptr) == 0 && !modules.contains(name)) {
      check_import(name.cast<std::string>());
      note_import(name.cast<std::string>());
    }
    return real(*arguments, **keywords);
  });
}

uint64_t version_of_builtins() {
  static const py::handle module = py::module_::import("builtins");
  return version_of_dict(PyModule_GetDict(module.ptr()));
}

}  // namespace

JobWorld::JobWorld(const JobRequest& request)
    : request_(request),
      builtins_(hooked_builtins()),
      builtins_version_(version_of_builtins()),
      output_(library_object("io.StringIO")()),
      stdout_(sys_.attr("stdout")),
      stderr_(sys_.attr("stderr")) {
  builtins_["__import__"] = make_import(modules_);
  for (const char* name : {"__import__", "compile", "eval", "id"}) {
    looking_like(library_object("builtins").attr(name), builtins_[name]);
  }
  builtins_["sum"] = sum_of_python(request.python_minor);
  follow_client({.minor = request.python_minor > PY_MINOR_VERSION ? request.python_minor : 0});
  sys_.attr("stdout") = output_;
  sys_.attr("stderr") = output_;
  library_object("decimal.setcontext")(library_object("decimal.DefaultContext"));
  reset_guards(output_);
  free_unused_sentinels();
  running_world = this;
}

JobWorld::~JobWorld() {
  running_world = nullptr;
  printed_output = nullptr;
  on_new_character = OnNewCharacter::kGoOn;
  forget_twins();
  note_sent_dicts({});
  make_real_copies_of_records(false);
  PyObject* loaded = PyImport_GetModuleDict();
  for (auto [name, module] : modules_) {
    PyObject* hidden = PyDict_GetItem(hidden_modules_.ptr(), name.ptr());
    const int status = hidden != nullptr ? PyDict_SetItem(loaded, name.ptr(), hidden)
                                         : PyDict_DelItem(loaded, name.ptr());
    if (status != 0) PyErr_Clear();
  }
  // The importer holds this dict, where the collector cannot see.
  modules_.clear();
  try {
    if (has_resident_support()) restore_resident_support();
  } catch (const std::exception&) {
    note_hidden_change();
  }
  PySys_SetObject("stdout", stdout_.ptr());
  PySys_SetObject("stderr", stderr_.ptr());
  Py_SetRecursionLimit(recursion_limit_);
}

bool JobWorld::has_resident_support() const {
  return request_.support == built_in_support_name();
}

py::object JobWorld::module_named(const std::string& name) {
  if (modules_.contains(name)) return modules_[name.c_str()];
  py::object module = name == kSupportModule && has_resident_support()
                          ? py::reinterpret_borrow<py::object>(resident_support())
                          : checked(PyModule_New(name.c_str()));
  module.attr("__builtins__") = builtins_;
  const py::dict loaded = sys_.attr("modules");
  if (loaded.contains(name)) hidden_modules_[name.c_str()] = loaded[name.c_str()];
  loaded[name.c_str()] = module;
  modules_[name.c_str()] = module;
  if (const size_t dot = name.rfind('.'); dot != std::string::npos) {
    module_named(name.substr(0, dot)).attr(name.c_str() + dot + 1) = module;
  }
  return module;
}

JobWorld::Call JobWorld::rebuild(const JobSource& source) {
  const std::optional<RareFeature>& feature = current_run().rare_feature;
  make_real_copies_of_records(feature && feature->copies_records);
  const bool is_packed = !request_.support.empty();
  // What fails in a client's own statements is no exception of the job's.
  const auto for_client = [&](auto step) {
    try {
      step();
    } catch (const py::error_already_set& error) {
      if (!is_packed || job_interrupted() || error.matches(PyExc_MemoryError)) throw;
      throw not_rebuilt(error);
    }
  };
  std::optional<Support> support;
  const size_t last = request_.sources.size() - 1;
  for_client([&] {
    if (is_packed) support.emplace(request_, module_named(kSupportModule));
    for (size_t i = 0; i < last; ++i) {
      run_unit(source, i);
    }
  });
  const py::dict globals = run_unit(source, last);
  Call call{function(globals), parameters(globals)};
  if (support) for_client([&] { support->check(call.parameters); });
  refuse_looks_at_library(source, modules_, call.parameters,
                          request_.python_minor > PY_MINOR_VERSION);
  if (feature) note_sent_dicts(sent_values(call.parameters));
  const auto is_used = [&](const char* word) { return source.has_word(word); };
  if (has_packages() &&
      std::ranges::any_of(std::array{"copysign", "signbit", "tobytes", "view"}, is_used)) {
    note_that_bits_may_show();
  }
  if (request_.python_minor > PY_MINOR_VERSION) on_new_character = OnNewCharacter::kRefuse;
  return call;
}

py::list JobWorld::sent_values(const py::dict& parameters) const {
  py::list values;
  const auto add = [&](py::handle names) {
    for (const auto [name, value] : py::dict(py::reinterpret_borrow<py::object>(names))) {
      const std::string text = text_of(name);  // Those of Python's own are left out.
      if (!text.starts_with("__") || !text.ends_with("__") || PyFunction_Check(value.ptr())) {
        values.append(value);
      }
    }
  };
  add(parameters);
  if (request_.support.empty()) return values;
  for (const auto [name, module] : modules_) {
    if (text_of(name) != kSupportModule) add(PyModule_GetDict(module.ptr()));
  }
  for (const py::handle value : py::tuple(values)) {
    if (is_job_class(value)) add(value.attr("__dict__"));
  }
  for (const py::handle value : py::tuple(values)) {
    if (!PyFunction_Check(value.ptr())) continue;
    values.append(value.attr("__defaults__"));
    if (const py::handle named = PyFunction_GET_KW_DEFAULTS(value.ptr())) add(named);
  }
  return values;
}

py::dict JobWorld::run_unit(const JobSource& source, size_t index) {
  const std::optional<RareFeature>& feature = current_run().rare_feature;
  const SourceUnit& unit = request_.sources[index];
  const py::dict globals = module_named(unit.module).attr("__dict__");
  const py::object code =
      feature && feature->sees_identity
          ? library_object("builtins.compile")(unit.text, unit.filename, "exec", 0, true)
          : source.code_of(index);
  lines_.add_code(code);
  checked(PyEval_EvalCode(code.ptr(), globals.ptr(), globals.ptr()));
  return globals;
}

py::object JobWorld::function(const py::dict& globals) const {
  const char* name = request_.function.c_str();
  if (globals.contains(name) && PyCallable_Check(globals[name].ptr()) != 0) return globals[name];
  std::vector<std::string> functions;
  for (auto [key, value] : globals) {
    if (PyFunction_Check(value.ptr()) && PyFunction_GET_GLOBALS(value.ptr()) == globals.ptr()) {
      functions.push_back(text_of(key));
    }
  }
  throw Error(ErrorCode::kInvalidInput, "{} has no function named '{}'; it defines {}",
              request_.sources.back().filename, name,
              functions.empty() ? "none" : fmt::to_string(fmt::join(functions, ", ")));
}

py::dict JobWorld::parameters(const py::dict& globals) const {
  py::object given;
  try {
    const py::bytes text(request_.parameters);
    if (request_.parameters.empty() || request_.parameters == "{}") return {};
    const MemoryUse use("its parameters are being read");
    given = request_.parameter_format == ParameterFormat::kPython
                ? library_object("builtins.eval")(text, globals)
                : library_object("json.loads")(text);
  } catch (const py::error_already_set& error) {
    throw Error(ErrorCode::kInvalidInput, "the job's parameters cannot be read: {}",
                text_of(error.value()));
  }
  const auto is_name = [](py::handle key) { return PyUnicode_Check(key.ptr()); };
  if (!PyDict_Check(given.ptr()) || !std::all_of(given.begin(), given.end(), is_name)) {
    throw Error(ErrorCode::kInvalidInput, "the job's parameters must map names to values");
  }
  if (request_.parameter_format == ParameterFormat::kWords) {
    read_words(given, function(globals), request_, current_run().source, current_run().schema);
  }
  return given;
}

void JobWorld::check_builtins() const {
  if (version_of_builtins() != builtins_version_) {
    throw Error(ErrorCode::kRefused, "a job may not {}", kChangeBuiltins);
  }
}

std::string JobWorld::printed() const {
  if (output_.attr("closed").cast<bool>()) return "";
  const py::object text = output_.get_type().attr("getvalue")(output_);
  if (PyUnicode_GET_LENGTH(text.ptr()) <= kMaxPrintedCharacters) return text_of(text);
  return text_of(checked(PyUnicode_Substring(text.ptr(), 0, kMaxPrintedCharacters))) +
         "\n[the rest of what the job printed was dropped]\n";
}

bool JobWorld::is_running() {
  return running_world != nullptr;
}

PrintedLines JobWorld::take_new_lines() {
  if (running_world == nullptr || running() == nullptr || job_interrupted()) return {};
  JobWorld& world = *running_world;
  const py::error_scope pending;
  const Py_ssize_t end = std::min(
      static_cast<Py_ssize_t>(current_run().assumptions.sure_characters()), kMaxPrintedCharacters);
  if (end <= world.looked_at_) return {};
  world.looked_at_ = end;
  // The job may have closed it, or given it methods of its own.
  const auto text = py::reinterpret_steal<py::object>(
      PyObject_CallMethod(reinterpret_cast<PyObject*>(Py_TYPE(world.output_.ptr())), "getvalue",
                          "O", world.output_.ptr()));
  PyErr_Clear();
  const Py_ssize_t last = text ? PyUnicode_FindChar(text.ptr(), '\n', world.taken_, end, -1) : -1;
  if (last < 0) return {};
  PrintedLines lines{world.lines_taken_,
                     text_of(checked(PyUnicode_Substring(text.ptr(), world.taken_, last + 1)))};
  world.taken_ = last + 1;
  world.lines_taken_ += std::ranges::count(lines.text, '\n');
  return lines;
}

void check_parameters(py::handle function, const py::dict& parameters, const JobSource& source) {
  if (!PyFunction_Check(function.ptr())) return;
  const Node* node = source.definition_of(PyFunction_GET_CODE(function.ptr()));
  if (node == nullptr) return;
  const std::string title = text_of(function.attr("__name__"));
  const Signature signature = signature_of(*node);
  if (signature.positional == 0) {
    if (!signature.rest.empty()) return;
    throw Error(ErrorCode::kInvalidInput, "{} must take the table as its first argument", title);
  }
  const std::span<const std::string> names = std::span(signature.names).subspan(1);
  const std::string takes = names.empty() ? "none" : fmt::to_string(fmt::join(names, ", "));
  for (auto entry : parameters) {
    const std::string name = text_of(entry.first);
    if (std::ranges::count(names, name) > 0 || !signature.rest_keywords.empty()) continue;
    throw Error(ErrorCode::kInvalidInput, "{} has no parameter '{}'; it takes {}", title, name,
                takes);
  }
  const Node& arguments = node->at("args");
  for (size_t i = 1; i < signature.names.size(); ++i) {
    const bool optional = i < signature.positional
                              ? i >= signature.positional - arguments.list("defaults").size()
                              : arguments.list("kw_defaults")[i - signature.positional] != nullptr;
    if (optional || parameters.contains(signature.names[i])) continue;
    throw Error(ErrorCode::kInvalidInput, "{} needs a value for its parameter '{}'; it takes {}",
                title, signature.names[i], takes);
  }
}

}  // namespace chunkwise
