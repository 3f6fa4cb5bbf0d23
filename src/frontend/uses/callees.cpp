#include "frontend/uses/callees.h"

#include <algorithm>

#include "base/text.h"
#include "frontend/source/scopes.h"
#include "frontend/text_of.h"

namespace chunkwise {
namespace {

bool is_definition(const Node& node) {
  return node.kind == Syntax::kFunctionDef || node.kind == Syntax::kClassDef;
}

bool is_member(const Node& definition) {
  return definition.enclosing_scope().kind == Syntax::kClassDef;
}

bool has_decorator(const Node& function, std::string_view name) {
  return std::ranges::any_of(function.list("decorator_list"),
                             [&](const Node* each) { return each->is_name(name); });
}

bool is_wrapped(const Node& function) {
  return std::ranges::any_of(function.list("decorator_list"), [](const Node* each) {
    return !among(last_name(*each), {"staticmethod", "classmethod", "property", "cached_property"});
  });
}

// The value, if the name is the target of a plain assignment.
const Node* value_given(const Node& name) {
  return name.role == "targets" && name.parent->kind == Syntax::kAssign
             ? name.parent->child("value")
             : nullptr;
}

// Whether the expression only gets another name, which is followed.
bool is_renamed(const Node& value) {
  const auto is_name = [](const Node* target) { return target->kind == Syntax::kName; };
  return value.parent->kind == Syntax::kAssign && value.enclosing_scope().kind == Syntax::kModule &&
         std::ranges::all_of(value.parent->list("targets"), is_name);
}

bool may_take(const Node& function, bool is_bound, const Node& call) {
  const Nodes given = call.list("args");
  const Signature signature = signature_of(function);
  const size_t count = given.size() + (is_bound ? 1 : 0);
  const size_t needed = signature.positional - function.at("args").list("defaults").size();
  return has_star(given) || ((count <= signature.positional || !signature.rest.empty()) &&
                             (count >= needed || call.child("keywords") != nullptr));
}

}  // namespace

bool is_named_tuple(const Node& type) {
  return std::ranges::any_of(type.list("bases"),
                             [](const Node* base) { return last_name(*base) == "NamedTuple"; });
}

bool is_cached_property(const Node& function) {
  const Nodes decorators = function.list("decorator_list");
  return decorators.size() == 1 && last_name(*decorators[0]) == "cached_property";
}

Callees::Callees(const SyntaxTrees& trees, const std::vector<std::string>& names) {
  for (size_t i = 0; i < trees.size(); ++i) {
    modules_[names[i]] = &trees[i]->nodes.front();
  }
  for (const auto note : {&Callees::note_binding, &Callees::note_value, &Callees::note_call}) {
    for (const SyntaxTree* tree : trees) {
      for (const Node& node : tree->nodes) {
        if (node.parent != nullptr) (this->*note)(node);
      }
    }
  }
}

void Callees::note_binding(const Node& node) {
  const Node& module = node.tree->nodes.front();
  if (node.type == "arg") bindings_[{node.parent->parent, node.word("arg")}].push_back(&node);
  if (node.kind == Syntax::kAttribute && node.word("ctx") == "Store")
    stored_attributes_.insert(node.word("attr"));
  const std::string name(bound_name(node));
  if (name.empty()) return;
  const Node* const owner = owner_of(name, node.enclosing_scope());
  bindings_[{owner != nullptr ? owner : &module, name}].push_back(&node);
  if (!is_member(node)) return;
  is_definition(node) ? void(members_.emplace(name, &node)) : void(stored_attributes_.insert(name));
}

void Callees::note_value(const Node& node) {
  if (node.kind == Syntax::kLambda || (node.kind == Syntax::kFunctionDef &&
                                       (is_wrapped(node) || node.word("name") == "__call__"))) {
    passed_around_.insert(&node);
  }
  if (last_name(node).empty() || node.word("ctx") != "Load" || node.role == "func" ||
      node.role == "bases" || node.parent->kind == Syntax::kAttribute || is_renamed(node)) {
    return;
  }
  for (const Node* definition : meanings_of(node).definitions) {
    if (!has_decorator(*definition, "property") && !is_cached_property(*definition))
      passed_around_.insert(definition);
  }
}

void Callees::note_call(const Node& node) {
  if (node.kind == Syntax::kAttribute && node.word("ctx") == "Load") {
    for (auto [each, end] = members_.equal_range(node.word("attr")); each != end; ++each) {
      if (has_decorator(*each->second, "property")) callers_[each->second].push_back(&node);
    }
  }
  if (node.kind != Syntax::kCall) return;
  const Meanings meanings = meanings_of(node.at("func"));
  std::set<const Node*> meant = meanings.definitions;
  if (meanings.is_open || std::ranges::any_of(meant, [](const Node* each) {
        return each->kind == Syntax::kFunctionDef && is_wrapped(*each);
      })) {
    meant.insert(passed_around_.begin(), passed_around_.end());
  }
  std::set<Callee> callees;
  for (const Node* definition : meant) {
    add_callee(node, *definition, callees);
  }
  for (const Callee& callee : callees) {
    callees_[&node].push_back(callee);
    callers_[callee.definition].push_back(&node);
  }
}

void Callees::add_callee(const Node& call, const Node& definition,
                         std::set<Callee>& callees) const {
  if (definition.kind == Syntax::kClassDef) {
    const std::vector<const Node*> constructors = members_named(definition, "__init__");
    if (constructors.empty()) {
      callees.insert({&definition});
    } else if (may_take(*constructors.front(), true, call)) {
      callees.insert({constructors.front(), true});
    }
    return;
  }
  const Node& callee = call.at("func");
  const bool is_of_class =
      callee.kind == Syntax::kAttribute && callee.at("value").kind != Syntax::kCall &&
      !callee.at("value").is_name("cls") && !meanings_of(callee.at("value")).definitions.empty();
  const bool is_method = definition.kind == Syntax::kFunctionDef && is_member(definition) &&
                         !has_decorator(definition, "staticmethod");
  const bool is_bound = is_method && (!is_of_class || has_decorator(definition, "classmethod"));
  if (may_take(definition, is_bound, call)) callees.insert({&definition, is_bound});
  // A decorator's wrapper takes a method's object as one more argument.
  const bool may_wrap_method =
      is_method ? is_wrapped(definition)
                : callee.kind == Syntax::kAttribute && passed_around_.contains(&definition);
  if (may_wrap_method && may_take(definition, !is_bound, call))
    callees.insert({&definition, !is_bound});
}

Callees::Meanings Callees::meanings_of(const Node& expression) const {
  Meanings found;
  resolve(expression, found);
  return found;
}

void Callees::resolve(const Node& expression, Meanings& found) const {
  if (expression.kind == Syntax::kAttribute) return resolve_attribute(expression, found);
  if (expression.kind == Syntax::kName) {
    const Node* const owner = owner_of(expression.word("id"), expression.enclosing_scope());
    return resolve_name(
        {owner != nullptr ? owner : &expression.tree->nodes.front(), expression.word("id")}, found);
  }
  // This is how the client names a module.
  const Node* const first = expression.child("args");
  if (expression.kind == Syntax::kCall && expression.at("func").is_name("__import__") &&
      first != nullptr && first->kind == Syntax::kConstant && expression.child("keywords")) {
    if (const Node* module = module_named(text_of(first->constant))) found.modules.insert(module);
  } else if (expression.kind == Syntax::kLambda) {
    found.definitions.insert(&expression);
  } else {
    found.is_open = true;
  }
}

void Callees::resolve_attribute(const Node& attribute, Meanings& found) const {
  const std::string& name = attribute.word("attr");
  const Node& value = attribute.at("value");
  Meanings owners{.visited = found.visited};
  resolve(value, owners);
  found.is_sure &= owners.is_sure && !owners.is_open && owners.definitions.empty();
  for (const Node* module : owners.modules) {
    resolve_name({module, name}, found);
  }
  const Node& scope = attribute.enclosing_scope();
  if (value.kind == Syntax::kCall && value.at("func").is_name("super") &&
      scope.kind == Syntax::kFunctionDef && is_member(scope)) {
    owners = {.definitions = {&scope.enclosing_scope()}};
  }
  for (const Node* type : owners.definitions) {
    for (const Node* member : members_named(*type, name)) {
      if (member != &scope || value.kind != Syntax::kCall) found.definitions.insert(member);
    }
  }
  if (!owners.is_open) return;
  for (auto [each, end] = members_.equal_range(name); each != end; ++each) {
    found.definitions.insert(each->second);
  }
  found.is_open |= stored_attributes_.contains(name);
}

void Callees::resolve_name(const Binder& binder, Meanings& found) const {
  const auto bindings = bindings_.find(binder);
  const auto stars = bindings_.find({binder.first, "*"});
  if (stars != bindings_.end()) {
    found.is_sure = false;
    for (const Node* star : stars->second) {
      const Node* const module = module_named(star->parent->word("module"));
      if (module != nullptr && found.visited.insert(star).second)
        resolve_name({module, binder.second}, found);
    }
  }
  if (bindings == bindings_.end()) return;
  found.is_sure &= bindings->second.size() == 1;
  for (const Node* binding : bindings->second) {
    if (found.visited.insert(binding).second) resolve_binding(*binding, found);
  }
}

void Callees::resolve_binding(const Node& binding, Meanings& found) const {
  if (is_definition(binding)) {
    found.definitions.insert(&binding);
  } else if (binding.parent->kind == Syntax::kImportFrom) {
    const std::string& from = binding.parent->word("module");
    if (const Node* inner = module_named(from + "." + binding.word("name")))
      found.modules.insert(inner);
    if (const Node* module = module_named(from))
      resolve_name({module, binding.word("name")}, found);
  } else if (binding.parent->kind == Syntax::kImport) {
    const bool is_whole = !binding.word("asname").empty();
    if (const Node* module =
            module_named(is_whole ? binding.word("name") : std::string(bound_name(binding))))
      found.modules.insert(module);
  } else if (const Node* value = value_given(binding)) {
    resolve(*value, found);
  } else if (binding.word("arg") == "cls" && is_member(*binding.parent->parent)) {
    found.definitions.insert(&binding.parent->parent->enclosing_scope());
    found.is_sure = false;
  } else {
    found.is_open |= binding.word("ctx") != "Del";
  }
}

const Node* Callees::module_named(const std::string& name) const {
  const auto found = modules_.find(name);
  return found == modules_.end() ? nullptr : found->second;
}

// The class and then its bases, roughly in the order in which they are searched.
std::vector<const Node*> Callees::lineage_of(const Node& type) const {
  std::vector<const Node*> lineage = {&type};
  for (size_t i = 0; i < lineage.size(); ++i) {
    for (const Node* base : lineage[i]->list("bases")) {
      // A base that is itself a class's member could lead back here.
      if (base->kind == Syntax::kAttribute && members_.contains(base->word("attr"))) continue;
      for (const Node* each : meanings_of(*base).definitions) {
        if (std::ranges::count(lineage, each) == 0) lineage.push_back(each);
      }
    }
  }
  return lineage;
}

std::vector<const Node*> Callees::members_named(const Node& type, std::string_view name) const {
  std::vector<const Node*> members;
  if (type.kind != Syntax::kClassDef || !members_.contains(std::string(name))) return members;
  for (const Node* each : lineage_of(type)) {
    for (const Node* statement : each->list("body")) {
      if (statement->kind == Syntax::kFunctionDef && statement->word("name") == name)
        members.push_back(statement);
    }
  }
  return members;
}

std::vector<std::string> Callees::fields_of(const Node& type) const {
  std::vector<std::string> fields;
  std::vector<const Node*> lineage = lineage_of(type);
  std::ranges::reverse(lineage);
  for (const Node* each : lineage) {
    for (const Node* statement : each->list("body")) {
      if (statement->kind != Syntax::kAnnAssign) continue;
      const std::string& name = statement->at("target").word("id");
      if (std::ranges::count(fields, name) == 0) fields.push_back(name);
    }
  }
  return fields;
}

std::span<const Callee> Callees::of(const Node& call) const {
  const auto found = callees_.find(&call);
  return found == callees_.end() ? std::span<const Callee>() : found->second;
}

Nodes Callees::callers_of(const Node& function) const {
  const auto found = callers_.find(&function);
  return found == callers_.end() ? Nodes() : Nodes(found->second);
}

const Node* Callees::proved_function(const Node& expression) const {
  const Meanings found = meanings_of(expression);
  if (!found.is_sure || found.is_open || found.definitions.size() != 1) return nullptr;
  const Node* const function = *found.definitions.begin();
  return function->kind == Syntax::kFunctionDef && !function->child("decorator_list") ? function
                                                                                      : nullptr;
}

bool Callees::is_librarys(const Node& expression) const {
  const Meanings found = meanings_of(expression);
  return found.is_sure && !found.is_open && found.definitions.empty();
}

bool Callees::is_builtin(const Node& name) const {
  if (name.kind != Syntax::kName) return false;
  const Meanings found = meanings_of(name);
  return found.visited.empty() && found.is_sure;
}

}  // namespace chunkwise
