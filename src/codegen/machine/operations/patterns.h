// Decides whether a regular expression matches, with RE2, for the patterns and text on which RE2
// and Python's `re` are sure to agree.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

namespace re2 {
class RE2;
}

namespace chunkwise::codegen {

class Patterns {
 public:
  Patterns();
  ~Patterns();

  // `how` is search, match or fullmatch. None if only CPython can tell.
  std::optional<bool> matches(std::string_view pattern, int64_t flags, std::string_view how,
                              std::string_view text) const;
  // CPython has accepted the pattern.
  void admit(std::string_view pattern, int64_t flags);

 private:
  // By flags and pattern. Null for one that is left to CPython.
  std::map<int64_t, std::map<std::string, std::unique_ptr<re2::RE2>, std::less<>>> known_;
};

}  // namespace chunkwise::codegen
