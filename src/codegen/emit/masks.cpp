#include "codegen/emit/masks.h"

#include <llvm/IR/ConstantFold.h>
#include <llvm/IR/IntrinsicInst.h>

#include <map>
#include <optional>

#include "codegen/emit/decisions.h"

namespace chunkwise::codegen {
namespace {

using llvm::BasicBlock;
using Node = Decisions::Node;

// With what they need of their own block.
std::vector<llvm::Instruction*> with_sources(std::vector<llvm::Instruction*> all) {
  llvm::SmallPtrSet<llvm::Value*, 32> seen(all.begin(), all.end());
  for (size_t next = 0; next < all.size(); ++next) {
    for (const Wire operand : all[next]->operands()) {
      auto* const source = llvm::dyn_cast<llvm::Instruction>(operand);
      if (source != nullptr && source->getParent() == all[next]->getParent() &&
          seen.insert(source).second) {
        all.push_back(source);
      }
    }
  }
  return all;
}

bool is_logic(Wire value) {
  const auto* instruction = llvm::dyn_cast<llvm::Instruction>(value);
  return instruction != nullptr && value->getType()->isVectorTy() &&
         value->getType()->isIntOrIntVectorTy(1) &&
         (instruction->isBitwiseLogicOp() || llvm::isa<llvm::SelectInst, llvm::FreezeInst>(value));
}

// A test may be poison in rows that never get to it. Each is frozen once, where it is first used.
class MaskLogic {
 public:
  // Masks must be read and written in the order of their block.
  explicit MaskLogic(BasicBlock& turn) : out_(turn.getContext()) {
    const std::vector<llvm::Instruction*> live = live_instructions(turn);
    const llvm::SmallPtrSet<Wire, 32> is_live(live.begin(), live.end());
    // The body's own order of tests keeps the diagrams small.
    for (llvm::Instruction& instruction : turn) {
      if (is_live.contains(&instruction) && instruction.getType()->isVectorTy() &&
          instruction.getType()->isIntOrIntVectorTy(1)) {
        read(&instruction);
      }
    }
  }

  Node read(Wire mask) {
    if (const auto known = nodes_.find(mask); known != nodes_.end()) return known->second;
    const Node node = read_afresh(mask);
    return nodes_[mask] = node;
  }

  Node without_dear_tests(Node node, IsDear is_dear) {
    std::vector<bool> free;
    for (const Wire test : tests_) {
      auto* const instruction = llvm::dyn_cast<llvm::Instruction>(test);
      const auto all = with_sources(instruction != nullptr ? std::vector{instruction}
                                                           : std::vector<llvm::Instruction*>());
      free.push_back(is_dear(all));
    }
    return decisions_.for_some(node, free);
  }

  Wire write(Node node, llvm::Instruction& before) {
    out_.SetInsertPoint(&before);
    return write(node);
  }

 private:
  Node new_test(Wire test) {
    tests_.push_back(test);
    return decisions_.variable(tests_.size() - 1);
  }

  Node read_afresh(Wire mask) {
    if (const auto* constant = llvm::dyn_cast<llvm::Constant>(mask)) {
      if (constant->isNullValue()) return Decisions::kFalse;
      if (constant->isAllOnesValue()) return Decisions::kTrue;
    }
    if (auto* compare = llvm::dyn_cast<llvm::CmpInst>(mask)) return read_comparison(*compare);
    if (!is_logic(mask)) return new_test(mask);
    auto& instruction = *llvm::cast<llvm::Instruction>(mask);
    llvm::SmallVector<Node> of;
    for (const Wire operand : instruction.operands())
      of.push_back(read(operand));
    switch (instruction.getOpcode()) {
      case llvm::Instruction::And:
        return decisions_.both(of[0], of[1]);
      case llvm::Instruction::Or:
        return decisions_.either(of[0], of[1]);
      case llvm::Instruction::Xor:
        return decisions_.choose(of[1], decisions_.negation(of[0]), of[0]);
      case llvm::Instruction::Select:
        return decisions_.choose(of[0], of[1], of[2]);
      default:
        return of[0];
    }
  }

  // As in the test of a tag that masks have chosen among constants.
  std::optional<Node> compare_choice(llvm::CmpInst& compare, Wire left, int depth = 0) {
    auto* const right = llvm::dyn_cast<llvm::Constant>(compare.getOperand(1));
    if (right == nullptr || depth > 4) return std::nullopt;
    if (auto* constant = llvm::dyn_cast<llvm::Constant>(left)) {
      const Wire outcome =
          llvm::ConstantFoldCompareInstruction(compare.getPredicate(), constant, right);
      return outcome != nullptr ? std::optional(read(outcome)) : std::nullopt;
    }
    auto* const choice = llvm::dyn_cast<llvm::SelectInst>(left);
    if (choice == nullptr || !choice->getCondition()->getType()->isVectorTy()) return std::nullopt;
    const auto then = compare_choice(compare, choice->getTrueValue(), depth + 1);
    const auto otherwise = compare_choice(compare, choice->getFalseValue(), depth + 1);
    if (!then || !otherwise) return std::nullopt;
    return decisions_.choose(read(choice->getCondition()), *then, *otherwise);
  }

  Node read_comparison(llvm::CmpInst& compare) {
    const Wire left = compare.getOperand(0);
    const Wire right = compare.getOperand(1);
    if (const std::optional<Node> chosen = compare_choice(compare, left)) return *chosen;
    if (!comparisons_.contains({compare.getPredicate(), left, right})) {
      const auto note = [&](llvm::CmpInst::Predicate predicate, Node node) {
        comparisons_[{predicate, left, right}] = node;
        comparisons_[{llvm::CmpInst::getSwappedPredicate(predicate), right, left}] = node;
      };
      const Node holds = new_test(&compare);
      note(compare.getInversePredicate(), decisions_.negation(holds));
      note(compare.getPredicate(), holds);
    }
    return comparisons_[{compare.getPredicate(), left, right}];
  }

  Wire write(Node node) {
    if (node <= Decisions::kTrue)
      return out_.CreateVectorSplat(kFilterLanes, out_.getInt1(node == Decisions::kTrue));
    if (const auto known = written_.find(node); known != written_.end()) return known->second;
    const auto opposite = written_.find(decisions_.negation(node));
    const Wire mask =
        opposite != written_.end() ? out_.CreateNot(opposite->second) : write_afresh(node);
    return written_[node] = mask;
  }

  Wire write_pair(llvm::Instruction::BinaryOps operation, Node first, Node second) {
    const Wire left = write(first);
    return out_.CreateBinOp(operation, left, write(second));
  }

  Wire write_afresh(Node node) {
    const auto [variable, then, otherwise] = decisions_[node];
    const Node test = decisions_.variable(variable);
    if (node == test) return out_.CreateFreeze(tests_[variable]);
    if (node == decisions_.negation(test)) return out_.CreateNot(write(test));
    // A part through which every way to one outcome goes is a factor, or a term.
    for (const Node part : decisions_.parts(node)) {
      if (part == node) continue;
      if (decisions_.replaced(node, part, Decisions::kFalse) == Decisions::kFalse) {
        return write_pair(llvm::Instruction::And, decisions_.replaced(node, part, Decisions::kTrue),
                          part);
      }
      if (decisions_.replaced(node, part, Decisions::kTrue) == Decisions::kTrue) {
        return write_pair(llvm::Instruction::Or, decisions_.replaced(node, part, Decisions::kFalse),
                          part);
      }
    }
    const Node shared = decisions_.both(then, otherwise);
    return write_pair(
        llvm::Instruction::Or, shared == then ? then : decisions_.both(test, then),
        shared == otherwise ? otherwise : decisions_.both(decisions_.negation(test), otherwise));
  }

  llvm::IRBuilder<> out_;
  Decisions decisions_;
  std::vector<Wire> tests_;  // By variable.
  std::map<Wire, Node> nodes_;
  std::map<std::tuple<llvm::CmpInst::Predicate, Wire, Wire>, Node> comparisons_;
  std::map<Node, Wire> written_;
};

// A mask that something other than logic uses, and another way to compute it.
struct Rewriting {
  Wire mask = nullptr;
  std::vector<llvm::Use*> uses;
  Wire other = nullptr;

  void use(Wire chosen) const {
    for (llvm::Use* each : uses)
      each->set(chosen);
  }
};

std::vector<Rewriting> find_rewritings(BasicBlock& turn) {
  std::vector<llvm::Instruction*> live = live_instructions(turn);
  llvm::sort(live, [](auto* a, auto* b) { return a->comesBefore(b); });
  std::vector<Rewriting> all;
  for (llvm::Instruction* mask : llvm::make_filter_range(live, is_logic)) {
    Rewriting rewriting{mask};
    for (llvm::Use& use : mask->uses()) {
      if (!is_logic(use.getUser())) rewriting.uses.push_back(&use);
    }
    if (!rewriting.uses.empty()) all.push_back(std::move(rewriting));
  }
  try {
    MaskLogic logic(turn);
    for (Rewriting& each : all)
      each.other = logic.write(logic.read(each.mask), *llvm::cast<llvm::Instruction>(each.mask));
  } catch (const Decisions::TooLarge&) {
    std::erase_if(all, [](const Rewriting& each) { return each.other == nullptr; });
  }
  return all;
}

}  // namespace

std::vector<llvm::Instruction*> live_instructions(BasicBlock& turn) {
  std::vector<llvm::Instruction*> acting;
  for (llvm::Instruction& instruction : turn) {
    if (instruction.mayHaveSideEffects()) acting.push_back(&instruction);
  }
  return with_sources(std::move(acting));
}

// Calls of libm count for about half their cost, since only some rows may get to them.
uint32_t cost_of(std::span<llvm::Instruction* const> live) {
  constexpr uint32_t kCostOfGather = 12;
  constexpr uint32_t kCostOfCalls = 200;
  uint32_t cost = 0;
  for (const llvm::Instruction* instruction : live) {
    const bool is_free =
        llvm::isa<llvm::FreezeInst, llvm::GetElementPtrInst, llvm::InsertElementInst,
                  llvm::ShuffleVectorInst, llvm::BitCastInst, llvm::LoadInst>(instruction);
    const bool is_dear =
        instruction->getOpcode() == llvm::Instruction::FDiv ||
        (llvm::isa<llvm::CallInst>(instruction) && instruction->mayReadFromMemory());
    const bool calls = llvm::isa<llvm::CallInst>(instruction) &&
                       !llvm::isa<llvm::IntrinsicInst>(instruction) &&
                       instruction->mayWriteToMemory();
    cost += is_free ? 0 : calls ? kCostOfCalls : is_dear ? kCostOfGather : 1;
  }
  return cost;
}

void share_repeats(BasicBlock& block) {
  std::map<std::vector<Wire>, llvm::SmallVector<llvm::Instruction*>> by_operands;
  for (llvm::Instruction& instruction : block) {
    const bool may_differ = llvm::isa<llvm::PHINode, llvm::LoadInst>(instruction) &&
                            !instruction.hasMetadata(kRowsMark);
    if (may_differ || instruction.mayHaveSideEffects()) continue;
    auto& alike = by_operands[{instruction.value_op_begin(), instruction.value_op_end()}];
    auto* const same =
        llvm::find_if(alike, [&](auto* other) { return instruction.isIdenticalTo(other); });
    same != alike.end() ? instruction.replaceAllUsesWith(*same) : alike.push_back(&instruction);
  }
}

// Masks share their logic, so some gain only together, and others only alone.
void simplify_masks(BasicBlock& turn) {
  constexpr size_t kMostMasks = 100;
  const std::vector<Rewriting> all = find_rewritings(turn);
  const auto cost = [&] { return cost_of(live_instructions(turn)); };
  const auto use_all = [&](Wire Rewriting::* which) {
    for (const Rewriting& each : all)
      each.use(each.*which);
    return cost();
  };
  const uint32_t together = use_all(&Rewriting::other);
  uint32_t least = use_all(&Rewriting::mask);
  for (const Rewriting& each : llvm::reverse(llvm::ArrayRef(all).take_back(kMostMasks))) {
    each.use(each.other);
    const uint32_t now = cost();
    if (now >= least) each.use(each.mask);
    least = std::min(least, now);
  }
  if (together < least) use_all(&Rewriting::other);
}

bool drop_dear_tests(llvm::Use& mask, IsDear is_dear) try {
  auto& user = *llvm::cast<llvm::Instruction>(mask.getUser());
  MaskLogic logic(*user.getParent());
  const Node coarse = logic.without_dear_tests(logic.read(mask), is_dear);
  mask.set(logic.write(coarse, user));
  return coarse != Decisions::kTrue;
} catch (const Decisions::TooLarge&) {
  return false;
}

void erase_dead_code(BasicBlock& block) {
  for (llvm::Instruction& instruction : llvm::make_early_inc_range(llvm::reverse(block))) {
    if (instruction.use_empty() && !instruction.mayHaveSideEffects() && !instruction.isTerminator())
      instruction.eraseFromParent();
  }
}

}  // namespace chunkwise::codegen
