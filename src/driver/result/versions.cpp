#include "driver/result/versions.h"

#include <array>

#include "cpython/convert.h"
#include "driver/result/results.h"

namespace chunkwise {
namespace {

struct Feature {
  const char* pattern;  // A regular expression.
  const char* name;
  uint32_t minor;
};

// Matched against the line that failed to parse.
constexpr std::array<Feature, 5> kSyntax = {{
    {R"(^\s*type\s+\w+\s*[=\[])", "the type statement", 12},
    {R"(^\s*(async\s+def|def|class)\s+\w+\s*\[)", "a type parameter list", 12},
    {R"(\bf(["'])(?:(?!\1).)*\{(?:(?!\1)[^}])*(\\|\1(?:(?!\1).)*\1[^}]*\}))",
     "an f-string with its own quotes or a backslash inside braces", 12},
    {R"(^\s*except\s+[\w.]+\s*,\s*[\w.]+.*:)", "except without brackets", 14},
    {R"((?<![\w"'])t["'])", "a template string", 14},
}};

// Matched against the exception's message.
constexpr std::array<Feature, 14> kLibrary = {{
    {"'batched'.*'itertools'|'itertools'.*'batched'", "itertools.batched", 12},
    {"'sumprod'", "math.sumprod", 12},
    {"'binomialvariate'", "random.binomialvariate", 12},
    {"'int' object has no attribute 'is_integer'", "int.is_integer", 12},
    {"'Fraction' object has no attribute 'is_integer'", "Fraction.is_integer", 12},
    {R"(unsupported format string passed to Fraction\.)", "formatting a Fraction", 12},
    {"'override'.*'typing'|'typing'.*'override'", "typing.override", 12},
    {R"(correlation\(\).*'method')", "statistics.correlation(method=...)", 12},
    {"'(Month|Day)'.*'calendar'|'calendar'.*'(Month|Day)'", "calendar.Month and calendar.Day", 12},
    {"'fma'.*'math'|'math'.*'fma'", "math.fma", 13},
    {"'kde(_random)?'.*'statistics'|'statistics'.*'kde", "statistics.kde", 13},
    {"'replace'.*'copy'|'copy'.*'replace'", "copy.replace", 13},
    {"'heap(push|pop|ify|replace|pushpop)_max'", "heapq's max-heap functions", 14},
    {"'Placeholder'", "functools.Placeholder", 14},
}};

const Feature* find_feature(std::span<const Feature> features, const std::string& text) {
  for (const Feature& feature : features) {
    if (feature.minor <= PY_MINOR_VERSION) continue;
    if (!library_object("re.search")(feature.pattern, text).is_none()) return &feature;
  }
  return nullptr;
}

Error refusal(const std::string& place, const Feature& feature) {
  return {ErrorCode::kRefused,
          "{}{} needs Python 3.{}, and the cluster runs {}",
          place,
          feature.name,
          feature.minor,
          python_version()};
}

}  // namespace

std::string python_version() {
  const std::string_view version = Py_GetVersion();
  return std::string(version.substr(0, version.find(' ')));
}

Error explain_syntax_error(const py::error_already_set& error, const SourceUnit& unit,
                           uint32_t client_minor) {
  const py::object line = py::getattr(error.value(), "lineno", py::none());
  if (line.is_none()) {
    return {ErrorCode::kInvalidInput, "{} is not Python source: {}", unit.filename,
            text_of(error.value())};
  }
  const std::vector<std::string> lines = lines_of({.sources = {unit}}, unit.filename);
  const auto number = line.cast<size_t>();
  const std::string text = number >= 1 && number <= lines.size() ? lines[number - 1] : "";
  const std::string place = fmt::format("{}, line {}: ", unit.filename, number);
  if (const Feature* feature = find_feature(kSyntax, text)) return refusal(place, *feature);
  const std::string message = text_of(error.value().attr("msg"));
  if (client_minor > PY_MINOR_VERSION) {
    return {ErrorCode::kRefused,
            "{}the cluster runs Python {}, which cannot read this ({}):\n{}",
            place,
            python_version(),
            message,
            text};
  }
  return {ErrorCode::kInvalidInput,
          "{}{}: {}\n{}",
          place,
          text_of(error.type().attr("__name__")),
          message,
          text};
}

std::optional<Error> as_newer_feature(const py::error_already_set& error) {
  if (!error.matches(PyExc_AttributeError) && !error.matches(PyExc_ImportError) &&
      !error.matches(PyExc_TypeError)) {
    return std::nullopt;
  }
  const Feature* feature = find_feature(kLibrary, text_of(error.value()));
  return feature != nullptr ? std::optional(refusal("", *feature)) : std::nullopt;
}

}  // namespace chunkwise
