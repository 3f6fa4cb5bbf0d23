// The common operations on Decimals that fit a word (base/decimal_word.h). Each has a short way
// that holds for usual values, and leaves the others to the machine.
#include <algorithm>
#include <cmath>

#include "base/decimal_word.h"
#include "codegen/emit/emitters.h"
#include "machine/decimal_context.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

// The number of a spread tuple that stands for a quotient, until it is rounded or compared.
constexpr int64_t kQuotient = 2;

const std::map<std::string_view, Rounding> kToInteger = {{"builtins.int", kRoundDown},
                                                         {"builtins.round", kRoundHalfEven},
                                                         {"math.trunc", kRoundDown},
                                                         {"math.floor", kRoundFloor},
                                                         {"math.ceil", kRoundCeiling}};

bool is_quotient(Ref value) {
  return value->is_spread(Tag::kTuple) && value->spread->number == kQuotient;
}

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

Wire exponent(Flow& f, Wire word) {
  return f.CreateAShr(f.CreateShl(word, 56), 57);
}

Wire scale_byte_for(Flow& f, Wire exponent) {
  return scale_byte(f, f.CreateOr(f.CreateShl(exponent, 1), 1));
}

// The power of ten that divides a coefficient with this scale, or NaN.
Wire divisor_for(Flow& f, Wire byte) {
  const Wire divisors = f.hoist([&] { return f.at(f.frame(), offsetof(Frame, decimal_divisors)); });
  const Wire place = scale_byte(f, f.CreateAdd(byte, f.word(kDivisorTurn)));
  return f.gather(f.getDoubleTy(), divisors, place, /*is_small=*/true);
}

// Products are made in doubles, which a vector can multiply. One up to this is exact, and the
// vector loops can divide it. Any other gives one, and is not right.
ShortResult exact_product(Flow& f, Wire whole, Wire factor) {
  constexpr double kMostProduct = 2e15;
  const Wire product = f.CreateFMul(f.CreateSIToFP(whole, f.getDoubleTy()), factor);
  const Wire right = f.CreateFCmpOLE(f.CreateUnaryIntrinsic(llvm::Intrinsic::fabs, product),
                                     f.number(kMostProduct));
  return {f.CreateFPToSI(f.CreateSelect(right, product, f.number(1)), f.getInt64Ty()), right};
}

// The coefficients of two words, at the lower of their exponents.
struct Aligned {
  Wire left;
  Wire right;
  Wire exponent;
  Wire holds;
};

// `a` counts as divided by ten to the power of `places`.
Aligned align(Flow& f, Wire a, Wire b, Wire places = nullptr) {
  const Wire first = places != nullptr ? f.CreateSub(exponent(f, a), places) : exponent(f, a);
  const Wire second = exponent(f, b);
  const Wire lower = f.CreateSelect(f.CreateICmpSLT(first, second), first, second);
  const auto scaled = [&](Wire word, Wire from) {
    const Wire byte = scale_byte_for(f, f.CreateSub(lower, from));
    return exact_product(f, coefficient(f, word), divisor_for(f, byte));
  };
  const ShortResult left = scaled(a, first);
  const ShortResult right = scaled(b, second);
  return {left.word, right.word, lower,
          f.both(is_short(f, f.CreateAnd(a, b)), f.both(left.right, right.right))};
}

Wire size_of(Flow& f, Wire whole) {
  return f.CreateBinaryIntrinsic(llvm::Intrinsic::abs, whole, f.getFalse());
}

// A negative zero is not short.
ShortResult signed_result(Flow& f, Wire size, Wire negative, Wire exponent, Wire right) {
  const Wire whole = f.CreateSelect(negative, f.CreateNeg(size), size);
  right = f.both(right, f.CreateNot(f.both(negative, f.CreateIsNull(size))));
  return {join(f, whole, scale_byte_for(f, exponent)), f.both(right, has_room(f, whole))};
}

ShortResult add_alike(Flow& f, Wire a, Wire b, bool adds) {
  const Wire step = f.CreateSub(b, scale_byte(f, b));
  const Wire result = adds ? f.CreateAdd(a, step) : f.CreateSub(a, step);
  const Wire alike = f.both(is_short(f, a), f.CreateICmpEQ(scale_byte(f, a), scale_byte(f, b)));
  return {result, f.both(alike, has_room(f, coefficient(f, result)))};
}

ShortResult add_unlike(Flow& f, Wire a, Wire b, bool adds) {
  const Aligned both = align(f, a, b);
  const Wire sum = adds ? f.CreateAdd(both.left, both.right) : f.CreateSub(both.left, both.right);
  return {join(f, sum, scale_byte_for(f, both.exponent)), f.both(both.holds, has_room(f, sum))};
}

ShortResult multiply(Flow& f, Wire a, Wire b) {
  const ShortResult product =
      exact_product(f, coefficient(f, a), f.CreateSIToFP(coefficient(f, b), f.getDoubleTy()));
  const Wire sum = f.CreateAdd(exponent(f, a), exponent(f, b));
  const Wire right = f.both(f.both(product.right, is_short(f, f.CreateAnd(a, b))),
                            f.in_range(sum, -kMaxDecimalExponent, kMaxDecimalExponent));
  return signed_result(f, size_of(f, product.word), f.CreateIsNeg(f.CreateXor(a, b)), sum, right);
}

// The sizes of a quotient and a remainder. A divisor of zero counts as one.
std::pair<Wire, Wire> divide_sizes(Flow& f, Wire dividend, Wire divisor) {
  const Wire safe = f.CreateSelect(f.CreateIsNull(divisor), f.word(1), size_of(f, divisor));
  return {f.CreateSDiv(size_of(f, dividend), safe), f.CreateSRem(size_of(f, dividend), safe)};
}

ShortResult divide_whole(Flow& f, Wire a, Wire b, bool gives_remainder) {
  const Aligned both = align(f, a, b);
  const auto [quotient, rest] = divide_sizes(f, both.left, both.right);
  const Wire right = f.both(both.holds, f.CreateIsNotNull(both.right));
  if (gives_remainder) return signed_result(f, rest, f.CreateIsNeg(a), both.exponent, right);
  return signed_result(f, quotient, f.CreateIsNeg(f.CreateXor(a, b)), f.word(0), right);
}

// The size of dividend / divisor, rounded to a whole number.
Wire rounded_size(Flow& f, Wire dividend, Wire divisor, Wire negative, Wire rounding) {
  const auto [kept, rest] = divide_sizes(f, dividend, divisor);
  const Wire twice = f.CreateShl(rest, 1);
  const Wire unit = size_of(f, divisor);
  Wire which = f.CreateMul(f.CreateAnd(kept, 1), f.word(kRoundsOdd));
  for (const auto& [holds, weight] : {std::pair(f.CreateIsNotNull(rest), 1),
                                      {f.CreateICmpSGE(twice, unit), 1},
                                      {f.CreateICmpSGT(twice, unit), 1},
                                      {negative, kRoundsNegative}}) {
    which = f.CreateAdd(which, f.CreateSelect(holds, f.word(weight), f.word(0)));
  }
  return f.CreateAdd(kept, f.CreateAnd(f.CreateLShr(rounding, which), 1));
}

// The Rounding that a str or None names, or kFailedWord. The name must never change.
Wire rounding_for(Flow& f, Ref name) {
  return f.hoist([&] {
    const Wire tag = name->unchecked_tag != nullptr ? name->unchecked_tag : name->tag;
    return f.call("decimal_rounding", {f.frame(), tag, f.as_word(name)});
  });
}

struct Rounded {
  Wire size;
  Wire negative;
  Wire holds;
};

// A Decimal or a quotient, as a multiple of the power of ten in the word `unit`. Python first
// rounds a quotient to the context's digits, but 17 of them cannot carry one this short across a
// half or a whole.
Rounded round_to(Flow& f, Ref number, Wire unit, Wire rounding) {
  const bool divides = is_quotient(number);
  const Wire a = word_of(f, divides ? number->items[0] : number);
  const Wire b = divides ? word_of(f, number->items[1]) : f.word(decimal_word(1, 0));
  const Aligned both = align(f, a, b, exponent(f, unit));
  const Wire negative = f.CreateIsNeg(f.CreateXor(a, b));
  Wire holds = f.both(f.both(both.holds, is_short(f, unit)), f.CreateIsNotNeg(rounding));
  if (divides) {
    holds = f.both(holds, f.both(f.CreateIsNotNull(both.right), has_room(f, f.word(0))));
    holds = f.both(holds, f.CreateIsNotNeg(rounding_for(f, f.none())));
  }
  return {rounded_size(f, both.left, both.right, negative, rounding), negative, holds};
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
    if (decimal) value = f.CreateFDiv(value, divisor_for(f, scale_byte(f, number->payload)));
    return f.CreateSelect(f.in_range(whole, -kMaxDistinctCoefficient, kMaxDistinctCoefficient),
                          value, f.number(NAN));
  });
}

Ref emit_decimal_binary(Flow& f, const Name& name, Ref left, Ref right) {
  if (!is_decimal_pair(left, right) ||
      !among(name, {Operation::kPlus, Operation::kMinus, Operation::kTimes, Operation::kFloorDivide,
                    Operation::kModulo}) ||
      (left->invariant && right->invariant)) {
    return nullptr;
  }
  const Wire a = word_of(f, left);
  const Wire b = word_of(f, right);
  const auto finish = [&](ShortResult result) {
    return or_machine(f, result, operation(Op::kBinary, name), {left, right});
  };
  if (name == Operation::kTimes) return finish(multiply(f, a, b));
  if (name == Operation::kFloorDivide || name == Operation::kModulo)
    return finish(divide_whole(f, a, b, name == Operation::kModulo));
  const ShortResult alike = add_alike(f, a, b, name == Operation::kPlus);
  return f.choose(
      alike.right, [&] { return f.make({Tag::kDecimal}, alike.word); },
      [&] { return finish(add_unlike(f, a, b, name == Operation::kPlus)); }, Odds::kLikely);
}

Ref put_off_quotient(Flow& f, std::span<const Instruction> run, const Liveness& liveness,
                     const Refs& arguments) {
  const Register made = run[0].result;
  if (run[0].op != Op::kBinary || run[0].name != Operation::kDivide || made == kNoRegister ||
      !is_decimal_pair(arguments[0], arguments[1]) || !liveness.is_read_once(made)) {
    return nullptr;
  }
  for (const Instruction& next : run.subspan(1)) {
    const bool reads = std::ranges::count(next.arguments, made) > 0;
    const bool only_fetches = next.op == Op::kConstant || next.op == Op::kLoad ||
                              (next.op == Op::kCallLibrary && next.name == Operation::kDecimal);
    if (only_fetches && !reads && next.result != made) continue;
    const bool rounds = next.op == Op::kCallMethod
                            ? next.name == Operation::kQuantize
                            : next.op == Op::kCallLibrary && kToInteger.contains(next.name);
    // What is fetched meanwhile may raise too, and must not be caught first.
    const bool orders = next.op == Op::kCompare && next.name.has(kOrders);
    if (!(rounds || orders) || !reads || next.arguments[0] != made || !f.handlers.empty())
      return nullptr;
    return f.aggregate({Tag::kTuple, kQuotient}, arguments);
  }
  return nullptr;
}

// Two decimals of up to 15 digits never have one nearest double. So if some cents have this one,
// they are its shortest text, which has at least one place.
Ref emit_decimal_of_float(Flow& f, const Instruction& to_text, Ref number) {
  const auto nearest = [&](double scale) {
    const Wire scaled = f.CreateFMul(number->payload, f.number(scale));
    return f.CreateUnaryIntrinsic(llvm::Intrinsic::rint, scaled);
  };
  const auto is_exact = [&](Wire whole, double scale) {
    return f.CreateFCmpOEQ(f.CreateFDiv(whole, f.number(scale)), number->payload);
  };
  const Wire cents = nearest(100);
  const Wire size = f.CreateUnaryIntrinsic(llvm::Intrinsic::fabs, cents);
  const Wire is_usual =
      f.both(f.both(is_exact(cents, 100), f.CreateFCmpOLT(size, f.number(1e15))),
             f.CreateICmpNE(f.as_word(number), f.word(std::bit_cast<int64_t>(-0.0))));
  const auto by_cents = [&] {
    const Wire tenths = nearest(10);
    const Wire has_one_place = is_exact(tenths, 10);
    const Wire digits =
        f.CreateFPToSI(f.CreateSelect(has_one_place, tenths, cents), f.getInt64Ty());
    const Wire scale =
        f.CreateSelect(has_one_place, f.word(decimal_word(0, -1)), f.word(decimal_word(0, -2)));
    return f.make({Tag::kDecimal}, join(f, digits, scale));
  };
  const auto by_text = [&] {
    const Ref text = emit_library_call(f, to_text, {number});
    f.site = subsite(f.site, 1);
    return emit_library_call(f, operation(Op::kCallLibrary, "decimal.Decimal"), {text});
  };
  return f.choose(is_usual, by_cents, by_text, Odds::kLikely);
}

Ref emit_decimal_rounding(Flow& f, const Instruction& call, const Refs& arguments) {
  const Ref number = arguments.empty() ? f.none() : arguments[0];
  if (!is_quotient(number) && (!number->is(Tag::kDecimal) || number->invariant)) return nullptr;
  const auto by_machine = [&] {
    Refs all = arguments;
    if (is_quotient(number)) all[0] = emit_binary(f, "/", number->items[0], number->items[1]);
    return all;
  };
  const size_t positional = arguments.size() - call.keywords.size();
  const auto way = kToInteger.find(call.name);
  if (way != kToInteger.end() && arguments.size() == 1 && positional == 1) {
    const Rounded whole = round_to(f, number, f.word(decimal_word(1, 0)), f.word(way->second));
    return f.choose(
        whole.holds,
        [&] {
          return f.integer(f.CreateSelect(whole.negative, f.CreateNeg(whole.size), whole.size));
        },
        [&] { return apply(f, call, by_machine(), {Tag::kInt}); }, Odds::kLikely);
  }

  Wire unit = nullptr;
  Ref name = f.none();
  if (call.name == Operation::kRound && arguments.size() == 2 && positional == 2) {
    const std::optional<int64_t> places = literal_int(arguments[1]);
    if (places >= 0 && places <= kMaxDecimalExponent)
      unit = f.word(decimal_word(1, static_cast<int>(-*places)));
  } else if (call.name == Operation::kQuantize && positional >= 2 && arguments.size() <= 3 &&
             arguments[1]->is(Tag::kDecimal) &&
             (call.keywords.empty() || call.keywords[0] == "rounding")) {
    unit = arguments[1]->payload;
    if (arguments.size() == 3) name = arguments[2];
  }
  if (unit == nullptr || !name->invariant || name->spread)
    return is_quotient(number) ? apply(f, call, by_machine()) : nullptr;
  const Rounded rounded = round_to(f, number, unit, rounding_for(f, name));
  const ShortResult result =
      signed_result(f, rounded.size, rounded.negative, exponent(f, unit), rounded.holds);
  return f.choose(
      result.right, [&] { return f.make({Tag::kDecimal}, result.word); },
      [&] { return apply(f, call, by_machine(), {Tag::kDecimal}); }, Odds::kLikely);
}

// In doubles the quotient is right to 15 digits, so only a near tie needs the real one.
Ref emit_quotient_order(Flow& f, const Name& name, Ref left, Ref right) {
  if (!is_quotient(left)) return nullptr;
  const auto exactly = [&] {
    return emit_compare(f, name, emit_binary(f, "/", left->items[0], left->items[1]), right);
  };
  if (!right->is(Tag::kFloat) && !right->is(Tag::kDecimal) && !right->is(kIntegers))
    return exactly();
  const auto size = [&](Wire real) { return f.CreateUnaryIntrinsic(llvm::Intrinsic::fabs, real); };
  const Wire dividend = decimal_as_double(f, left->items[0]);
  const Wire quotient = f.CreateFDiv(dividend, decimal_as_double(f, left->items[1]));
  const Wire other = right->is(Tag::kFloat) ? right->payload : decimal_as_double(f, right);
  // This is false of a NaN, and of the infinity that a divisor of zero gives.
  const Wire apart = f.CreateFCmpOGT(size(f.CreateFSub(quotient, other)),
                                     f.CreateFMul(size(quotient), f.number(1e-12)));
  const Wire is_usual = f.both(has_room(f, f.word(0)), f.CreateIsNotNeg(rounding_for(f, f.none())));
  const auto by_doubles = [&] {
    return f.boolean(among(name, {Operation::kLess, Operation::kLessOrEqual})
                         ? f.CreateFCmpOLT(quotient, other)
                         : f.CreateFCmpOGT(quotient, other));
  };
  return f.choose(f.both(apart, is_usual), by_doubles, exactly, Odds::kLikely);
}

// Rounding a Decimal keeps its order, so only a tie with a float says nothing.
Wire emit_decimal_order(Flow& f, llvm::CmpInst::Predicate predicate, Ref left, Ref right,
                        Flow::Path otherwise) {
  const bool with_float = (left->is(Tag::kDecimal) && right->is(Tag::kFloat)) ||
                          (left->is(Tag::kFloat) && right->is(Tag::kDecimal));
  if (!with_float && !is_decimal_pair(left, right)) return nullptr;
  const Wire a = left->is(Tag::kFloat) ? left->payload : decimal_as_double(f, left);
  const Wire b = right->is(Tag::kFloat) ? right->payload : decimal_as_double(f, right);
  const Wire decide =
      with_float ? f.both(f.CreateFCmpONE(a, b), f.CreateIsNotNeg(rounding_for(f, f.none())))
                 : f.CreateFCmpORD(a, b);
  const auto by_doubles = [&] { return f.boolean(f.CreateFCmp(predicate, a, b)); };
  return f.choose(decide, by_doubles, otherwise, Odds::kLikely)->payload;
}

Ref emit_decimal_unary(Flow& f, const Instruction& operation, Ref value) {
  if (!value->is(Tag::kDecimal)) return nullptr;
  const Wire word = value->payload;
  const auto by_machine = [&](Tag tag) { return apply(f, operation, {value}, {tag}); };
  if (operation.name == Operation::kTruth) {
    return f.choose(
        is_short(f, word), [&] { return f.boolean(f.CreateIsNotNull(coefficient(f, word))); },
        [&] { return by_machine(Tag::kBool); }, Odds::kLikely);
  }
  if (operation.name == Operation::kFloat) {
    const Wire real = decimal_as_double(f, value);
    return f.choose(
        f.CreateFCmpORD(real, real), [&] { return f.real(real); },
        [&] { return by_machine(Tag::kFloat); }, Odds::kLikely);
  }
  const bool negates = among(operation.name, {Operation::kMinus, Operation::kCopyNegate});
  if (!negates && !among(operation.name, {Operation::kAbs, Operation::kCopyAbs})) return nullptr;
  const Wire given = coefficient(f, word);
  const Wire result = negates ? f.CreateNeg(given)
                              : f.CreateBinaryIntrinsic(llvm::Intrinsic::abs, given, f.getFalse());
  Wire right = f.both(is_short(f, word), has_room(f, result));
  // That gives a negative zero, which has no word.
  if (operation.name == Operation::kCopyNegate) right = f.both(right, f.CreateIsNotNull(given));
  return or_machine(f, {join(f, result, scale_byte(f, word)), right}, operation, {value});
}

}  // namespace chunkwise::codegen
