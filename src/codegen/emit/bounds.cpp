// Cheap bounds on floats that come from libm, so that the filter can decide a comparison such as
// "is this score below the threshold?" without calling exp or log. Even loose bounds show that a
// call cannot fail, so it is not made for a row that a later test drops.
//
// Rounding is monotonic, so adding or multiplying the ends needs no margin. An end that is not
// finite stays so through sums and products; any other use first puts such rows in doubt.
#include <llvm/IR/IntrinsicInst.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/probe.h"
#include "codegen/emit/lanes.h"
#include "machine/helpers.h"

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

// For any argument from `first` to `last`, libm's result is from `least` to `most`.
struct Enclosure {
  llvm::StringLiteral name;
  double first;
  double last;
  double least;
  double most;
};

constexpr double kHuge = 1e300;
constexpr Enclosure kEnclosures[] = {
    {"math.acos", -1, 1, -0.01, 3.15},         {"math.acosh", 1, kHuge, -0.01, 700},
    {"math.asin", -1, 1, -1.58, 1.58},         {"math.asinh", -kHuge, kHuge, -700, 700},
    {"math.atan", -kHuge, kHuge, -1.58, 1.58}, {"math.atan2", -kHuge, kHuge, -3.15, 3.15},
    {"math.atanh", -0.99999, 0.99999, -7, 7},  {"math.cbrt", -1e90, 1e90, -2e30, 2e30},
    {"math.cosh", -200, 200, 0.99, 1e87},      {"math.erf", -kHuge, kHuge, -1.01, 1.01},
    {"math.erfc", -kHuge, kHuge, -0.01, 2.01}, {"math.expm1", -kHuge, 200, -1.01, 1e87},
    {"math.sinh", -200, 200, -1e87, 1e87},     {"math.tan", -1e9, 1e9, -1e20, 1e20},
    {"math.tanh", -kHuge, kHuge, -1.01, 1.01}};

}  // namespace

Lanes::Bounds Lanes::bounds(Wire value) {
  if (const Wire exact = widen(value)) return {exact, exact};
  if (const auto known = bounded_.find(value); known != bounded_.end()) return known->second;
  auto* instruction = llvm::dyn_cast<llvm::Instruction>(value);
  if (instruction == nullptr || depth_ >= kMaxDepth) return {};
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

void Lanes::doubt_outside(llvm::CallInst& call, Bounds x, double first, double last) {
  doubt_unless(
      call, f_.both(f_.CreateFCmpOGE(x.low, splat(first)), f_.CreateFCmpOLE(x.high, splat(last))));
}

Lanes::Bounds Lanes::bound_logarithm(llvm::CallInst& call, Bounds x, double scale) {
  doubt_outside(call, x, 1e-300, kHuge);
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
  doubt_outside(call, x, -690, 690);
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

// A parabola through each half wave, once corrected, is within 0.0011 of the sine. Its slope is at
// most one, so the argument's width adds no more than itself.
Lanes::Bounds Lanes::bound_wave(llvm::CallInst& call, Bounds x, double phase) {
  doubt_outside(call, x, -1e9, 1e9);
  const auto size = [&](Wire v) { return f_.CreateUnaryIntrinsic(llvm::Intrinsic::fabs, v); };
  const auto line = [&](Wire v, double slope, double start) {
    return f_.CreateFAdd(f_.CreateFMul(v, splat(slope)), splat(start));
  };
  const Wire turns = line(x.low, 0.5 * std::numbers::inv_pi, phase);
  const Wire part = f_.CreateFSub(turns, f_.CreateUnaryIntrinsic(llvm::Intrinsic::rint, turns));
  const Wire rough = f_.CreateFMul(part, line(size(part), -16, 8));
  const Wire near = f_.CreateFMul(rough, line(size(rough), 0.225, 0.775));
  const Wire error = f_.CreateFAdd(f_.CreateFSub(x.high, x.low), splat(0.0012));
  known_finite_.insert(&call);
  return {f_.CreateFSub(near, error), f_.CreateFAdd(near, error)};
}

// As exp(y * log(x)), for a positive x and a y that is known exactly.
Lanes::Bounds Lanes::bound_power(llvm::CallInst& call, Bounds x) {
  const Wire y = widen(call.getArgOperand(1));
  if (y == nullptr) return {};
  const Bounds log = bound_logarithm(call, x, std::numbers::ln2);
  const Wire falls = f_.CreateFCmpOLT(y, splat(0));
  return bound_exponential(call,
                           {f_.CreateFMul(y, f_.CreateSelect(falls, log.high, log.low)),
                            f_.CreateFMul(y, f_.CreateSelect(falls, log.low, log.high))},
                           std::numbers::log2e);
}

// These bounds leave many comparisons in doubt, so a loop that can make the call does that.
Lanes::Bounds Lanes::bound_loosely(llvm::CallInst& call, llvm::StringRef name, Bounds x) {
  const auto* const listed = std::ranges::find(kEnclosures, name, &Enclosure::name);
  const bool is_wave = name == "math.sin" || name == "math.cos";
  if (sources_.calls || (listed == std::end(kEnclosures) && !is_wave && name != "math.pow")) {
    return {};
  }
  CW_PROBE("codegen.late_math");
  if (is_wave) return bound_wave(call, x, name == "math.cos" ? 0.25 : 0);
  if (name == "math.pow") return bound_power(call, x);
  for (const Wire argument : call.args()) {
    const Bounds given = bounds(argument);
    if (given.low == nullptr) return {};
    doubt_outside(call, given, listed->first, listed->last);
  }
  known_finite_.insert(&call);
  return {splat(listed->least), splat(listed->most)};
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
  if (!squares && call.getIntrinsicID() != llvm::Intrinsic::fabs)
    return bound_loosely(call, name, x);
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
  return {greater(square(low, -1), splat(0)), square(high, 1)};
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
  // Only a divisor that is positive, or a factor that is not negative, is worth the instructions.
  finite_bounds(instruction, 1);
  doubt_unless(instruction,
               f_.CreateFCmp(divides ? Predicate::FCMP_OGT : Predicate::FCMP_OGE, b.low, splat(0)));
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
