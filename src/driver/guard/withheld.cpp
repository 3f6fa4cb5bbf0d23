#include "driver/guard/withheld.h"

#include "base/text.h"
#include "cpython/convert.h"
#include "cpython/objects.h"
#include "driver/guard/callers.h"
#include "driver/guard/guards.h"

namespace chunkwise {
namespace {

py::object make_withheld_type() {
  py::object type = library_object("builtins.type")("withheld", py::tuple(), py::dict());
  for (const char* name :
       {"abs",      "add",    "bool", "ceil",     "divmod", "eq",    "float",     "floor",
        "floordiv", "format", "ge",   "gt",       "hash",   "index", "int",       "le",
        "lt",       "mod",    "mul",  "ne",       "neg",    "radd",  "reduce_ex", "repr",
        "rmul",     "round",  "rsub", "rtruediv", "str",    "sub",   "truediv",   "trunc"}) {
    const std::string method = std::string("__") + name + "__";
    type.attr(method.c_str()) = py::cpp_function(
        [method](py::handle self, const py::args& arguments) -> py::object {
          // A package may work out how long it took. scikit-learn's searches report that as NaN.
          const std::string package = find_caller().package;
          if (!package.empty() && among(method, {"__add__", "__radd__", "__sub__", "__rsub__",
                                                 "__mul__", "__rmul__", "__truediv__"})) {
            return py::reinterpret_borrow<py::object>(self);
          }
          if (package == "sklearn" && method == "__float__") return py::float_(NAN);
          return self.attr("reveal")().attr(method.c_str())(*arguments);
        },
        py::is_method(type));
  }
  return type;
}

py::handle withheld_type() {
  static const py::handle kType = for_ever(make_withheld_type());
  return kType;
}

void withhold_attribute(py::handle type, const char* name, const char* what) {
  const py::cpp_function get([name](py::handle record) {
    const py::object value = record.attr("__dict__")[name];
    return value.get_type().is(withheld_type()) ? value.attr("reveal")() : value;
  });
  const py::cpp_function set([name, what](py::handle record, const py::object& value) {
    const bool is_noted = find_caller().errand == Errand::kLogRecord && !value.is_none() &&
                          !value.get_type().is(withheld_type());
    record.attr("__dict__")[name] = is_noted ? withhold(value, what) : value;
  });
  type.attr(name) = library_object("builtins.property")(get, set);
}

}  // namespace

py::object withhold(py::object value, const char* what) {
  py::object withheld = withheld_type()();
  withheld.attr("reveal") = py::cpp_function([value = std::move(value), what] {
    const Caller caller = find_caller();
    if (caller.errand != Errand::kLogRecord && caller.errand != Errand::kPrintedLog) {
      refuse_at(caller.line.empty() ? "the result" : caller.line, what);
    }
    return value;
  });
  return withheld;
}

void withhold_log_attributes() {
  const py::object type = library_object("logging.LogRecord");
  if (py::hasattr(type, "created")) return;
  for (const char* name : {"created", "msecs", "relativeCreated"}) {
    withhold_attribute(type, name, kClock);
  }
  for (const char* name : {"process", "thread"}) {
    withhold_attribute(type, name, kMachine);
  }
}

}  // namespace chunkwise
