#include "frontend/order_uses.h"

#include <algorithm>

#include "frontend/liveness.h"
#include "frontend/scopes.h"

namespace chunkwise {
namespace {

bool ignores_heap_order(const Node& use, const Resolver& resolve) {
  static const Names blind = {"builtins.sorted", "builtins.len",  "builtins.min",
                              "builtins.max",    "builtins.bool", "heapq.nlargest",
                              "heapq.nsmallest", "heapq.heappop"};
  const Node& parent = *use.parent;
  if (use.word("ctx") != "Load") return parent.kind != Syntax::kAugAssign;
  if (use.role == "test") return true;
  if (parent.kind == Syntax::kSubscript && use.role == "value" && parent.word("ctx") == "Load") {
    const Node& index = parent.at("slice");
    return index.kind == Syntax::kConstant && index.constant.equal(py::int_(0));
  }
  if (parent.kind != Syntax::kCall || use.role != "args") return false;
  const std::string function = resolve(parent.at("func"));
  const size_t arguments = function.starts_with("heapq.n") ? 2 : 1;
  return blind.contains(function) && parent.list("args").size() == arguments &&
         std::ranges::all_of(parent.list("keywords"),
                             [](const Node* keyword) { return keyword->word("arg") == "reverse"; });
}

// Whether the statement is `name.sort()`, perhaps reversed.
bool sorts(const Node& statement, std::string_view name) {
  if (statement.kind != Syntax::kExpr || statement.at("value").kind != Syntax::kCall) return false;
  const Node& call = statement.at("value");
  const Node& function = call.at("func");
  return function.kind == Syntax::kAttribute && function.word("attr") == "sort" &&
         function.at("value").is_name(name) &&
         std::ranges::all_of(call.list("keywords"),
                             [](const Node* keyword) { return keyword->word("arg") == "reverse"; });
}

class SetOrder {
 public:
  explicit SetOrder(const Resolver& resolve) : resolve_(resolve) {}

  // Whether nothing that is done with the value of `use` shows a set's order.
  bool hidden(const Node& use, OrderHolder holder) {
    const Node& user = *use.parent;
    const bool is_dict = holder == OrderHolder::kDict || holder == OrderHolder::kDictOfSets;
    const OrderHolder inner =
        holder == OrderHolder::kDictOfSets ? OrderHolder::kSet : OrderHolder::kUnknown;
    if (use.word("ctx") == "Store") return user.kind != Syntax::kAugAssign;
    if (use.role == "test" || (user.kind == Syntax::kUnaryOp && user.word("op") == "Not"))
      return true;
    if (use.role == "iter") return is_dict;
    if (user.kind == Syntax::kCompare) {
      const bool searched =
          &use == user.list("comparators").back() && user.words("ops").back().ends_with("In");
      return searched || holder == OrderHolder::kSet;
    }
    if (user.kind == Syntax::kSubscript)
      return is_dict && use.role == "value" && hidden(user, inner);
    if (user.kind == Syntax::kBinOp)
      return holder == OrderHolder::kSet && hidden(user, OrderHolder::kUnknown);
    if (user.kind == Syntax::kAttribute)
      return is_dict && user.role == "func" && hidden_by_method(user, inner);
    if (user.kind != Syntax::kCall || use.role != "args" || user.fields.size() != 2) return false;
    const std::string function = resolve_(user.at("func"));
    return function == "builtins.len" || function == "builtins.bool" ||
           (function == "builtins.sorted" && holder != OrderHolder::kUnknown);
  }

 private:
  bool hidden_by_method(const Node& method, OrderHolder inner) {
    const std::string& name = method.word("attr");
    const Node& call = *method.parent;
    if (name == "keys") return true;
    if (name == "get")
      return hidden(call, call.list("args").size() == 1 ? inner : OrderHolder::kUnknown);
    if ((name != "values" && name != "items") || call.role != "iter") return false;
    const Node& loop = call.parent->scope ? call.parent->at("body") : *call.parent;
    const Node* target = loop.child("target");
    if (name == "items")
      target = target->list("elts").size() == 2 ? target->list("elts")[1] : nullptr;
    return target != nullptr && target->kind == Syntax::kName && hidden_in_local(*target, inner);
  }

  bool hidden_in_local(const Node& target, OrderHolder holder) {
    const std::string& name = target.word("id");
    const Node& function = target.enclosing_scope();
    if (owner_of(name, function) != &function) return false;
    if (!visited_.insert(&target).second) return true;
    bool all = true;
    walk(function, [&](const Node& node) {
      if (node.is_name(name) && owner_of(name, node.enclosing_scope()) == &function) {
        all = all && hidden(node, holder);
      }
      return all;
    });
    return all;
  }

  const Resolver& resolve_;
  std::set<const Node*> visited_;
};

}  // namespace

bool heap_order_seen_after(const Node& loop, std::string_view name, const Resolver& resolve) {
  const bool at_top = loop.parent->scope != nullptr;
  bool seen = false;
  for (const Node* statement : loop.enclosing_scope().list("body")) {
    if (at_top && statement->id > loop.id && sorts(*statement, name)) break;
    for_each_use_after(*statement, loop, name,
                       [&](const Node& use) { seen = seen || !ignores_heap_order(use, resolve); });
  }
  return seen;
}

bool set_order_seen_after(const Node& loop, std::string_view name, OrderHolder holder,
                          const Resolver& resolve) {
  SetOrder order(resolve);
  bool seen = false;
  for (const Node* statement : loop.enclosing_scope().list("body")) {
    for_each_use_after(*statement, loop, name,
                       [&](const Node& use) { seen = seen || !order.hidden(use, holder); });
  }
  return seen;
}

}  // namespace chunkwise
