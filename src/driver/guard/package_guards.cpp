#include "driver/guard/package_guards.h"

#include <dlfcn.h>
#include <pybind11/eval.h>

#include <ctime>

#include "base/error.h"
#include "base/text.h"
#include "cpython/convert.h"
#include "cpython/internals.h"
#include "cpython/likeness.h"
#include "cpython/objects.h"
#include "cpython/package_calls.h"
#include "cpython/package_watch.h"
#include "cpython/packages.h"
#include "driver/guard/callers.h"
#include "driver/guard/guards.h"
#include "driver/guard/tripwires.h"
#include "frontend/hooks/table_object.h"
#include "frontend/interrupt.h"
#include "frontend/remote/stand_in.h"
#include "frontend/scoped.h"
#include "frontend/text_of.h"

namespace chunkwise {
namespace {

// Packages make generators without a seed that they never draw from, so only a use is refused.
// Every draw takes the bit generator's lock, and so may seeding it.
constexpr const char* kUnseededGenerators = R"(
import copyreg, functools, sys, _packages
from numpy import random

def require(is_seeded):
    if not is_seeded:
        sys.audit("chunkwise.refuse", "use unseeded randomness; give a seed or a random_state")

# These draw a seed for their C code, which uses it only under some options.
def discards_draw(frame):
    place = frame.f_globals.get("__name__"), frame.f_code.co_name
    if place == ("sklearn.linear_model._coordinate_descent", "enet_path"):
        return frame.f_locals.get("selection") == "cyclic"
    if place == ("sklearn.svm._base", "fit"):
        return frame.f_locals["self"].probability in (False, "deprecated")
    if place == ("sklearn.svm._base", "_fit_liblinear"):
        options = [frame.f_locals[name] for name in ("penalty", "dual", "multi_class")]
        return options == ["l2", False, "ovr"]
    return False

class Lock:
    is_seeded = True

    def __enter__(self):
        pass

    def __exit__(self, kind, error, traceback):
        if kind is None:
            require(self.is_seeded or discards_draw(sys._getframe(1)))

class NoSeeds(random.SeedSequence):
    def __getattribute__(self, name):
        require(False)

def guarded(plain):
    class Guarded(plain):
        lock = functools.cached_property(lambda self: Lock())

        def __getattribute__(self, name):
            if name in ("_seed_seq", "seed_seq", "spawn") and self.has_no_seed:
                require(name != "spawn")
                return NoSeeds(0)
            if name in ("capsule", "cffi", "ctypes", "jumped", "state"):
                require(self.lock.is_seeded)
            return plain.__getattribute__(self, name)

        def __setattr__(self, name, value):
            plain.__setattr__(self, name, value)
            self.lock.is_seeded |= name == "state"

        def _legacy_seeding(self, seed):
            plain._legacy_seeding(self, seed)
            self.lock.is_seeded, self.has_no_seed = True, False

    Guarded.__name__ = Guarded.__qualname__ = plain.__name__
    Guarded.__doc__, Guarded.has_no_seed = plain.__doc__, False
    return Guarded

def without_seed(make, kind=guarded(random.MT19937)):
    made = make(bits := kind(0))
    bits.lock.is_seeded, bits.has_no_seed = False, True
    return made

@functools.wraps(real := random.default_rng)
def default_rng(seed=None):
    return without_seed(real, PCG64) if seed is None else real(seed)

def copy_with(kind, make):
    def reduce(generator):
        is_seeded = getattr(generator._bit_generator.lock, "is_seeded", True)
        return generator.__reduce__() if is_seeded else (make, ())

    copyreg.pickle(kind, reduce)

PCG64 = guarded(random.PCG64)
without_seed(random.mtrand._rand.__init__)
random.default_rng = random._generator.default_rng = default_rng
copy_with(random.Generator, default_rng)
copy_with(random.RandomState, random.RandomState)
_packages.NAMES[default_rng] = _packages.NAMES[real]
)";

// For `frame.query("x > @limit")` and `numpy.bmat("a, b")`.
constexpr const char* kLookups = R"(
import functools, sys

def wire(owner, name, applies):
    real = getattr(owner, name)

    @functools.wraps(real)
    def wired(*arguments, **keywords):
        if applies(*arguments, **keywords):
            sys.audit(EVENT)
        return real(*arguments, **keywords)

    setattr(owner, name, wired)

if scope := sys.modules.get("pandas.core.computation.scope"):
    wire(scope.Scope, "resolve", lambda self, key, is_local: is_local or not self.has_resolvers)
if matrices := sys.modules.get("numpy.matrixlib.defmatrix"):
    wire(matrices, "_from_string", lambda *_: True)
)";

// Arrow draws a seed in C even when it is given one, so only a call's options tell.
constexpr const char* kUnseededArrow = R"(
import functools, sys

def guarded(real, name_of):
    @functools.wraps(real)
    def call(*given, **named):
        options = given[2] if len(given) > 2 else named.get("options")
        draws = name_of(*given, **named) == "random"
        if draws and (options is None or "SystemRandom" in repr(options)):
            sys.audit("chunkwise.refuse", "use unseeded randomness; give an initializer")
        return real(*given, **named)

    return call

if compute := sys.modules.get("pyarrow._compute"):
    call = guarded(compute.Function.call, lambda function, *_, **others: function.name)
    set_member(compute.Function, "call", call)
    plan = guarded(compute.Expression._call, lambda function_name, *_, **others: function_name)
    set_member(compute.Expression, "_call", staticmethod(plan))
)";

// Arrow hands its work to a pool even if that has one thread.
constexpr const char* kArrowWithoutThreads = R"(
import contextlib, functools, sys

if "pyarrow" in sys.modules:
    with contextlib.suppress(ImportError, AttributeError):
        from pyarrow import pandas_compat

        @functools.wraps(to_frame := pandas_compat.table_to_dataframe)
        def to_frame_here(options, *arguments, **keywords):
            return to_frame({**options, "use_threads": False}, *arguments, **keywords)

        pandas_compat.table_to_dataframe = to_frame_here
    with contextlib.suppress(ImportError):
        from pyarrow._acero import Declaration

        def run_here(real):
            return functools.wraps(real)(lambda self, use_threads=True: real(self, False))

        for name in "to_reader", "to_table":
            set_member(Declaration, name, run_here(getattr(Declaration, name)))
)";

// Also of a class that Python would not let change.
void set_member(py::handle kind, const char* name, py::handle value) {
  auto* const type = reinterpret_cast<PyTypeObject*>(kind.ptr());
  py::reinterpret_borrow<py::dict>(members_of_type(type))[name] = value;
  PyType_Modified(type);
}

bool has_kept_array = false;
bool is_seeding = false;

// RandomState(n) seeds itself from the kernel first.
void watch_seeding(const py::object& without_seed) {
  static const py::handle unseeded = for_ever(without_seed);
  auto* const type =
      reinterpret_cast<PyTypeObject*>(library_object("numpy.random.RandomState").ptr());
  static const initproc real = type->tp_init;
  type->tp_vectorcall = nullptr;
  type->tp_init = [](PyObject* self, PyObject* arguments, PyObject* keywords) {
    const PyObject* const seed = Py_SIZE(arguments) > 0 ? PyTuple_GET_ITEM(arguments, 0)
                                 : keywords != nullptr  ? PyDict_GetItemString(keywords, "seed")
                                                        : nullptr;
    const Scoped seeding(is_seeding, true);
    const int status = real(self, arguments, keywords);
    if (status != 0 || (seed != nullptr && seed != Py_None)) return status;
    const auto done = py::reinterpret_steal<py::object>(for_python([&] {
      return unseeded(library_object("numpy.random.RandomState")
                          .attr("__init__")
                          .attr("__get__")(py::handle(self)));
    }));
    return done ? 0 : -1;
  };
}

// `jumped` makes a bit generator without a seed, and then sets its state.
void watch_jumps() {
  for (const char* name : {"MT19937", "PCG64", "PCG64DXSM", "Philox"}) {
    const py::object type = py::module_::import("numpy.random").attr(name);
    const py::object real = type.attr("__dict__")["jumped"];
    const py::cpp_function jumped([real](const py::args& arguments, const py::kwargs& keywords) {
      const Scoped seeding(is_seeding, true);
      return real(*arguments, **keywords);
    });
    set_member(type, "jumped", checked(PyInstanceMethod_New(looking_like(real, jumped).ptr())));
  }
}

// For `numpy.datetime64("now")`, which reads the clock from C.
void refuse_clock_of_numpy(const void* return_address) {
  Dl_info library{};
  if (dladdr(return_address, &library) == 0 || package_of_file(library.dli_fname) != "numpy")
    return;
  const PyGILState_STATE state = PyGILState_Ensure();
  spoil_package_step();
  if (const std::string line = find_caller().line; !line.empty()) {
    note_interruption(
        std::make_exception_ptr(Error(ErrorCode::kRefused, "{}: a job may not {}", line, kClock)));
  }
  PyGILState_Release(state);
}

void guard_numpy() {
  const py::dict generators(py::arg("__name__") = "numpy.random");
  py::exec(kUnseededGenerators, generators);
  py::exec(kLookups, py::dict(py::arg("EVENT") = kSeesVariablesEvent));
  watch_seeding(generators["without_seed"]);
  watch_jumps();
  for (const char* text : {kUnseededArrow, kArrowWithoutThreads}) {
    py::exec(text, py::dict(py::arg("set_member") = py::cpp_function(set_member)));
  }
  // A piece sends a copy of an array, without the one whose memory it had.
  wire_array_owners([](PyObject*) { return has_kept_array && running() != nullptr; });
  // Each read of a held collection gives another copy, and nothing would notice a change to one.
  on_kept_array = [] {
    has_kept_array = true;
    if (running() != nullptr && !running()->stand_ins.empty()) give_up_model(kStandIns);
  };
}

}  // namespace

void guard_packages() {
  if (py::handle(PyImport_GetModuleDict()).contains("numpy.random")) guard_numpy();
  if (has_packages()) watch_packages();
}

bool package_reads_own_file(py::handle path) {
  if (!has_packages() || find_caller().package.empty()) return false;
  if (PyLong_Check(path.ptr())) return true;
  const std::string text = text_of(path);
  if (text.find("/..") != text.npos || text.ends_with("/localtime")) return false;
  const auto holds = [&](py::handle folder) {
    return (text + '/').starts_with(text_of(folder) + '/');
  };
  const py::object folders =
      library_object("sys.path") + py::list(library_object("zoneinfo.TZPATH"));
  return std::any_of(folders.begin(), folders.end(), holds);
}

bool discards_random_bytes() {
  if (!has_packages()) return false;
  const Caller caller = find_caller();
  // These name each run of theirs with a UUID.
  const bool names_run =
      among(caller.package, {"joblib", "sklearn"}) && caller.libraries[0] == "uuid";
  return is_seeding || names_run || caller.errand == Errand::kCopiedGenerator;
}

bool is_discreet_package(std::string_view package) {
  return among(package,
               {"dateutil", "joblib", "lightgbm", "narwhals", "networkx", "numpy", "pandas",
                "pyarrow", "pytz", "scipy", "sklearn", "threadpoolctl", "xgboost"});
}

}  // namespace chunkwise

// It takes the place of the C library's in the shared libraries that the process loads.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" time_t time(time_t* seconds) noexcept {
  if (chunkwise::has_packages()) chunkwise::refuse_clock_of_numpy(__builtin_return_address(0));
  static auto* const real = reinterpret_cast<decltype(time)*>(dlsym(RTLD_NEXT, "time"));
  return real(seconds);
}
