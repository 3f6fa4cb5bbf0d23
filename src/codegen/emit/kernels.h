// Turns a piece program into LLVM IR.
#pragma once

#include <llvm/IR/Module.h>

#include <memory>

#include "machine/abi.h"

namespace chunkwise::codegen {

// Fills in all of `manifest` but its machine code. Throws Unsupported, which names the line.
std::unique_ptr<llvm::Module> emit_kernels(llvm::LLVMContext& context, const Program& program,
                                           Manifest& manifest, std::string& left_to_python);

}  // namespace chunkwise::codegen
