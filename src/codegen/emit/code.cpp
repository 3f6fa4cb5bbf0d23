#include "codegen/emit/code.h"

#include <llvm/IR/MDBuilder.h>
#include <llvm/IR/Module.h>
#include <llvm/IR/PatternMatch.h>

#include "base/error.h"
#include "codegen/emit/unsupported.h"
#include "machine/helpers.h"

namespace chunkwise::codegen {
namespace {

constexpr size_t kMaxBlocks = 6000;
constexpr const char* kUsualMark = "usual";

llvm::Type* type_of_letter(llvm::LLVMContext& context, char letter) {
  llvm::Type* word = llvm::Type::getInt64Ty(context);
  if (letter == 'c') return llvm::StructType::get(word, word);
  return letter == 'd' ? llvm::Type::getDoubleTy(context) : word;
}

llvm::Function* declare(llvm::Module& module, const Helper& helper) {
  const std::string name = std::string(kHelperPrefix).append(helper.name);
  if (llvm::Function* known = module.getFunction(name)) return known;
  std::vector<llvm::Type*> types;
  for (const char letter : helper.signature)
    types.push_back(type_of_letter(module.getContext(), letter));
  auto* type = llvm::FunctionType::get(types[0], llvm::ArrayRef(types).drop_front(), false);
  auto* function = llvm::Function::Create(type, llvm::Function::ExternalLinkage, name, module);
  function->setDoesNotThrow();
  function->setWillReturn();
  function->addFnAttr(llvm::Attribute::NonLazyBind);
  if (helper.effects == Effects::kNone) function->setDoesNotAccessMemory();
  if (helper.effects == Effects::kReads) function->setOnlyReadsMemory();
  return function;
}

}  // namespace

Code::Code(llvm::Module& module, const char* name) : IRBuilder(module.getContext()) {
  auto* type = llvm::FunctionType::get(getInt64Ty(), {getPtrTy(), getInt64Ty()}, false);
  function_ = llvm::Function::Create(type, llvm::Function::ExternalLinkage, name, module);
  function_->setDoesNotThrow();
  SetInsertPoint(new_block());
  scratch_ = CreateAlloca(getInt64Ty(), word(2));
  report_on_failure(function_->getArg(1));
}

llvm::BasicBlock* Code::new_block() {
  if (++blocks_ > kMaxBlocks) throw Unsupported("the loop is too long");
  return llvm::BasicBlock::Create(getContext(), "", function_);
}

llvm::BasicBlock* Code::next_block() {
  llvm::BasicBlock* next = new_block();
  CreateBr(next);
  SetInsertPoint(next);
  return next;
}

void Code::branch(Wire condition, llvm::BasicBlock* then, llvm::BasicBlock* otherwise, Odds odds) {
  llvm::MDBuilder weights(getContext());
  llvm::BranchInst* branch = CreateCondBr(condition, then, otherwise);
  if (odds == Odds::kEven) return;
  branch->setMetadata(llvm::LLVMContext::MD_prof, odds == Odds::kLikely
                                                      ? weights.createBranchWeights(2000, 1)
                                                      : weights.createBranchWeights(1, 2000));
}

Wire Code::both(Wire left, Wire right) {
  if (llvm::isa<llvm::Constant>(left)) std::swap(left, right);
  const auto* constant = llvm::dyn_cast<llvm::Constant>(right);
  if (constant != nullptr && constant->isAllOnesValue()) return left;
  return constant != nullptr && constant->isNullValue() ? right : CreateAnd(left, right);
}

Wire Code::either(Wire left, Wire right) {
  // A vector comparison can take a mask for nothing, so a chain of `and` is the cheaper form.
  using llvm::PatternMatch::m_Not, llvm::PatternMatch::m_Value, llvm::PatternMatch::match;
  if (Wire a = nullptr, b = nullptr; left->getType()->isVectorTy() &&
                                     match(left, m_Not(m_Value(a))) &&
                                     match(right, m_Not(m_Value(b)))) {
    return CreateNot(both(a, b));
  }
  if (llvm::isa<llvm::Constant>(left)) std::swap(left, right);
  const auto* constant = llvm::dyn_cast<llvm::Constant>(right);
  if (constant != nullptr && constant->isNullValue()) return left;
  return constant != nullptr && constant->isAllOnesValue() ? right : CreateOr(left, right);
}

Wire Code::usually(Wire usual, Wire otherwise) {
  if (llvm::isa<llvm::Constant>(usual) || llvm::isa<llvm::Constant>(otherwise))
    return either(usual, otherwise);
  llvm::Instruction* const condition = Insert(llvm::BinaryOperator::CreateOr(usual, otherwise));
  condition->setMetadata(kUsualMark, llvm::MDNode::get(getContext(), {}));
  return condition;
}

Wire Code::usual_part(Wire condition) {
  auto* const instruction = llvm::dyn_cast<llvm::Instruction>(condition);
  return instruction != nullptr && instruction->hasMetadata(kUsualMark) ? instruction->getOperand(0)
                                                                        : condition;
}

Wire Code::in_range(Wire value, int64_t low, int64_t high) {
  return CreateICmpULE(CreateSub(value, word(low)), getInt64(static_cast<uint64_t>(high) - low));
}

Wire Code::is_among(Wire position, uint64_t bits) {
  return CreateIsNotNull(CreateAnd(CreateLShr(getInt64(bits), position), 1));
}

Wire Code::is_finite(Wire value) {
  return CreateFCmpOLT(CreateUnaryIntrinsic(llvm::Intrinsic::fabs, value),
                       llvm::ConstantFP::getInfinity(getDoubleTy()));
}

Wire Code::stir_word(Wire state, Wire word) {
  const Wire product = CreateMul(CreateAdd(state, word), getInt64(kHashMultiplier));
  return CreateXor(product, CreateLShr(product, kHashFold));
}

Wire Code::hash_of(llvm::ArrayRef<Wire> words) {
  Wire state = word(0);
  for (const Wire next : words)
    state = stir_word(state, next);
  return CreateMul(state, getInt64(kHashMultiplier));
}

Wire Code::at(Wire address, size_t offset) {
  if (address->getType()->isIntegerTy()) address = CreateIntToPtr(address, getPtrTy());
  return offset == 0 ? address : CreatePtrAdd(address, getInt64(offset));
}

Wire Code::element(Wire address, Wire index, size_t size) {
  return CreateGEP(llvm::ArrayType::get(getInt8Ty(), size), at(address, 0), index);
}

Wire Code::scratch(size_t cells) {
  const uint64_t words = llvm::cast<llvm::ConstantInt>(scratch_->getArraySize())->getZExtValue();
  if (cells > 1024) throw Unsupported("a call or a literal has too many items");
  scratch_->setOperand(0, getInt64(std::max<uint64_t>(words, 2 * cells)));
  return scratch_;
}

Wire Code::call(std::string_view name, std::initializer_list<Wire> arguments) {
  const Helper* helper = find_helper(name);
  CW_CHECK(helper != nullptr && helper->signature.size() == 1 + arguments.size());
  if (line.line != 0 && arguments.size() > 0 && *arguments.begin() == frame() &&
      helper->effects == Effects::kWrites)
    store(getInt64(std::bit_cast<uint64_t>(line)), frame(), offsetof(Frame, line));
  llvm::SmallVector<Wire> wires(arguments);
  for (Wire& wire : wires) {
    if (wire->getType()->isPointerTy()) wire = CreatePtrToInt(wire, getInt64Ty());
  }
  return CreateCall(declare(*function_->getParent(), *helper), wires);
}

Wire Code::call_checked(std::string_view helper, std::initializer_list<Wire> arguments) {
  const Wire result = call(helper, arguments);
  guard(CreateICmpNE(result, word(kFailedWord)));
  return result;
}

void Code::give_up() {
  CreateBr(failure_);
  throw DeadEnd();
}

void Code::guard(Wire condition) {
  if (condition == getTrue()) return;
  if (condition == getFalse()) give_up();
  llvm::BasicBlock* next = new_block();
  branch(condition, next, failure_, Odds::kLikely);
  SetInsertPoint(next);
}

void Code::report_on_failure(Wire position) {
  const InsertPointGuard restore(*this);
  failure_ = new_block();
  SetInsertPoint(failure_);
  CreateRet(CreateNot(position));
}

void Code::end_prologue() {
  prologue_ = GetInsertBlock();
  next_block();
}

}  // namespace chunkwise::codegen
