#include "driver/word_parameters.h"

#include <algorithm>
#include <array>

#include "base/error.h"
#include "base/text.h"
#include "cpython/convert.h"
#include "driver/word_hints.h"
#include "frontend/text_of.h"

namespace chunkwise {
namespace {

using Types = std::set<ColumnType>;

// By the name of a class.
constexpr std::array<std::pair<std::string_view, ColumnType>, 7> kTypes = {{
    {"str", ColumnType::kStr},
    {"int", ColumnType::kInt},
    {"float", ColumnType::kFloat},
    {"bool", ColumnType::kBool},
    {"Decimal", ColumnType::kDecimal},
    {"datetime", ColumnType::kTimestamp},
    {"bytes", ColumnType::kBytes},
}};

// Null if the function raises.
py::object attempt(const char* function, py::handle argument) {
  try {
    return library_object(function)(argument);
  } catch (const py::error_already_set&) {
    return {};
  }
}

// The annotation may be text, an alias or a union. None is left out.
std::set<std::string> classes_in(py::handle annotation) {
  const py::object text = PyType_Check(annotation.ptr()) ? annotation.attr("__name__")
                                                         : py::object(py::str(annotation));
  std::set<std::string> names;
  for (const py::handle word : library_object("re.findall")(R"(\w+\b(?!\.))", text)) {
    std::string name = text_of(word);
    if (!among(name, {"Optional", "Union", "None", "NoneType", "ForwardRef"}))
      names.insert(std::move(name));
  }
  return names;
}

// Empty if it names any other class, such as a list.
Types types_in(py::handle annotation) {
  Types types;
  for (const std::string& name : classes_in(annotation)) {
    const auto* const found =
        std::ranges::find_if(kTypes, [&](auto& t) { return t.first == name; });
    if (found == kTypes.end()) return {};
    types.insert(found->second);
  }
  return types;
}

// Whether it names only classes that no word spells, and whose values equal no text or number.
bool is_unspellable(py::handle annotation) {
  if (py::isinstance(annotation, library_object("enum.EnumType")))
    return library_object("builtins.object").is(py::object(annotation.attr("_member_type_")));
  const std::set<std::string> names = classes_in(annotation);
  return !names.empty() && std::ranges::all_of(names, [](const std::string& name) {
    return among(name, {"date", "time", "timedelta", "UUID", "IPv4Address", "IPv6Address"});
  });
}

class Word {
 public:
  Word(std::string name, py::handle text)
      : name_(std::move(name)),
        text_(py::reinterpret_borrow<py::object>(text)),
        literal_(attempt("ast.literal_eval", text)) {}

  // Quotes, brackets and None leave nothing to guess.
  bool is_explicit() const {
    const std::string text = text_of(text_);
    return literal_ && (literal_.is_none() || text.find_first_of("'\"([{") != std::string::npos);
  }

  bool is_number() const {
    return literal_ && PyNumber_Check(literal_.ptr()) != 0 && !PyBool_Check(literal_.ptr());
  }

  bool is_float() const { return literal_ && PyFloat_Check(literal_.ptr()); }

  bool is_time() const { return !literal_ && attempt("datetime.datetime.fromisoformat", text_); }

  bool is_tuple() const { return literal_ && PyTuple_Check(literal_.ptr()); }

  // As `01` and `false` are.
  bool is_nearly_literal() const {
    return !literal_ && (as(ColumnType::kBool) || text_.attr("isdecimal")().cast<bool>());
  }

  py::object guess() const { return literal_ ? literal_ : text_; }

  // Null if it spells no such value.
  py::object as(ColumnType type) const {
    const bool is_real =
        literal_ && (PyLong_Check(literal_.ptr()) || PyFloat_Check(literal_.ptr()));
    const std::string lower = text_of(text_.attr("lower")());
    switch (type) {
      case ColumnType::kStr:
        return text_;
      case ColumnType::kBool:
        if (lower == "true" || lower == "false") return py::bool_(lower == "true");
        return is_real ? literal_ : py::object();
      case ColumnType::kDecimal:
        if (is_real && !PyFloat_Check(literal_.ptr())) return literal_;
        return attempt("decimal.Decimal", text_);
      case ColumnType::kTimestamp: {
        py::object time = attempt("datetime.datetime.fromisoformat", text_);
        return time && !time.attr("tzinfo").is_none() ? time : py::object();
      }
      case ColumnType::kBytes:
        return {};
      default:
        if (is_real) return literal_;
        if (py::object whole = attempt("builtins.int", text_)) return whole;
        return attempt("builtins.float", text_);
    }
  }

  py::object as_any(const Types& types) const {
    for (const auto& [name, type] : kTypes) {
      py::object value = types.contains(type) && type != ColumnType::kStr ? as(type) : py::object();
      if (value) return value;
    }
    return types.contains(ColumnType::kStr) ? text_ : py::object();
  }

  // Unlike `as_any`, it gives no int for a float or a Decimal, which only compare alike.
  py::object as_declared(const Types& types) const {
    py::object value = as_any(types);
    if (!value || !PyLong_CheckExact(value.ptr()) || types.contains(ColumnType::kInt)) return value;
    if (types.contains(ColumnType::kFloat)) return attempt("builtins.float", value);
    return types.contains(ColumnType::kDecimal) ? attempt("decimal.Decimal", value) : value;
  }

  [[noreturn]] void refuse(std::string_view why) const {
    throw Error(ErrorCode::kInvalidInput,
                "{0}={1} {2}; write \"{0}='{1}'\" for text, or another Python literal, or declare "
                "the parameter as `{0}: str` or `{0}: int`",
                name_, text_of(text_), why);
  }

 private:
  std::string name_;
  py::object text_;
  py::object literal_;  // Null if it spells none.
};

// `parameter` is an inspect.Parameter, or None.
py::object read_word(const std::string& name, const Word& word, const py::object& parameter,
                     const Node* function, const JobSource& source, const Schema& schema) {
  if (word.is_explicit()) return word.guess();
  const auto types_of = [&](const char* part) {
    const py::object given = py::getattr(parameter, part, py::none());
    return std::string_view(part) == "default" ? types_in(py::type::of(given)) : types_in(given);
  };
  if (const Types declared = types_of("annotation"); !declared.empty()) {
    if (py::object value = word.as_declared(declared)) return value;
    word.refuse("is not of the type that the function declares");
  }
  if (is_unspellable(py::getattr(parameter, "annotation", py::none())))
    word.refuse("cannot be given the type that the function declares, so convert it there");
  WordHints hints = hints_for(name, function, source, schema);
  const Types of_default = types_of("default");
  if (of_default.contains(ColumnType::kStr)) return word.as(ColumnType::kStr);
  if (word.is_tuple() && hints.is_searched) {
    if (hints.types.contains(ColumnType::kStr))
      word.refuse("holds no text, and is searched for it");
    return word.guess();
  }
  // Arithmetic may mix it with floats, so only a comparison by itself asks for a Decimal.
  if (hints.types == Types{ColumnType::kDecimal} && word.as(ColumnType::kDecimal))
    return word.as(ColumnType::kDecimal);
  // A default of infinity often stands for no limit on a count, so a float asks for no float.
  if (of_default == Types{ColumnType::kDecimal}) {
    if (py::object value = word.as_declared(of_default)) return value;
  }
  hints.types.insert(of_default.begin(), of_default.end());
  if (!hints.types.empty()) {
    if (py::object value = word.as_any(hints.types)) return value;
    word.refuse("is not of the type that the function uses it as");
  }
  const auto may_match = [&](ColumnType type) {
    return hints.is_matched && reads_column_of(type, source, schema);
  };
  if (word.is_number()) {
    const std::optional<ColumnIndex> column = schema.find(name);
    if (column && schema.columns[*column].type == ColumnType::kStr)
      word.refuse(fmt::format("reads as a number, but the column '{}' holds text", name));
    if (!column && may_match(ColumnType::kStr))
      word.refuse("reads as a number, but may be looked for among texts");
    if (word.is_float() && may_match(ColumnType::kDecimal))
      word.refuse("reads as a float, but may be looked for among decimals");
  } else if (word.is_time() && may_match(ColumnType::kTimestamp)) {
    word.refuse("reads as text, but may be looked for among times or dates");
  } else if (word.is_nearly_literal() && (hints.is_matched || word.as(ColumnType::kBool))) {
    word.refuse("reads as text, but may not be meant so");
  } else if (word.is_tuple() && hints.is_matched) {
    word.refuse("reads as a tuple, but may not be meant so");
  }
  return word.guess();
}

}  // namespace

void read_words(const py::dict& parameters, py::handle function, const JobSource& source,
                const Schema& schema) {
  const py::object inner = attempt("inspect.unwrap", function);
  const Node* node = inner && PyFunction_Check(inner.ptr())
                         ? source.definition_of(PyFunction_GET_CODE(inner.ptr()))
                         : nullptr;
  const py::object signature = attempt("inspect.signature", function);
  for (auto [key, text] : parameters) {
    const std::string name = text_of(key);
    const py::object parameter =
        signature ? signature.attr("parameters").attr("get")(key) : py::none();
    parameters[key] = read_word(name, Word(name, text), parameter, node, source, schema);
  }
}

}  // namespace chunkwise
