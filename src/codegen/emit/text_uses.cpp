#include "codegen/emit/text_uses.h"

#include <llvm/ADT/SmallPtrSet.h>

#include "machine/objects.h"

namespace chunkwise::codegen {
namespace {

constexpr const char* kMark = "reads_text";

bool loads_length(const llvm::Instruction& user) {
  static_assert(offsetof(Object, size) == 0);
  return llvm::isa<llvm::IntToPtrInst>(user) &&
         llvm::all_of(user.users(), llvm::IsaPred<llvm::LoadInst>);
}

TextUse strongest(llvm::SmallVector<const llvm::Use*> pending) {
  llvm::SmallPtrSet<const llvm::User*, 8> followed;
  TextUse strongest = TextUse::kNone;
  while (!pending.empty()) {
    const auto* user = llvm::cast<llvm::Instruction>(pending.pop_back_val()->getUser());
    if (llvm::isa<llvm::PHINode, llvm::SelectInst>(user)) {
      if (followed.insert(user).second)
        llvm::append_range(pending, llvm::make_pointer_range(user->uses()));
    } else if (user->hasMetadata(kMark) || loads_length(*user)) {
      strongest = TextUse::kRead;
    } else {
      return TextUse::kKept;
    }
  }
  return strongest;
}

}  // namespace

OnlyReading::OnlyReading(Flow& f)
    : block_(*f.GetInsertBlock()), last_(block_.empty() ? nullptr : &block_.back()) {}

OnlyReading::~OnlyReading() {
  for (llvm::Instruction& instruction : llvm::reverse(block_)) {
    if (&instruction == last_) break;
    instruction.setMetadata(kMark, llvm::MDNode::get(block_.getContext(), {}));
  }
}

TextUse use_of(const llvm::Use& use) {
  return strongest({&use});
}

TextUse use_of(Wire word) {
  return strongest(llvm::SmallVector<const llvm::Use*>(llvm::make_pointer_range(word->uses())));
}

}  // namespace chunkwise::codegen
