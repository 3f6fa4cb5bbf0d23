#include "codegen/emit/texts.h"

#include <llvm/ADT/MapVector.h>
#include <llvm/IR/Dominators.h>
#include <llvm/IR/Module.h>

#include <algorithm>

#include "base/probe.h"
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

// Goes on to `after`, at whose start the result is.
llvm::PHINode* load_atom(Flow& f, const TextRead& read, Wire atoms, const char* helper,
                         llvm::BasicBlock& after) {
  auto* const atom = llvm::PHINode::Create(f.getInt64Ty(), 2, "", after.begin());
  const Wire known = f.load_word(f.element(atoms, read.code, sizeof(int64_t)));
  atom->addIncoming(known, f.GetInsertBlock());
  llvm::BasicBlock* intern = f.new_block();
  f.branch(f.CreateIsNull(known), intern, &after, Odds::kUnlikely);
  f.SetInsertPoint(intern);
  const Wire interned = f.call_checked(helper, {f.frame(), read.column, read.code});
  atom->addIncoming(interned, f.GetInsertBlock());
  f.CreateBr(&after);
  return atom;
}

void expand(Flow& f, llvm::CallInst& placeholder, const char* helper) {
  const TextRead read = *as_text_read(&placeholder);
  const Wire atoms = f.hoist([&] {
    return f.load_pointer(f.load_pointer(f.frame(), offsetof(Frame, texts)),
                          column_of(read) * sizeof(int64_t*));
  });
  llvm::BasicBlock* before = placeholder.getParent();
  llvm::BasicBlock* after = before->splitBasicBlock(&placeholder);
  before->getTerminator()->eraseFromParent();
  f.SetInsertPoint(before);
  placeholder.replaceAllUsesWith(load_atom(f, read, atoms, helper, *after));
}

// A field that goes into a variable, as with `previous = record`, is mostly replaced before
// anything reads it. So each phi that it reaches gets a twin with its *place*: its column plus one
// above its code, or zero where the phi has a true word. Other uses of the phi then intern it. One
// of those is the store of the carry, so no place outlasts its batch.
class WaitingTexts {
 public:
  explicit WaitingTexts(Flow& f) : f_(f) {}

  void add(llvm::CallInst& read) {
    // Otherwise it is likely to be interned in any case.
    const auto is_near = [&](const llvm::User* user) {
      return !llvm::isa<llvm::PHINode>(user) &&
             llvm::cast<llvm::Instruction>(user)->getParent() == read.getParent();
    };
    if (llvm::none_of(read.users(), llvm::IsaPred<llvm::PHINode>) ||
        llvm::any_of(read.users(), is_near) || places_.size() > kMostPhis) {
      return;
    }
    CW_PROBE("codegen.waiting_texts");
    reads_.insert(&read);
    reach(read);
  }

  void rewrite() {
    std::vector<llvm::Use*> uses;
    for (const auto [phi, place] : places_) {
      for (llvm::Use& use : phi->uses()) {
        if (!llvm::isa<llvm::PHINode>(use.getUser())) uses.push_back(&use);
      }
      for (llvm::Use& incoming : phi->incoming_values()) {
        place->addIncoming(take_place(incoming), phi->getIncomingBlock(incoming));
      }
    }
    for (llvm::Use* use : uses) {
      resolve(*use);
    }
  }

 private:
  static constexpr size_t kMostPhis = 48;

  void reach(llvm::Value& word) {
    for (llvm::User* user : word.users()) {
      auto* const phi = llvm::dyn_cast<llvm::PHINode>(user);
      if (phi == nullptr || places_.contains(phi)) continue;
      places_[phi] = llvm::PHINode::Create(f_.getInt64Ty(), phi->getNumIncomingValues(), "",
                                           phi->getIterator());
      reach(*phi);
    }
  }

  Wire take_place(llvm::Use& incoming) {
    if (const Wire place = places_.lookup(llvm::dyn_cast<llvm::PHINode>(incoming))) return place;
    if (!reads_.contains(incoming)) return f_.word(0);
    const TextRead read = *as_text_read(incoming);
    f_.SetInsertPoint(llvm::cast<llvm::Instruction>(incoming));
    incoming.set(f_.word(0));
    return f_.CreateOr(read.code, f_.getInt64((column_of(read) + 1) << kFieldCodeBits));
  }

  void resolve(llvm::Use& use) {
    auto* const word = llvm::cast<llvm::PHINode>(use);
    const Wire place = places_[word];
    auto* const user = llvm::cast<llvm::Instruction>(use.getUser());
    llvm::BasicBlock* const before = user->getParent();
    llvm::BasicBlock* const after = before->splitBasicBlock(user);
    llvm::BasicBlock* const waiting = f_.new_block();
    before->getTerminator()->eraseFromParent();
    f_.SetInsertPoint(before);
    f_.branch(f_.CreateIsNull(place), after, waiting);
    f_.SetInsertPoint(waiting);
    const TextRead read{f_.CreateSub(f_.CreateLShr(place, kFieldCodeBits), f_.word(1)),
                        f_.CreateAnd(place, UINT32_MAX)};
    const Wire columns = f_.load_pointer(f_.frame(), offsetof(Frame, texts));
    llvm::PHINode* const atom =
        load_atom(f_, read, f_.load_pointer(f_.element(columns, read.column, sizeof(int64_t*))),
                  "read_text", *after);
    atom->addIncoming(word, before);
    use.set(atom);
  }

  Flow& f_;
  llvm::SmallPtrSet<Wire, 8> reads_;
  llvm::MapVector<llvm::PHINode*, llvm::PHINode*> places_;
};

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
  WaitingTexts waiting(f);
  for (llvm::User* user : llvm::to_vector(placeholder->users())) {
    auto* const kept = llvm::cast<llvm::CallInst>(user);
    test_truth_by_length(f, *kept);
    auto* const viewed = llvm::cast<llvm::CallInst>(kept->clone());
    viewed->insertBefore(kept);
    kept->replaceUsesWithIf(f.word(0),
                            [](llvm::Use& use) { return use_of(use) == TextUse::kNone; });
    kept->replaceUsesWithIf(viewed, [](llvm::Use& use) { return use_of(use) != TextUse::kKept; });
    waiting.add(*kept);
    reads.insert(reads.end(), {{kept, "read_text"}, {viewed, "view_text"}});
  }
  waiting.rewrite();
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
