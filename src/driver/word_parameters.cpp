#include "driver/word_parameters.h"

#include "base/error.h"
#include "cpython/convert.h"
#include "driver/result/results.h"

namespace chunkwise {
namespace {

enum class Hint : uint8_t { kNone, kText, kNumber };

Hint hint_of_column(const Schema& schema, std::string_view name) {
  const std::optional<ColumnIndex> index = schema.find(name);
  if (!index) return Hint::kNone;
  return schema.columns[*index].type == ColumnType::kStr ? Hint::kText : Hint::kNumber;
}

// Of an annotation, a default, or what a parameter is compared with.
Hint hint_of(const Node* node, const Schema& schema) {
  if (node == nullptr) return Hint::kNone;
  if (node->is_name("str")) return Hint::kText;
  if (node->is_name("int") || node->is_name("float")) return Hint::kNumber;
  switch (node->kind) {
    case Syntax::kAttribute:
      return hint_of_column(schema, node->word("attr"));
    case Syntax::kCall:
      return node->at("func").kind == Syntax::kName ? hint_of(node->child("func"), schema)
                                                    : Hint::kNone;
    case Syntax::kBinOp:  // As in `str | None`.
      return node->role == "annotation" ? hint_of(node->child("left"), schema) : Hint::kNone;
    case Syntax::kConstant:
      if (node->constant.is_none()) return Hint::kNone;
      return PyUnicode_Check(node->constant.ptr()) ? Hint::kText : Hint::kNumber;
    default:
      return Hint::kNone;
  }
}

Hint declared(const Node& function, const std::string& name, const Schema& schema) {
  const Node& signature = function.at("args");
  for (const auto& [arguments, defaults] :
       {std::pair(signature.list("args"), signature.list("defaults")),
        std::pair(signature.list("kwonlyargs"), signature.list("kw_defaults"))}) {
    for (size_t from_end = 1; from_end <= arguments.size(); ++from_end) {
      const Node& argument = *arguments.last(from_end).front();
      if (argument.word("arg") != name) continue;
      const Node* annotation = argument.child("annotation");
      if (annotation != nullptr && annotation->kind != Syntax::kConstant) {
        return hint_of(annotation, schema);
      }
      if (from_end <= defaults.size()) return hint_of(defaults.last(from_end).front(), schema);
    }
  }
  return Hint::kNone;
}

// Text only if no comparison or assignment suggests otherwise.
Hint used(const Node& function, const std::string& name, const Schema& schema) {
  Hint found = Hint::kNone;
  walk(function, [&](const Node& node) {
    if (node.is_name(name) && node.word("ctx") != "Load") found = Hint::kNumber;
    if (node.kind != Syntax::kCompare) return true;
    std::vector<const Node*> operands{&node.at("left")};
    std::ranges::copy(node.list("comparators"), std::back_inserter(operands));
    for (size_t i = 1; i < operands.size(); ++i) {
      if (operands[i - 1]->is_name(name)) found = std::max(found, hint_of(operands[i], schema));
      if (operands[i]->is_name(name)) found = std::max(found, hint_of(operands[i - 1], schema));
    }
    return true;
  });
  return found;
}

py::object literal_or_text(py::handle word) {
  try {
    return library_object("ast.literal_eval")(word);
  } catch (const py::error_already_set&) {
    return py::reinterpret_borrow<py::object>(word);
  }
}

}  // namespace

void read_words(const py::dict& parameters, py::handle function, const JobSource& source,
                const Schema& schema) {
  const Node* node = PyFunction_Check(function.ptr())
                         ? source.definition_of(PyFunction_GET_CODE(function.ptr()))
                         : nullptr;
  for (auto [key, word] : parameters) {
    const py::object value = literal_or_text(word);
    if (PyLong_CheckExact(value.ptr()) || PyFloat_CheckExact(value.ptr())) {
      const std::string name = text_of(key);
      Hint hint = node == nullptr ? Hint::kNone : declared(*node, name, schema);
      if (hint == Hint::kNone && node != nullptr) hint = used(*node, name, schema);
      if (hint == Hint::kText) continue;
      if (hint == Hint::kNone && hint_of_column(schema, name) == Hint::kText) {
        throw Error(ErrorCode::kInvalidInput,
                    "{0}={1} reads as a number, but the column '{0}' holds text; write "
                    "\"{0}='{1}'\", or declare the parameter as `{0}: str` or `{0}: int`",
                    name, text_of(word));
      }
    }
    parameters[key] = value;
  }
}

}  // namespace chunkwise
