// The math module, and the built-in functions of one number. Where libm's result is not finite,
// CPython decides whether it is an error.
#include <algorithm>
#include <numbers>

#include "codegen/emit/emitters.h"
#include "machine/helpers.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

namespace intrinsic = llvm::Intrinsic;

Ref finite_or_machine(Flow& f, Wire result, Wire usable, const Instruction& call,
                      const Refs& arguments) {
  return f.choose(
      usable, [&] { return f.real(result); },
      [&] { return apply(f, call, arguments, {Tag::kFloat}); }, Odds::kLikely);
}

// The int of a float that has been rounded, or is to be truncated.
Ref to_integer(Flow& f, Wire value) {
  if (!f.handlers.empty()) f.require(f.CreateFCmpORD(value, value), Failure::kValueError);
  f.guard(f.CreateFCmpOLT(f.CreateUnaryIntrinsic(intrinsic::fabs, value), f.number(0x1p63)));
  return f.integer(f.CreateFPToSI(value, f.getInt64Ty()));
}

Ref of_integer(Flow& f, const Name& name, Ref value) {
  const Wire word = f.as_word(value);
  if (among(name, {Operation::kInt, Operation::kRound, Operation::kMathFloor, Operation::kMathCeil,
                   Operation::kMathTrunc})) {
    return f.integer(word);
  }
  if (name != Operation::kAbs) return nullptr;
  f.guard(f.CreateICmpNE(word, f.word(INT64_MIN)));
  return f.integer(f.CreateBinaryIntrinsic(intrinsic::abs, word, f.getTrue()));
}

Ref of_one(Flow& f, const Instruction& call, Ref value) {
  const Name& name = call.name;
  if (const Ref result = value->is(kIntegers) ? of_integer(f, name, value) : nullptr) return result;
  const Wire x = f.as_double(value);
  const auto unary = [&](intrinsic::ID id) { return f.CreateUnaryIntrinsic(id, x); };
  if (name == Operation::kFloat) return f.real(x);
  if (name == Operation::kAbs || name == Operation::kMathFabs)
    return f.real(unary(intrinsic::fabs));
  if (name == Operation::kInt || name == Operation::kMathTrunc) return to_integer(f, x);
  if (name == Operation::kRound) return to_integer(f, unary(intrinsic::rint));
  if (name == Operation::kMathFloor) return to_integer(f, unary(intrinsic::floor));
  if (name == Operation::kMathCeil) return to_integer(f, unary(intrinsic::ceil));
  if (name == Operation::kMathIsnan) return f.boolean(f.CreateFCmpUNO(x, x));
  if (name == Operation::kMathIsfinite) return f.boolean(f.is_finite(x));
  if (name == Operation::kMathIsinf)
    return f.boolean(f.both(f.CreateFCmpORD(x, x), f.CreateNot(f.is_finite(x))));
  if (name == Operation::kMathRadians)
    return f.real(f.CreateFMul(x, f.number(std::numbers::pi / 180)));
  if (name == Operation::kMathDegrees)
    return f.real(f.CreateFMul(x, f.number(180 / std::numbers::pi)));
  if (name == Operation::kMathSqrt) {
    f.require(f.CreateFCmpUGE(x, f.number(0)), Failure::kValueError);
    return f.real(unary(intrinsic::sqrt));
  }
  const Helper* helper = name.text().starts_with("math.") ? find_helper(name) : nullptr;
  if (helper == nullptr || helper->signature != "dd") return apply(f, call, {value});
  const Wire result = f.call(name, {x});
  return finite_or_machine(f, result, f.is_finite(result), call, {value});
}

Ref of_two(Flow& f, const Instruction& call, Ref first, Ref second) {
  const Name& name = call.name;
  const Wire x = f.as_double(first);
  const Wire y = f.as_double(second);
  if (name == Operation::kMathCopysign) {
    f.guard(f.CreateFCmpORD(y, y));  // LLVM may give a NaN either sign.
    return f.real(f.CreateBinaryIntrinsic(intrinsic::copysign, x, y));
  }
  if (name == Operation::kMathLog) {
    const Wire divisor = f.call(name, {y});
    const Wire result = f.CreateFDiv(f.call(name, {x}), divisor);
    return finite_or_machine(f, result, f.both(f.is_finite(result), f.is_finite(divisor)), call,
                             {first, second});
  }
  if (name == Operation::kRound && first->is(Tag::kFloat) && second->is(Tag::kInt)) {
    const Wire result = f.call("round_to_digits", {x, second->payload});
    return finite_or_machine(f, result, f.is_finite(result), call, {first, second});
  }
  const Helper* helper = name.text().starts_with("math.") ? find_helper(name) : nullptr;
  if (helper == nullptr || helper->signature != "ddd") return apply(f, call, {first, second});
  const Wire result = f.call(name, {x, y});
  return finite_or_machine(f, result, f.is_finite(result), call, {first, second});
}

}  // namespace

Ref emit_math(Flow& f, const Instruction& call, const Refs& arguments) {
  const auto is_numeric = [](Ref value) {
    return value->tags().has(kNumbers) && value->is(kNumbers | Tag::kNone);
  };
  const bool known =
      call.name.text().starts_with("math.") ||
      among(call.name, {Operation::kInt, Operation::kFloat, Operation::kAbs, Operation::kRound});
  if (!known || arguments.empty() || arguments.size() > 2 ||
      !std::ranges::all_of(arguments, is_numeric)) {
    return nullptr;
  }
  if (arguments.size() == 2 && !arguments[1]->is(kNumbers)) return nullptr;
  f.require(f.has_tag(arguments[0], kNumbers), Failure::kTypeError);
  const auto emit = [&](Ref first) {
    return arguments.size() == 1 ? of_one(f, call, first) : of_two(f, call, first, arguments[1]);
  };
  const Ref first = f.narrow(arguments[0], kNumbers);
  // Those of libm take any number as a float.
  return find_helper(call.name) != nullptr ? emit(first) : f.split(first, {kIntegers}, emit);
}

}  // namespace chunkwise::codegen
