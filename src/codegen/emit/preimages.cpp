// Decides a comparison such as "is this score below the threshold?" without computing the score. A
// score often ends in steps that only rise or fall, as 1 / (1 + exp(-z)) does. The range that it is
// to lie in is taken back through those steps once for a block, and each row only compares its z.
//
// Each step narrows the range by far more than its rounding, and libm's error, could move a value.
// Ends are finite or NaN, so a row inside them has a finite value at every step.
#include <cmath>

#include "base/optimisation.h"
#include "codegen/emit/lanes.h"
#include "codegen/machine/helpers.h"

namespace chunkwise::codegen {
namespace {

using llvm::Instruction;
using Predicate = llvm::CmpInst::Predicate;

constexpr double kHuge = 1e300;
constexpr double kTiny = 1e-300;
constexpr double kMargin = 1e-12;

// Emits arithmetic on a range's ends. A step that cannot be undone gives an end that is NaN.
class RangeWriter {
 public:
  using Range = Lanes::Range;

  explicit RangeWriter(Flow& f) : f_(f) {}

  Range negated(Range r) { return {f_.CreateFNeg(r.high), f_.CreateFNeg(r.low)}; }

  Range less(Range r, Wire addend) {
    return narrowed({f_.CreateFSub(r.low, addend), f_.CreateFSub(r.high, addend)});
  }

  // Of x, if x * factor or x / factor is to be in `r`.
  Range unscaled(Range r, Wire factor, bool divides) {
    r = by_sign(r, factor);
    const Wire size = usable_size(factor);
    const auto opcode = divides ? Instruction::FMul : Instruction::FDiv;
    return narrowed({f_.CreateBinOp(opcode, r.low, size), f_.CreateBinOp(opcode, r.high, size)});
  }

  // Only the positive x for which dividend / x is in `r`.
  Range divisors(Range r, Wire dividend) {
    r = by_sign(r, dividend);
    const Wire size = usable_size(dividend);
    return narrowed({if_positive(r.high, f_.CreateFDiv(size, r.high), NAN),
                     if_positive(r.low, f_.CreateFDiv(size, r.low), kHuge)});
  }

  Range exponents(Range r, double scale) {
    const auto log = [&](Wire x) {
      return f_.CreateFMul(f_.call("math.log", {x}), f_.number(1 / scale));
    };
    const Wire low = if_positive(r.low, log(r.low), -kHuge);
    return narrowed({low, if_positive(r.high, log(r.high), NAN)}, kMargin);
  }

  // Of x, if scale * log(x + offset) is to be in `r`.
  Range powers(Range r, double scale, double offset) {
    r = narrowed(r, kMargin);
    const auto exp = [&](Wire x) {
      return f_.call("math.exp", {f_.CreateFMul(x, f_.number(1 / scale))});
    };
    return less(narrowed({exp(r.low), exp(r.high)}), f_.number(offset));
  }

  // Infinite ends come in to finite ones, unless that would widen the range.
  Range narrowed(Range r, double least = kTiny) {
    const auto raised = [&](Wire low) {
      low = f_.CreateSelect(f_.CreateFCmpOLT(low, f_.number(-kHuge)), f_.number(-kHuge), low);
      const Wire margin = f_.CreateFMul(size_of(low), f_.number(kMargin));
      return f_.CreateFAdd(low, f_.CreateFAdd(margin, f_.number(least)));
    };
    return {raised(r.low), f_.CreateFNeg(raised(f_.CreateFNeg(r.high)))};
  }

 private:
  Wire size_of(Wire x) {
    return f_.CreateSelect(f_.CreateFCmpOLT(x, f_.number(0)), f_.CreateFNeg(x), x);
  }

  Wire usable_size(Wire x) {
    const Wire size = size_of(x);
    const Wire usable =
        f_.both(f_.CreateFCmpOGT(size, f_.number(kTiny)), f_.CreateFCmpOLT(size, f_.number(kHuge)));
    return f_.CreateSelect(usable, size, f_.number(NAN));
  }

  Range by_sign(Range r, Wire x) {
    const Wire negative = f_.CreateFCmpOLT(x, f_.number(0));
    const Range opposite = negated(r);
    return {f_.CreateSelect(negative, opposite.low, r.low),
            f_.CreateSelect(negative, opposite.high, r.high)};
  }

  // NaN counts as positive, and so stays NaN.
  Wire if_positive(Wire x, Wire then, double otherwise) {
    return f_.CreateSelect(f_.CreateFCmpUGT(x, f_.number(0)), then, f_.number(otherwise));
  }

  Flow& f_;
};

}  // namespace

Wire Lanes::invariant(Wire value, int depth) {
  auto* instruction = llvm::dyn_cast<Instruction>(value);
  if (instruction == nullptr || !paths_.in_loop(instruction->getParent())) return value;
  if (const auto threshold = f_.reads.thresholds.find(value);
      sources_.thresholds && threshold != f_.reads.thresholds.end()) {
    return f_.hoist([&] { return f_.load_word(f_.frame(), threshold->second); });
  }
  const bool computes =
      instruction->isBinaryOp() || instruction->isUnaryOp() || instruction->isCast();
  if (!computes || !value->getType()->isDoubleTy() || depth > 4) return nullptr;
  llvm::SmallVector<Wire> operands;
  for (const Wire operand : instruction->operands()) {
    if (operands.emplace_back(invariant(operand, depth + 1)) == nullptr) return nullptr;
  }
  Instruction* const copy = instruction->clone();
  for (unsigned i = 0; i < operands.size(); ++i)
    copy->setOperand(i, operands[i]);
  copy->insertBefore(loop_.preheader->getTerminator());
  return copy;
}

// Moves `value` one step back, and `range` with it. False if its last step cannot be undone.
bool Lanes::undo(Wire& value, Range& range) {
  auto* instruction = llvm::dyn_cast<Instruction>(value);
  if (instruction == nullptr || !paths_.in_loop(instruction->getParent())) return false;
  RangeWriter writer(f_);
  const auto to = [&](unsigned operand, Range moved) {
    value = instruction->getOperand(operand);
    range = moved;
    return true;
  };
  // As after a call of libm, whose rare results come by a path that is not followed.
  if (auto* phi = llvm::dyn_cast<llvm::PHINode>(instruction)) {
    const std::optional<unsigned> way = paths_.only_way_into(*phi);
    return way && to(*way, range);
  }
  if (auto* call = llvm::dyn_cast<llvm::CallInst>(instruction)) {
    llvm::StringRef name = call->getCalledFunction()->getName();
    name.consume_front(kHelperPrefix);
    if (name == "math.exp") return to(0, writer.exponents(range, 1));
    if (name == "math.exp2") return to(0, writer.exponents(range, std::log(2)));
    if (name == "math.log") return to(0, writer.powers(range, 1, 0));
    if (name == "math.log1p") return to(0, writer.powers(range, 1, 1));
    if (name == "math.log2") return to(0, writer.powers(range, 1 / std::log(2), 0));
    return name == "math.log10" && to(0, writer.powers(range, 1 / std::log(10), 0));
  }
  if (instruction->getOpcode() == Instruction::FNeg) return to(0, writer.negated(range));
  if (!instruction->isBinaryOp()) return false;
  for (const unsigned side : {0, 1}) {
    const Wire other = invariant(instruction->getOperand(1 - side));
    if (other == nullptr) continue;
    switch (instruction->getOpcode()) {
      case Instruction::FAdd:
        return to(side, writer.less(range, other));
      case Instruction::FSub:
        return to(side, side == 0 ? writer.less(range, f_.CreateFNeg(other))
                                  : writer.negated(writer.less(range, other)));
      case Instruction::FMul:
        return to(side, writer.unscaled(range, other, false));
      case Instruction::FDiv:
        return to(side,
                  side == 0 ? writer.unscaled(range, other, true) : writer.divisors(range, other));
      default:
        return false;
    }
  }
  return false;
}

Wire Lanes::surely_between(Wire value, Wire low, Wire high) {
  Range range = before_loop([&] { return RangeWriter(f_).narrowed({low, high}); });
  for (int step = 0; step < kMaxDepth && widen(value) == nullptr; ++step) {
    if (!CW_OPTIMISE("preimages") || !before_loop([&] { return undo(value, range); })) break;
  }
  for (const Wire end : {range.low, range.high}) {
    if (const auto* known = llvm::dyn_cast<llvm::ConstantFP>(end); known && known->isNaN())
      return none_;
  }
  const Bounds found = bounds(value);
  if (found.low == nullptr) return nullptr;
  const auto spread = [&](Wire end) { return f_.CreateVectorSplat(kFilterLanes, end); };
  return f_.both(f_.CreateFCmpOGE(found.low, spread(range.low)),
                 f_.CreateFCmpOLE(found.high, spread(range.high)));
}

// Null unless one side is the same in all rows.
Wire Lanes::surely_compares(llvm::FCmpInst& compare, bool outcome) {
  for (const unsigned side : {0, 1}) {
    const Wire limit = invariant(compare.getOperand(1 - side));
    if (limit == nullptr) continue;
    Wire value = compare.getOperand(side);
    Predicate predicate = side == 0 ? compare.getPredicate() : compare.getSwappedPredicate();
    if (!outcome) predicate = llvm::CmpInst::getInversePredicate(predicate);
    // A predicate's bits say which outcomes satisfy it.
    const bool below = (predicate & Predicate::FCMP_OLT) != 0;
    const bool above = (predicate & Predicate::FCMP_OGT) != 0;
    const auto* call = llvm::dyn_cast<llvm::CallInst>(value);
    if (call != nullptr && call->getIntrinsicID() == llvm::Intrinsic::fabs && below && !above &&
        limit == f_.number(INFINITY)) {
      return surely_between(call->getArgOperand(0), f_.number(-INFINITY), limit);
    }
    const Wire less = below ? surely_between(value, f_.number(-INFINITY), limit) : none_;
    const Wire greater = above ? surely_between(value, limit, f_.number(INFINITY)) : none_;
    return less == nullptr || greater == nullptr ? nullptr : f_.either(less, greater);
  }
  return nullptr;
}

Wire Lanes::surely(Wire condition, bool outcome, int depth) {
  auto* instruction = llvm::dyn_cast<Instruction>(condition);
  if (instruction != nullptr && paths_.in_loop(instruction->getParent()) && depth < 6 &&
      !widened_.contains(condition)) {
    const unsigned opcode = instruction->getOpcode();
    if (opcode == Instruction::Xor && instruction->getOperand(1) == f_.getTrue())
      return surely(instruction->getOperand(0), !outcome, depth + 1);
    if (opcode == Instruction::And || opcode == Instruction::Or) {
      const Wire left = surely(instruction->getOperand(0), outcome, depth + 1);
      const Wire right = surely(instruction->getOperand(1), outcome, depth + 1);
      return (opcode == Instruction::And) == outcome ? f_.both(left, right)
                                                     : f_.either(left, right);
    }
    auto* compare = llvm::dyn_cast<llvm::FCmpInst>(instruction);
    if (compare != nullptr && !(widen(compare->getOperand(0)) && widen(compare->getOperand(1)))) {
      if (const Wire rows = surely_compares(*compare, outcome)) return f_.CreateFreeze(rows);
    }
  }
  Wire holds = widen_at_any_cost(condition);
  if (holds == nullptr) return none_;
  // In a row that never gets here the condition may be poison.
  if (!llvm::isa<llvm::Constant>(holds)) holds = f_.CreateFreeze(holds);
  return outcome ? holds : f_.CreateNot(holds);
}

}  // namespace chunkwise::codegen
