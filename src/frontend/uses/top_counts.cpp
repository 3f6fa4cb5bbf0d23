#include "frontend/uses/top_counts.h"

#include <algorithm>

#include "frontend/source/scopes.h"
#include "frontend/uses/liveness.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

bool is_number(const Node& node, int number) {
  return node.kind == Syntax::kConstant && PyLong_CheckExact(node.constant.ptr()) &&
         node.constant.equal(py::int_(number));
}

// The call, if `receiver` has this method called on it by position.
const Node* method_call(const Node& receiver, std::string_view method, size_t arguments) {
  const Node& attribute = *receiver.parent;
  if (attribute.kind != Syntax::kAttribute || attribute.word("attr") != method ||
      attribute.role != "func") {
    return nullptr;
  }
  const Node& call = *attribute.parent;
  return call.list("args").size() == arguments && call.list("keywords").empty() ? &call : nullptr;
}

// `k`, if the value is used as value[:k].
const Node* end_of_slice(const Node& value) {
  const Node& user = *value.parent;
  if (user.kind != Syntax::kSubscript || value.role != "value" || user.word("ctx") != "Load")
    return nullptr;
  return user.at("slice").fields.size() == 1 ? user.at("slice").child("upper") : nullptr;
}

// How a sort key orders the entries of a dict.
struct Ranking {
  bool negates = false;
  bool reads_keys = false;
  const Node* dict = nullptr;  // Where it names the dict itself.
};

const Node& without_minus(const Node& node) {
  return node.kind == Syntax::kUnaryOp && node.word("op") == "USub" ? node.at("operand") : node;
}

// `name` is the dict's if the function is given keys, and empty if it is given items.
std::optional<Ranking> ranking_of(const Node& function, const std::string& name,
                                  const Resolver& resolve) {
  if (function.kind == Syntax::kAttribute && !name.empty()) {
    const bool gets =
        function.word("attr") == Operation::kGet && function.at("value").is_name(name);
    return gets ? std::optional(Ranking{.dict = &function.at("value")}) : std::nullopt;
  }
  if (function.kind == Syntax::kCall && name.empty()) {
    const bool gets = resolve(function.at("func")) == Operation::kOperatorItemgetter &&
                      function.list("args").size() == 1 && is_number(function.at("args"), 1);
    return gets ? std::optional(Ranking{}) : std::nullopt;
  }
  if (function.kind != Syntax::kLambda || !name.empty()) return std::nullopt;
  const Signature signature = signature_of(function);
  if (signature.names.size() != 1) return std::nullopt;
  const auto is_part = [&](const Node& node, int index) {
    const Node& part = without_minus(node);
    return part.kind == Syntax::kSubscript && part.at("value").is_name(signature.names[0]) &&
           is_number(part.at("slice"), index);
  };
  const Node* first = &function.at("body").at("value");
  const bool reads_keys = first->kind == Syntax::kTuple;
  if (reads_keys) {
    const Nodes parts = first->list("elts");
    if (parts.size() != 2 || !is_part(*parts[1], 0)) return std::nullopt;
    first = parts[0];
  }
  if (!is_part(*first, 1)) return std::nullopt;
  return Ranking{first != &without_minus(*first), reads_keys};
}

class Finder {
 public:
  // The dict is complete when `statement`, which is in the body of a function, has run.
  Finder(const Node& statement, const Resolver& resolve)
      : statement_(statement), function_(*statement.parent), resolve_(resolve) {}

  std::optional<TopCounts> of_value(const Node& use) {
    return takes_top(use) ? std::optional(found_) : std::nullopt;
  }

  std::optional<TopCounts> of_variable(const std::string& name) {
    const Scope& scope = *function_.scope;
    if (scope.introspects || scope.escaping.contains(name) || !scope.locals.contains(name) ||
        scope.written_inside.contains(name)) {
      return std::nullopt;
    }
    bool only = true;
    for (const Node* later : from_statement().subspan(1)) {
      walk(*later, [&](const Node& node) {
        if (bound_name(node) == name) only = false;
        if (only && node.is_name(name) && &node != in_ranking_ && node.role != "test" &&
            node.parent->word("op") != "Not") {
          only = &node.enclosing_scope() == &function_ && takes_top(node);
        }
        return only;
      });
    }
    return only && !found_.limits.empty() ? std::optional(found_) : std::nullopt;
  }

 private:
  Nodes from_statement() const {
    const Nodes body = function_.list("body");
    return {std::ranges::find(body, &statement_), body.end()};
  }

  bool add_limit(const Node* limit) {
    found_.limits.push_back(limit);
    if (limit == nullptr || limit->kind != Syntax::kName) {
      return limit != nullptr && limit->kind == Syntax::kConstant;
    }
    const std::string& name = limit->word("id");
    return owner_of(name, limit->enclosing_scope()) == &function_ &&
           !function_.scope->written_inside.contains(name) &&
           std::ranges::none_of(from_statement(), [&](const Node* later) {
             return bound_name(*later) == name || count_bindings(*later, name) > 0;
           });
  }

  bool takes_top(const Node& use) {
    if (const Node* call = method_call(use, "most_common", 1)) {
      found_.needs_counter = true;
      return add_limit(call->child("args"));
    }
    if (const Node* items = method_call(use, "items", 0)) return is_ranked(*items, "");
    return use.kind == Syntax::kName && is_ranked(use, use.word("id"));
  }

  bool is_ranked(const Node& entries, const std::string& name) {
    const Node& call = *entries.parent;
    if (call.kind != Syntax::kCall || entries.role != "args" ||
        &entries != call.list("args").back()) {
      return false;
    }
    const std::string function = resolve_(call.at("func"));
    bool greatest = function == Operation::kHeapqNlargest || function == Operation::kMax;
    std::optional<Ranking> ranking;
    for (const Node* keyword : call.list("keywords")) {
      const Node& value = keyword->at("value");
      if (keyword->word("arg") == "key") {
        ranking = ranking_of(value, name, resolve_);
      } else if (keyword->word("arg") == "reverse" && value.constant.ptr() == Py_True) {
        greatest = true;
      } else {
        return false;
      }
    }
    if (!ranking || ranking->negates == greatest) return false;
    found_.keeps_ties |= ranking->reads_keys;
    in_ranking_ = ranking->dict;
    if (call.list("args").size() == 2) {
      return (function == Operation::kHeapqNlargest || function == Operation::kHeapqNsmallest) &&
             add_limit(call.child("args"));
    }
    if (call.list("args").size() != 1) return false;
    if (function == Operation::kSorted) return add_limit(end_of_slice(call));
    found_.limits.push_back(nullptr);
    return function == Operation::kMax || function == Operation::kMin;
  }

  const Node& statement_;
  const Node& function_;
  const Resolver& resolve_;
  TopCounts found_;
  const Node* in_ranking_ = nullptr;  // A mention that the use before it accounts for.
};

}  // namespace

std::optional<TopCounts> find_top_counts(const Node& statement, const std::string& name,
                                         const Resolver& resolve) {
  if (statement.parent->kind != Syntax::kFunctionDef || !statement.list("orelse").empty()) {
    return std::nullopt;
  }
  return Finder(statement, resolve).of_variable(name);
}

std::optional<TopCounts> find_top_counts(const Node& call, const Resolver& resolve) {
  const Node& function = call.enclosing_scope();
  if (function.kind != Syntax::kFunctionDef) return std::nullopt;
  const Node* statement = &call;
  while (statement->parent != &function) {
    statement = statement->parent;
  }
  if (statement != call.parent || statement->kind != Syntax::kAssign) {
    return Finder(*statement, resolve).of_value(call);
  }
  const Nodes targets = statement->list("targets");
  if (targets.size() != 1 || targets[0]->kind != Syntax::kName) return std::nullopt;
  return find_top_counts(*statement, targets[0]->word("id"), resolve);
}

}  // namespace chunkwise
