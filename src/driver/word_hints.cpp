#include "driver/word_hints.h"

#include <algorithm>

#include "base/text.h"
#include "frontend/text_of.h"

namespace chunkwise {
namespace {

using Hint = std::optional<ColumnType>;

constexpr int kMaxDepth = 6;

// The type of `r.name`, `r["name"]` or `r.get("name")`.
Hint column_read_by(const Node& node, const Schema& schema) {
  std::string name = node.kind == Syntax::kAttribute ? node.word("attr") : "";
  const Node* key = node.kind == Syntax::kSubscript ? &node.at("slice") : nullptr;
  if (node.kind == Syntax::kCall && node.at("func").kind == Syntax::kAttribute &&
      last_name(node.at("func")) == "get" && !node.list("args").empty()) {
    key = node.list("args")[0];
  }
  if (key != nullptr && key->kind == Syntax::kConstant && PyUnicode_Check(key->constant.ptr()))
    name = text_of(key->constant);
  const std::optional<ColumnIndex> index = schema.find(name);
  return index ? Hint(schema.columns[*index].type) : Hint();
}

// Empty if it is no call.
std::string_view callee_of(const Node& node) {
  return node.kind == Syntax::kCall ? last_name(node.at("func")) : "";
}

const Node& element_of(const Node& comprehension) {
  const Node* node = &comprehension;
  while (!node->list("body").empty())
    node = node->list("body").back();
  return node->at("value").at("value");
}

class Finder {
 public:
  Finder(const JobSource& source, const Schema& schema) : source_(source), schema_(schema) {}

  void follow(const std::string& name, const Node& function) {
    if (!followed_.emplace(name, &function).second) return;
    walk(function, [&](const Node& node) {
      if (node.is_name(name)) note_use(node, function);
      return true;
    });
  }

  WordHints hints;

 private:
  void add(Hint hint) {
    if (hint) hints.types.insert(*hint);
  }

  void match(Hint hint) {
    add(hint);
    hints.is_matched |= !hint;
  }

  void note_use(const Node& use, const Node& function) {
    const Node& user = *use.parent;
    if (use.word("ctx") == "Store") return;
    switch (user.kind) {
      case Syntax::kCompare:
        return note_comparison(use, user, function);
      case Syntax::kSubscript:
        return use.role == "slice" ? match(key_of(user.at("value"), function, true)) : void();
      case Syntax::kAssign:
        for (const Node* target : user.list("targets")) {
          if (target->kind == Syntax::kName) follow(target->word("id"), function);
        }
        return;
      case Syntax::kSet:
      case Syntax::kList:
      case Syntax::kTuple:
        hints.is_matched = true;
        return;
      case Syntax::kBinOp:
        if (user.word("op") == "Add")
          return add(type_of(user.at(use.role == "left" ? "right" : "left"), function));
        return user.word("op") != "Mod" ? add(ColumnType::kInt) : void();
      case Syntax::kCall:
        return use.role == "args" ? note_argument(use, user, function) : void();
      default:
        if (user.type == "Slice") add(ColumnType::kInt);
        if (user.type == "keyword") note_argument(use, *user.parent, function);
    }
  }

  void note_comparison(const Node& use, const Node& comparison, const Node& function) {
    std::vector<const Node*> operands{&comparison.at("left")};
    std::ranges::copy(comparison.list("comparators"), std::back_inserter(operands));
    for (size_t i = 1; i < operands.size(); ++i) {
      const bool is_left = operands[i - 1] == &use;
      const std::string& relation = comparison.words("ops")[i - 1];
      if ((!is_left && operands[i] != &use) || relation.starts_with("Is")) continue;
      const Node& other = *operands[is_left ? i : i - 1];
      const bool searches = relation.ends_with("In");
      hints.is_searched |= searches && !is_left;
      const Hint hint = searches && is_left ? key_of(other, function) : type_of(other, function);
      searches || relation.ends_with("Eq") ? match(hint) : add(hint);
    }
  }

  void note_argument(const Node& use, const Node& call, const Node& function) {
    if (call.kind != Syntax::kCall) return;
    const Node& callee = call.at("func");
    const std::string_view name = last_name(callee);
    const Nodes given = call.list("args");
    const auto place = static_cast<size_t>(std::ranges::find(given, &use) - given.begin());
    if (callee.kind == Syntax::kAttribute && place == 0 && !given.empty()) {
      if (among(name, {"startswith", "endswith", "find"})) return add(ColumnType::kStr);
      if (among(name, {"get", "count", "index"})) match(key_of(callee.at("value"), function));
    }
    if (among(name, {"range", "most_common", "nlargest", "nsmallest"}) && place == 0)
      return add(ColumnType::kInt);
    for (const auto& unit : source_.units()) {
      for (const Node& other : unit->tree->nodes) {
        if (other.kind != Syntax::kFunctionDef || other.word("name") != name) continue;
        Nodes parameters = other.at("args").list("args");
        if (!parameters.empty() && parameters[0]->word("arg") == "self")
          parameters = parameters.subspan(1);
        if (use.parent != &call) {
          follow(use.parent->word("arg"), other);
        } else if (place < parameters.size()) {
          follow(parameters[place]->word("arg"), other);
        }
      }
    }
  }

  // The first hint that `of` finds in a value which the variable is given.
  template <class Of>
  Hint through_assignments(const Node& variable, const Node& function, Of of) {
    Hint found;
    if (depth_ == kMaxDepth) return found;
    ++depth_;
    walk(function, [&](const Node& node) {
      if (!found && node.is_name(variable.word("id"))) found = of(node, *node.parent);
      return !found;
    });
    --depth_;
    return found;
  }

  Hint type_of(const Node& node, const Node& function) {
    if (const Hint column = column_read_by(node, schema_)) {
      const Node& read = node.kind == Syntax::kCall ? node.at("func") : node;
      return is_own_container(read.at("value"), function) ? entry_type(read, function) : column;
    }
    switch (node.kind) {
      case Syntax::kConstant:
        if (PyUnicode_Check(node.constant.ptr())) return ColumnType::kStr;
        return PyNumber_Check(node.constant.ptr()) != 0 ? Hint(ColumnType::kInt) : Hint();
      case Syntax::kJoinedStr:
        return ColumnType::kStr;
      case Syntax::kAttribute:
        return among(node.word("attr"), {"year", "month", "week", "day", "days", "hour", "minute"})
                   ? Hint(ColumnType::kInt)
                   : Hint();
      case Syntax::kSubscript:
        if (callee_of(node.at("value")) == "isocalendar") return ColumnType::kInt;
        return type_of(node.at("value"), function) == ColumnType::kStr ? Hint(ColumnType::kStr)
                                                                       : Hint();
      case Syntax::kBinOp:
      case Syntax::kBoolOp: {
        const Node& first = node.kind == Syntax::kBinOp ? node.at("left") : *node.list("values")[0];
        const Hint hint = type_of(first, function);
        return hint == ColumnType::kTimestamp ? Hint() : hint;
      }
      case Syntax::kUnaryOp:
        return node.word("op") == "Not" ? ColumnType::kBool : type_of(node.at("operand"), function);
      case Syntax::kCall:
        return result_of(node, function);
      case Syntax::kName:
        return through_assignments(node, function, [&](const Node& use, const Node& user) {
          return use.role == "targets" && user.kind == Syntax::kAssign
                     ? type_of(user.at("value"), function)
                     : Hint();
        });
      default:
        return {};
    }
  }

  Hint result_of(const Node& call, const Node& function) {
    const Node& callee = call.at("func");
    const std::string_view name = last_name(callee);
    const Nodes given = call.list("args");
    if (among(name, {"int", "float", "len", "weekday", "isoweekday"})) return ColumnType::kInt;
    if ((name == "abs" && given.size() == 1) || (name == "round" && given.size() == 2))
      return type_of(*given[0], function);
    if (name == "replace" && given.size() >= 2) return ColumnType::kStr;
    if (callee.kind == Syntax::kAttribute && among(name, {"replace", "astimezone", "quantize"}))
      return type_of(callee.at("value"), function);
    const bool is_text = among(name, {"str", "strip", "lstrip", "rstrip", "lower", "upper", "zfill",
                                      "strftime", "isoformat"});
    return is_text ? Hint(ColumnType::kStr) : Hint();
  }

  // Whether the function makes it, so that it is no record, whatever its keys are called.
  static bool is_own_container(const Node& variable, const Node& function) {
    bool is_own = false;
    if (variable.kind != Syntax::kName) return is_own;
    walk(function, [&](const Node& node) {
      if (node.is_name(variable.word("id")) && node.role == "targets" &&
          node.parent->kind == Syntax::kAssign) {
        const Node& value = node.parent->at("value");
        is_own |= value.kind == Syntax::kDict || value.kind == Syntax::kDictComp ||
                  among(callee_of(value), {"Counter", "defaultdict", "SimpleNamespace"});
      }
      return !is_own;
    });
    return is_own;
  }

  // Of `d["name"]`, if a display gives `d` that key.
  Hint entry_type(const Node& read, const Node& function) {
    return through_assignments(read.at("value"), function, [&](const Node& use, const Node& user) {
      if (use.role != "targets" || user.kind != Syntax::kAssign) return Hint();
      const Node& made = user.at("value");
      if (callee_of(made) == "Counter") return Hint(ColumnType::kInt);
      if (made.kind != Syntax::kDict || read.kind != Syntax::kSubscript) return Hint();
      for (size_t i = 0; const Node* key : made.list("keys")) {
        const Node& value = *made.list("values")[i++];
        if (key != nullptr && key->kind == Syntax::kConstant &&
            key->constant.equal(read.at("slice").constant)) {
          return type_of(value, function);
        }
      }
      return Hint();
    });
  }

  // Of what a container is searched for or, with `by_place`, subscripted by.
  Hint key_of(const Node& node, const Node& function, bool by_place = false) {
    const auto first_of = [&](Nodes all) {
      return all.empty() || all[0] == nullptr ? Hint() : type_of(*all[0], function);
    };
    switch (node.kind) {
      case Syntax::kDictComp:
        return first_of(element_of(node).list("elts"));
      case Syntax::kDict:
        return first_of(node.list("keys"));
      case Syntax::kListComp:
      case Syntax::kSetComp:
      case Syntax::kGeneratorExp:
        return by_place ? ColumnType::kInt : type_of(element_of(node), function);
      case Syntax::kList:
      case Syntax::kSet:
      case Syntax::kTuple:
        return by_place ? ColumnType::kInt : first_of(node.list("elts"));
      case Syntax::kCall: {
        const std::string_view name = last_name(node.at("func"));
        const bool is_sequence = among(name, {"list", "sorted", "tuple", "most_common"});
        if (is_sequence && by_place) return ColumnType::kInt;
        const bool keeps = is_sequence || among(name, {"Counter", "set", "frozenset"});
        return keeps && !node.list("args").empty() ? key_of(*node.list("args")[0], function)
                                                   : Hint();
      }
      case Syntax::kName:
        if (is_table(node, function)) return ColumnType::kInt;
        return through_assignments(node, function, [&](const Node& use, const Node& user) {
          if (use.role == "targets" && user.kind == Syntax::kAssign)
            return key_of(user.at("value"), function, by_place);
          if (user.kind == Syntax::kSubscript && use.role == "value")
            return type_of(user.at("slice"), function);
          const bool adds = user.role == "func" && among(last_name(user), {"add", "setdefault"});
          return adds ? first_of(user.parent->list("args")) : Hint();
        });
      default:
        return type_of(node, function) == ColumnType::kStr ? Hint(ColumnType::kStr) : Hint();
    }
  }

  bool is_table(const Node& name, const Node& function) const {
    const Nodes parameters = function.at("args").list("args");
    return followed_.size() == 1 && !parameters.empty() && name.is_name(parameters[0]->word("arg"));
  }

  const JobSource& source_;
  const Schema& schema_;
  std::set<std::pair<std::string, const Node*>> followed_;
  int depth_ = 0;
};

}  // namespace

WordHints hints_for(const std::string& parameter, const Node* function, const JobSource& source,
                    const Schema& schema) {
  Finder finder(source, schema);
  if (function != nullptr) finder.follow(parameter, *function);
  return finder.hints;
}

bool reads_column_of(ColumnType type, const JobSource& source, const Schema& schema) {
  return std::ranges::any_of(source.units(), [&](const auto& unit) {
    return std::ranges::any_of(
        unit->tree->nodes, [&](const Node& node) { return column_read_by(node, schema) == type; });
  });
}

}  // namespace chunkwise
