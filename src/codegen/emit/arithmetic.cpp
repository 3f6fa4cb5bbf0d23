// Python's operators on numbers. An int that leaves 64 bits gives the record up.
#include <algorithm>

#include "base/probe.h"
#include "codegen/emit/compared_forms.h"
#include "codegen/emit/emitters.h"
#include "codegen/emit/times.h"
#include "machine/builtins.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

using llvm::Intrinsic::ID;

Ref checked(Flow& f, ID intrinsic, Wire left, Wire right) {
  const Wire pair = f.CreateBinaryIntrinsic(intrinsic, left, right);
  f.guard(f.CreateNot(f.CreateExtractValue(pair, 1)));
  return f.integer(f.CreateExtractValue(pair, 0));
}

Ref by_machine(Flow& f, const Name& name, Ref left, Ref right, Tags result) {
  return apply(f, operation(Op::kBinary, name), {left, right}, {result});
}

Ref divide_integers(Flow& f, Ref left, Ref right) {
  f.require(f.CreateIsNotNull(f.as_word(right)), Failure::kZeroDivisionError);
  const auto exact = [&](Ref value) {
    return f.in_range(f.as_word(value), -kExactInFloat, kExactInFloat);
  };
  return f.choose(
      f.both(exact(left), exact(right)),
      [&] { return f.real(f.CreateFDiv(f.as_double(left), f.as_double(right))); },
      [&] { return by_machine(f, "/", left, right, Tag::kFloat); }, Odds::kLikely);
}

Ref shift(Flow& f, const Name& name, Wire value, Wire count) {
  f.require(f.CreateICmpSGE(count, f.word(0)), Failure::kValueError);
  const Wire small = f.CreateICmpULT(count, f.word(63));
  if (name == Operation::kShiftRight)
    return f.integer(f.CreateAShr(value, f.CreateSelect(small, count, f.word(63))));
  f.guard(small);
  const Wire shifted = f.CreateShl(value, count);
  f.guard(f.CreateICmpEQ(f.CreateAShr(shifted, count), value));
  return f.integer(shifted);
}

Ref bitwise(Flow& f, const Name& name, Ref left, Ref right) {
  const auto opcode = name == Operation::kBitAnd  ? llvm::Instruction::And
                      : name == Operation::kBitOr ? llvm::Instruction::Or
                                                  : llvm::Instruction::Xor;
  const Wire bits = f.CreateBinOp(opcode, f.as_word(left), f.as_word(right));
  const Wire bools = f.both(f.has_tag(left, Tag::kBool), f.has_tag(right, Tag::kBool));
  return f.select(bools, f.boolean(bits), f.integer(bits));
}

Ref integer_binary(Flow& f, const Name& name, Ref left, Ref right) {
  const Wire a = f.as_word(left);
  const Wire b = f.as_word(right);
  if (name == Operation::kPlus) return checked(f, llvm::Intrinsic::sadd_with_overflow, a, b);
  if (name == Operation::kMinus) return checked(f, llvm::Intrinsic::ssub_with_overflow, a, b);
  if (name == Operation::kTimes) return checked(f, llvm::Intrinsic::smul_with_overflow, a, b);
  if (name == Operation::kDivide) return divide_integers(f, left, right);
  if (name == Operation::kShiftLeft || name == Operation::kShiftRight) return shift(f, name, a, b);
  if (name == Operation::kPower) {
    const std::optional<int64_t> exponent = literal_int(right);
    if (exponent == 2) return checked(f, llvm::Intrinsic::smul_with_overflow, a, a);
    return by_machine(f, name, left, right,
                      exponent >= 0 ? Tags(Tag::kInt) : Tag::kInt | Tag::kFloat);
  }
  if (name != Operation::kFloorDivide && name != Operation::kModulo)
    return bitwise(f, name, left, right);
  f.require(f.CreateIsNotNull(b), Failure::kZeroDivisionError);
  f.guard(f.usually(f.CreateICmpNE(b, f.word(-1)), f.CreateICmpNE(a, f.word(INT64_MIN))));
  return f.integer(name == Operation::kFloorDivide ? floor_quotient(f, a, b)
                                                   : floor_remainder(f, a, b));
}

Ref float_binary(Flow& f, const Name& name, Ref left, Ref right) {
  const Wire a = f.as_double(left);
  const Wire b = f.as_double(right);
  if (name == Operation::kPlus) return f.real(f.CreateFAdd(a, b));
  if (name == Operation::kMinus) return f.real(f.CreateFSub(a, b));
  if (name == Operation::kTimes) return f.real(f.CreateFMul(a, b));
  if (name == Operation::kPower) {
    const Wire power = f.call("math.pow", {a, b});
    return f.choose(
        f.is_finite(power), [&] { return f.real(power); },
        [&] { return by_machine(f, name, left, right, Tag::kFloat); }, Odds::kLikely);
  }
  if (!name.has(kDivides)) f.raise(Failure::kTypeError);
  f.require(f.CreateFCmpUNE(b, f.number(0)), Failure::kZeroDivisionError);
  if (name == Operation::kDivide) return f.real(f.CreateFDiv(a, b));
  return f.real(f.call(name == Operation::kModulo ? "float_modulo" : "float_floor_divide", {a, b}));
}

// Each operand is now of one family.
Ref narrowed_binary(Flow& f, const Name& name, Ref left, Ref right) {
  if (left->is(kIntegers) && right->is(kIntegers)) return integer_binary(f, name, left, right);
  if (left->is(kNumbers) && right->is(kNumbers) &&
      (left->is(Tag::kFloat) || right->is(Tag::kFloat))) {
    return float_binary(f, name, left, right);
  }
  if ((left->is(Tag::kNone) || right->is(Tag::kNone)) &&
      (left->tags() | right->tags()).within(kImmediates)) {
    f.raise(Failure::kTypeError);
  }
  if (name == Operation::kModulo && left->is(Tag::kStr) && right->is_spread(Tag::kTuple) &&
      std::ranges::none_of(right->items, [](Ref item) { return item->tags().has(kCompounds); })) {
    // Separate arguments can be remembered.
    Refs arguments = {left};
    arguments.insert(arguments.end(), right->items.begin(), right->items.end());
    return apply(f, operation(Op::kCallLibrary, kSpreadFormat), arguments, {Tag::kStr});
  }
  // The other operators of an IntFlag give members.
  const bool gives_number =
      name.has(kDivides) || among(name, {Operation::kPlus, Operation::kMinus, Operation::kTimes});
  if (gives_number && (left->tags() | right->tags()).within(kNumbers | Tag::kObject)) {
    if (const Ref value = emit_member_value(f, left))
      return emit_binary(f, name, f.expect(value, Tag::kInt), right);
    if (const Ref value = emit_member_value(f, right))
      return emit_binary(f, name, left, f.expect(value, Tag::kInt));
  }
  if (const Ref result = emit_time_binary(f, name, left, right)) return result;
  if (const Ref result = emit_decimal_binary(f, name, left, right)) return result;
  return apply(f, operation(Op::kBinary, name), {left, right});
}

// + - * or / of ints and floats. The machine has room for an int that leaves 64 bits.
Ref on_any_numbers(Flow& f, const Name& name, Ref left, Ref right, Flow::Path by_machine) {
  const auto on_ints = [&] {
    const auto is_short = [&](Ref value) {
      const int64_t most = name == Operation::kTimes ? INT32_MAX : kExactInFloat;
      return f.in_range(f.as_word(value), -most, most);
    };
    const auto inline_path = [&] {
      return integer_binary(f, name, f.narrow(left, Tag::kInt), f.narrow(right, Tag::kInt));
    };
    return f.choose(f.both(is_short(left), is_short(right)), inline_path, by_machine,
                    Odds::kLikely);
  };
  return f.choose(f.both(f.has_tag(left, Tag::kInt), f.has_tag(right, Tag::kInt)), on_ints, [&] {
    return float_binary(f, name, f.real(f.as_double(left)), f.real(f.as_double(right)));
  });
}

Ref split_for_arithmetic(Flow& f, Ref value, Ref other, llvm::function_ref<Ref(Ref)> path) {
  if (value->tags().count() > kMostTagsToSplit) return path(value);
  // Beside a float, every number becomes a float without a branch.
  if (other->is(Tag::kFloat)) return f.split(value, {kNumbers, Tag::kNone}, path);
  return f.split(value,
                 {kIntegers, Tag::kFloat, Tag::kNone, Tag::kTimestamp, Tag::kTimedelta, Tag::kDate,
                  Tag::kDecimal},
                 path);
}

// Whether the truncated remainder has the wrong sign for Python.
Wire needs_adjusting(Flow& f, Wire remainder, Wire divisor) {
  const auto* literal = llvm::dyn_cast<llvm::ConstantInt>(divisor);
  if (literal != nullptr && !literal->isNegative()) return f.CreateICmpSLT(remainder, f.word(0));
  return f.both(f.CreateIsNotNull(remainder),
                f.CreateICmpSLT(f.CreateXor(remainder, divisor), f.word(0)));
}

}  // namespace

Wire floor_quotient(Flow& f, Wire dividend, Wire divisor) {
  const Wire adjust = needs_adjusting(f, f.CreateSRem(dividend, divisor), divisor);
  return f.CreateSub(f.CreateSDiv(dividend, divisor), f.CreateZExt(adjust, f.getInt64Ty()));
}

Wire floor_remainder(Flow& f, Wire dividend, Wire divisor) {
  const Wire remainder = f.CreateSRem(dividend, divisor);
  return f.CreateAdd(remainder,
                     f.CreateSelect(needs_adjusting(f, remainder, divisor), divisor, f.word(0)));
}

Ref try_as_numbers(Flow& f, Ref left, Ref right, llvm::function_ref<Ref(Ref, Ref)> on_numbers,
                   Flow::Path otherwise) {
  constexpr Tags kUsual = Tag::kInt | Tag::kFloat;
  // A long loop must not become too long to optimise.
  constexpr size_t kMostBlocks = 600;
  if (std::max(left->tags().count(), right->tags().count()) <= kMostTagsToSplit ||
      !left->tags().has(kUsual) || !right->tags().has(kUsual) ||
      f.function().size() > kMostBlocks) {
    return nullptr;
  }
  CW_PROBE("codegen.likely_numbers");
  return f.choose(
      f.both(f.has_tag(left, kUsual), f.has_tag(right, kUsual)),
      [&] { return on_numbers(f.narrow(left, kUsual), f.narrow(right, kUsual)); }, otherwise,
      Odds::kLikely);
}

Ref emit_binary(Flow& f, const Name& name, Ref left, Ref right, bool in_place) {
  if (in_place && left->tags().has(kMutables)) {
    return f.split(left, {kMutables}, [&](Ref target) {
      if (target->is(kMutables)) return apply(f, operation(Op::kInPlace, name), {target, right});
      return emit_binary(f, name, target, right);
    });
  }
  if (const Ref both = name == Operation::kPlus ? emit_concatenation(f, left, right) : nullptr)
    return both;
  if (const Ref wide = emit_wide_binary(f, name, left, right)) return wide;
  if (among(name, {Operation::kPlus, Operation::kMinus, Operation::kTimes, Operation::kDivide})) {
    const auto in_general = [&] { return apply(f, operation(Op::kBinary, name), {left, right}); };
    const auto on_numbers = [&](Ref a, Ref b) { return on_any_numbers(f, name, a, b, in_general); };
    if (const Ref result = try_as_numbers(f, left, right, on_numbers, in_general)) return result;
  }
  return split_for_arithmetic(f, left, right, [&](Ref a) {
    return split_for_arithmetic(f, right, a, [&](Ref b) { return narrowed_binary(f, name, a, b); });
  });
}

Ref emit_unary(Flow& f, const Name& name, Ref value) {
  if (name.has(kTestsTruth)) {
    const Wire truth = emit_truth(f, value);
    Operand result = *f.boolean(name == Operation::kNot ? f.CreateNot(truth) : truth);
    result.tested = value->tested;
    result.tested_for = name == Operation::kNot ? (kAnyValue | Tag::kUnbound) - value->tested_for
                                                : value->tested_for;
    return f.keep(std::move(result));
  }
  if (const auto number = literal_int(value); name == Operation::kMinus && number > INT64_MIN) {
    return f.literal(Value::integer(-*number));
  }
  return f.split(value, {kIntegers, Tag::kFloat, Tag::kNone}, [&](Ref one) {
    if (one->is(Tag::kNone)) f.raise(Failure::kTypeError);
    if (one->is(Tag::kFloat) && name != Operation::kInvert)
      return name == Operation::kPlus ? one : f.real(f.CreateFNeg(one->payload));
    if (const Ref result = emit_decimal_unary(f, operation(Op::kUnary, name), one)) return result;
    if (!one->is(kIntegers)) return apply(f, operation(Op::kUnary, name), {one});
    if (name == Operation::kMinus)
      return checked(f, llvm::Intrinsic::ssub_with_overflow, f.word(0), f.as_word(one));
    return f.integer(name == Operation::kInvert ? f.CreateNot(f.as_word(one)) : f.as_word(one));
  });
}

}  // namespace chunkwise::codegen
