#include "frontend/uses/scan_members.h"

#include <algorithm>
#include <optional>

#include "base/text.h"
#include "frontend/source/scopes.h"
#include "frontend/uses/liveness.h"

namespace chunkwise {
namespace {

constexpr size_t kMostMembers = 24;

template <class Test>
bool any_node(const Node& root, Test test) {
  bool found = false;
  walk(root, [&](const Node& node) { return !(found = found || test(node)); });
  return found;
}

bool overlap(const Names& some, const Names& others) {
  return std::ranges::any_of(some, [&](const std::string& name) { return others.contains(name); });
}

// Whether it may end a turn of a loop that stands around it.
bool leaves_block(const Node& node) {
  if (node.is_loop())
    return std::ranges::any_of(node.list("orelse"),
                               [](const Node* each) { return leaves_block(*each); });
  bool leaves = false;
  walk(node, [&](const Node& inner) {
    leaves = leaves || inner.kind == Syntax::kBreak || inner.kind == Syntax::kContinue ||
             (inner.is_loop() && leaves_block(inner));
    return !inner.is_loop();
  });
  return leaves;
}

// Only the greatest counts of such a Counter are gathered, if it has a pass of its own.
bool takes_top_counts(const Node& counter) {
  const Node& user = *counter.parent;
  return user.kind == Syntax::kAttribute && user.word("attr") == "most_common" &&
         user.parent->child("args") != nullptr;
}

// Whether it makes a new value from literals alone, given that its `callees` are the library's.
bool is_fresh(const Node& value, std::vector<const Node*>& callees) {
  bool fresh = true;
  walk(value, [&](const Node& node) {
    const bool is_named = node.kind == Syntax::kName || node.kind == Syntax::kAttribute;
    if (is_named) callees.push_back(&node);
    fresh = fresh && node.kind != Syntax::kNamedExpr && !node.is_comprehension() &&
            !(is_named && any_node(node, [](const Node& part) {
                return part.kind == Syntax::kName
                           ? owner_of(part.word("id"), part.enclosing_scope()) != nullptr
                           : part.kind != Syntax::kAttribute;
              }));
    return !is_named;
  });
  return fresh;
}

class Finder {
 public:
  explicit Finder(const Node& function) : function_(function) {
    const Signature signature = signature_of(function);
    if (signature.positional > 0) sources_.insert(signature.names.front());
    walk(function, [&](const Node& node) {
      const Node* const value = node.kind == Syntax::kAssign ? node.child("value") : nullptr;
      if (value != nullptr && value->kind == Syntax::kListComp && is_source(value->at("iter")))
        sources_.insert(node.at("targets").word("id"));
      if (node.kind == Syntax::kName && takes_top_counts(node)) ranked_.insert(node.word("id"));
      return true;
    });
  }

  void search(Nodes block) {
    std::vector<ScanMember> waiting;
    for (size_t i = 0; i < block.size(); ++i) {
      const Node& statement = *block[i];
      if (std::optional<ScanMember> loop = as_loop(block.first(i + 1))) {
        waiting.push_back(std::move(*loop));
      } else if (statement.kind == Syntax::kIf || statement.is_loop()) {
        search(statement.list("body"));
        search(statement.list("orelse"));
      } else if (statement.child("value") != nullptr) {
        add_reductions(statement, waiting);
      }
    }
    while (!waiting.empty())
      take_group(block, waiting);
  }

  std::vector<SharedScan> found;

 private:
  bool is_source(const Node& node) const {
    return node.kind == Syntax::kName && sources_.contains(node.word("id"));
  }

  static const std::string& source_of(const ScanMember& member) {
    const Node& items = member.items != nullptr ? *member.items : *member.node;
    return (items.kind == Syntax::kName ? items : items.at("iter")).word("id");
  }

  bool is_outer(const Node& name) const {
    const Node* const owner = owner_of(name.word("id"), name.enclosing_scope());
    return owner == nullptr || owner == &function_;
  }

  Names names_in(const Node& root) const {
    Names names;
    walk(root, [&](const Node& node) {
      if (node.kind == Syntax::kName && is_outer(node)) names.insert(node.word("id"));
      return true;
    });
    return names;
  }

  // The locals that it binds, or seems to change.
  Names changed_in(const Node& root) const {
    Names names;
    walk(root, [&](const Node& node) {
      if (node.kind != Syntax::kName && !bound_name(node).empty()) names.emplace(bound_name(node));
      if (node.kind != Syntax::kName ||
          owner_of(node.word("id"), node.enclosing_scope()) != &function_)
        return true;
      const Node* whole = &node;
      while (whole->role == "value" && (whole->parent->kind == Syntax::kAttribute ||
                                        whole->parent->kind == Syntax::kSubscript))
        whole = whole->parent;
      const bool calls_method =
          whole != &node && whole->role == "func" &&
          !among(last_name(*whole), {"get", "items", "keys", "values", "search", "match", "date"});
      if (calls_method || whole->word("ctx") != "Load") names.insert(node.word("id"));
      return true;
    });
    return names;
  }

  // The last of `statements`.
  std::optional<ScanMember> as_loop(Nodes statements) const {
    const Node& loop = *statements.back();
    const auto leaves_or_defines = [&](const Node& node) {
      return node.kind == Syntax::kBreak || node.kind == Syntax::kReturn ||
             node.kind == Syntax::kFunctionDef || node.kind == Syntax::kClassDef;
    };
    if (loop.kind != Syntax::kFor || !is_source(loop.at("iter")) || !loop.list("orelse").empty() ||
        any_node(loop, leaves_or_defines)) {
      return std::nullopt;
    }
    ScanMember member{.node = &loop, .statement = &loop, .names = names_in(loop)};
    for (const std::string& name : changed_in(loop)) {
      if (function_.scope->escaping.contains(name)) return std::nullopt;
      const bool is_temporary = count_bindings(loop, name) > 0 && !read_across_turns(loop, name) &&
                                !read_after(loop, name);
      (is_temporary ? member.temporaries : member.changes).insert(name);
      if (is_temporary) member.names.erase(name);
    }
    Names unmade = member.changes;
    for (size_t i = statements.size() - 1; i-- > 0 && !unmade.empty();) {
      const auto is_state = [&](const Node& target) {
        return target.kind == Syntax::kName ? unmade.contains(target.word("id"))
                                            : target.kind == Syntax::kTuple;
      };
      const auto has_only_state = [&](const Node* target) {
        return !any_node(*target, std::not_fn(is_state));
      };
      std::vector<const Node*> callees = member.callees;
      if (statements[i]->kind == Syntax::kAssign &&
          std::ranges::all_of(statements[i]->list("targets"), has_only_state) &&
          is_fresh(statements[i]->at("value"), callees)) {
        member.callees = std::move(callees);
        member.preamble.insert(member.preamble.begin(), statements[i]);
      }
      std::erase_if(unmade,
                    [&](const std::string& name) { return mentions(*statements[i], name); });
    }
    return overlap(member.changes, ranked_) ? std::nullopt : std::optional(std::move(member));
  }

  // Its variables can be given other names, and none is kept past its turn.
  bool can_be_inlined(const Node& items) const {
    const auto keeps_variables = [&](const Node& node) {
      return node.kind == Syntax::kLambda ||
             (node.kind == Syntax::kGeneratorExp && &node != &items &&
              !(node.role == "args" &&
                among(last_name(node.parent->at("func")), {"any", "all", "sum", "min", "max"})));
    };
    return items.is_comprehension() && is_source(items.at("iter")) &&
           !any_node(items, keeps_variables);
  }

  bool has_plain_options(ScanMember& member) const {
    const Nodes arguments = member.node->list("args");
    const Nodes keywords = member.node->list("keywords");
    if (member.reduction == Reduction::kSum && arguments.size() == 2 && keywords.empty()) {
      const auto is_number = [](const Node& start) {
        return start.kind == Syntax::kConstant
                   ? PyLong_Check(start.constant.ptr()) || PyFloat_Check(start.constant.ptr())
                   : start.kind == Syntax::kCall &&
                         among(last_name(start.at("func")), {"Decimal", "timedelta"});
      };
      return is_number(*arguments[1]) && is_fresh(*arguments[1], member.callees);
    }
    const bool ranks =
        member.reduction == Reduction::kLeast || member.reduction == Reduction::kGreatest;
    return arguments.size() == 1 && std::ranges::all_of(keywords, [&](const Node* keyword) {
             const Syntax kind = keyword->at("value").kind;
             return ranks && ((keyword->word("arg") == "default" && kind == Syntax::kConstant) ||
                              (keyword->word("arg") == "key" && kind == Syntax::kLambda &&
                               keyword->at("value").at("args").list("defaults").empty()));
           });
  }

  std::optional<ScanMember> as_reduction(const Node& call) const {
    using enum Reduction;
    static const std::map<std::string_view, Reduction> kByName = {
        {"sum", kSum},   {"fsum", kExactSum}, {"fmean", kMean},
        {"min", kLeast}, {"max", kGreatest},  {"any", kAny},
        {"all", kAll},   {"len", kLength},    {"Counter", kCounter}};
    if (call.kind != Syntax::kCall || call.child("args") == nullptr) return std::nullopt;
    const auto named = kByName.find(last_name(call.at("func")));
    ScanMember member{.node = &call, .items = call.child("args")};
    if (named == kByName.end() || !is_fresh(call.at("func"), member.callees)) return std::nullopt;
    member.reduction = named->second;
    const Node*& items = member.items;
    bool fits = items->kind == Syntax::kGeneratorExp || items->kind == Syntax::kListComp;
    if (member.reduction == kLength) {
      const bool calls_set = items->kind == Syntax::kCall && items->at("func").is_name("set") &&
                             items->list("args").size() == 1 && items->list("keywords").empty() &&
                             is_fresh(items->at("func"), member.callees);
      if (calls_set || items->kind == Syntax::kSetComp) member.reduction = kDistinct;
      if (calls_set) items = items->child("args");
      fits = items->kind == Syntax::kListComp ||
             items->kind == (calls_set ? Syntax::kGeneratorExp : Syntax::kSetComp);
    }
    const bool ranks_records = is_source(*items) && call.child("keywords") != nullptr;
    if (!((fits && can_be_inlined(*items)) || ranks_records) || !has_plain_options(member))
      return std::nullopt;
    const Node* const target = call.parent->child("targets");
    if (member.reduction == kCounter &&
        (takes_top_counts(call) || (target != nullptr && ranked_.contains(target->word("id"))))) {
      return std::nullopt;
    }
    member.names = names_in(call);
    return member;
  }

  void add_reductions(const Node& statement, std::vector<ScanMember>& members) const {
    if (any_node(statement, [](const Node& node) { return node.kind == Syntax::kNamedExpr; }))
      return;
    walk(statement.at("value"), [&](const Node& node) {
      std::optional<ScanMember> member = as_reduction(node);
      if (member) members.emplace_back(std::move(*member)).statement = &statement;
      return !member && node.scope == nullptr;
    });
  }

  // Whether its work can be done before `first`, and beside that of the `scan`'s members.
  bool can_join(const ScanMember& member, const SharedScan& scan, Nodes block) const {
    Names made;
    for (const Node* assignment : member.preamble)
      made.merge(changed_in(*assignment));
    if (source_of(member) != scan.source || made != member.changes) return false;
    const auto begin = std::ranges::find(block, scan.members.front().statement);
    auto end = std::ranges::find(block, member.statement);
    while (end != begin && std::ranges::count(member.preamble, *std::prev(end)) > 0)
      --end;
    const Nodes between(begin, end);
    const auto interferes = [&](const Node* statement) {
      return leaves_block(*statement) || overlap(changed_in(*statement), member.names) ||
             overlap(names_in(*statement), member.changes);
    };
    const auto clashes = [&](const ScanMember& other) {
      return overlap(other.names, member.temporaries) || overlap(other.temporaries, member.names);
    };
    const auto is_wanted = [&](const std::string& name) {
      return is_wanted_between(name, between);
    };
    return std::ranges::none_of(between, interferes) &&
           std::ranges::none_of(scan.members, clashes) &&
           std::ranges::none_of(member.temporaries, is_wanted);
  }

  // Another loop's temporary may have the same name.
  static bool is_wanted_between(const std::string& name, Nodes statements) {
    return std::ranges::any_of(statements, [&](const Node* statement) {
      return mentions(*statement, name) &&
             !(statement->kind == Syntax::kFor && !mentions(statement->at("iter"), name) &&
               count_bindings(*statement, name) > 0 && !read_across_turns(*statement, name));
    });
  }

  // Takes the first that is waiting, with all that can join it.
  void take_group(Nodes block, std::vector<ScanMember>& waiting) {
    SharedScan scan{source_of(waiting.front()), {std::move(waiting.front())}};
    std::vector<ScanMember> left;
    for (ScanMember& member : std::span(waiting).subspan(1)) {
      const bool joins = scan.members.size() < kMostMembers && can_join(member, scan, block);
      (joins ? scan.members : left).push_back(std::move(member));
    }
    waiting = std::move(left);
    if (scan.members.size() > 1) found.push_back(std::move(scan));
  }

  const Node& function_;
  Names sources_;  // The table, and lists that may stand for something computed from it.
  Names ranked_;
};

}  // namespace

std::vector<SharedScan> find_shared_scans(const Node& function) {
  // An exception must end the job, which then runs again without sharing.
  const auto may_catch = [](const Node& node) {
    return node.kind == Syntax::kTry || node.kind == Syntax::kWith || node.type == "TryStar";
  };
  const auto rebinds_unseen = [](const Node& node) {
    return node.type == "Nonlocal" ||
           (node.kind == Syntax::kNamedExpr && node.enclosing_scope().is_comprehension());
  };
  if (any_node(function, rebinds_unseen) || function.scope->generator ||
      function.scope->introspects || !function.list("decorator_list").empty() ||
      any_node(function, may_catch)) {
    return {};
  }
  Finder finder(function);
  finder.search(function.list("body"));
  return std::move(finder.found);
}

}  // namespace chunkwise
