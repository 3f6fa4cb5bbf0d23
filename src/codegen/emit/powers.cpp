// Squares and square roots that are written as powers. libm's pow is dear, and is not always the
// nearest double. But it is within 0.52 ulp of the true result, so where that lies within 0.47 ulp
// of a double, pow can give no other.
#include "base/optimisation.h"
#include "codegen/emit/emitters.h"

namespace chunkwise::codegen {
namespace {

constexpr double kMostUlps = 0.47;
// Beyond this and its reciprocal, pow's error grows and products may underflow.
constexpr double kGreatest = 0x1p100;

// x * x - near, with an error far below its ulp. `near` is within an ulp or two of the square.
Wire square_less(Flow& f, Wire x, Wire near) {
  constexpr int64_t kHighHalf = -(int64_t{1} << 27);
  const Wire high =
      f.CreateBitCast(f.CreateAnd(f.CreateBitCast(x, f.getInt64Ty()), kHighHalf), f.getDoubleTy());
  return f.CreateFAdd(f.CreateFSub(f.CreateFMul(high, high), near),
                      f.CreateFMul(f.CreateFSub(x, high), f.CreateFAdd(x, high)));
}

}  // namespace

Ref emit_power(Flow& f, Wire base, Wire exponent, Flow::Path by_libm) {
  const auto* literal = llvm::dyn_cast<llvm::ConstantFP>(exponent);
  const bool squares = literal != nullptr && literal->isExactlyValue(2);
  const bool roots = literal != nullptr && literal->isExactlyValue(0.5);
  if (!(squares || roots) || !CW_OPTIMISE("plain_powers")) return by_libm();
  const Wire result =
      squares ? f.CreateFMul(base, base) : f.CreateUnaryIntrinsic(llvm::Intrinsic::sqrt, base);
  const Wire error =
      squares ? square_less(f, base, result)
              : f.CreateFDiv(square_less(f, result, base), f.CreateFMul(result, f.number(-2)));
  const Wire moved = f.CreateFAdd(result, f.CreateFMul(error, f.number(0.5 / kMostUlps)));
  Wire is_usual = f.CreateFCmpOGT(result, f.number(1 / kGreatest));
  if (squares) is_usual = f.either(is_usual, f.CreateFCmpOEQ(base, f.number(0)));
  is_usual = f.both(is_usual, f.CreateFCmpOLT(result, f.number(kGreatest)));
  return f.choose(
      f.both(is_usual, f.CreateFCmpOEQ(moved, result)), [&] { return f.real(result); }, by_libm);
}

}  // namespace chunkwise::codegen
