// `eval` of a text that is known (hooks/texts.h). Its expression is inlined, and each of its names
// is looked up in the namespaces that the call gives.
#include <algorithm>

#include "frontend/hooks/texts.h"
#include "frontend/lower/lowerer.h"
#include "frontend/source/scopes.h"
#include "frontend/text_of.h"

namespace chunkwise {
namespace {

constexpr const char* kBuiltins = "__builtins__";

Operand text(const std::string& name) {
  return Operand::constant(py::str(name));
}

bool is_text(const Node* key) {
  return key->kind == Syntax::kConstant && PyUnicode_CheckExact(key->constant.ptr());
}

bool is_display_of_names(const Node& node) {
  return node.kind == Syntax::kDict && std::ranges::all_of(node.list("keys"), [](const Node* key) {
           return key == nullptr || is_text(key);
         });
}

}  // namespace

// A display is not made, so that it may hold modules and functions.
Lowerer::Namespace Lowerer::namespace_in(const Node& node) {
  Namespace space{.is_fresh = is_display_of_names(node)};
  if (!space.is_fresh) {
    const Scoped wanted(any_dict_is_table_, node.kind == Syntax::kName);
    const Operand& part = space.parts.emplace_back(expression(node));
    if (part.form == Form::kRegister) require_dict(part);
    if (part.form != Form::kRegister && part.form != Form::kRecord &&
        !(part.form == Form::kContainer && PyDict_CheckExact(part.object.ptr()))) {
      throw Unsupported{"eval in this namespace"};
    }
    space.is_fresh = node.kind == Syntax::kCall && node.at("func").kind == Syntax::kName &&
                     expression(node.at("func")).object.is(library_object("builtins.dict"));
    return space;
  }
  for (size_t i = 0; i < node.list("keys").size(); ++i) {
    const Node* const key = node.list("keys")[i];
    const Node& value = *node.list("values")[i];
    Operand part{.form = Form::kKeywords};
    if (key == nullptr) {
      if (space.builtins || is_display_of_names(value)) throw Unsupported{"eval in this namespace"};
      part = namespace_in(value).parts.front();
      if (part.form == Form::kRegister)
        part.reg = emit(Op::kCallLibrary, {part}, "builtins.dict").reg;
    } else if (text_of(key->constant) == kBuiltins) {
      space.builtins =
          value.constant.ptr() == Py_None ? std::vector<Operand>() : namespace_in(value).parts;
    } else {
      part.names = {text_of(key->constant)};
      part.items = {expression(value)};
    }
    space.parts.insert(space.parts.begin(), std::move(part));
  }
  return space;
}

// Of a dict in a register this is a guess.
bool Lowerer::has_name(const Operand& part, const std::string& name) const {
  if (part.form == Form::kContainer) return part.object.contains(name);
  if (part.form == Form::kRegister && part.keys.empty())
    return program_.schema.find(name).has_value();
  return std::ranges::count(part.form == Form::kKeywords ? part.names : likely_keys(part), name) >
         0;
}

void Lowerer::require_absent(const Operand& part, const std::string& name) {
  if (part.form == Form::kContainer) settled_.insert(Place::in_dict(part.object, name));
  if (part.form != Form::kRegister) return;
  require(compare("not in", text(name), part), {Op::kStop});
  for (const char* lenient : {"collections.Counter", "collections.defaultdict"}) {
    when(emit(Op::kCallLibrary, {part, Operand::live(library_object(lenient))},
              "builtins.isinstance"),
         [&] { out_->stop(""); });
  }
}

Operand Lowerer::look_up(std::span<const Operand> parts, const std::string& name) {
  auto owner =
      std::ranges::find_if(parts, [&](const Operand& part) { return has_name(part, name); });
  if (owner == parts.end()) owner = std::ranges::find(parts, Form::kRegister, &Operand::form);
  if (owner == parts.end()) throw Unsupported{"the undefined name " + name};
  std::for_each(parts.begin(), owner, [&](const Operand& part) { require_absent(part, name); });
  if (owner->form == Form::kContainer) return read_place(Place::in_dict(owner->object, name), name);
  if (owner->form == Form::kKeywords)
    return owner->items[std::ranges::find(owner->names, name) - owner->names.begin()];
  if (owner->form == Form::kRegister) require(compare("in", text(name), *owner), {Op::kStop});
  return subscript(*owner, text(name));
}

// The globals, and then the built-ins that go with them.
std::vector<Operand> Lowerer::globals_in(const Node& node) {
  auto [parts, builtins, is_fresh] = namespace_in(node);
  const Activation* outermost = here_;
  while (outermost->parent != nullptr) {
    outermost = outermost->parent;
  }
  py::object given = outermost->builtins;
  if (is_fresh && !builtins) {
    for (const Operand& part : parts) {
      if (has_name(part, kBuiltins)) throw Unsupported{"eval with these built-ins"};
      require_absent(part, kBuiltins);
    }
  } else if (!is_fresh) {
    if (parts[0].form != Form::kContainer)
      throw Unsupported{"eval with globals that the loop uses"};
    const Place place = *settled_.insert(Place::in_dict(parts[0].object, kBuiltins)).first;
    // The first call puts them there, so the driver makes it.
    if (place.get()) {
      given = place.get();
    } else {
      const VariableIndex entry = variable(place, kBuiltins, nullptr);
      require(Operand::in(out_->value({.op = Op::kIsBound, .index = entry})), {Op::kStop});
    }
  }
  if (!builtins && given && PyDict_CheckExact(given.ptr()))
    parts.push_back({.form = Form::kContainer, .object = given});
  if (builtins) std::ranges::copy(*builtins, std::back_inserter(parts));
  return parts;
}

// The text's inner scopes do not see the caller's locals.
Operand Lowerer::look_up_in_caller(const std::string& name, bool sees_locals) {
  const Node* const owner = owner_of(name, *here_->function);
  if (owner == nullptr) return read_name(name);
  const Local* const local = owner == here_->function ? &local_of(*here_, name) : nullptr;
  if (!sees_locals || local == nullptr || !local->place ||
      owner->scope->written_inside.contains(name))
    throw Unsupported{"eval of " + name + "; give it a dict of its names"};
  // No other assignment is known to come before the text's reads.
  const bool is_target = local->single && local->operand && here_->loop->at("target").is_name(name);
  if (is_target) return *local->operand;
  const Place& place = *local->place;
  // A text takes a local that is unset from the globals.
  if (!place.get() || assumptions_.assigned.contains(place)) {
    const VariableIndex own = variable(place, name, here_);
    require(Operand::in(out_->value({.op = Op::kIsBound, .index = own})), {Op::kStop});
  }
  return read_place(place, name, here_);
}

Operand Lowerer::call_eval(const Node& call) {
  const Nodes given = call.list("args");
  const bool fits = !given.empty() && given.size() <= 3 && call.list("keywords").empty() &&
                    std::ranges::count(given, Syntax::kStarred, &Node::kind) == 0;
  const Operand source = fits ? expression(*given[0]) : Operand();
  const auto known = source.form == Form::kLive ? source.object : settled_value(source);
  const Node* const function = known ? syntax_of_text(*known) : nullptr;
  if (function == nullptr) throw Unsupported{"eval of this text"};

  const std::vector<Operand> globals =
      given.size() > 1 ? globals_in(*given[1]) : std::vector<Operand>();
  std::vector<Operand> all =
      given.size() > 2 ? namespace_in(*given[2]).parts : std::vector<Operand>();
  std::ranges::copy(globals, std::back_inserter(all));
  Activation& module = activations_.emplace_back();
  module.function = &function->enclosing_scope();
  module.look_up = [=, this, caller = here_, emitter = out_](const std::string& name) {
    if (out_ != emitter) throw Unsupported{"a function inside a text"};
    const bool sees_locals = here_->function == function;
    const Scoped current(here_, caller);
    return given.size() == 1 ? look_up_in_caller(name, sees_locals)
                             : look_up(sees_locals ? all : globals, name);
  };
  return call_function({.form = Form::kClosure, .node = function, .activation = &module}, {});
}

}  // namespace chunkwise
