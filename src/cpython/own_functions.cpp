#include "cpython/own_functions.h"

#include <absl/cleanup/cleanup.h>

#include <map>

#include "cpython/convert.h"
#include "cpython/objects.h"
#include "cpython/step.h"
#include "program/operations.h"
#include "program/own_functions.h"

namespace chunkwise {
namespace {

using namespace pybind11::literals;

py::object context_from(const py::str& text) {
  static const py::handle kKnown = for_ever(py::dict());
  constexpr size_t kMostKnown = 64;
  if (kKnown.contains(text)) return kKnown[text];
  const py::list words = text.attr("split")();
  const py::object decimal = library_object("decimal");
  py::list traps;
  for (size_t i = 6; i < words.size(); ++i) {
    traps.append(decimal.attr(words[i]));
  }
  const auto number = [&](size_t i) { return py::int_(py::object(words[i])); };
  py::object context = decimal.attr("Context")(number(0), words[1], number(2), number(3), number(4),
                                               number(5), "traps"_a = traps);
  if (py::len(kKnown) == kMostKnown) kKnown.attr("clear")();
  kKnown[text] = context;
  return context;
}

py::object in_context(const py::str& context, const std::string& text, const py::args& arguments,
                      const py::kwargs& keywords) {
  const py::object decimal = library_object("decimal");
  const py::object outer = decimal.attr("getcontext")();
  decimal.attr("setcontext")(context_from(context));
  const absl::Cleanup restore = [&] { decimal.attr("setcontext")(outer); };
  const Instruction inner = operation_in_context(text, arguments.size());
  if (inner.op == Op::kCallLibrary) return library_object(text)(*arguments, **keywords);
  if (inner.op == Op::kCallMethod)
    return decimal.attr("Decimal").attr(text.c_str())(*arguments, **keywords);
  Definitions none;
  return checked(apply(resolve(inner, none), PySequence_Fast_ITEMS(arguments.ptr()), none));
}

}  // namespace

py::object own_function(const std::string& name) {
  static const std::map<std::string_view, py::handle> kFunctions = {
      {kRandomWord, for_ever(py::cpp_function([](const py::bytes& state, uint64_t n) {
         return random_word(std::string_view(state), py::hash(state), n);
       }))},
      {kCsvRow, for_ever(py::cpp_function([](const py::object& line, const py::kwargs& format) {
         return py::list(library_object("_csv.reader")(py::make_tuple(line), **format))[0]
             .cast<py::object>();
       }))},
      {kSeededDraw, for_ever(py::cpp_function(
                        [](const py::object& seed, const py::str& method, const py::args& given) {
                          return library_object("random.Random")(seed).attr(method)(*given);
                        }))},
      {kMembers, for_ever(library_object("builtins.list"))},
      {kInContext, for_ever(py::cpp_function(in_context))},
      {kIsoDate, for_ever(py::cpp_function([](const py::args& parts) {
         return library_object("datetime.date.fromisocalendar")(*parts).attr("isocalendar")();
       }))}};
  const auto found = kFunctions.find(name);
  if (found == kFunctions.end()) throw NotPlainData("an unknown function");
  return py::reinterpret_borrow<py::object>(found->second);
}

std::string describe_context(py::handle context) {
  std::string text;
  for (const char* name : {"prec", "rounding", "Emin", "Emax", "capitals", "clamp"}) {
    text += py::str(context.attr(name)).cast<std::string>() + " ";
  }
  for (const auto [signal, enabled] : py::dict(context.attr("traps"))) {
    if (enabled.cast<bool>()) text += signal.attr("__name__").cast<std::string>() + " ";
  }
  return text;
}

}  // namespace chunkwise
