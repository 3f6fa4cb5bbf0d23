#include "codegen/emit/groups_ahead.h"

#include <llvm/Analysis/ValueTracking.h>

#include "codegen/emit/paths.h"
#include "codegen/emit/texts.h"

namespace chunkwise::codegen {
namespace {

constexpr int64_t kRowsAhead = 6;
constexpr int64_t kMostSmallMask = 16'383;
constexpr size_t kMostIndexes = 12;
constexpr size_t kMostSteps = 100;

Wire load_member(Flow& f, size_t index, size_t member) {
  return f.load_word(f.frame(), offsetof(Frame, indexes) + index * sizeof(KeyIndexState) + member);
}

// Computes the body's values for another of its rows. They need only be right as a rule.
class OtherRow {
 public:
  OtherRow(Flow& f, const Paths& paths, Wire row) : f_(f), paths_(paths), row_(row) {}

  // Null if it depends on more than fields.
  Wire compute(Wire value) {
    auto* const instruction = llvm::dyn_cast<llvm::Instruction>(value);
    if (instruction == nullptr || !paths_.in_loop(instruction->getParent())) return value;
    const auto [known, is_new] = copies_.try_emplace(value, nullptr);
    if (is_new && copies_.size() <= kMostSteps) known->second = copy(*instruction);
    return known->second;
  }

 private:
  Wire copy(llvm::Instruction& instruction) {
    llvm::Type* const type = instruction.getType();
    if (const auto column = f_.reads.columns.find(&instruction); column != f_.reads.columns.end())
      return f_.CreateLoad(type, f_.CreateGEP(type, column->second, row_));
    if (const std::optional<TextRead> read = as_text_read(&instruction)) {
      const Wire code = compute(read->code);
      if (code == nullptr) return nullptr;
      const Wire atoms = f_.load_pointer(f_.load_pointer(f_.frame(), offsetof(Frame, texts)),
                                         column_of(*read) * sizeof(int64_t*));
      return f_.load_word(f_.element(atoms, code, sizeof(int64_t)));
    }
    if (instruction.mayReadOrWriteMemory() || !llvm::isSafeToSpeculativelyExecute(&instruction))
      return nullptr;
    llvm::SmallVector<Wire> operands;
    for (const Wire operand : instruction.operands()) {
      if (operands.emplace_back(compute(operand)) == nullptr) return nullptr;
    }
    llvm::Instruction* const made = f_.Insert(instruction.clone());
    for (unsigned i = 0; i < operands.size(); ++i)
      made->setOperand(i, operands[i]);
    return made;
  }

  Flow& f_;
  const Paths& paths_;
  const Wire row_;
  std::map<Wire, Wire> copies_;
};

}  // namespace

Wire emit_first_slot(Flow& f, size_t index, std::span<const Wire> words) {
  const Wire hash = f.hash_of({words.data(), words.size()});
  return f.CreateLShr(hash, load_member(f, index, offsetof(KeyIndexState, shift)));
}

void emit_group_prefetches(Flow& f, const RowLoop& loop, Wire position) {
  if (f.manifest.indexes.empty()) return;
  const Paths paths(f, loop);
  llvm::BasicBlock* const fetch = f.new_block();
  f.SetInsertPoint(fetch);
  const Wire later = f.CreateAdd(position, f.word(kRowsAhead));
  const Wire ahead = f.CreateSelect(
      f.CreateICmpSLT(later, f.load_word(f.frame(), offsetof(Frame, end))), later, position);
  const Wire selected = f.CreateLoad(
      f.getInt16Ty(), f.element(f.load_pointer(f.frame(), offsetof(Frame, selection)), ahead, 2));
  OtherRow row(f, paths,
               f.CreateAdd(f.load_word(f.frame(), offsetof(Frame, base)),
                           f.CreateZExt(selected, f.getInt64Ty())));
  std::set<size_t> indexes;
  for (const TallySite& site : f.tally_sites) {
    const size_t index = site.key_index;
    if (site.key_words.empty() || !paths.in_loop(site.entry) || indexes.contains(index) ||
        indexes.size() == kMostIndexes) {
      continue;
    }
    std::vector<Wire> words;
    for (const Wire word : site.key_words)
      words.push_back(row.compute(word));
    if (llvm::is_contained(words, nullptr)) continue;
    indexes.insert(index);
    const Wire entry = f.element(load_member(f, index, offsetof(KeyIndexState, entries)),
                                 f.CreateFreeze(emit_first_slot(f, index, words)),
                                 (1 + words.size()) * sizeof(uint64_t));
    // For reading, into every cache, as data.
    f.CreateIntrinsic(llvm::Intrinsic::prefetch, {f.getPtrTy()},
                      {entry, f.getInt32(0), f.getInt32(3), f.getInt32(1)});
  }
  f.CreateBr(loop.start);
  if (indexes.empty()) return (void)fetch->eraseFromParent();

  llvm::BasicBlock* const test = f.new_block();
  loop.start->replaceUsesWithIf(
      test, [&](llvm::Use& use) { return use.getUser() != fetch->getTerminator(); });
  f.SetInsertPoint(test);
  Wire masks = f.word(0);
  for (const size_t index : indexes)
    masks = f.CreateOr(load_member(f, index, offsetof(KeyIndexState, mask)), masks);
  f.branch(f.CreateICmpUGT(masks, f.word(kMostSmallMask)), fetch, loop.start);
}

}  // namespace chunkwise::codegen
