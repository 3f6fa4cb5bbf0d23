#include "driver/words/watched_number.h"

#include "base/text.h"
#include "cpython/convert.h"
#include "frontend/interrupt.h"
#include "frontend/source/syntax.h"

namespace chunkwise::words {
namespace {

constexpr std::string_view kClassName = "word of --param";

}  // namespace

bool can_watch_numbers(const JobSource& source) {
  bool can = true;
  for (const auto& unit : source.units()) {
    walk(unit->tree->nodes.front(), [&](const Node& node) {
      const bool is_named = node.kind == Syntax::kName || node.kind == Syntax::kAttribute;
      can &= !is_named || !among(last_name(node), {"type", "__class__", "pickle", "marshal"}) ||
             (node.kind == Syntax::kAttribute && node.word("attr") == "type");
      return can;
    });
  }
  return can;
}

py::object watched_number(py::handle number, py::handle texts, const Error& refusal) {
  const auto plain = py::reinterpret_borrow<py::object>(number);
  const auto words = py::reinterpret_borrow<py::set>(texts);
  const auto refuse = [refusal] {
    interrupt_job(std::make_exception_ptr(refusal));
    throw py::error_already_set();
  };
  py::object type = library_object("builtins.type")(
      kClassName, py::make_tuple(number.get_type()),
      py::dict(py::arg("__slots__") = py::tuple(), py::arg("__module__") = "chunkwise"));
  const auto define = [&](const char* name, auto body) {
    type.attr(name) = py::cpp_function(body, py::is_method(type));
  };
  for (const char* name : {"__eq__", "__ne__"}) {
    define(name, [=](py::handle /*self*/, py::handle other) {
      if (PyUnicode_Check(other.ptr()) &&
          words.contains(checked(PyUnicode_FromObject(other.ptr()))))
        refuse();
      return plain.attr(name)(other);
    });
  }
  // A dict or set would not show it the text.
  define("__hash__", [=](py::handle /*self*/) { refuse(); });
  define("__copy__", [](py::object self) { return self; });
  define("__deepcopy__", [](py::object self, py::handle /*memo*/) { return self; });
  define("__reduce_ex__", [=](py::handle /*self*/, py::handle /*protocol*/) {
    return py::make_tuple(plain.get_type(), py::make_tuple(plain));
  });
  return type(number);
}

py::object unwatched(py::handle value) {
  if (Py_TYPE(value.ptr())->tp_name != kClassName) return py::reinterpret_borrow<py::object>(value);
  return value.attr("real");
}

}  // namespace chunkwise::words
