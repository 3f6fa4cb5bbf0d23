#include "codegen/emit/texts.h"

#include <llvm/IR/Dominators.h>
#include <llvm/IR/Module.h>

#include <algorithm>

#include "codegen/emit/text_uses.h"

namespace chunkwise::codegen {
namespace {

constexpr const char* kPlaceholder = "text";
constexpr const char* kTruthMark = "text_truth";

// Moves it to the last point that all of its uses come after, which is often a rare branch.
void delay(llvm::CallInst& placeholder, const llvm::DominatorTree& dominators) {
  llvm::Instruction* latest = nullptr;
  for (const llvm::Use& use : placeholder.uses()) {
    auto* user = llvm::cast<llvm::Instruction>(use.getUser());
    if (const auto* phi = llvm::dyn_cast<llvm::PHINode>(user))
      user = phi->getIncomingBlock(use)->getTerminator();
    if (!dominators.isReachableFromEntry(user->getParent())) return;
    latest = latest == nullptr ? user : dominators.findNearestCommonDominator(latest, user);
  }
  if (latest != nullptr) placeholder.moveBefore(latest);
}

void expand(Flow& f, llvm::CallInst& placeholder, const char* helper) {
  const TextRead read = *as_text_read(&placeholder);
  const Wire atoms = f.hoist([&] {
    return f.load_pointer(f.load_pointer(f.frame(), offsetof(Frame, texts)),
                          column_of(read) * sizeof(int64_t*));
  });
  llvm::BasicBlock* before = placeholder.getParent();
  llvm::BasicBlock* after = before->splitBasicBlock(&placeholder);
  llvm::BasicBlock* intern = f.new_block();
  before->getTerminator()->eraseFromParent();
  f.SetInsertPoint(before);
  const Wire known = f.load_word(f.element(atoms, read.code, sizeof(int64_t)));
  f.branch(f.CreateIsNull(known), intern, after, Odds::kUnlikely);
  f.SetInsertPoint(intern);
  const Wire interned = f.call_checked(helper, {f.frame(), read.column, read.code});
  f.CreateBr(after);
  auto* atom = llvm::PHINode::Create(f.getInt64Ty(), 2, "", after->begin());
  atom->addIncoming(known, before);
  atom->addIncoming(interned, f.GetInsertBlock());
  placeholder.replaceAllUsesWith(atom);
}

void test_truth_by_length(Flow& f, llvm::CallInst& placeholder) {
  const TextRead read = *as_text_read(&placeholder);
  for (llvm::User* user : llvm::to_vector(placeholder.users())) {
    auto* const test = llvm::cast<llvm::Instruction>(user);
    if (!test->hasMetadata(kTruthMark)) continue;
    const Wire offsets = f.hoist([&] {
      return f.load_pointer(f.load_pointer(f.frame(), offsetof(Frame, columns)),
                            column_of(read) * sizeof(ColumnView) + offsetof(ColumnView, offsets));
    });
    f.SetInsertPoint(test);
    const Wire start = f.element(offsets, read.code, sizeof(uint32_t));
    test->setOperand(0, f.CreateZExt(f.CreateLoad(f.getInt32Ty(), start), f.getInt64Ty()));
    test->setOperand(1, f.CreateZExt(f.CreateLoad(f.getInt32Ty(), f.at(start, sizeof(uint32_t))),
                                     f.getInt64Ty()));
  }
}

}  // namespace

Wire emit_text_read(Flow& f, ColumnIndex column, Wire code) {
  llvm::Type* word = f.getInt64Ty();
  auto* placeholder = llvm::cast<llvm::Function>(
      f.function().getParent()->getOrInsertFunction(kPlaceholder, word, word, word).getCallee());
  placeholder->setDoesNotAccessMemory();
  placeholder->setDoesNotThrow();
  placeholder->setWillReturn();
  return f.CreateCall(placeholder, {f.word(column), code});
}

std::optional<TextRead> as_text_read(Wire word) {
  const auto* call = llvm::dyn_cast<llvm::CallInst>(word);
  if (call == nullptr || call->getCalledFunction()->getName() != kPlaceholder) return std::nullopt;
  return TextRead{call->getArgOperand(0), call->getArgOperand(1)};
}

size_t column_of(const TextRead& read) {
  return llvm::cast<llvm::ConstantInt>(read.column)->getZExtValue();
}

Wire emit_field_truth(Flow& f, Ref field) {
  const Ref empty = f.literal(Value::str(""));
  f.reads.texts[empty->payload] = empty->tag;
  auto* const test = llvm::cast<llvm::Instruction>(f.CreateICmpNE(field->payload, empty->payload));
  test->setMetadata(kTruthMark, llvm::MDNode::get(f.getContext(), {}));
  return test;
}

void expand_text_reads(Flow& f) {
  for (const auto& [operation, word] : f.text_results) {
    if (word != nullptr && !llvm::isa<llvm::Constant>(word))
      f.manifest.text_uses[operation] = use_of(word);
  }
  llvm::Function* placeholder = f.function().getParent()->getFunction(kPlaceholder);
  if (placeholder == nullptr) return;
  // Each read, and the helper that it calls if the entry has no atom yet.
  std::vector<std::pair<llvm::CallInst*, const char*>> reads;
  for (llvm::User* user : llvm::to_vector(placeholder->users())) {
    auto* const kept = llvm::cast<llvm::CallInst>(user);
    test_truth_by_length(f, *kept);
    auto* const viewed = llvm::cast<llvm::CallInst>(kept->clone());
    viewed->insertBefore(kept);
    kept->replaceUsesWithIf(f.word(0),
                            [](llvm::Use& use) { return use_of(use) == TextUse::kNone; });
    kept->replaceUsesWithIf(viewed, [](llvm::Use& use) { return use_of(use) != TextUse::kKept; });
    reads.insert(reads.end(), {{kept, "read_text"}, {viewed, "view_text"}});
  }
  const llvm::DominatorTree dominators(f.function());
  for (const auto& [call, helper] : reads)
    delay(*call, dominators);
  for (const auto& [call, helper] : reads) {
    if (!call->use_empty()) expand(f, *call, helper);
    call->eraseFromParent();
  }
  placeholder->eraseFromParent();
}

}  // namespace chunkwise::codegen
