#include "frontend/uses/entry_uses.h"

#include <algorithm>

#include "base/text.h"
#include "frontend/source/scopes.h"
#include "frontend/uses/liveness.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

// The call, if one of these methods is called on the value.
const Node* method_call(const Node& value, std::initializer_list<std::string_view> methods) {
  const Node& attribute = *value.parent;
  const bool calls = attribute.kind == Syntax::kAttribute && attribute.role == "func" &&
                     std::ranges::count(methods, attribute.word("attr")) != 0;
  return calls ? attribute.parent : nullptr;
}

bool is_tested(const Node& value) {
  return value.role == "test" ||
         (value.parent->kind == Syntax::kUnaryOp && value.parent->word("op") == "Not");
}

bool is_searched(const Node& value) {
  const Node& user = *value.parent;
  return user.kind == Syntax::kCompare && &value == user.list("comparators").back() &&
         user.words("ops").back().ends_with("In");
}

bool is_sliced(const Node& value) {
  return value.role == "value" && value.parent->kind == Syntax::kSubscript &&
         value.parent->at("slice").kind == Syntax::kSlice;
}

// The target of the loop or comprehension that goes through the value. Null if there is none.
const Node* target_for(const Node& value) {
  if (value.role != "iter") return nullptr;
  return (value.parent->scope ? value.parent->at("body") : *value.parent).child("target");
}

class Measures {
 public:
  explicit Measures(const Resolver& resolve) : resolve_(resolve) {}

  bool of_dict(const Node& use) const {
    const Node& user = *use.parent;
    if (use.word("ctx") == "Store") return user.kind != Syntax::kAugAssign;
    if (is_tested(use) || is_searched(use) || use.role == "iter" || method_call(use, {"keys"})) {
      return true;
    }
    if (user.kind == Syntax::kSubscript) {
      return use.role == "value" && user.word("ctx") == "Load" && of_value(user);
    }
    if (const Node* call = method_call(use, {"get"})) return of_value(*call);
    if (const Node* call = method_call(use, {"values"})) return of_values(*call);
    if (const Node* call = method_call(use, {"items"})) return of_items(*call, true);
    return among(function_given(use), {"builtins.len", "builtins.sorted", "builtins.list"});
  }

 private:
  // The library's name for the function of which the value is the last argument.
  std::string function_given(const Node& value) const {
    const Node& call = *value.parent;
    return call.kind == Syntax::kCall && value.role == "args" && call.list("args").back() == &value
               ? resolve_(call.at("func"))
               : "";
  }

  bool of_value(const Node& value) const {
    return is_tested(value) || function_given(value) == Operation::kLen;
  }

  template <class Test>
  static bool all_uses(const std::string& name, const Node& scope, const Test& test) {
    bool all = owner_of(name, scope) == &scope && !scope.scope->introspects;
    walk(scope, [&](const Node& node) {
      if (node.is_name(name) && owner_of(name, node.enclosing_scope()) == &scope) {
        all = all &&
              (node.word("ctx") == "Store" ? node.parent->kind != Syntax::kAugAssign : test(node));
      }
      return all;
    });
    return all;
  }

  bool of_target(const Node* target) const {
    return target != nullptr && target->kind == Syntax::kName &&
           target->enclosing_scope().kind != Syntax::kModule &&
           all_uses(target->word("id"), target->enclosing_scope(),
                    [&](const Node& use) { return of_value(use); });
  }

  bool of_values(const Node& values) const {
    const Nodes arguments = values.parent->list("args");
    return of_target(target_for(values)) ||
           (function_given(values) == Operation::kMap && arguments.size() == 2 &&
            resolve_(*arguments[0]) == Operation::kLen);
  }

  bool of_sort_key(const Node& function) const {
    if (function.kind != Syntax::kLambda) return false;
    const Signature signature = signature_of(function);
    return signature.names.size() == 1 &&
           all_uses(signature.names[0], function, [&](const Node& item) {
             const Node* const index = item.role == "value" ? item.parent->child("slice") : nullptr;
             return index != nullptr && index->kind == Syntax::kConstant &&
                    (index->constant.equal(py::int_(0)) || of_value(*item.parent));
           });
  }

  // Keys differ, so sorting the items never compares their values.
  bool of_items(const Node& items, bool are_views) const {
    if (const Node* target = target_for(items)) {
      return target->list("elts").size() == 2 &&
             target->list("elts")[0]->kind != Syntax::kStarred &&
             of_target(target->list("elts")[1]);
    }
    if (!are_views && is_sliced(items)) return of_items(*items.parent, false);
    const auto only_measures = [&](const Node* keyword) {
      return keyword->word("arg") == "reverse" ||
             (keyword->word("arg") == "key" && of_sort_key(keyword->at("value")));
    };
    return among(function_given(items), {"builtins.sorted", "heapq.nlargest", "heapq.nsmallest"}) &&
           std::ranges::all_of(items.parent->list("keywords"), only_measures) &&
           of_items(*items.parent, false);
  }

  const Resolver& resolve_;
};

}  // namespace

bool values_only_measured(const Node& loop, std::string_view name, const Resolver& resolve) {
  const Measures measures(resolve);
  bool only = true;
  // The loop itself may run again.
  for (const Node* outer = loop.parent; outer != &loop.enclosing_scope(); outer = outer->parent) {
    only = only && !outer->is_loop();
  }
  for (const Node* statement : loop.enclosing_scope().list("body")) {
    for_each_use_after(*statement, loop, name,
                       [&](const Node& use) { only = only && measures.of_dict(use); });
  }
  return only;
}

}  // namespace chunkwise
