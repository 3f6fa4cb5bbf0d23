// Cheap bounds on floats that come from libm, so that the filter can decide a comparison such as
// "is this score below the threshold?" without calling exp or log.
//
// Rounding is monotonic, so adding or multiplying the ends needs no margin. An end that is not
// finite stays so through sums and products; any other use first puts such rows in doubt.
#include <llvm/IR/IntrinsicInst.h>

#include <cmath>
#include <numbers>

#include "base/optimisation.h"
#include "codegen/emit/lanes.h"
#include "codegen/machine/helpers.h"

namespace chunkwise::codegen {
namespace {

using Predicate = llvm::CmpInst::Predicate;

// The upper half of a double's bits, read as a number, is 2^20 * (1023 + e + m) for 2^e * (1 + m).
constexpr double kExponentUnit = 0x1p20;
constexpr double kExponentBias = 1023;
// For m in [0, 1], log2(1 + m) - m lies in [0, 0.08608].
constexpr double kLogGap = 0.0861;
// Covers the lower half of the bits, our own rounding, and libm's error many times over.
constexpr double kSlack = 1e-5;

}  // namespace

Lanes::Bounds Lanes::bounds(Wire value) {
  if (const Wire exact = widen(value)) return {exact, exact};
  if (const auto known = bounded_.find(value); known != bounded_.end()) return known->second;
  auto* instruction = llvm::dyn_cast<llvm::Instruction>(value);
  if (instruction == nullptr || depth_ >= kMaxDepth || !CW_OPTIMISE("bounds")) return {};
  ++depth_;
  const Bounds found = bound_instruction(*instruction);
  --depth_;
  return bounded_[value] = found.low != nullptr && found.high != nullptr ? found : Bounds();
}

Lanes::Bounds Lanes::finite_bounds(llvm::Instruction& user, unsigned operand) {
  const Wire value = user.getOperand(operand);
  const Bounds x = bounds(value);
  if (!x.is_point() && known_finite_.insert(value).second) {
    const Wire width = f_.CreateFSub(x.high, x.low);
    doubt_unless(*llvm::cast<llvm::Instruction>(value), f_.CreateFCmpOLT(width, splat(INFINITY)));
  }
  return x;
}

Lanes::Bounds Lanes::bound_logarithm(llvm::CallInst& call, Bounds x, double scale) {
  doubt_unless(call, f_.both(f_.CreateFCmpOGE(x.low, splat(1e-300)),
                             f_.CreateFCmpOLE(x.high, splat(1e300))));
  const auto estimate = [&](Wire value, double gap) {
    const Wire upper = f_.CreateLShr(f_.CreateBitCast(value, splat_word(0)->getType()), 32);
    const Wire narrow = f_.CreateTrunc(upper, upper->getType()->getWithNewBitWidth(32));
    const Wire scaled =
        f_.CreateFMul(f_.CreateSIToFP(narrow, value->getType()), splat(scale / kExponentUnit));
    return f_.CreateFAdd(scaled, splat(scale * (gap - kExponentBias)));
  };
  known_finite_.insert(&call);
  return {estimate(x.low, -kSlack), estimate(x.high, kLogGap + kSlack)};
}

Lanes::Bounds Lanes::bound_exponential(llvm::CallInst& call, Bounds x, double scale) {
  doubt_unless(call,
               f_.both(f_.CreateFCmpOGE(x.low, splat(-690)), f_.CreateFCmpOLE(x.high, splat(690))));
  const auto estimate = [&](Wire value, double gap) {
    const Wire upper = f_.CreateFAdd(f_.CreateFMul(value, splat(scale * kExponentUnit)),
                                     splat((kExponentBias + gap) * kExponentUnit));
    llvm::Type* words = splat_word(0)->getType();
    const Wire bits = f_.CreateZExt(f_.CreateFPToSI(upper, words->getWithNewBitWidth(32)), words);
    return f_.CreateBitCast(f_.CreateShl(bits, 32), value->getType());
  };
  known_finite_.insert(&call);
  return {estimate(x.low, -kLogGap - kSlack), estimate(x.high, kSlack)};
}

Lanes::Bounds Lanes::bound_call(llvm::CallInst& call) {
  llvm::StringRef name = call.getCalledFunction()->getName();
  name.consume_front(kHelperPrefix);
  if (!call.getType()->isDoubleTy() || !call.getArgOperand(0)->getType()->isDoubleTy()) return {};
  // These put rows in doubt unless their ends are within limits.
  const bool limits = name.starts_with("math.exp") || name.starts_with("math.log");
  const Bounds x = limits ? bounds(call.getArgOperand(0)) : finite_bounds(call, 0);
  if (x.low == nullptr) return {};
  if (name == "math.exp") return bound_exponential(call, x, std::numbers::log2e);
  if (name == "math.exp2") return bound_exponential(call, x, 1);
  if (name == "math.log") return bound_logarithm(call, x, std::numbers::ln2);
  if (name == "math.log2") return bound_logarithm(call, x, 1);
  if (name == "math.log10") return bound_logarithm(call, x, std::numbers::ln2 / std::numbers::ln10);
  if (name == "math.log1p") {
    return bound_logarithm(call, {f_.CreateFAdd(x.low, splat(1)), f_.CreateFAdd(x.high, splat(1))},
                           std::numbers::ln2);
  }
  if (call.getIntrinsicID() == llvm::Intrinsic::sqrt) {
    return {f_.CreateUnaryIntrinsic(llvm::Intrinsic::sqrt, x.low),
            f_.CreateUnaryIntrinsic(llvm::Intrinsic::sqrt, x.high)};
  }
  const bool squares = name == "math.pow" && call.getArgOperand(1) == f_.number(2);
  if (!squares && call.getIntrinsicID() != llvm::Intrinsic::fabs) return {};
  const auto greater = [&](Wire a, Wire b) {
    return f_.CreateSelect(f_.CreateFCmpOGT(a, b), a, b);
  };
  const Wire high = greater(f_.CreateFNeg(x.low), x.high);
  const Wire low = greater(greater(f_.CreateFNeg(x.high), x.low), splat(0));
  if (!squares) return {low, high};
  const auto square = [&](Wire side, double sign) {
    return f_.CreateFAdd(f_.CreateFMul(f_.CreateFMul(side, side), splat(1 + sign * 1e-12)),
                         splat(sign * 1e-300));
  };
  return {square(low, -1), square(high, 1)};
}

Lanes::Bounds Lanes::bound_product(llvm::Instruction& instruction) {
  Bounds a = bounds(instruction.getOperand(0));
  Bounds b = bounds(instruction.getOperand(1));
  const auto opcode = static_cast<llvm::Instruction::BinaryOps>(instruction.getOpcode());
  const bool divides = opcode == llvm::Instruction::FDiv;
  if (a.low == nullptr || b.low == nullptr) return {};
  if (!divides && a.is_point()) std::swap(a, b);
  const auto apply = [&](Wire x, Wire y) { return f_.CreateBinOp(opcode, x, y); };
  const auto if_negative = [&](Wire sign, Wire then, Wire otherwise) {
    const Wire bits = f_.CreateBitCast(sign, splat_word(0)->getType());
    return f_.CreateSelect(f_.CreateICmpSLT(bits, splat_word(0)), then, otherwise);
  };
  if (b.is_point()) {
    return {apply(if_negative(b.low, a.high, a.low), b.low),
            apply(if_negative(b.low, a.low, a.high), b.low)};
  }
  // Only a positive factor or divisor is worth the instructions.
  finite_bounds(instruction, 1);
  doubt_unless(instruction, f_.CreateFCmpOGT(b.low, splat(0)));
  if (divides) std::swap(b.low, b.high);
  return {apply(a.low, if_negative(a.low, b.high, b.low)),
          apply(a.high, if_negative(a.high, b.low, b.high))};
}

Lanes::Bounds Lanes::bound_instruction(llvm::Instruction& instruction) {
  if (auto* call = llvm::dyn_cast<llvm::CallInst>(&instruction)) return bound_call(*call);
  if (auto* phi = llvm::dyn_cast<llvm::PHINode>(&instruction)) {
    return {merge(*phi, [&](Wire value) { return bounds(value).low; }),
            merge(*phi, [&](Wire value) { return bounds(value).high; })};
  }
  const unsigned opcode = instruction.getOpcode();
  if (opcode == llvm::Instruction::FMul || opcode == llvm::Instruction::FDiv)
    return bound_product(instruction);
  const bool negates = opcode == llvm::Instruction::FNeg;
  if (!negates && opcode != llvm::Instruction::FAdd && opcode != llvm::Instruction::FSub) return {};
  const Bounds a = bounds(instruction.getOperand(0));
  const Bounds b = negates ? a : bounds(instruction.getOperand(1));
  if (a.low == nullptr || b.low == nullptr) return {};
  if (negates) return {f_.CreateFNeg(a.high), f_.CreateFNeg(a.low)};
  if (opcode == llvm::Instruction::FAdd)
    return {f_.CreateFAdd(a.low, b.low), f_.CreateFAdd(a.high, b.high)};
  return {f_.CreateFSub(a.low, b.high), f_.CreateFSub(a.high, b.low)};
}

Wire Lanes::compare_by_bounds(llvm::FCmpInst& compare) {
  if (const Wire holds = surely_compares(compare, true)) {
    const Wire fails = surely_compares(compare, false);
    doubt_unless(compare, fails == nullptr ? holds : f_.either(holds, fails));
    return holds;
  }
  if (bounds(compare.getOperand(0)).low == nullptr || bounds(compare.getOperand(1)).low == nullptr)
    return nullptr;
  const Bounds a = finite_bounds(compare, 0);
  const Bounds b = finite_bounds(compare, 1);
  const Wire less = f_.CreateFCmpOLT(a.high, b.low);
  const Wire greater = f_.CreateFCmpOGT(a.low, b.high);
  doubt_unless(compare, f_.either(less, greater));
  // A predicate's bits say which outcomes satisfy it.
  const auto accepts = [&](Predicate outcome) { return (compare.getPredicate() & outcome) != 0; };
  if (accepts(Predicate::FCMP_OLT) == accepts(Predicate::FCMP_OGT))
    return accepts(Predicate::FCMP_OLT) ? all_ : none_;
  return accepts(Predicate::FCMP_OLT) ? less : greater;
}

}  // namespace chunkwise::codegen
