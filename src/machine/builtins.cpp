#include "machine/builtins.h"

#include <algorithm>

#include "base/text.h"
#include "program/operations.h"

namespace chunkwise::codegen {
namespace {

using Family = std::span<const BuiltinEntry> (*)();

std::vector<Builtin> builtins_among(std::initializer_list<Family> families,
                                    const Instruction& operation) {
  std::vector<Builtin> found;
  for (const Family family : families) {
    for (const BuiltinEntry& entry : family()) {
      if (entry.op == operation.op && (entry.name.empty() || entry.name == operation.name)) {
        found.push_back(entry.builtin);
      }
    }
  }
  return found;
}

}  // namespace

std::vector<Builtin> builtins_for(const Instruction& operation) {
  return builtins_among(
      {number_builtins, decimal_builtins, statistics_builtins, digest_builtins, item_builtins,
       itertools_builtins, sequence_builtins, ordering_builtins, dict_builtins, set_builtins,
       text_builtins, letter_builtins, format_builtins, pattern_builtins, match_builtins,
       time_builtins, address_builtins, moment_builtins},
      operation);
}

std::vector<Builtin> text_builtins_for(const Instruction& operation) {
  const bool only_parses =
      operation.op == Op::kCallLibrary
          ? among(operation.name, {"builtins.int", "builtins.float", "builtins.len",
                                   "decimal.Decimal", kIpv4Number})
          : operation.op == Op::kCallMethod && operation.name == "encode";
  if (only_parses || operation.op == Op::kUnbox) return builtins_for(operation);
  return builtins_among(
      {text_builtins, letter_builtins, format_builtins, pattern_builtins, match_builtins},
      operation);
}

bool library_can_evaluate(const Instruction& operation) {
  switch (operation.op) {
    case Op::kCompare:
      return !operation.name.has(kIdentifies);  // Copies have no identity.
    case Op::kCallLibrary:
      return std::ranges::find(operation.keywords, kKeysKeyword) == operation.keywords.end();
    case Op::kCallFunction:
    case Op::kCallMethod:
    case Op::kGetAttribute:
    case Op::kFormat:
    case Op::kUnary:
    case Op::kBinary:
    case Op::kGetItem:
      return true;
    default:
      return false;
  }
}

}  // namespace chunkwise::codegen
