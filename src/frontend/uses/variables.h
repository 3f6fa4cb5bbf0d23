// The variables of a whole job, in all of its modules, and where each is read. Immutable.
//
// One `SourceVariable` may stand for several of Python's, which only adds uses: the locals of one
// spelling in a function and in all that is nested in it; the globals of one spelling; the
// attributes of one spelling; and the locals of one spelling that closures share, as a cell does
// not say whose it is.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "frontend/source/syntax.h"

namespace chunkwise {

using SyntaxTrees = std::vector<const SyntaxTree*>;

struct SourceVariable {
  enum class Form : uint8_t { kLocal, kShared, kGlobal, kAttribute };

  static SourceVariable shared(std::string name) { return {Form::kShared, std::move(name)}; }
  static SourceVariable global(std::string name) { return {Form::kGlobal, std::move(name)}; }
  static SourceVariable attribute(std::string name) { return {Form::kAttribute, std::move(name)}; }

  auto operator<=>(const SourceVariable&) const = default;

  Form form = Form::kLocal;
  std::string name;
  const Node* home = nullptr;  // Of a local.
};

inline bool has_star(Nodes nodes) {
  return std::ranges::count(nodes, Syntax::kStarred, &Node::kind) > 0;
}

// The outermost function, lambda or comprehension that is `scope` or is around it; else null.
const Node* home_of(const Node& scope);

class SourceVariables {
 public:
  explicit SourceVariables(const SyntaxTrees& trees);

  SourceVariable local(const Node& home, const std::string& name) const;
  // Of a name or an attribute.
  SourceVariable named_by(const Node& mention) const;

  // The expressions that may give its value. Those of a global include `module.name`.
  std::vector<const Node*> reads_of(const SourceVariable& variable) const;
  // Its augmented assignments.
  Nodes updates_of(const SourceVariable& variable) const;
  // Whether code may read it otherwise: by a computed name, through its frame, or in a pattern.
  bool is_exposed(const SourceVariable& variable) const;

 private:
  SourceVariable seen_from(const Node& scope, const std::string& name) const;
  void note_sharing(const Node& name);
  void note_mention(const Node& mention);
  void note_exposure(const Node& node);

  std::set<std::pair<const Node*, std::string>> shared_;  // By home.
  std::map<SourceVariable, std::vector<const Node*>> reads_;
  std::map<SourceVariable, std::vector<const Node*>> updates_;
  std::set<SourceVariable> exposed_;
  std::set<SourceVariable::Form> exposed_forms_;
};

}  // namespace chunkwise
