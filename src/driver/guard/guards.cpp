#include "driver/guard/guards.h"

#include <algorithm>
#include <array>
#include <bit>
#include <filesystem>
#include <functional>

#include "base/error.h"
#include "base/text.h"
#include "cpython/convert.h"
#include "cpython/internals.h"
#include "cpython/likeness.h"
#include "cpython/nans.h"
#include "cpython/package_calls.h"
#include "cpython/package_watch.h"
#include "cpython/packages.h"
#include "cpython/record_dicts.h"
#include "cpython/records.h"
#include "driver/guard/callers.h"
#include "driver/guard/dict_iterators.h"
#include "driver/guard/later_library.h"
#include "driver/guard/library_code.h"
#include "driver/guard/opened_files.h"
#include "driver/guard/package_guards.h"
#include "driver/guard/source_lines.h"
#include "driver/guard/system_modules.h"
#include "driver/guard/tripwires.h"
#include "driver/guard/zone_names.h"
#include "driver/support.h"
#include "frontend/client.h"
#include "frontend/interrupt.h"
#include "frontend/source/rare_features.h"
#include "frontend/text_of.h"
#include "frontend/uses/premises.h"

namespace chunkwise {
namespace {

using Test = std::function<bool(const py::args&)>;

constexpr const char* kNetwork = "use the network";
constexpr const char* kMachineCode = "call machine code";
constexpr const char* kEnvironment = "read the environment; pass what it needs as a parameter";

// Python's audit events, by how their names begin. The first match counts.
constexpr std::array<std::pair<std::string_view, const char*>, 29> kEvents = {{
    {"open", kFiles},
    {"os.system", kProcesses},
    {"os.exec", kProcesses},
    {"os.fork", kProcesses},
    {"os.spawn", kProcesses},
    {"os.posix_spawn", kProcesses},
    {"os.kill", kProcesses},
    {"os.", kFiles},
    {"shutil.", kFiles},
    {"glob.", kFiles},
    {"tempfile.", kFiles},
    {"sqlite3.connect", kFiles},
    {"socket.", kNetwork},
    {"urllib.", kNetwork},
    {"http.", kNetwork},
    {"webbrowser.", kNetwork},
    {"subprocess.", kProcesses},
    {"pty.", kProcesses},
    {"_thread.start", kProcesses},
    {"syslog.", kMachine},
    {"ctypes.", kMachineCode},
    {"mmap.", kFiles},
    {"builtins.input", "read input"},
    {"builtins.breakpoint", "stop in a debugger"},
    {"chunkwise.unsent", "use a global whose name it puts together; keep such values in a dict"},
    {kRecordChangeEvent, "change a record; change a copy, as from dict(t)"},
    {kRealDictEvent, "use a record or other mapping where only a real dict will do; give dict(t)"},
    {"sys.settrace", "trace itself"},
    {"sys.setprofile", "profile itself"},
}};

// zoneinfo's accelerator opens its files from C, so no excused module is on the stack.
bool opens_time_zone(std::string_view event, PyObject* arguments) {
  if (event != "open" || !PyUnicode_Check(PyTuple_GET_ITEM(arguments, 0))) return false;
  const auto path = py::repr(PyTuple_GET_ITEM(arguments, 0)).cast<std::string>();
  // An environment has its own, and may have been named through a link. The sandbox knows which.
  return path.starts_with("'/") && path.find("/share/zoneinfo/") != std::string::npos &&
         path.find("..") == std::string::npos;
}

// The machine's is a link. An environment may have a plain file of that name.
bool opens_local_zone(std::string_view event, PyObject* arguments) {
  if (!opens_time_zone(event, arguments)) return false;
  const std::string path = text_of(PyTuple_GET_ITEM(arguments, 0));
  std::error_code ignored;
  return path.ends_with("/localtime") &&
         !is_regular_file(std::filesystem::symlink_status(path, ignored));
}

// To word a SyntaxError, the parser looks for the file that `ast.parse` says its text is from.
// From 3.13 on, `traceback` parses parts of lines.
bool opens_parsed_text(std::string_view event, PyObject* arguments) {
  if (event != "open" || text_of(PyTuple_GET_ITEM(arguments, 0)) != "<unknown>") return false;
  const Caller caller = find_caller();
  return !caller.libraries.empty() && caller.libraries.front() == "ast";
}

// `linecache` would read any file.
bool opens_source(PyObject* arguments) {
  return py::repr(PyTuple_GET_ITEM(arguments, 0)).cast<std::string>().ends_with(".py'");
}

int audit(const char* event, PyObject* arguments, void* /*state*/) {
  const std::string_view name = event;
  if (name == "open" || name == "import") OpenedFiles::note();
  if (among(name, {"exec", "function.__new__", "object.__setattr__", "object.__delattr__"})) {
    const auto noted = py::reinterpret_steal<py::object>(for_python([&]() -> py::object {
      if (name.starts_with("object.") && Py_SIZE(arguments) > 0)
        note_change_to_function(PyTuple_GET_ITEM(arguments, 0));
      if (Py_SIZE(arguments) > 0)
        note_new_code(PyTuple_GET_ITEM(arguments, Py_SIZE(arguments) - 1));
      if (has_packages() && name == "object.__setattr__" && Py_SIZE(arguments) > 0)
        note_special_attribute(PyTuple_GET_ITEM(arguments, 0));
      return py::none();
    }));
    return noted ? 0 : -1;
  }
  if (among(name, {"chunkwise.refuse", kStandInsEvent})) {
    const auto noted = py::reinterpret_steal<py::object>(for_python([&]() -> py::object {
      if (name == kStandInsEvent) {
        require_stand_ins();
      } else if (Py_SIZE(arguments) == 1) {  // From a stand-in of the client's.
        refuse_at(find_caller().line, text_of(PyTuple_GET_ITEM(arguments, 0)));
      }
      return py::none();
    }));
    return noted ? 0 : -1;
  }
  const auto found = std::ranges::find_if(
      kEvents, [&](const auto& entry) { return name.starts_with(entry.first); });
  if (found == kEvents.end() || (name == "sys.settrace" && job_interrupted())) return 0;
  const auto done = py::reinterpret_steal<py::object>(for_python([&]() -> py::object {
    if (opens_parsed_text(name, arguments)) return py::none();
    if (name == "open" && !opens_source(arguments)) {
      const Caller caller = find_caller();
      if (caller.errand == Errand::kSourceLine && !caller.line.empty())
        refuse_at(caller.line, kFiles);
    }
    if (among(name, {"open", "os.listdir", "os.scandir"}) &&
        package_reads_own_file(PyTuple_GET_ITEM(arguments, 0))) {
      return py::none();
    }
    if (name == kRecordChangeEvent) note_change_to_record();
    if (opens_local_zone(name, arguments) && !is_listing_zones()) refuse_for_job(kMachine);
    if (!opens_time_zone(name, arguments)) refuse_for_job(found->second);
    return py::none();
  }));
  return done ? 0 : -1;
}

py::object guarded(const py::object& original, const char* what, Test applies = {}) {
  const py::cpp_function ours([original, what, applies = std::move(applies)](
                                  const py::args& arguments, const py::kwargs& keywords) {
    if (!applies || applies(arguments)) refuse_for_job(what);
    return original(*arguments, **keywords);
  });
  return looking_like(original, ours);
}

void guard(py::handle owner, std::initializer_list<const char*> names, const char* what,
           const Test& applies = {}) {
  for (const char* name : names) {
    const py::object function = guarded(owner.attr(name), what, applies);
    owner.attr(name) =
        PyType_Check(owner.ptr()) ? checked(PyInstanceMethod_New(function.ptr())) : function;
  }
}

// Jobs carry these as defaults, so each stays a class method in C, of the same class as the real
// one.
template <size_t kNumber>
void guard_clock(const char* owner, const char* name) {
  // These classes are immutable from Python.
  auto* const type = reinterpret_cast<PyTypeObject*>(library_object(owner).ptr());
  const auto members = py::reinterpret_borrow<py::dict>(members_of_type(type));
  static const py::handle real = py::object(members[name]).release();
  CW_CHECK(Py_IS_TYPE(real.ptr(), &PyClassMethodDescr_Type));
  const PyCFunctionWithKeywords call = [](PyObject* kind, PyObject* arguments, PyObject* keywords) {
    return for_python([&] {
      refuse_for_job(kClock);
      const py::object bound =
          checked(Py_TYPE(real.ptr())->tp_descr_get(real.ptr(), nullptr, kind));
      return checked(PyObject_Call(bound.ptr(), arguments, keywords));
    });
  };
  static PyMethodDef method{name, std::bit_cast<PyCFunction>(call),
                            METH_CLASS | METH_KEYWORDS | METH_VARARGS,
                            reinterpret_cast<PyMethodDescrObject*>(real.ptr())->d_method->ml_doc};
  members[name] = checked(PyDescr_NewClassMethod(type, &method));
  PyType_Modified(type);
}

void guard_dates() {
  guard_clock<0>("datetime.datetime", "now");
  guard_clock<1>("datetime.datetime", "utcnow");
  guard_clock<2>("datetime.date", "today");
}

// A generator without a seed has instance attributes that hide the methods which draw from it.
void mark_seeded(py::handle generator, bool seeded) {
  static const py::handle refusal = guarded(py::cpp_function([] {}), kRandom).release();
  const py::object attributes = generator.attr("__dict__");
  for (const char* name : {"random", "getrandbits", "getstate"}) {
    attributes.attr("pop")(name, py::none());
    if (!seeded) attributes[name] = refusal;
  }
}

void guard_randomness() {
  const py::module_ random = py::module_::import("random");
  const py::object type = random.attr("Random");
  const py::object shared = random.attr("_inst");
  const auto replace = [&](const char* name, const py::cpp_function& method) {
    type.attr(name) = checked(PyInstanceMethod_New(looking_like(type.attr(name), method).ptr()));
    random.attr(name) = shared.attr(name);
  };
  replace("seed", py::cpp_function(
                      [seed = py::object(type.attr("seed"))](py::handle self, const py::object& a,
                                                             int version) {
                        seed(self, a.is_none() ? py::int_(0) : a, version);
                        mark_seeded(self, !a.is_none());
                      },
                      py::arg("self"), py::arg("a") = py::none(), py::arg("version") = 2));
  replace("setstate", py::cpp_function([setstate = py::object(type.attr("setstate"))](
                                           py::handle self, py::handle state) {
            setstate(self, state);
            mark_seeded(self, true);
          }));
  const Test is_unseeded = [shared](const py::args&) {
    return shared.attr("__dict__").contains("random");
  };
  guard(random, {"random", "getrandbits"}, kRandom, is_unseeded);
  random.attr("getstate") = checked(
      PyMethod_New(guarded(type.attr("getstate"), kRandom, is_unseeded).ptr(), shared.ptr()));
  // Its base class seeds itself from the kernel, in C.
  auto* const base = reinterpret_cast<PyTypeObject*>(library_object("_random.Random").ptr());
  static const initproc real_init = base->tp_init;
  base->tp_init = [](PyObject* self, PyObject* arguments, PyObject* keywords) {
    const auto allowed = py::reinterpret_steal<py::object>(for_python([&]() -> py::object {
      if (Py_SIZE(arguments) == 0 || PyTuple_GET_ITEM(arguments, 0) == Py_None)
        refuse_for_job(kRandom);
      return py::none();
    }));
    return allowed ? real_init(self, arguments, keywords) : -1;
  };
  // Without its accelerator, uuid reads the clock and randomness where they are guarded.
  py::module_::import("sys").attr("modules")["_uuid"] = py::none();
}

std::string not_on_the_cluster(const std::string& module) {
  if (has_packages()) return fmt::format("import {}, which its environment lacks", module);
  return fmt::format(
      "import {}; only the standard library is offered, unless an environment has the package "
      "and the Python client finds the import, or it is unindented. Your own modules are sent by "
      "the Python client, while `chunkwise run` sends one file",
      module);
}

bool is_standard(const std::string& module) {
  // Importing sys here would come back to check_import.
  const py::handle standard = PySys_GetObject("stdlib_module_names");
  return standard.contains(module.substr(0, module.find('.')));
}

// The last finder is asked for what no other has. The library may try its own optional modules.
void guard_missing_modules() {
  const auto find_spec = [](const std::string& module, const py::args&) {
    const Caller caller = find_caller();
    const auto only_imports = [](std::string_view package) {
      return package.find("importlib") != package.npos || among(package, {"pkgutil", "runpy"});
    };
    if (!is_standard(module) && !caller.line.empty() &&
        std::ranges::all_of(caller.libraries, only_imports)) {
      refuse_at(caller.line, not_on_the_cluster(module));
    }
  };
  library_object("sys.meta_path")
      .attr("append")(library_object("types.SimpleNamespace")(py::arg("find_spec") =
                                                                  py::cpp_function(find_spec)));
}

// A job has one thread, so only the clock can end a wait for a lock. Events and queues wait so too.
void guard_locks() {
  auto* const type = reinterpret_cast<PyTypeObject*>(library_object("_thread.LockType").ptr());
  const auto members = py::reinterpret_borrow<py::dict>(members_of_type(type));
  const py::cpp_function acquire(
      [real = py::object(members["acquire"])](py::handle lock, py::handle blocking,
                                              py::handle timeout) {
        if (lock.attr("locked")().cast<bool>() &&
            py::bool_(py::reinterpret_borrow<py::object>(blocking)) &&
            timeout.not_equal(py::int_(0))) {
          refuse_for_job("wait for the clock");
        }
        return real(lock, blocking, timeout);
      },
      py::arg("self"), py::arg("blocking") = true, py::arg("timeout") = -1);
  members["acquire"] =
      checked(PyInstanceMethod_New(looking_like(members["acquire"], acquire).ptr()));
  PyType_Modified(type);
}

void guard_environment() {
  // Arrow asks from Cython, which leaves no frame to show that a package is the caller.
  guard(library_object("os._Environ"), {"__getitem__", "__iter__", "__len__"}, kEnvironment,
        [](const py::args& arguments) {
          return !has_packages() || arguments.size() != 2 ||
                 !text_of(arguments[1]).starts_with("PYARROW_");
        });
}

}  // namespace

void refuse_at(const std::string& place, const std::string& what) {
  if (spoil_package_step()) throw py::value_error(what);
  interrupt_job(
      std::make_exception_ptr(Error(ErrorCode::kRefused, "{}: a job may not {}", place, what)));
  throw py::error_already_set();
}

void refuse_for_job(const std::string& what) {
  const Caller caller = find_caller();
  const bool loads = caller.errand == Errand::kTimeZone || caller.errand == Errand::kSourceLine;
  // No module needs these as it is imported, but a job could put them in the place of what it does.
  const bool imports =
      caller.errand == Errand::kImport && !among(what, {kClock, kRandom, kMachineCode});
  const bool is_for_package = !caller.package.empty() && among(what, {kMachineCode, kEnvironment});
  if (what == kClock && caller.errand == Errand::kUnusedDate) return;
  if (among(what, {kClock, kRandom, kMachine})) spoil_package_step();
  if (caller.line.empty() || imports || is_for_package || (loads && what == kFiles)) return;
  refuse_at(caller.line, what);
}

void check_import(const std::string& module) {
  constexpr std::array<std::string_view, 10> kOutward = {
      "ctypes", "_ctypes", "posix",           "mmap",   "fcntl", "resource",
      "signal", "_random", "multiprocessing", "asyncio"};
  const std::string package = module.substr(0, module.find('.'));
  if (!is_standard(module)) {
    if (!has_packages()) refuse_for_job(not_on_the_cluster(module));
  } else if (std::ranges::count(kOutward, package) > 0) {
    refuse_for_job(fmt::format("import {}, which reaches outside the job", module));
  } else if (among(package, {"array", "marshal", "pickle", "struct", "_pickle", "_struct"})) {
    note_that_bits_may_show();
  }
}

void install_guards() {
  note_frozen_modules();
  if (PY_MINOR_VERSION == 11) make_later_members();
  guard_packages();
  guard_system_modules();
  guard_dates();
  guard_randomness();
  guard_environment();
  guard_missing_modules();
  guard_locks();
  install_source_lines();
  install_tripwires();
  watch_dict_iterators();
  install_zone_names();
  CW_CHECK(PySys_AddAuditHook(audit, nullptr) == 0);
}

void reset_guards(py::handle printed) {
  printed_output = printed.ptr();
  library_object("random._inst.seed")();
  if (!printed) return;
  // It may hold the time of a log record.
  static const py::handle refusal =
      guarded(py::cpp_function([] {}), "read back what it has printed").release();
  for (const char* name : {"getvalue", "read", "readline", "readlines", "seek", "tell"}) {
    printed.attr(name) = refusal;
  }
}

}  // namespace chunkwise
