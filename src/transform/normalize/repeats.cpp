// Finds a branch that computes what an earlier one did, such as a second call of an inlined helper
// or a second `t.note or "none"`, so that equal keys end up in one register.
#include <algorithm>
#include <map>

#include "analysis/liveness.h"
#include "transform/normalize/normalize.h"

namespace chunkwise::analysis {
namespace {

// Whether two statements are the same but for the names of their registers and labels.
class Matcher {
 public:
  Matcher(const std::vector<const Instruction*>& definitions, const IndexSet& written)
      : definitions_(definitions), written_(written) {}

  bool match(const Instruction& earlier, const Instruction& later) {
    const bool is_labelled =
        has_label(later) || later.op == Op::kLeave || later.op == Op::kContinue;
    if (is_labelled ? earlier.op != later.op || !pair(labels_, earlier.index, later.index)
                    : !same_operation(earlier, later)) {
      return false;
    }
    const auto same_value = [&](Register a, Register b) { return is_same(a, b); };
    const auto same_block = [&](const Block& a, const Block& b) {
      return std::ranges::equal(work_in(a), work_in(b),
                                [&](auto* x, auto* y) { return match(*x, *y); });
    };
    return std::ranges::equal(earlier.arguments, later.arguments, same_value) &&
           (later.result == kNoRegister ||
            (earlier.result != kNoRegister && pair(registers, earlier.result, later.result))) &&
           std::ranges::equal(earlier.blocks, later.blocks, same_block);
  }

  std::map<Register, Register> registers;  // The earlier's, by the later's.

 private:
  static bool pair(std::map<uint32_t, uint32_t>& pairs, uint32_t earlier, uint32_t later) {
    return pairs.try_emplace(later, earlier).first->second == earlier &&
           std::ranges::count(pairs, earlier, [](auto& entry) { return entry.second; }) == 1;
  }

  // Either statement may have found these in a register already.
  const Instruction* leaf(Register r) const {
    const Instruction* source = r == kNoRegister ? nullptr : definitions_[r];
    const bool is_leaf =
        source != nullptr && (source->op == Op::kConstant || source->op == Op::kField ||
                              (source->op == Op::kLoad && !written_.contains(source->index)));
    return is_leaf ? source : nullptr;
  }

  std::vector<const Instruction*> work_in(const Block& block) const {
    std::vector<const Instruction*> work;
    for (const Instruction& instruction : block) {
      if (leaf(instruction.result) == nullptr) work.push_back(&instruction);
    }
    return work;
  }

  bool is_same(Register earlier, Register later) const {
    if (leaf(earlier) != nullptr && leaf(later) != nullptr)
      return same_operation(*leaf(earlier), *leaf(later));
    const auto found = registers.find(later);
    return found == registers.end() ? earlier == later : found->second == earlier;
  }

  const std::vector<const Instruction*>& definitions_;
  const IndexSet& written_;
  std::map<uint32_t, uint32_t> labels_;
};

class RepeatFinder {
 public:
  RepeatFinder(const Loop& loop, const Inference& inference)
      : inference_(inference),
        definitions_(sole_definitions(loop.body())),
        liveness_(loop.body().body, {}) {
    visit(loop.body().body, {});
  }

  // For each repeat, the earlier registers that hold its results.
  std::map<const Instruction*, std::map<Register, Register>> repeats;

 private:
  void visit(const Block& block, std::vector<const Instruction*> available) {
    for (const Instruction& statement : block) {
      const IndexSet assigned = assigned_in(statement);
      const auto forget = [&] {
        std::erase_if(available, [&](const Instruction* earlier) {
          return assigned.intersects(read_in(*earlier) | assigned_in(*earlier));
        });
      };
      const bool is_candidate = !statement.blocks.empty() && is_pure(statement);
      if (is_candidate && std::ranges::any_of(available, [&](auto* earlier) {
            return repeat(*earlier, statement);
          })) {
        forget();
        continue;
      }
      forget();
      for (const Block& inner : statement.blocks) {
        visit(inner, available);
      }
      if (is_candidate) available.push_back(&statement);
    }
  }

  // Its results depend only on what it reads from outside, and none of that changes.
  bool is_pure(const Instruction& statement) const {
    bool holds = exits_of(statement).empty();
    for_each_within(statement, [&](const Instruction& inner) {
      const Behaviour& behaviour = inference_.of(inner);
      holds = holds && behaviour.reached && !behaviour.has_effect() && inner.op != Op::kEmit &&
              !inference_.makes_telling_value(inner) &&
              !behaviour.loads.intersects(inference_.written) &&
              std::ranges::all_of(behaviour.arguments,
                                  [&](auto& value) { return inference_.is_frozen(value); });
    });
    return holds && !assigned_in(statement).intersects(liveness_.before(statement));
  }

  bool repeat(const Instruction& earlier, const Instruction& later) {
    Matcher matcher(definitions_, inference_.written);
    if (!matcher.match(earlier, later)) return false;
    std::map<Register, Register> results;
    for (const Register result : assigned_in(later) & liveness_.after(later).registers) {
      const auto found = matcher.registers.find(result);
      // Only a live register is sure to be set on every path.
      if (found == matcher.registers.end() ||
          !liveness_.after(earlier).registers.contains(found->second) ||
          !inference_.heap.mutable_reach(inference_.registers[result]).empty()) {
        return false;
      }
      results.insert(*found);
    }
    repeats[&later] = std::move(results);
    return true;
  }

  const Inference& inference_;
  const std::vector<const Instruction*> definitions_;
  const Liveness liveness_;
};

}  // namespace

bool reuse_branches(Loop& loop, const Inference& inference) {
  const auto repeats = RepeatFinder(loop, inference).repeats;
  if (repeats.empty()) return false;
  rewrite(loop.body(), loop.body().body, [&](const Instruction& statement, Builder& out) {
    const auto found = repeats.find(&statement);
    if (found == repeats.end()) return false;
    for (const auto& [result, earlier] : found->second) {
      out.move(result, earlier);
    }
    return true;
  });
  return true;
}

}  // namespace chunkwise::analysis
