// Which scope each name belongs to, by Python's rules.
#pragma once

#include <string_view>
#include <vector>

#include "frontend/source/syntax.h"

namespace chunkwise {

// Fills in the Scope of every node that has one.
void find_scopes(SyntaxTree& tree);

// The name that this very node binds or deletes; else empty.
std::string_view bound_name(const Node& node);

// The function, lambda or comprehension that owns `name` as seen from `scope`; null for a global.
const Node* owner_of(std::string_view name, const Node& scope);

// Whether any function has a `global` statement for the name, and so may assign it.
bool declares_global(const SyntaxTree& tree, std::string_view name);

struct Signature {
  std::vector<std::string> names;  // Those that can be passed by position come first.
  size_t positional_only = 0;
  size_t positional = 0;
  std::string rest;           // *rest
  std::string rest_keywords;  // **rest_keywords
};

Signature signature_of(const Node& function);

}  // namespace chunkwise
