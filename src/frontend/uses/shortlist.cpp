#include "frontend/uses/shortlist.h"

#include <algorithm>

#include "frontend/source/scopes.h"
#include "frontend/uses/liveness.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

// The call, if `use` is the receiver of this method in a statement of its own.
const Node* method_statement(const Node& use, std::string_view method) {
  const Node& attribute = *use.parent;
  const bool fits = attribute.kind == Syntax::kAttribute && attribute.word("attr") == method &&
                    attribute.role == "func" && attribute.parent->parent->kind == Syntax::kExpr;
  return fits ? attribute.parent : nullptr;
}

bool only_appends(const Node& loop, const std::string& name) {
  bool only = true;
  walk(loop, [&](const Node& node) {
    if (!only || !node.is_name(name)) return only;
    const Node* call = method_statement(node, "append");
    only = call != nullptr && &node.enclosing_scope() == &loop.enclosing_scope() &&
           call->fields.size() == 2 && call->list("args").size() == 1;
    return only;
  });
  return only;
}

bool only_picks_apart(const Node& lambda) {
  if (lambda.kind != Syntax::kLambda) return false;
  const Signature signature = signature_of(lambda);
  bool only = signature.names.size() == 1 && lambda.at("args").list("defaults").empty();
  walk(lambda.at("body").at("value"), [&](const Node& node) {
    only = only && (node.is_name(signature.names.front()) || node.kind == Syntax::kConstant ||
                    node.kind == Syntax::kTuple || node.kind == Syntax::kSubscript ||
                    node.kind == Syntax::kAttribute || node.kind == Syntax::kUnaryOp);
    return only;
  });
  return only;
}

bool read_options(const Node& call, Shortlist& shortlist) {
  return std::ranges::all_of(call.list("keywords"), [&](const Node* keyword) {
    const Node& value = keyword->at("value");
    if (keyword->word("arg") == "key") {
      shortlist.key = &value;
      return only_picks_apart(value);
    }
    shortlist.greatest = value.constant.ptr() == Py_True;
    return keyword->word("arg") == "reverse" && value.kind == Syntax::kConstant &&
           PyBool_Check(value.constant.ptr());
  });
}

bool same_limit(const Node* left, const Node* right) {
  if (left == nullptr || right == nullptr || left->kind != right->kind) return false;
  if (left->kind == Syntax::kConstant) return left->constant.equal(right->constant);
  const std::string& name = right->word("id");
  return left->is_name(name) &&
         owner_of(name, left->enclosing_scope()) == owner_of(name, right->enclosing_scope());
}

std::optional<Shortlist> sorted_in_place(std::span<const Node* const> uses, const Node& function) {
  const Node* sort = method_statement(*uses.front(), "sort");
  Shortlist shortlist;
  if (sort == nullptr || sort->parent->parent != &function || !sort->list("args").empty() ||
      uses.size() < 2 || !read_options(*sort, shortlist)) {
    return std::nullopt;
  }
  shortlist.limit = end_of_slice(*uses[1]);
  const bool alike = std::ranges::all_of(uses.subspan(1), [&](const Node* use) {
    return same_limit(shortlist.limit, end_of_slice(*use));
  });
  return alike ? std::optional(shortlist) : std::nullopt;
}

// Whether it runs at most once in a call of its function.
bool runs_once(const Node& use, const Node& function) {
  for (const Node* node = &use; node->parent != &function; node = node->parent) {
    if ((node->parent->is_loop() || node->parent->scope) && node->role != "iter") return false;
  }
  return true;
}

std::optional<Shortlist> selected(const Node& use, const Resolver& resolve) {
  const Node& call = *use.parent;
  Shortlist shortlist;
  if (call.kind != Syntax::kCall || use.role != "args" || &use != call.list("args").back() ||
      !read_options(call, shortlist)) {
    return std::nullopt;
  }
  const std::string function = resolve(call.at("func"));
  const size_t arguments = call.list("args").size();
  if (function == Operation::kSorted && arguments == 1) {
    shortlist.limit = end_of_slice(call);
  } else if ((function == Operation::kHeapqNlargest || function == Operation::kHeapqNsmallest) &&
             arguments == 2) {
    shortlist.limit = call.child("args");
    shortlist.greatest = function == Operation::kHeapqNlargest;
    shortlist.sorts_all = false;
  }
  return shortlist.limit != nullptr ? std::optional(shortlist) : std::nullopt;
}

// Whether it is len(use), where no pass could run it.
bool is_measured(const Node& use, const Resolver& resolve) {
  for (const Node* node = &use; node->kind != Syntax::kFunctionDef; node = node->parent) {
    if (node->is_loop() || node->scope) return false;
  }
  return use.role == "args" && resolve(use.parent->at("func")) == Operation::kLen;
}

}  // namespace

bool ends_turn(const Node& statement, const Node& loop) {
  for (const Node* node = &statement; node != &loop; node = node->parent) {
    const bool simple = node->parent == &loop || node->parent->kind == Syntax::kIf;
    if (!simple || node != node->parent->list(node->role).back()) return false;
  }
  return true;
}

const Node* end_of_slice(const Node& value) {
  const Node& user = *value.parent;
  if (user.kind != Syntax::kSubscript || value.role != "value" || user.word("ctx") != "Load")
    return nullptr;
  return user.at("slice").fields.size() == 1 ? user.at("slice").child("upper") : nullptr;
}

std::optional<Shortlist> find_shortlist(const Node& loop, const std::string& name,
                                        const Resolver& resolve) {
  const Node& function = loop.enclosing_scope();
  const Scope& scope = *function.scope;
  if (loop.parent != &function || scope.introspects || scope.escaping.contains(name) ||
      !only_appends(loop, name)) {
    return std::nullopt;
  }
  std::vector<const Node*> uses;
  std::vector<const Node*> lengths;
  for (const Node* statement : function.list("body")) {
    for_each_use_after(*statement, loop, name, [&](const Node& use) {
      if (use.role == "test" || use.parent->word("op") == "Not") return;
      is_measured(use, resolve) ? lengths.push_back(use.parent) : uses.push_back(&use);
    });
  }
  if (uses.empty()) return std::nullopt;
  auto shortlist = sorted_in_place(uses, function);
  // A second sort would see what was done to the items that the first picked.
  if (!shortlist && uses.size() == 1 && runs_once(*uses.front(), function))
    shortlist = selected(*uses.front(), resolve);
  if (shortlist) shortlist->lengths = std::move(lengths);
  if (!shortlist || shortlist->limit->kind == Syntax::kConstant) return shortlist;
  const std::string& limit = shortlist->limit->word("id");
  const bool steady = shortlist->limit->kind == Syntax::kName &&
                      owner_of(limit, shortlist->limit->enclosing_scope()) == &function &&
                      count_bindings(function, limit) == 0;
  return steady ? shortlist : std::nullopt;
}

}  // namespace chunkwise
