// Small live containers of functions or instances: a list of rules, a dict of scorers. A loop over
// one is unrolled, so that each function is inlined. Any other use makes it a plain variable again.
#include <fmt/format.h>

#include <algorithm>

#include "frontend/classes.h"
#include "frontend/lower/lowerer.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

constexpr size_t kMaxUnrolledItems = 32;
constexpr int kMaxTableDepth = 2;

py::object borrowed(py::handle object) {
  return py::reinterpret_borrow<py::object>(object);
}

}  // namespace

// For getattr, which needs to know each name.
bool Lowerer::names_columns(py::handle container) const {
  const auto is_column = [&](py::handle item) {
    return PyUnicode_CheckExact(item.ptr()) && PyUnicode_IsIdentifier(item.ptr()) == 1 &&
           program_.schema.find(item.cast<std::string>());
  };
  return source_.uses_getattr() && py::len(container) > 0 &&
         std::all_of(container.begin(), container.end(), is_column);
}

bool Lowerer::is_table_of_code(py::handle object, int depth) const {
  PyObject* const raw = object.ptr();
  const bool is_dict = PyDict_CheckExact(raw);
  if (!(is_dict || PyList_CheckExact(raw) || PyTuple_CheckExact(raw)) ||
      py::len(object) > kMaxUnrolledItems || depth >= kMaxTableDepth) {
    return false;
  }
  if (depth == 0 && ((is_dict && any_dict_is_table_) || names_columns(object))) return true;
  const py::object items = is_dict ? object.attr("values")() : borrowed(object);
  return std::any_of(items.begin(), items.end(), [&](py::handle item) {
    const bool may_be_rule =
        PyCode_Check(item.ptr()) || (PyUnicode_CheckExact(item.ptr()) && source_.has_word("eval"));
    return is_code(item) || may_be_rule || is_job_class(py::type::handle_of(item)) ||
           is_table_of_code(item, depth + 1);
  });
}

std::optional<std::vector<Operand>> Lowerer::unrolled(const Operand& iterable) {
  if (iterable.form == Form::kTuple && iterable.reg == kNoRegister) return iterable.items;
  std::vector<Operand> items;
  if (iterable.form == Form::kConstant && PyTuple_Check(iterable.object.ptr()) &&
      names_columns(iterable.object)) {
    for (py::handle name : iterable.object) {
      items.push_back(Operand::constant(borrowed(name)));
    }
    return items;
  }
  if (iterable.form == Form::kLive && is_job_enum(iterable.object) &&
      py::len(iterable.object) <= kMaxUnrolledItems) {
    for (py::handle member : iterable.object) {
      items.push_back(enum_member(member));
    }
    return items;
  }
  if (iterable.form != Form::kContainer) return std::nullopt;
  for (py::handle item : iterable.object) {
    items.push_back(
        read_object(borrowed(item), fmt::format("{}[{}]", iterable.names[0], items.size())));
  }
  return items;
}

std::optional<Operand> Lowerer::known_item(const Operand& container, const Operand& index) {
  if (container.form != Form::kContainer) return std::nullopt;
  const auto key = settled_value(index);
  if (!key || !is_literal(*key)) return std::nullopt;
  const auto item =
      py::reinterpret_steal<py::object>(PyObject_GetItem(container.object.ptr(), key->ptr()));
  PyErr_Clear();
  if (!item) return std::nullopt;
  return read_object(item,
                     fmt::format("{}[{}]", container.names[0], py::repr(*key).cast<std::string>()));
}

// For `**options`.
Operand Lowerer::keywords_in(const Node& node) {
  Operand options = [&] {
    const Scoped wanted(any_dict_is_table_, node.kind == Syntax::kName);
    return expression(node);
  }();
  if (options.form != Form::kContainer || !PyDict_CheckExact(options.object.ptr())) return options;
  Operand keywords{.form = Form::kKeywords};
  for (auto [key, value] : py::dict(options.object)) {
    if (!PyUnicode_Check(key.ptr())) return options;
    keywords.names.push_back(key.cast<std::string>());
    keywords.items.push_back(read_object(borrowed(value), keywords.names.back()));
  }
  return keywords;
}

// For `rules.items()` and `rules.values()`, when a loop takes them at once.
std::optional<Operand> Lowerer::known_view(const Operand& container, const Node& call) {
  const std::string& method = call.at("func").word("attr");
  if (container.form != Form::kContainer || !PyDict_CheckExact(container.object.ptr()) ||
      call.role != "iter" || call.fields.size() != 1 ||
      (method != Operation::kItems && method != Operation::kValues)) {
    return std::nullopt;
  }
  std::vector<Operand> items;
  for (auto [key, value] : py::dict(container.object)) {
    const std::string name =
        fmt::format("{}[{}]", container.names[0], py::repr(key).cast<std::string>());
    Operand item = read_object(borrowed(value), name);
    items.push_back(method == Operation::kItems
                        ? Operand::tuple({read_object(borrowed(key), "key"), item})
                        : item);
  }
  return Operand::tuple(std::move(items));
}

}  // namespace chunkwise
