#include "frontend/uses/tracer.h"

#include <algorithm>

#include "base/text.h"
#include "frontend/uses/sequence_uses.h"

namespace chunkwise {

const Node* receiver_of(const Node& call, std::string_view method) {
  const bool fits = call.kind == Syntax::kCall && call.at("func").kind == Syntax::kAttribute &&
                    call.at("func").word("attr") == method;
  return fits ? call.at("func").child("value") : nullptr;
}

const Node* call_given(const Node& value) {
  const bool is_wrapped = value.parent->type == "keyword" || value.parent->kind == Syntax::kStarred;
  const Node& given = is_wrapped ? *value.parent : value;
  return given.parent->kind == Syntax::kCall && given.role != "func" ? given.parent : nullptr;
}

std::string spelling_of(const Node& node) {
  if (node.kind == Syntax::kAttribute) return "." + node.word("attr");
  return node.kind == Syntax::kName ? node.word("id") : "";
}

bool collects(std::string_view name) {
  return among(name, {"list", "set", "dict", "Counter", "sorted", "fromkeys", "tuple"});
}

Tracer::Shape Tracer::Shape::within(Part part) const {
  Shape outer = *this;
  outer.path.push_back(std::move(part));
  return outer;
}

void Tracer::start_at(const Node& node) {
  const std::string_view callee = node.kind == Syntax::kCall ? last_name(node.at("func")) : "";
  const bool gathers = node.is_comprehension() && node.kind != Syntax::kGeneratorExp;
  if ((gathers && may_be_table(node.at("iter"))) ||
      (collects(callee) && is_hooked_call(node, job_.modelled_))) {
    reach(node, {kStandIn});
  } else if (unzipped_width(node) > 0) {
    trace.takers.insert(&node);
    reach(node, Shape{kStandIn}.within({.position = Part::kAnywhere}));
  } else if (gathers || (collects(callee) && callee != "tuple") || callee == "defaultdict" ||
             node.kind == Syntax::kDict || node.kind == Syntax::kSet ||
             (node.kind == Syntax::kList && node.word("ctx") == "Load")) {
    reach(node, {kFresh});
  } else if (node.kind == Syntax::kAnnAssign && node.enclosing_scope().kind == Syntax::kClassDef) {
    // A dataclass makes a field's collection out of sight.
    const Node* const given = node.child("value");
    if (given != nullptr && given->kind != Syntax::kConstant)
      bind(SourceVariable::attribute(node.at("target").word("id")), {kFresh});
  }
}

Uses Tracer::uses_of(const SourceVariable& variable) {
  const Marks marks = job_.marks_of(variable);
  ranks_only_values_ = depth_of(marks) > 0;
  Tracer elements(job_);
  of_elements_ = &elements;
  mark(variable, {marks});
  of_elements_ = nullptr;
  for (const Use use : {Use::kSort, Use::kIndex, Use::kSelect}) {
    if (elements.uses_.has(use)) note(use);
  }
  return {is_proved_ ? Proved(uses_) : Proved(), Guessed(uses_)};
}

bool Tracer::note(Use use) {
  uses_.add(use);
  return true;
}

void Tracer::reach(const Node& value, const Shape& shape) {
  std::set<Callee> followed;
  if (shape.is_fresh()) {
    if (fresh_.emplace(&value, shape.path).second) follow(value, shape, followed);
    return;
  }
  Marks& known = trace.reached[&value][shape.path];
  if ((known & shape.marks) == shape.marks) return;
  if (follow(value, {known |= shape.marks, shape.path}, followed)) {
    if (const Node* const call = call_given(value))
      trace.given[call][{&value, shape.path}] = std::move(followed);
    return;
  }
  trace.hooks.emplace(&value, shape.path.empty() ? FlowHook::kReal : FlowHook::kWithin);
  note(Use::kWhole);
}

void Tracer::mark(const SourceVariable& variable, const Shape& shape) {
  const bool is_attribute = variable.form == SourceVariable::Form::kAttribute;
  is_proved_ &= !is_attribute;
  Marks marks = (shape.marks & ~kFresh) | kStandIn;
  if (const auto grouper = job_.groupers_.find((is_attribute ? "." : "") + variable.name);
      grouper != job_.groupers_.end() && shape.path.empty()) {
    marks |= grouper->second;
  }
  Marks& known = trace.variables[variable][shape.path];
  if ((known & marks) == marks) return;
  marks = known |= marks;
  for (const Node* read : job_.variables_.reads_of(variable)) {
    reach(*read, {marks, shape.path});
  }
  for (const Node* update : job_.variables_.updates_of(variable)) {
    follow_update(*update);
    note(Use::kWhole);
  }
}

bool Tracer::follow(const Node& value, const Shape& shape, std::set<Callee>& followed) {
  const Node& user = *value.parent;
  const Node& statement = user.kind == Syntax::kCall ? *user.parent : user;
  if (const auto store = store_in(statement);
      store && store->value == &value && job_.callees_.of(user).empty()) {
    return follow_into_store(statement, shape);
  }
  if (follow_into_comprehension(value, shape)) return true;
  switch (value.role == "test" ? Syntax::kIf : user.kind) {
    case Syntax::kAssign:
    case Syntax::kAnnAssign:
      return value.role == "value" &&
             std::ranges::all_of(user.list(user.kind == Syntax::kAssign ? "targets" : "target"),
                                 [&](const Node* target) { return bind(*target, shape); });
    case Syntax::kNamedExpr:
      reach(user, shape);
      return bind(user.at("target"), shape);
    case Syntax::kBoolOp:
      note(Use::kWhole);
      [[fallthrough]];
    case Syntax::kIfExp:
      reach(user, shape);
      return true;
    case Syntax::kTuple:
    case Syntax::kList:
    case Syntax::kDict:
      return follow_into_display(value, shape);
    case Syntax::kReturn:
      return follow_result(value, shape);
    default:
      if (const auto argument = argument_of(value, shape))
        return follow_argument(*argument, followed);
      if (shape.is_fresh()) return true;
      return shape.path.empty() ? is_served(value, shape.marks) : follow_container(value, shape);
  }
}

bool Tracer::bind(const Node& target, const Shape& shape) {
  if (target.kind == Syntax::kTuple || target.kind == Syntax::kList) {
    const Nodes parts = target.list("elts");
    if (shape.path.empty() || has_star(parts)) return false;
    const Part& part = shape.path.back();
    const bool is_anywhere = part.position == Part::kAnywhere;
    if (part.form == Part::Form::kOfDict || (part.position >= parts.size() && !is_anywhere))
      return true;
    if (has_taken_out_ && shape.path.size() == 1) return *(has_taken_out_ = true);
    return std::ranges::all_of(is_anywhere ? parts : parts.subspan(part.position, 1),
                               [&](const Node* each) { return bind(*each, shape.inside()); });
  }
  const bool is_variable =
      target.kind == Syntax::kAttribute ||
      (target.kind == Syntax::kName && target.enclosing_scope().kind != Syntax::kClassDef);
  return is_variable && bind(job_.variables_.named_by(target), shape);
}

bool Tracer::bind(const SourceVariable& variable, const Shape& shape) {
  if (job_.variables_.is_exposed(variable)) return false;
  // A container that is kept is one holder too many for a new collection. One that has a stand-in
  // must stay as it is.
  if (!shape.path.empty() && (shape.is_fresh() || !job_.variables_.updates_of(variable).empty()))
    return false;
  mark(variable, shape);
  return true;
}

}  // namespace chunkwise
