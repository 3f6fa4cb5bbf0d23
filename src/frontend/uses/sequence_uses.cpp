#include "frontend/uses/sequence_uses.h"

#include <algorithm>

#include "base/text.h"
#include "frontend/source/scopes.h"
#include "frontend/uses/liveness.h"
#include "program/operations.h"

namespace chunkwise {
namespace {

// Whether a loop around it may give it another index in each turn. A held list serves that better.
bool is_indexed_in_turns(const Node& subscript) {
  for (const Node* inner = &subscript; inner->parent != nullptr; inner = inner->parent) {
    const Node& loop = *inner->parent;
    if (!loop.is_loop() || inner->role == "iter") continue;
    bool varies = false;
    walk(subscript.at("slice"), [&](const Node& node) {
      varies |= node.kind == Syntax::kName && count_bindings(loop, node.word("id")) > 0;
      return !varies;
    });
    if (varies) return true;
  }
  return false;
}

class SequenceUses {
 public:
  // An iterator over the stand-in is no list_iterator, so it may only be advanced.
  SequenceUses(const Names& modelled, const Callees& callees, bool is_iterator = false)
      : callees_(callees), modelled_(modelled), is_iterator_(is_iterator) {}

  bool harmless(const Node& value) {
    const Node& user = *value.parent;
    if (value.role == "iter" || value.role == "test") return user.kind != Syntax::kOther;
    switch (user.kind) {
      case Syntax::kUnaryOp:
        return user.word("op") == "Not";
      case Syntax::kBoolOp:
        return harmless(user);
      case Syntax::kSubscript:
        return value.role == "value" && user.word("ctx") == "Load" && !is_iterator_ &&
               !is_indexed_in_turns(user);
      case Syntax::kCall:
        return value.role == "args" && harmless_argument(user, value);
      case Syntax::kAssign:
      case Syntax::kAnnAssign: {
        const Nodes targets = user.list(user.kind == Syntax::kAssign ? "targets" : "target");
        return value.role == "value" && targets.size() == 1 &&
               targets.front()->kind == Syntax::kName &&
               harmless_local(targets.front()->word("id"), user.enclosing_scope());
      }
      default:
        return false;
    }
  }

 private:
  bool harmless_local(const std::string& name, const Node& function) {
    if (function.kind != Syntax::kFunctionDef || !function.scope->locals.contains(name) ||
        function.scope->introspects) {
      return false;
    }
    if (!visited_.insert({&function, name}).second) return true;
    bool all = true;
    walk(function, [&](const Node& node) {
      if (all && node.is_name(name) && owner_of(name, node.enclosing_scope()) == &function) {
        all = node.word("ctx") == "Load" ? harmless(node) : node.parent->kind != Syntax::kAugAssign;
      }
      return all;
    });
    return all;
  }

  bool harmless_argument(const Node& call, const Node& argument) {
    const Nodes arguments = call.list("args");
    if (has_star(arguments)) return false;
    const auto position =
        static_cast<size_t>(std::ranges::find(arguments, &argument) - arguments.begin());
    const Node& callee = call.at("func");
    if (is_hooked_call(call, modelled_)) {
      if (is_iterator_ && !callee.is_name("next")) return false;
      return position == 0 || (position == 1 && reads_second_argument(last_name(callee)));
    }
    if (callees_.is_builtin(callee)) {
      if (callee.is_name("iter") && !is_iterator_)
        return SequenceUses(modelled_, callees_, true).harmless(call);
      return (callee.is_name("len") && !is_iterator_) || callee.word("id") == Operation::kTruth;
    }
    const Node* const function = callees_.proved_function(callee);
    if (function == nullptr) return false;
    const Signature signature = signature_of(*function);
    return position < signature.positional && harmless_local(signature.names[position], *function);
  }

  const Callees& callees_;
  const Names& modelled_;
  const bool is_iterator_;
  std::set<std::pair<const Node*, std::string>> visited_;
};

}  // namespace

bool is_only_read_as_sequence(const Node& expression, const Names& modelled,
                              const Callees& callees) {
  return SequenceUses(modelled, callees).harmless(expression);
}

bool goes_by_position(std::string_view name) {
  return among(name, {"reversed", "zip", "bisect", "bisect_left", "bisect_right"});
}

bool is_hooked_call(const Node& call, const Names& modelled) {
  const Nodes arguments = call.list("args");
  const std::string_view name = last_name(call.at("func"));
  const bool compares_arguments = (name == "min" || name == "max") && arguments.size() > 1;
  return modelled.contains(name) && !compares_arguments &&
         std::ranges::any_of(arguments, [](const Node* each) { return may_be_table(*each); });
}

bool reads_second_argument(std::string_view name) {
  static const Names takes_second = {"filter",    "filterfalse", "map",      "starmap",
                                     "takewhile", "dropwhile",   "nlargest", "nsmallest",
                                     "reduce",    "zip",         "chain"};
  return takes_second.contains(name);
}

Neighbours neighbours_zipped(const Node& call) {
  const Nodes arguments = call.list("args");
  if (!call.at("func").is_name("zip") || arguments.size() != 2 || !call.list("keywords").empty() ||
      arguments[0]->kind != Syntax::kName) {
    return Neighbours::kNo;
  }
  const auto is_one = [](const Node* node) {
    return node != nullptr && node->kind == Syntax::kConstant &&
           PyLong_CheckExact(node->constant.ptr()) && node->constant.equal(py::int_(1));
  };
  const std::string& name = arguments[0]->word("id");
  const Node& rest = *arguments[1];
  if (rest.kind == Syntax::kSubscript && rest.at("value").is_name(name) &&
      rest.at("slice").fields.size() == 1 && is_one(rest.at("slice").child("lower"))) {
    return Neighbours::kBySlice;
  }
  const Nodes bounds = rest.list("args");
  const bool skips_one = rest.kind == Syntax::kCall && bounds.size() == 3 &&
                         bounds[0]->is_name(name) && last_name(rest.at("func")) == "islice" &&
                         is_one(bounds[1]) && bounds[2]->constant.ptr() == Py_None;
  return skips_one ? Neighbours::kByIslice : Neighbours::kNo;
}

bool is_started_at_once(const Node& iterator) {
  static const Names consumers = {"list",   "tuple",  "set",    "frozenset", "dict",    "Counter",
                                  "sum",    "any",    "all",    "next",      "sorted",  "join",
                                  "extend", "update", "fsum",   "prod",      "mean",    "fmean",
                                  "median", "stdev",  "pstdev", "mode",      "fromkeys"};
  const Node& user = *iterator.parent;
  if (iterator.role == "iter")
    return user.kind != Syntax::kGeneratorExp || is_started_at_once(user);
  if (iterator.role != "args" || &iterator != user.list("args").front()) return false;
  const std::string_view name = last_name(user.at("func"));
  if (name == "enumerate" || name == "islice") return is_started_at_once(user);
  return name == "min" || name == "max" ? user.list("args").size() == 1 : consumers.contains(name);
}

bool may_be_table(const Node& expression) {
  static const Names never = {"range", "items", "values", "keys", "split", "most_common", "len"};
  switch (expression.kind) {
    case Syntax::kCall:
      return !never.contains(last_name(expression.at("func")));
    case Syntax::kListComp:
      return may_be_table(expression.at("iter"));
    case Syntax::kName:
    case Syntax::kAttribute:
    case Syntax::kSubscript:
    case Syntax::kGeneratorExp:
    case Syntax::kIfExp:
    case Syntax::kBoolOp:
    case Syntax::kNamedExpr:
      return true;
    default:
      return false;
  }
}

}  // namespace chunkwise
