// What the source shows of the job's own operators.
#pragma once

#include <map>
#include <string>

#include "frontend/source/source.h"

namespace chunkwise {

inline const std::map<std::string, std::string>& methods_of_operators() {
  static const std::map<std::string, std::string> methods = {
      {"Add", "add"},       {"Sub", "sub"},           {"Mult", "mul"},   {"MatMult", "matmul"},
      {"Div", "truediv"},   {"FloorDiv", "floordiv"}, {"Mod", "mod"},    {"Pow", "pow"},
      {"LShift", "lshift"}, {"RShift", "rshift"},     {"BitAnd", "and"}, {"BitOr", "or"},
      {"BitXor", "xor"}};
  return methods;
}

// Whether a binary operation may run a special method of the job's, for either operand. If not,
// that is a premise (premises.h).
inline bool may_be_overloaded(const Node& operation, const JobSource& source) {
  const std::string& method = methods_of_operators().at(operation.word("op"));
  return source.has_word("__" + method + "__") || source.has_word("__r" + method + "__");
}

}  // namespace chunkwise
