// Random source text from a grammar.
#pragma once

#include <map>
#include <random>
#include <string>
#include <vector>

namespace chunkwise {

// A capital letter after `$` stands for one of that letter's forms. The first few are the leaves.
using Grammar = std::map<char, std::pair<size_t, std::vector<std::string_view>>>;

inline std::string expand(const Grammar& grammar, char symbol, int depth, std::mt19937_64& random) {
  const auto& [leaves, forms] = grammar.at(symbol);
  const bool leaf = leaves > 0 && random() % 3 >= static_cast<size_t>(std::max(depth, 0));
  const std::string_view form = forms[random() % (leaf ? leaves : forms.size())];
  std::string text;
  for (size_t i = 0; i < form.size(); ++i) {
    text +=
        form[i] == '$' ? expand(grammar, form[++i], depth - 1, random) : std::string(1, form[i]);
  }
  return text;
}

}  // namespace chunkwise
