#include "frontend/source/scopes.h"

#include <algorithm>

namespace chunkwise {
namespace {

bool opens_scope(const Node& node) {
  switch (node.kind) {
    case Syntax::kModule:
    case Syntax::kFunctionDef:
    case Syntax::kAsyncFunctionDef:
    case Syntax::kClassDef:
    case Syntax::kLambda:
      return true;
    default:
      return node.is_comprehension();
  }
}

// Whether an inner scope has finished running by the end of the expression that makes it.
bool runs_at_once(const Node& scope) {
  static const Names consumers = {"sum",  "min",    "max",     "any",      "all",       "list",
                                  "set",  "dict",   "tuple",   "sorted",   "frozenset", "next",
                                  "join", "fsum",   "Counter", "nlargest", "nsmallest", "mean",
                                  "sort", "extend", "update"};
  if (scope.is_comprehension() && scope.kind != Syntax::kGeneratorExp) return true;
  const Node* call = scope.parent;
  if (scope.kind == Syntax::kLambda && call->type == "keyword" && call->word("arg") == "key") {
    call = call->parent;
    if (call->kind != Syntax::kCall || last_name(call->at("func")) == "dict") return false;
  } else if (scope.kind != Syntax::kGeneratorExp) {
    return false;
  }
  return call->kind == Syntax::kCall && consumers.contains(last_name(call->at("func")));
}

void declare_parameters(const Node& function) {
  const Signature signature = signature_of(function);
  Names& locals = function.scope->locals;
  locals.insert(signature.names.begin(), signature.names.end());
  if (!signature.rest.empty()) locals.insert(signature.rest);
  if (!signature.rest_keywords.empty()) locals.insert(signature.rest_keywords);
}

void declare(const Node& node) {
  static const Names introspection = {"locals", "vars",      "eval",        "exec",
                                      "dir",    "_getframe", "currentframe"};
  const Node* owner = &node.enclosing_scope();
  const auto names = node.words("names");
  if (node.kind == Syntax::kGlobal) owner->scope->globals.insert(names.begin(), names.end());
  if (node.kind == Syntax::kNonlocal) owner->scope->nonlocals.insert(names.begin(), names.end());
  if (node.kind == Syntax::kYield || node.kind == Syntax::kYieldFrom) {
    owner->scope->generator = true;
  }
  if (node.kind == Syntax::kCall && introspection.contains(last_name(node.at("func")))) {
    const Nodes given = node.list("args");
    const bool of_object = last_name(node.at("func")) == "vars" && !given.empty();
    // With None for its globals, it makes the job run as plain Python.
    const bool has_namespace = node.at("func").is_name("eval") && given.size() > 1 &&
                               std::ranges::count(given, Syntax::kStarred, &Node::kind) == 0;
    // An expression's scope shows the variables that it shares with the function around it.
    for (const Node* seen = owner; !of_object && !has_namespace; seen = &seen->enclosing_scope()) {
      seen->scope->introspects = true;
      if (!seen->is_comprehension() && seen->kind != Syntax::kLambda) break;
    }
  }
  const std::string name(bound_name(node));
  if (name.empty()) return;
  if (node.parent->kind == Syntax::kNamedExpr) {
    for (; owner->is_comprehension(); owner = &owner->enclosing_scope()) {
      owner->scope->nonlocals.insert(name);
    }
  }
  owner->scope->locals.insert(name);
}

void note_capture(const Node& node) {
  const std::string_view bound = bound_name(node);
  const std::string_view name = node.kind == Syntax::kName ? node.word("id") : bound;
  if (name.empty()) return;
  const Node* scope = &node.enclosing_scope();
  const Node* owner = owner_of(name, *scope);
  if (owner == nullptr || owner == scope) return;
  if (!bound.empty()) owner->scope->written_inside.emplace(name);
  for (; scope != owner; scope = &scope->enclosing_scope()) {
    if (!runs_at_once(*scope)) owner->scope->escaping.emplace(name);
    // An inner function's frame shows the variables that it shares too.
    owner->scope->introspects |= scope->scope->introspects;
  }
}

}  // namespace

std::string_view bound_name(const Node& node) {
  switch (node.kind) {
    case Syntax::kName:
      return node.word("ctx") == "Load" ? std::string_view() : node.word("id");
    case Syntax::kFunctionDef:
    case Syntax::kAsyncFunctionDef:
    case Syntax::kClassDef:
    case Syntax::kExceptHandler:
    case Syntax::kMatchAs:
    case Syntax::kMatchStar:
      return node.word("name");
    case Syntax::kMatchMapping:
      return node.word("rest");
    default:
      break;
  }
  if (node.type != "alias") return {};
  if (!node.word("asname").empty()) return node.word("asname");
  const std::string_view path = node.word("name");
  return path.substr(0, path.find('.'));
}

const Node* owner_of(std::string_view name, const Node& scope) {
  for (const Node* node = &scope; node->kind != Syntax::kModule; node = &node->enclosing_scope()) {
    if (node->kind == Syntax::kClassDef && node != &scope) continue;
    if (node->scope->globals.contains(name)) return nullptr;
    if (node->scope->locals.contains(name)) return node;
  }
  return nullptr;
}

bool declares_global(const SyntaxTree& tree, std::string_view name) {
  return std::ranges::any_of(tree.nodes, [&](const Node& node) {
    return node.scope && node.scope->globals.contains(name);
  });
}

Signature signature_of(const Node& function) {
  if (function.is_comprehension()) return {.names = {".0"}, .positional_only = 1, .positional = 1};
  Signature signature;
  const Node& arguments = function.at("args");
  const auto add = [&](std::string_view field) {
    for (const Node* parameter : arguments.list(field)) {
      signature.names.push_back(parameter->word("arg"));
    }
    return signature.names.size();
  };
  signature.positional_only = add("posonlyargs");
  signature.positional = add("args");
  add("kwonlyargs");
  if (const Node* rest = arguments.child("vararg")) signature.rest = rest->word("arg");
  if (const Node* rest = arguments.child("kwarg")) signature.rest_keywords = rest->word("arg");
  return signature;
}

void find_scopes(SyntaxTree& tree) {
  for (Node& node : tree.nodes) {
    if (!opens_scope(node)) continue;
    node.scope = std::make_unique<Scope>();
    if (node.kind != Syntax::kModule && node.kind != Syntax::kClassDef) declare_parameters(node);
  }
  const auto for_each_node = [&](void (*visit)(const Node&)) {
    walk(tree.nodes.front(), [&](const Node& node) {
      if (node.parent != nullptr) visit(node);
      return true;
    });
  };
  for_each_node(declare);
  for (Node& node : tree.nodes) {
    if (!node.scope) continue;
    Scope& scope = *node.scope;
    std::erase_if(scope.locals, [&](const std::string& name) {
      return scope.globals.contains(name) || scope.nonlocals.contains(name);
    });
  }
  for_each_node(note_capture);
}

}  // namespace chunkwise
