#include "driver/guard/callers.h"

#include <fmt/format.h>

#include "base/text.h"
#include "cpython/packages.h"
#include "driver/guard/library_code.h"
#include "frontend/client.h"
#include "frontend/interrupt.h"

namespace chunkwise {
namespace {

bool sees_jobs = true;

// Where a code object says that a job has made it.
Py_ssize_t mark_index() {
  static const Py_ssize_t index = _PyEval_RequestCodeExtraIndex(nullptr);
  return index;
}

bool is_made_by_job(py::handle code) {
  void* mark = nullptr;
  return _PyCode_GetExtra(code.ptr(), mark_index(), &mark) == 0 && mark != nullptr;
}

void mark_as_made_by_job(py::handle code) {
  std::vector<py::handle> waiting = {code};
  while (!waiting.empty()) {
    const py::handle next = waiting.back();
    waiting.pop_back();
    if (!PyCode_Check(next.ptr()) || is_made_by_job(next)) continue;
    if (_PyCode_SetExtra(next.ptr(), mark_index(), Py_None) != 0) throw std::bad_alloc();
    for (const py::handle constant :
         py::handle(reinterpret_cast<PyCodeObject*>(next.ptr())->co_consts)) {
      waiting.push_back(constant);
    }
  }
}

Errand errand_of(py::handle frame, const std::string& module) {
  const auto function = frame.attr("f_code").attr("co_qualname").cast<std::string>();
  if (among(module, {"importlib._bootstrap", "_frozen_importlib"}) &&
      among(function, {"_find_and_load", "_find_spec"})) {
    return Errand::kImport;
  }
  if (module.starts_with("zoneinfo")) return Errand::kTimeZone;
  if (module == "linecache") return Errand::kSourceLine;
  if (module == "numpy.random._pickle") return Errand::kCopiedGenerator;
  if (module.starts_with("pandas.") &&
      among(function, {"_guess_datetime_format_for_array", "DatetimeIndex.indexer_at_time"})) {
    return Errand::kUnusedDate;
  }
  if (module != "logging") return Errand::kNone;
  if (function == "LogRecord.__init__") return Errand::kLogRecord;
  const bool prints = function == "StreamHandler.emit" &&
                      frame.attr("f_locals")["self"].attr("stream").ptr() == printed_output;
  return prints ? Errand::kPrintedLog : Errand::kNone;
}

}  // namespace

Caller find_caller() {
  Caller caller;
  if (!sees_jobs) return caller;
  bool is_library = true;  // All frames so far.
  auto frame = py::reinterpret_borrow<py::object>(reinterpret_cast<PyObject*>(PyEval_GetFrame()));
  for (; frame && !frame.is_none(); frame = frame.attr("f_back")) {
    auto* raw = reinterpret_cast<PyFrameObject*>(frame.ptr());
    const auto module =
        py::str(frame.attr("f_globals").attr("get")("__name__")).cast<std::string>();
    const bool is_job = is_job_frame(raw) && module != "<chunkwise>";
    if (is_job || (!is_job_frame(raw) && is_made_by_job(frame.attr("f_code")))) {
      caller.line =
          fmt::format("{}, line {}", frame.attr("f_code").attr("co_filename").cast<std::string>(),
                      PyFrame_GetLineNumber(raw));
      is_library = false;
    }
    if (is_job) break;
    if (!is_library) continue;
    caller.libraries.push_back(module.substr(0, module.find('.')));
    if (caller.package.empty()) caller.package = package_of_frame(raw);
    const Errand errand = errand_of(frame, module);
    if (caller.errand == Errand::kNone || errand == Errand::kImport) caller.errand = errand;
  }
  // A job can hand over an iterator, say, that calls what it likes from C.
  if (caller.line.empty() && printed_output != nullptr) caller.line = "the result";
  // A job that asks for a line itself is reading a file.
  if (caller.errand == Errand::kSourceLine && caller.libraries.back() == "linecache") {
    caller.errand = Errand::kNone;
  }
  return caller;
}

void note_new_code(py::handle code) {
  if (!PyCode_Check(code.ptr()) || is_made_by_job(code)) return;
  const Caller caller = find_caller();
  if (caller.line.empty() || (caller.errand == Errand::kImport && is_library_module(code))) return;
  mark_as_made_by_job(code);
}

void stop_seeing_jobs() {
  sees_jobs = false;
}

}  // namespace chunkwise
