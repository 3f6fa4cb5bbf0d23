#include "driver/guard/callers.h"

#include <fmt/format.h>

#include "base/text.h"
#include "frontend/interrupt.h"

namespace chunkwise {
namespace {

const PyObject* printed_output = nullptr;

Errand errand_of(py::handle frame, const std::string& module) {
  const auto function = frame.attr("f_code").attr("co_qualname").cast<std::string>();
  if (among(module, {"importlib._bootstrap", "_frozen_importlib"}) &&
      among(function, {"_find_and_load", "_find_spec"})) {
    return Errand::kImport;
  }
  if (module.starts_with("zoneinfo")) return Errand::kTimeZone;
  if (module == "linecache") return Errand::kSourceLine;
  if (module != "logging") return Errand::kNone;
  if (function == "LogRecord.__init__") return Errand::kLogRecord;
  const bool prints = function == "StreamHandler.emit" &&
                      frame.attr("f_locals")["self"].attr("stream").ptr() == printed_output;
  return prints ? Errand::kPrintedLog : Errand::kNone;
}

}  // namespace

Caller find_caller() {
  Caller caller;
  auto frame = py::reinterpret_borrow<py::object>(reinterpret_cast<PyObject*>(PyEval_GetFrame()));
  for (; frame && !frame.is_none(); frame = frame.attr("f_back")) {
    auto* raw = reinterpret_cast<PyFrameObject*>(frame.ptr());
    const auto module =
        py::str(frame.attr("f_globals").attr("get")("__name__")).cast<std::string>();
    if (is_job_frame(raw) && module != "<chunkwise>") {
      caller.line =
          fmt::format("{}, line {}", frame.attr("f_code").attr("co_filename").cast<std::string>(),
                      PyFrame_GetLineNumber(raw));
      break;
    }
    caller.libraries.push_back(module.substr(0, module.find('.')));
    const Errand errand = errand_of(frame, module);
    if (caller.errand == Errand::kNone || errand == Errand::kImport) caller.errand = errand;
  }
  // A job that asks for a line itself is reading a file.
  if (caller.errand == Errand::kSourceLine && caller.libraries.back() == "linecache") {
    caller.errand = Errand::kNone;
  }
  return caller;
}

void set_printed_output(py::handle stream) {
  printed_output = stream.ptr();
}

}  // namespace chunkwise
