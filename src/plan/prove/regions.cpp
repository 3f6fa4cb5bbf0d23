#include "plan/prove/regions.h"

#include <algorithm>

#include "analysis/edit.h"

namespace chunkwise::analysis {
namespace {

IndexSet other_variables(const Loop& loop, const IndexSet& driver_variables) {
  IndexSet others;
  for (VariableIndex variable = 0; variable < loop.facts.size(); ++variable) {
    others.insert(variable);
  }
  return others - driver_variables;
}

bool reads_register(const Term* term, const IndexSet& registers) {
  return (term->form == Form::kInput && registers.contains(term->code.index)) ||
         std::ranges::any_of(term->parts,
                             [&](const Term* part) { return reads_register(part, registers); });
}

template <class Visitor>
void for_each_in(const RegionCode& code, Visitor&& visit) {
  for (const Instruction* statement : code.statements) {
    for_each_within(*statement, visit);
  }
}

// Whether a fold would take from the piece, and store, a copy of an object that the loop only
// reads.
bool copies_constant(const Inference& inference, const Proof& proof) {
  IndexSet stored;
  IndexSet constant;
  for (VariableIndex variable = 0; variable < inference.variables.size(); ++variable) {
    (inference.written.contains(variable) ? stored : constant)
        .merge(inference.heap.mutable_reach(inference.variables[variable]));
  }
  const IndexSet both = stored & constant;
  return !both.empty() && std::ranges::any_of(proof.updates, [&](const Update& update) {
    return std::ranges::any_of(update.operands, [&](const Term* operand) {
      return inference.heap.reach(operand->type).intersects(both);
    });
  });
}

}  // namespace

// The region that is being gathered. Untainted statements overtake it.
struct RegionFinder::Pending {
  RegionCode code;
  IndexSet assigned;
  bool in_try = false;
  bool jumps = false;  // So it runs to the end of its block.
};

RegionFinder::RegionFinder(Terms& terms, const IndexSet& driver_variables, IndexSet merged)
    : terms_(terms),
      inference_(terms.inference()),
      driver_variables_(driver_variables),
      merged_(std::move(merged)),
      liveness_(terms.loop().body().body, other_variables(terms.loop(), driver_variables)),
      taint_(terms.loop(), inference_, driver_variables, &liveness_),
      sharing_(terms.loop(), inference_) {}

Regions RegionFinder::find(IndexSet& logged) {
  logged_ = logged;
  // Each failure taints more code or logs more variables.
  do {
    found_ = {};
    logged = logged_;
  } while (!visit(terms_.loop().body().body, {}, false, found_.body) || logged != logged_);
  return std::move(found_);
}

bool RegionFinder::visit(const Block& block, References references, bool in_try, Block& out) {
  Pending pending{.in_try = in_try};
  ++run_;
  for (const Instruction& statement : block) {
    if (!taint_.has(statement)) {
      if (!pass(statement, pending, references, out)) return false;
      continue;
    }
    if (pending.code.statements.empty()) {
      pending.code = {{}, references, driver_variables_, taint_.registers()};
    }
    pending.code.statements.push_back(&statement);
    pending.assigned.merge(assigned_in(statement));
    pending.jumps |= !exits_of(statement).empty();
    const std::span rest(&statement + 1, block.data() + block.size());
    if (!pending.jumps && !try_to_close(pending, rest, references, out)) return false;
  }
  const bool closed =
      pending.code.statements.empty() || close(pending, Outcomes(terms_, pending.code), out);
  ++run_;
  return closed;
}

// Leaves an untainted statement in the body, ahead of the pending region.
bool RegionFinder::pass(const Instruction& statement, Pending& pending, References& references,
                        Block& out) {
  const bool is_mixed = taint_.is_within(statement);
  bool may_leave = !exits_of(statement).empty();
  for_each_within(statement, [&](const Instruction& inner) {
    may_leave |= pending.in_try && inference_.of(inner).may_raise;
  });
  if (!pending.code.statements.empty()) {
    if (is_mixed || !may_overtake(statement, pending) || (may_leave && !can_be_reread(pending))) {
      return taint_.absorb(statement), false;
    }
    // Its lookups have been made even if the statement leaves.
    if (may_leave && !close(pending, Outcomes(terms_, pending.code), out)) return false;
  }
  const IndexSet assigned = assigned_in(statement);
  const IndexSet needed = liveness_.after(statement).registers | read_in(statement);
  for (const auto& [holder, slot] : references) {
    if (needed.contains(holder) && reads_register(slot, assigned)) logged_.insert(slot->variable());
  }
  const auto is_disturbed = [&](const Region& region) {
    IndexSet read;
    for_each_in(region.code,
                [&](const Instruction& instruction) { read.merge(read_in(instruction)); });
    return region.run == run_ && read.intersects(assigned);
  };
  if (may_leave || std::ranges::any_of(found_.regions, is_disturbed)) ++run_;
  if (!is_mixed) return out.push_back(statement), true;

  Instruction shell{statement.op, statement.result, statement.arguments, statement.index};
  shell.line = statement.line;
  for (size_t i = 0; i < statement.blocks.size(); ++i) {
    const bool in_try = pending.in_try || (statement.op == Op::kTry && i == 0);
    if (!visit(statement.blocks[i], references, in_try, shell.blocks.emplace_back())) return false;
  }
  return out.push_back(std::move(shell)), true;
}

bool RegionFinder::may_overtake(const Instruction& statement, const Pending& pending) const {
  IndexSet stores;
  IndexSet mutated;
  Abstract read;
  for_each_within(statement, [&](const Instruction& inner) {
    for (const Abstract& argument : inference_.of(inner).arguments) {
      read.merge(argument);
    }
    stores.merge(inference_.of(inner).stores);
    mutated.merge(inference_.of(inner).mutated | inference_.of(inner).filled);
  });
  const IndexSet assigned = assigned_in(statement);
  bool is_apart = true;
  Abstract given;  // To the pending code, by the piece.
  IndexSet changed;
  for_each_in(pending.code, [&](const Instruction& instruction) {
    const Behaviour& behaviour = inference_.of(instruction);
    is_apart &= !behaviour.loads.intersects(stores) && !read_in(instruction).intersects(assigned);
    changed.merge(behaviour.mutated | behaviour.filled);
    for (size_t i = 0; i < behaviour.arguments.size(); ++i) {
      const Abstract& argument = behaviour.arguments[i];
      is_apart &= mutated.empty() || !inference_.heap.reach(argument).intersects(mutated);
      if (!taint_.registers().contains(instruction.arguments[i])) given.merge(argument);
    }
  });
  return is_apart && (changed.empty() || !inference_.heap.reach(read).intersects(
                                             changed & inference_.heap.reach(given)));
}

// Whether running the pending code twice is the same as running it once.
bool RegionFinder::can_be_reread(const Pending& pending) const {
  bool fills = false;
  bool tests = false;
  bool holds = true;
  for_each_in(pending.code, [&](const Instruction& instruction) {
    const Behaviour& behaviour = inference_.of(instruction);
    holds &= instruction.blocks.empty() && behaviour.mutated.empty() && behaviour.stores.empty();
    fills |= !behaviour.filled.empty();
    tests |= instruction.op != Op::kLoad && instruction.op != Op::kGetItem &&
             instruction.op != Op::kGetAttribute;
  });
  return holds && !(fills && tests);
}

IndexSet RegionFinder::variables_of(const Instruction& statement,
                                    const References& references) const {
  IndexSet variables;
  for_each_within(statement, [&](const Instruction& instruction) {
    const Behaviour& behaviour = inference_.of(instruction);
    variables.merge(behaviour.loads | behaviour.stores);
    for (const Register argument : instruction.arguments) {
      const auto reference = references.find(argument);
      if (reference != references.end()) variables.insert(reference->second->variable());
    }
  });
  return variables & driver_variables_;
}

// Whether more is done to a merged variable, after more than the making of an entry.
bool RegionFinder::is_continued(const Pending& pending, const Outcomes& outcomes,
                                std::span<const Instruction> rest) const {
  const References& references = pending.code.references;
  IndexSet variables;
  for (const Instruction* statement : pending.code.statements) {
    variables.merge(variables_of(*statement, references) & merged_);
  }
  if (variables.empty()) return false;
  const auto proof = prove_updates(terms_, pending.code, outcomes);
  if (proof && std::ranges::all_of(proof->updates, [](const Update& update) {
        return update.action == Action::kTouch || update.action == Action::kCreate;
      })) {
    return false;
  }
  for (const Instruction& statement : rest) {
    if (variables_of(statement, references).intersects(merged_)) return true;
    if (!taint_.has(statement) && taint_.is_within(statement)) break;
  }
  return false;
}

bool RegionFinder::try_to_close(Pending& pending, std::span<const Instruction> rest,
                                References& references, Block& out) {
  const Live& live = liveness_.after(*pending.code.statements.back());
  const IndexSet outliving = pending.assigned & live.registers;
  for (const Register holder : outliving) {
    const Abstract& value = inference_.registers[holder];
    const auto is_mutable = [&](uint32_t id) { return inference_.heap[id].is_mutable; };
    if ((value.kinds & ~kNone) != 0 || std::ranges::none_of(value.objects, is_mutable)) return true;
  }
  const Outcomes outcomes(terms_, pending.code);
  const auto made = references_after(outcomes, outliving);
  if (!made || is_continued(pending, outcomes, rest)) return true;
  const size_t count = found_.regions.size();
  if (!close(pending, outcomes, out)) return false;
  std::erase_if(references, [&](const auto& entry) {
    return pending.assigned.contains(entry.first) || !live.registers.contains(entry.first);
  });
  if (found_.regions.size() > count) check_references(found_.regions.back(), references, live);
  references.insert(made->begin(), made->end());
  pending = {.in_try = pending.in_try};
  return true;
}

// None unless each of the registers refers to one slot, whatever the path.
std::optional<References> RegionFinder::references_after(const Outcomes& outcomes,
                                                         const IndexSet& live) const {
  References references;
  for (const Register holder : live) {
    for (const Path& path : outcomes.paths()) {
      if (path.stops) continue;
      const auto found = path.references.find(holder);
      if (path.wild || found == path.references.end()) return std::nullopt;
      const Term* slot = references.insert(*found).first->second;
      const bool may_move = slot->form == Form::kRoot
                                ? inference_.rebound.contains(slot->variable())
                                : logged_.contains(slot->variable());
      if (slot != found->second || slot->is_volatile || may_move) return std::nullopt;
    }
    if (!references.contains(holder)) return std::nullopt;
  }
  return references;
}

// A reference stands for its slot only while nothing else is put there.
void RegionFinder::check_references(const Region& region, const References& references,
                                    const Live& live) {
  if (!region.proof) return;
  TermList replaced = region.proof->replaced;
  for (const Update& update : region.proof->updates) {
    if (update.action == Action::kTouch || update.action == Action::kSum) continue;
    std::ranges::copy(update.overwritten, std::back_inserter(replaced));
    for (size_t i = update.action == Action::kCreate ? 1 : 0; i < update.values.size(); ++i) {
      for_each_case(update.values[i], [&](const Guard&, const Term* leaf) {
        if (leaf != update.slots[i] && leaf->form != Form::kChanged)
          replaced.push_back(update.slots[i]);
      });
    }
  }
  for (const Term* slot : replaced) {
    for (const auto& [holder, referred] : references) {
      if (live.registers.contains(holder) && slot->form != Form::kRoot &&
          referred->variable() == slot->variable() &&
          referred->path().size() >= slot->path().size() &&
          may_alias(terms_, slot->path(), referred->path())) {
        logged_.insert(slot->variable());
      }
    }
  }
}

bool RegionFinder::close(const Pending& pending, const Outcomes& outcomes, Block& out) {
  Region region{.code = pending.code, .in_try = pending.in_try, .run = run_};
  for (const Instruction* statement : region.code.statements) {
    region.variables.merge(variables_of(*statement, region.code.references));
  }
  // An object that it changes may be in other variables too.
  for_each_in(region.code, [&](const Instruction& instruction) {
    region.variables.merge(inference_.writes_of(instruction) & driver_variables_ & logged_);
  });
  if (!can_hand_over(region)) return false;

  region.proof = prove_updates(terms_, region.code, outcomes);
  if (region.proof && !region.proof->updates.empty() &&
      (region.variables.intersects(logged_) || copies_constant(inference_, *region.proof))) {
    region.proof.reset();
  }
  if (!region.proof && !changes_shared(region.variables)) {
    region.proof = prove_gate(terms_, region.code, outcomes, logged_);
  }
  if (!region.proof) {
    logged_.merge(region.variables);
  } else if (region.proof->is_wild) {
    logged_.merge(region.variables - IndexSet{region.proof->updates.back().slots[0]->variable()});
  } else if (region.proof->updates.empty() && region.proof->checks.empty() &&
             region.proof->stops == terms_.boolean(false)) {
    return true;
  }
  out.push_back({.op = Op::kEmit,
                 .index = static_cast<uint32_t>(found_.regions.size()),
                 .name = std::string(kRegionMark),
                 .line = region.line()});
  found_.regions.push_back(std::move(region));
  return true;
}

// Folds take different slots to be different objects. A gate's code, which runs as written, may put
// one object in several.
bool RegionFinder::changes_shared(const IndexSet& variables) const {
  const IndexSet changed = sharing_.shared_among(inference_.variables) & inference_.mutated;
  return std::ranges::any_of(variables, [&](VariableIndex variable) {
    return inference_.reach[variable].intersects(changed);
  });
}

// The handlers get copies of the piece's objects. If a copy will not do, the objects are pinned.
bool RegionFinder::can_hand_over(const Region& region) {
  const Heap& heap = inference_.heap;
  IndexSet inputs;
  std::vector<Abstract> given;
  for_each_in(region.code, [&](const Instruction& instruction) {
    const Behaviour& behaviour = inference_.of(instruction);
    if (instruction.op == Op::kLoad && !driver_variables_.contains(instruction.index) &&
        inference_.written.contains(instruction.index) && instruction.result != kNoRegister) {
      given.push_back(behaviour.result);
    }
    for (size_t i = 0; i < instruction.arguments.size(); ++i) {
      const Register source = instruction.arguments[i];
      if (!taint_.registers().contains(source) && !terms_.input(source)->invariant &&
          inputs.insert(source)) {
        given.push_back(behaviour.arguments[i]);
      }
    }
  });
  Abstract all;
  for (const Abstract& value : given) {
    all.merge(value);
  }
  if (all.objects.empty()) return true;

  IndexSet kept;  // Or changed, by the driver.
  IndexSet unfit;
  const IndexSet reached = heap.reach(all);
  for (const VariableIndex variable : driver_variables_) {
    for (const uint32_t id : reached& inference_.reach[variable]) {
      if (heap[id].is_mutable) kept.insert(id);
      if (heap[id].is_loose_set() && terms_.loop().facts[variable].layout_seen) {
        unfit.insert(id);
      }
    }
  }
  for_each_in(region.code, [&](const Instruction& instruction) {
    const Behaviour& behaviour = inference_.of(instruction);
    kept.merge(reached & (behaviour.mutated | behaviour.filled));
  });
  for (const uint32_t id : reached) {
    if (heap[id].kind == kIterator || (heap[id].kind == Kind::kBuilt && !heap[id].at_entry))
      unfit.insert(id);
  }
  const Live& live = liveness_.after(*region.code.statements.back());
  for (const Register holder : live.registers - taint_.registers()) {
    const IndexSet held = heap.reach(inference_.registers[holder]) & kept;
    if (!held.empty() && !sharing_.is_private_at(holder, *region.code.statements.back()))
      unfit.merge(held);
  }
  // What the loop only reads is there for the next record too.
  const IndexSet constants = other_variables(terms_.loop(), inference_.written);
  for (const VariableIndex variable : (live.variables | constants) - driver_variables_) {
    unfit.merge(inference_.reach[variable] & kept);
  }
  unfit.merge(sharing_.shared_among(given) & kept);
  if (unfit.empty()) return true;
  // A copy of a tuple has copies of what is in it.
  for (const uint32_t id : reached) {
    if (!heap.mutable_reach({0, {id}}).empty()) unfit.insert(id);
  }
  // What is pinned already cannot be helped by pinning: the variables that hold it will be.
  return !taint_.pin(unfit);
}

}  // namespace chunkwise::analysis
