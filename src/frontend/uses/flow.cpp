#include "frontend/uses/flow.h"

#include <algorithm>

#include "frontend/text_of.h"
#include "frontend/uses/tracer.h"

namespace chunkwise {
namespace {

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
    return is_range(items) || spelling_of(sorts ? *items.list("args")[0] : items) == dict;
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

template <class Key>
Marks marks_at(const std::map<Key, Paths>& found, const Key& key, const Path& path) {
  const auto paths = found.find(key);
  if (paths == found.end()) return 0;
  const auto marks = paths->second.find(path);
  return marks == paths->second.end() ? 0 : marks->second;
}

}  // namespace

std::optional<Store> store_in(const Node& statement) {
  Store store;
  const Node* const value = statement.child("value");
  if (const Nodes targets = statement.list("targets");
      statement.kind == Syntax::kAssign && targets.size() == 1 &&
      targets[0]->kind == Syntax::kSubscript && targets[0]->at("slice").kind != Syntax::kSlice) {
    store = {targets[0]->child("value"), targets[0]->child("slice"), value};
  } else if (statement.type == "Expr" && value != nullptr && value->list("args").size() == 1 &&
             !has_star(value->list("args")) && value->child("keywords") == nullptr) {
    store = {receiver_of(*value, "append"), nullptr, value->child("args")};
  }
  if (store.container == nullptr || statement.enclosing_scope().kind != Syntax::kFunctionDef)
    return std::nullopt;
  const bool is_attribute = store.container->kind == Syntax::kAttribute;
  const Node& name = is_attribute ? store.container->at("value") : *store.container;
  // The hook is given these names as texts, which Python does not mangle.
  const bool is_plain = last_name(*store.container).find("__") == std::string_view::npos;
  return name.kind == Syntax::kName && is_plain ? std::optional(store) : std::nullopt;
}

size_t unzipped_width(const Node& call) {
  const Nodes targets = call.parent->list("targets");
  const bool fits = call.kind == Syntax::kCall && call.at("func").is_name("zip") &&
                    call.list("args").size() == 1 && has_star(call.list("args")) &&
                    call.child("keywords") == nullptr && call.role == "value" &&
                    targets.size() == 1 && !has_star(targets[0]->list("elts")) &&
                    targets[0]->list("elts").size() <= kSmallContainer;
  return fits ? targets[0]->list("elts").size() : 0;
}

CollectionFlow::CollectionFlow(SyntaxTrees trees, const std::vector<std::string>& names,
                               const Names& modelled)
    : trees_(std::move(trees)), modelled_(modelled), variables_(trees_), callees_(trees_, names) {
  if (modelled.empty()) return;
  const auto for_each_node = [&](const auto& visit) {
    for (const SyntaxTree* tree : trees_) {
      for (const Node& node : tree->nodes) {
        if (node.parent != nullptr) visit(node);
      }
    }
  };
  for_each_node([&](const Node& node) {
    if (!last_name(node).empty()) mentions_[spelling_of(node)].push_back(&node);
  });
  for_each_node([&](const Node& node) { note_grouper(node); });
  Tracer tracer(*this);
  for_each_node([&](const Node& node) { tracer.start_at(node); });
  trace_ = std::move(tracer.trace);
  for (const auto& [variable, paths] : trace_.variables) {
    if (variable.form == SourceVariable::Form::kAttribute) attributes_.insert(variable.name);
  }
  for_each_node([&](const Node& node) { hook_getattr(node); });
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
  const std::string name = spelling_of(outer != nullptr ? *outer : *dict);
  const auto is_in_other_pass = [&](const Node* mention) {
    const Node* own = outermost_loop_around(node);
    const Node* loop = outermost_loop_around(*mention);
    if (own == nullptr || loop == nullptr || loop == own) return false;
    if (receiver_of(node, "add") != nullptr && only_takes_turns(*loop, name)) return false;
    const Node* items = loop->child("iter");
    if (items == nullptr || own->child("iter") == nullptr) return true;
    return spelling_of(*items) == spelling_of(own->at("iter")) || is_range(*items);
  };
  if (name.empty()) return;
  if ((appends && outer == nullptr) || std::ranges::none_of(mentions_.at(name), is_in_other_pass)) {
    groupers_[name] |= kNests | (outer != nullptr ? kNestsTwice : 0);
  }
}

// It may read a module's globals, which have no guard.
void CollectionFlow::hook_getattr(const Node& node) {
  if (node.kind != Syntax::kCall || last_name(node.at("func")) != "getattr") return;
  const Nodes given = node.list("args");
  const bool is_literal =
      given.size() > 1 && given[0]->kind != Syntax::kStarred && given[1]->kind == Syntax::kConstant;
  const auto may_be_read = [&](const auto& entry) {
    const SourceVariable& variable = entry.first;
    return variable.form == SourceVariable::Form::kGlobal &&
           (!is_literal || variable.name == text_of(given[1]->constant));
  };
  if (std::ranges::any_of(trace_.variables, may_be_read))
    trace_.hooks.insert({{&node, FlowHook::kReal}, {&node, FlowHook::kWithin}});
}

bool CollectionFlow::may_be_stand_in(const Node& expression) const {
  return marks_at(trace_.reached, &expression, {}) != 0;
}

size_t CollectionFlow::depth_within(const Node& expression) const {
  const auto paths = trace_.reached.find(&expression);
  if (paths == trace_.reached.end() ||
      last_name(expression.kind == Syntax::kCall ? expression.at("func") : expression) == "getattr")
    return kDeepestContainer;
  size_t depth = 0;
  for (const auto& [path, marks] : paths->second) {
    depth = std::max(depth, path.size());
  }
  return depth;
}

Marks CollectionFlow::marks_of(const SourceVariable& variable) const {
  return marks_at(trace_.variables, variable, {});
}

Uses CollectionFlow::uses_of(const SourceVariable& variable) const {
  return Tracer(*this).uses_of(variable);
}

bool CollectionFlow::follows(const Node& call, const Callee& function) const {
  const auto given = trace_.given.find(&call);
  return given == trace_.given.end() || std::ranges::all_of(given->second, [&](const auto& each) {
           return each.second.contains(function);
         });
}

const Node* CollectionFlow::class_followed(const Node& call, std::string_view name) const {
  const auto all = callees_.of(call);
  const auto found = std::ranges::find_if(all, [&](const Callee& each) {
    return each.definition->kind == Syntax::kClassDef && each.definition->word("name") == name &&
           follows(call, each);
  });
  return found != all.end() ? found->definition : nullptr;
}

uint64_t CollectionFlow::number_of(const Node& node) const {
  return static_cast<uint64_t>(std::ranges::find(trees_, node.tree) - trees_.begin()) << 32 |
         node.id;
}

const Node& CollectionFlow::node_numbered(uint64_t number) const {
  return trees_.at(number >> 32)->nodes.at(static_cast<uint32_t>(number));
}

}  // namespace chunkwise
