#include "frontend/uses/variables.h"

#include <algorithm>

#include "base/text.h"
#include "frontend/source/scopes.h"
#include "frontend/text_of.h"

namespace chunkwise {
namespace {

bool is_in_pattern(const Node& node) {
  for (const Node* above = &node; above != nullptr; above = above->parent) {
    if (above->role == "pattern") return true;
  }
  return false;
}

bool is_text(const Node* node) {
  return node->kind == Syntax::kConstant && PyUnicode_Check(node->constant.ptr());
}

// What the node calls the thing that it reads or imports, unless it only imports it as itself.
std::string_view word_of(const Node& node) {
  if (node.type == "alias")
    return node.word("asname").empty() ? "" : std::string_view(node.word("name"));
  if (node.word("ctx") != "Load") return "";
  const Node* const copy = node.role == "value" ? node.parent->child("targets") : nullptr;
  return copy != nullptr && copy->is_name(last_name(node)) ? "" : last_name(node);
}

}  // namespace

const Node* home_of(const Node& scope) {
  const Node* home = nullptr;
  for (const Node* each = &scope; each->kind != Syntax::kModule; each = &each->enclosing_scope()) {
    if (each->kind != Syntax::kClassDef) home = each;
  }
  return home;
}

SourceVariables::SourceVariables(const SyntaxTrees& trees) {
  for (const SyntaxTree* tree : trees) {
    for (const Node& node : tree->nodes) {
      if (node.kind == Syntax::kName) note_sharing(node);
    }
  }
  for (const SyntaxTree* tree : trees) {
    for (const Node& node : tree->nodes) {
      if (node.kind == Syntax::kName || node.kind == Syntax::kAttribute) note_mention(node);
      if (node.parent != nullptr) note_exposure(node);
    }
  }
}

void SourceVariables::note_sharing(const Node& name) {
  const Node* scope = &name.enclosing_scope();
  const Node* owner = owner_of(name.word("id"), *scope);
  for (; owner != nullptr && scope != owner; scope = &scope->enclosing_scope()) {
    if (!scope->is_comprehension()) shared_.emplace(home_of(*owner), name.word("id"));
  }
}

void SourceVariables::note_mention(const Node& mention) {
  std::vector<SourceVariable> meant = {named_by(mention)};
  // A class's body reads a name that it has not yet assigned from outside.
  if (const Node& scope = mention.enclosing_scope();
      mention.kind == Syntax::kName && scope.kind == Syntax::kClassDef) {
    meant.push_back(SourceVariable::global(mention.word("id")));
  }
  for (const SourceVariable& variable : meant) {
    if (mention.word("ctx") == "Load") reads_[variable].push_back(&mention);
    if (mention.parent->kind == Syntax::kAugAssign && mention.role == "target")
      updates_[variable].push_back(mention.parent);
    // A pattern has no room for a hook.
    if (is_in_pattern(mention)) exposed_.insert(variable);
  }
}

void SourceVariables::note_exposure(const Node& node) {
  using enum SourceVariable::Form;
  if (node.scope && node.scope->introspects) {
    for (const std::string& name : node.scope->locals) {
      exposed_.insert(seen_from(node, name));
    }
    exposed_forms_.insert(kGlobal);
  }
  if (node.type == "alias" && node.parent->kind == Syntax::kImportFrom &&
      (!node.word("asname").empty() || node.enclosing_scope().kind != Syntax::kModule)) {
    exposed_.insert(SourceVariable::global(node.word("name")));
  }
  const std::string_view word = word_of(node);
  if (among(word, {"f_locals", "__closure__", "getclosurevars", "getargvalues",
                   "getgeneratorlocals", "_getframe", "currentframe"})) {
    exposed_forms_.insert({kLocal, kShared, kGlobal, kAttribute});
  }
  const Node* const call = node.role == "func" ? node.parent : nullptr;
  if (word == "attrgetter" && call != nullptr && std::ranges::all_of(call->list("args"), is_text)) {
    for (const Node* path : call->list("args")) {
      for (const py::handle part : path->constant.attr("split")(".")) {
        exposed_.insert(SourceVariable::attribute(text_of(part)));
      }
    }
    return;
  }
  // The flow hooks `getattr` where it is called plainly.
  if (node.kind == Syntax::kMatchClass || (word == "getattr" && call == nullptr) ||
      among(word, {"attrgetter", "getmembers", "get_field"})) {
    exposed_forms_.insert(kGlobal);
  }
  // These read past the guard on attributes, or take it away.
  if (among(word, {"getattr_static", "__getattribute__", "__getstate__", "__get__"}) ||
      (node.word("ctx") == "Store" && node.kind == Syntax::kAttribute &&
       among(node.word("attr"), {"__class__", "__bases__", "__getattr__", "__getattribute__"}))) {
    exposed_forms_.insert({kGlobal, kAttribute});
  }
}

SourceVariable SourceVariables::local(const Node& home, const std::string& name) const {
  if (shared_.contains({&home, name})) return SourceVariable::shared(name);
  return {SourceVariable::Form::kLocal, name, &home};
}

SourceVariable SourceVariables::seen_from(const Node& scope, const std::string& name) const {
  const Node* const owner = owner_of(name, scope);
  const Node* const home = owner != nullptr ? home_of(*owner) : nullptr;
  return home != nullptr ? local(*home, name) : SourceVariable::global(name);
}

SourceVariable SourceVariables::named_by(const Node& mention) const {
  if (mention.kind == Syntax::kAttribute) return SourceVariable::attribute(mention.word("attr"));
  return seen_from(mention.enclosing_scope(), mention.word("id"));
}

std::vector<const Node*> SourceVariables::reads_of(const SourceVariable& variable) const {
  std::vector<const Node*> reads;
  if (variable.form == SourceVariable::Form::kGlobal)
    reads = reads_of(SourceVariable::attribute(variable.name));
  if (const auto found = reads_.find(variable); found != reads_.end())
    reads.insert(reads.end(), found->second.begin(), found->second.end());
  return reads;
}

Nodes SourceVariables::updates_of(const SourceVariable& variable) const {
  const auto found = updates_.find(variable);
  return found == updates_.end() ? Nodes() : Nodes(found->second);
}

bool SourceVariables::is_exposed(const SourceVariable& variable) const {
  return exposed_forms_.contains(variable.form) || exposed_.contains(variable) ||
         (variable.form == SourceVariable::Form::kGlobal &&
          exposed_.contains(SourceVariable::attribute(variable.name)));
}

}  // namespace chunkwise
