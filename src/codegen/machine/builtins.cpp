#include "codegen/machine/builtins.h"

#include <algorithm>

#include "base/text.h"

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
  return builtins_among({number_builtins, decimal_builtins, statistics_builtins, digest_builtins,
                         item_builtins, itertools_builtins, sequence_builtins, ordering_builtins,
                         dict_builtins, set_builtins, text_builtins, letter_builtins,
                         format_builtins, pattern_builtins, match_builtins, time_builtins},
                        operation);
}

std::vector<Builtin> text_builtins_for(const Instruction& operation) {
  const bool only_parses =
      operation.op == Op::kCallLibrary
          ? among(operation.name, {"builtins.int", "builtins.float", "builtins.len"})
          : operation.op == Op::kCallMethod && operation.name == "encode";
  if (only_parses) return builtins_for(operation);
  return builtins_among(
      {text_builtins, letter_builtins, format_builtins, pattern_builtins, match_builtins},
      operation);
}

bool library_can_evaluate(const Instruction& operation) {
  switch (operation.op) {
    case Op::kCompare:
      return !operation.name.starts_with("is");  // Copies have no identity.
    case Op::kCallLibrary:
      return std::ranges::find(operation.keywords, kKeysKeyword) == operation.keywords.end();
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

bool function_only_reads(std::string_view name) {
  if (name.starts_with("math.") || name.starts_with("statistics.") || name.starts_with("json.") ||
      name.starts_with("builtins.str.") || name.starts_with("bisect.bisect")) {
    return true;
  }
  return among(name, {"builtins.str", "builtins.repr", "builtins.sum", "builtins.min",
                      "builtins.max", "builtins.sorted", "builtins.isinstance", "builtins.type",
                      "builtins.bytes", "builtins.bool", "builtins.hasattr", "builtins.len",
                      "heapq.nlargest", "heapq.nsmallest", "builtins.dict.fromkeys"});
}

bool method_only_reads(std::string_view name) {
  return among(name, {"count", "index", "most_common", "total"});
}

bool returns_fresh(const Instruction& operation) {
  return operation.op == Op::kBinary ||
         among(operation.name, {"builtins.sorted", "heapq.nlargest", "heapq.nsmallest",
                                "most_common", "statistics.quantiles", "statistics.multimode"});
}

}  // namespace chunkwise::codegen
