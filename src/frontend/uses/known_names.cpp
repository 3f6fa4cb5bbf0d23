#include "frontend/uses/known_names.h"

#include <algorithm>

#include "cpython/convert.h"
#include "cpython/objects.h"
#include "frontend/place.h"
#include "frontend/source/scopes.h"
#include "frontend/uses/liveness.h"

namespace chunkwise {
namespace {

// Not by `f_code`, which is audited.
py::object code_of(py::handle frame) {
  return checked(
      reinterpret_cast<PyObject*>(PyFrame_GetCode(reinterpret_cast<PyFrameObject*>(frame.ptr()))));
}

// A definition's defaults, decorators and bases are evaluated in the scope around it.
bool binds(const Node& statement, const std::string& local) {
  if (!statement.scope) return count_bindings(statement, local) > 0;
  bool found = bound_name(statement) == local;
  walk(statement, [&](const Node& node) {
    found |= node.is_name(local) && node.word("ctx") != "Load";
    return node.role != "body" || node.parent != &statement;
  });
  return found;
}

}  // namespace

KnownNames::KnownNames(py::handle frame, const Node& node, const JobSource& source)
    : source_(&source),
      function_(&node.enclosing_scope()),
      globals_(frame.attr("f_globals")),
      builtins_(frame.attr("f_builtins")),
      frame_(py::reinterpret_borrow<py::object>(frame)),
      running_(&node) {}

KnownNames::KnownNames(const Node& function, py::handle callee, const JobSource& source)
    : source_(&source),
      function_(&function),
      globals_(py::reinterpret_borrow<py::object>(PyFunction_GET_GLOBALS(callee.ptr()))),
      builtins_(py::reinterpret_borrow<py::object>(
          reinterpret_cast<PyFunctionObject*>(callee.ptr())->func_builtins)) {}

std::optional<KnownNames> KnownNames::callee_of(const Node& call) const {
  const py::object callee = value_of(call.at("func"));
  const Node* const function = callee && PyFunction_Check(callee.ptr())
                                   ? source_->definition_of(PyFunction_GET_CODE(callee.ptr()))
                                   : nullptr;
  if (function == nullptr || function->kind != Syntax::kFunctionDef ||
      has_star(call.list("args"))) {
    return std::nullopt;
  }
  KnownNames inner(*function, callee, *source_);
  const Signature signature = signature_of(*function);
  if (PyObject* const defaults = PyFunction_GET_DEFAULTS(callee.ptr())) {
    const size_t count = std::min(py::len(defaults), signature.positional);
    for (size_t i = 1; i <= count; ++i) {
      inner.arguments_[signature.names[signature.positional - i]] =
          py::handle(defaults)[py::int_(-static_cast<int64_t>(i))];
    }
  }
  const auto give = [&](const std::string& parameter, const Node& argument) {
    inner.parameters_[&argument] = parameter;
    inner.arguments_[parameter] = value_of(argument);
  };
  for (size_t i = 0; i < std::min(call.list("args").size(), signature.positional); ++i) {
    give(signature.names[i], *call.list("args")[i]);
  }
  for (const Node* keyword : call.list("keywords")) {
    const std::string& name = keyword->word("arg");
    if (std::ranges::count(std::span(signature.names).subspan(signature.positional_only), name) ==
        0)
      return std::nullopt;
    give(name, keyword->at("value"));
  }
  return inner;
}

std::optional<KnownNames> KnownNames::caller() const {
  const py::object frame = frame_ && is_called_directly(frame_) ? caller_of(frame_) : py::object();
  const Node* const call = frame ? running_call(frame, *source_) : nullptr;
  return call != nullptr ? std::optional(KnownNames(frame, *call, *source_)) : std::nullopt;
}

std::string KnownNames::parameter_for(const Node& argument) const {
  const auto found = parameters_.find(&argument);
  return found != parameters_.end() ? found->second : "";
}

// No binding of it can run any more.
bool KnownNames::keeps_its_value(const std::string& local) const {
  bool has_come = running_ == nullptr;
  return !function_->scope->written_inside.contains(local) &&
         std::ranges::none_of(function_->list("body"), [&](const Node* statement) {
           has_come |= running_ != nullptr && running_->is_inside(*statement);
           return has_come && binds(*statement, local);
         });
}

py::object KnownNames::value_of(const Node& expression) const {
  if (expression.kind == Syntax::kConstant) return expression.constant;
  const std::string name(last_name(expression));
  if (name.empty() || source_->declares_global(name)) return {};
  if (expression.kind == Syntax::kAttribute) {
    const py::object module = value_of(expression.at("value"));
    return module && PyModule_Check(module.ptr())
               ? Place::in_dict(PyModule_GetDict(module.ptr()), name).get()
               : py::object();
  }
  const Node* const owner = owner_of(name, expression.enclosing_scope());
  if (owner == nullptr) {
    const py::object global = Place::in_dict(globals_, name).get();
    return global ? global : Place::in_dict(builtins_, name).get();
  }
  if (owner != function_ || !keeps_its_value(name)) return {};
  if (!frame_) return arguments_.contains(name) ? arguments_.at(name) : py::object();
  const std::optional<Place> place = Place::in_frame(frame_, name);
  return place ? place->get() : py::object();
}

std::string KnownNames::library_name_of(const Node& expression) const {
  const py::object value = value_of(expression);
  return value ? library_name(value).value_or("") : "";
}

std::pair<uint32_t, uint32_t> end_of_running(py::handle frame) {
  int start = 0;
  int line = 0;
  int column = 0;
  PyCode_Addr2Location(reinterpret_cast<PyCodeObject*>(code_of(frame).ptr()),
                       PyFrame_GetLasti(reinterpret_cast<PyFrameObject*>(frame.ptr())), &start,
                       &start, &line, &column);
  return {line, column};
}

const Node* running_call(py::handle frame, const JobSource& source) {
  const Node* const function = source.definition_of(code_of(frame));
  if (function == nullptr || function->kind != Syntax::kFunctionDef || !source.home_of(frame))
    return nullptr;
  const auto [line, column] = end_of_running(frame);
  const Node* found = nullptr;
  walk(*function, [&](const Node& node) {
    if (node.kind == Syntax::kCall && node.end_line == line && node.end_column == column &&
        &node.enclosing_scope() == function) {
      found = &node;
    }
    return found == nullptr;
  });
  return found;
}

}  // namespace chunkwise
