// Calls of a logger. No piece can change a level, so a call below it only evaluates its arguments.
// Any other is an output (outputs.h), if the handlers do nothing but write its line.
#include <algorithm>
#include <map>

#include "base/text.h"
#include "frontend/classes.h"
#include "frontend/lower/lowerer.h"

namespace chunkwise {
namespace {

// Null if the job has not imported it.
py::object logging() {
  return Place::in_dict(PyImport_GetModuleDict(), "logging").get();
}

// Whether the class is the library's, and neither it nor the object has a method of another's.
bool is_stock(py::handle object, std::initializer_list<const char*> classes) {
  const py::handle type = py::type::handle_of(object);
  const auto is_type = [&](const char* name) { return type.is(py::object(logging().attr(name))); };
  if (std::ranges::none_of(classes, is_type)) return false;
  for (const auto [name, value] : py::dict(object.attr("__dict__"))) {
    if (PyCallable_Check(value.ptr()) != 0) return false;
  }
  const py::object own_globals = logging().attr("__dict__");
  for (const py::handle base : type.attr("__mro__")) {
    for (const auto [name, value] : py::dict(base.attr("__dict__"))) {
      if (PyFunction_Check(value.ptr()) && !own_globals.is(value.attr("__globals__"))) return false;
    }
  }
  return true;
}

bool only_writes(py::handle handler) {
  if (!is_stock(handler, {"StreamHandler", "_StderrHandler"})) return false;
  const py::object formatter = handler.attr("formatter");
  return py::len(handler.attr("filters")) == 0 && is_output(handler.attr("stream")) &&
         (formatter.is_none() || is_stock(formatter, {"Formatter"}));
}

bool only_writes_lines(py::handle logger) {
  if (!py::hasattr(logger, "handlers") || py::len(logger.attr("filters")) > 0 ||
      !only_writes(logging().attr("lastResort")) ||
      !logging().attr("_logRecordFactory").is(logging().attr("LogRecord"))) {
    return false;
  }
  for (auto each = py::reinterpret_borrow<py::object>(logger); !each.is_none();
       each = each.attr("parent")) {
    const py::list handlers = each.attr("handlers");
    if (!std::all_of(handlers.begin(), handlers.end(), only_writes)) return false;
  }
  return true;
}

}  // namespace

bool is_logger(py::handle object) {
  return among(Py_TYPE(object.ptr())->tp_name, {"Logger", "RootLogger", "LoggerAdapter"}) &&
         logging() && is_stock(object, {"Logger", "RootLogger", "LoggerAdapter"});
}

bool Lowerer::is_enabled(const py::object& logger, const py::object& level) {
  const auto rely_on = [&](py::handle object, const char* attribute) {
    settled_.insert(Place::in_dict(object.attr("__dict__"), attribute));
  };
  if (!py::hasattr(logger, "handlers")) {  // An adapter.
    rely_on(logger, "logger");
    if (!is_logger(logger.attr("logger"))) throw Unsupported{"this adapter of a logger"};
    return is_enabled(logger.attr("logger"), level);
  }
  rely_on(logger, "disabled");
  rely_on(logger.attr("manager"), "_disable");
  for (py::object each = logger; !each.is_none(); each = each.attr("parent")) {
    if (!is_logger(each)) throw Unsupported{"a logger whose parent has code of the job's"};
    rely_on(each, "level");
  }
  return py::bool_(logger.attr("isEnabledFor")(level));
}

// None unless `callee` is a logger's method, or one of the module's functions.
std::optional<Operand> Lowerer::call_of_logging(const py::object& callee,
                                                const Arguments& arguments) {
  static const std::map<std::string, int> levels = {{"debug", 10},     {"info", 20},
                                                    {"warning", 30},   {"error", 40},
                                                    {"exception", 40}, {"critical", 50}};
  const bool is_method = PyMethod_Check(callee.ptr());
  const py::object function = is_method ? callee.attr("__func__") : callee;
  if (!PyFunction_Check(function.ptr()) || !logging() ||
      !function.attr("__globals__").is(logging().attr("__dict__"))) {
    return std::nullopt;
  }
  const auto name = function.attr("__name__").cast<std::string>();
  const py::object logger = is_method ? callee.attr("__self__") : logging().attr("root");
  if (!is_logger(logger)) return std::nullopt;
  std::vector<Operand> given = arguments.positional;
  const auto take_first = [&] {
    const auto value = given.empty() ? std::nullopt : settled_value(given.front());
    if (!value || !is_literal(*value)) throw Unsupported{"this call of " + name};
    given.erase(given.begin());
    return *value;
  };
  if (name == "getLogger" && arguments.names.empty() && given.size() <= 1) {
    if (given.empty()) return Operand::live(logger);
    const py::object known = logger.attr("manager").attr("loggerDict").attr("get")(take_first());
    if (!is_logger(known)) throw Unsupported{"the making of a logger", known.is_none()};
    return Operand::live(known);
  }
  if (!levels.contains(name) && !among(name, {"log", "isEnabledFor"})) return std::nullopt;
  // The first such call sets the root logger up.
  if (!is_method && py::len(logger.attr("handlers")) == 0)
    throw Unsupported{"logging's set-up", true};
  const py::object level = levels.contains(name) ? py::int_(levels.at(name)) : take_first();
  const auto is_option = [](const std::string& keyword) {
    return among(keyword, {"exc_info", "extra", "stack_info", "stacklevel"});
  };
  if (!PyLong_CheckExact(level.ptr()) || given.empty() != (name == "isEnabledFor") ||
      (given.empty() ? !arguments.names.empty() : !std::ranges::all_of(arguments.names, is_option)))
    throw Unsupported{"this call of " + name};
  const bool enabled = is_enabled(logger, level);
  if (given.empty()) return Operand::constant(py::bool_(enabled));
  if (!enabled) return Operand::none();

  if (name == "exception" || !arguments.names.empty() || !only_writes_lines(logger) ||
      call_site_ == nullptr || call_site_->kind != Syntax::kCall ||
      here_->function->kind != Syntax::kFunctionDef || last_name(call_site_->at("func")) != name ||
      call_site_->at("func").end_line != call_site_->line) {
    throw Unsupported{"this call of a logger"};
  }
  const py::cpp_function write([logger, level, file = call_site_->filename(),
                                line = call_site_->line,
                                caller = here_->function->word("name")](const py::tuple& parts) {
    const py::object record =
        logger.attr("makeRecord")(logger.attr("name"), level, file, line, parts[0],
                                  parts[py::slice(1, std::ssize(parts), 1)], py::none(), caller);
    record.attr("getMessage")();  // A handler would report its error with the job's stack.
    logger.attr("handle")(record);
  });
  for (const Operand& part : given) {
    call_helper("require_scalar", {part});
  }
  write_to(write, Operand::tuple(std::move(given)));
  return Operand::none();
}

}  // namespace chunkwise
