#include "driver/guard/system_modules.h"

#include <functional>
#include <map>

#include "base/text.h"
#include "cpython/convert.h"
#include "driver/guard/callers.h"
#include "driver/guard/guards.h"
#include "driver/guard/package_guards.h"
#include "driver/guard/traces.h"
#include "driver/guard/withheld.h"
#include "frontend/interrupt.h"

namespace chunkwise {
namespace {

using Body = std::function<py::object(py::handle real, const py::args&, const py::kwargs&)>;

struct Replacement {
  PyMethodDef definition;
  py::handle real;
  Body body;
};

// Each function is kept for ever, so that its address is not used again.
std::map<PyObject*, Replacement>& replacements() {
  static auto& known = *new std::map<PyObject*, Replacement>;
  return known;
}

PyObject* call_replacement(PyObject* function, PyObject* const* given, size_t flagged,
                           PyObject* names) {
  return for_python([&] {
    const Py_ssize_t count = PyVectorcall_NARGS(flagged);
    const py::args arguments = py::tuple(count);
    const py::kwargs keywords = py::dict();
    for (Py_ssize_t i = 0; i < count; ++i) {
      PyTuple_SET_ITEM(arguments.ptr(), i, Py_NewRef(given[i]));
    }
    for (Py_ssize_t i = 0; names != nullptr && i < PyTuple_GET_SIZE(names); ++i) {
      keywords[PyTuple_GET_ITEM(names, i)] = py::handle(given[count + i]);
    }
    const Replacement& replacement = replacements().at(function);
    return replacement.body(replacement.real, arguments, keywords);
  });
}

void replace(py::handle object, Body body) {
  if (replacements().contains(object.ptr())) return;
  auto* const function = reinterpret_cast<PyCFunctionObject*>(object.inc_ref().ptr());
  Replacement& replacement = replacements()[object.ptr()] = {
      *function->m_ml,
      for_ever(checked(PyCFunction_NewEx(function->m_ml, function->m_self, function->m_module))),
      std::move(body)};
  // CPython has short cuts past `vectorcall` for every other way of taking arguments.
  replacement.definition.ml_flags = METH_NOARGS;
  function->m_ml = &replacement.definition;
  function->vectorcall = call_replacement;
}

// `applies` is null if it always does.
Body refusal(const char* what, bool (*applies)(const py::args&) = nullptr) {
  return [=](py::handle real, const py::args& arguments, const py::kwargs& keywords) {
    if (applies == nullptr || applies(arguments)) refuse_for_job(what);
    return real(*arguments, **keywords);
  };
}

// For a number that the library notes for itself.
Body withholding(const char* what) {
  return [=](py::handle real, const py::args& arguments, const py::kwargs& keywords) {
    const Caller caller = find_caller();
    py::object value = real(*arguments, **keywords);
    if (caller.line.empty()) return value;
    if (!caller.package.empty() && what == kMachine) return value;
    if (caller.errand == Errand::kImport ||
        (!caller.package.empty() && caller.errand != Errand::kLogRecord))
      return withhold(std::move(value), what);
    if (caller.errand != Errand::kLogRecord) refuse_at(caller.line, what);
    withhold_log_attributes();
    return value;
  };
}

// A job has one thread, which the library may know by any number.
py::object thread_number(py::handle /*real*/, const py::args&, const py::kwargs&) {
  if (find_caller().is_direct()) refuse_for_job(kMachine);
  return py::int_(1);
}

// `platform` keeps what it learns, and some modules ask it as they are imported.
py::object system_name(py::handle real, const py::args&, const py::kwargs&) {
  if (find_caller().package.empty()) refuse_for_job(kMachine);
  const py::object names = real();
  return names.get_type()(py::make_tuple(names.attr("sysname"), "", "", "", ""));
}

// `multiprocessing` and `crypt` ask for some as they are imported.
py::object random_bytes(py::handle real, const py::args& arguments, const py::kwargs& keywords) {
  py::object bytes = real(*arguments, **keywords);
  if (find_caller().errand == Errand::kImport || discards_random_bytes())
    return bytes.get_type()(py::len(bytes));
  refuse_for_job(kRandom);
  return bytes;
}

py::object processor_count(py::handle real, const py::args&, const py::kwargs&) {
  if (!find_caller().package.empty()) return py::int_(1);
  refuse_for_job(kMachine);
  return real();
}

Body guard_of_time(std::string_view name) {
  if (among(name, {"mktime", "strptime", "tzset", "get_clock_info"})) return {};
  if (name == "sleep") return refusal("wait for the clock");
  if (name == "strftime") {
    return refusal(kClock, [](const py::args& arguments) { return arguments.size() < 2; });
  }
  if (!among(name, {"gmtime", "localtime", "ctime", "asctime"})) return withholding(kClock);
  return refusal(kClock, [](const py::args& arguments) {
    return arguments.empty() || arguments[0].is_none();
  });
}

Body guard_of_posix(std::string_view name) {
  if (name.starts_with('W') || name.starts_with("_path_") ||
      among(name, {"fspath", "strerror", "major", "minor", "makedev", "register_at_fork",
                   "waitstatus_to_exitcode"})) {
    return {};
  }
  if (name == "getpid") return withholding(kMachine);
  if (name == "uname") return system_name;
  if (name == "cpu_count") return processor_count;
  if (name == "times") return refusal(kClock);
  if (among(name, {"urandom", "getrandom"})) return random_bytes;
  if (among(name, {"_exit", "abort"})) return refusal("end its process");
  for (const char* start : {"system", "exec", "fork", "posix_spawn", "kill", "wait"}) {
    if (name.starts_with(start)) return refusal(kProcesses);
  }
  const bool describes = (name.starts_with("get") && !name.starts_with("getcwd")) ||
                         name.starts_with("sched_") || name.ends_with("conf") ||
                         among(name, {"cpu_count", "confstr", "ctermid", "nice", "umask"});
  if (describes) return refusal(kMachine);
  return refusal(kFiles, [](const py::args& arguments) {
    return arguments.empty() || !package_reads_own_file(arguments[0]);
  });
}

void guard_module(py::handle module);

py::object create_guarded(py::handle real, const py::args& arguments, const py::kwargs& keywords) {
  note_hidden_change();
  py::object module = real(*arguments, **keywords);
  guard_module(module);
  return module;
}

// Of the modules that are loaded before any job. The recursion limit is put back after each.
bool changes_state_in_c(std::string_view module, std::string_view name) {
  if (module == "sys") {
    return name == "addaudithook" || (name.starts_with("set") && name != "setrecursionlimit");
  }
  if (module == "gc") return name.starts_with("set_") || name.ends_with("able");
  if (module == "_codecs") return name.find("register") != name.npos;
  if (module == "_locale") return name.find("textdomain") != name.npos;
  return module == "_signal" ||
         among(name, {"_reset_registry", "register_at_fork", "stack_size", "interrupt_main",
                      "_override_frozen_modules_for_tests", "_fix_co_filename"});
}

py::object leaving_trace(py::handle real, const py::args& arguments, const py::kwargs& keywords) {
  note_hidden_change();
  return real(*arguments, **keywords);
}

// Null for a function that is left as it is.
Body guard_of(std::string_view module, std::string_view name) {
  if (module == "time") return guard_of_time(name);
  if (module == "posix") return guard_of_posix(name);
  if (module == "_imp" && among(name, {"create_builtin", "create_dynamic"})) return create_guarded;
  if (module == "_thread" && name.starts_with("start_")) return refusal(kProcesses);
  if (module == "_thread" && among(name, {"get_ident", "get_native_id"})) return thread_number;
  if (module == "_ssl" && name.starts_with("RAND_")) return refusal(kRandom);
  if (module == "_signal" && among(name, {"alarm", "getitimer", "setitimer", "sigtimedwait"})) {
    return refusal(kClock);
  }
  if (among(module, {"grp", "pwd", "spwd", "resource", "select", "fcntl", "termios", "_tracemalloc",
                     "_posixsubprocess", "_posixshmem"}) ||
      (module == "_socket" && name.starts_with("if_")) ||
      (module == "gc" && among(name, {"get_count", "get_stats"})) ||
      (module == "sys" && among(name, {"getallocatedblocks", "_debugmallocstats"}))) {
    return refusal(kMachine);
  }
  return {};
}

void guard_module(py::handle module) {
  if (!PyModule_Check(module.ptr())) return;
  const std::string owner = checked(PyModule_GetNameObject(module.ptr())).cast<std::string>();
  for (const auto [name, member] :
       py::reinterpret_borrow<py::dict>(PyModule_GetDict(module.ptr()))) {
    if (!PyCFunction_Check(member.ptr()) || PyCFunction_GetSelf(member.ptr()) != module.ptr())
      continue;
    const auto function = name.cast<std::string>();
    if (Body body = guard_of(owner, function)) replace(member, std::move(body));
    if (changes_state_in_c(owner, function)) replace(member, leaving_trace);
  }
}

}  // namespace

void guard_system_modules() {
  for (const py::handle module : py::list(py::handle(PyImport_GetModuleDict()).attr("values")())) {
    guard_module(module);
  }
}

}  // namespace chunkwise
