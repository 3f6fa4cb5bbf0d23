// Boolean functions as reduced, ordered binary decision diagrams, so that equal functions are one
// node. A variable with a lower number is tested first.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <vector>

namespace chunkwise::codegen {

class Decisions {
 public:
  using Node = uint32_t;
  static constexpr Node kFalse = 0;
  static constexpr Node kTrue = 1;

  struct Test {
    uint32_t variable = UINT32_MAX;
    Node then = kFalse;
    Node otherwise = kFalse;
  };
  // Thrown by any of these, since a diagram can be exponentially large.
  struct TooLarge {};

  Test operator[](Node node) const { return tests_[node]; }

  Node variable(uint32_t number) { return make({number, kTrue, kFalse}); }
  Node choose(Node condition, Node then, Node otherwise);
  Node both(Node left, Node right) { return choose(left, right, kFalse); }
  Node either(Node left, Node right) { return choose(left, kTrue, right); }
  Node negation(Node node) { return choose(node, kFalse, kTrue); }

  // The nodes that it leads to, from itself on, without the two constants.
  std::vector<Node> parts(Node node);
  // With `constant` wherever it led to `part`.
  Node replaced(Node node, Node part, Node constant);
  // True wherever some values of the variables that are `free` make it so.
  Node for_some(Node node, const std::vector<bool>& free);

 private:
  using Triple = std::array<uint32_t, 3>;

  Node make(Test test);
  void spend(size_t steps);

  std::vector<Test> tests_ = std::vector<Test>(2);
  absl::flat_hash_map<Triple, Node> nodes_;
  absl::flat_hash_map<Triple, Node> choices_;
  size_t steps_ = 0;
};

}  // namespace chunkwise::codegen
