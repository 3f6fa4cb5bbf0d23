#include "frontend/memory_alarm.h"

#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <new>
#include <ranges>
#include <utility>

#include "cpython/convert.h"
#include "cpython/objects.h"
#include "frontend/hooks/table_object.h"
#include "frontend/interrupt.h"
#include "frontend/place.h"
#include "frontend/remote/stand_in.h"
#include "frontend/source/rewrite.h"
#include "frontend/text_of.h"

namespace chunkwise {
namespace {

// A smaller part of the limit is not what to blame.
constexpr uint64_t kLimitPerLargeVariable = 8;

std::atomic<bool> is_armed = false;
std::atomic<bool> has_rung = false;
std::atomic<const std::string*> last_words = nullptr;
int last_status = 1;
uint64_t limit = 0;
PyMemAllocatorEx plain_allocator;

// Zero unless it is a built-in container. A subclass's own __len__ is not called.
uint64_t slots_of(PyObject* object) {
  static const py::handle deque = for_ever(library_object("collections.deque"));
  if (PyDict_Check(object)) return 2 * PyDict_GET_SIZE(object);
  if (PyAnySet_Check(object)) return PySet_GET_SIZE(object);
  const bool is_sequence = PyList_Check(object) || PyTuple_Check(object) ||
                           PyObject_TypeCheck(object, reinterpret_cast<PyTypeObject*>(deque.ptr()));
  return is_sequence ? Py_SIZE(object) : 0;
}

// From a few of each container's items.
uint64_t rough_bytes(PyObject* object, int depth = 0) {
  constexpr int kMaxDepth = 4;
  constexpr uint64_t kBytesPerSlot = 16;
  if (const StandIn* stand_in =
          NativeType<StandIn>::is(object) ? &NativeType<StandIn>::of(object) : nullptr) {
    return rough_bytes(stand_in->original().ptr(), depth) +
           rough_bytes(stand_in->known().ptr(), depth);
  }
  const PyTypeObject& type = *Py_TYPE(object);
  if (PyType_Check(object) || PyModule_Check(object) || PyFunction_Check(object)) return 0;
  if (PyUnicode_Check(object)) return sizeof(PyASCIIObject) + PyUnicode_GET_LENGTH(object);
  if (PyBytes_Check(object) || PyByteArray_Check(object)) return Py_SIZE(object);
  if (PyObject_IS_GC(object) == 0 || depth == kMaxDepth) return type.tp_basicsize;
  struct Parts {
    std::array<PyObject*, 12> first{};
    uint64_t count = 0;
  } parts;
  const auto note = [](PyObject* part, void* state) {
    Parts& found = *static_cast<Parts*>(state);
    found.first[found.count++] = part;
    return found.count == found.first.size() ? 1 : 0;
  };
  type.tp_traverse(object, note, &parts);
  uint64_t bytes = 0;
  for (PyObject* part : std::span(parts.first).first(parts.count)) {
    bytes += kBytesPerSlot + rough_bytes(part, depth + 1);
  }
  return type.tp_basicsize +
         bytes / std::max<uint64_t>(parts.count, 1) * std::max(parts.count, slots_of(object));
}

struct Largest {
  uint64_t bytes = 0;
  std::string name;
  int line = 0;  // Of the job's innermost frame.

  void consider(std::string_view variable, py::handle value) {
    const uint64_t size = value ? rough_bytes(value.ptr()) : 0;
    // CPython calls a comprehension's iterator ".0".
    if (size > bytes && !variable.starts_with("__") && !variable.starts_with('.'))
      std::tie(bytes, name) = std::pair(size, variable);
  }
};

Largest find_largest(PyFrameObject* innermost) {
  Largest largest;
  for (auto next = py::reinterpret_borrow<py::object>(reinterpret_cast<PyObject*>(innermost));
       next && !next.is_none(); next = next.attr("f_back")) {
    auto* const frame = reinterpret_cast<PyFrameObject*>(next.ptr());
    // The variables of models and libraries would mean nothing to the analyst.
    const auto filename = next.attr("f_code").attr("co_filename").cast<std::string>();
    if (!current_run().source.owns_file(filename) || filename == kSecondTablesFile) continue;
    // A lambda that has only just begun may be on a made-up line.
    const int line = PyFrame_GetLineNumber(frame);
    if (largest.line == 0 && line > 0 && std::cmp_less(line, kLambdaLineBase)) largest.line = line;
    for (const auto& [name, place] : Place::all_in(next)) {
      largest.consider(name, place.get());
    }
    for (const auto [name, value] : py::dict(next.attr("f_globals"))) {
      if (PyUnicode_Check(name.ptr())) largest.consider(name.cast<std::string>(), value);
    }
  }
  return largest;
}

// Empty if no variable is large.
std::string describe(const Largest& largest) {
  if (largest.bytes <= limit / kLimitPerLargeVariable) return "";
  std::string text = fmt::format("`{}` takes about {} MiB", largest.name, largest.bytes >> 20);
  for (const CollectionNote& note : current_run().notes | std::views::reverse) {
    if (note.name != largest.name || note.text.starts_with("stays")) continue;
    return fmt::format("{} (at line {} it {})", text, note.line, note.text);
  }
  return text;
}

std::string message_for(std::string_view cause) {
  return fmt::format(
      "the job needs more than job_memory_bytes ({} MiB) on one node{}{}; keep less, or raise that "
      "setting",
      limit >> 20, cause.empty() ? "" : ": ", cause);
}

int interrupt_for_memory(void* /*unused*/) {
  if (!is_armed || running() == nullptr || job_interrupted()) return 0;
  interrupt_job(std::make_exception_ptr(out_of_memory(PyEval_GetFrame())));
  return -1;
}

// Safe in a signal handler, since only one call is ever pending.
void ring() {
  if (const std::string* const words = last_words) {
    std::ignore = write(STDERR_FILENO, words->data(), words->size());
    _exit(last_status);
  }
  if (!has_rung.exchange(true)) Py_AddPendingCall(interrupt_for_memory, nullptr);
}

void* ring_if_null(void* memory) {
  if (memory == nullptr) ring();
  return memory;
}

std::string with_largest(const std::string& what) {
  const std::string largest = has_used_memory(1.0 / kLimitPerLargeVariable)
                                  ? describe(find_largest(PyEval_GetFrame()))
                                  : "";
  return largest.empty() ? what : fmt::format("{}, and {}", what, largest);
}

}  // namespace

void install_memory_alarm(int exit_status) {
  last_status = exit_status;
  struct sigaction action{};
  action.sa_flags = SA_RESTART;
  action.sa_handler = [](int /*signal*/) { ring(); };
  CW_CHECK(sigaction(kMemoryAlarmSignal, &action, nullptr) == 0);
  std::set_new_handler([] {
    ring();
    throw std::bad_alloc();
  });
  // CPython's other allocators turn to this one when they fail.
  PyMem_GetAllocator(PYMEM_DOMAIN_RAW, &plain_allocator);
  PyMemAllocatorEx watched = plain_allocator;
  watched.malloc = [](void* state, size_t size) {
    return ring_if_null(plain_allocator.malloc(state, size));
  };
  watched.calloc = [](void* state, size_t count, size_t size) {
    return ring_if_null(plain_allocator.calloc(state, count, size));
  };
  watched.realloc = [](void* state, void* memory, size_t size) {
    return ring_if_null(plain_allocator.realloc(state, memory, size));
  };
  PyMem_SetAllocator(PYMEM_DOMAIN_RAW, &watched);
}

void arm_memory_alarm(uint64_t limit_bytes) {
  is_armed = false;
  Py_MakePendingCalls();
  limit = limit_bytes;
  has_rung = false;
  is_armed = true;
}

void check_memory_alarm() {
  if (has_rung) throw out_of_memory(nullptr);
}

bool has_used_memory(double share) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return static_cast<double>(usage.ru_maxrss << 10) > share * static_cast<double>(limit);
}

Error out_of_memory(PyFrameObject* frame) {
  is_armed = false;
  std::string cause;
  try {
    const Largest largest = find_largest(frame);
    const std::string variable = describe(largest);
    cause = variable;
    if (largest.line != 0) {
      cause = fmt::format("at line {}, {}", largest.line,
                          variable.empty() ? "a value that is being made takes it" : variable);
    }
  } catch (const std::exception&) {
    cause.clear();  // There is too little memory even to look.
  }
  return {ErrorCode::kOutOfMemory, "{}", message_for(cause)};
}

MemoryUse::MemoryUse(const std::string& what)
    : message_(message_for(with_largest(what))), outer_(last_words.exchange(&message_)) {}

MemoryUse::~MemoryUse() {
  last_words = outer_;
}

}  // namespace chunkwise
