// How the tracer follows a collection into calls and small containers, and out of them.
#include <algorithm>

#include "base/text.h"
#include "frontend/source/scopes.h"
#include "frontend/text_of.h"
#include "frontend/uses/tracer.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

size_t position_in(Nodes nodes, const Node& node) {
  return std::ranges::find(nodes, &node) - nodes.begin();
}

// Empty unless it is a literal text, and a plain one.
std::string literal_name(const Node& key) {
  const bool is_name = key.kind == Syntax::kConstant && PyUnicode_Check(key.constant.ptr()) &&
                       PyUnicode_IS_ASCII(key.constant.ptr());
  return is_name ? text_of(key.constant) : "";
}

bool may_be_at(const Part& part, const Node& key) {
  if (key.kind != Syntax::kConstant) return true;
  if (part.form == Part::Form::kOfDict) return part.name.empty() || part.name == literal_name(key);
  return part.position == Part::kAnywhere || key.constant.equal(py::int_(part.position));
}

}  // namespace

// None unless the call may be of the job's own code.
std::optional<Tracer::Argument> Tracer::argument_of(const Node& value, const Shape& shape) const {
  if (call_given(value) == nullptr) return std::nullopt;
  const bool is_keyword = value.parent->type == "keyword";
  const bool is_starred = value.parent->kind == Syntax::kStarred;
  const Node& given = is_keyword || is_starred ? *value.parent : value;
  const Node& call = *given.parent;
  if (job_.callees_.of(call).empty()) return std::nullopt;
  Argument argument{call, position_in(call.list("args"), given), given.word("arg"), shape};
  if (!is_keyword) {
    argument.keyword.clear();
    if (has_star(call.list("args").first(argument.position))) return std::nullopt;
  }
  if (!is_starred && !(is_keyword && argument.keyword.empty())) return argument;
  if (shape.path.empty()) return std::nullopt;
  const Part& part = shape.path.back();
  if (is_keyword != (part.form == Part::Form::kOfDict) || (is_keyword && part.name.empty()) ||
      part.position == Part::kAnywhere)
    return std::nullopt;
  is_keyword ? void(argument.keyword = part.name) : void(argument.position += part.position);
  argument.shape = shape.inside();
  return argument;
}

bool Tracer::follow_argument(const Argument& argument, std::set<Callee>& followed) {
  is_proved_ = false;
  if (has_taken_out_ && argument.shape.path.empty()) return *(has_taken_out_ = true);
  for (const Callee& callee : job_.callees_.of(argument.call)) {
    const bool follows = callee.definition->kind == Syntax::kClassDef
                             ? follow_to_field(argument, *callee.definition)
                             : follow_to_parameter(argument, callee);
    if (follows) followed.insert(callee);
  }
  if (!argument.shape.is_fresh()) trace.hooks.emplace(&argument.call.at("func"), FlowHook::kCallee);
  return !followed.empty();
}

bool Tracer::follow_to_parameter(const Argument& argument, const Callee& function) {
  const Signature signature = signature_of(*function.definition);
  const auto give = [&](const std::string& parameter, const Shape& shape) {
    return !parameter.empty() && shape.path.size() <= kDeepestContainer &&
           bind(job_.variables_.local(*home_of(*function.definition), parameter), shape);
  };
  if (argument.keyword.empty()) {
    const size_t position = argument.position + (function.is_bound ? 1 : 0);
    if (position < signature.positional) return give(signature.names[position], argument.shape);
    return position < kSmallContainer &&
           give(signature.rest,
                argument.shape.within({.position = position - signature.positional}));
  }
  if (std::ranges::count(std::span(signature.names).subspan(signature.positional_only),
                         argument.keyword) > 0) {
    return give(argument.keyword, argument.shape);
  }
  const Nodes keywords = argument.call.list("keywords");
  const auto is_named = [](const Node* keyword) { return !keyword->word("arg").empty(); };
  const bool stays_small = keywords.size() == 1 || (keywords.size() <= kSmallContainer &&
                                                    std::ranges::all_of(keywords, is_named));
  return stays_small &&
         give(signature.rest_keywords,
              argument.shape.within({.form = Part::Form::kOfDict, .name = argument.keyword}));
}

bool Tracer::follow_to_field(const Argument& argument, const Node& type) {
  const std::vector<std::string> fields = job_.callees_.fields_of(type);
  const size_t position = argument.keyword.empty()
                              ? argument.position
                              : std::ranges::find(fields, argument.keyword) - fields.begin();
  if (position >= fields.size()) return false;
  if (!is_named_tuple(type))
    return bind(SourceVariable::attribute(fields[position]), argument.shape);
  const Nodes given = argument.call.list(argument.keyword.empty() ? "args" : "keywords");
  const auto own = std::ranges::find_if(given, [&](const Node* each) {
    return argument.keyword.empty() ? position_in(given, *each) == position
                                    : each->word("arg") == argument.keyword;
  });
  return own != given.end() &&
         lodge(**own, argument.call,
               argument.shape.within({Part::Form::kOfNamedTuple, position, fields[position]}));
}

// <result> checks that one of these is the caller. Any other, such as the job's end, gets all of
// it.
bool Tracer::follow_result(const Node& value, const Shape& shape) {
  const Node& function = value.enclosing_scope();
  const Nodes callers = job_.callees_.callers_of(function);
  if (is_cached_property(function)) {
    if (!shape.is_fresh()) trace.hooks.emplace(&value, FlowHook::kResult);
    return bind(SourceVariable::attribute(function.word("name")), shape);
  }
  if (function.scope->generator || function.kind == Syntax::kAsyncFunctionDef ||
      (callers.empty() && (!shape.path.empty() || function.word("name").starts_with("__")))) {
    return false;
  }
  is_proved_ = false;
  if (callers.empty()) note(Use::kWhole);
  if (!shape.is_fresh()) trace.hooks.emplace(&value, FlowHook::kResult);
  for (const Node* caller : callers) {
    reach(*caller, shape);
  }
  return true;
}

bool Tracer::follow_into_display(const Node& value, const Shape& shape) {
  const Node& display = *value.parent;
  const Nodes items = display.list(value.role);
  if (value.role == "keys" || items.size() > kSmallContainer || has_star(items) ||
      std::ranges::count(display.list("keys"), nullptr) > 0) {
    return false;
  }
  Part part{.position = position_in(items, value)};
  if (display.kind == Syntax::kDict)
    part = {.form = Part::Form::kOfDict,
            .name = literal_name(*display.list("keys")[part.position])};
  return lodge(value, display, shape.within(std::move(part)));
}

// <small> checks that the result is.
bool Tracer::follow_into_comprehension(const Node& value, const Shape& shape) {
  const bool is_paired = value.parent->kind == Syntax::kTuple && value.parent->type.empty();
  const Node& yield = is_paired ? *value.parent->parent : *value.parent;
  if (yield.kind != Syntax::kYield || shape.is_fresh()) return false;
  const Node& whole = yield.enclosing_scope();
  const bool is_value = is_paired && &value == value.parent->list("elts").back();
  if (whole.kind != Syntax::kListComp && !is_value) return false;
  const Part part = is_value ? Part{Part::Form::kOfDict} : Part{.position = Part::kAnywhere};
  if (shape.path.size() + 1 >= kDeepestContainer || !lodge(value, whole, shape.within(part)))
    return false;
  trace.hooks.emplace(&whole, FlowHook::kSmall);
  return true;
}

// <store> checks that the container is small, and that only its variable has it. For the statement
// it gives the value a real collection's place otherwise.
bool Tracer::follow_into_store(const Node& statement, const Shape& shape) {
  if (shape.is_fresh()) return true;
  const Store store = *store_in(statement);
  const Shape listed = shape.within({.position = Part::kAnywhere});
  const auto keep = [&](Tracer& tracer, const Shape& in_list) {
    if (store.key == nullptr) return tracer.bind(*store.container, in_list);
    return tracer.bind(*store.container,
                       in_list.inside().within({Part::Form::kOfDict, 0, literal_name(*store.key)}));
  };
  if (!is_worth_lodging(*store.value, listed, keep) || !keep(*this, listed)) return false;
  is_proved_ = false;
  trace.stores.insert(&statement);
  return true;
}

// A collection that would only be filled there might as well be real from the start.
bool Tracer::is_worth_lodging(const Node& value, const Shape& shape,
                              const std::function<bool(Tracer&, const Shape&)>& go_on) const {
  if (shape.path.size() > kDeepestContainer) return false;
  if (has_taken_out_ || shape.is_fresh()) return true;
  const auto [known, is_new] = job_.is_worth_lodging_.try_emplace(&value);
  if (!is_new) return known->second;
  Tracer trial(job_);
  trial.has_taken_out_ = false;
  const auto fills = [](const auto& hook) { return hook.second == FlowHook::kWithin; };
  return known->second = go_on(trial, {kStandIn, {shape.path.back()}}) &&
                         (*trial.has_taken_out_ || std::ranges::none_of(trial.trace.hooks, fills));
}

bool Tracer::lodge(const Node& value, const Node& container, const Shape& shape) {
  const auto go_on = [&](Tracer& tracer, const Shape& whole) {
    tracer.reach(container, whole);
    return true;
  };
  is_proved_ &= container.parent->kind == Syntax::kAssign;
  return is_worth_lodging(value, shape, go_on) && go_on(*this, shape);
}

bool Tracer::take_out(const Node& part, const Shape& container) {
  if (has_taken_out_ && container.path.size() == 1) return *(has_taken_out_ = true);
  reach(part, container.inside());
  return true;
}

// Only a store may change a container, so it stays small, and its parts stay in place.
bool Tracer::follow_container(const Node& value, const Shape& shape) {
  const Node& user = *value.parent;
  const Part& part = shape.path.back();
  const bool is_dict = part.form == Part::Form::kOfDict;
  if (value.role == "test" || user.kind == Syntax::kExpr || user.word("op") == "Not") return true;
  if (value.role == "iter") return is_dict || bind_turns(value, shape);
  const Node& statement = user.role == "func" ? *user.parent->parent : *user.parent;
  if (const auto store = store_in(statement); store && store->container == &value) {
    if (user.role == "func" && !job_.callees_.of(*user.parent).empty()) return false;
    trace.stores.insert(&statement);
    return true;
  }
  switch (user.kind) {
    case Syntax::kSubscript:
      if (value.role != "value" || user.word("ctx") != "Load") return false;
      // Any other index of a sequence might be a slice.
      if (!is_dict && user.at("slice").kind != Syntax::kConstant)
        reach(user, shape.inside().within({.position = Part::kAnywhere}));
      return !may_be_at(part, user.at("slice")) || take_out(user, shape);
    case Syntax::kAttribute:
      if (part.form != Part::Form::kOfNamedTuple)
        return is_dict && follow_container_method(user, shape);
      if (user.word("attr") == part.name)
        return user.word("ctx") == "Load" && take_out(user, shape);
      return !user.word("attr").starts_with('_') && !among(user.word("attr"), {"count", "index"});
    case Syntax::kCompare:
      return user.words("ops").size() == 1 &&
             (user.word("ops").ends_with("In") ? is_dict && value.role != "left"
                                               : user.word("ops").starts_with("Is"));
    case Syntax::kCall:
      return value.role == "args" && user.at("func").is_name("len") &&
             job_.callees_.is_builtin(user.at("func"));
    default:
      return false;
  }
}

bool Tracer::follow_container_method(const Node& attribute, const Shape& shape) {
  const Node& call = *attribute.parent;
  const std::string& name = attribute.word("attr");
  if (attribute.role != "func") return false;
  if (name == Operation::kGet && call.child("args") != nullptr)
    return !may_be_at(shape.path.back(), call.at("args")) || take_out(call, shape);
  if (call.role != "iter") return false;
  if (name == Operation::kItems)
    return bind_turns(call, shape.inside().within({.position = 1}).within({}));
  return name == Operation::kKeys || (name == Operation::kValues && bind_turns(call, shape));
}

// For a loop over `items`, whose shape is that of a container.
bool Tracer::bind_turns(const Node& items, const Shape& container) {
  const Node& user = *items.parent;
  if (user.kind == Syntax::kOther) return false;
  const Node& target = (user.scope ? user.at("body") : user).at("target");
  if (target.is_name(".item")) return false;
  if (has_taken_out_ && container.path.size() == 1) return *(has_taken_out_ = true);
  return bind(target, container.inside());
}

}  // namespace chunkwise
