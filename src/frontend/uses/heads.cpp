#include "frontend/uses/heads.h"

#include <algorithm>

#include "base/optimisation.h"
#include "frontend/source/scopes.h"
#include "frontend/uses/liveness.h"

namespace chunkwise {
namespace {

constexpr size_t kMostSteps = 32;
constexpr int kMaxDepth = 8;

// Everywhere in `function` that its variable appears.
std::vector<const Node*> mentions_of(const std::string& name, const Node& function) {
  std::vector<const Node*> found;
  walk(function, [&](const Node& node) {
    const bool is_named = node.is_name(name) || bound_name(node) == name;
    if (is_named && &node != &function && owner_of(name, node.enclosing_scope()) == &function) {
      found.push_back(&node);
    }
    return true;
  });
  return found;
}

bool is_sole_target(const Node& name) {
  return name.role == "targets" && name.parent->kind == Syntax::kAssign &&
         name.parent->list("targets").size() == 1;
}

bool add_steps(const Node& node, const Node& function, Head& head, int depth = 0) {
  if (depth > kMaxDepth || head.steps.size() > kMostSteps) return false;
  if (node.kind == Syntax::kBinOp) {
    const std::string& op = node.word("op");
    const char step = op == "Add" ? '+' : op == "Sub" ? '-' : op == "Mult" ? '*' : '\0';
    const bool fits = step != '\0' && add_steps(node.at("left"), function, head, depth + 1) &&
                      add_steps(node.at("right"), function, head, depth + 1);
    head.steps += step;
    return fits;
  }
  if (node.kind == Syntax::kName) {
    const std::string& name = node.word("id");
    if (owner_of(name, node.enclosing_scope()) != &function) return false;
    std::vector<const Node*> bindings = mentions_of(name, function);
    std::erase_if(bindings, [&](const Node* use) { return bound_name(*use) != name; });
    const Signature signature = signature_of(function);
    if (std::ranges::count(signature.names, name) == 0) {
      return bindings.size() == 1 && is_sole_target(*bindings[0]) && name != signature.rest &&
             name != signature.rest_keywords &&
             add_steps(bindings[0]->parent->at("value"), function, head, depth + 1);
    }
    if (!bindings.empty()) return false;
  } else if (node.kind != Syntax::kConstant) {
    return false;
  }
  head.steps += 'v';
  head.leaves.push_back(&node);
  return true;
}

bool has_plain_locals(const Node& function) {
  return function.kind == Syntax::kFunctionDef && !function.scope->introspects;
}

// Null at the end of a block.
const Node* statement_after(const Node& statement) {
  const Nodes block = statement.parent->list(statement.role);
  const auto next = std::ranges::find(block, &statement) + 1;
  return next != block.end() ? *next : nullptr;
}

bool is_sorted_call(const Node& call) {
  return call.kind == Syntax::kCall && call.at("func").is_name("sorted") &&
         call.list("args").size() == 1;
}

// Whether nothing is evaluated in `statement` before `value`, apart from the name `sorted`.
bool comes_first(const Node& value, const Node& statement) {
  for (const Node* node = &value; node != &statement; node = node->parent) {
    const Node& user = *node->parent;
    const bool leads =
        (node->role == "value" && (user.kind == Syntax::kSubscript ||
                                   user.kind == Syntax::kReturn || user.kind == Syntax::kAssign)) ||
        (node->role == "iter" && (user.kind == Syntax::kFor || user.is_comprehension())) ||
        (node->role == "args" && is_sorted_call(user));
    if (!leads || (user.kind == Syntax::kFor && &user != &statement)) return false;
  }
  return true;
}

// The call, if `statement` is `use.sort(...)`.
const Node* sort_in_place(const Node& use, const Node& statement) {
  const Node& method = *use.parent;
  if (method.kind != Syntax::kAttribute || method.word("attr") != "sort" || method.role != "func")
    return nullptr;
  const Node& call = *method.parent;
  const auto is_option = [](const Node* keyword) {
    return keyword->word("arg") == "key" || keyword->word("arg") == "reverse";
  };
  const bool fits = call.parent == &statement && statement.kind == Syntax::kExpr &&
                    call.list("args").empty() &&
                    std::ranges::all_of(call.list("keywords"), is_option);
  return fits ? &call : nullptr;
}

bool may_rebind_sorted(const SyntaxTree& tree) {
  return std::ranges::any_of(tree.nodes, [](const Node& node) {
    return bound_name(node) == "sorted" || bound_name(node) == "*" ||
           (node.type == "arg" && node.word("arg") == "sorted");
  });
}

struct Join {
  const Node* assignment;
  const Node* call;  // Of `sort` or `sorted`.
};

std::optional<Join> find_join(const Node& list) {
  const Node& statement = *list.parent;
  if (list.kind != Syntax::kListComp || statement.kind != Syntax::kAssign) return std::nullopt;
  const Node& target = statement.at("targets");
  const Node& function = statement.enclosing_scope();
  const Node* const next = statement_after(statement);
  if (target.kind != Syntax::kName || !is_sole_target(target) || next == nullptr ||
      !has_plain_locals(function) || owner_of(target.word("id"), function) != &function) {
    return std::nullopt;
  }
  const std::vector<const Node*> uses = mentions_of(target.word("id"), function);
  if (uses.size() < 2 || uses[0] != &target || !uses[1]->is_inside(*next)) return std::nullopt;
  const Node& user = *uses[1]->parent;
  if (uses.size() == 2) {
    const bool fits =
        is_sorted_call(user) && comes_first(*uses[1], *next) && head_of(user, function);
    return fits ? std::optional(Join{&statement, &user}) : std::nullopt;
  }
  // Had the sort raised, only a statement outside this block could see the list.
  const Node* later = uses[2];
  while (later != &function && (later->parent != statement.parent || later->role != statement.role))
    later = later->parent;
  const Node* const sort = sort_in_place(*uses[1], *next);
  const bool fits = uses.size() == 3 && sort != nullptr && later != &function && later != next &&
                    &uses[2]->enclosing_scope() == &function && head_of(*uses[2], function);
  return fits ? std::optional(Join{&statement, sort}) : std::nullopt;
}

}  // namespace

bool Head::operator==(const Head& other) const {
  return steps == other.steps &&
         std::ranges::equal(leaves, other.leaves, [](const Node* left, const Node* right) {
           return left->kind == Syntax::kName ? right->is_name(left->word("id"))
                                              : left->constant.is(right->constant);
         });
}

std::optional<Head> head_of(const Node& value, const Node& function) {
  const Node& user = *value.parent;
  if (user.kind != Syntax::kSubscript || value.role != "value" || user.word("ctx") != "Load" ||
      !has_plain_locals(function)) {
    return std::nullopt;
  }
  const Node& slice = user.at("slice");
  Head head;
  if (slice.kind != Syntax::kSlice) {
    if (!add_steps(slice, function, head) || !add_steps(slice, function, head)) return std::nullopt;
    head.steps += "1+";
    return head;
  }
  const Node* const lower = slice.child("lower");
  const Node* const upper = slice.child("upper");
  if (lower == nullptr) head.steps = "0";
  const bool fits = upper != nullptr && slice.child("step") == nullptr &&
                    (lower == nullptr || add_steps(*lower, function, head)) &&
                    add_steps(*upper, function, head);
  return fits ? std::optional(head) : std::nullopt;
}

std::optional<Head> head_of_length(const Node& count, const Node& function) {
  Head head{"0"};
  return has_plain_locals(function) && add_steps(count, function, head) ? std::optional(head)
                                                                        : std::nullopt;
}

int64_t end_of_head(std::string_view steps, std::span<PyObject* const> leaves) {
  std::vector<int64_t> stack;
  for (const char step : steps) {
    if (step == 'v') {
      int overflow = 0;
      if (leaves.front() == nullptr || !PyLong_CheckExact(leaves.front())) return 0;
      stack.push_back(PyLong_AsLongLongAndOverflow(leaves.front(), &overflow));
      if (overflow != 0) return 0;
      leaves = leaves.subspan(1);
    } else if (step >= '0') {
      stack.push_back(step - '0');
    } else {
      const int64_t right = stack.back();
      stack.pop_back();
      int64_t& left = stack.back();
      left = step == '+' ? left + right : step == '-' ? left - right : left * right;
    }
    if (!std::in_range<int32_t>(stack.back())) return 0;
  }
  return stack.front() >= 0 ? std::max<int64_t>(stack.back(), 0) : 0;
}

bool join_sorted_heads(const std::unordered_map<PyObject*, const Node*>& origins) {
  std::vector<Join> joins;
  for (const auto& [object, node] : origins) {
    if (const auto join = node->parent != nullptr ? find_join(*node) : std::nullopt)
      joins.push_back(*join);
  }
  if (joins.empty() || may_rebind_sorted(*joins.front().call->tree) ||
      !CW_OPTIMISE("joined_sorted_heads")) {
    return false;
  }
  std::unordered_map<const Node*, py::handle> objects;
  for (const auto& [object, node] : origins) {
    objects[node] = object;
  }
  const py::module_ ast = py::module_::import("ast");
  // A statement may be the last of one join and the first of another, so earlier ones go first.
  std::ranges::sort(joins, {}, [](const Join& join) { return join.assignment->id; });
  for (const auto& [assignment, call] : joins) {
    const py::handle first = objects.at(assignment);
    const py::handle sort = objects.at(call);
    sort.attr("args") = py::list(py::make_tuple(first.attr("value")));
    if (!is_sorted_call(*call)) {
      sort.attr("func") =
          ast.attr("copy_location")(ast.attr("Name")("sorted", ast.attr("Load")()), sort);
      const py::handle second = objects.at(call->parent);
      second.attr("__class__") = ast.attr("Assign");
      second.attr("targets") = first.attr("targets");
    }
    first.attr("__class__") = ast.attr("Pass");
    py::delattr(first, "value");
    py::delattr(first, "targets");
  }
  return true;
}

}  // namespace chunkwise
