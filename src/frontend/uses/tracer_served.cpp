// The uses that a stand-in serves itself, and what they say of its collection.
#include <algorithm>

#include "base/text.h"
#include "frontend/remote/arrays.h"
#include "frontend/remote/operators.h"
#include "frontend/scoped.h"
#include "frontend/source/scopes.h"
#include "frontend/uses/sequence_uses.h"
#include "frontend/uses/tracer.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

// Those of a value in a dict with these.
Marks marks_inside(Marks marks) {
  return kStandIn | ((marks & kNestsTwice) != 0 ? kNests : 0);
}

bool is_local(const Node& target) {
  return target.kind == Syntax::kName && !target.is_name(".item") &&
         owner_of(target.word("id"), target.enclosing_scope()) != nullptr;
}

}  // namespace

void Tracer::note_rank(Use use) {
  if (!ranks_only_values_ || is_in_value_) note(use);
}

bool Tracer::is_served(const Node& value, Marks marks) {
  const Node& user = *value.parent;
  if (value.role == "test" || (user.kind == Syntax::kUnaryOp && user.word("op") == "Not"))
    return note(Use::kWhole);
  if (value.role == "iter" && user.kind != Syntax::kOther) {
    if (user.is_comprehension() && user.kind != Syntax::kGeneratorExp) reach(user, {kStandIn});
    return note(Use::kWhole);
  }
  switch (user.kind) {
    case Syntax::kExpr:
      return true;
    case Syntax::kSubscript:
      if (value.role == "value") follow_item(user, marks);
      return value.role == "value";
    case Syntax::kAttribute:
      return follow_method(user, marks);
    case Syntax::kCompare:
      return follow_comparison(value);
    case Syntax::kAugAssign:
      return follow_update(user);
    case Syntax::kBinOp:
      if (!operator_named(user.word("op"))) return false;
      trace.takers.insert(&user);
      reach(user, {kStandIn});
      return note(Use::kWhole);
    case Syntax::kCall:
      return value.role == "args" &&
             (follow_update_call(user) || follow_into_builtin(value) ||
              follow_into_library(user, marks) || follow_into_unknown(user));
    case Syntax::kStarred:
      return follow_starred(*user.parent);
    default:
      return false;
  }
}

void Tracer::follow_item(const Node& subscript, Marks marks) {
  const bool sliced = subscript.at("slice").kind == Syntax::kSlice;
  if ((marks & kNests) == 0) note_rank(Use::kIndex);
  if (sliced || subscript.word("ctx") == "Del") note(Use::kWhole);
  if (subscript.word("ctx") == "Load" && (sliced || (marks & kNests) != 0)) {
    if (sliced) trace.takers.insert(&subscript);
    reach_element(subscript, marks);
  }
}

// The variable that is updated with a stand-in may become one.
bool Tracer::follow_update(const Node& update) {
  const Node& target = update.at("target");
  if (!is_local(target) || !operator_named(update.word("op"), true) || !bind(target, {kStandIn}))
    return false;
  trace.takers.insert(&update);
  return note(Use::kWhole);
}

// Likewise for the statements `variable.update(stand_in)` and `variable.extend(stand_in)`.
bool Tracer::follow_update_call(const Node& call) {
  const Node* target = receiver_of(call, kUpdate);
  if (target == nullptr) target = receiver_of(call, kExtend);
  if (target == nullptr || target->kind != Syntax::kName || call.parent->type != "Expr" ||
      call.list("args").size() != 1 || call.child("keywords") != nullptr ||
      call.enclosing_scope().kind != Syntax::kFunctionDef ||
      owner_of(target->word("id"), call.enclosing_scope()) != &call.enclosing_scope() ||
      call.enclosing_scope().scope->written_inside.contains(target->word("id")) ||
      call.at("args").kind != Syntax::kName || !bind(*target, {kStandIn})) {
    return false;
  }
  trace.takers.insert(call.parent);
  return note(Use::kWhole);
}

void Tracer::reach_element(const Node& element, Marks marks) {
  if (of_elements_ != nullptr) return of_elements_->reach_element(element, marks);
  const Scoped inside(is_in_value_, true);
  reach(element, {marks_inside(marks)});
}

bool Tracer::follow_comparison(const Node& value) {
  const Node& comparison = *value.parent;
  if (comparison.words("ops").size() != 1) return false;
  const std::string& relation = comparison.word("ops");
  if (relation.starts_with("Is")) return comparison.at("comparators").constant.ptr() == Py_None;
  if (relation.ends_with("In")) return value.role != "left" && note(Use::kSearch);
  if (!operator_named(relation)) return false;
  trace.takers.insert(&comparison);
  return note(Use::kWhole);
}

bool Tracer::follow_method(const Node& attribute, Marks marks) {
  const std::string& name = attribute.word("attr");
  const Node& call = *attribute.parent;
  if (attribute.role != "func") {
    const bool is_key = call.type == "keyword" && call.word("arg") == "key" &&
                        call.parent->kind == Syntax::kCall &&
                        job_.callees_.of(*call.parent).empty();
    const std::string_view callee = is_key ? last_name(call.parent->at("func")) : "";
    return (callee == Operation::kSort || job_.modelled_.contains(callee)) &&
           (name == Operation::kGet || name == Operation::kGetItem) && (marks & kNests) == 0 &&
           note(Use::kSearch);
  }
  note(among(name, {"get", "setdefault", "add", "discard"}) ? Use::kSearch : Use::kWhole);
  if (name == Operation::kSort) note_rank(Use::kSort);
  if (among(name, {"items", "values", "keys", "copy", "union", "intersection", "most_common",
                   "difference", "symmetric_difference"})) {
    reach(call, {name == Operation::kCopy ? marks : kStandIn});
  }
  if ((marks & kNests) == 0) return true;
  if (name == Operation::kGet || name == Operation::kSetDefault || name == Operation::kPop ||
      name == Operation::kGetItem) {
    reach_element(call, marks);
  }
  if (name == Operation::kItems || name == Operation::kValues)
    follow_groups(call, name == Operation::kItems, marks);
  return true;
}

// A loop over a dict's values, with or without their keys, may be given stand-ins for them.
void Tracer::follow_groups(const Node& view, bool with_keys, Marks marks) {
  const Shape value{marks_inside(marks)};
  const Scoped inside(is_in_value_, true);
  if (follow_each(view, with_keys ? value.within({.position = 1}) : value))
    trace.hooks.emplace(&view, FlowHook::kGroups);
}

// Whether the items of an iterable, which have this shape, go only where they can be followed.
bool Tracer::follow_each(const Node& items, const Shape& item) {
  const Node& user = *items.parent;
  if (items.role == "iter") {
    const Node* const target = user.kind != Syntax::kOther
                                   ? (user.scope ? user.at("body") : user).child("target")
                                   : nullptr;
    if (target == nullptr) return false;
    bool are_locals = true;
    walk(*target, [&](const Node& part) {
      return are_locals &= part.kind == Syntax::kTuple || is_local(part);
    });
    return are_locals && bind(*target, item);
  }
  if (user.kind == Syntax::kSubscript) {
    return items.role == "value" && user.word("ctx") == "Load" &&
           user.at("slice").kind == Syntax::kSlice && follow_each(user, item);
  }
  if (user.kind != Syntax::kCall || items.role != "args" ||
      !job_.callees_.is_builtin(user.at("func"))) {
    return false;
  }
  const auto is_len = [&](const Node& function) {
    return function.is_name("len") && job_.callees_.is_builtin(function);
  };
  const std::string& name = user.at("func").word("id");
  const Nodes given = user.list("args");
  if (name == "map") return given.size() == 2 && is_len(*given[0]);
  const auto follows = [&](const Node* keyword) {
    const Node& key = keyword->at("value");
    if (keyword->word("arg") != "key") return among(keyword->word("arg"), {"reverse", "start"});
    if (key.kind != Syntax::kLambda) return is_len(key);
    const Signature signature = signature_of(key);
    return signature.positional > 0 &&
           bind(job_.variables_.local(*home_of(key), signature.names[0]), item);
  };
  if (given.size() != 1 || !among(name, {"sorted", "list", "enumerate", "max", "min"}) ||
      !std::ranges::all_of(user.list("keywords"), follows)) {
    return false;
  }
  if (name == "max" || name == "min") return reach(user, item), true;
  return follow_each(user, name == "enumerate" ? item.within({.position = 1}) : item);
}

// The call's only argument is a stand-in with a star.
bool Tracer::follow_starred(const Node& call) {
  if (call.kind != Syntax::kCall || call.list("args").size() != 1 || call.child("keywords") ||
      (unzipped_width(call) == 0 && receiver_of(call, "union") == nullptr)) {
    return false;
  }
  trace.takers.insert(&call);
  if (unzipped_width(call) == 0) reach(call, {kStandIn});
  return note(Use::kWhole);
}

// <callee> gives it to a model if a variable turns out to have such a function, or makes an array.
bool Tracer::follow_into_unknown(const Node& call) {
  const Node& function = call.at("func");
  if (job_.callees_.is_librarys(function) ? !may_take_array(last_name(function))
                                          : function.kind == Syntax::kAttribute) {
    return false;
  }
  trace.hooks.emplace(&function, FlowHook::kCallee);
  return note(Use::kWhole);
}

bool Tracer::follow_into_builtin(const Node& value) {
  const Node& call = *value.parent;
  const Nodes given = call.list("args");
  const std::string& name = call.at("func").word("id");
  if (&value != given[0] || !job_.callees_.is_builtin(call.at("func"))) return false;
  if (name == "iter" && given.size() == 1 && call.parent->kind == Syntax::kReturn &&
      call.enclosing_scope().word("name") == "__iter__") {
    trace.hooks.emplace(&value, FlowHook::kLooped);
    return note(Use::kWhole);
  }
  // The job's own classes could look at more than its type.
  const auto is_librarys = [&](const Node* type) { return job_.callees_.is_librarys(*type); };
  if (name != "isinstance" || given.size() != 2 ||
      !std::ranges::all_of(
          given[1]->kind == Syntax::kTuple ? given[1]->list("elts") : given.last(1), is_librarys)) {
    return false;
  }
  trace.hooks.emplace(&value, FlowHook::kKind);
  return true;
}

bool Tracer::follow_into_library(const Node& call, Marks marks) {
  const std::string_view name = last_name(call.at("func"));
  const bool compares = (name == "min" || name == "max") && call.list("args").size() > 1;
  if (has_star(call.list("args")) || compares) return false;
  if (name == "len" || name == Operation::kTruth) {
    trace.hooks.emplace(&call.at("func"), FlowHook::kCallee);
  } else if (job_.modelled_.contains(name) || set_operator_of(name) || goes_by_position(name)) {
    trace.takers.insert(&call);
    const bool takes_ranks = name.starts_with("median") || name == "quantiles";
    if (takes_ranks || name == "sorted") note_rank(Use::kSort);
    if (takes_ranks) note(Use::kIndex);
    if (name == "nlargest" || name == "nsmallest") note(Use::kSelect);
    // dict() shares the values that are stand-ins.
    const bool may_be_dict = name == "dict" || !job_.callees_.is_builtin(call.at("func"));
    if (collects(name) || set_operator_of(name)) reach(call, {may_be_dict ? marks : kStandIn});
  } else {
    return false;
  }
  return note(Use::kWhole);
}

}  // namespace chunkwise
