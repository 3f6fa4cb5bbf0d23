// LLVM's optimiser and code generator, set up for short compile times. One thread at a time.
#pragma once

#include <llvm/IR/Module.h>
#include <llvm/Target/TargetMachine.h>

#include <memory>
#include <string>

namespace chunkwise::codegen {

class Backend {
 public:
  // Throws Unsupported for a level that host_cpu_level() never gives.
  explicit Backend(const std::string& cpu_level);

  void optimise(llvm::Module& module);
  std::string emit(llvm::Module& module, llvm::CodeGenFileType type);

 private:
  std::unique_ptr<llvm::TargetMachine> machine_;
};

}  // namespace chunkwise::codegen
