// A dict that only remembers a pure function of its key. Pieces compute the value for every record,
// and the dict is left with nothing to do but keep each key's first value.
#include <algorithm>

#include "analysis/liveness.h"
#include "analysis/term.h"
#include "program/operations.h"
#include "transform/normalize/normalize.h"

namespace chunkwise::analysis {
namespace {

class Memo {
 public:
  Memo(const Loop& loop, const Inference& inference, const std::vector<Use>& uses)
      : inference_(inference),
        uses_(uses),
        definitions_(sole_definitions(loop.body())),
        terms_(loop, inference) {}

  // Whether the block holds the one branch that fills the dict, and every lookup follows from it.
  bool find(const Block& block) {
    for (size_t i = 0; i < block.size(); ++i) {
      for (size_t side = 0; side < block[i].blocks.size(); ++side) {
        const Block& inner = block[i].blocks[side];
        const auto store = std::ranges::find_if(
            inner, [&](const Instruction& each) { return is_use(each, Op::kSetItem); });
        if (store == inner.end()) {
          if (find(inner)) return true;
          continue;
        }
        branch = &block[i];
        miss = side;
        key = store->arguments[1];
        value = store->arguments[2];
        return branch->op == Op::kIf && is_miss_test(std::span(block).first(i)) &&
               is_of_key_alone(*store) && sides_agree() && covers_uses(std::span(block).subspan(i));
      }
    }
    return false;
  }

  const Instruction* branch = nullptr;
  size_t miss = 0;
  Register key = kNoRegister;
  Register value = kNoRegister;
  const Instruction* test = nullptr;  // The `in`, or the `.get`.

 private:
  bool is_use(const Instruction& instruction, Op op) const {
    return instruction.op == op && std::ranges::count(uses_, &instruction, &Use::instruction) == 1;
  }

  bool is_miss_test(std::span<const Instruction> before) {
    const Instruction* condition = definitions_[branch->arguments[0]];
    if (before.empty() || condition != &before.back() || condition->op != Op::kCompare)
      return false;
    if (is_use(*condition, Op::kCompare)) {
      test = condition;
      return condition->arguments[0] == key && (condition->name == Operation::kIn) == (miss == 1);
    }
    // `held = memo.get(key)`, then only copies and constants, then `held is None`.
    test = definitions_[condition->arguments[0]];
    if (test == nullptr || !is_use(*test, Op::kCallMethod) || test->arguments.size() != 2 ||
        test->arguments[1] != key || !condition->name.has(kIdentifies) ||
        (condition->name == Operation::kIs) != (miss == 0) ||
        !inference_.of(*condition).arguments[1].only(kNone)) {
      return false;
    }
    held_.insert(test->result);
    for (size_t i = before.size() - 1; i-- > 0;) {
      if (&before[i] == test) return true;
      if (before[i].op == Op::kMove && before[i].arguments[0] == test->result) {
        held_.insert(before[i].result);
      } else if (before[i].op != Op::kConstant) {
        break;
      }
    }
    return false;
  }

  bool is_of_key_alone(const Instruction& store) {
    const Behaviour& stored = inference_.of(store);
    bool holds = (stored.arguments[1].only(kInts) || stored.arguments[1].only(kStr)) &&
                 inference_.heap.mutable_reach(stored.arguments[2]).empty() &&
                 (held_.empty() || (stored.arguments[2].kinds & kNone) == 0) &&
                 definitions_[key] != nullptr;
    IndexSet local = {key};
    bool is_stored = false;
    const Block& side = branch->blocks[miss];
    for_each_instruction(side, [&](const Instruction& instruction) {
      if (&instruction == &store) {
        holds &= local.contains(value) || terms_.input(value)->invariant;
        is_stored = true;
        return;
      }
      const Behaviour& behaviour = inference_.of(instruction);
      holds &= !behaviour.has_effect() && !behaviour.loads.intersects(inference_.written) &&
               !is_jump(instruction) && !has_label(instruction) && instruction.op != Op::kField &&
               instruction.op != Op::kRecord && instruction.op != Op::kTry &&
               !(is_stored && instruction.result == value) && !is_use(instruction, Op::kGetItem);
      for (const Register argument : instruction.arguments) {
        holds &= (local.contains(argument) && !held_.contains(argument)) ||
                 terms_.input(argument)->invariant;
      }
      if (instruction.result != kNoRegister) local.insert(instruction.result);
    });
    return holds;
  }

  // Whatever holds the remembered value after a hit holds the new value after a miss.
  bool sides_agree() {
    IndexSet after_hit = held_;
    for (const Instruction& instruction : branch->blocks[1 - miss]) {
      const bool copies =
          instruction.op == Op::kMove && after_hit.contains(instruction.arguments[0]);
      if (!copies && !is_use(instruction, Op::kGetItem)) return false;
      if (instruction.result != kNoRegister) after_hit.insert(instruction.result);
    }
    IndexSet after_miss = {value};
    IndexSet assigned;
    for (const Instruction& instruction : branch->blocks[miss]) {
      assigned.merge(assigned_in(instruction));
      const bool copies = instruction.op == Op::kMove && instruction.arguments[0] == value;
      after_miss = copies ? after_miss | assigned_in(instruction)
                          : after_miss - (assigned_in(instruction) - IndexSet{value});
    }
    const Liveness liveness(terms_.loop().body().body, {});
    const IndexSet results =
        (after_hit | assigned | IndexSet{branch->arguments[0]}) & liveness.after(*branch).registers;
    return (results - (after_hit & after_miss)).empty() &&
           !liveness.before(branch->blocks[miss].front()).intersects(assigned);
  }

  bool covers_uses(std::span<const Instruction> from_branch) const {
    size_t count = 2;  // The test and the store.
    bool holds = true;
    for (const Instruction& statement : from_branch) {
      for_each_within(statement, [&](const Instruction& instruction) {
        if (!is_use(instruction, Op::kGetItem)) return;
        holds &= instruction.arguments[1] == key;
        ++count;
      });
      holds &= &statement == branch || !assigned_in(statement).contains(value);
    }
    return holds && count == uses_.size();
  }

  const Inference& inference_;
  const std::vector<Use>& uses_;
  const std::vector<const Instruction*> definitions_;
  Terms terms_;
  IndexSet held_;  // What `.get` gave.
};

}  // namespace

bool recompute_memos(Loop& loop, const Inference& inference) {
  for (const VariableIndex variable : inference.written) {
    const Value& entry = loop.facts[variable].value;
    const auto uses = entry.kind() == Kind::kDict && entry.items().empty()
                          ? uses_of(loop, inference, variable)
                          : std::nullopt;
    if (!uses) continue;
    Memo memo(loop, inference, *uses);
    if (!memo.find(loop.body().body) || (uses->size() == 2 && memo.test->op == Op::kCompare))
      continue;
    const bool is_kept = loop.facts[variable].used_after;
    rewrite(loop.body(), loop.body().body, [&](Instruction& instruction, Builder& out) {
      if (&instruction == memo.branch)
        return out.keep(std::move(instruction.blocks[memo.miss])), true;
      if (std::ranges::count(*uses, &instruction, &Use::instruction) == 0) return false;
      if (instruction.op == Op::kSetItem && is_kept)
        out.call_method("setdefault", instruction.arguments);
      out.move(instruction.result,
               instruction.op == Op::kGetItem ? memo.value : out.constant(Value::none()));
      return true;
    });
    return true;
  }
  return false;
}

}  // namespace chunkwise::analysis
