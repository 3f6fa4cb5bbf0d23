// Piece programs to machine code, through LLVM. Runs in a node, never beside job code. Thread-safe.
#pragma once

#include <string>
#include <string_view>

#include "base/fields.h"

namespace chunkwise {

// The instruction set of this machine, such as "x86-64-v3".
std::string host_cpu_level();

struct CompiledProgram {
  Bytes object;             // Empty if the program does not compile.
  std::string reason;       // Then why not, with the analyst's line.
  bool is_hurried = false;  // For being brief (base/brief_programs.h).

  CW_FIELDS(object, reason, is_hurried)
};

// Throws kCorrupt if `program` is not a valid piece program.
CompiledProgram compile(std::string_view program, const std::string& cpu_level);

// For people: the LLVM IR and the assembly that compile() makes, or why it makes none.
std::string native_listing(std::string_view program, const std::string& cpu_level);

}  // namespace chunkwise
