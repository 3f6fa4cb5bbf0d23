// Calls, and the inlining of the job's functions and generators.
#include <algorithm>

#include "cpython/packages.h"
#include "frontend/classes.h"
#include "frontend/hooks/models.h"
#include "frontend/hooks/texts.h"
#include "frontend/hooks/versioned_sum.h"
#include "frontend/lower/lowerer.h"
#include "frontend/source/scopes.h"
#include "frontend/uses/liveness.h"
#include "frontend/uses/queues.h"
#include "frontend/uses/sequence_uses.h"
#include "program/operations.h"
#include "program/packages.h"

namespace chunkwise {
namespace {

constexpr size_t kMaxInliningDepth = 40;

// Whether the function returns only by its last statement, if at all.
bool returns_at_end(const Node& function, Nodes body) {
  bool early = false;
  for (const Node* statement : body) {
    walk(*statement, [&](const Node& node) {
      early = early || (node.kind == Syntax::kReturn && &node != body.back() &&
                        &node.enclosing_scope() == &function);
      return !early;
    });
  }
  return !early;
}

// Whether it returns what a call of itself returns, as a walk down a tree does.
bool returns_own_call(const Node& function) {
  bool found = false;
  walk(function, [&](const Node& node) {
    const Node* value = node.kind == Syntax::kReturn ? node.child("value") : nullptr;
    found = found || (value != nullptr && value->kind == Syntax::kCall &&
                      value->at("func").is_name(function.word("name")));
    return !found;
  });
  const Signature signature = signature_of(function);
  return found && signature.rest.empty() && signature.rest_keywords.empty();
}

bool is_data(const Operand& value) {
  return value.form == Form::kRegister || value.form == Form::kConstant ||
         value.form == Form::kRecord;
}

bool holds_generator(const Operand& value) {
  return value.form == Form::kGenerator || std::ranges::any_of(value.items, holds_generator);
}

// Whether the function uses its `**keywords` only as such.
bool is_only_passed_on(const Node& function, const std::string& name) {
  bool only = true;
  walk(function, [&](const Node& node) {
    return only &= !node.is_name(name) ||
                   (node.parent->type == "keyword" && node.parent->word("arg").empty());
  });
  return only;
}

bool is_super(const Node& node) {
  return node.kind == Syntax::kCall && node.at("func").is_name("super");
}

// Whether `test` holds for any part of the call's arguments.
bool has_in_arguments(const Node& call, bool (*test)(const Node&)) {
  bool found = false;
  walk(call, [&](const Node& node) {
    if (&node == call.child("func")) return false;
    found = found || (&node != &call && test(node));
    return !found;
  });
  return found;
}

bool has_call_in_arguments(const Node& call) {
  return has_in_arguments(call, [](const Node& node) { return node.kind == Syntax::kCall; });
}

// Whether evaluating them can neither raise nor change anything.
bool has_plain_arguments(const Node& call) {
  return !has_in_arguments(call, [](const Node& node) {
    return node.kind != Syntax::kName && node.kind != Syntax::kConstant &&
           node.kind != Syntax::kTuple && node.type != "keyword";
  });
}

}  // namespace

const Node* Lowerer::definition(const Operand& function) const {
  if (function.form == Form::kClosure) return function.node;
  if (function.form != Form::kLive || !PyFunction_Check(function.object.ptr())) return nullptr;
  const Node* node = source_.definition_of(PyFunction_GET_CODE(function.object.ptr()));
  return node != nullptr && node->kind != Syntax::kModule ? node : nullptr;
}

Operand Lowerer::call_expression(const Node& node) {
  const Scoped site(call_site_, &node);
  if (is_drain(&node)) return call_helper("drained", {expression(node.at("args"))});
  const Node& function = node.at("func");
  const auto call_here = [&](const Operand& callee) {
    if (auto result = call_with_star(callee, node)) return *result;
    return with_arguments(node, callee,
                          [&](Arguments given) { return call(callee, std::move(given)); });
  };
  if (function.kind != Syntax::kAttribute) {
    const Operand callee = expression(function);
    if (callee.form == Form::kLive && is_eval(callee.object)) return call_eval(node);
    if (callee.form == Form::kRegister && function.kind == Syntax::kCall &&
        last_name(function.at("func")) != "get") {
      throw Unsupported{"a call of what a call returns"};
    }
    return call_here(callee);
  }
  const std::string& name = function.word("attr");
  if (is_super(function.at("value"))) return call_here(super_member(function.at("value"), name));
  const Operand receiver = expression(function.at("value"));
  if (auto view = known_view(receiver, node)) return *view;
  const auto member = class_of(receiver) ? find_member(class_of(receiver), name) : std::nullopt;
  const bool is_of_dict = receiver.form == Form::kInstance && member &&
                          !is_job_class(member->owner) && PyDict_Check(receiver.object.ptr());
  if (receiver.form == Form::kLive || receiver.form == Form::kError ||
      (receiver.form == Form::kInstance && !is_of_dict)) {
    return call_here(attribute(receiver, name, &function));
  }
  if (receiver.form == Form::kChoice) {
    return for_each_choice(
        receiver, [&](const Operand& each) { return call_here(attribute(each, name, &function)); });
  }
  // CPython looks the method up before it evaluates the arguments.
  if (!has_plain_arguments(node) && may_be_caught()) require_method(receiver, function);
  const size_t assignments = set_attributes_.count(name);
  const size_t inlined = activations_.size();
  return with_arguments(node, {}, [&](Arguments given) {
    // An operator runs a special method unseen.
    if (!has_plain_arguments(node)) called_late_.insert(name);
    const bool may_operate = !has_plain_arguments(node) && assumptions_.has_operators;
    if (set_attributes_.count(name) != assignments ||
        (may_operate && assumptions_.set_unseen.contains(name)))
      throw Unsupported{"a call whose arguments assign " + name};
    return call_method(
        node, receiver, std::move(given),
        may_operate || activations_.size() != inlined || has_call_in_arguments(node));
  });
}

Operand Lowerer::call(const Operand& callee, Arguments arguments) {
  if (definition(callee) != nullptr) return call_function(callee, std::move(arguments));
  if (callee.form == Form::kLive) return call_live(callee.object, std::move(arguments));
  if (callee.form == Form::kChoice)
    return for_each_choice(callee, [&](const Operand& each) { return call(each, arguments); });
  if (callee.form == Form::kConstant && callee.object.is_none() && function_ == program_.body) {
    fail();
    return callee;
  }
  if (callee.form == Form::kBound) {
    arguments.prepend(callee.items[0]);
    return call(callee.items[1], std::move(arguments));
  }
  if (const py::object type = class_of(callee)) {
    const auto member = find_member(type, "__call__");
    if (!member || !is_job_class(member->owner)) throw Unsupported{"a call of this object"};
    return call(bind_member(*member, "__call__", callee, type), std::move(arguments));
  }
  const auto of_object = [&](const Operand&, const Operand& self) { return call(self, arguments); };
  return with_method(callee, "__call__", {}, of_object, [&](const Operand& function) {
    if (!arguments.names.empty()) throw Unsupported{"keywords for a function that is not known"};
    std::vector<Operand> operands = arguments.positional;
    operands.insert(operands.begin(), function);
    return emit(Op::kCall, operands);
  });
}

Operand Lowerer::call_live(const py::object& callee, Arguments arguments) {
  if (is_job_class(callee)) return construct(callee, std::move(arguments));
  if (const py::object type = class_of_record_maker(callee)) {
    return Operand::in(make_object(type, outline_of(type).fields, arguments.positional).reg);
  }
  if (const auto name = model_of_sum(callee))
    return call_library(*name, callee, std::move(arguments));
  if (auto result = call_of_time(callee, arguments)) return *result;
  if (auto result = call_of_generator(callee, arguments)) return *result;
  if (auto result = call_of_logging(callee, arguments)) return *result;
  if (const auto name = library_name(callee)) {
    return call_library(*name, callee, std::move(arguments));
  }
  // A guard would show the owner of the function that it looks like.
  PyObject* const held =
      PyCFunction_Check(callee.ptr()) ? PyCFunction_GET_SELF(callee.ptr()) : nullptr;
  const py::object self = held != nullptr ? py::reinterpret_borrow<py::object>(held)
                                          : py::getattr(callee, "__self__", py::none());
  if (self.is_none()) return call_adapter(callee, std::move(arguments));
  if (is_output(self)) return call_output(self, callee, arguments);
  const Operand receiver = read_object(self, "self");
  if (PyMethod_Check(callee.ptr())) {
    const Operand function = Operand::live(callee.attr("__func__"));
    if (definition(function) != nullptr) {
      return call({.form = Form::kBound, .items = {receiver, function}}, std::move(arguments));
    }
  }
  if (receiver.form != Form::kRegister) throw Unsupported{"a call of " + name_for_people(callee)};
  return call_builtin_method(receiver, callee.attr("__name__").cast<std::string>(),
                             std::move(arguments));
}

Operand Lowerer::call_method(const Node& call_node, const Operand& receiver, Arguments arguments,
                             bool arguments_may_act) {
  const Node& function = call_node.at("func");
  const std::string& name = function.word("attr");
  const std::vector<Operand>& keys = arguments.positional;
  if (name == Operation::kGet && arguments.names.empty() && !keys.empty() && keys.size() <= 2) {
    const Operand fallback = keys.size() == 2 ? keys[1] : Operand::none();
    if (auto item = choice_in(receiver, keys[0], &fallback)) return *item;
  }
  const auto typed = [&](const Operand& object) {
    if (object.form == Form::kLive) return call(attribute(object, name, nullptr), arguments);
    const auto member = find_member(class_of(object), name);
    if (member && Py_IS_TYPE(member->value.ptr(), &PyProperty_Type) && arguments_may_act)
      throw Unsupported{"a call of what a property gives"};
    if (object.form == Form::kInstance) return call(attribute(object, name, nullptr), arguments);
    if (name == "_replace" && kind_of_class(object.object) == ClassKind::kNamedTuple &&
        definition(Operand::live(member->value)) == nullptr) {
      if (definition(Operand::live(py::getattr(find_member(object.object, "_make")->value,
                                               "__func__", py::none()))) != nullptr)
        throw Unsupported{"_replace beside the class's own _make"};
      return replace_fields(object, arguments);
    }
    if (name == "_asdict" && kind_of_class(object.object) == ClassKind::kNamedTuple &&
        definition(Operand::live(member->value)) == nullptr && call_node.fields.size() == 1) {
      return fields_as_dict(object, false);
    }
    if (member && !is_job_class(member->owner) && name != "__class__")
      return call_builtin_method(object, name, arguments);

    return call(attribute(object, name, nullptr), arguments);
  };
  const auto otherwise = [&](const Operand& object) {
    const bool may_be_lazy =
        arguments.positional.size() == 1 && is_generator(arguments.positional.front());
    const bool lazy = may_be_lazy && arguments.positional.front().form == Form::kGenerator;
    if (may_be_lazy && assumptions_.stored_methods.contains(name))
      throw Unsupported{"a generator for a function that an attribute may hold"};
    if (may_be_lazy) draining_methods_.insert(name);
    Arguments given = arguments;
    const bool loops = name == Operation::kUpdate && may_be_lazy;
    if (const auto live = loops ? settled_value(object) : std::nullopt) {
      const std::string type = library_name(py::type::handle_of(*live)).value_or("");
      Arguments all = given;
      all.prepend(object);
      if (auto result = call_model(type + ".update", {}, std::move(all))) return *result;
    }
    if (may_be_lazy && name == Operation::kExtend)
      return call_helper("extend", {object, given.positional.front()});
    if (lazy && name == Operation::kUpdate && given.names.empty())
      return update_from(object, given.positional.front());
    if (lazy && name == Operation::kJoin) {
      given.positional.front() = call_helper("to_list", {given.positional.front()});
    }
    return call_builtin_method(object, name, std::move(given));
  };
  if (arguments.positional.empty() || call_node.list("args").empty()) {
    return dispatch(receiver, name, &function, typed, [&](const Operand& object) {
      if (name == "timetuple" && arguments.names.empty()) return time_tuple(object);
      return call_builtin_method(object, name, arguments);
    });
  }
  return dispatch(receiver, name, &function, typed, otherwise);
}

Operand Lowerer::call_builtin_method(const Operand& receiver, const std::string& name,
                                     Arguments arguments) {
  for (auto* given : {&arguments.positional, &arguments.values}) {
    for (Operand& each : *given) {
      if (each.form == Form::kClosure && has_packages() && takes_callback(name))
        each = Operand::in(make_closure(each, /*used_at_once=*/true));
    }
  }
  arguments.prepend(receiver);
  return emit_call(Op::kCallMethod, name, arguments);
}

Operand Lowerer::emit_call(Op op, const std::string& name, const Arguments& arguments) {
  Instruction instruction{.op = op, .arguments = regs(arguments.positional), .name = name};
  instruction.keywords = arguments.names;
  for (size_t i = 0; i < arguments.names.size(); ++i) {
    const Operand& value = arguments.values[i];
    const bool is_key = arguments.names[i] == "key" && instruction.name.has(kRanks);
    instruction.arguments.push_back(is_key ? sort_key(value) : reg(value));
  }
  return Operand::in(out_->value(std::move(instruction)));
}

Operand Lowerer::call_helper(const char* model, std::vector<Operand> arguments) {
  return call_function(Operand::live(Models::get().helper(model)), {std::move(arguments)});
}

Operand Lowerer::default_of(const Operand& function, const std::string& parameter) {
  const auto missing = [&] { return Unsupported{"a call that lacks the argument " + parameter}; };
  if (function.form == Form::kClosure) {
    const auto found = std::ranges::find(function.names, parameter);
    if (found == function.names.end()) throw missing();
    return function.items[found - function.names.begin()];
  }
  const Signature signature = signature_of(*definition(function));
  const auto position =
      static_cast<size_t>(std::ranges::find(signature.names, parameter) - signature.names.begin());
  PyObject* value = nullptr;
  if (position >= signature.positional) {
    PyObject* defaults = PyFunction_GET_KW_DEFAULTS(function.object.ptr());
    if (defaults != nullptr) {
      rely_on_defaults(defaults);
      value = PyDict_GetItemString(defaults, parameter.c_str());
    }
  } else if (PyObject* defaults = PyFunction_GET_DEFAULTS(function.object.ptr())) {
    const size_t first = signature.positional - PyTuple_GET_SIZE(defaults);
    if (position >= first) value = PyTuple_GET_ITEM(defaults, position - first);
  }
  if (value == nullptr) throw missing();
  const auto object = py::reinterpret_borrow<py::object>(value);
  const bool of_model = Models::get().holds(*definition(function));
  return of_model ? Operand::constant(object) : read_object(object, parameter);
}

// The value of each named parameter, then those of *rest and **rest_keywords.
std::vector<Operand> Lowerer::bind(const Operand& function, Arguments arguments) {
  const Signature signature = signature_of(*definition(function));
  std::vector<std::optional<Operand>> given(signature.names.size());
  Operand rest = Operand::tuple({});
  Operand rest_keywords{.form = Form::kKeywords};
  for (size_t i = 0; i < arguments.positional.size(); ++i) {
    (i < signature.positional ? given[i].emplace() : rest.items.emplace_back()) =
        std::move(arguments.positional[i]);
  }
  bool fits = true;
  for (size_t i = 0; i < arguments.names.size(); ++i) {
    const auto found =
        std::find(signature.names.begin() + static_cast<ptrdiff_t>(signature.positional_only),
                  signature.names.end(), arguments.names[i]);
    if (found == signature.names.end()) {
      rest_keywords.names.push_back(arguments.names[i]);
      rest_keywords.items.push_back(arguments.values[i]);
    } else {
      fits = fits && !std::exchange(given[found - signature.names.begin()], arguments.values[i]);
    }
  }
  if (!fits || (signature.rest.empty() && !rest.items.empty()) ||
      (signature.rest_keywords.empty() && !rest_keywords.items.empty())) {
    throw Unsupported{"a call with the wrong arguments"};
  }
  std::vector<Operand> values;
  for (size_t i = 0; i < given.size(); ++i) {
    values.push_back(given[i] ? *given[i] : default_of(function, signature.names[i]));
  }
  values.push_back(std::move(rest));
  values.push_back(std::move(rest_keywords));
  return values;
}

// The parameters before `first` are left for the caller to assign.
Activation& Lowerer::activate(const Operand& function, const std::vector<Operand>& values,
                              size_t first) {
  Activation& callee = activations_.emplace_back();
  callee.function = definition(function);
  // The job's own function may start an iterator at any time, whatever its name.
  if (call_site_ != nullptr && call_site_->kind == Syntax::kCall &&
      (callee.function->kind == Syntax::kFunctionDef || callee.function->kind == Syntax::kLambda) &&
      !Models::get().holds(*callee.function) && std::ranges::any_of(values, holds_generator) &&
      !call_site_->list("args").empty() && is_started_at_once(*call_site_->list("args").front())) {
    outdated_ = assumptions_.own_consumers.insert(call_site_).second || outdated_;
  }
  if (callee.function->scope->introspects) throw Unsupported{"a function that uses locals or eval"};
  if (here_ != nullptr) callee.path = here_->path;
  callee.path.insert(callee.path.end(), {call_site_, callee.function});
  if (function.form == Form::kClosure) {
    callee.parent = function.activation;
  } else {
    callee.callable = function.object;
    callee.globals = function.object.attr("__globals__");
    callee.builtins = function.object.attr("__builtins__");
  }
  declare_locals(callee);
  const auto dict_of = [&](const Operand& keywords) {
    return keywords.names.empty() ? emit(Op::kMakeDict, {})
                                  : call_dict({.names = keywords.names, .values = keywords.items});
  };
  Signature signature = signature_of(*callee.function);
  signature.names.insert(signature.names.end(), {signature.rest, signature.rest_keywords});
  for (size_t i = first; i < values.size(); ++i) {
    if (signature.names[i].empty()) continue;
    const bool is_dict = values[i].form == Form::kKeywords &&
                         !is_only_passed_on(*callee.function, signature.names[i]);
    assign_local(callee, signature.names[i], is_dict ? dict_of(values[i]) : values[i]);
  }
  return callee;
}

Operand Lowerer::call_function(const Operand& function, Arguments arguments,
                               std::optional<Jump> on_decline) {
  if (function.object.is(Models::get().helper("members"))) {
    return call_helper("each", std::move(arguments.positional));
  }
  if (function.object.is(Models::get().helper("is_subclassed"))) {
    return call_helper(has_packages() ? "is_enum_member_or_numpy_float" : "is_enum_member",
                       std::move(arguments.positional));
  }
  if (function.object.is(Models::get().helper("keep_arguments"))) {
    const Operand error = arguments.positional.front();
    arguments.positional.erase(arguments.positional.begin());
    if (!arguments.names.empty()) throw Unsupported{"keywords for an exception"};
    set_part_of_error(error, "args", Operand::tuple(std::move(arguments.positional)));
    return Operand::none();
  }
  if (function.object.is(Models::get().helper("unfaithful"))) {
    out_->stop("");
    return Operand::none();
  }
  if (function.object.is(Models::get().helper("adds_otherwise")))
    return out_->jump(kExactSum), Operand::none();
  if (function.object.is(Models::get().helper("real_one_raises"))) return fail(), Operand::none();
  if (assumptions_.groups_are_iterators && function.object.is(Models::get().helper("each"))) {
    return emit_call(Op::kCallLibrary, "builtins.iter", arguments);
  }
  const Node& node = *definition(function);
  std::vector<Operand> values = bind(function, std::move(arguments));
  if (function.object.is(Models::get().helper("to_list"))) ask_length(values[0]);
  if (function.object.is(Models::get().helper("extend"))) ask_length(values[1]);
  const py::object self =
      values.front().form == Form::kInstance ? values.front().object : py::object();
  const bool recursive =
      !Models::get().holds(node) && std::ranges::any_of(inlining_, [&](const Activation* caller) {
        // Objects that call the same method of their parts are as many as there are parts.
        return caller->function == &node && caller->callable.is(function.object) &&
               (!self || caller->self.is(self));
      });
  // With its first turn inlined, the analysis could not read it as a tree.
  const bool descends = !Models::get().holds(node) &&
                        std::all_of(values.begin(), values.end() - 2, is_data) &&
                        returns_own_call(node);
  if ((recursive || descends) && function.form == Form::kLive && !node.scope->generator) {
    if (operating_ && mentions(node, "NotImplemented")) throw Unsupported{"a recursive operator"};
    values.resize(values.size() - 2);
    return Operand::in(out_->value({.op = Op::kCallFunction,
                                    .arguments = regs(values),
                                    .index = function_of(function.object)}));
  }
  if (recursive || inlining_.size() > kMaxInliningDepth) {
    throw Unsupported{"a recursive generator or closure"};
  }
  Activation& callee = activate(function, values, 0);
  callee.on_decline = on_decline;
  callee.self = self;
  if (!node.scope->generator) return inline_body(callee, node.list("body"));
  callee.emitter = out_;
  callee.loop_depth = out_->loop_depth();
  return {.form = Form::kGenerator, .activation = &callee};
}

Operand Lowerer::inline_body(Activation& callee, Nodes body) {
  std::vector<const Activation*> stack = inlining_;
  stack.push_back(&callee);
  const Scoped callers(inlining_, std::move(stack));
  const Scoped current(here_, &callee);
  Operand result = Operand::none();
  if ((returns_at_end(*callee.function, body) && !callee.on_decline) ||
      callee.function->scope->generator) {
    const Label end = out_->new_label();
    const Jump leave = out_->exit(Op::kLeave, end);
    callee.on_return = [&](const Operand& value) {
      callee.function->scope->generator ? out_->jump(leave) : void(result = value);
    };
    out_->block(end, [&] { statements(body); });
    return result;
  }
  result = Operand::in(out_->new_register());
  const Label end = out_->new_label();
  const Jump leave = out_->exit(Op::kLeave, end);
  callee.on_return = [&](const Operand& value) {
    out_->move(result.reg, reg(value));
    out_->jump(leave);
  };
  out_->block(end, [&] {
    statements(body);
    out_->move(result.reg, out_->constant(Value::none()));
  });
  return result;
}

// For a generator that cannot be inlined, and may stand for an iterator that need not be.
void Lowerer::reconsider(const Operand& generator) {
  if (generator.activation->callable.is(Models::get().helper("each"))) {
    outdated_ = assumptions_.groups_are_iterators = true;
  } else if (inlines_iterators_ && Models::get().holds(*generator.activation->function)) {
    outdated_ = assumptions_.iterators_are_real = true;
  }
}

void Lowerer::run_generator(const Operand& generator, std::function<void(const Operand&)> consume) {
  Activation& callee = *generator.activation;
  const bool repeated = callee.emitter != out_ || callee.loop_depth != out_->loop_depth();
  if (std::exchange(callee.consumed, true) || repeated) {
    reconsider(generator);
    throw Unsupported{"a generator that is used more than once"};
  }
  const std::vector<const Activation*> callers = inlining_;
  const bool reads_ahead = callee.callable.is(Models::get().helper("grouped"));
  const auto run = [&](const Emitter::Wrapper& as_consumer) {
    callee.on_yield = [&](const Operand& item) {
      const Scoped stack(inlining_, callers);
      as_consumer([&] { consume(item); });
    };
    stop_on(reads_ahead ? "builtins.BaseException" : "builtins.StopIteration",
            [&] { inline_body(callee, callee.function->list("body")); });
  };
  if (reads_ahead) return run_ahead(run);
  run([](const Body& body) { body(); });
}

}  // namespace chunkwise
