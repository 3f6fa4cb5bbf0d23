#include "frontend/uses/liveness.h"

#include <algorithm>

#include "frontend/source/scopes.h"

namespace chunkwise {
namespace {

// Calls `visit` on the nodes below `root` that name the variable.
template <class Visitor>
void for_each_mention(const Node& root, std::string_view name, Visitor&& visit) {
  walk(root, [&](const Node& node) {
    if (node.role == "body" && &node != &root && node.parent->scope) {
      const Scope& inner = *node.parent->scope;
      const bool hides = inner.locals.contains(name) || inner.globals.contains(name);
      if (hides && node.parent->kind != Syntax::kClassDef) return false;
    }
    if (node.is_name(name) || bound_name(node) == name) visit(node);
    return true;
  });
}

// Whether the variable is live on each way out of a statement.
struct Flow {
  bool next = false;
  bool broken = false;
  bool continued = false;
  bool raised = false;
  bool returned = false;
};

enum class FirstUse : uint8_t { kNone, kRead, kWrite };

class Liveness {
 public:
  explicit Liveness(std::string_view name) : name_(name) {}

  bool before(Nodes block, Flow flow) const {
    for (size_t i = block.size(); i-- > 0;) {
      flow.next = before(*block[i], flow) || flow.raised;
    }
    return flow.next;
  }

  bool before_turn(const Node& loop, Flow body) const {
    return then(loop.child("target"), before(loop.list("body"), body));
  }

  Flow after(const Node& statement) const {
    const Node& parent = *statement.parent;
    Flow flow = parent.scope ? Flow{} : at_end_of(parent, statement.role);
    const Nodes block = parent.list(statement.role);
    flow.next = before(Nodes(std::ranges::find(block, &statement) + 1, block.end()), flow);
    return flow;
  }

 private:
  // The flow at the end of one block of a compound statement.
  Flow at_end_of(const Node& node, std::string_view block) const {
    if (node.kind == Syntax::kExceptHandler || node.type == "match_case") {
      return at_end_of(*node.parent, node.role);
    }
    Flow flow = after(node);
    if (node.is_loop() && block == "body") {
      flow.broken = flow.next;
      flow.next = flow.continued = at_head(node, after(node));
    } else if (node.kind == Syntax::kTry) {
      if (block == "body") return in_try_body(node, flow);
      if (block != "finalbody") return through_finally(node, flow);
      flow.next = flow.next || flow.broken || flow.continued || flow.raised || flow.returned;
    } else if (node.kind == Syntax::kWith) {
      flow.raised = flow.raised || flow.next;
    } else if (node.kind == Syntax::kOther) {
      return {true, true, true, true, true};
    }
    return flow;
  }

  // A path from the head back to the head adds nothing, so no iteration is needed.
  bool at_head(const Node& loop, Flow flow) const {
    const Flow body{.broken = flow.next, .raised = flow.raised, .returned = flow.returned};
    return then(loop.child("test"), before_turn(loop, body) || before(loop.list("orelse"), flow));
  }

  Flow through_finally(const Node& node, Flow flow) const {
    if (before(node.list("finalbody"), {.broken = flow.broken, .continued = flow.continued})) {
      return {true, true, true, true, true};
    }
    return flow;
  }

  Flow in_try_body(const Node& node, Flow flow) const {
    const Flow outer = through_finally(node, flow);
    Flow inner = outer;
    inner.next = before(node.list("orelse"), outer);
    for (const Node* handler : node.list("handlers")) {
      const bool live = handler->word("name") != name_ && before(handler->list("body"), outer);
      inner.raised = inner.raised || then(handler->child("type"), live);
    }
    return inner;
  }

  bool before_match(const Node& node, Flow flow) const {
    bool live = flow.next;
    for (const Node* option : node.list("cases")) {
      const Node& pattern = option->at("pattern");
      const bool binds = count_bindings(pattern, name_) > 0;
      const bool in_case = then(option->child("guard"), before(option->list("body"), flow));
      live = live || (!binds && (in_case || mentions(pattern, name_)));
    }
    return then(node.child("subject"), live);
  }

  bool before(const Node& node, Flow flow) const {
    switch (node.kind) {
      case Syntax::kIf:
        return then(node.child("test"),
                    before(node.list("body"), flow) || before(node.list("orelse"), flow));
      case Syntax::kFor:
      case Syntax::kWhile:
        return then(node.child("iter"), at_head(node, flow));
      case Syntax::kTry:
        return before(node.list("body"), in_try_body(node, flow));
      case Syntax::kMatch:
        return before_match(node, flow);
      case Syntax::kBreak:
        return flow.broken;
      case Syntax::kContinue:
        return flow.continued;
      case Syntax::kReturn:
        return then(node.child("value"), flow.returned);
      case Syntax::kRaise:
        return mentions(node, name_);
      case Syntax::kWith:
      case Syntax::kOther:
        return mentions(node, name_) || flow.next || flow.broken || flow.continued || flow.returned;
      default:
        return then(&node, flow.next);
    }
  }

  bool then(const Node* node, bool live) const {
    const FirstUse use = node == nullptr ? FirstUse::kNone : first_use(*node);
    return use == FirstUse::kNone ? live : use == FirstUse::kRead;
  }

  // A write counts only where it is sure to happen.
  FirstUse first_use(const Node& node) const {
    switch (node.kind) {
      case Syntax::kName:
        if (node.word("id") != name_) return FirstUse::kNone;
        return is_plain_store(node) ? FirstUse::kWrite : FirstUse::kRead;
      case Syntax::kAssign:
      case Syntax::kNamedExpr:
      case Syntax::kAnnAssign:
        return first_use_of_assignment(node);
      default:
        break;
    }
    if (node.scope) {
      size_t uses = 0;
      for_each_mention(node, name_, [&](const Node& use) { uses += &use != &node ? 1 : 0; });
      if (uses > 0) return FirstUse::kRead;
    }
    if (bound_name(node) == name_) return FirstUse::kWrite;
    return node.scope ? FirstUse::kNone : first_use_of_children(node);
  }

  static bool is_plain_store(const Node& name) {
    return name.word("ctx") == "Store" && name.parent->kind != Syntax::kAugAssign;
  }

  FirstUse first_use_of_assignment(const Node& node) const {
    const Node* value = node.child("value");
    if (value == nullptr) return FirstUse::kNone;
    FirstUse use = first_use(*value);
    for (const Node* target : node.list(node.kind == Syntax::kAssign ? "targets" : "target")) {
      if (use == FirstUse::kNone) use = first_use(*target);
    }
    return use;
  }

  FirstUse first_use_of_children(const Node& node) const {
    const bool branches = node.kind == Syntax::kBoolOp || node.kind == Syntax::kIfExp ||
                          node.kind == Syntax::kCompare || node.kind == Syntax::kAssert ||
                          node.kind == Syntax::kDict || node.kind == Syntax::kCall;
    bool sure = true;
    for (const Node::Field& field : node.fields) {
      for (const Node* child : field.nodes) {
        const FirstUse use = child == nullptr ? FirstUse::kNone : first_use(*child);
        if (use == FirstUse::kRead || (use == FirstUse::kWrite && sure)) return use;
        sure = !branches;
      }
    }
    return FirstUse::kNone;
  }

  std::string_view name_;
};

const Node& outermost_loop(const Node& loop) {
  const Node* outermost = &loop;
  for (const Node* node = &loop; !node->scope; node = node->parent) {
    if (node->is_loop()) outermost = node;
  }
  return *outermost;
}

bool is_in_return(const Node& node, const Node& loop) {
  for (const Node* above = &node; above != &loop; above = above->parent) {
    if (above->kind == Syntax::kReturn) return true;
  }
  return false;
}

// Whether `node` can run only before or during the loop. Ids follow the order of the source.
bool is_not_after(const Node& node, const Node& loop) {
  if (!node.is_inside(loop)) return node.id < outermost_loop(loop).id;
  const Nodes otherwise = loop.list("orelse");
  return (otherwise.empty() || node.id < otherwise.front()->id) && !is_in_return(node, loop);
}

}  // namespace

bool mentions(const Node& node, std::string_view name) {
  bool found = false;
  for_each_mention(node, name, [&](const Node&) { found = true; });
  return found;
}

size_t count_bindings(const Node& node, std::string_view name) {
  size_t count = 0;
  const Node* const whole = &node;
  for (const Node* part : node.scope ? node.list("body") : Nodes(&whole, 1)) {
    for_each_mention(*part, name,
                     [&](const Node& use) { count += bound_name(use) == name ? 1 : 0; });
  }
  return count;
}

bool read_before_assigned(const Node& function, std::string_view name) {
  return Liveness(name).before(function.list("body"), {});
}

bool read_across_turns(const Node& loop, std::string_view name) {
  const Node* const test = loop.child("test");
  return (test != nullptr && mentions(*test, name)) || Liveness(name).before_turn(loop, {});
}

bool read_after(const Node& loop, std::string_view name) {
  const Liveness liveness(name);
  const Flow flow = liveness.after(loop);
  bool returned = false;
  for_each_mention(loop, name, [&](const Node& use) { returned |= is_in_return(use, loop); });
  const bool live =
      flow.next || flow.raised || flow.returned || liveness.before(loop.list("orelse"), flow);
  // What this turn assigned before it returns is assigned again when CPython runs that turn.
  return live || (returned && read_across_turns(loop, name));
}

void for_each_use_after(const Node& root, const Node& loop, std::string_view name,
                        const std::function<void(const Node&)>& visit) {
  for_each_mention(root, name, [&](const Node& use) {
    if (!is_not_after(use, loop)) visit(use);
  });
}

bool may_yield_after(const Node& loop) {
  if (&outermost_loop(loop) != &loop) return true;
  const Node& function = loop.enclosing_scope();
  bool found = false;
  walk(function, [&](const Node& node) {
    const bool yields = node.kind == Syntax::kYield || node.kind == Syntax::kYieldFrom;
    found = found || (yields && &node.enclosing_scope() == &function && !is_not_after(node, loop));
    return true;
  });
  return found;
}

}  // namespace chunkwise
