#include "frontend/uses/purity.h"

#include <algorithm>

#include "frontend/source/scopes.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

// Whether a use of a container gives no way to change it or its items.
bool only_looks(const Node& use) {
  static const Names readers = {"get",   "items", "keys",   "values",
                                "index", "match", "search", "fullmatch"};
  const Node& user = *use.parent;
  if (user.kind == Syntax::kSubscript) return use.role != "value" || user.word("ctx") == "Load";
  if (user.kind == Syntax::kAttribute) return readers.contains(user.word("attr"));
  return user.kind == Syntax::kCompare || user.kind == Syntax::kBinOp || use.role == "iter";
}

// A compiled pattern, or a number, a date or the like that is made of literals.
bool makes_immutable(const Node& call) {
  static const Names makers = {"compile", "Decimal",   "Fraction", "date",     "datetime",
                               "time",    "timedelta", "ZoneInfo", "frozenset"};
  return call.kind == Syntax::kCall && makers.contains(last_name(call.at("func"))) &&
         std::ranges::all_of(call.tree->nodes, [&](const Node& node) {
           return bound_name(node) != last_name(call.at("func")) || node.type == "alias";
         });
}

// Such a value or a literal, or a display of those.
bool is_flat_literal(const Node& value) {
  bool flat = true;
  walk(value, [&](const Node& node) {
    if (makes_immutable(node)) return false;
    const bool container =
        node.kind == Syntax::kDict || node.kind == Syntax::kList || node.kind == Syntax::kSet;
    flat = flat && (node.kind == Syntax::kConstant || node.kind == Syntax::kTuple ||
                    node.kind == Syntax::kUnaryOp || node.kind == Syntax::kBinOp ||
                    (container && &node == &value));
    return flat;
  });
  return flat;
}

class Purity {
 public:
  bool of(const Node& function) {
    if (!visited_.insert(&function).second) return true;
    bool pure = !function.scope->generator || function.is_comprehension();
    for (const Node* statement : function.list("body")) {
      walk(*statement, [&](const Node& node) { return pure = pure && allows(node, function); });
    }
    if (function.is_comprehension()) return pure;
    return pure && std::ranges::all_of(function.at("args").list("defaults"), [](const Node* value) {
             return value->kind == Syntax::kConstant;
           });
  }

 private:
  bool allows(const Node& node, const Node& function) {
    switch (node.kind) {
      case Syntax::kAttribute:
      case Syntax::kSubscript:
        return node.word("ctx") == "Load";
      case Syntax::kName: {
        const Node* owner = owner_of(node.word("id"), node.enclosing_scope());
        return (owner != nullptr && owner->is_inside(function)) || is_fixed(node, owner);
      }
      default:
        return node.kind != Syntax::kGlobal && node.kind != Syntax::kNonlocal;
    }
  }

  // Whether a name from outside the function always means the same.
  bool is_fixed(const Node& use, const Node* owner) {
    static const Names impure = {"print", "setattr", "delattr"};
    const std::string& name = use.word("id");
    std::vector<const Node*> bindings;
    bool looked_at = true;
    walk(use.tree->nodes.front(), [&](const Node& node) {
      if ((node.is_name(name) || bound_name(node) == name) &&
          owner_of(name, node.enclosing_scope()) == owner) {
        if (bound_name(node) == name) bindings.push_back(&node);
        looked_at = looked_at && (bound_name(node) == name || only_looks(node));
      }
      return true;
    });
    if (bindings.empty() && owner != nullptr) {
      // A parameter that is never assigned, and only computed with.
      return looked_at;
    }
    if (bindings.empty()) {
      return !impure.contains(name) && py::hasattr(py::module_::import("builtins"), name.c_str());
    }
    const Node& binding = *bindings.front();
    if (bindings.size() > 1) return false;
    if (binding.kind == Syntax::kFunctionDef) return of(binding);
    if (binding.type == "alias") return true;
    const Node* value = binding.parent->child("value");
    return value != nullptr && is_flat_literal(*value) &&
           (value->kind == Syntax::kConstant || makes_immutable(*value) || looked_at);
  }

  std::set<const Node*> visited_;
};

}  // namespace

bool only_compares(const Node& function, const std::string& parameter) {
  bool only = true;
  for (const Node* statement : function.list("body")) {
    walk(*statement, [&](const Node& node) {
      if (!node.is_name(parameter)) return only;
      const Node& user = *node.parent;
      const bool is_key = node.role == "args" && user.child("args") == &node &&
                          user.at("func").kind == Syntax::kAttribute &&
                          user.at("func").word("attr") == Operation::kGet;
      const auto asks_identity = [](const std::string& word) { return word.starts_with("Is"); };
      const bool compares = user.kind == Syntax::kCompare &&
                            (std::ranges::none_of(user.words("ops"), asks_identity) ||
                             (user.list("comparators").size() == 1 &&
                              user.at("comparators").constant.ptr() == Py_None));
      return only = only && (is_key || compares || node.role == "test");
    });
  }
  return only;
}

bool is_pure_function(const Node& function) {
  // The cache would be looked at, or would hold what was computed under another Decimal context.
  static const Names telling = {"cache_info", "getcontext", "setcontext", "localcontext"};
  const bool inspected = std::ranges::any_of(function.tree->nodes, [](const Node& node) {
    return telling.contains(node.type == "alias" ? std::string_view(node.word("name"))
                                                 : last_name(node));
  });
  return !inspected && Purity().of(function);
}

}  // namespace chunkwise
