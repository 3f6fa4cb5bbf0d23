// Ints beyond 64 bits, as hashing makes them: `(x * 0x9E3779B97F4A7C15 & MASK) >> 63`. They are
// spread over three words, which hold any product of two numbers of 95 bits.
#include <llvm/ADT/StringExtras.h>

#include "codegen/emit/built.h"
#include "codegen/emit/emitters.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

constexpr Tags kAnyInt = Tag::kInt | Tag::kBigInt;
constexpr int kWords = parts_of(BuiltForm::kWideInt);
constexpr unsigned kBits = 64 * kWords;
// A product with a literal from here up is expected to leave 64 bits.
constexpr unsigned kWideFactorBits = 41;
constexpr size_t kMostLiteralDigits = 50;

std::optional<llvm::APInt> literal_of(Ref value) {
  if (const auto small = literal_int(value)) return llvm::APInt(kBits, *small, true);
  const std::string_view text = value->constant.text();
  if (value->constant.kind() != Kind::kBigInt || text.size() > kMostLiteralDigits)
    return std::nullopt;
  return llvm::APInt(kBits, llvm::StringRef(text), 10);
}

Wire fits(Flow& f, Wire wide, unsigned bits) {
  return f.CreateICmpEQ(f.CreateSExt(f.CreateTrunc(wide, f.getIntNTy(bits)), wide->getType()),
                        wide);
}

Wire word_at(Flow& f, Wire wide, int place) {
  return f.CreateTrunc(f.CreateAShr(wide, uint64_t{64} * place), f.getInt64Ty());
}

Wire widened(Flow& f, Ref value) {
  llvm::Type* const type = f.getIntNTy(kBits);
  if (const auto literal = literal_of(value)) return f.getInt(*literal);
  if (value->is(Tag::kInt)) return f.CreateSExt(value->payload, type);
  const Refs parts = value->spread ? value->items : opened(f, value, BuiltForm::kWideInt)->items;
  Wire wide = f.getIntN(kBits, 0);
  for (int i = 0; i < kWords; ++i)
    wide = f.CreateOr(wide, f.CreateShl(f.CreateZExt(parts[i]->payload, type), uint64_t{64} * i));
  if (value->is(Tag::kBigInt)) return wide;
  return f.CreateSelect(f.has_tag(value, Tag::kInt), f.CreateSExt(value->payload, type), wide);
}

Ref narrowed(Flow& f, Wire wide) {
  if (const auto* known = llvm::dyn_cast<llvm::ConstantInt>(wide)) {
    const llvm::APInt& number = known->getValue();
    return f.literal(number.isSignedIntN(64)
                         ? Value::integer(number.getSExtValue())
                         : Value::of_text(Kind::kBigInt, llvm::toString(number, 10, true)));
  }
  const Wire tag = f.CreateSelect(fits(f, wide, 64), f.word(Tag::kInt), f.word(Tag::kBigInt));
  Operand operand = *f.make({kAnyInt}, tag, word_at(f, wide, 0));
  operand.spread = Spread{Tag::kBigInt, static_cast<int64_t>(BuiltForm::kWideInt)};
  for (int i = 0; i < kWords; ++i)
    operand.items.push_back(f.integer(word_at(f, wide, i)));
  return f.keep(std::move(operand));
}

// One that may be of any length is left to the machine.
bool can_widen(Ref value) {
  if (!value->is(kAnyInt)) return false;
  if (value->is(Tag::kInt) || value->spread) return true;
  return value->constant.bound() ? literal_of(value).has_value()
                                 : value->is(Tag::kBigInt) && value->invariant;
}

bool is_likely_wide(const Name& name, Ref left, Ref right) {
  if (!left->is(Tag::kInt) || !right->is(Tag::kInt)) return true;
  const auto is_large = [](Ref factor) {
    const auto literal = literal_of(factor);
    return literal && literal->getSignificantBits() > kWideFactorBits;
  };
  if (name == Operation::kTimes) return is_large(left) || is_large(right);
  if (name == Operation::kShiftLeft && literal_int(right) >= 63) return true;
  // Such as 2**32, which then counts as a literal.
  return literal_int(left) && literal_int(right) >= 0 &&
         (name == Operation::kShiftLeft || (name == Operation::kPower && literal_int(left) == 2));
}

Ref shifted(Flow& f, const Name& name, Wire wide, unsigned count) {
  if (name == Operation::kShiftRight) return narrowed(f, f.CreateAShr(wide, count));
  f.guard(fits(f, wide, kBits - count));
  return narrowed(f, f.CreateShl(wide, count));
}

Ref masked(Flow& f, Wire wide, const llvm::APInt& mask) {
  const Wire bits = f.CreateAnd(wide, f.getInt(mask));
  const bool is_small = mask.isIntN(63) && !llvm::isa<llvm::Constant>(bits);
  return is_small ? f.integer(word_at(f, bits, 0)) : narrowed(f, bits);
}

Ref remainder(Flow& f, Wire wide, Ref divisor) {
  f.require(f.CreateIsNotNull(divisor->payload), Failure::kZeroDivisionError);
  return f.integer(f.call("wide_remainder", {word_at(f, wide, 0), word_at(f, wide, 1),
                                             word_at(f, wide, 2), divisor->payload}));
}

}  // namespace

Ref emit_wide_binary(Flow& f, const Name& name, Ref left, Ref right) {
  if (!can_widen(left) || !can_widen(right) || !is_likely_wide(name, left, right)) {
    return nullptr;
  }
  const std::optional<llvm::APInt> literal = literal_of(right);
  const bool is_count = literal && literal->ult(kBits - 8);
  const bool is_power = literal && literal->isPowerOf2();
  if (is_count && (name == Operation::kShiftLeft || name == Operation::kShiftRight))
    return shifted(f, name, widened(f, left), literal->getZExtValue());
  if (is_count && name == Operation::kPower && literal_int(left) == 2)
    return shifted(f, "<<", f.getIntN(kBits, 1), literal->getZExtValue());
  if (is_power && name == Operation::kFloorDivide)
    return shifted(f, ">>", widened(f, left), literal->logBase2());
  if (is_power && name == Operation::kModulo) return masked(f, widened(f, left), *literal - 1);
  if (literal && name == Operation::kBitAnd) return masked(f, widened(f, left), *literal);
  if (name == Operation::kModulo && right->is(Tag::kInt))
    return remainder(f, widened(f, left), right);

  static const std::map<std::string_view, std::pair<llvm::Instruction::BinaryOps, unsigned>>
      kOperators = {
          {"+", {llvm::Instruction::Add, kBits - 1}}, {"-", {llvm::Instruction::Sub, kBits - 1}},
          {"*", {llvm::Instruction::Mul, kBits / 2}}, {"&", {llvm::Instruction::And, kBits}},
          {"|", {llvm::Instruction::Or, kBits}},      {"^", {llvm::Instruction::Xor, kBits}}};
  const auto found = kOperators.find(name);
  if (found == kOperators.end()) return nullptr;
  const auto [opcode, most_bits] = found->second;
  const Wire a = widened(f, left);
  const Wire b = widened(f, right);
  if (most_bits < kBits) f.guard(f.both(fits(f, a, most_bits), fits(f, b, most_bits)));
  return narrowed(f, f.CreateBinOp(opcode, a, b));
}

}  // namespace chunkwise::codegen
