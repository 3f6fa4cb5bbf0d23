#include "cpython/decimal_context.h"

#include "cpython/convert.h"

namespace chunkwise {

Value current_decimal_context() {
  const py::object context = library_object("decimal.getcontext")();
  py::dict settings;
  for (const char* name : {"prec", "rounding", "Emin", "Emax", "capitals", "clamp"}) {
    settings[name] = context.attr(name);
  }
  py::list traps;
  for (const auto [signal, enabled] : py::dict(context.attr("traps"))) {
    if (enabled.cast<bool>()) traps.append(signal.attr("__name__"));
  }
  Definitions none;
  return to_value(py::make_tuple(settings, traps), none);
}

void set_decimal_context(const Value& context) {
  Definitions none;
  const py::tuple parts = to_python(context, none);
  const py::object decimal = library_object("decimal");
  py::list traps;
  for (const py::handle name : parts[1]) {
    traps.append(decimal.attr(name));
  }
  decimal.attr("setcontext")(decimal.attr("Context")(py::arg("traps") = traps, **parts[0]));
}

}  // namespace chunkwise
