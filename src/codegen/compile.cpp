#include "codegen/compile.h"

#include <llvm/IR/Verifier.h>
#include <llvm/Support/raw_ostream.h>

#include "base/brief_programs.h"
#include "base/codec.h"
#include "base/optimisation.h"
#include "base/probe.h"
#include "codegen/backend.h"
#include "codegen/emit/kernels.h"
#include "codegen/emit/poison.h"
#include "codegen/emit/unsupported.h"
#include "program/packages.h"

namespace chunkwise {
namespace {

// Bounds the time that one compilation can take.
constexpr unsigned kMaxInstructions = 40'000;

// Then even a few records may take long.
bool has_inner_loops(const Program& program) {
  bool found = false;
  for (const Function& function : program.functions) {
    for_each_instruction(function.body, [&](const Instruction& step) {
      found |= step.op == Op::kLoop || step.op == Op::kForEach;
    });
  }
  return found;
}

// `use` is given the program's optimised module, its manifest and whether it is hurried. Returns
// what is left to Python.
template <class Use>
std::string with_module(std::string_view bytes, const std::string& cpu_level, Use use) {
  const Program program = load_program(bytes);
  if (computes_with_packages(program) &&
      (needs_real_packages(program) || !CW_OPTIMISE("numpy_numbers")))
    throw codegen::Unsupported("it uses a package");
  codegen::Backend& backend = codegen::Backend::for_cpu(cpu_level);
  llvm::LLVMContext context;
  context.setDiscardValueNames(true);
  codegen::Manifest manifest;
  std::string left_to_python;
  const bool hurries = is_brief(bytes) && !has_inner_loops(program);
  const auto module = codegen::emit_kernels(context, program, manifest, left_to_python);
  if (module->getInstructionCount() > kMaxInstructions)
    throw codegen::Unsupported("the loop is too long");
  // LLVM may crash on invalid IR, and this runs inside a node.
  std::string complaint;
  llvm::raw_string_ostream complaints(complaint);
  if (codegen::holds_poison(*module)) complaint = "a constant is poison. ";
  if (llvm::verifyModule(*module, &complaints) || !complaint.empty()) {
    CW_PROBE("slip.compiler");
    throw codegen::Unsupported("the compiler made a mistake: " + complaint.substr(0, 300));
  }
  backend.optimise(*module, hurries);
  use(backend, *module, manifest, hurries);
  return left_to_python;
}

}  // namespace

std::string host_cpu_level() {
  if (__builtin_cpu_supports("x86-64-v4")) return "x86-64-v4";
  if (__builtin_cpu_supports("x86-64-v3")) return "x86-64-v3";
  return __builtin_cpu_supports("x86-64-v2") ? "x86-64-v2" : "x86-64";
}

CompiledProgram compile(std::string_view program, const std::string& cpu_level) {
  CompiledProgram compiled;
  try {
    compiled.reason = with_module(program, cpu_level,
                                  [&](codegen::Backend& backend, llvm::Module& module,
                                      codegen::Manifest& manifest, bool hurries) {
                                    compiled.is_hurried = hurries;
                                    manifest.machine_code =
                                        backend.emit(module, llvm::CodeGenFileType::ObjectFile);
                                    compiled.object = encode(manifest);
                                  });
  } catch (const codegen::Unsupported& unsupported) {
    compiled.reason = unsupported.what();
  }
  return compiled;
}

std::string native_listing(std::string_view program, const std::string& cpu_level) {
  std::string listing;
  try {
    with_module(program, cpu_level,
                [&](codegen::Backend& backend, llvm::Module& module, codegen::Manifest&, bool) {
                  llvm::raw_string_ostream(listing) << module;
                  listing += backend.emit(module, llvm::CodeGenFileType::AssemblyFile);
                });
  } catch (const codegen::Unsupported& unsupported) {
    listing = unsupported.what();
  }
  return listing;
}

}  // namespace chunkwise
