#include "codegen/emit/lanes.h"

#include <llvm/IR/IntrinsicInst.h>
#include <llvm/IR/PatternMatch.h>

#include "codegen/emit/masks.h"
#include "codegen/emit/texts.h"
#include "codegen/small_gathers.h"

namespace chunkwise::codegen {
namespace {

// Adding this to a whole double in [0, 2^52) puts its value in the low bits.
constexpr double kWholeShift = 0x1p52;

}  // namespace

Lanes::Lanes(Flow& f, VectorLoop loop, Paths& paths, Sources sources)
    : f_(f),
      loop_(loop),
      sources_(sources),
      paths_(paths),
      all_(f.CreateVectorSplat(kFilterLanes, f.getTrue())),
      none_(f.CreateVectorSplat(kFilterLanes, f.getFalse())),
      doubt_(none_) {
  if (sources.calls) find_needed_calls();
}

void Lanes::doubt_unless(llvm::Instruction& where, Wire holds) {
  // In a row that never gets here it may be poison.
  const Wire fails = f_.CreateNot(f_.CreateFreeze(holds));
  doubt_ = f_.either(doubt_, f_.both(paths_.of(where.getParent()).rows, fails));
}

Wire Lanes::widen(Wire value) {
  if (const auto known = widened_.find(value); known != widened_.end()) return known->second;
  if (value->getType()->getScalarSizeInBits() > 64) return nullptr;
  if (value->getType()->isPointerTy() || depth_ >= kMaxDepth) return nullptr;
  if (const Wire same = value->getType()->isStructTy() ? nullptr : invariant(value)) {
    const auto spread = [&] { return f_.CreateVectorSplat(kFilterLanes, same); };
    // LLVM hoists the others itself, or takes them from memory.
    return widened_[value] = same->getType()->isIntegerTy(1) ? before_loop(spread) : spread();
  }
  auto* instruction = llvm::dyn_cast<llvm::Instruction>(value);
  if (instruction == nullptr || !paths_.in_loop(instruction->getParent())) return nullptr;
  ++depth_;
  const Wire lanes = widen_instruction(*instruction);
  --depth_;
  return widened_[value] = lanes;
}

Wire Lanes::gather(llvm::Type* type, Wire array, Wire indexes, bool is_small) {
  llvm::CallInst* const lanes =
      f_.CreateMaskedGather(lanes_of(type), f_.CreateGEP(type, array, indexes),
                            llvm::Align(type->getScalarSizeInBits() / 8));
  if (is_small) lanes->setMetadata(kSmallTableMark, llvm::MDNode::get(f_.getContext(), {}));
  return lanes;
}

llvm::LoadInst* Lanes::load_rows(llvm::Type* type, Wire array) {
  llvm::LoadInst* const rows = f_.CreateAlignedLoad(
      lanes_of(type), f_.CreateGEP(type, array, loop_.first_row), llvm::Align(1));
  rows->setMetadata(kRowsMark, llvm::MDNode::get(f_.getContext(), {}));
  return rows;
}

Wire Lanes::widen_load(llvm::LoadInst& load) {
  llvm::Type* type = load.getType();
  const RowReads& reads = f_.reads;
  if (const auto column = reads.columns.find(&load); column != reads.columns.end()) {
    return load_rows(type, column->second);
  }
  if (const auto read = reads.entry_bytes.find(&load); read != reads.entry_bytes.end()) {
    const auto [table, column] = read->second;
    const Wire bytes = before_loop(
        [&] { return f_.at(f_.call("bytes_by_row", {f_.frame(), f_.word(column), table}), 0); });
    f_.reads.prepared.emplace_back(column, bytes);
    llvm::LoadInst* const rows = load_rows(type, bytes);
    rows->setMetadata(kDearMark, llvm::MDNode::get(f_.getContext(), {}));
    return rows;
  }
  if (const auto read = reads.gathers.find(&load); read != reads.gathers.end()) {
    const auto& [array, index] = read->second;
    const Wire indexes = widen(index);
    if (indexes == nullptr) return nullptr;
    return gather(type, array, indexes, load.hasMetadata(kSmallTableMark));
  }
  if (const auto steady = reads.steady.find(&load); steady != reads.steady.end()) {
    return f_.CreateVectorSplat(kFilterLanes,
                                f_.hoist([&] { return f_.load_word(f_.frame(), steady->second); }));
  }
  if (const auto threshold = reads.thresholds.find(&load);
      sources_.thresholds && threshold != reads.thresholds.end()) {
    return f_.CreateVectorSplat(
        kFilterLanes, f_.hoist([&] { return f_.load_word(f_.frame(), threshold->second); }));
  }
  return nullptr;
}

Wire Lanes::merge(llvm::PHINode& phi, llvm::function_ref<Wire(Wire)> lanes_for) {
  if (paths_.starts_inner_loop(phi.getParent()) || paths_.is_head(phi.getParent())) return nullptr;
  Wire merged = nullptr;
  for (unsigned i = 0; i < phi.getNumIncomingValues(); ++i) {
    const Reach edge = paths_.into(phi, i);
    if (edge.rows == nullptr) continue;
    const Wire lanes = lanes_for(phi.getIncomingValue(i));
    if (lanes == nullptr || (merged != nullptr && !edge.exact)) return nullptr;
    merged = merged == nullptr ? lanes : f_.CreateSelect(edge.rows, lanes, merged);
  }
  return merged;
}

// No CPU divides vectors of words. (a + 1/2) / b is at least 1 / 2b from any whole number, and
// below the limit two roundings move it by less than that. So b's reciprocal will do, which can be
// hoisted.
Wire Lanes::widen_division(llvm::Instruction& division, Wire dividend, Wire divisor) {
  const Wire limit = splat_word((int64_t{1} << 51) - 1024);
  doubt_unless(division, f_.both(f_.CreateICmpULT(dividend, limit),
                                 f_.CreateICmpULT(f_.CreateSub(divisor, splat_word(1)), limit)));
  const Wire shift = splat(kWholeShift);
  const Wire shift_bits = f_.CreateBitCast(shift, limit->getType());
  const auto to_double = [&](Wire words) {
    return f_.CreateFSub(f_.CreateBitCast(f_.CreateOr(words, shift_bits), shift->getType()), shift);
  };
  const Wire a = to_double(dividend);
  const Wire b = to_double(divisor);
  const Wire near = f_.CreateFMul(f_.CreateFAdd(a, splat(0.5)), f_.CreateFDiv(splat(1), b));
  Wire result = f_.CreateUnaryIntrinsic(llvm::Intrinsic::floor, near);
  if (division.getOpcode() == llvm::Instruction::SRem)
    result = f_.CreateFSub(a, f_.CreateFMul(result, b));
  return f_.CreateAnd(f_.CreateBitCast(f_.CreateFAdd(result, shift), limit->getType()),
                      splat_word((int64_t{1} << 52) - 1));
}

Wire Lanes::intern_entries(const TextRead& read) {
  return before_loop(
      [&] { return f_.at(f_.call("intern_entries", {f_.frame(), read.column}), 0); });
}

Wire Lanes::widen_codes(const TextRead& read) {
  intern_entries(read);
  return widen(read.code);
}

// Rows whose entries have no atom yet are in doubt.
Wire Lanes::widen_atoms(llvm::Instruction& user, const TextRead& read) {
  const Wire codes = widen(read.code);
  if (codes == nullptr) return nullptr;
  const Wire atoms = gather(f_.getInt64Ty(), intern_entries(read), codes, /*is_small=*/true);
  doubt_unless(user, f_.CreateIsNotNull(atoms));
  return atoms;
}

// A text field is compared with a constant by its code, and two fields by their atoms.
Wire Lanes::widen_text_equality(llvm::CmpInst& compare) {
  const std::optional<TextRead> left = as_text_read(compare.getOperand(0));
  const std::optional<TextRead> right = as_text_read(compare.getOperand(1));
  if (left && right && compare.isEquality()) {
    return f_.CreateICmp(compare.getPredicate(), widen_atoms(compare, *left),
                         widen_atoms(compare, *right));
  }
  for (const unsigned side : {0, 1}) {
    const std::optional<TextRead> read = as_text_read(compare.getOperand(side));
    auto* wanted = llvm::dyn_cast<llvm::Instruction>(compare.getOperand(1 - side));
    const auto tag = f_.reads.texts.find(wanted);
    if (!read || !compare.isEquality() || tag == f_.reads.texts.end()) continue;
    const auto [code, codes] = before_loop([&] {
      const Wire found = f_.call("find_code", {f_.frame(), read->column, tag->second, wanted});
      return std::pair(f_.CreateTrunc(f_.CreateExtractValue(found, 0), f_.getInt32Ty()),
                       f_.at(f_.CreateExtractValue(found, 1), 0));
    });
    f_.reads.prepared.emplace_back(column_of(*read), codes);
    const Wire same = f_.CreateICmpEQ(load_rows(f_.getInt32Ty(), codes),
                                      f_.CreateVectorSplat(kFilterLanes, code));
    return compare.getPredicate() == llvm::CmpInst::ICMP_EQ ? same : f_.CreateNot(same);
  }
  return nullptr;
}

Wire Lanes::widen_call(llvm::CallInst& call, llvm::ArrayRef<Wire> operands) {
  switch (const llvm::Intrinsic::ID id = call.getIntrinsicID()) {
    case llvm::Intrinsic::fabs:
    case llvm::Intrinsic::sqrt:
    case llvm::Intrinsic::floor:
    case llvm::Intrinsic::ceil:
    case llvm::Intrinsic::rint:
      return f_.CreateUnaryIntrinsic(id, operands[0]);
    case llvm::Intrinsic::abs:
      return f_.CreateBinaryIntrinsic(id, operands[0], f_.getFalse());
    case llvm::Intrinsic::sadd_with_overflow:
    case llvm::Intrinsic::ssub_with_overflow:
    case llvm::Intrinsic::smul_with_overflow:
      return f_.CreateBinaryIntrinsic(id, operands[0], operands[1]);
    default:
      return call_in_each_lane(call, operands);
  }
}

Wire Lanes::widen_instruction(llvm::Instruction& instruction) {
  if (auto* load = llvm::dyn_cast<llvm::LoadInst>(&instruction)) return widen_load(*load);
  if (auto* phi = llvm::dyn_cast<llvm::PHINode>(&instruction)) {
    return merge(*phi, [&](Wire value) { return widen(value); });
  }
  if (auto* compare = llvm::dyn_cast<llvm::ICmpInst>(&instruction)) {
    if (const Wire same = widen_text_equality(*compare)) return same;
  }
  auto* call = llvm::dyn_cast<llvm::CallInst>(&instruction);
  if (const std::optional<TextRead> read = as_text_read(&instruction))
    return sources_.texts ? widen_atoms(instruction, *read) : nullptr;
  llvm::SmallVector<Wire> operands;
  for (const Wire operand : call != nullptr ? call->args() : instruction.operands()) {
    operands.push_back(widen(operand));
    if (operands.back() != nullptr) continue;
    auto* compare = llvm::dyn_cast<llvm::FCmpInst>(&instruction);
    return compare != nullptr ? compare_by_bounds(*compare) : nullptr;
  }
  if (call != nullptr) return widen_call(*call, operands);
  if (const auto* compare = llvm::dyn_cast<llvm::CmpInst>(&instruction)) {
    // As in rounding a quotient down. A negative dividend is in doubt.
    using namespace llvm::PatternMatch;  // NOLINT(google-build-using-namespace)
    if (compare->getPredicate() == llvm::CmpInst::ICMP_SLT &&
        compare->getOperand(1) == f_.word(0) &&
        match(compare->getOperand(0), m_SRem(m_Value(), m_Value()))) {
      return none_;
    }
    return f_.CreateCmp(compare->getPredicate(), operands[0], operands[1]);
  }
  if (const auto* cast = llvm::dyn_cast<llvm::CastInst>(&instruction)) {
    return f_.CreateCast(cast->getOpcode(), operands[0], lanes_of(cast->getType()));
  }
  if (const auto* extract = llvm::dyn_cast<llvm::ExtractValueInst>(&instruction)) {
    return f_.CreateExtractValue(operands[0], extract->getIndices());
  }
  if (llvm::isa<llvm::FreezeInst>(instruction)) return f_.CreateFreeze(operands[0]);
  if (llvm::isa<llvm::SelectInst>(instruction))
    return f_.CreateSelect(operands[0], operands[1], operands[2]);
  // The emitter divides narrower numbers only by constants, which cannot trap.
  if (instruction.isIntDivRem() && instruction.getType()->isIntegerTy(64)) {
    return widen_division(instruction, operands[0], operands[1]);
  }
  if (!instruction.isBinaryOp() && !instruction.isUnaryOp()) return nullptr;
  return f_.CreateNAryOp(instruction.getOpcode(), operands);
}

}  // namespace chunkwise::codegen
