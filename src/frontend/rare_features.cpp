#include "frontend/rare_features.h"

#include <algorithm>

#include "base/error.h"

namespace chunkwise {
namespace {

std::string text_in(const Node& node) {
  const bool is_word = node.kind == Syntax::kConstant && PyUnicode_Check(node.constant.ptr()) &&
                       PyUnicode_IsIdentifier(node.constant.ptr()) == 1;
  return is_word ? node.constant.cast<std::string>() : "";
}

// The name that a node reads, imports, defines or gives to getattr.
std::string mention(const Node& node) {
  if (node.kind == Syntax::kImportFrom) return node.word("module");
  if (node.type == "alias" || node.kind == Syntax::kFunctionDef) return node.word("name");
  if (node.kind != Syntax::kConstant) return std::string(last_name(node));
  const std::string text = text_in(node);
  const bool looked_up = node.role == "args" && node.parent->kind == Syntax::kCall &&
                         last_name(node.parent->at("func")) == "getattr";
  return looked_up || text.starts_with("__") ? text : "";
}

// An `is` that rewrite.h does not hook. With None, True or False on one side, copies do not show.
bool chains_identity(const Node& node) {
  const auto operators = node.words("ops");
  if (node.kind != Syntax::kCompare || operators.size() < 2) return false;
  const Nodes rest = node.list("comparators");
  for (size_t i = 0; i < operators.size(); ++i) {
    const Node& left = i == 0 ? node.at("left") : *rest[i - 1];
    if (operators[i].starts_with("Is") && left.kind != Syntax::kConstant &&
        rest[i]->kind != Syntax::kConstant) {
      return true;
    }
  }
  return false;
}

bool mentions_partial(const JobSource& source) {
  return std::ranges::any_of(source.units(), [](const auto& unit) {
    return std::ranges::any_of(unit->tree->nodes,
                               [](const Node& node) { return mention(node) == "partial"; });
  });
}

// Whether it is `__import__("builtins")`, `sys.modules["builtins"]` or the like.
bool fetches_builtins(const Node& node) {
  static const Names fetchers = {"__import__", "import_module", "modules"};
  const bool call = node.kind == Syntax::kCall;
  if (!call && node.kind != Syntax::kSubscript) return false;
  const Node* name = node.child(call ? "args" : "slice");
  return name != nullptr && fetchers.contains(last_name(node.at(call ? "func" : "value"))) &&
         text_in(*name) == "builtins";
}

// What to call the feature, if `node` is one.
std::optional<RareFeature> feature_at(const Node& node, const JobSource& source) {
  static const Names identity = {"is_", "is_not", "builtins", "__builtins__"};
  static const Names observers = {"__del__", "weakref", "gc", "__globals__", "f_globals"};
  if (chains_identity(node)) return RareFeature{"a chained `is`", true};
  const std::string name = mention(node);
  // The client writes built-in functions this way, so only those that matter count.
  static const Names unhooked = {"id", "eval", "exec", "globals", "vars", "locals"};
  const bool fetched = node.kind == Syntax::kAttribute && unhooked.contains(name) &&
                       fetches_builtins(node.at("value"));
  if (fetched || identity.contains(name) || node.is_name("eval") || node.is_name("exec")) {
    return RareFeature{name, true};
  }
  const bool is_import = node.type == "alias" || node.kind == Syntax::kImportFrom;
  const bool sees_globals =
      node.is_name("globals") ||
      (name == "modules" && node.kind == Syntax::kAttribute && node.at("value").is_name("sys")) ||
      ((node.is_name("vars") || node.is_name("locals")) && node.parent->list("args").empty() &&
       node.enclosing_scope().kind == Syntax::kModule);
  if (sees_globals || (observers.contains(name) && (is_import || name != "gc"))) {
    return RareFeature{name};
  }
  if ((name == "keywords" || name == "__setstate__") && node.kind != Syntax::kName &&
      mentions_partial(source)) {
    return RareFeature{name + ", which may change a functools.partial"};
  }
  return std::nullopt;
}

}  // namespace

std::optional<RareFeature> find_rare_feature(const JobSource& source) {
  std::optional<RareFeature> found;
  for (const auto& unit : source.units()) {
    for (const Node& node : unit->tree->nodes) {
      const std::optional<RareFeature> feature = feature_at(node, source);
      if (!feature || (found && !feature->sees_identity)) continue;
      found = {fmt::format("line {} uses {}, which could tell a split run from a plain one",
                           node.line, feature->reason),
               feature->sees_identity};
      if (found->sees_identity) return found;
    }
  }
  return found;
}

void refuse_changes_to_builtins(const SyntaxTree& tree) {
  Names names;
  for (const Node& node : tree.nodes) {
    if (node.type != "alias" || node.word("name") != "builtins") continue;
    names.insert(node.word("asname").empty() ? "builtins" : node.word("asname"));
  }
  for (const Node& node : tree.nodes) {
    const bool named = node.kind == Syntax::kName && names.contains(node.word("id"));
    if (!named && !fetches_builtins(node)) continue;
    const Node& user = *node.parent;
    if (user.kind != Syntax::kAttribute || user.word("ctx") != "Load" ||
        user.word("attr") == "__dict__" || user.word("attr").ends_with("attr__")) {
      throw Error(ErrorCode::kRefused,
                  "{}, line {}: a job may not change or pass on the builtins module; use a global",
                  tree.filename, node.line);
    }
  }
}

}  // namespace chunkwise
