// The special methods that a job's class may define and still be compiled. The front end inlines
// them where it sees them used, and native code gives a record up at any other use.
#pragma once

#include <algorithm>
#include <array>
#include <string_view>

#include "base/text.h"

namespace chunkwise {

inline constexpr std::array<std::pair<std::string_view, std::string_view>, 4> kOwnOperators = {
    {{"+", "add"}, {"-", "sub"}, {"*", "mul"}, {"/", "truediv"}}};

// Empty for any other symbol.
inline std::string_view stem_of_operator(std::string_view symbol) {
  for (const auto& [own, stem] : kOwnOperators) {
    if (own == symbol) return stem;
  }
  return {};
}

// Such as `__add__` and `__iadd__`.
inline bool is_own_operator(std::string_view method) {
  if (method.size() < 4 || !method.starts_with("__") || !method.ends_with("__")) return false;
  method = method.substr(2, method.size() - 4);
  method.remove_prefix(method.starts_with('i') ? 1 : 0);
  return std::ranges::any_of(kOwnOperators, [&](const auto& own) { return own.second == method; });
}

// Native code may take an object with one of these for one that raises, so no `try` may be near.
inline bool is_own_container_method(std::string_view method) {
  return among(method, {"__len__", "__contains__", "__getitem__", "__setitem__", "__iter__"});
}

}  // namespace chunkwise
