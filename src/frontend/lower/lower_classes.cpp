// The job's classes: making their instances, and describing them to the pieces.
#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"
#include "frontend/classes.h"
#include "frontend/lower/lowerer.h"
#include "frontend/source/scopes.h"
#include "frontend/uses/liveness.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

bool has_defaults(const Node& function) {
  const Node& parameters = function.at("args");
  return !parameters.list("defaults").empty() || !parameters.list("kw_defaults").empty();
}

// It is decided when `dataclass` writes __init__, whatever the class gains or loses later.
bool calls_post_init(py::handle type) {
  const py::object code = type.attr("__init__").attr("__code__");
  return py::handle(reinterpret_cast<PyCodeObject*>(code.ptr())->co_names)
      .contains("__post_init__");
}

// The attributes that a statement such as `self.a, self.b = x, y` or `self.a = self.b = x` sets,
// each with its value. Empty if it does anything else, or a value uses `self`.
std::vector<std::pair<std::string, const Node*>> initialised_attributes(const Node& statement,
                                                                        const std::string& self) {
  const bool annotated = statement.kind == Syntax::kAnnAssign;
  const Node* value = statement.child("value");
  if ((!annotated && statement.kind != Syntax::kAssign) || value == nullptr ||
      mentions(*value, self))
    return {};
  Nodes targets = statement.list(annotated ? "target" : "targets");
  const Nodes parts = value->list("elts");
  const bool pairwise = targets.size() == 1 && targets.front()->kind == Syntax::kTuple &&
                        value->kind == Syntax::kTuple &&
                        parts.size() == targets.front()->list("elts").size() &&
                        std::ranges::count(parts, Syntax::kStarred, &Node::kind) == 0;
  if (pairwise) targets = targets.front()->list("elts");
  std::vector<std::pair<std::string, const Node*>> attributes;
  for (const Node* target : targets) {
    if (target->kind != Syntax::kAttribute || !target->at("value").is_name(self)) return {};
    attributes.emplace_back(target->word("attr"), pairwise ? parts[attributes.size()] : value);
  }
  return attributes;
}

bool is_docstring(const Node& statement) {
  return statement.kind == Syntax::kExpr && statement.at("value").kind == Syntax::kConstant;
}

}  // namespace

Operand Lowerer::construct(const py::object& type, Arguments arguments) {
  if (library_name(py::type::handle_of(type)) == "typing._TypedDictMeta") {
    return call_live(library_object("builtins.dict"), std::move(arguments));
  }
  const ClassKind kind = kind_of_class(type);
  const Operand initialiser = Operand::live(find_member(type, "__init__")->value);
  const Node* node = definition(initialiser);
  if (kind == ClassKind::kEnum || (kind == ClassKind::kException && node == nullptr)) {
    if (!arguments.names.empty()) throw Unsupported{"keywords for " + name_for_people(type)};
    if (is_job_enum(type) && arguments.positional.size() == 1) {
      return enum_by_value(type, arguments.positional.front());
    }
    arguments.prepend(class_test(Operand::live(type)));
    return Operand::in(emit(Op::kCall, arguments.positional).reg, type);
  }
  if (kind == ClassKind::kException) throw Unsupported{"an exception class with its own __init__"};
  if (node == nullptr) return construct_from_fields(type, std::move(arguments));

  // The assignments that open most constructors become part of making the object.
  arguments.prepend(Operand::none());
  const std::string self = signature_of(*node).names.at(0);
  Activation& callee = activate(initialiser, bind(initialiser, std::move(arguments)), 1);
  if (std::ranges::count(inlining_, node, &Activation::function) > 0) {
    throw Unsupported{"a recursive constructor"};
  }
  Nodes body = node->list("body");
  std::vector<std::string> names;
  std::vector<Operand> values;
  for (; !body.empty() && !is_frozen_class(type); body = body.subspan(1)) {
    if (is_docstring(*body.front())) continue;
    const auto attributes = initialised_attributes(*body.front(), self);
    const auto is_new_data = [&](const auto& attribute) {
      return std::ranges::count(names, attribute.first) == 0 &&
             takes_attribute(type, attribute.first);
    };
    if (attributes.empty() || !std::ranges::all_of(attributes, is_new_data)) break;
    const Scoped current(here_, &callee);
    const Scoped line(line_, line_of(*body.front()));
    std::vector<const Activation*> stack = inlining_;
    stack.push_back(&callee);
    const Scoped callers(inlining_, std::move(stack));
    const Node* previous = nullptr;
    for (const auto& [name, value] : attributes) {
      names.push_back(name);
      values.push_back(value == std::exchange(previous, value) ? values.back()
                                                               : expression(*value));
    }
  }
  Operand object = make_object(type, std::move(names), values);
  assign_local(callee, self, object);
  if (!body.empty()) {
    const Operand result = inline_body(callee, body);
    when(compare("is", result, Operand::none()), {}, [&] { fail(); });
  }
  return object;
}

// For the constructors that dataclass and namedtuple generate, and for having none.
Operand Lowerer::construct_from_fields(const py::object& type, Arguments arguments) {
  const std::vector<FieldOfClass> fields = fields_of(type);
  const auto wrong = [&] { return Unsupported{"these arguments for " + name_for_people(type)}; };
  if (has_init_variables(type)) throw Unsupported{"the making of a dataclass with an InitVar"};
  const py::object defaults = py::getattr(type.attr("__init__"), "__kwdefaults__", py::none());
  if (!defaults.is_none()) rely_on_defaults(defaults);
  std::vector<std::string> names;
  std::vector<Operand> values;
  size_t positions = 0;
  size_t keywords = 0;
  for (const FieldOfClass& field : fields) {
    const auto named = std::ranges::find(arguments.names, field.name);
    if (field.by_position && positions < arguments.positional.size()) {
      values.push_back(arguments.positional[positions++]);
    } else if (field.by_name && named != arguments.names.end()) {
      values.push_back(arguments.values[named - arguments.names.begin()]);
      ++keywords;
    } else if (field.factory) {
      values.push_back(call(Operand::live(field.factory), {}));
    } else if (field.value && (field.by_name || !has_dict(type))) {
      values.push_back(is_literal(field.value) ? Operand::constant(field.value)
                                               : read_object(field.value, field.name));
    } else if (field.by_name) {
      throw wrong();
    } else {
      continue;
    }
    names.push_back(field.name);
  }
  if (positions != arguments.positional.size() || keywords != arguments.names.size()) throw wrong();
  Operand object = make_object(type, std::move(names), values);
  if (kind_of_class(type) == ClassKind::kDataclass && calls_post_init(type)) {
    call(attribute(object, "__post_init__", nullptr), {});
  }
  return object;
}

// A named tuple's _replace, and dataclasses.replace.
Operand Lowerer::replace_fields(const Operand& object, Arguments changes) {
  if (has_init_variables(object.object)) throw Unsupported{"replace beside an InitVar"};
  if (!changes.positional.empty()) throw Unsupported{"_replace with positional arguments"};
  for (const FieldOfClass& field : fields_of(object.object)) {
    if (!field.by_name || std::ranges::count(changes.names, field.name) > 0) continue;
    changes.names.push_back(field.name);
    changes.values.push_back(attribute(object, field.name, nullptr));
  }
  return construct(object.object, std::move(changes));
}

Operand Lowerer::make_object(const py::object& type, std::vector<std::string> names,
                             const std::vector<Operand>& values) {
  if (py::getattr(type, "__abstractmethods__", py::tuple()).attr("__len__")().cast<int>() > 0) {
    throw Unsupported{"an abstract class"};
  }
  plain_value(type);
  return Operand::in(out_->value({.op = Op::kMakeObject,
                                  .arguments = regs(values),
                                  .index = class_index(type),
                                  .keywords = std::move(names)}),
                     type);
}

const std::string& Lowerer::why_class_not_plain(py::handle type) const {
  auto& known = assumptions_.not_plain;
  if (!known.contains(type.ptr())) known.emplace(type.ptr(), why_not_plain(type, source_));
  return known.at(type.ptr());
}

uint32_t Lowerer::class_index(py::handle type) {
  std::vector<py::object>& known = result_.definitions.classes;
  const auto position = [&] {
    const auto found =
        std::ranges::find_if(known, [&](const py::object& each) { return each.is(type); });
    return static_cast<uint32_t>(found - known.begin());
  };
  if (position() < known.size()) return position();
  if (second_table_of(type) != nullptr) {
    known.push_back(py::reinterpret_borrow<py::object>(type));
    program_.classes.push_back(outline_of(type));
    return position();
  }
  if (!is_job_class(type)) throw NotPlainData("a " + name_for_people(type));
  if (const std::string why = why_class_not_plain(type); !why.empty()) throw NotPlainData(why);
  Class outline = outline_of(type);
  for (py::handle base : type.attr("__bases__")) {
    if (is_job_class(base)) {
      outline.bases.push_back(Value::integer(class_index(base)));
    } else if (outline.kind == ClassKind::kEnum || outline.kind == ClassKind::kException) {
      outline.bases.push_back(Value::library(*library_name(base)));
    }
  }
  if (position() < known.size()) return position();
  known.push_back(py::reinterpret_borrow<py::object>(type));
  program_.classes.push_back(std::move(outline));
  const uint32_t index = position();
  add_members(index);
  return index;
}

// Methods are inlined where they are called. But special ones may also run unseen (asking.h).
void Lowerer::add_members(uint32_t index) {
  const py::object type = result_.definitions.classes[index];
  if (kind_of_class(type) == ClassKind::kEnum) {
    for (auto [name, member] : py::dict(type.attr("__members__"))) {
      if (!name.equal(py::object(member.attr("_name_")))) continue;  // An alias.
      program_.classes[index].constants[name.cast<std::string>()] =
          to_value(member.attr("value"), result_.definitions);
    }
    if (has_own_missing(type)) {
      const FunctionIndex hook = stopping_function("_missing_");
      program_.classes[index].methods["_missing_"] = hook;
    }
  }
  const bool is_enum = kind_of_class(type) == ClassKind::kEnum;
  // The analysis does not follow an exception.
  const bool is_asked =
      assumptions_.asked.contains(type.ptr()) || kind_of_class(type) == ClassKind::kException;
  // An enum's own dir() hides its methods.
  for (py::handle key :
       library_object("builtins.sorted")(library_object("builtins.type").attr("__dir__")(type))) {
    const auto name = key.cast<std::string>();
    if (is_enum && (!is_special(name) || name.starts_with("__new"))) continue;
    const auto member = find_member(type, name);
    if (!member || !is_job_class(member->owner)) continue;
    if (name == Operation::kKeys && is_behaviour(member->value) &&
        py::hasattr(type, "__getitem__")) {
      program_.classes[index].methods[name] = stopping_function(name);  // dict() looks for it.
    } else if (!is_special(name)) {
      if (is_literal(member->value) && !name.starts_with("_field") && !is_of_class(*member, name)) {
        program_.classes[index].constants[name] = to_value(member->value, result_.definitions);
      }
    } else if (is_asked && is_hook(name) && definition(Operand::live(member->value)) != nullptr) {
      try {
        if (is_copy_hook(name)) throw Unsupported{"a hook on copying"};
        const Node& method = *definition(Operand::live(member->value));
        // Python passes these more arguments or fewer, as it is asked.
        const bool is_given_all =
            !has_defaults(method) || among(name, {"__call__", "__format__", "__round__"});
        const FunctionIndex function = method.scope->generator && name == "__iter__"
                                           ? stopping_function(name)
                                       : is_given_all ? function_of(member->value, type)
                                                      : method_with_defaults(member->value, type);
        program_.classes[index].methods[name] = function;
        assumptions_.has_operators = true;
      } catch (const Unsupported& unsupported) {
        unusable_ = fmt::format("pieces cannot run {}.{}: {}", name_for_people(type), name,
                                unsupported.what);
      }
    }
  }
}

}  // namespace chunkwise
