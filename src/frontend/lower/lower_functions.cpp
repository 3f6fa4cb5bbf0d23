// Functions that cannot be inlined: they are values, special methods or recursive.
#include <algorithm>

#include "base/text.h"
#include "cpython/package_calls.h"
#include "frontend/classes.h"
#include "frontend/lower/lowerer.h"
#include "frontend/source/scopes.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

// The names that a closure takes from the functions around it.
Names free_names(const Node& closure) {
  Names names;
  for (const Node* statement : closure.list("body")) {
    walk(*statement, [&](const Node& node) {
      if (node.kind != Syntax::kName) return true;
      const Node* owner = owner_of(node.word("id"), node.enclosing_scope());
      if (owner != nullptr && !owner->is_inside(closure)) names.insert(node.word("id"));
      return true;
    });
  }
  return names;
}

// An IR function has a fixed number of positional parameters.
uint32_t fixed_arity(const Node& function) {
  const Signature signature = signature_of(function);
  if (!signature.rest.empty() || !signature.rest_keywords.empty() || function.scope->generator) {
    throw Unsupported{"a generator or a function with *arguments, used as a value"};
  }
  return static_cast<uint32_t>(signature.names.size());
}

// How many arguments its callers pass, taking it that they leave the defaults alone.
uint32_t required_arity(const Node& function) {
  fixed_arity(function);
  return static_cast<uint32_t>(signature_of(function).positional -
                               function.at("args").list("defaults").size());
}

}  // namespace

FunctionIndex Lowerer::reserve_function(const py::object& live) {
  program_.functions.emplace_back();
  result_.definitions.functions.push_back(live);
  return static_cast<FunctionIndex>(program_.functions.size() - 1);
}

void Lowerer::define_function(FunctionIndex index, const std::string& name, uint32_t captures,
                              uint32_t parameters,
                              const std::function<Operand(std::vector<Operand>)>& body) {
  Emitter emitter(name, line_);
  Activation& root = activations_.emplace_back();
  root.path = here_ != nullptr && !result_.definitions.functions[index]
                  ? here_->path
                  : CallPath{result_.definitions.functions[index].ptr()};
  const Scoped output(out_, &emitter);
  const Scoped function(function_, index);
  const Scoped current(here_, &root);
  const Scoped site(call_site_, static_cast<const Node*>(nullptr));
  const Scoped callers(inlining_, {});
  const Scoped attempts(attempts_, {});
  std::vector<Operand> arguments;
  while (arguments.size() < captures + parameters) {
    arguments.push_back(Operand::in(emitter.new_register()));
  }
  try {
    emitter.effect({.op = Op::kReturn, .arguments = {reg(body(std::move(arguments)))}});
  } catch (const Unsupported& unsupported) {
    emitter.stop("pieces cannot run " + unsupported.what);
  }
  program_.functions[index] = emitter.finish(captures, parameters);
  program_.functions[index].is_live = static_cast<bool>(result_.definitions.functions[index]);
}

// It takes every parameter by position.
FunctionIndex Lowerer::function_of(const py::object& callable, const py::object& self_type) {
  const Node& node = *definition(Operand::live(callable));
  const uint32_t arity = fixed_arity(node);
  const auto [entry, added] = functions_.try_emplace({callable.ptr(), self_type.ptr()});
  if (!added) return entry->second;
  const FunctionIndex index = entry->second = reserve_function(callable);
  define_function(index, name_for_people(callable), 0, arity, [&](std::vector<Operand> values) {
    if (self_type && !values.empty()) values.front().object = self_type;
    return inline_body(activate(Operand::live(callable), values, 0), node.list("body"));
  });
  return index;
}

// It takes the required parameters. A call with any others leaves the record to the driver.
FunctionIndex Lowerer::method_with_defaults(const py::object& method, const py::object& self_type) {
  const Operand function = Operand::live(method);
  const uint32_t arity = required_arity(*definition(function));
  const FunctionIndex index = reserve_function(method);
  define_function(index, name_for_people(method), 0, arity, [&](std::vector<Operand> values) {
    if (!values.empty()) values.front().object = self_type;
    return call(function, {std::move(values)});
  });
  return index;
}

// For a method without arguments that pieces can run only where it is inlined.
FunctionIndex Lowerer::stopping_function(const std::string& name) {
  const FunctionIndex index = reserve_function({});
  define_function(index, name, 0, 1, [&](const std::vector<Operand>&) -> Operand {
    throw Unsupported{name + " outside a for statement"};
  });
  return index;
}

// How many arguments the callers of a function or adapter pass.
uint32_t Lowerer::arity_as_value(const py::object& callable) const {
  if (const Node* node = definition(Operand::live(callable))) return required_arity(*node);
  if (!is_adapter(callable)) throw Unsupported{"the function " + name_for_people(callable)};
  const bool is_method = PyMethod_Check(callable.ptr());
  if (!is_method && !py::hasattr(callable, "func")) return 1;
  const py::object inner = callable.attr(is_method ? "__func__" : "func");
  const Node* node = definition(Operand::live(inner));
  if (PyType_Check(inner.ptr())) return 0;  // As a factory.
  if (node == nullptr) throw Unsupported{"the function " + name_for_people(inner)};
  const size_t bound = is_method ? 1 : py::len(callable.attr("args"));
  const py::dict keywords = is_method ? py::dict() : py::dict(callable.attr("keywords"));
  const std::vector<std::string> names = signature_of(*node).names;
  size_t end = bound;
  while (end < required_arity(*node) && !keywords.contains(names[end])) {
    ++end;
  }
  return static_cast<uint32_t>(end - bound);
}

// For a function or adapter of the job's, or a class that serves as a factory.
FunctionIndex Lowerer::function_value(const py::object& callable) {
  const Operand function = Operand::live(callable);
  const Node* node = definition(function);
  // Each look-up of a method makes another object, which equals the others.
  const auto is_twin = [&](const py::object& other) {
    return other && PyMethod_Check(other.ptr()) && !other.is(callable) && other.equal(callable);
  };
  if (PyMethod_Check(callable.ptr()) &&
      std::ranges::any_of(result_.definitions.functions, is_twin)) {
    // Describing a variable goes on, to find all that could be numbered instead.
    if (!is_reading_variables) throw NotPlainData(kTwinMethods);
    has_twin_methods_ = true;
  }
  try {
    const uint32_t arity = is_job_class(callable) ? 0 : arity_as_value(callable);
    if (node != nullptr && arity == fixed_arity(*node)) return function_of(callable);
    const auto [entry, added] = functions_.try_emplace({callable.ptr(), Py_None});
    if (!added) return entry->second;
    const FunctionIndex index = entry->second = reserve_function(callable);
    defaults_dropped_ = defaults_dropped_ || node != nullptr || PyMethod_Check(callable.ptr()) ||
                        (is_adapter(callable) && py::hasattr(callable, "func"));
    define_function(index, name_for_people(callable), 0, arity, [&](std::vector<Operand> values) {
      return call(function, {std::move(values)});
    });
    return index;
  } catch (const Unsupported& unsupported) {
    if (node != nullptr) passed_functions_.push_back(callable.ptr());  // A number would do.
    throw NotPlainData(unsupported.what);
  }
}

// `key=counts.get` is a function that captures `counts`.
Operand Lowerer::key_function(const Node& node) {
  if (node.kind != Syntax::kAttribute || node.word("attr") != "get") return expression(node);
  const Operand receiver = expression(node.at("value"));
  if (receiver.form != Form::kRegister) return attribute(receiver, "get", &node);
  require_method(receiver, node);  // There may be no item to call it for.
  const FunctionIndex index = reserve_function({});
  define_function(index, "get", 1, 1, [&](std::vector<Operand> values) {
    const auto typed = [&](const Operand& object) {
      return call(attribute(object, "get", nullptr), {{values[1]}});
    };
    return dispatch(values[0], "get", &node, typed, [&](const Operand& object) {
      return call_builtin_method(object, "get", {{values[1]}});
    });
  });
  return Operand::in(
      out_->value({.op = Op::kMakeFunction, .arguments = {receiver.reg}, .index = index}));
}

Register Lowerer::sort_key(const Operand& key) {
  if (key.form == Form::kClosure) return make_closure(key, true);
  if (key.form != Form::kLive) return reg(key);
  const std::string kind = library_name(py::type::handle_of(key.object)).value_or("");
  // Only its result is seen, and the analysis knows this form.
  if (kind == "operator.itemgetter") {
    const Value keys = plain_value(keys_of_getter(key.object));
    return out_->constant(
        Value::of_text(Kind::kBuilt, kind, {keys.items().begin(), keys.items().end()}));
  }
  if (!has_number(key.object) &&
      !among(kind, {"operator.attrgetter", "operator.methodcaller", "functools.partial"}) &&
      !library_name(key.object).value_or("").starts_with("operator.")) {
    return reg(key);
  }
  const FunctionIndex index = reserve_function({});
  define_function(index, "key", 0, 1,
                  [&](std::vector<Operand> values) { return call(key, {std::move(values)}); });
  return out_->value({.op = Op::kMakeFunction, .index = index});
}

Operand Lowerer::factory(const Operand& callable) {
  if (callable.form != Form::kLive ||
      !(is_job_class(callable.object) || has_number(callable.object)))
    return callable;
  return Operand::in(
      out_->value({.op = Op::kMakeFunction, .index = function_value(callable.object)}));
}

// Captures are copies, which is exact only if the closure is done with before they change.
Register Lowerer::make_closure(const Operand& closure, bool used_at_once) {
  const Node& node = *closure.node;
  if (!closure.items.empty()) throw Unsupported{"a closure with defaults, used as a value"};
  const uint32_t arity = fixed_arity(node);
  Activation& captured = activations_.emplace_back();
  captured.parent = closure.activation;
  std::vector<std::string> names;
  std::vector<Register> captures;
  for (const std::string& name : free_names(node)) {
    const Scoped current(here_, closure.activation);
    const Local* local = find_local(name).second;
    if (local == nullptr || (local->place && !local->single)) continue;
    if (!used_at_once) throw Unsupported{"a closure that is stored, and uses " + name};
    const Operand value = read_name(name);
    const bool timeless = value.form == Form::kConstant || value.form == Form::kLive ||
                          value.form == Form::kInstance || value.form == Form::kContainer;
    captured.locals[name] = {.single = true, .operand = value};
    if (timeless) continue;
    names.push_back(name);
    captures.push_back(value.form == Form::kClosure ? make_closure(value, true) : reg(value));
  }
  const FunctionIndex index = reserve_function({});
  const auto count = static_cast<uint32_t>(captures.size());
  const std::string& title = node.word("name");
  define_function(
      index, title.empty() ? "<lambda>" : title, count, arity, [&](std::vector<Operand> values) {
        for (uint32_t i = 0; i < count; ++i) {
          captured.locals[names[i]].operand = values[i];
        }
        const Operand inner{.form = Form::kClosure, .node = &node, .activation = &captured};
        values.erase(values.begin(), values.begin() + count);
        return inline_body(activate(inner, values, 0), node.list("body"));
      });
  return out_->value({.op = Op::kMakeFunction, .arguments = std::move(captures), .index = index});
}

}  // namespace chunkwise
