// Builds one kernel's LLVM IR: words, memory, helpers and the way out. It knows nothing of Python.
#pragma once

#include <llvm/IR/IRBuilder.h>

#include <cstddef>
#include <string_view>

#include "codegen/emit/poison.h"
#include "machine/abi.h"

// Objects have a base class, but one compiler lays them out for both sides.
#pragma clang diagnostic ignored "-Winvalid-offsetof"

namespace chunkwise::codegen {

using Wire = llvm::Value*;

// Thrown when the path being emitted cannot go on; caught where it forked.
struct DeadEnd {};

enum class Odds : uint8_t { kEven, kLikely, kUnlikely };

class Code : public llvm::IRBuilder<PoisonlessFolder> {
 public:
  // Begins a Kernel.
  Code(llvm::Module& module, const char* name);

  llvm::Function& function() const { return *function_; }
  Wire frame() const { return function_->getArg(0); }
  llvm::BasicBlock* new_block();
  // Goes on in a new block.
  llvm::BasicBlock* next_block();
  void branch(Wire condition, llvm::BasicBlock* then, llvm::BasicBlock* otherwise,
              Odds odds = Odds::kEven);

  Wire word(int64_t value) { return getInt64(value); }
  Wire word(Tag tag) { return getInt64(static_cast<uint64_t>(tag)); }
  Wire number(double value) { return llvm::ConstantFP::get(getDoubleTy(), value); }
  // These fold a constant on either side.
  Wire both(Wire left, Wire right);
  Wire either(Wire left, Wire right);
  // A condition for a guard. The vector loops take it to fail unless `usual` holds.
  Wire usually(Wire usual, Wire otherwise);
  // That `usual`, or else the whole condition.
  static Wire usual_part(Wire condition);
  // low <= value <= high.
  Wire in_range(Wire value, int64_t low, int64_t high);
  // Whether bit `position` is set in `bits`.
  Wire is_among(Wire position, uint64_t bits);
  Wire is_finite(Wire value);
  // As in base/word_hash.h.
  Wire stir_word(Wire state, Wire word);
  Wire hash_of(llvm::ArrayRef<Wire> words);

  // An address is a pointer or a word.
  Wire at(Wire address, size_t offset);
  Wire element(Wire address, Wire index, size_t size);
  Wire load_word(Wire address, size_t offset = 0) {
    return CreateLoad(getInt64Ty(), at(address, offset));
  }
  Wire load_pointer(Wire address, size_t offset = 0) {
    return CreateLoad(getPtrTy(), at(address, offset));
  }
  void store(Wire value, Wire address, size_t offset = 0) {
    CreateStore(value, at(address, offset));
  }
  // Room for a helper's arguments. Every use shares it.
  Wire scratch(size_t cells);

  SourceLine line;  // What a helper that is given the frame counts its costs against.
  Wire call(std::string_view helper, std::initializer_list<Wire> arguments);
  // Gives up on the record if the helper returns kFailedWord.
  Wire call_checked(std::string_view helper, std::initializer_list<Wire> arguments);

  // Hands the current record to the Python engine.
  [[noreturn]] void give_up();
  void guard(Wire condition);
  // From here on, giving up reports `position`.
  void report_on_failure(Wire position);

  // Ends the kernel's prologue. Later code may add to it, without branching, through hoist().
  void end_prologue();
  llvm::BasicBlock* prologue() const { return prologue_; }
  template <class Emit>
  auto hoist(Emit emit) {
    const InsertPointGuard restore(*this);
    SetInsertPoint(prologue_->getTerminator());
    return emit();
  }

 private:
  llvm::Function* function_;
  llvm::AllocaInst* scratch_;
  llvm::BasicBlock* failure_ = nullptr;
  llvm::BasicBlock* prologue_ = nullptr;
  size_t blocks_ = 0;
};

}  // namespace chunkwise::codegen
