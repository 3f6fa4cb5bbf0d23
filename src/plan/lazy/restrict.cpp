#include "plan/lazy/restrict.h"

#include <algorithm>
#include <map>

#include "analysis/safety.h"
#include "analysis/taint.h"
#include "plan/classify/cell_writer.h"
#include "program/operations.h"
#include "transform/normalize/simplify.h"

namespace chunkwise {
namespace {

using namespace analysis;  // NOLINT(google-build-using-namespace)

using Statements = std::span<const Instruction>;

// Whether the code that depends on the variables does nothing but change them.
bool can_be_left_out(const Loop& loop, const Inference& inference, const Taint& taint,
                     const IndexSet& lazy) {
  return !taint.stops() && (taint.variables_reached() - lazy).empty() &&
         always_finishes(loop, inference, &taint);
}

// `replace` may write something in the place of each outermost tainted statement.
Block untainted(Statements statements, const Taint& taint,
                const std::function<void(const Instruction&, Block&)>& replace = {}) {
  Block kept;
  for (const Instruction& statement : statements) {
    if (taint.has(statement)) {
      if (replace) replace(statement, kept);
      continue;
    }
    Instruction& copy = kept.emplace_back(statement);
    for (size_t i = 0; i < copy.blocks.size(); ++i) {
      copy.blocks[i] = untainted(statement.blocks[i], taint, replace);
    }
  }
  return kept;
}

bool only_looks_up(const Use& use) {
  return use.tests_membership() || use.is(Op::kGetItem) || use.calls({Operation::kGet});
}

bool has_key(const Use& use) {
  return only_looks_up(use) || use.is(Op::kSetItem) || use.is(Op::kDeleteItem) ||
         use.calls({Operation::kSetDefault, Operation::kPop, Operation::kAdd, Operation::kDiscard});
}

// The register with the key of each use. None unless `accepts` takes them all, and no key depends
// on the variables.
std::optional<std::map<const Instruction*, Register>> keys_of_uses(const Loop& loop,
                                                                   const Inference& inference,
                                                                   const Taint& taint,
                                                                   const IndexSet& variables,
                                                                   bool (*accepts)(const Use&)) {
  std::map<const Instruction*, Register> keys;
  for (const VariableIndex variable : variables) {
    const auto uses = uses_of(loop, inference, variable);
    if (!uses) return std::nullopt;
    for (const Use& use : *uses) {
      if (!accepts(use) || taint.registers().contains(use.key())) return std::nullopt;
      keys[use.instruction] = use.key();
    }
  }
  return keys;
}

// Cuts each block into *stretches*, between which no tainted value or jump passes. One that uses
// the collections at one key affects only that key's entries, so its tainted part runs only if that
// key is wanted.
class KeyGuards {
 public:
  KeyGuards(Loop& loop, const Taint& taint, const IndexSet& lazy,
            std::map<const Instruction*, Register> keys, VariableIndex wanted)
      : body_(loop.body()), taint_(taint), keys_(std::move(keys)), wanted_(wanted) {
    for_each_instruction(body_.body, [&](const Instruction& step) {
      if (step.op != Op::kLoad || !lazy.contains(step.index) || step.result == kNoRegister) return;
      loads_.push_back(step);
      collections_.insert(step.result);
    });
  }

  std::optional<Block> write() {
    Block guarded;
    if (!write(body_.body, guarded)) return std::nullopt;
    rewrite(body_, guarded, [&](const Instruction& step, Builder& /*out*/) {
      return step.result != kNoRegister && collections_.contains(step.result);
    });
    guarded.insert(guarded.begin(), loads_.begin(), loads_.end());
    return guarded;
  }

 private:
  IndexSet tainted_registers(const Instruction& statement) const {
    return ((assigned_in(statement) | read_in(statement)) & taint_.registers()) - collections_;
  }

  size_t length_of_stretch(Statements rest) const {
    size_t length = 1;
    for (size_t i = 0; i < length; ++i) {
      const auto is_tainted = [&](const Instruction* exit) { return taint_.has(*exit); };
      if (std::ranges::any_of(exits_of(rest[i]), is_tainted)) return rest.size();
      const IndexSet own = tainted_registers(rest[i]);
      for (size_t later = length; !own.empty() && later < rest.size(); ++later) {
        if (tainted_registers(rest[later]).intersects(own)) length = later + 1;
      }
    }
    return length;
  }

  IndexSet keys_in(Statements stretch) const {
    IndexSet keys;
    for_each_instruction(stretch, [&](const Instruction& step) {
      if (const auto key = keys_.find(&step); key != keys_.end()) keys.insert(key->second);
    });
    return keys;
  }

  // The one key of the statements, if it is known before them.
  std::optional<Register> key_of(Statements statements) const {
    const IndexSet keys = keys_in(statements);
    const auto assigns = [&](const Instruction& each) {
      return assigned_in(each).intersects(keys);
    };
    if (keys.size() != 1 || std::ranges::any_of(statements, assigns)) return std::nullopt;
    return *keys.begin();
  }

  bool write(Statements rest, Block& guarded) {
    for (size_t length = 0; !rest.empty(); rest = rest.subspan(length)) {
      length = length_of_stretch(rest);
      // One test will do for all that follow at the same key.
      if (key_of(rest.first(length)) && key_of(rest)) length = rest.size();
      if (!write_stretch(rest.first(length), guarded)) return false;
    }
    return true;
  }

  bool write_stretch(Statements stretch, Block& guarded) {
    Builder out(body_, guarded, stretch.front().line);
    const auto keep_all = [&] { out.keep(Block(stretch.begin(), stretch.end())); };
    if (keys_in(stretch).empty()) return keep_all(), true;
    if (const std::optional<Register> key = key_of(stretch)) {
      out.branch(out.compare(*key, "in", out.load(wanted_)), keep_all,
                 [&] { out.keep(untainted(stretch, taint_)); });
      return true;
    }
    const Instruction& compound = stretch.front();
    if (stretch.size() > 1 || taint_.has(compound) || compound.op == Op::kTry) return false;
    Instruction copy = compound;
    for (size_t i = 0; i < copy.blocks.size(); ++i) {
      copy.blocks[i].clear();
      if (!write(compound.blocks[i], copy.blocks[i])) return false;
    }
    out.keep(std::move(copy));
    return true;
  }

  Function& body_;
  const Taint& taint_;
  const std::map<const Instruction*, Register> keys_;
  const VariableIndex wanted_;
  Block loads_;           // Of the collections themselves,
  IndexSet collections_;  // into these registers.
};

// Keeps what changes the `results`, and what decides whether that is reached.
void keep_only(Loop& loop, const IndexSet& results, bool is_fused) {
  for (VariableIndex variable = 0; variable < loop.facts.size(); ++variable) {
    loop.facts[variable].used_after &= results.contains(variable);
    // A fused reader may make the results from what it sees of the others.
    loop.facts[variable].layout_seen &= results.contains(variable) || is_fused;
  }
  const Inference inference(loop);
  slice(loop, inference, [&](const Instruction& step, bool in_try) {
    return inference.writes_of(step).intersects(results) || step.op == Op::kRaise ||
           step.op == Op::kStop || (in_try && inference.of(step).may_raise);
  });
}

}  // namespace

std::optional<LoweredLoop> without_results(const LoweredLoop& lowered, const IndexSet& lazy) {
  Loop loop = simplified(lowered);
  const Inference inference(loop);
  const Taint taint = taint_with_aliases(loop, inference, lazy);
  if (!can_be_left_out(loop, inference, taint, lazy)) return std::nullopt;
  loop.body().body = untainted(loop.body().body, taint);
  for (const VariableIndex variable : lazy) {
    loop.facts[variable] = {.value = loop.facts[variable].value};
  }
  return with_program_of(std::move(loop), lowered);
}

LoweredLoop only_results(const LoweredLoop& lowered, const IndexSet& lazy) {
  Loop loop = simplified(lowered);
  keep_only(loop, lazy, lowered.fusion.has_value());
  return with_program_of(std::move(loop), lowered);
}

std::optional<LoweredLoop> at_keys(const LoweredLoop& lowered, const IndexSet& lazy) {
  Loop loop = simplified(lowered);
  const VariableIndex wanted =
      loop.add_variable("the keys that are looked up", Value::of_items(Kind::kSet, {}));
  const Inference inference(loop);
  const Taint taint = taint_with_aliases(loop, inference, lazy);
  auto used = keys_of_uses(loop, inference, taint, lazy, has_key);
  if (!used || has_repeats(loop, inference, lazy) || !can_be_left_out(loop, inference, taint, lazy))
    return std::nullopt;
  std::optional<Block> guarded = KeyGuards(loop, taint, lazy, std::move(*used), wanted).write();
  if (!guarded) return std::nullopt;
  loop.body().body = std::move(*guarded);
  for (const VariableIndex variable : lazy) {
    VariableFacts& facts = loop.facts[variable];
    facts.may_hold = facts.is_large = false;
    facts.held_depth = 0;
  }
  return with_program_of(std::move(loop), lowered);
}

std::optional<LoweredLoop> keys_looked_up(const LoweredLoop& lowered, const IndexSet& searched) {
  if (Inference(Loop(lowered)).has_refusals()) return std::nullopt;
  Loop loop = simplified(lowered);
  const VariableIndex found =
      loop.add_variable("the keys that are looked up", Value::of_items(Kind::kDict, {}));
  loop.facts[found].used_after = loop.facts[found].may_hold = true;
  const Inference inference(loop);
  const Taint taint = taint_with_aliases(loop, inference, searched | inference.written);
  const auto used = keys_of_uses(loop, inference, taint, searched, only_looks_up);
  // A handler that only tainted code leads to would never be reached.
  bool catches = false;
  for_each_instruction(loop.body().body, [&](auto& step) { catches |= step.op == Op::kTry; });
  if (!used || catches) return std::nullopt;
  loop.body().body = untainted(loop.body().body, taint, [&](auto& statement, Block& block) {
    Builder out(loop.body(), block, statement.line);
    for_each_within(statement, [&](const Instruction& step) {
      if (!used->contains(&step)) return;
      out.set_item(out.load(found), used->at(&step), out.constant(Value::none()));
    });
  });
  for (const VariableIndex variable : searched) {
    loop.facts[variable] = {.value = Value::none()};
  }
  keep_only(loop, {found}, lowered.fusion.has_value());
  return with_program_of(std::move(loop), lowered);
}

}  // namespace chunkwise
