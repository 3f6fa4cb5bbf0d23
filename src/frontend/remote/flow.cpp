#include "frontend/remote/flow.h"

#include <algorithm>

#include "collections/demands/by_position.h"
#include "frontend/remote/operators.h"
#include "frontend/scoped.h"
#include "frontend/source/scopes.h"
#include "frontend/uses/sequence_uses.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

using Marks = CollectionFlow::Marks;

// The value is a new, real collection: it needs no hook, but its variable may be given a stand-in.
constexpr Marks kFresh = 8;

// Those of a value in a dict with these.
Marks marks_inside(Marks marks) {
  return CollectionFlow::kStandIn |
         ((marks & CollectionFlow::kNestsTwice) != 0 ? CollectionFlow::kNests : 0);
}

// Empty unless the node is a name or an attribute.
std::string name_of(const Node& node) {
  if (node.kind == Syntax::kAttribute) return "." + node.word("attr");
  return node.kind == Syntax::kName ? node.word("id") : "";
}

// The receiver, if the node is a call of this method.
const Node* receiver_of(const Node& call, std::string_view method) {
  const bool fits = call.kind == Syntax::kCall && call.at("func").kind == Syntax::kAttribute &&
                    call.at("func").word("attr") == method;
  return fits ? call.at("func").child("value") : nullptr;
}

// Of `dict[key]` and `dict.setdefault(key, ...)`; else null.
const Node* container_of(const Node* value) {
  if (value == nullptr) return nullptr;
  return value->kind == Syntax::kSubscript ? value->child("value")
                                           : receiver_of(*value, "setdefault");
}

bool is_range(const Node& items) {
  return items.kind == Syntax::kCall && items.at("func").is_name("range");
}

// Loops over ranges or over the dict itself may take a few groups in turn, but follow no frontier.
bool only_takes_turns(const Node& loop, const std::string& dict) {
  const auto gives_keys = [&](const Node& items) {
    const bool sorts = items.kind == Syntax::kCall && items.at("func").is_name("sorted") &&
                       items.list("args").size() == 1;
    return is_range(items) || name_of(sorts ? *items.list("args")[0] : items) == dict;
  };
  bool has = true;
  walk(loop, [&](const Node& node) {
    const Node* const items = node.child("iter");
    return has &= items != nullptr ? gives_keys(*items) : node.kind != Syntax::kWhile;
  });
  return has;
}

// A loop or a comprehension.
const Node* outermost_loop_around(const Node& node) {
  const Node* loop = nullptr;
  for (const Node* above = &node; above != nullptr; above = above->parent) {
    if (above->is_loop() || above->is_comprehension()) loop = above;
  }
  return loop;
}

size_t position_in(Nodes nodes, const Node& node) {
  return std::ranges::find(nodes, &node) - nodes.begin();
}

bool has_star(Nodes nodes) {
  return std::ranges::count(nodes, Syntax::kStarred, &Node::kind) > 0;
}

bool is_sequence_of(const Node& node, size_t length) {
  return (node.kind == Syntax::kTuple || node.kind == Syntax::kList) &&
         node.list("elts").size() == length && !has_star(node.list("elts"));
}

// The one target, if the value is that of a plain assignment.
const Node* target_of(const Node& value) {
  const Nodes targets = value.parent->list("targets");
  return value.parent->kind == Syntax::kAssign && value.role == "value" && targets.size() == 1
             ? targets.front()
             : nullptr;
}

// Whether it is `self.x` in a class without bases, so that no library's methods read it.
bool is_own_attribute(const Node& attribute) {
  const Node& method = attribute.enclosing_scope();
  return attribute.at("value").is_name("self") && method.kind == Syntax::kFunctionDef &&
         method.enclosing_scope().kind == Syntax::kClassDef &&
         method.enclosing_scope().child("bases") == nullptr;
}

// Whether a call of this name gives a collection which its hook may leave in the cluster.
bool collects(std::string_view name) {
  static const Names names = {"list", "set", "dict", "Counter", "sorted", "fromkeys"};
  return names.contains(name);
}

}  // namespace

// Follows values from where they are made to all their uses.
class CollectionFlow::Tracer {
 public:
  explicit Tracer(const CollectionFlow& unit) : unit_(unit) {}

  void start_at(const Node& node) {
    const std::string_view callee = node.kind == Syntax::kCall ? last_name(node.at("func")) : "";
    const bool gathers = node.is_comprehension() && node.kind != Syntax::kGeneratorExp;
    if ((gathers && may_be_table(node.at("iter"))) ||
        (collects(callee) && is_hooked_call(node, *unit_.modelled_))) {
      reach(node, kStandIn);
    } else if (gathers || collects(callee) || callee == "defaultdict" ||
               node.kind == Syntax::kDict || node.kind == Syntax::kSet ||
               (node.kind == Syntax::kList && node.word("ctx") == "Load")) {
      follow(node, kFresh);
    }
  }

  void mark(const std::string& name, Marks marks) {
    uses.may_be_more |= name.starts_with('.');
    const auto grouper = unit_.groupers_.find(name);
    marks = (marks & ~kFresh) | kStandIn | (grouper != unit_.groupers_.end() ? grouper->second : 0);
    if ((names[name] & marks) == marks) return;
    marks = names[name] |= marks;
    const auto mentions = unit_.mentions_.find(name);
    if (mentions == unit_.mentions_.end()) return;
    for (const Node* mention : mentions->second) {
      if (mention->word("ctx") == "Load") reach(*mention, marks);
      if (mention->parent->kind == Syntax::kAugAssign && mention->role == "target") {
        follow_update(*mention->parent);
        uses.whole = true;
      }
    }
  }

  std::map<std::string, Marks> names;
  std::map<const Node*, Marks> reached;
  std::map<const Node*, FlowHook> hooks;
  std::set<const Node*> takers;
  CollectionUses uses;
  bool ranks_only_values = false;  // Of a dict of groups, which may itself be sorted for its keys.
  // If set, it follows the elements, whose uses say nothing of their container's.
  Tracer* of_elements = nullptr;

 private:
  bool notes_ranks() const { return !ranks_only_values || is_in_value_; }

  void reach(const Node& value, Marks marks) {
    if ((reached[&value] & marks) == marks) return;
    if (follow(value, reached[&value] |= marks)) return;
    hooks[&value] = FlowHook::kReal;
    uses.whole = true;
  }

  void pass_on(const Node& value, Marks marks) {
    marks == kFresh ? void(follow(value, marks)) : reach(value, marks);
  }

  // False if the use needs the real collection.
  bool follow(const Node& value, Marks marks) {
    const Node& user = *value.parent;
    switch (value.role == "test" ? Syntax::kIf : user.kind) {
      case Syntax::kAssign:
      case Syntax::kAnnAssign:
        return value.role == "value" &&
               bind(value, user.list(user.kind == Syntax::kAssign ? "targets" : "target"), marks);
      case Syntax::kNamedExpr:
        pass_on(user, marks);
        return bind(value, user.list("target"), marks);
      case Syntax::kBoolOp:
        uses.whole = true;
        [[fallthrough]];
      case Syntax::kIfExp:
        pass_on(user, marks);
        return true;
      case Syntax::kTuple:
        return follow_part(value, marks);
      case Syntax::kReturn:
        return follow_result(value, marks);
      default:
        if (is_helper_argument(value)) return follow_argument(value, marks);
        return marks == kFresh || is_served(value, marks);
    }
  }

  // Whether the stand-in serves this use itself.
  bool is_served(const Node& value, Marks marks) {
    const Node& user = *value.parent;
    if (value.role == "test" || (user.kind == Syntax::kUnaryOp && user.word("op") == "Not")) {
      return uses.whole = true;
    }
    if (value.role == "iter" && user.kind != Syntax::kOther) {
      if (user.is_comprehension() && user.kind != Syntax::kGeneratorExp) reach(user, kStandIn);
      return uses.whole = true;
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
        takers.insert(&user);
        reach(user, kStandIn);
        return uses.whole = true;
      case Syntax::kCall:
        return value.role == "args" && (follow_update_call(user) || follow_into_library(user));
      default:
        return false;
    }
  }

  void follow_item(const Node& subscript, Marks marks) {
    const bool sliced = subscript.at("slice").kind == Syntax::kSlice;
    uses.indexed |= notes_ranks() && (marks & kNests) == 0;
    uses.whole |= sliced || subscript.word("ctx") == "Del";
    if (subscript.word("ctx") == "Load" && (sliced || (marks & kNests) != 0)) {
      if (sliced) takers.insert(&subscript);
      reach_element(subscript, marks);
    }
  }

  // The variable that is updated with a stand-in may become one.
  bool follow_update(const Node& update) {
    const Node& target = update.at("target");
    if (target.kind != Syntax::kName || !can_bind(target) ||
        !operator_named(update.word("op"), true) ||
        owner_of(target.word("id"), target.enclosing_scope()) == nullptr) {
      return false;
    }
    takers.insert(&update);
    mark(target.word("id"), kStandIn);
    return uses.whole = true;
  }

  // Likewise for the statements `variable.update(stand_in)` and `variable.extend(stand_in)`.
  bool follow_update_call(const Node& call) {
    const Node* target = receiver_of(call, kUpdate);
    if (target == nullptr) target = receiver_of(call, kExtend);
    if (target == nullptr || target->kind != Syntax::kName || call.parent->type != "Expr" ||
        call.list("args").size() != 1 || call.child("keywords") != nullptr ||
        call.enclosing_scope().kind != Syntax::kFunctionDef ||
        owner_of(target->word("id"), call.enclosing_scope()) != &call.enclosing_scope() ||
        call.enclosing_scope().scope->written_inside.contains(target->word("id")) ||
        call.at("args").kind != Syntax::kName) {
      return false;
    }
    takers.insert(call.parent);
    mark(target->word("id"), kStandIn);
    return uses.whole = true;
  }

  void reach_element(const Node& element, Marks marks) {
    if (of_elements != nullptr) return of_elements->reach_element(element, marks);
    const Scoped inside(is_in_value_, true);
    reach(element, marks_inside(marks));
  }

  bool follow_comparison(const Node& value) {
    const Node& comparison = *value.parent;
    if (comparison.words("ops").size() != 1) return false;
    const std::string& relation = comparison.word("ops");
    if (relation.starts_with("Is")) return comparison.at("comparators").constant.ptr() == Py_None;
    if (relation.ends_with("In")) return value.role != "left" && (uses.searched = true);
    if (!operator_named(relation)) return false;
    takers.insert(&comparison);
    return uses.whole = true;
  }

  bool follow_method(const Node& attribute, Marks marks) {
    static const Names derived = {"items",       "values",     "keys",
                                  "copy",        "union",      "intersection",
                                  "most_common", "difference", "symmetric_difference"};
    const std::string& name = attribute.word("attr");
    const Node& call = *attribute.parent;
    if (attribute.role != "func") {
      const bool is_keyword = call.type == "keyword" && call.parent->kind == Syntax::kCall;
      const std::string callee(is_keyword ? last_name(call.parent->at("func")) : "");
      const bool is_key = (callee == Operation::kSort || unit_.modelled_->contains(callee)) &&
                          !unit_.functions_.contains(callee) && call.word("arg") == "key";
      return is_key && (name == Operation::kGet || name == Operation::kGetItem) &&
             (marks & kNests) == 0 && (uses.searched = true);
    }
    static const Names by_key = {"get", "setdefault", "add", "discard"};
    (by_key.contains(name) ? uses.searched : uses.whole) = true;
    uses.sorted |= notes_ranks() && name == Operation::kSort;
    if (derived.contains(name)) reach(call, kStandIn);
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
  void follow_groups(const Node& view, bool with_keys, Marks marks) {
    const Node& call = *view.parent;
    const bool sorted = with_keys && view.role == "args" && call.kind == Syntax::kCall &&
                        call.at("func").is_name("sorted") && call.fields.size() == 2 &&
                        call.list("args").size() == 1;
    const Node& source = sorted ? call : view;
    if (source.role != "iter" || source.parent->kind == Syntax::kOther) return;
    const Node& loop = source.parent->scope ? source.parent->at("body") : *source.parent;
    const Node* target = loop.child("target");
    if (with_keys) target = is_sequence_of(*target, 2) ? target->list("elts")[1] : nullptr;
    if (target == nullptr || target->kind != Syntax::kName || !can_bind(*target) ||
        target->is_name(".item") ||
        owner_of(target->word("id"), loop.enclosing_scope()) == nullptr) {
      return;
    }
    hooks[&view] = FlowHook::kGroups;
    const Scoped inside(is_in_value_, true);
    mark(target->word("id"), marks_inside(marks));
  }

  bool follow_into_library(const Node& call) {
    const std::string_view name = last_name(call.at("func"));
    const bool compares = (name == "min" || name == "max") && call.list("args").size() > 1;
    if (has_star(call.list("args")) || compares) return false;
    if (name == "len" || name == Operation::kTruth) {
      hooks.try_emplace(&call.at("func"), FlowHook::kCallee);
    } else if (unit_.modelled_->contains(name) || set_operator_of(name) || goes_by_position(name)) {
      takers.insert(&call);
      const bool takes_ranks = name.starts_with("median") || name == "quantiles";
      uses.sorted |= notes_ranks() && (takes_ranks || name == "sorted");
      uses.indexed |= takes_ranks;
      uses.selected |= name == "nlargest" || name == "nsmallest";
      if (collects(name) || set_operator_of(name)) reach(call, kStandIn);
    } else {
      return false;
    }
    return uses.whole = true;
  }

  static const Node& call_of(const Node& argument) {
    return argument.parent->type == "keyword" ? *argument.parent->parent : *argument.parent;
  }

  bool is_helper_argument(const Node& value) const {
    const Node& call = call_of(value);
    return call.kind == Syntax::kCall && value.role != "func" &&
           unit_.functions_.contains(std::string(last_name(call.at("func"))));
  }

  // <callee> checks that the function is one of these, and is called as it is taken to be here.
  bool follow_argument(const Node& value, Marks marks) {
    const Node& call = call_of(value);
    if (has_star(call.list("args"))) return false;
    std::vector<std::string> parameters;
    const auto [begin, end] = unit_.functions_.equal_range(std::string(last_name(call.at("func"))));
    for (auto entry = begin; entry != end; ++entry) {
      const Signature signature = signature_of(*entry->second);
      const bool is_method = entry->second->enclosing_scope().kind == Syntax::kClassDef;
      const size_t position = position_in(call.list("args"), value) + (is_method ? 1 : 0);
      const auto named = std::ranges::find(signature.names, value.parent->word("arg"));
      const bool by_name = named != signature.names.end() && signature.positional_only == 0;
      if (value.role == "args" ? position >= signature.positional : !by_name) return false;
      parameters.push_back(value.role == "args" ? signature.names[position] : *named);
    }
    if (marks != kFresh) hooks.try_emplace(&call.at("func"), FlowHook::kCallee);
    uses.may_be_more = true;
    for (const std::string& parameter : parameters) {
      mark(parameter, marks);
    }
    return true;
  }

  // None unless the function is only ever called by its name.
  std::optional<std::vector<const Node*>> calls_of(const Node& function) const {
    const std::string& name = function.word("name");
    const bool is_method = function.enclosing_scope().kind == Syntax::kClassDef;
    if (function.kind != Syntax::kFunctionDef || function.scope->generator ||
        function.child("decorator_list") != nullptr || name.starts_with("__") ||
        (is_method && (unit_.sees_attributes_ || function.enclosing_scope().child("bases")))) {
      return std::nullopt;
    }
    std::vector<const Node*> calls;
    for (const std::string& spelling : {name, "." + name}) {
      const auto mentions = unit_.mentions_.find(spelling);
      if (mentions == unit_.mentions_.end()) continue;
      for (const Node* mention : mentions->second) {
        if (mention->role != "func") return std::nullopt;
        calls.push_back(mention->parent);
      }
    }
    return calls;
  }

  bool follow_result(const Node& value, Marks marks) {
    const auto calls = calls_of(value.enclosing_scope());
    if (!calls) return false;
    uses.whole |= calls->empty();
    uses.may_be_more = true;
    if (marks != kFresh) hooks.try_emplace(&value, FlowHook::kResult);
    for (const Node* call : *calls) {
      pass_on(*call, marks);
    }
    return true;
  }

  // A part of a tuple that is taken apart at once, here or by every caller.
  bool follow_part(const Node& value, Marks marks) {
    const Node& tuple = *value.parent;
    const Nodes parts = tuple.list("elts");
    std::optional<std::vector<const Node*>> wholes = std::vector{&tuple};
    if (tuple.parent->kind == Syntax::kReturn) wholes = calls_of(tuple.enclosing_scope());
    if (!wholes || wholes->empty() || has_star(parts)) return false;
    std::vector<const Node*> targets;
    for (const Node* whole : *wholes) {
      const Node* target = target_of(*whole);
      if (target == nullptr || !is_sequence_of(*target, parts.size())) return false;
      targets.push_back(target->list("elts")[position_in(parts, value)]);
    }
    if (marks != kFresh && tuple.parent->kind == Syntax::kReturn) {
      hooks.try_emplace(&value, FlowHook::kResult);
    }
    return bind(value, targets, marks);
  }

  bool can_bind(const Node& target) const {
    if (target.kind == Syntax::kAttribute) return !unit_.sees_attributes_;
    return target.kind == Syntax::kName && target.enclosing_scope().kind != Syntax::kClassDef;
  }

  bool bind(const Node& value, Nodes targets, Marks marks) {
    const auto accepts = [&](const Node* target) {
      return can_bind(*target) &&
             (marks == kFresh || target->kind == Syntax::kName || is_own_attribute(*target));
    };
    if (!std::ranges::all_of(targets, accepts)) return false;
    for (const Node* target : targets) {
      const bool is_local = target->kind == Syntax::kName &&
                            owner_of(target->word("id"), target->enclosing_scope()) != nullptr;
      if (!is_local && marks != kFresh) hooks.try_emplace(&value, FlowHook::kGive);
      mark(name_of(*target), marks);
    }
    return true;
  }

  const CollectionFlow& unit_;
  bool is_in_value_ = false;
};

CollectionFlow::CollectionFlow(const SyntaxTree& tree, const Names& modelled)
    : modelled_(&modelled) {
  for (const Node& node : tree.nodes) {
    index(node);
  }
  for (const Node& node : tree.nodes) {
    note_grouper(node);
  }
  if (sees_variables_) return;
  Tracer tracer(*this);
  for (const Node& node : tree.nodes) {
    if (node.parent != nullptr) tracer.start_at(node);
  }
  for (const auto& [node, hook] : tracer.hooks) {
    // A pattern has no room for a hook.
    for (const Node* above = node; above != nullptr; above = above->parent) {
      if (above->role == "pattern") return;
    }
  }
  names_ = std::move(tracer.names);
  reached_ = std::move(tracer.reached);
  hooks_ = std::move(tracer.hooks);
  takers_ = std::move(tracer.takers);
}

void CollectionFlow::index(const Node& node) {
  static const Names by_frame = {"f_locals", "__closure__", "__main__", "inspect", "*"};
  static const Names by_attribute = {
      "getattr",     "vars",    "__dict__",    "asdict",       "astuple",       "attrgetter",
      "replace",     "setattr", "property",    "methodcaller", "__getstate__",  "__getattribute__",
      "__setattr__", "__set__", "__getattr__", "__reduce__",   "__reduce_ex__", "get_field"};
  const std::string name = name_of(node);
  if (!name.empty()) mentions_[name].push_back(&node);
  if (node.type == "alias") imports_.insert(node.word("name"));
  if (node.kind == Syntax::kFunctionDef) functions_.emplace(node.word("name"), &node);
  const std::string_view word = !name.empty()                      ? last_name(node)
                                : node.kind == Syntax::kImportFrom ? node.word("module")
                                                                   : node.word("name");
  sees_variables_ |= by_frame.contains(word) || (node.scope && node.scope->introspects);
  sees_attributes_ |= by_attribute.contains(word) || node.kind == Syntax::kMatchClass;
}

// A later pass over the table, or a walk's rounds, would need all the groups in the driver. Only
// lists are worth that.
void CollectionFlow::note_grouper(const Node& node) {
  const Node* value = receiver_of(node, "append");
  const bool appends = value != nullptr;
  if (!appends) value = receiver_of(node, "add");
  if (node.kind == Syntax::kSubscript && node.word("ctx") == "Store") value = node.child("value");
  const Node* dict = container_of(value);
  if (dict == nullptr) return;
  const Node* outer = container_of(dict);
  const std::string name = name_of(outer != nullptr ? *outer : *dict);
  const auto is_in_other_pass = [&](const Node* mention) {
    const Node* own = outermost_loop_around(node);
    const Node* loop = outermost_loop_around(*mention);
    if (own == nullptr || loop == nullptr || loop == own) return false;
    if (receiver_of(node, "add") != nullptr && only_takes_turns(*loop, name)) return false;
    const Node* items = loop->child("iter");
    if (items == nullptr || own->child("iter") == nullptr) return true;
    return name_of(*items) == name_of(own->at("iter")) || is_range(*items);
  };
  if (name.empty()) return;
  if ((appends && outer == nullptr) || std::ranges::none_of(mentions_.at(name), is_in_other_pass)) {
    groupers_[name] |= kNests | (outer != nullptr ? kNestsTwice : 0);
  }
}

FlowHook CollectionFlow::hook_of(const Node& expression) const {
  const auto found = hooks_.find(&expression);
  return found == hooks_.end() ? FlowHook::kNone : found->second;
}

Marks CollectionFlow::marks_of(const std::string& name) const {
  const auto found = names_.find(name);
  return found == names_.end() ? 0 : found->second;
}

bool CollectionFlow::may_read(const std::string& name) const {
  return sees_variables_ || (sees_attributes_ && name.starts_with('.')) ||
         mentions_.contains(name) ||
         (!name.starts_with('.') && (imports_.contains(name) || mentions_.contains("." + name)));
}

CollectionUses CollectionFlow::uses_of(const std::string& name) const {
  Tracer tracer(*this);
  tracer.ranks_only_values = depth_of(marks_of(name)) > 0;
  Tracer elements(*this);
  tracer.of_elements = &elements;
  tracer.mark(name, marks_of(name));
  tracer.uses.sorted |= elements.uses.sorted;
  tracer.uses.indexed |= elements.uses.indexed;
  tracer.uses.selected |= elements.uses.selected;
  return tracer.uses;
}

}  // namespace chunkwise
