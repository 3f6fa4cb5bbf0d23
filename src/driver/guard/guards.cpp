#include "driver/guard/guards.h"

#include <algorithm>
#include <array>
#include <functional>

#include "base/error.h"
#include "driver/guard/tripwires.h"
#include "frontend/interrupt.h"

namespace chunkwise {
namespace {

using Test = std::function<bool(const py::args&)>;

constexpr const char* kClock = "read the clock; pass the time as a parameter";
constexpr const char* kRandom =
    "use unseeded randomness; call random.seed(n) or use random.Random(n)";
constexpr const char* kFiles = "use files; pass what it needs as a parameter";
constexpr const char* kNetwork = "use the network";
constexpr const char* kProcesses = "start processes or threads";
constexpr const char* kMachine = "look at the machine that it runs on";

// Python's audit events, by how their names begin. The first match counts.
constexpr std::array<std::pair<std::string_view, const char*>, 24> kEvents = {{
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
    {"builtins.input", "read input"},
    {"builtins.breakpoint", "stop in a debugger"},
    {"sys.settrace", "trace itself"},
    {"sys.setprofile", "profile itself"},
}};

// Modules whose use of files or the clock does not reach the job's answer.
bool is_excused(const std::string& module) {
  return module.starts_with("importlib._bootstrap") || module.starts_with("_frozen_importlib") ||
         module.starts_with("zoneinfo") || module == "linecache" || module == "logging";
}

// "file, line n" of the job's code that is calling; empty if none is, or an excused module is.
std::string calling_line() {
  auto frame = py::reinterpret_borrow<py::object>(reinterpret_cast<PyObject*>(PyEval_GetFrame()));
  for (; frame && !frame.is_none(); frame = frame.attr("f_back")) {
    auto* raw = reinterpret_cast<PyFrameObject*>(frame.ptr());
    const auto module =
        py::str(frame.attr("f_globals").attr("get")("__name__")).cast<std::string>();
    if (is_job_frame(raw) && module != "<chunkwise>") {
      return fmt::format("{}, line {}",
                         frame.attr("f_code").attr("co_filename").cast<std::string>(),
                         PyFrame_GetLineNumber(raw));
    }
    if (is_excused(module)) break;
  }
  return "";
}

// zoneinfo's accelerator opens its files from C, so no excused module is on the stack.
bool opens_time_zone(std::string_view event, PyObject* arguments) {
  if (event != "open" || !PyUnicode_Check(PyTuple_GET_ITEM(arguments, 0))) return false;
  const auto path = py::repr(PyTuple_GET_ITEM(arguments, 0)).cast<std::string>();
  return path.starts_with("'/usr/share/zoneinfo/") && path.find("..") == std::string::npos;
}

int audit(const char* event, PyObject* arguments, void* /*state*/) {
  const std::string_view name = event;
  const auto found = std::ranges::find_if(
      kEvents, [&](const auto& entry) { return name.starts_with(entry.first); });
  if (found == kEvents.end() || (name == "sys.settrace" && job_interrupted())) return 0;
  const auto done = py::reinterpret_steal<py::object>(for_python([&]() -> py::object {
    if (!opens_time_zone(name, arguments)) refuse_for_job(found->second);
    return py::none();
  }));
  return done ? 0 : -1;
}

py::object guarded(py::object original, const char* what, Test applies = {}) {
  return py::cpp_function([original = std::move(original), what, applies = std::move(applies)](
                              const py::args& arguments, const py::kwargs& keywords) {
    if (!applies || applies(arguments)) refuse_for_job(what);
    return original(*arguments, **keywords);
  });
}

void guard(py::handle owner, std::initializer_list<const char*> names, const char* what,
           const Test& applies = {}) {
  for (const char* name : names) {
    const py::object function = guarded(owner.attr(name), what, applies);
    owner.attr(name) =
        PyType_Check(owner.ptr()) ? checked(PyInstanceMethod_New(function.ptr())) : function;
  }
}

void guard_clock() {
  const py::module_ time = py::module_::import("time");
  guard(time,
        {"time", "time_ns", "monotonic", "monotonic_ns", "perf_counter", "perf_counter_ns",
         "process_time", "process_time_ns", "thread_time", "thread_time_ns", "clock_gettime",
         "clock_gettime_ns"},
        kClock);
  guard(time, {"sleep"}, "wait for the clock");
  guard(time, {"gmtime", "localtime", "ctime", "asctime"}, kClock,
        [](const py::args& arguments) { return arguments.empty() || arguments[0].is_none(); });
  guard(time, {"strftime"}, kClock, [](const py::args& arguments) { return arguments.size() < 2; });

  // These classes are immutable from Python.
  const py::module_ module = py::module_::import("datetime");
  for (const auto& [owner, name] :
       {std::pair("datetime", "now"), {"datetime", "utcnow"}, {"date", "today"}}) {
    auto* type = reinterpret_cast<PyTypeObject*>(module.attr(owner).ptr());
    const auto members = py::reinterpret_borrow<py::dict>(type->tp_dict);
    members[name] = checked(PyClassMethod_New(guarded(members[name], kClock).ptr()));
    PyType_Modified(type);
  }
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
    type.attr(name) = checked(PyInstanceMethod_New(method.ptr()));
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
  guard(random, {"random", "getrandbits", "getstate"}, kRandom,
        [shared](const py::args&) { return shared.attr("__dict__").contains("random"); });
  guard(random, {"_urandom"}, kRandom);
  // Without its accelerator, uuid reads the clock and randomness where they are guarded.
  py::module_::import("sys").attr("modules")["_uuid"] = py::none();
}

void guard_system() {
  const py::module_ os = py::module_::import("os");
  guard(os, {"urandom", "getrandom"}, kRandom);
  guard(os, {"times"}, kClock);
  guard(os, {"stat", "lstat", "fstat", "access", "readlink", "read", "write", "pipe", "getcwd"},
        kFiles);
  guard(os, {"getpid", "getppid", "getuid", "getlogin", "uname", "cpu_count", "getloadavg"},
        kMachine);
  guard(py::module_::import("_thread"), {"start_new_thread", "start_new"}, kProcesses);
  guard(os, {"_exit", "abort"}, "end its process");
  guard(os.attr("_Environ"), {"__getitem__", "__iter__", "__len__"},
        "read the environment; pass what it needs as a parameter");
}

}  // namespace

void refuse_for_job(const std::string& what) {
  const std::string line = calling_line();
  if (line.empty()) return;
  interrupt_job(
      std::make_exception_ptr(Error(ErrorCode::kRefused, "{}: a job may not {}", line, what)));
  throw py::error_already_set();
}

void check_import(const std::string& module) {
  constexpr std::array<std::string_view, 10> kOutward = {
      "ctypes", "_ctypes", "posix",           "mmap",   "fcntl", "resource",
      "signal", "_random", "multiprocessing", "asyncio"};
  // Importing sys here would come back to this function.
  const py::handle standard = PySys_GetObject("stdlib_module_names");
  const std::string package = module.substr(0, module.find('.'));
  if (!standard.contains(package)) {
    refuse_for_job(fmt::format("import {}; only the standard library is on the cluster", module));
  } else if (std::ranges::count(kOutward, package) > 0) {
    refuse_for_job(fmt::format("import {}, which reaches outside the job", module));
  }
}

void install_guards() {
  guard_clock();
  guard_randomness();
  guard_system();
  install_tripwires();
  CW_CHECK(PySys_AddAuditHook(audit, nullptr) == 0);
}

void reset_guards() {
  mark_seeded(py::module_::import("random").attr("_inst"), false);
}

}  // namespace chunkwise
