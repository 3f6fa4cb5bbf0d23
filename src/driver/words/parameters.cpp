#include "driver/words/parameters.h"

#include <algorithm>
#include <array>

#include "base/error.h"
#include "base/text.h"
#include "cpython/convert.h"
#include "driver/words/flow.h"
#include "driver/words/watched_number.h"
#include "frontend/text_of.h"

namespace chunkwise {
namespace {

using namespace words;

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
  const py::object origin = library_object("typing.get_origin")(annotation);
  if (origin.is(library_object("typing.Union")) || origin.is(library_object("types.UnionType"))) {
    const py::tuple options = annotation.attr("__args__");
    return std::all_of(options.begin(), options.end(), [](py::handle option) {
      return classes_in(option).empty() || is_unspellable(option);
    });
  }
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

  bool is_literal() const { return static_cast<bool>(literal_); }

  bool is_number() const {
    return literal_ && PyNumber_Check(literal_.ptr()) != 0 && !PyBool_Check(literal_.ptr());
  }

  // Whether it has a float that is not quite its Decimal, as 0.1 has.
  bool is_inexact() const {
    const auto differs = [](py::handle number) {
      if (!PyFloat_Check(number.ptr())) return false;
      return !attempt("decimal.Decimal", py::repr(number)).equal(number);
    };
    if (is_tuple()) return std::any_of(literal_.begin(), literal_.end(), differs);
    return literal_ && differs(literal_);
  }

  // Whether `str` of its literal is another text, as for `1.10`.
  bool is_respelt() const { return literal_ && text_of(literal_) != text_of(text_); }

  // What it spells if it is no text.
  Kinds other_kinds() const {
    if (is_tuple() || as(ColumnType::kInt)) return kNumber;
    if (as(ColumnType::kBool)) return kBool;
    return attempt("datetime.datetime.fromisoformat", text_) ? kTime | kOther : 0;
  }

  // The constants that it may stand for. The items of a collection are its own, as a text's are.
  Possible spellings() const {
    Possible all = is_explicit() ? Possible() : Possible::literal(text_);
    if (const py::object number = as(ColumnType::kInt)) all.add(Possible::literal(number));
    if (!literal_) return all;
    if (!py::isinstance<py::iterable>(literal_) || PyUnicode_Check(literal_.ptr()))
      return all | Possible::literal(literal_);
    for (const py::handle item : literal_) {
      all.add(Possible::literal(item));
    }
    return all;
  }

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
        return lower == "0" || lower == "1" ? py::bool_(lower == "1") : py::object();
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

  [[noreturn]] void refuse(std::string_view why) const { throw refusal(why); }

  // `value` is what it reads as, or an item of that.
  py::object watched(py::handle value, std::string_view why) const {
    if (!value || (!PyLong_CheckExact(value.ptr()) && !PyFloat_CheckExact(value.ptr())))
      refuse(why);
    py::set texts(library_object("re.findall")("[^, ]+", text_));
    texts.add(text_);
    return watched_number(value, texts, refusal(why));
  }

 private:
  Error refusal(std::string_view why) const {
    return Error(ErrorCode::kInvalidInput,
                 "{0}={1} {2}; write \"{0}='{1}'\" for text, or another Python literal, or declare "
                 "the parameter as `{0}: str` or `{0}: int`",
                 name_, text_of(text_), why);
  }

  std::string name_;
  py::object text_;
  py::object literal_;  // Null if it spells none.
};

// Reads a word by what it meets in the job.
class Reading {
 public:
  Reading(const Word& word, Hints hints, bool can_watch)
      : word_(word), other_(word.other_kinds()), hints_(std::move(hints)), can_watch_(can_watch) {
    if (hints_.is_spelt && word.is_respelt() && !surely(other_, kText))
      hints_.meetings.push_back({kText, true});
  }

  // A default such as -1 may only stand for no value.
  void add_default(Kinds kind) {
    if (!surely(kText, other_) && !(word_.is_tuple() && hints_.is_searched))
      hints_.meetings.push_back({kind});
  }

  bool is_blind() const { return hints_.meetings.empty(); }

  py::object value() const {
    if (word_.is_tuple()) return as_tuple();
    const bool wants_text = surely(kText, other_);
    const bool wants_other = surely(other_, kText);
    if (wants_text && !wants_other) return word_.as(ColumnType::kStr);
    if (any([](const Meeting& m) { return !m.is_shared; }) && !meets(kText | kUnsure | other_))
      word_.refuse("is not of the type that the function uses it as");
    if (!wants_other) return as_guessed();
    if (wants_text && matches(kText)) word_.refuse("is used both as text and as something else");
    if (other_ == kNumber) return as_number();
    const bool is_time = other_ != kBool;
    py::object value = word_.as(is_time ? ColumnType::kTimestamp : ColumnType::kBool);
    if (!value || (is_time && !meets(kTime)))
      word_.refuse("is not of the type that the function uses it as");
    return value;
  }

 private:
  bool any(auto holds) const { return std::ranges::any_of(hints_.meetings, holds); }
  bool meets(Kinds kinds) const {
    return any([&](const Meeting& m) { return (m.kinds & kinds) != 0; });
  }
  bool matches(Kinds kinds) const {
    return any([&](const Meeting& m) { return m.is_equality && (m.kinds & kinds) != 0; });
  }
  bool surely(Kinds kinds, Kinds rivals) const {
    return any([&](const Meeting& m) {
      return (m.kinds & kinds) != 0 && (m.kinds & (rivals | kUnsure)) == 0;
    });
  }

  py::object as_tuple() const {
    if (!hints_.is_searched && surely(kText, 0)) return word_.as(ColumnType::kStr);
    constexpr std::string_view kWhy = "holds no text, and is searched for it";
    if (matches(kText) && !can_watch()) word_.refuse(kWhy);
    if (!hints_.is_searched && !is_blind()) word_.refuse("reads as a tuple, but is not used so");
    if (word_.is_inexact() && meets(kDecimal))
      word_.refuse("holds floats, but may be compared with decimals");
    if (!matches(kText)) return word_.guess();
    py::list items;
    for (const py::handle item : word_.guess()) {
      items.append(word_.watched(item, kWhy));
    }
    return py::tuple(items);
  }

  py::object as_number() const {
    const auto is_no_flag = [](const Meeting& m) { return m.kinds != kBool || !m.is_equality; };
    if (!is_blind() && !any(is_no_flag) && word_.as(ColumnType::kBool))
      return word_.as(ColumnType::kBool);
    if (surely(kDecimal, kFloat) && !meets(kFloat)) {
      if (py::object value = word_.as(ColumnType::kDecimal)) return value;
    }
    if (word_.is_inexact() && meets(kDecimal))
      word_.refuse("reads as a float, but may be compared with decimals");
    return word_.as(ColumnType::kInt);
  }

  // Code that is not followed may well make numbers of text, as `json.loads` does.
  bool can_watch() const {
    return can_watch_ && !any([](const Meeting& m) {
             return m.is_equality && (m.kinds & (kText | kUnsure)) == kText;
           });
  }

  py::object as_guessed() const {
    if (word_.is_literal()) {
      if (!matches(kText)) return word_.is_number() ? as_number() : word_.guess();
      constexpr std::string_view kWhy = "reads as no text, but may be looked for among texts";
      if (!can_watch() || !word_.is_number()) word_.refuse(kWhy);
      return word_.watched(as_number(), kWhy);
    }
    if (other_ == kBool || (word_.is_nearly_literal() && matches(kNumber)))
      word_.refuse("reads as text, but may not be meant so");
    if ((other_ & kTime) != 0 && matches(other_))
      word_.refuse("reads as text, but may be looked for among times or dates");
    return word_.guess();
  }

  const Word& word_;
  Kinds other_;
  Hints hints_;
  bool can_watch_;
};

// `parameter` is an inspect.Parameter, or None.
py::object read_word(const std::string& name, const Word& word, const py::object& parameter,
                     const Entry& entry, const JobSource& source, const Schema& schema) {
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
  const Types of_default = types_of("default");
  if (of_default.contains(ColumnType::kStr)) return word.as(ColumnType::kStr);
  if (of_default.contains(ColumnType::kDecimal)) {
    if (py::object value = word.as_declared(of_default)) return value;
  }
  Reading reading(word, hints_for(name, entry, source, schema), can_watch_numbers(source));
  const py::object given_default = py::getattr(parameter, "default", py::none());
  // A default of infinity often stands for no limit on a count, so a float asks for no float.
  if (!of_default.empty()) {
    const Kinds kind = kind_of(*of_default.begin());
    reading.add_default(kind == kFloat ? kInt : kind);
  } else if (py::isinstance(given_default, library_object("enum.Enum")) &&
             is_unspellable(py::type::of(given_default))) {
    reading.add_default(kOther);
  }
  const std::optional<ColumnIndex> column = schema.find(name);
  if (reading.is_blind() && word.is_number() && column &&
      schema.columns[*column].type == ColumnType::kStr) {
    word.refuse(fmt::format("reads as a number, but the column '{}' holds text", name));
  }
  return reading.value();
}

}  // namespace

void read_words(const py::dict& parameters, py::handle function, const JobRequest& request,
                const JobSource& source, const Schema& schema) {
  const py::object inner = attempt("inspect.unwrap", function);
  Entry entry{.name = request.function, .second_tables = request.tables};
  if (inner && PyFunction_Check(inner.ptr()))
    entry.definition = source.definition_of(PyFunction_GET_CODE(inner.ptr()));
  for (auto [key, text] : parameters) {
    entry.parameters[text_of(key)] = Word(text_of(key), text).spellings();
  }
  const py::object signature = attempt("inspect.signature", function);
  for (auto [key, text] : parameters) {
    const std::string name = text_of(key);
    const py::object parameter =
        signature ? signature.attr("parameters").attr("get")(key) : py::none();
    parameters[key] = read_word(name, Word(name, text), parameter, entry, source, schema);
  }
}

}  // namespace chunkwise
