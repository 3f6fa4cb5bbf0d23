#include "frontend/hooks/models.h"

#include <algorithm>

#include "cpython/convert.h"
#include "cpython/objects.h"
#include "frontend/demands/summaries.h"
#include "frontend/hooks/hooks.h"
#include "frontend/hooks/nest_review.h"
#include "frontend/hooks/versioned_sum.h"
#include "frontend/source/scopes.h"

namespace chunkwise {
namespace {

constexpr const char* kSource =
#include "models.inc"
    ;

bool accepts(const Node& function, size_t positional, std::span<const std::string> keywords) {
  const Signature signature = signature_of(function);
  if (positional > signature.positional && signature.rest.empty()) return false;
  const Node& arguments = function.at("args");
  const size_t required = signature.positional - arguments.list("defaults").size();
  size_t matched = 0;
  for (size_t i = std::min(positional, signature.positional); i < signature.names.size(); ++i) {
    const bool optional = i < signature.positional
                              ? i >= required
                              : arguments.list("kw_defaults")[i - signature.positional] != nullptr;
    if (i >= signature.positional_only && std::ranges::count(keywords, signature.names[i]) > 0) {
      ++matched;
    } else if (!optional) {
      return false;
    }
  }
  return matched == keywords.size() || !signature.rest_keywords.empty();
}

}  // namespace

Models::Models() : unit_(compile_unit({.filename = "<chunkwise>", .text = kSource})) {
  namespace_["__name__"] = "<chunkwise>";
  namespace_["__builtins__"] = hooked_builtins();
  namespace_["exact_sums"] = py::cpp_function(exact_sums_in);
  namespace_["was_read_quietly"] = py::cpp_function(was_read_quietly);
  namespace_["sum"] = sum_of_python(11);
  py::module_::import("builtins").attr("exec")(unit_->code.front(), namespace_);

  for (py::handle entry : namespace_["MODELS"]) {
    const auto [name, function, lazy, errors_differ, only] =
        entry.cast<std::tuple<std::string, py::object, bool, bool, std::string>>();
    Model model{function, lazy, errors_differ};
    if (!only.empty()) model.only = only == "driver" ? Where::kDriver : Where::kBody;
    const Node& definition = *unit_->definitions.at(PyFunction_GET_CODE(function.ptr()));
    model.takes_function = std::ranges::count(signature_of(definition).names, "real_function") > 0;
    if (model.only != Where::kBody) last_names_.insert(name.substr(name.rfind('.') + 1));
    models_.emplace(name, std::move(model));
  }
}

const Models& Models::get() {
  static const auto& models = *new Models;
  return models;
}

const Model* Models::find(const std::string& name, size_t positional,
                          std::span<const std::string> keywords, Where where) const {
  const auto [begin, end] = models_.equal_range(name);
  for (auto entry = begin; entry != end; ++entry) {
    if (entry->second.only.value_or(where) != where) continue;
    PyObject* code = PyFunction_GET_CODE(entry->second.function.ptr());
    const size_t count = positional + (entry->second.takes_function ? 1 : 0);
    if (accepts(*unit_->definitions.at(code), count, keywords)) return &entry->second;
  }
  return nullptr;
}

bool is_unbound_method(py::handle function) {
  static const py::handle update = for_ever(library_object("collections.Counter.update"));
  return Py_IS_TYPE(function.ptr(), &PyMethodDescr_Type) || function.is(update);
}

std::string model_name(py::handle function, py::object& receiver) {
  if (is_unbound_method(function)) return "";
  if (PyUnicode_Check(function.ptr())) return function.cast<std::string>();
  if (auto name = model_of_sum(function)) return *name;
  const py::object self = py::getattr(function, "__self__", py::none());
  if (self.is_none() || PyModule_Check(self.ptr()) || PyType_Check(self.ptr()))
    return library_name(function).value_or("");
  const std::optional<std::string> type = library_name(py::type::handle_of(self));
  if (!type) return "";
  receiver = self;
  return *type + "." + py::str(py::getattr(function, "__name__", py::str())).cast<std::string>();
}

}  // namespace chunkwise
