// The common operations on Decimals that fit a word (base/decimal_word.h). Each has a short way
// that holds for usual values, and leaves the others to the machine.
#include <cmath>

#include "base/decimal_word.h"
#include "codegen/emit/emitters.h"

namespace chunkwise::codegen {
namespace {

bool is_decimal_pair(Ref left, Ref right) {
  const auto fits = [](Ref value) { return value->is(Tag::kDecimal) || value->is(kIntegers); };
  return fits(left) && fits(right) && (left->is(Tag::kDecimal) || right->is(Tag::kDecimal));
}

Wire once_if_invariant(Flow& f, Ref value, llvm::function_ref<Wire()> emit) {
  return value->invariant ? f.hoist(emit) : emit();
}

Wire is_short(Flow& f, Wire word) {
  return f.CreateIsNotNull(f.CreateAnd(word, 1));
}
Wire coefficient(Flow& f, Wire word) {
  return f.CreateAShr(word, kDecimalScaleBits);
}
Wire scale_byte(Flow& f, Wire word) {
  return f.CreateAnd(word, UINT8_MAX);
}

Wire join(Flow& f, Wire coefficient, Wire scale_byte) {
  return f.CreateOr(f.CreateShl(coefficient, kDecimalScaleBits), scale_byte);
}

// Of a Decimal or an int. It is even if the value is not short.
Wire word_of(Flow& f, Ref number) {
  if (number->is(Tag::kDecimal)) return number->payload;
  return once_if_invariant(f, number, [&] {
    const Wire value = f.as_word(number);
    return f.CreateSelect(f.in_range(value, -kMaxCoefficient, kMaxCoefficient),
                          join(f, value, f.word(decimal_word(0, 0))), f.word(0));
  });
}

// Whether the job's context leaves a result with this coefficient as it is.
Wire has_room(Flow& f, Wire coefficient) {
  f.manifest.computes_decimals = true;
  const Wire room = f.hoist([&] { return f.load_word(f.frame(), offsetof(Frame, decimal_room)); });
  return f.CreateICmpULT(f.CreateAdd(coefficient, f.word(kMaxCoefficient)), room);
}

struct ShortResult {
  Wire word = nullptr;
  Wire right = nullptr;  // Whether it is.
};

ShortResult add_or_subtract(Flow& f, Wire a, Wire b, bool adds) {
  const Wire step = f.CreateSub(b, scale_byte(f, b));
  const Wire result = adds ? f.CreateAdd(a, step) : f.CreateSub(a, step);
  const Wire alike = f.both(is_short(f, a), f.CreateICmpEQ(scale_byte(f, a), scale_byte(f, b)));
  return {result, f.both(alike, has_room(f, coefficient(f, result)))};
}

ShortResult multiply(Flow& f, Wire a, Wire b) {
  const Wire pair = f.CreateBinaryIntrinsic(llvm::Intrinsic::smul_with_overflow, coefficient(f, a),
                                            coefficient(f, b));
  const Wire product = f.CreateExtractValue(pair, 0);
  const auto signed_byte = [&](Wire word) { return f.CreateAShr(f.CreateShl(word, 56), 56); };
  const Wire scale = f.CreateSub(f.CreateAdd(signed_byte(a), signed_byte(b)), f.word(1));
  const Wire negative_zero = f.both(f.CreateIsNull(product), f.CreateIsNeg(f.CreateXor(a, b)));
  Wire right = f.CreateNot(f.either(f.CreateExtractValue(pair, 1), negative_zero));
  right = f.both(right, f.both(is_short(f, f.CreateAnd(a, b)), has_room(f, product)));
  right =
      f.both(right, f.in_range(scale, 1 - 2 * kMaxDecimalExponent, 1 + 2 * kMaxDecimalExponent));
  return {join(f, product, scale_byte(f, scale)), right};
}

Ref or_machine(Flow& f, ShortResult result, const Instruction& operation, const Refs& arguments) {
  return f.choose(
      result.right, [&] { return f.make({Tag::kDecimal}, result.word); },
      [&] { return apply(f, operation, arguments, {Tag::kDecimal}); }, Odds::kLikely);
}

}  // namespace

Wire decimal_as_double(Flow& f, Ref number) {
  return once_if_invariant(f, number, [&] {
    const bool decimal = number->is(Tag::kDecimal);
    const Wire whole = decimal ? coefficient(f, number->payload) : f.as_word(number);
    Wire value = f.CreateSIToFP(whole, f.getDoubleTy());
    if (decimal) {
      const Wire divisors =
          f.hoist([&] { return f.at(f.frame(), offsetof(Frame, decimal_divisors)); });
      const Wire byte = scale_byte(f, number->payload);
      const Wire divisor = f.CreateLoad(f.getDoubleTy(), f.element(divisors, byte, sizeof(double)));
      f.reads.gathers[divisor] = {divisors, byte};
      value = f.CreateFDiv(value, divisor);
    }
    return f.CreateSelect(f.in_range(whole, -kMaxDistinctCoefficient, kMaxDistinctCoefficient),
                          value, f.number(NAN));
  });
}

Ref emit_decimal_binary(Flow& f, std::string_view name, Ref left, Ref right) {
  if (!is_decimal_pair(left, right) || !among(name, {"+", "-", "*"}) ||
      (left->invariant && right->invariant)) {
    return nullptr;
  }
  const Wire a = word_of(f, left);
  const Wire b = word_of(f, right);
  return or_machine(f, name == "*" ? multiply(f, a, b) : add_or_subtract(f, a, b, name == "+"),
                    operation(Op::kBinary, name), {left, right});
}

Wire emit_decimal_order(Flow& f, llvm::CmpInst::Predicate predicate, Ref left, Ref right,
                        Flow::Path otherwise) {
  if (!is_decimal_pair(left, right)) return nullptr;
  const Wire a = decimal_as_double(f, left);
  const Wire b = decimal_as_double(f, right);
  const auto by_doubles = [&] { return f.boolean(f.CreateFCmp(predicate, a, b)); };
  return f.choose(f.CreateFCmpORD(a, b), by_doubles, otherwise, Odds::kLikely)->payload;
}

Ref emit_decimal_unary(Flow& f, const Instruction& operation, Ref value) {
  if (!value->is(Tag::kDecimal)) return nullptr;
  const Wire word = value->payload;
  const auto by_machine = [&](Tag tag) { return apply(f, operation, {value}, {tag}); };
  if (operation.name == "bool") {
    return f.choose(
        is_short(f, word), [&] { return f.boolean(f.CreateIsNotNull(coefficient(f, word))); },
        [&] { return by_machine(Tag::kBool); }, Odds::kLikely);
  }
  if (operation.name == "builtins.float") {
    const Wire real = decimal_as_double(f, value);
    return f.choose(
        f.CreateFCmpORD(real, real), [&] { return f.real(real); },
        [&] { return by_machine(Tag::kFloat); }, Odds::kLikely);
  }
  if (!among(operation.name, {"-", "builtins.abs"})) return nullptr;
  const Wire given = coefficient(f, word);
  const Wire result = operation.name == "-"
                          ? f.CreateNeg(given)
                          : f.CreateBinaryIntrinsic(llvm::Intrinsic::abs, given, f.getFalse());
  const Wire right = f.both(is_short(f, word), has_room(f, result));
  return or_machine(f, {join(f, result, scale_byte(f, word)), right}, operation, {value});
}

}  // namespace chunkwise::codegen
